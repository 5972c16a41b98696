# A follower's messages cost it wake-ups, and there are now fewer

## The problem

The servers of `standard --scale 0.15` took 15% more processor time than those of 0.1.0, and those of `giant` 60% more. Nearly all of it is following.

Profiles of the engine and of the network are flat: no function has over 3% but the kernel's switch to the thread. A wake-up with cold caches costs 100 to 200 µs on this machine, whatever it does. So we counted wake-ups.

Real figures are means over 30 nodes on five cores of a busy Zen 5, for eight roots of 2,000 changes, about 150 kB each. 0.1.0 ran at the same time on the same cores. Each is one run.

| ms a root, and wake-ups; 10 Mbit/s, 100 ms | 0.1.0 | `35f5056a` |
|---|--:|--:|
| the writer | 41.0 | 45.1 |
| the network | 10.2, 98 | 13.0, 102 |
| the engine | 6.9, 44 | 12.1, 61 |
| HTTP | 5.0, 34 | 9.1, 96 |
| all | 65.7 | 82.3 |

**The wrong guess** was the sending queue's timers and the pings. The queue was under 5% of the network's thread, even while a join was served. Nobody had suspected HTTP, where the lab's subscription looked for a new head every 50 ms.

## What was changed

| change | measure | before | after |
|---|---|--:|--:|
| The engine's thread wakes subscriptions, and the saver of the validators. | HTTP's and the saver's wake-ups a root | 99 and 10 | 34 and 0 |
| | HTTP's time, over that of 0.1.0 | 1.99 | 1.05 |
| Small chunks are announced in turn. | writes a root and node, simulated with three seeds | 111, 123, 126 | 70, 70, 70 |
| Gossip that is no news does not wake the engine. | its wake-ups a root, with one change in each | 22 | 7 |
| | the same with 2,000 changes on 10 Mbit/s | 44 | 35 |

With those three a node took 57.7 ms a root against 55.6 for 0.1.0 on 10 Mbit/s, and 49.2 against 53.7 on 100 Mbit/s.

## Announcing chunks

A node told all its 26 peers of its first 8 KiB, and each asked for a part of those. These are 50 simulated nodes with blocks of 134 kB, one run each. Messages that arrive together count as one write.
Times are seconds from a root's making until it is applied, as median and 99%.

| | 10 Mbit/s: writes | time | 2 Mbit/s: writes | time |
|---|--:|--:|--:|--:|
| before | 125 | 1.24, 1.52 | 287 | 2.28, 3.85 |
| a request may add a whole round trip | 104 | 1.34, 1.78 | 286 | 2.51, 3.93 |
| a request has at least 16 KiB | 117 | 1.32, 1.71 | 339 | 3.13, 5.15 |
| nothing is announced for 0.5 s | 68 | 1.43, 1.66 | 203 | 2.42, 3.41 |
| that, and requests of 32 KiB meanwhile | 45 | 1.55, 2.28 | 283 | 3.70, 5.55 |
| news waits until it has 32 KiB, or for 0.5 s | 69 | 1.33, 1.57 | 119 | 2.87, 4.34 |
| **one peer is told for each 4 KiB**, and all after a second | 66 | 1.32, 1.56 | 104 | 2.68, 3.50 |
| one for each 8 KiB | 54 | 1.39, 1.70 | 88 | 3.15, 4.42 |

Larger requests were the first guess, and save little: a peer has only a few chunks to offer.

Applied to all blocks, the turns made the median of `home-blocks` 4 to 9% slower in three seeds, and that of `large-blocks` 2 to 13%. So they apply only to chunks of the least size, which blocks of up to 256 KiB have.

## Threads that wake each other

On five cores a node has one network thread, and so the runs above missed a cost. On a quiet EPYC with 32 cores it had four. These are the 50 servers of `giant --scale 0.15` during the join, one run each:

| | the network, s | its turns on a core | all threads, s |
|---|--:|--:|--:|
| 0.1.0, two threads | 3.4 | 39,700 | 12.0 |
| four threads | 4.7 | 62,400 | 14.3 |
| one thread | 3.7 | 43,200 | 12.7 |

One thread cannot send 25 Gbit/s. So one waits for all sockets and timers, and a connection's task moves to the helpers only while connections take half of a core.

| three runs each, in turn | a thread for each four cores | one, and helpers |
|---|--:|--:|
| `giant --scale 0.15`: the servers' network threads, s | 5.1, 4.6, 5.0 | 3.9, 4.4, 4.3 |
| all their threads, s | 15.6, 14.0, 15.1 | 13.1, 14.1, 14.6 |
| the join, s | 8.0, 7.3, 7.4 | 7.4, 8.1, 7.6 |
| `eight-cores --scale 0.3`: the servers, s | 6.5, 5.9, 7.9 | 6.0, 5.6, 6.4 |
| the joiner, s | 21.3, 20.9, 21.7 | 21.3, 21.1, 23.4 |
| the join, s | 3.25, 3.33, 3.38 | 3.23, 3.16, 3.41 |

## What is left

- **The servers of `giant` still take 9 to 22% more than 0.1.0's 12.0 s.** Its join is longer than 0.1.0's 6.8 s by about as much. Before the helpers, those of `standard --scale 0.15` took 21.9 s against 22.1, in one run each.
- **An idle node still misses 2 ms a second.** Among 50 nodes of `scripts/mesh` it took 3.6, 5.5, 4.5 and 4.9, and 0.1.0 beside it 3.7, 5.4, 4.8 and 4.7. So sparing the engine's wake-ups gains nothing that shows where all peers
  announce in the same moment. Half is the network's thread, which sends and reads about one message for each peer and root. Only telling fewer peers at once would change that, and it was not tried.

## A second look at the network's thread

Fifty nodes of `scripts/mesh` on one core, with the three variants side by side, twice. An idle node has about 17 peers.

| µs a second, and wake-ups | the network | all threads |
|---|--:|--:|
| **as it is** | 1,573, 11.7; 1,604, 12.1 | 4,151; 4,477 |
| one task times the silence of all connections (`6d084f76`) | 1,485, 10.0; 1,539, 12.1 | 4,246; 4,379 |
| and a ping after 5 s of silence, not 3 | 1,322, 8.7; 1,273, 9.3 | 4,098; 4,023 |

The aim was 0.7 of the whole, and **is missed**: the network is only 37% of it, and its profile is flat. Neither change was kept.

- The one task saves a twentieth of the network's time. But it goes on counting seconds while a connection's own task waits for a core, and so could blame a peer for our delay. Five tests of sockets lost
  a peer in one run on starved cores. We did not show that this was the cause.
- The later ping saves a fortieth of a percent of a core. It either gives a slow peer two seconds less to answer, or finds a dead one two seconds later.

A joiner on one core at 250 Mbit/s, from 50 peers over real TCP, spent a fifth of its time in the network's thread. Few of its connections reached the 1 MB a second from which a reader waits for 32 KiB.
Until the node has synced, that rate is now a quarter. Followers keep the old one, since [waiting slows blocks](windows.md#fewer-wake-ups). Two runs each, in turn, of `one-core.toml` at a scale of 0.04:

| | the network: ms a second | its wake-ups | the joiner: processor seconds | the join, s |
|---|--:|--:|--:|--:|
| 1 MB a second | 83, 76 | 691, 893 | 5.52, 5.62 | 13.6, 13.3 |
| **250 kB** | 65, 65 | 532, 529 | 5.36, 5.39 | 13.5, 13.2 |

Its core was not full. On a full one the thread is woken less often anyway, so the gain there may be smaller.

## Not kept

A single slow reply makes a node give way to others for an unsigned block, and jitter is enough for that. Asking for two slow replies in a row took the honest, unsigned `home-blocks` from 4.66, 6.64 s to 4.29, 5.47.
But beside a gang on slow uplinks a follower then fell 8 roots behind, where the test allows 7. The test also failed if the first reply after a pause counted alone.
The code is in the commit "Take no single slow reply for a crowd".

## Slower lone joins

`giant` and `gang` turned out slower than in 0.1.0, and we suspected two of these changes. Each was switched off in a build of `6116bfd4`. The four variants ran at once on an idle machine, on eight cores each, once, with seed 8117.

| | `giant`: wire ratio | its servers' CPU, s | `gang --scale 0.3`: wire ratio | its roots, s: 99% / all |
|---|--:|--:|--:|--:|
| as it is | 1.164 | 104 | 0.983 | 2.5 / 6.9 |
| every peer hears of every chunk | 1.178 | 111 | 0.990 | 2.3 / 3.3 |
| all gossip wakes the engine | 1.192 | 107 | 0.986 | 3.3 / 5.1 |
| both | 1.165 | 112 | 0.957 | 2.5 / 4.2 |

So neither explains the joins. Turns may lengthen the worst wait for a root beside a gang, which wastes its own.

Alone on all 32 cores, `giant` took 0.964. On a busy machine, with both versions at once on all cores, it took 0.967 against 0.956. So its gap opens when fifty servers apply a block at once on few cores.
Our guess is that the sending queue keeps less state ready than 0.1.0's sockets did, so that the uplink runs dry meanwhile. That was not tested.
