# Crowds and outages on many machines

## The questions

One machine of 32 cores has left these open. Each is written here before its run.

**A. Does a crowd reach its bound over real TCP, with delay and loss, when each joiner has one core and its own disk?** On one machine the slowest of a hundred took 1.50 to 1.61 times the bound.
But there the lab's relay makes the delay and the limits, so no connection has a window, a slow start or a lost packet, and the joiners share twenty busy cores and one disk. The aim is 1.5.
It takes 53 machines (`fleet/crowd.toml`): with fewer than four joiners to a server, the servers alone could nearly do it.

**B. With the full state and eight peers to a core, is the slowest 1% within 1.15 while a tenth of the servers die, and are 99% of roots on time?** It was 1.64 and 33% on 170 machines, before the sending queue and the sharing.
One machine has neither the cores nor the disk for 184 peers and sixteen joins of 10 GB. Forty machines showed the same failure as 170 did, and twenty did not, so it takes forty (`fleet/eight.toml`).

**C. Does that network come back within a minute from a partition of a third, and from a power cut of a third?** It did not come back at all. `heal-storm` now recovers on nine cores of one machine, but its state
is small and lies in one page cache. The same forty machines answer it (`fleet/outages.toml`).

## The first runs

These are of "Keep no list of the order of a single block's changes" (`7a3af821`), one run each. The machines are virtual, with one core and 4 GiB. Their traffic passes a tunnel that runs on that core, and the host withheld up to a quarter of it.

**A.** There were three regions, with round trips of 20 to 200 ms, 0.5% of packets lost each way between them, packets of 1,500 bytes, and BBR. The bound is a timed plain copy.

| each machine's link | leaves | bound, s | median | slowest | roots on time | |
|---|--:|--:|--:|--:|--:|---|
| 50 Mbit/s | 10 million | 84.3 | 1.79 | 1.93 | 100% | The joiners' cores were full. The node had about a quarter of each, and the tunnel and the host most of the rest. |
| 15 Mbit/s | 3 million | 83.2 | 1.19 | 1.28 | 100% | The cores were 60 to 85% busy: the tunnel 42%, the engine 8, the network thread 7 and the writer 4. |

The first run was a wrong guess about the machines: the same tunnel carried 50 Mbit/s to a node that only received. All 80 joiners were audited, and 77,906 reads were right.

**B** was stopped after about 220 s of joining, with the joins at 25 to 45%, which points to a ratio of about 2.5. Of the roots 64% were on time, and the greatest lag was 16. It showed two things.

- The serving cores were full, and gave the joiners about 2 Gbit/s of the 4 that they could take. On three of them the writers had 17 to 27% of the core, the lab and its bad peers 21 to 32%, the tunnel 13 to 16%, the lab's reads 4 to 8%, and serving 1 to 11%.
- **Sharing should have made up for that, and did not.** Joiners passed on 15 to 70 Mbit/s, and half of them stopped trading for good. One had 16 MB of its 2.1 GB from fellows. All tuning had been on two million leaves and short joins.

**C** had 80 million leaves. A third of the machines were cut off for 30 s, and 67 s later another third lost power, for 5 to 22 s.

| | |
|---|---|
| the 48 that were cut | None was synced for 45 s. Half were after 100 s, and it got no better. |
| the 40 that lost power | Five nodes read all their files at once on each core, which took 50 to 110 s. Then half to three quarters were synced. |
| the other 35 | 25 to 35 were synced at any time. Some machines were 5 to 8 roots behind before any fault. |
| the joiners | Seven of sixteen had joined when the run was stopped, at 1.9 to 3.2 times the bound. Four were audited. |

Following alone fills these cores once the state is not in the page cache: a writer gets 4% of a core, for a thousand changes a second. Messages take 30%, in the nodes, the relay and the tunnel together, and nodes that were behind had up to 64 peers where others had 35.
The 156,065 reads that were checked were right. The parts of four machines were not collected, and only half of the request logs, so promise 3 was not judged.

## With processor time to spare

The first runs could not tell a design that feeds its own overload from machines that were full before any fault. Since then sharing has been changed so that lost heal passes do not end it.
So B and C are asked again on the same forty machines, with two cores for each eight peers. The joiners keep one.
These runs are of `d0aa700d`, one each.

**C holds.** A third of the machines were cut off for 30 s, and 47 s later another third lost power, for 4 to 20 s. Each node was asked for its status every five seconds.

| | |
|---|---|
| the 48 that were cut | All were synced within about 20 s. |
| the 40 that lost power | All were synced within about 40 s of the restart, nearly all of which went to checking their files. |
| the other 35 | They were never more than two roots behind. |
| the joiners | All sixteen were audited. The bound is 130 s. Those that no fault touched took 127 to 154 s, those that were cut 122 to 160, and those that lost power 157 to 202. |

The 256,059 reads were right, and at most 69 MB were fetched again. The lab still failed the run, because its four `corrupt` peers panicked: they tried to alter a block in a reply that had only a header. That is fixed.
The joiners hardly traded, since their links were full without.

**B holds, barely.** With 13 of the 123 honest peers killed, the joins took 297 to 372 s, and the bound is 325.5. So the median was 0.97 and the slowest 1.143. Of the roots 99.9% were on time, no server was over two behind, and the busiest tenth sent 14%.
All joiners were audited, and 482,214 reads were right. Each joiner that took over 325 s had a full core, of which the host withheld 13 to 15%. The nodes themselves took 120 to 182 s of processor time.

So the network does recover where it has time to spare. Since the code and the cores both changed, these runs do not say whether sharing now holds up when servers are short. Eight peers on one core have not been run again.

## A thousand joiners

**D. Do a thousand joiners reach their bound from ten servers?** The simulator is too slow for so many. As processes on 28 idle cores, 250 joiners at 12 Mbit/s took 1.30 times the bound at the median and 1.38 at the slowest 1%,
where a hundred take 1.0 and 1.15. But the cores were 93% busy, so that run cannot tell a design that slows with the size of the crowd from a full machine. Four times as many joiners, at 15 Mbit/s and with the tunnels, need about 200 busy cores.
So it takes 42 machines of eight cores (`fleet/thousand.toml`).

**D holds, barely.** In one run of "Undo the circles of imports inside the store" (`d72eca78`), the median took 1.26 times the bound of 54 s, the slowest 1% took 1.48, and the slowest 1.63.
All were audited, 82,784 reads were right, and no joiner took over 152 MB. The joiners' machines were 80% busy.

The loss is all at the start. Most joiners had their first fellow after 10 to 15 s, and from 22 s on the links were 95% full. The lab gives its servers a slot for every joiner, so each of the ten
shook hands with all thousand and then gossiped with them. Five servers had four cores between them, which that filled, and they fell up to six roots behind. We had sized those machines by their traffic, and not by their peers.

Every node also warned that it could not be reached. That was the lab's doing: its relay gave the answer to a probe of the UDP port to the prober's main socket. It is fixed.

## Ten times the machines

**E. Do A, B and C still hold on ten times the machines?** On forty, every node's table of discovery holds most of the network, a block needs two hops, every joiner has a slot at every server that it wants,
and sixteen joiners have no "slowest 1%". The design before this one held on forty machines too, and on 275 its busiest tenth sent 55% of the bytes. So the run must be larger than that one.
It has 391 machines (`fleet/*-tenfold.toml`), which is 1,840 peers and 160 joiners. A thousand machines would add less than one hop, for two and a half times the cost.

The three ran one after another on the same machines, once each, at "Read the chain once when the outside check looks for its head" (`e04115fe`). Serving machines had two cores, and joiners one. No promise was broken.
[The figures of A and C](../docs/results/scale.md); [a plot of the joins of B](scale/tenfold.svg).

**B holds for the servers, and fails for the joiners.** 99.0% of roots were on time, and the busiest tenth sent 17%. But the median join took 1.07, and five of 160 had not ended when the run did, at 1.47.

| joiners | how many | ratio | core idle, % | withheld by the host, % | the node's processor time, s |
|---|--:|--:|--:|--:|--:|
| with a twentieth of their core idle | 24 | 0.92 to 1.04 | 5 to 25 | 3 to 14 | 108 to 144 |
| all within 1.15 | 114 | 0.92 to 1.15 | 0 to 25 | 3 to 18 | 108 to 165 |
| the rest | 46 | over 1.15 | under 1 | 15 to 18 | 158 to 200 |

On every machine the node got 36 to 46% of the core. The tunnel, the lab and the host had the rest. So a join's time followed the speed of its core, and not its peers.
We had guessed that the slowest of 160 would be like the slowest of sixteen. We should have given the joiners two cores too, and the run a longer limit. It was not run again, since that would have asked about the machines.

**C holds.** Of the 389 honest nodes that were cut off, 366 were synced after about 15 s and the last after about 40. Of the 457 that lost power, half were back in 10.6 s and the last in 40.2.
The other 384 were never seen unsynced, and once four roots behind. The request logs of all joiners were too large to collect, so promise 3 was judged for those whose ids begin with 0.

**A misses by a little.** With 378 joiners the median took 1.31 and the slowest 1% 1.61, where forty took 1.19 and 1.28. The servers had their default 150 slots.
The joiners' links carried 12 to 14 of their 15 Mbit/s from the first ten seconds on, headers included. Where we sampled the one-core machines they were 80% busy.
The few that took over 125 s were not traced. No node warned that it could not be reached.

## The projection

Joiners now pass on state in the model. Two constants are fitted to D: trading begins after 14 s, and fills nine tenths of what the servers leave of a link.
We first tried to make that delay grow with the number of joiners to a server. But a hundred at four servers lose about 2 s, forty at ten servers over real TCP about 20, and a thousand at ten about 15, so there is no such law.
For a join of an hour the delay does not matter.

## The figures as they were published for 0.3.0

### Faults

`outages-tenfold` has 1,840 peers, eight to each machine of two cores, and 160 joiners of one core. It has 80 million leaves, which fits the disks that can lose power. The faults strike whole machines, of servers and of joiners.
A third are cut off from the rest and from the chain for 30 s. Another third lose power 50 s later, for about 5 s, and with it every write that was not synced.

The untouched nodes stayed synced, and within four roots. All 160 joins ended, in 0.93 to 2.1 times a plain copy, outages included.
Promise 3 was checked for a sixteenth of the joiners, from the request logs of all machines (`merge --request-logs`). At most 42 MB were fetched again, of the 128 MiB allowed.

### Crowds

Both crowds join from ten honest servers and two bad ones, and each joiner has 15 Mbit/s each way.

In `crowd-tenfold`, each of 378 joiners has its own machine and its real address, and nothing passes through the lab. There are three regions, with round trips of 80 to 200 ms and 0.5% of packets lost each way between them.
Packets have 1,500 bytes, and TCP uses BBR. The bound is a timed plain copy, of 83 s. The servers fell up to four roots behind, where the aim is two.
At 50 Mbit/s the tunnels fill the joiners' cores, and the slowest of forty took 1.93.

In `thousand`, 25 joiners share each machine of eight cores, and the lab makes their links. The bound is 54 s, and nearly all the loss is in the first 20 s, while they find each other.
The lab gives each server a slot for every joiner. That filled the servers' cores, and they fell up to six roots behind.
