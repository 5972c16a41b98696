# The simulator: small, awkward states, and checks that were made to fail

**Status: partly replaced.** The kind of states and the checks stand. The disk in memory gave way to
[a simulated file system](crashing-the-store.md), and the one validator and fixed setups to
[random features and the node's real policy](swarm.md). Most fixes in the first table went with [the first scheduler](bounded-harm.md).

**Problem.** A scenario takes a minute and tries one ordering. The engine's bugs are in orderings: a
reply that arrives as the store fails, a pivot that moves in the middle of a heal.

**Choices.**

- *Its own states, not the scenarios'.* Those have real addresses, so account keys never clump, and
  no root ever returns. The simulator draws whole states as maps and takes each block as a difference.
- *The real store on a disk in memory*, which keeps its contents after every unflushed batch in a
  persistent map, so that a crash can leave any prefix. It also panics if the store breaks the contract.
- *One validator, and one store for all honest peers*, each seen through its own lag and window.
- *The lies of the real bad peers.* `lies` has no I/O, so both run the same code.
- *Bad peers compute blocks from the scenario.* They first fetched them from honest peers. One that
  was rotted or wiped then never followed again (12 of 40 roots in one run), and lied about nothing
  new. Computing them took less code than fetching, and the same peers reached 39.

## What it found

All were stalls or slander. None was a wrong root.

| seeds | what happened | fix |
|---|---|---|
| 19 of the first 200 | With a root source the engine asked for blocks, could not check them, and called every honest peer a liar. | It asks for none. |
| 1894, 2587 | A write queued just before the store failed ran on the reopened one. Every later report was then matched to the wrong write, and the join stopped for good. | Closing drops queued actions. |
| 2155 | Under a cap on requests no peer's rate was ever measured, so each had one request at a time. | The cap is part of a peer's request size. |
| 4793 | A peer with a short window moved the pivot at every root, and each move restarted the heal: 857 passes. | Each lost pass makes the pivot stay on less support. |
| 3518 (passed, in 90 s) | A block asked of a silent peer kept 200 KB of the backlog, which was all of it. | Blocks keep no room. |
| 24739 | Each slow or silent peer was given its time at each level of a heal, until the root was gone. | In a heal, doubtful peers are hedged at once. |
| 23360 | Healing waited for blocks to roll forward with, from a slow peer. | It waits only for sound peers that are due soon. |

Seeds shift when the setup or the engine changes, so most are kept in `simulator/tests.rs` as their
conditions. Each of those four tests was seen to fail without its fix.

A wrong guess: the last two seeds looked impossible, with a 2 s window, an 85 ms round trip and keys
that share 60 nibbles, and easing the setup was tempting. With the honest peer alone they settled in
4.5 and 21.6 s. So the liars were stalling them, and the engine was at fault.

## 100,000 seeds

`larkspur-lab simulate --seeds 0..100000 --jobs 10`, at commit fffc6cbc: all passed, in 731 s on a busy
machine. They had 16.5 million writes, of which 41,139 were cut short by a crash, 334,961 heal passes,
16,799 salvages and 1.3 million liars dropped. The slowest, 52678, took 401 of its 600 virtual seconds:
the largest state, a 2 s window and an honest peer at 36 KB/s.

## Planted bugs

Each was planted alone. `lab-checker.md` has eight more, planted in the whole node.

| planted | seeds that failed | caught as |
|---|---|---|
| a range's root is not compared | 1 of 150, then 22 of 400 | promise 2, a leaf that the chain never had |
| declare with a debt open | 128 of 150 | the audit of what a power cut would leave |
| declare without a checkpoint | 146 of 150 | the disk's contract |
| an expired root is served from the newest | 150 of 150 | promise 5, or an honest joiner called a liar |
| an unsigned header is trusted | 17 of 150 | promise 2 |
| a peer that fails is benched for good | 5 of 150 | no convergence |
| no checkpoint by the clock | 29 of 150 | promise 3 |
| no bound on what is not durable | 0 of 150, then 3 of 400 | promise 3 |
| a healed-away account keeps its slots | 27 of 150 | the invariant, promise 1 |
| a fold forgets wipes | 66 of 150 | the invariant, promise 1 |
| debts are not written with their accounts | 25 of 150 | the invariant |
| blocks are logged without a sync | 119 of 150 | promise 3, the disk's contract |
| held roots are kept through a heal that rewrites pages | 0 of 150, then 31 of 400 | promise 1, a held root at risk |
| one reply in 50 does not free the rest of its task | 14 of 150 | no convergence |
| a changed account's storage counts as a lie | 8 of 150 | an honest peer called a liar |

Three showed something missing, and the second figure is after it was added. Without the proof check
the node still ended right, because healing removed the forged leaves: so now no lie may be stored
even for a while. Small states never filled the backlog: so now checkpoints can stall while writes go
on. A held root read rightly from its snapshot while the disk could no longer produce it: so now the
disk must be durable whenever a root is held.
