# Blocks from before the window

## The problem

Blocks were served from memory, and only within the window. A node that was away for longer had to heal, which takes round trips, its own uplink and its servers' reads.
Worse, [a damaged node far ahead of its peers](bugs/following/damaged-node-far-ahead-of-its-peers.md) had every block that they needed in its block log, and could not give them.

## What was chosen

| question | chosen | not chosen |
|---|---|---|
| How are they announced and asked for? | `Holding` names a longer range, and `GetBlocks` is as it was. | New messages. A released node never asks before the window, so it needs no shielding. |
| Which saved blocks are safe to serve? | The ancestors of a block that the engine has in memory. That one has passed every test of trust, and parent hashes do the rest. | Checking signatures again: a given-up chain has good ones too. |
| Who reads them? | The threads that serve state, through an index with its own lock. | The log's lock, which an append holds across its sync. |
| How much room? | 16 MiB, and what the size limit can spare, up to a 32nd of the flat size or 512 MiB. | All the room under the limit. Cleaning would then work harder for blocks that nobody may want, and an opening reads the whole log. |

By arithmetic, the standard state of 10 GB then keeps 1,900 blocks of 172 kB, which is six hours at 12 s. A chain of 25,000 changes a second fills 512 MiB in four minutes, so a longer absence there still ends in a heal.
The time that an opening takes for 512 MiB was not measured.

## What went wrong

- Once the fetcher no longer stopped at the window, a node whose next block nobody had still fetched the later ones that were on offer, up to 8 MiB. It now wants none unless the next is within the window or offered.
- Three readers of the log took "all of it" to mean 16 MiB. They now read at most 32 MiB.
- A gang that alone offers old blocks could have kept a node on them for as long as it had been away, by sending them at twice the chain's pace. [The rule for healing](one-rule-for-healing.md) now asks more of blocks the further behind a node is.

## Tests

A scenario's `retained_roots` says that older blocks cannot be had from anyone. So the lab, the simulator of many nodes and the outside check set `--retained-blocks` to the window, and go on testing heals.
