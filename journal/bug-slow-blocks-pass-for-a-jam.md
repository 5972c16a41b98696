# Where no honest peer has blocks, peers that send theirs slowly can keep a node behind

Open.

## How it showed

In seed 105271678 the honest peer has no blocks. A slow and a silent peer offer each block at once, and the slow one sends it seconds later. The node is seven roots behind on average, and
more than eight, which is stale, for a quarter of the time. In 106055929 a gang also hands out blocks twelve roots late, and two nodes are stale for half of the time.
In 106020000, 106024460, 106047545 and 106067847 nodes stay three to five behind, and synced. No wrong answer is given.

## Cause

A follower heals past late blocks if the peers with blocks *announce* older roots than a peer without. The slow peer announces the newest.
It also heals if it stays more than four roots behind. But since every block that it times is slow, it takes that for [a jam on thin uplinks](bug-jam-on-thin-uplinks.md), and waits eight times as long.
Blocks come just often enough for that wait to begin again. The first two seeds are in this false jam for 86 to 100% of the time; 106020000 and 106047545 are not, and only stay within the four roots.

## Fix

None has worked.

- *Doubt a jam for as long as heals are quick, even after more blocks.* With heals of up to one root interval it changed nothing. With up to three it cured 106055929 alone, of four seeds. Not kept.
- *Heal whenever a peer without blocks is far ahead.* Not built: one false claim could then turn a network that is really jammed to healing, from which it does not come back.

## Cost

None.

## Test

`known_issue_peers_that_send_their_blocks_slowly_do_not_keep_a_node_behind` in `testing/simulator/src/tests.rs`.
