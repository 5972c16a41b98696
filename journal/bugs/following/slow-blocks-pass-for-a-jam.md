# Where no honest peer has blocks, peers that send theirs slowly could keep a node behind

**Overturned.** The rules below gave way to [one rule](../../one-rule-for-healing.md).

Fixed.

## How it showed

In seed 105271678 the honest peer has no blocks. A slow and a silent peer offer each block at once, and the slow one sends it seconds later. The node is seven roots behind on average, and
more than eight, which is stale, for a quarter of the time. In 106055929 a gang also hands out blocks twelve roots late, and two nodes are stale for half of the time.
In 106020000, 106024460, 106047545 and 106067847 nodes stay three to five behind, and synced. No wrong answer is given.

## Cause

A follower heals past late blocks if the peers with blocks *announce* older roots than a peer without. The slow peer announces the newest.
It also heals if it stays more than four roots behind. But since every block that it times is slow, it takes that for [a jam on thin uplinks](jam-on-thin-uplinks.md), and waits eight times as long.
Blocks come just often enough for that wait to begin again. The first two seeds are in this false jam for 86 to 100% of the time; 106020000 and 106047545 are not, and only stay within the four roots.

## Fix

[The heal that gets ahead of late blocks](late-blocks-hold-a-node-back.md) is now a *try* that risks little, and so can be made on an uplink that seems thin (`phase/overtaking.rs`).

- **It goes by the node's own lag,** and not by what the peers with blocks announce. The first try comes when a peer without blocks has been two roots ahead for a second and four root intervals on end.
  On a thin uplink it takes three, and most peers with blocks must say that they are within a root of the head. In a real jam they are not. A node that is gaining by blocks does not try.
- **Peers that have the blocks which the node waits for do not serve it,** so it takes nothing from the uplinks of a jam.
- **Its pivot is at most three roots on, and never moves.** If its server stops, the blocks soon get there. It is never before a block that the node has confirmed: a node that had lost such blocks at first healed to a root that it could not declare.
- **A try that gains on the chain is followed by the next at a lag of two.** No claim can fake a finished heal. One that is served and does not gain is followed by a pause, which doubles up to sixteen such waits.
  One that nobody serves writes nothing, and needs no pause.

All six seeds pass. They were also run on for the whole ten minutes:

| seed | mean lag, in roots | not synced |
|---|---|---|
| 105271678 | 0.8 | only at the start |
| 106055929 | 1.4 | 6.4% of the time, all within the first 70 s |
| 106024460 | 1.8 | 0.3% of the time |
| 106020000, 106047545, 106067847 | 0.5, 0.0, 1.4 | only at the start |

**What failed.**

- *Doubt a jam for as long as heals are quick, even after more blocks.* With heals of up to one root interval it changed nothing. With up to three it cured 106055929 alone, of four seeds.
- *A first try on any thin uplink.* It cures the seeds too. But beside a peer that served a few heals and stopped, one of 18 networks on thin uplinks then ended seven roots behind, and not two.

## Cost

A node that has got ahead in this way heals whenever it is two roots behind, for sixteen such waits after its last try. It does not hold the roots that it skips, and cannot pass on their blocks.

A gang that has most of the blocks, sends them slowly *and* announces roots that are two to four late, looks just like a jam. It can still put the first try off, as it does for a minute in 106055929.

Honest peers whose blocks end up to four roots before the one that the node needs are spared too, since on a thin uplink any offer may look so. If they have no more blocks, a gang can stall a try.
In 242 drawn runs beside one or two bad peers, the node was stale at some time in 43, and in 60 before this fix. In six it was stale for longer than before, by up to 2.3 roots. All six had such honest peers and two bad ones.

A peer that holds none of the roots two or three after the node's own is not tried.

## Test

`peers_that_send_their_blocks_slowly_do_not_keep_a_node_behind` in `testing/simulator/src/tests/`. In `crates/sync/tests/traps`, `peers_that_send_their_blocks_slowly_do_not_keep_a_node_from_one_that_has_the_head`,
whose node was up to 14 roots behind and must now stay within three. `a_peer_that_claims_the_head_and_begins_heals_does_not_turn_a_jam_to_healing` guards the real jam.
`a_try_to_get_ahead_of_slow_blocks_does_not_end_before_a_confirmed_block` guards the floor.
