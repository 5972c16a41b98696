# A node that gets no blocks stays syncing if a heal takes longer than a root is fresh

Open.

## How it showed

In seed 1000000001074 two nodes heal by snap/1's trie nodes. One peer is of use: it sends 32.2 kB a second, is 213 ms away, and has each root 786 ms late.
Roots are 504 ms apart, and fresh for eight intervals. The nodes do not stay synced. No wrong answer is given. Seed 1000030013144 is like it, with one node and a link of 31 kB a second.

## Cause

These are the trie nodes that change in that chain, without code and without new storage trees. Each is the mean of 295 samples.

| roots | bytes | for two nodes, as a share of what the link sends meanwhile |
|--:|--:|--:|
| 1 | 11,963 | 147% |
| 2 | 19,645 | 121% |
| 4 | 32,422 | 100% |
| 6 | 43,308 | 89% |
| 8 | 53,320 | 82% |

To be synced at three roots in a row, as the simulator asks, a heal must end within six intervals of its root. The peer's lag takes 1.6 of those. Heals of about four roots
each would need the whole link without a pause, and no byte wasted. But a pass also has about twelve round trips, of 0.42 intervals each, and in most of them little can be asked for.

That shows it to be out of reach at the chain's mean pace, not in every quiet stretch of it.

## Fix

None. With [fewer round trips](bug-heal-needs-time.md), a root is still 9 to 22 intervals old when it has been healed. With four times the link, both nodes become synced; with twice, or for one node alone, not.
So the bytes are not the only cause, and the seed is not proven to be impossible.

Part of the time goes to a slow peer that holds a level up, and to lagging snap/1 peers that refuse the pivot again and again. It was tried to give those no work while a faster peer serves the pivot, and to make guesses again that
came too early. That took the age to 7 to 13 intervals, which is not enough, and was not kept: a fast bad peer would get a say in who is asked after it.

## Cost

None.

## Test

`known_issue_two_nodes_that_heal_through_one_thin_link_become_synced` in `testing/simulator/src/tests.rs`.
