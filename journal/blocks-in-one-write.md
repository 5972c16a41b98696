# How many blocks go into one write

## The problem

On a chain of 25,000 changes a second the writer is the limit, and the engine made that worse in three ways.

1. A follower applied each block by itself, however far behind it was.
2. It fetched nothing while a write was under way. So it passed each block on late, and its writer then waited for a round trip.
3. A download applied up to 8 MiB of blocks in one write. After half a second of that, no more replies are verified and the link is idle.

## What was chosen

The engine times its writes of blocks (`phase/block_pace.rs`). A follower that is about to be stale merges those that it could not make up for within four root intervals, and wants the next ones meanwhile.
A download's write is sized to a quarter of a second, or to an eighth of what it is behind.

| not chosen | why |
|---|---|
| Always merge a backlog. | A node that was only paused would stop holding its window, for no gain that anyone sees. |
| Merge once the writer is busy for four fifths of the time. | One stall of the disk looks the same. The lesser of the last two writes does not. |
| Merge however fresh the node is, as at first, and as in the runs below. | A server of `aged.toml` that was only four roots behind gave up seven roots. |
| Merge up to 8 MiB. | With the default memory that is more than one plan holds, and is written in pieces. |

## Measured

`larkspur-lab simulate --shrink 0.01`, one run each. Its writer has one thread, and the store was as slow for a change as in the last release. So 25,000 changes a second take most of that thread, and 50,000 more than all of it.
"Before" is also before [the rule for healing](one-rule-for-healing.md) and the peer pools. The three changes were not measured apart.

| | before | after |
|---|--:|--:|
| `fast-chain`: the join, whose bound is 81 s | 135 s | 131 s |
| its servers' worst lag | 4 roots | 3 |
| `peak-chain`: the servers are last seen synced at | 40 s | 80 s |
| their lag after five minutes | 111 roots | 88 |
| the join | none | none |

**The wrong guess** was that merging would make a node much faster. A few blocks share few pages of a large state, so it gains a few percent. The cost of a change in the store decides, and no schedule makes up for that.

**Tried and dropped:** moving the pivot until half of what is fresh before the end of the download, however long the last roll took. The join took 131.0 s against 132.0.

**A power cut for longer than the window,** at 60 s into that join, with no old blocks to be had. Starting again takes 132 s.

| the power is off for | from then until synced |
|---|--:|
| 60 s | 100 s |
| 150 s | 83 s |

The longer absence is the quicker, because the node then heals without first applying the blocks that are left. In the simulator a heal uses more threads than blocks do, so the rule for that was left alone.

**Real processes.** `fast-chain` at a quarter of its size, with two servers and one of the gang, ran once on eight cores that other work kept full. The chain made only 93% of its roots and the servers were up to ten behind.
The join took 63 s, where the link needs 20. That run shows only that the node gets there under overload. No run at full size was made.
