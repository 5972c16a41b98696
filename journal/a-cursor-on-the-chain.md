# A cursor on the chain

## The problem

Filters and subscriptions had a place in [a list of heads](a-log-of-heads.md). The list was right only if every way of reaching a head wrote the right blocks into it. A repair, a long pause and a branch that came back [each failed to](bugs/ethereum/streams-lose-and-repeat-blocks.md).

## Options

| option | result |
|---|---|
| Mend each of the three | The list would need the store's merged blocks from before a reopening, the header log, and each filter's last hash. The next way of reaching a head would be the fourth bug. |
| Fill gaps from the header log as a head is noted | That is on the engine's thread, which must not wait for the disk. |
| **A client keeps its last block, and gets the way from there to the head** | Chosen. Parent hashes decide, so it does not matter how the node got to its head. |

The node keeps the last 1,024 headers that it has heard of, on any branch, by hash. What those lack is read from the window, the held roots and the header log, on a thread for reads.
A heal's headers get to the header log a moment after its head can be read, which closed a tester's subscriber in 4 of 40 pauses. So on a Larkspur network the node looks again for 2 s. If a header is still missing, the client is told: its filter is lost, or its connection is closed. Nothing tells skipped blocks from applied ones any more, so `Passed` and `was_merged` are gone.

## A wrong guess

After a restart under a root source, a reorg can go below blocks that a heal had skipped, whose headers were never saved. The first attempt went on from the held root below them. That can send a client an ancestor of its last head, since nobody knows where between the two roots the branches part. The client is told instead.

## A second one

The hashes that are kept for idle filters were first one line of blocks. A tester showed that a chain which left its branch and returned cut that line, and lost those filters. Each hash now has its parent's beside it, at 72 bytes a block.

## Judges that changed

The outside check allowed a gap where a block could not be read. It now allows none, except in networks that have older releases. It now allows a node with a root source to lose a filter, but only across a pause, trouble at the source or a reorg.
