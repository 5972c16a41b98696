# Large blocks travel in chunks, and a node announces all that it has

**Status: stands.** [The messages](../docs/design/lark.md#chunks), and [the rules](../docs/design/following.md#blocks-in-chunks).

**Problem.** A block moved only whole. Among 72 nodes on 15 Mbit/s, blocks of 3 MB need 13% of an uplink, and yet the network fell ever further behind: three uplinks were full,
and the median one was idle. The engine paced its uplink by hiding blocks, at a guessed rate, and nothing enforced that.

Unless said otherwise, a figure is one run of `larkspur-lab simulate --scale 0.1 --changes 200`, over six blocks; "before" is 8be9014f, over 13 to 16 blocks for the two named scenarios.
Times are seconds from a root's making until it is applied, as median and 99%. Copies are those received, as median and most.

## With and without early passing

Both are in the node, since the validators' signature is optional. A scenario chooses by `sign_chunks`. These runs had chunks of at least 16 KiB.

| | before | chunks, passed on once whole | passed on early |
|---|--:|--:|--:|
| `large-blocks`, 3 MB | 23.8, 46.9 | 15.9, 18.6 | 4.0, 5.7 |
| `home-blocks`, 800 kB | 17.3, 32.8 | not run | 2.3, 3.8 |
| the same without its hostile third | not run | 4.9, 6.2 | 2.1, 2.7 |

Without the signature all neighbours of the first holders finish together, after many copies' time. So a network with blocks of megabytes on home links must sign.

**The list is a Merkle tree of one level.** A node must fetch the signatures once anyway, and 128 hashes are 4 kB more. A binary tree would add 224 bytes to each chunk, and code.
At most 128 chunks also make every set of them one number.

**Chunks have a fetcher of their own.** The scheduler keeps a peer busy with one range, sizes requests for half a second, and gives a late task to twice as many peers. None of that suits chunks.
Replies are hashed on the engine's thread, which the simulator does not charge for.

## Wrong guesses

- *Chunks of 16 KiB are small enough.* In `thin_uplinks.rs` a block has 70 kB and an uplink 105 kB/s, so twenty askers each got their first chunk after 3 s. Without the sending queue, 12 of its tests failed, at lags of up to 26 roots.
  With chunks from 2 KiB and the real queue, changed together, the lag is 0 without attackers, 1 beside a hundred posers, and 3 beside ten that fetch every block. The honest `home-blocks` went from 2.7 to 2.2 s.
  After the changes below, and others to the queue, those lags are 1, 2 and 6. Which change cost that was not traced.
- *A node that is behind knows the headers.* It is told only the newest four, and fetched the rest whole, all from the same four peers. After ten blocks at once the lag rose to 27, and was gone after 27 roots.
  Now it asks for the header first: 11, and gone after 10.
- *Open requests should count toward the usual reply time,* so that a link which has just filled causes no duplicates. Five withholders of six then put off every deadline.
- *The median of the measured peers is safe.* A node that the chain feeds had measured one dialled peer, a slow liar, and waited 16 s for one chunk. Unmeasured peers now count.
  Among 16 honest nodes and ten bad ones, over eight seeds, the worst root then took 2.7 s signed and 2.6 s unsigned, against 8.3 and 14.9 in seven seeds before that. Whole blocks took 2.7 s, with up to 2.7 copies against 1.2 and 1.5.
- *Any delay beyond the shortest round trip is ours.* Behind a queue that other traffic had filled, a node with one source took one chunk a round trip. The window now goes by the shortest reply since the last pause.
- *An empty answer is a refusal.* Ours named the block, and the asker took it for a lie. No test had fed a real node's refusal to a real fetcher.

## Unsigned blocks on thin uplinks

The worst wrong guess was that turns could go for unsigned blocks too. `thin_uplinks.rs` passed only because its validator signed. Without that, 16 of its 19 tests failed:
twenty askers shared four holders equally, finished together, and had nobody left to serve. These are the lags over the last ten of 30 roots, with ten posers that ask and do not read:

| | lag |
|---|--:|
| oldest block first | 10 to 11, rising |
| each node draws which block it finishes first | 3 to 4 |
| each draws how long it leaves a crowded peer alone | 4 to 5, rising |
| **both** | 2 to 3 |

Drawing among eight blocks cleared a backlog sooner than among four. On 15 Mbit/s it gains nothing: unsigned `large-blocks` now takes 13.2, 19.5, and the honest `home-blocks` 5.2, 7.0, with other changes in between.
Four of those tests still failed unsigned. They passed after [changes to the sending queue](bugs/following/unsigned-chunks-on-thin-uplinks.md).

## What messages cost

"Usual" is 40 nodes on 100 Mbit/s with 137 kB every 2 s. Its blocks are padded, and so cheap to apply: the cores are mostly messages. Each row after the third is that one with one change.

| | usual: time | cores | honest `home-blocks`: time | copies |
|---|--:|--:|--:|--:|
| before | 0.83, 1.52 | 0.6 | | |
| announce every 40 ms | 0.42, 0.55 | 0.9 | 1.72, 2.12 | 1.03, 1.16 |
| **but not once all the rest has been asked for** | 0.46, 0.65 | 0.7 | 1.78, 2.13 | 1.04, 1.29 |
| **every 100 ms** | 0.49, 0.68 | 0.7 | 1.89, 2.28 | 1.03, 1.28 |
| a request may add half a round trip | 0.46, 0.65 | 0.7 | 1.89, 2.24 | 1.05, 1.30 |
| a request is at least a sixteenth of the block | 0.47, 0.64 | 0.7 | 2.47, 3.71 | 1.21, 1.54 |
| late after five times the usual, not three (**four** is kept) | 0.46, 0.65 | 0.7 | 1.88, 2.17 | 1.01, 1.10 |

With 1 MB every 400 ms among 40 nodes on 1 Gbit/s, a request soon has the whole block. That took 16.3 cores against 16.7, and 0.45, 0.90 s against 0.64, 1.17.

**Oldest block first.** Drawing from all unfinished blocks at random cleared a backlog of ten in 6 roots and not 10, but the lag first rose to 15 and not 11, and nothing was applied meanwhile. It is one `shuffle` in `dispatch`, and was not committed.

## Real processes, and mixed versions

36 nodes on 15 Mbit/s, with 12,000 changes every 6 s, on four cores of a machine whose load was 90 to 150. One run each. The chain prefers the first group.

| | time | worst lag | the joiner's wire ratio, for 20 MB |
|---|--:|--:|--:|
| all c6ddbc0f | 5.9, 10.7 | 2 | 1.16 |
| half, the first group old | 4.7, 7.2 | 2 | 1.81 |
| half, the first group new | 2.7, 6.9 | 2 | 1.42 |
| all new | 3.3, 4.4 | 1 | 1.47 |

The joiner was new in all four, and took 4 to 6 s. Why it was quickest among old servers was not traced. An old node passes on no list, so behind one a block moves as if unsigned.

A later build was run three times in turn among 24 such nodes, at a load of 80 to 180. A plain copy takes 3.3 s.

| | 99% of roots, s | the join, s |
|---|--:|--:|
| all c6ddbc0f | 8.9, 6.0, 7.4 | 4.0, 3.8, 4.3 |
| half, the first group old | 5.5, 6.0, 4.4 | 3.8, 4.5, 4.0 |
| half, the first group new | 4.9, 6.7, 6.5 | 5.0, 4.0, 4.0 |

On a quiet machine of 32 cores, one run each of 82c1ee10 gave `large-blocks` 99% in 6.1 s and a join of 1.045 times its bound, and `home-blocks` 3.5 s and 1.02. No node lagged more than one root.

Four nodes on 1 Gbit/s, with 15,000 changes every 400 ms and a load of 200: the threads of the engine, the network, the checkers and the server took 9.1 ms for each block, against 7.8 in c6ddbc0f. Applying it took over 130.
