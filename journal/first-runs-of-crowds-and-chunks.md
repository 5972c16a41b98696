# First runs of crowds, chunks and heavy chains on a quiet machine

## The question

These were built against the simulator, and against real processes on a machine whose load was 100 to 2,000. Do they hold with real processes at full size, and what do they cost a lone join?

All runs are `larkspur-lab run` on 32 virtual cores of an AMD EPYC that ran nothing else. `linger` was cut to 40 s where it was longer, and to 1 s in the runs of `fe51b7f4`, so the runs on blocks cover only about nine roots.
Every run passed the lab's checks. The figures of 0.1.0 in the first table are from earlier runs on other machines.

## What they gain

| scenario | 0.1.0 | commit | result |
|---|---|---|---|
| `flash-crowd`, bound 27.1 s | 443 s | `82c1ee10` | median 35.4 s, slowest 43.6; 7.7 s of processor time a joiner |
| | | `fe51b7f4` | medians 36.0, 35.1 and 35.7; slowest 42.2, 40.6 and 43.6; 6.7 to 6.9 s a joiner; servers one root behind |
| `large-blocks` | no join | `82c1ee10` | wire ratio 1.045; 99% of roots in 6.1 s; one root behind |
| `home-blocks` | 1.36; 40 s | `82c1ee10` | 1.02; 3.5 s; one root |
| `heal-storm` | 2.9 s | just before `9573b631` | 99% in 1.22 s; one root; joins of 4.8 s |
| the same on nine cores | 34 roots; joins of 103 s | `3f2a3fc2` | 99% in 2.7 s; two roots; joins of 12.5 s. When the cut nodes were back was not recorded. |
| `fast-chain` | 2.69 | just before `9573b631` | 1.127; 186 s of processor time; 628 MB; up to nine roots behind once synced |
| `peak-chain` | no join | `3f2a3fc2` | 1.446; 279 s; 833 MB; eight roots. One node gave up 48 roots of its window. |

**A crowd** takes about 3.4 µs of processor time for each leaf, several times what a lone join does, and a hundred joiners use about twenty of the cores. Whether that or the wait for the last pieces decides the miss is not known.
The simulator, which has cores to spare, gave 1.09 and 1.31 for thirty joiners.

**On a heavy chain** the link is full until the download ends, at about 76 s. All of the miss is catching up after that: 15 s, and 40 s at the peak rate. So the writer is the limit, and the download outruns its own rolling forward.

## What they cost

`c6ddbc0f` and `fe51b7f4` in turn, each in its own lab.

| scenario | join, s: 0.1.0 | now | the servers' processor time, s: 0.1.0 | now |
|---|--:|--:|--:|--:|
| `standard --scale 0.15` | 12.05, 12.17, 11.72 | 12.32, 11.93, 12.20 | 21.5, 18.8, 19.6 | 30.0, 23.2, 24.7 |
| `home --scale 0.25` | 43.4 | 44.4 | 38.1 | 35.2 |
| `giant --scale 0.15` | 6.79 | 7.26 | 11.1 | 23.6 |
| `gang --scale 0.15` | 11.87 | 13.16 | 8.9 | 12.0 |

The standard join's ranges overlap. **Serving is dearer:** by a quarter there, and twice over in `giant`, where every uplink is full. `giant` and `gang` are 7% and 11% slower in their one run.

That time is nearly all following, and not serving. These are the seconds of all 50 servers of `giant --scale 0.15`, from their start to the end of one run on the quiet machine:

| threads | 0.1.0 | `88988e5f`, with ranges [packed in one pass](serving-in-one-pass.md) |
|---|--:|--:|
| the writer and its workers | 19.3 | 38.1 |
| the network | 22.8 | 22.5 |
| the engine | 4.4 | 8.3 |
| HTTP | 1.2 | 6.9 |
| answering peers | 1.1 | 2.5 |

At that commit a block of 2,000 changes was shared out among eight threads. With all nodes on four cores, the writers took no longer than in 0.1.0.
HTTP's part is the lab's doing: it subscribes to every node's heads, and each subscription looked for a new one every 50 ms. The other two rises have not been traced.
