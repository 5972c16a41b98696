# Followers on thin uplinks fell behind without end

The turns and probes described here were replaced by [blocks in chunks](../../blocks-in-chunks.md).

Fixed. The receipts and the draw described here [were replaced](gang-takes-thin-uplinks.md), since a gang could abuse them. [Four flaws in the fix](thin-uplinks-misjudged.md) were mended later.

## How it showed

24 followers have uplinks of 1 Mbit/s, of which the blocks need about a third. Four get each block from the chain. The other 20 were stale after 30 s, and
24 roots behind after two minutes, still losing ground. A joiner never synced. It needed no fault and no bad peer.

## Cause

A node offered a block to all its peers within one root interval, however thin its uplink was. So all twenty asked the same four, and asked again when that was late.
They got the block together and late, and nobody was left to pass it on to. Once behind they asked for the later blocks too, and then turned to healing, from the same four.

## Fix

- **A node times its blocks** (`sync/chain/uplink.rs`). A receiver tells the sender at once that a block has come. The uplink is *thin* if blocks took over a quarter of a root interval with
  about two thirds of the dialled peers that have been timed. One block that gets to any peer in a sixth of an interval ends that.
- **On a thin uplink one peer at a time is offered one block** (`turns.rs`), until it has it. An offer that is not taken up is withdrawn. Peers are drawn, every other one among those
  that we dialled, and one that takes its turn gets a run of six more blocks. Its claim to be the nearest earns a peer nothing.
- **A new node offers slowly,** as for 100 kB/s and at least four times in an interval, until one block has been quick. All still hear within an interval.
- **A node on a thin uplink waits for blocks.** It asks no punctual peer for a second copy, and is eight times as patient before it heals.

The lab's case then gave greatest lags of 5, 4, 5 and 4 roots in four runs. The rest was measured on 24 real engines in virtual time, under two seeds, before a new node offered slowly:

| | the last follower's lag, in roots |
|---|---|
| before | grows without end |
| from a cold start | up to 5, and then 1 or 2 |
| ten blocks at once | back at 2 within 23 roots |
| uplinks that suddenly become thin | over 8, so stale for a while, and back at 2 within 33 roots |
| quick uplinks, 30 peers that ask for blocks and never get them, and six blocks at once | 0 again within four roots |

**What failed.**

- *Only the receiver waits,* for a random time or after a slow reply. By then the requests are made, and cannot be taken back.
- *Turns by chance alone.* All stay at one block, which takes longer than an interval to reach them. It needs some to get ahead.
- *The nearest peer first.* It works, but anyone can claim to be that. Resting each peer after its turn brought back the last fault.
- *Hiding our roots as well,* so that nobody heals. Two such nodes never learn what the other has.
- *Thin after any slow block.* A gang could then hold the turns on a quick network, which stayed 3 to 9 roots behind.
- *Offering everything to a peer that has waited long.* In a jam all have.

## Cost

No message has changed. A follower sends one more `Holding` for each block, and on a thin uplink it tells all its peers of every change at once.

A turn on a thin uplink is bounded by chance and not by a root interval. A node there that gets no blocks may wait 32 intervals, and not four, before it heals.

Where blocks need a tenth of the uplinks, ten peers of each node that ask for blocks and never read them kept the last follower 2 to 7 roots behind. Before it was 3.

## Test

`crates/sync/tests/traps/thin_uplinks.rs`, and with real processes `followers_keep_up_when_blocks_need_a_third_of_their_uplinks` in the lab's scenarios.
Its joiner has two minutes where the default is fifteen. That only makes it stricter, now that the run must pass.
