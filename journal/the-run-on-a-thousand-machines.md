# The brief's test, with outages

**Status: stands.** It ran on 500 machines, and not on 1,000. The joins held through the outages: the slowest 1% took 1.00. Roots on time (94.6%) and the return from a partition (16 of 316 over a minute) missed their aims.

## The questions

Each is written here before its run. One machine cannot answer them: the smallest run holds 40 copies of a state of 10 GB.

**A. The rehearsal, on forty machines.** Do the joins stay within 1.15 and the roots on time, and is every node back within a minute, if a third of the machines are cut off and another third lose power at the peak?
No run has cut a machine's power with the full state, or since the start stopped reading the whole store. `fleet/four-outages.toml` has four peers on each one-core server, and two cores for each joiner.

**B. The same on 1,000 machines, once, if A holds** (`fleet/four-on-a-thousand.toml`). [The largest run so far](where-the-time-goes.md) had 500 machines and no outage. Its roots were late twice as often as on forty,
and forty machines cannot show whether that goes on growing, nor what 800 nodes do that come back together.
**1,000 machines were refused again, and 500 is the most on offer.** So B runs as `fleet/four-outages-on-500.toml`, which differs from the earlier run on 500 only in its outages and its code.

## The set-up

| choice | why |
|---|---|
| The outages strike during the joins. | After them would have kept the joins' figure clean, at 150 s more of every machine. But failures at the peak are the harder case, and the bound leaves 78 s of slack. |
| The servers' data folders are on the disk that can lose power, and the first state is not. | That disk has 8 GiB, and the state 10.2 GB. The first state's ended files never change and were synced long before, so the lab now shares them by symbolic links. A joiner's store cannot fit, so the lab's own `power-loss` strikes the joiners. |
| Bad peers stay on the honest peers' machines. | [The last entry](where-the-time-goes.md#for-the-next-run) proposed to move them. That would change the workload of a test that had failed. |

**A wrong guess.** That entry also said that each member of the gang dials all 1,164 honest nodes. It dials 48, and up to 48 joiners. With 64 members on one machine, a member took 4.8% of a core and another bad peer 1.2%.
Two thirds of that was the network's thread, mostly the handshakes of dials that full nodes refuse. That cost is the attack itself, so the lab cannot shed it.

The runs had a limit of 12 minutes, and ended in under 7. The files have 10, as `four.toml` does.

## The table

A ran on `9e071e1e`, and B on `4bdff140`. [The results](../docs/results/scale.md) have the scenario and the main figures. Each is one run.

| | A: 40 machines | B: 500 | the earlier run on 500, without outages |
|---|--:|--:|--:|
| **the slowest join, s** | **308** | **328** | 355 |
| **the limit: the bytes received, at 250 Mbit/s** | **294** | **295** | 295 |
| half / 90% / last, s | 295 / 308 / 308 | 304 / 311 / 328 | 299 / 302 / 355 |
| over the bound: untouched; cut off; lost power | 0.91; 0.91; 0.93 at most | 0.94; 1.01; 0.97 at most | |
| a request, s: typical; slowest 1% | 0.72; 1.72 | 0.72; 2.05 | 0.86; 2.05 |
| a joiner's link: receiving; waiting for peers, % | 98; 1 | 97; 2 | 98.5; 0.4 |
| joiners' cores: programs; kernel; withheld; idle, % | 22; 25; 5; 49 | 30; 30; 2; 38 | 24; 27; 11; 37 |
| servers' cores, the same | 24; 21; 4; 51 | 34; 32; 8; 26 | 30; 31; 11; 27 |
| of a server's own time: applying blocks; serving; the network; the lab's reads, % | 45; 18; 13; 10 | 49; 14; 13; 10 | 52; 13; 13; 12 |
| roots on time before the outages: all; with a gang member; without | 99.7; 99.6; 99.8% | 94.6; 87.1; 96.8% | 95.2; 88; 97.6% |
| the same on the untouched third, over the whole run | 99.9% | 92.1% | |
| the lab's own figure, which counts the cut-off nodes as late | 95.9% | 90.8% | |
| answers a read after the power cut, s: half; last | 11.7; 14.9 | 14.9; 34.2 | |
| generating the state on one core, s: half; last | 131; 158 | 217; 348 | 171; 279 |

None of B's machines had AVX-512, and all of A's had. So B's cores were slower, and that alone may explain much of the difference between A and B. The rehearsal did not foretell B.
The lab does not know of a partition from outside. The shares before it, and the returns from it, were worked out from each node's `first_seen_at` in the parts.

A joiner that was cut off lost little, since it went on downloading its pivot from the servers on its side.

## Why the last were last

**The two slowest joiners** were cut off, and their links waited for the processor for 7% of the time.

**One machine was starved from its first second.** The host withheld a third of its core, and the kernel took 45%. Its writers needed 1.5 s for a block, against under 0.1 s elsewhere, and even its idle threads took many times their usual time.
Its three honest nodes never got past block 5, said `syncing` and warned that they were short of processor. Each also failed three times to answer `/status` within 15 s, which the lab counts against promise 4. So the run's verdict is *failed*. No answer was wrong.

**The return from the partition was slow, and part of that was a new fault.** The median node was back 29 s after the partition began to end, and 8 s after it had ended everywhere. The slow ones had no idle processor time.
The one log that was read showed replays of 11 to 13 blocks, each about as slow as the chain. Since [a wrong block must cost no held root](a-replay-on-trial.md), a node that has been ready makes two passes in a replay. A ran before that change.
For so few blocks a replay saves no reads, and one ordinary write compares its root first in a single pass. Such a node now replays only more than one write holds.

| a cut of 30 s; 1.8 GB on a cloud volume; three nodes of each kind in one run | before | after |
|---|---|---|
| answers again, s | 6.1, 6.1, 6.3 | 5.1, 5.2, 5.2 |
| processor time of the whole run of a minute, s | 3.9, 3.9, 4.0 | 3.2, 3.2, 3.2 |
| device reads | 42,300 | 47,100 |

With `--memory 256MiB` one write holds too little for that cut, and nothing changes. **B was not run again,** so whether this brings all nodes back within a minute is not known.

## What stands in the way

Four nodes, their tunnel and an attacker's handshakes do not fit one slow core. The cost of a change is the largest part that is ours, and [it has fallen only to 0.85](a-table-in-front-of-each-page.md).
