# Where the time of a join goes, at full size

**At 250 Mbit/s the joiners' links are full, on 500 machines too. What is late there is the servers' roots. At 1 Gbit/s a small joiner is short of processor, and then of disk.**

## The questions

Each was written before its run. One machine has neither the cores nor the disk for any of them: the smallest run holds 40 copies of a state of 10 GB.

**A. On forty small machines, with the full state, what does a joiner wait for, and what do the servers' cores do?** `fleet/four.toml` has four peers on each one-core server, and two cores for each joiner.
It is also the rehearsal of B: it shows whether four peers fit a core, and how long each step takes.

**B. On 1,000 machines, is the slowest 1% of the joins within 1.15, with 99% of roots on time, while a tenth of the servers die?** That is the brief's test (`fleet/four-on-a-thousand.toml`), and it has never been run.
At 391 machines the joiners had one core, which was full, so that run said nothing of the network's own tail. **Only 500 machines could be had,** so B ran as `fleet/four-on-500.toml`.

**C. What gives way first when those forty machines are pushed?** In A the joiners' links were full and nothing else was. So every disk is capped at 3,000 I/Os a second and 125 MiB/s,
the joiners get 1 Gbit/s (`fleet/four-pushed.toml`), and a third of the servers are cut off for 30 s at the peak.

**D. What has the work on slow volumes changed on those machines?** It is C again, with the code that reads ahead and replays missed blocks.

**E. Are servers with the full state back within 15 s of a kill, on those disks, while eight nodes join?** `fleet/four-killed.toml` is A with the disks of C, and kills a third of the honest peers for 5 s.

## The table

Each column is one run of "Report where the time of a join goes" (`8d12ad8e`), which has the new pages and none of the later work on slow volumes. The state has 200 million leaves (10.2 GB), and a root of 2,000 changes comes every 2 s.
A third of the peers are bad, and a tenth of the honest ones are killed during the joins. [The lab's manual](../docs/testing/lab.md#where-the-time-goes) says how each figure is taken.

The machines are virtual, with 4 GiB for each core. Their traffic passes a tunnel that runs on those cores, and one core can be twice as fast as another.
The peers of a machine share one copy of the first state, and its page cache. That store is young. A joiner shares nothing.

| | B: 500 machines | A: 40 machines | C: 40, pushed |
|---|--:|--:|--:|
| peers; joiners | 1,596; 100 | 124; 8 | 124; 8 |
| **The slowest join, s** | **355** | **296** | **142** |
| **The limit, s** | **295** | **293** | **87** |
| how it is counted | the 9.2 GB that a joiner received, at 250 Mbit/s | the same | the 11.4 GB that a joiner wrote, at 125 MiB/s |
| a plain copy of the flat state, which is the bound, s | 325.5 | 325.5 | 81.4 |
| over the bound: median; slowest 1%; last | 0.92; 0.97; 1.09 | 0.91; 0.91; 0.91 | 1.53; 1.75; 1.75 |
| **Phases, s: half / 90% / last** | | | |
| the first state is verified | 0.6 / 0.8 / 7.7 | 0.4 / 0.7 / 0.7 | 0.5 / 1.0 / 1.0 |
| the download has ended | 298 / 301 / 354 | 294 / 295 / 295 | 124 / 141 / 141 |
| synced | 299 / 302 / 355 | 295 / 296 / 296 | 125 / 142 / 142 |
| the long tail, from 90% to the last, s | 53 | | |
| **A request, s: typical; slowest 1%** (the median joiner's) | 0.86; 2.05 | 0.86; 1.72 | 0.21; 1.22 |
| **A joiner's link, up to the 90%** | | | |
| receiving | 98.5% | 99% | 58% |
| waiting for the processor | 0.4% | | 32% |
| waiting for the disk | 0.1% | | 7% |
| waiting for peers | 0.4% | | |
| starting, healing and catching up | 0.7% | | 2% |
| **Joiners' cores:** programs; kernel; disk; withheld by the host; idle, % | 24; 27; 1; 11; 37 | 25; 25; 1; 8; 41 | 41; 33; 11; 12; 4 |
| a joiner's own processor time, s | 175 (median) | 155 to 235 | 102 to 151 |
| of that: verifying; writing; the network; the engine, % | 38; 25; 21; 15 | 35; 24; 13; 26 | 49; 21; 11; 14 |
| **Servers' cores:** programs; kernel; disk; withheld; idle, % | 30; 31; 1; 11; 27 | 24; 23; 2; 7; 44 | 27; 26; 11; 6; 29 |
| of a server's own time: applying blocks; serving; the network; the lab's reads, % | 52; 13; 13; 12 | 54; 14; 11; 11 | 49; 19; 13; 10 |
| **Roots on time** (the aim is 99%) | **95.2%** | 98.6% | 89.9%, with the cut |
| from a root to a server, s: typical; slowest 1% | 0.8; 9.6 | 0.6; 3.1 | 0.8; 33 |
| reads that were checked, all right | 6,050,323 | 550,361 | 217,964 |

With eight joiners, the one at 90% is the last. Sending is in "kernel". The shares by thread leave out the threads that append to the log, which end with their file; `perf` gave those about a fifth of the time of two joiners in A.
Every joiner was audited, and no promise was broken.

## Why the last were last

| B | s | why |
|---|--:|---|
| the last joiner | 355 | **A slower machine.** The host withheld 35% of its cores, and it needed 282 s of processor time where the median took 175. Its link waited 58 s for the processor. |
| the second | 316 | **A fault.** Its disk held it back for 6 s. It then ended the download 21 roots behind, and took 13 s to catch up. That is slow, and was not traced. |
| the third | 314 | **A fault, and a late start.** It waited 9 s for its disk, and 7 s for its first state. |
| the next seven | 302 to 306 | Each lost 4 to 9 s to the processor or to its peers. The host withheld 9 to 22% of their cores. |

**The late roots of B** were mostly on machines that had no processor time left, and most of those also ran a member of the lab's gang.

| serving machines | how many | late roots | share of all late roots | honest nodes' share of the core | all programs' and the kernel's |
|---|--:|--:|--:|--:|--:|
| with a member of the gang | 124 | 12% | 59% | 18% | 73% |
| the others | 275 | 2.4% | 41% | 25% | 51% |
| of all: those that waited for the disk for over 4% of the time | 9 | 22% | 10% | 21% | 53% |
| of the rest: those that were under 15% idle | 83 | 15% | 57% | 20% | 74% |
| and those with time to spare | 307 | 1.9% | 34% | 24% | 54% |

**This paragraph's reason is wrong:** [a member dials 48](the-run-on-a-thousand-machines.md#the-set-up). Each member of the gang tries to dial all 1,164 honest nodes every 0.4 s, so its own cost grows with the network. That is the likely reason why a machine with one is full, but the gang's process was not profiled there.
The attack is fair, and the attacker's use of its victim's core is not. Yet the machines without one miss the aim too.

In A, 158 of the 219 late roots were on two machines whose disks took 18 ms for a read, on average, where another's took 0.3. For a minute their nodes fell up to 33 roots behind.

**In C** the joiners' cores were 96% taken, and the node had about half of them. Keccak had 13% of the machine, the rest of verifying 17%, and the tunnel and the lab's relay 19%.
Once the store outgrew the page cache, at 40% of the download, rolling forward read 20 to 42 MB/s of the disk's 131. The quickest joiner read only 6. One downloaded nothing for about 20 s while its writer applied blocks.
Of the honest nodes that were cut off, 23 were synced within 12 s of the cut's end, and the last after 41 s. Its machine waited for its disk for 69% of the run.

## What follows from it

- **The brief's join is within 1.21 of its limit at the last joiner, and 1.02 at nine tenths.** Only fewer bytes can make it quicker, and this state's values are random. [Real values are now compressed](compressing-values.md).
- **Servers are busy with following, and not with serving.** Half of a server's time goes to applying blocks. So the cost of a change stands between 95% and 99%, and [that has fallen only to 0.85](a-table-in-front-of-each-page.md).
- **A pushed joiner is at 1.2 to 1.6 of its limit.** Its own profile is flat after Keccak: no other function has over 2.4% of the machine. The engine's set of gaps has 0.7%, and was left alone. Its disk can be spared by reading less while it rolls forward.
- **A node blamed the wrong cause.** While a disk read slowly, the node said that it was not taking writes, and advised more memory. [It now names the slow disk](coming-back.md).
- In B, 42 joiners doubted their own trie once or twice, since unrelated liars had altered replies about the same place. None did in C. Their heals took 3 s at most, so the doubt cost no time that shows.

## After the work on slow volumes

D and E are one run each of "Test that a replay needs room to finish" (`6631989c`), on forty other machines. Every disk had 3,000 I/Os a second and 125 MiB/s. Every joiner was audited, and all 628,838 reads were right.

| | C: pushed, before | D: pushed, after | E: 250 Mbit/s, a third killed |
|---|--:|--:|--:|
| the limit, s | 87 | 87 | 295 |
| synced, s: half / last | 125 / 142 | 121 / 160 | 296 / 298 |
| the download has ended, s: half / last | 124 / 141 | 119 / 158 | 295 / 298 |
| a request, s: typical; slowest 1% | 0.21; 1.22 | 0.26; 1.22 | 0.86; 1.72 |
| a joiner's link: receiving; waiting for the processor; for the disk, % | 58; 32; 7 | 58; 33; 6 | 99; 0; 0 |
| joiners' cores: programs; kernel; disk; withheld; idle, % | 41; 33; 11; 12; 4 | 38; 35; 9; 14; 4 | 24; 21; 7; 5; 43 |
| servers' cores, the same | 27; 26; 11; 6; 29 | 29; 27; 3; 8; 32 | 31; 25; 1; 7; 36 |
| roots on time | 89.9%, with the cut | 92.0%, with the cut | 98.7% |
| back from the cut, s | 7 to 12, and one 41 | 9 to 14 | |
| answers again after a kill, s: half / 90% / last | | | 11.6 / 19.6 / 22.7 |

**The pushed join gained nothing that these runs can show.** Its limit was the processor, and still is. The last joiner of D had 27% of its cores withheld, and needed 155 s of processor time where the others took 107 to 127.
The longest wait for the disk fell from 40 s to 18. Servers waited less for theirs, but C had two machines with bad disks.

**24 of the 28 servers were back within 15 s of a kill.** The others took up to 23 s. One machine's core was 85% taken over the whole run, and its nodes were the latest with their roots. Up to three servers share each core and each disk.

### What stands in the way

| | the measurement |
|---|---|
| A joiner at 1 Gbit/s needs more than two of these cores. | They were 4% idle. The node had under half of them, and Keccak alone 13%. The rest went to the tunnel, the lab's relay, the kernel and the host. |
| Roots are late on a full core. | Applying blocks is half of a server's time, at 0.85 of its cost in 0.3.0 where the aim was 0.45. |
| [A join from aged cloud servers](a-join-on-cloud-volumes.md) takes 1.75 times its bound. | Following takes three quarters of each server's I/Os, while its deltas do not fit in memory. The stores here were young, and do not show that. |

## For the next run

The 500 machines took nine minutes to start. Half had generated the state after 171 s, and the last after 279. The audits of the joiners took up to five minutes.
The lab needs a way to keep bad peers off the honest peers' machines, before the share of timely roots says much about the node.
