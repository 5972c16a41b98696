# A gang that asked for blocks kept followers on thin uplinks behind

The turns and probes described here were replaced by [blocks in chunks](../../blocks-in-chunks.md).

Fixed, for a gang that asks for what it is offered or fakes its receipts. [One that fetches without a turn](fetching-without-a-turn.md) can still do it.

## How it showed

24 followers have uplinks of which the blocks need a third. Each has ten more peers, four of which it dialled, that pose as followers and ask for every block that they are offered.
The followers fell behind, and became stale. Six peers that asked, and said at once that the block had come, did it too. They [made the uplink seem quick](thin-uplinks-misjudged.md).

## Cause

Such an uplink carries three blocks in a root interval. [Its turns](jam-on-thin-uplinks.md) went by chance. A follower is in line only while it lacks a block, and the gang always is, so it got over half of them.
And a receipt was a `Holding`, which a peer can send whenever it likes.

## Fix

- **A probe follows each block:** a request for no blocks, with a random id. Only its answer ends the timing and the turn. An answer without the block's bytes is not timed.
- **The draw goes by merit.** A peer's chance is the inverse of the time for which it has lately held the uplink. It is four times that while we owe it a turn, and we owe two to a peer that has sent us a block that we lacked.
- **There is one run at a time,** of eight blocks. Unless its peer is owed a turn, it gives way to one that is, and waits while most of the line is further ahead. [Posers abused both](posers-hold-up-runs.md).
- **A turn is longer while earlier blocks are on their way,** up to a root interval. Before, each turn added to a jam nearly as fast as it cleared.

A peer's offer trails our head until it hears of that. So one whose blocks end a few roots before our head now counts as having blocks. Without that, followers in a jam turned to healing, and stayed 16 behind.

The last follower's greatest lag in each ten roots, with 24 real engines in virtual time and ten such peers that really read each block:

| the blocks need | the gang comes | lags |
|---|---|---|
| a third of the uplinks | at a cold start | 5, 5, 5, 4; under another seed 7, 8, 6, 4 |
| a third | after ten roots | 2, 4, 3, 3; and 3, 3, 3, 4 |
| 22%, 15%, 10% and 5% | after five roots | 2, 1, 2; 5, 6, 1; 4, 5, 6; 2, 4, 3 |

The nodes that get all their blocks from the validators are passed none, and so cannot tell a gang from followers that are last. No rule gives it less than its share of their turns.

**What failed.**

- *The least served goes first.* It kept the lag at 2 or 3 for 50 roots after the gang had come. Then it rose to 8 and to 13, as the whole gang came due at once.
- *Probes with the old draw.* A gang that really read the blocks still jammed the uplinks.
- *The nearest goes first, within a fair share.* The lag grew to between 10 and 38 in 40 roots.
- In a simpler model, *peers that have passed us a block go first.* A gang that passed on one block in six then kept followers over 100 roots behind. Hence a draw, and a debt of two turns only.
- In that model, *a run of 32 blocks.* It cleared a jam twice as fast, and a gang that claimed to lack many blocks put followers 30 behind.

## Cost

No message has changed its form. Each block costs one more request and answer, of some tens of bytes.

The lab's `thin-uplinks` has no gang. Alone on two cores its greatest lag was 4 and 5, as before. With other runs on those cores it was 7, 7, 7, 9 and 15, and one run never began;
before it was 7, 8 and 5. The load was uneven. Side by side on overloaded cores, it was 3 to 10 in 17 runs, and 4 to 11 in 16 runs of the earlier version. So no loss shows. With two cores to itself it was 3 to 6 in 18 runs.
In the one such run that was traced, the chain reached its first peers late, and they got two blocks together. Before they knew their uplinks to be thin, a dozen followers had asked each for the older.
In virtual time it did not help to offer that in turn too: a follower that has no block yet takes the wait for a lack of blocks, and heals.

Where turns make blocks quick, the uplink is taken for quick again, and the gang crowds it again. With blocks that needed a tenth, and a gang that also answered each probe 3 s late, the lag reached 8.

## Test

In `crates/sync/tests/traps/thin_uplinks.rs`: `a_gang_that_asks_for_every_block…`, `a_gang_that_fakes_its_receipts…` and `a_gang_that_really_fetches_every_block…`.
`a_probe_does_not_overtake_the_replies_before_it` is in `crates/net/tests/sockets/messages.rs`.
