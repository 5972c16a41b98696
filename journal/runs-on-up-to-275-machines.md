# Runs on up to 275 machines, and a projection without sharing

**Replaced** by [runs on 391](../docs/results/scale.md). This was the page of results before those.

Runs on up to 170 small machines, and a projection for 40,000 nodes. No run broke a promise, and in each one that ran to its end every
joiner was synced and audited. **With four peers to a core every aim holds. With eight, the serving machines run out of processor, and the aims are missed.**

Unless a row says otherwise there are 200 million leaves, a root of 2,000 changes every 2 s, and
default settings. A third of the peers are bad, and a quarter of those are one gang. Two fifths of the machines join, all at once, each
joiner alone on one core at 250 Mbit/s. A *ratio* is a join's time over the faster of a timed and a calculated plain copy (325 s).

| run | aim | result | | commit |
|---|---|---|---|---|
| `forty`: 40 machines, four peers to each, 16 joiners | the slowest within 1.1, three times | 0.95, 0.92, 0.94 | holds | `376bb10` |
| `forty-healing`: the same with `--roll-forward never` | within 1.25, three times | 1.09 | holds, but run once | `376bb10` |
| `large`: 170 machines, eight peers to each, 808 peers, 68 joiners | 1,000 machines | 170 could be paid for | **missed** | `376bb10` |
| | the slowest 1% within 1.15, with a tenth of the servers killed | 1.64; the median 1.39 | **missed** | |
| | roots reach 99% of the serving nodes within an interval | 33% | **missed** | |
| | the busiest tenth sends at most a fifth of the bytes | 36% | **missed** | |
| | a node's idle cost does not grow with the network | not shown: the cores were full | open | |
| `eight`: 40 machines, eight peers on two cores | the slowest within 1.15, with a tenth of the servers killed; 99% of roots within an interval | 1.14, and the median 0.97; 99.9% | holds, but run once | `d0aa700d` |
| the same on one core | the same | stopped after 220 s, with the joins at 25 to 45%; 64% | **missed** | `7a3af821` |
| `outages`: the same on two cores, with 80 million leaves | back within a minute from a partition and a power cut, each of a third; all audited | in about 20 s and 40 s; all | [holds](#faults), but run once | `d0aa700d` |
| the same on one core | the same | half of those that were cut were not back after four minutes | **missed** | `7a3af821` |
| `crowd`: 40 joiners and ten servers, over real TCP at 15 Mbit/s, 3 million leaves | the slowest within 1.5 | 1.28, and the median 1.19 | holds, but run once | `7a3af821` |
| the same at 50 Mbit/s, 10 million leaves | the same | 1.93; the machines' tunnels filled the joiners' cores | **missed** | `7a3af821` |
| `direct`: 40 machines, real addresses, three regions, 40 million leaves | the slowest within 1.15 of a timed parallel copy | 0.97 | holds | `5538146` ‡ |

In the four runs of the first two rows, 99.6 to 100% of roots came within an interval, and the busiest tenth sent 14%. They ran at the same time, on 160 machines.

‡ With `5ec953b`, and most of `047ec91`.

**On more machines, with two cores for eight peers,** only older code has been run. On 275 machines (`most`, at `dae4931`) the slowest 1% took 1.21 and the median 0.96; 97.1% of roots were timely, and the busiest
tenth sent 55%. A follower took 105 ms a root among 1,312 peers, and 109 among 184.

The scenarios are in [`testing/scenarios/fleet/`](../testing/scenarios/fleet), and [the lab's manual](../docs/testing/lab.md#many-machines) has the
commands. The journal has every run, the failed ones too, [before](eight-nodes-to-a-machine.md) and [since](crowds-on-many-machines.md) joiners began to share.

## The machines

Virtual, with one AMD EPYC core (AVX-512), 4 GiB, and 24 GB of free disk, of which 8 GiB can lose power. So the state, 10.2 GB,
does not fit in memory. Their traffic passes a tunnel, with packets of up to 60,000 bytes, which makes it slower and less even than on a real network. On a joiner's machine that takes about a fifth
of the core, and the lab a tenth. The host withheld up to a quarter more (*steal*), and the machines are not alike: generating the state took from
116 s to 226. The chain has a machine to itself.

## What decides a join

Packed ranges are nine tenths of the flat state, so a joiner that keeps its link full has a ratio of 0.91. That is the median in all three runs of `forty`.
The two joiners that took over 300 s had a full core, with 16 and 18% of steal.

![](scale/forty.svg)

A line is a joiner's verified share of the state, a dot is where it was synced, and the dashed line is the copy. At most 25 joiners are drawn,
the slowest among them (`scripts/plot joins`). With healing alone, about 39 MB are left to heal after the download, which takes 33 s.

![](scale/forty-healing.svg)

**A root's time** is counted until the lab sees that a peer has applied it, and the lab asks four times a second. So about an eighth of a second of
each figure is the lab's.

## Eight peers to a core

Eight nodes that only follow do fit. After ten minutes they had 16 GB of disk with the state that they share, and under 270 MB of memory each; in a sample the core was 46% busy (at `461cd64`).
On 20 machines they also served eight joiners, with a median ratio of 0.97, 98% of roots timely and 19% from the busiest tenth. But the cores were 94% busy.

In `large` they were full. This is the share of the core, in percent, on six serving machines a minute into the joins:

| honest nodes: following | serving | network, and the lab's reads | bad peers, and the lab | the tunnel | steal |
|--:|--:|--:|--:|--:|--:|
| 11 to 17 | 3 to 11 | 8 to 10 | 22 to 29 | 19 to 23 | 15 to 18 |

A node serves state only with the time that following leaves it. So the joiners waited, with their own cores 72% busy. The slowest machines fell up to 89 roots behind and sent next to nothing.
Peers on one machine sent much the same, so the 36% is mostly the difference between machines.

![](scale/large.svg)

## Faults

`outages` has 80 million leaves, since that and eight nodes' own files fill four fifths of the disk that can lose power. The faults strike whole machines, of servers and of joiners.
A third are cut off from the rest and from the chain for 30 s. Another third lose power 47 s later, for 4 to 20 s, and with it every write that was not synced.

With two cores for eight peers, the untouched nodes stayed within two roots. Those that lost power spent nearly all of their time checking their files. The joins took 0.94 to 1.55 times a plain copy, outages included.
Promise 3 is checked for every joiner, from the request logs of all machines (`merge --request-logs`): at most 69 MB were fetched again, of the 128 MiB allowed.
The lab knows the moment of a power cut only to a second, so what was sent in that second counts as in flight. Four of the 61 bad peers ended early, through a fault of the lab's own.

**With one core the serving machines do not recover.** Following alone fills it, once the state is not in the page cache.

## Without the relay

In `direct` the nodes have their machines' real addresses and one bootnode, and honest ones are given no flag but where their files and ports are. There
are three regions, with round trips of 80, 140 and 200 ms and 0.5% of packets lost each way between them, and packets have 1,500 bytes. Each machine is
capped at 50 Mbit/s, so the 40 million leaves take longer than the window. The copy is timed for 30 s, from all 23 serving machines at once, and would take 336 s.
The joins took 314 to 326. Roots are slow on those uplinks: 86% came within an interval.

`crowd` is run in the same way, with round trips of 20 to 200 ms and each node on a machine of its own. All of its roots came within an interval.

## Production: a projection

**Nothing in this section was measured.** It is a model of flows, in which none of the node's code runs. Each joiner draws 50 peers, and a server divides its
uplink evenly. Blocks take their share of the link and the cores; or, with healing alone, the pivot moves with the window and what changed meanwhile is healed.

    larkspur-lab project testing/scenarios/production/outage.toml --flat-bytes 180GB [--grow 10]

Its costs are fitted to the medians of `forty` and `forty-healing`. The same command, given the other scenarios, shows how far to trust it:

| | model, s | measured median | error | measured slowest | error |
|---|--:|--:|--:|--:|--:|
| `forty`, all three runs (fitted) | 296 | 297 | 0% | 308 | −4% |
| `forty-healing` (fitted) | 332 | 331 | 0% | 353 | −6% |
| `direct`, given the copy's rate as its downlink | 308 | 315 | −2% | 326 | −5% |
| `large` | 296 | 454 | −35% | 534 | −45% |

So it is up to 6% too hopeful while the servers have processor time to spare, and of no use when they have none. It assumes that they do, that four cores check four
times as fast as one, and that the disk keeps up.

There are 40,000 nodes, a third of them bad; uplinks of 15 to 100 Mbit/s; 1.5 billion leaves in 180 GB; and a
root every 12 s, assumed to have 2,000 changes. Joiners have four cores, and a third of them have each link.

| p50 / p99 | 100 Mbit/s | 250 Mbit/s | 1 Gbit/s |
|---|--:|--:|--:|
| a plain copy | 4 h 00 | 1 h 36 | 24 min |
| 300 joins a day (`day.toml`) | 3 h 50 / 3 h 50 | 1 h 32 / 1 h 32 | 23 / 23 min |
| 1,000 at once (`outage.toml`) | 3 h 50 / 3 h 50 | 1 h 32 / 1 h 32 | 23 / 34 min |
| the same, with 12,000 changes a root | 3 h 51 / 3 h 51 | 1 h 32 / 1 h 32 | 23 / 34 min |
| 1,000 at once, with healing alone | 3 h 53 / 3 h 53 | 1 h 33 / 1 h 33 | 23 / 34 min |
| 1,000 at once, ten times the state | 38 h / 38 h | 15 h 19 / 15 h 19 | 3 h 50 / 5 h 36 |

**Two hours cannot be had on 100 Mbit/s**, nor on anything under 190: the bytes alone take longer. 250 Mbit/s gives it with 28 minutes to spare.

**Serving nodes.** On an ordinary day most send nothing, and the busiest 1% send 17 GB or more. After an outage the median one sends 5.4 GB and peaks at 18% of
its uplink; the busiest 1% send 22 GB or more, and fill theirs. **That assumes an even draw.** A crowd
[begins on the nodes that the bootnodes list](spreading-a-download.md), so expect its first minute to be slower. `--serving-rate` caps what a node sends.

**At ten times the state**, the first thing to break is the two hours, on every link: 1.8 TB needs 2 Gbit/s, which is about all that 33 honest peers have.
Outside the model, a node reads all its files after an unclean stop before it answers: an hour at 500 MB/s.
