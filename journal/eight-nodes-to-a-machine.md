# Eight nodes to a machine, at the full state and rate of change

**Status: stands,** but an overloaded network [now recovers](bugs/following/network-stays-behind.md). It is a record of runs, at the commits that it names.

**Problem.** The full state, the full rate of change and many nodes to a machine had never been in one run, and on one-core machines the slowest join had taken
1.45 to 1.63 times a plain copy. [The machines, and the results](../docs/results/scale.md).

## Every run

`forty` has four peers on each one-core machine. *Timely* is the share of roots that a serving node had applied within an interval.

| run | commit | median, s | slowest, s | its ratio | timely | busiest tenth | |
|---|---|--:|--:|--:|--:|--:|---|
| `forty`, with 96 peers, some on the chain's machine | `545a406` | 298 | 359 | 1.104 | 99.97% | 16% | One slow machine, out of processor. |
| `outages`, one core, 192 peers | `545a406` | 352 | 375 | | 16% | 23% | No promise broken; at most 0.6 MB fetched again. But the chain itself fell behind. |
| `eight`, one core, 192 peers | `545a406` | | | | | | Stopped before the joins: the chain made 23 roots in 62 s. |
| `forty-healing` | `2300064` | 356 | 373 | 1.147 | 99.98% | 18% | |
| `direct`, one core | `2300064` | 322 | 342 | 1.020 | 73% | | |
| `forty` | `73f853b` | 299 | 305 | 0.936 | 97.9% | 17% | |
| `eight`, two cores | `73f853b` | 299 | 339 | 1.040 | 98.5% | 24% | |
| `eight`, one core | `b16a66a` | | | | 40% | 25% | Stopped after 430 s, with 4 of 16 joined and none audited, for want of machines. |
| `most` | `dae4931`, with `ebc109b` | 312 | 401 | 1.232 | 97.1% | 55% | |
| `outages`, two cores | `d888ad2` | 150 | 182 | 1.397 | 73.0% | 19% | No promise broken; at most 62 MB fetched again. |
| `forty` | `d888ad2` | 299 | 301 | 0.924 | 99.2% | 17% |  |
| `forty` | `d888ad2` | 298 | 303 | 0.932 | 99.2% | 17% |  |
| `direct`, two cores | `460b1f0` | 322 | 347 | 1.035 | 61.1% |  |  |
| `forty` | `460b1f0` | 299 | 306 | 0.941 | 99.1% | 16% |  |
| `forty-healing` | `460b1f0` | 346 | 374 | 1.149 | 99.5% | 18% |  |
| eight peers to a core, 20 machines | `461cd64`, with the quota | 317 | 388 | 1.193 | 98.2% | 19% | The slowest had a full core, and 20% of steal. |
| the same, 16 machines | `f14885d`, with that and `2cd0519` | 303 | 313 | 0.961 | 93.0% | 19% | One slow machine had 44% timely, and the others 97.5% or more. Not audited. |
| `direct`, one core | `5538146`, with `5ec953b` and the quota | 315 | 326 | 0.970 | 86.3% | | |
| `large`, one core, 170 machines | `376bb10` | 454 | 534 | 1.640 | 32.8% | 36% | Every serving core was full. |
| `forty` | `376bb10` | 297 | 308 | 0.946 | 100% | 14% | |
| `forty` | `376bb10` | 297 | 299 | 0.920 | 99.6% | 14% | |
| `forty` | `376bb10` | 297 | 306 | 0.939 | 100% | 14% | |
| `forty-healing` | `376bb10` | 331 | 353 | 1.086 | 100% | 14% | |
| `outages`, one core | `56929b8` | | | | 27.6% | 44% | Stopped after 400 s, with no join ended. No promise broken; at most 64 MB fetched again. |

## What came of them

**Eight nodes do not fit one of these cores.** At `545a406`, with no joiner yet, each follower took 7.5% of it, of which 90 ms a root was the store's writer. The machine's
tunnel took 14%, for 800 packets a second each way, and the lab 7%. Other tenants took up to a fifth. Serving needs about a third of a core more. At `b16a66a` the
followers kept up, a root or two late, but the joiners got less and less, down to 30 to 150 Mbit/s. With two cores the same machines use one. So the large run has
two, and says so. Fewer changes a root would have been the other way out, and a different test.

**The chain needs a machine to itself.** Among eight peers it made a root every 2.6 s, which made the run easier for everybody.

**The wrong guess** was that the lab's polling overloaded the machines. On one core of a large machine, with eight peers, it took 2.6%, and the checker's calls cost the nodes
about as much again or more. On a one-core machine it now looks an eighth as often, and an idle bad peer sleeps until its next tick. On a joiner's machine the lab and the node's
HTTP thread went from 5% to 2%.

**Each machine generates its own state**: 110 s to over 170 on one core, and 80 to 170 on two. A copy from machine to machine would take over a minute, after someone
had generated it, and was not tried.

**The request logs are collected as they are.** Small storage trees now travel with their accounts, so 16 joins of 4 GB log 194 MB. Nothing had to be reduced.

**Patience for a block made roots late.** Between `2300064` and `73f853b` the timely share fell from 99.98% to 97.9%. A block had been [given 1.5 s](offering-blocks-in-turn.md)
before another peer is asked, for the sake of thin uplinks, and a third of these peers are bad. The patience is now also at most ten times what peers usually take. On `giant.toml`'s links that is over 2 s, so by arithmetic nothing
changes there; it was not run again. On `forty` the share went back to 99.2%, which is only part of the way. In `most`, which had the change, it was 97.1%.

**Dialling cost more in a large network.** A round looks at every known node against every slot, and any stranger can cause one by connecting. With 1,400 nodes and a gang that
dials all the time, a joiner's network thread took 13% of the core, against 4 to 8% on forty machines; rounds and handshakes led its profile. A round is now followed by a pause of a hundred times what it took, within 20 to 250 ms. The large run could not be repeated, so
the gain is not measured.

## Eight to a core, a second time

Following had become cheaper, and on 16 and 20 machines eight peers nearly fitted one core. **The wrong guess was that this would hold on 170.** There the median machine lost 16% to
steal and not 10, and the few percent that had been spare were gone. We chose one core because the same machine time then pays for more machines. It left none for a second try with two.

**Bad peers held the pivot back by half a window.** It waits for 95% of the votes, and these peers never let it have them. The slowest joiner on 20 machines used four pivots, and spent its last 17 s
applying blocks. Now it waits for at most 16 roots. In virtual time (`larkspur-lab ideal`, with the peers of `forty`) a join behind 12 Mbit/s at `--scale 0.03` went from 0.998 to 0.970. One from uplinks of 1 Mbit/s
at `--scale 0.05`, where a peer that is left idle costs most, went from 1.212 to 1.218. In `forty` the slower joiners now use 20 to 30 pivots.

**The lab asks less.** It polled `/ready` fifty times a second all through a join, and now does so only near the end. With the node's HTTP thread that took 4% of a joiner's core, and takes 2.

**A root's time is spent applying it.** By the request logs of 16 machines, half of the nodes had been sent a block 144 ms after it was signed. The median node had applied it after 1.17 s, since all eight of a machine do so at once.

| tried, and dropped | |
|---|---|
| A time slice of 100 ms for the store's writer, of 0.3 ms for the threads that pass blocks on, and both; by turns in one run. | The median root took 1.22, 1.20 and 1.19 s, against 1.22. |
| Every write of over 128 KiB of ranges past the page cache, whose new pages took 6 to 11% of a joiner's core. | Three joiners each way took the same processor time, relative to their verifying: 1% less. The writer saved what the appending threads and later reads cost. |
| Bad peers that work out each block before its header comes, so as not to compete with honest nodes. | Not measured. It would make the test easier, and not the node better. |

## Still open

- **An overloaded network stays overloaded.** After the faults of `outages` on one core, 101 of 123 honest peers were still catching up, mostly with 70 to 96 peers each. One that follows has 20 to 30.
  The network thread, the engine, the relay and the tunnel took about 30% of the core, the writers a quarter, and serving under 1%, on the three machines that were sampled. A node that has its next block and only waits for its own writer gains nothing from more peers,
  so not dialling then is the thing to try. It was not built, since dialling when behind is also [the way out of an eclipse](../docs/design/bound.md#who-is-kept-as-a-peer). Whether the
  shorter wait for the pivot hurts when so many servers lag is not known either.
- **Eight peers on two cores** have not been run with this code, so [the spreading of a crowd](spreading-a-download.md) has not been seen in a large network that had time to spare.

## The runs of the first engine

These were of commit `46e8847` and those just before it, which kept the state in RocksDB and healed node by node. Their scenarios are in the history. On 100 machines the slowest join took 1.63 times
a copy, and 1.28 on 44 with rolling forward. The largest had 3,000 nodes on 150 machines, with 2 million leaves: 1.45. These failed:

| run | what happened | what came of it |
|---|---|---|
| six machines, six peers to a core | Joiners got 70 of 250 Mbit/s, and the chain fell behind. | [Read-ahead](cold-disks-and-old-roots.md). Following took about 350 ms of such a core a root. |
| `quiet`, first | Median 506 s, slowest 537. Stopped before the audits. | [A seek that passed every newer delta](cold-disks-and-old-roots.md). |
| `quiet`, second | Median 423 s, slowest 483. Only 88% of roots were timely. | [Blocks before ranges](blocks-before-ranges.md). |
| 950 nodes on 39 cores, a root every 2 s | The machines were overloaded, and the joiners got nowhere. Stopped after 70 s. | The runs with many nodes had a root every 12 s. |
| `spread`, first | Stopped with five of 60 joiners unfinished, all on one slow machine. | [Dialling the nearest first](spreading-a-crowd.md). |

## The faults of `outages`, at `56929b8`

`outages` has 80 million leaves, since that and eight nodes' own files fill four fifths of the disk that can lose power. The machines are in three groups, each with
servers and joiners, and these were done to whole machines:

| s after the joins began | |
|--:|---|
| 8 to 58 | The disks of three joiners and two servers are capped at 8 MiB/s or 50 operations a second. |
| 25 to 30 | The second group loses power, and with it every write that was not synced. |
| 50 to 70 | The first group, which has the chain, is cut off from the rest. |
| 80 to 95 | The third group is paused. |
| 105 to 110 | The third group loses power. |
| 120 to 125 | The first group loses power, the chain too. |

Every node came back from its power cut, and 97,021 reads were checked. Promise 3 is checked for every joiner, from the request logs of all machines (`merge --request-logs`), which came to 151 MB.
The lab knows the moment of a power cut only to a second, so what was sent in that second counts as in flight. With all that was in flight the most is 101 MB.

**The serving machines did not recover.** Four and a half minutes after the last fault, 101 of the 123 honest peers were still catching up, on full cores, and joiners got 8 to 26 Mbit/s.
A node that was behind filled all its slots, even if it was only short of processor, and their gossip then took some of that.
[It no longer does](bugs/following/network-stays-behind.md), which has been measured on one machine and not on these. The run was stopped for want of machine time, so no joiner was audited.
