# Thin uplinks, scarce servers and a site's own node

**Status: stands. Only thin uplinks are mended.** [The design](../docs/design/crowds.md) says what was built.

**The problem.** An even crowd was near its bound, and other crowds were not. Joiners that can hardly upload took three times as long as one alone, or never finished.
Scarce servers sent two copies. A site with a synced node still filled its link.

Every message of a simulated run was logged by its sender and kind, and each leaf that a server sent was marked as new to the crowd or not. The lab's request logs gave the same for real processes.
"1.05 / 1.22" is the median and the slowest over the bound. **Each figure is one run.** The machine's load was 80 to 400, so the scenarios were made small, and their fixed costs of 3 to 5 s weigh more.
Simulated figures do not depend on that load. Real ones had nine cores, and do.

| small scenario | |
|---|---|
| thin | 16 joiners with 8 Mbit/s down and 256 kbit/s up, six idle servers, 15 MB |
| scarce | 24 joiners with up to 16 peers, three servers of 4 Mbit/s, one that turns gappy, a leech, 32 MB |
| even | 20 joiners with 7.5 Mbit/s each way, two servers of 10, 18 MB |
| uneven | The same, but three joiners have 37 Mbit/s up, and ten have 0.75. |
| two wide | Two joiners have 80 Mbit/s up and 50 down. Fourteen have 0.5 up and 8 down. |

## Thin uplinks

**Where the uplink went.** In `thin-uplinks.toml` at half its size, a joiner's uplink was 91% busy: two thirds with pieces, 12% with requests and 11% with hints. The servers were 2% busy, and said `Busy` 5,011 times.
There were three causes.

1. The far fellows' window began at 192 KiB, which is six seconds of such an uplink. Every joiner asked for that at once, and got a twentieth of its link for the next ten seconds.
2. Fellows were left alone if the *sum* of their rates was small. But each of those uplinks is shared by all askers.
3. A server limited its pieces under way by how long they took. They took long because the askers' acknowledgements were stuck, so an idle server took itself for full.

| thin, simulated | |
|---|---|
| before | 2.99 / 3.18 |
| the window starts at one request, and all far fellows rest after a slow answer that adds little | 1.53 / 1.82 |
| and a server limits pieces only on a full uplink | 1.34 / 1.53 |
| and a piece that was cut short counts as slow | 1.29 / 1.47 |
| **and fellows that are known to be quick do not rest** | 1.27 / 1.52 |
| the same with the first window of 192 KiB | 1.47 / 1.55 |

The third row with real processes took 1.24 / 1.36. The fifth row is for "two wide", where resting all far fellows alike took the slowest join from 32 s to 46. It is now 37 s, which is still slower than before.
The worst ratio there fell from 2.81 to 2.08, since that was a wide joiner's.

A joiner's uplink is still 40% busy, and half of that is hints and requests. Each round of hints goes to all fellows at once, and holds up acknowledgements for up to 200 ms.

**Why the asker decides.** The sender would be the better judge, but behind a proxy TCP's acknowledgements say nothing of the uplink, and the lab's links are such a proxy.
A ping after each piece would show its delivery from end to end, and released nodes would answer it. That was not built.

## A gang of slow fellows

A second reader broke the rest. Four members of a gang pose as joiners that have every piece, so each joiner asks them first. One slow answer then rested all untried fellows for up to 32 s, and the joiner was left with its share of the servers.

| simulated; median and slowest, s | even | the gang refuses after 0.7 s | it sends 3% after 1 s | thin |
|---|--:|--:|--:|--:|
| 0.3.0 | 16.7, 18.3 | 16.7, 18.1 | 20.3, 21.5 | |
| one rest for all | 16.8, 18.5 | 20.3, 33.1 | 21.3, 27.9 | 18.0, 20.5 |
| no rests | | 18.6, 20.5 | 22.0, 23.6 | 30.2, 33.8 |
| a rest's factor starts at 2, and grows fourfold | | 20.3, 30.0 | | 18.8, 23.3 |
| it starts at 1, and doubles | | 18.4, 23.4 | 21.6, 23.8 | 20.6, 23.3 |
| **and the sender itself gets the whole rest** | 17.4, 19.2 | 21.3, 23.0 | 22.0, 23.8 | 19.7, 23.3 |

The fifth row failed the test of two thin joiners, with 34 s against 32.5. The gang still costs more than in 0.3.0 even with no rests, probably because it holds the one request with which the window starts.
Thin joiners pay for the change: the slowest takes 2.8 s longer. Each figure is one seed.

`testing/scenarios/crowds/slow-fellows.toml` is the second column. The test `a_gang_of_slow_fellows_…` has the same gang in a far smaller crowd, where the first rule did as well as this one. So only the scenario shows the fault.

## Scarce servers

**Where the uplinks went.** In `scarce-origin.toml` at half its size, the leech took 22% of the honest servers' bytes, and headers and blocks 5%. Accounts and the giant were sent 1.3 times, and code twice.
A request waited 1.2 s at a server. A joiner sees under half of the crowd, so for that long the rest may ask for the same piece.

| scarce, simulated | | copies | of which the leech's |
|---|---|--:|--:|
| before | 1.51 / 1.55 | 1.46 | 0.21 |
| code is drawn by its bytes, and begun cells go first | 1.48 / 1.53 | 1.48 | 0.22 |
| **and the servers' window has 0.7 s of their present rate** | 1.38 / 1.42 | 1.36 | 0.21 |
| 0.4 s | 1.49 / 1.54 | 1.44 | 0.35 |
| without the leech: before | 1.25 / 1.28 | 1.2 | |
| without the leech: now | 1.21 / 1.23 | 1.2 | |
| the same, with code first as before | 1.25 / 1.28 | 1.2 | |

With real processes and 20 joiners on six servers, the window of 0.4 s cut what was sent twice from 21.7 MB to 7.9, of a state of 32. But the leech took most of what was saved: 2.02 / 2.13 and 1.95 copies became 1.82 / 1.89 and 1.75.
**A short queue leaves the link to whoever always waits.** So the window cannot be both short enough to avoid copies and long enough to keep a leech out.

| tried, and taken out | |
|---|---|
| A subnet that has lately had twice the mean goes last, with an eighth of the weight ("Limit a server's pieces only on a full uplink, and rank gluttons last") | The leech got 0.217 copies with it, and 0.215 without. Why was not traced. |
| A joiner finishes the cells of a giant that it has begun ("Rest slow fellows, ask scarce servers for less, and ask a site's server first") | With cells of two pieces, 1.16 with it and 1.15 without. |

**What would do better.** Each key could have a home among the servers, by rendezvous hashing, and a scarce server could answer "just sent" at once. Long queues would then cost no copies.
One server's memory alone is not enough, since with six servers it sees a sixth of the collisions. This was not built.

## Uneven uplinks

In "uneven" the wide joiners' uplinks were 40% busy. A thin joiner whose own uplink stayed full got 170 kB/s of its 940, and the full rate as soon as the others had finished. Nothing that was tried helped.

| uneven, simulated, by seed | |
|---|---|
| before | 1.20 / 1.41; 1.15 / 1.41; 1.11 / 1.34; 1.24 / 1.41 |
| a slow fellow rests for half of its reply's time, times the number of fellows | 1.18 / 1.51 |
| and the window grows with the quickest fellows' present delay | 1.21 / 1.58 |
| and a sender has 200 ms of pieces under way, and not 500 | 1.30 / 1.47 |
| that rest, and turns that favour quick fellows sixteen times as much | 1.25 / 1.42; 1.22 / 1.48 |
| with those turns: a quick fellow gets up to twelve requests | 1.24 / 1.34; 1.19 / 1.98 |
| with those turns: what only slow fellows have counts as new to the crowd | 1.17 / 1.50; 1.19 / 1.39; 1.16 / 1.38 |
| with those turns: a sender keeps 100 kB/s of its uplink for itself | 1.19 / 1.41; 1.26 / 1.34; 1.26 / 1.37 |

The last two together gave "two wide" its best median, 1.59 against 1.74, and its slowest join, 45 s. Each is a line or two, and none was kept.
The wrong guess was that askers can protect a thin uplink among wide ones. Every asker must try it once to learn that it is thin, and those first pieces alone fill it for seconds. A `Have` that says how much its sender can pass on would spare them.

## A site's own node

The site's server shared one window with the far servers, and a lone joiner kept every peer busy. We had local servers come first. **That rule was taken out again,** since it gained nothing clear with real processes and made an exception to the bound on bad peers. The commit "Spare far peers once local servers are four times as fast" has it.
Sparing by place alone would let a slow neighbour hold a join back. Sparing by rates alone would never end, since a peer with small requests seems slow. Hence the factor and the trials.

With a factor of eight, `own-node.toml` at a tenth of its size went from 0.12 copies to 0.08 in the simulator. What is left is each joiner's first request to each far server.
With real processes at a fifth, on cores that were full, it took 0.46: the site's server gave each joiner about 10 MB/s, which was under eight times the sum of the far rates. The factor is now four.

## At full size

[The results](results-before-0.4.0.md#uneven-crowds) have three runs of each scenario with real processes. Thin joiners now finish in 43 to 51 s, where one alone takes 38.
The servers of `scarce-origin.toml` still send 1.8 to 1.9 copies, which is far more than in the small runs, and was not traced.
The site's link carried 0.05 to 0.10 copies, against 0.09 to 0.12 before. So the rule for local servers has shown a clear gain only in the simulator, and why it fails to hold with real processes was not traced either.

## A peer that answers briefly

An answer with under half of what was expected is a failure, and each failure doubled the peer's pause. Sizing the next request to the last answer, as heals do, would have made a trickle count as good service.
So the failure stands, and only the pause is dropped while no other peer is serving well.

## Not done

**Shared heals.** A heal by nodes is already shared among joiners, since nodes are named by hash. Nodes that come back heal by diffs, which fit only their asker. Those that left at the same root need the same "changes since root R".
Cut by cells, those would be pieces like any other, and the windows and rests here would apply unchanged.

**`Busy` with a time, for heals too.** The sending queue knows the time: its bytes under way over the link's rate. `Conduct::on_busy` would take that in place of its doubling. Heal requests need lark/3 for it, since a released asker takes such a `Busy` for a lie.
One budget for second copies belongs in `Dispatch::send_copy` and `retry_at_random`, through which all of them pass.

`home-outage.toml` was not looked at.

## Blocks kept slow fellows at rest

One of 126 simulated crowds whose server dies took 90 s to finish, where its test allows 80. Its joiners were 700 ms apart, so all counted as slow.
One of them asked its fellows for nothing for 15 s at a time. The rule compared their rate with all that arrived, and with no server that was the blocks, which never fall off.

| the 42 crowds at 700 ms, seconds after the server's death | median | the slowest four |
|---|--:|---|
| as it was | 10 | 37, 38, 47, 90 |
| a refused guess rests a fellow for 250 ms, and not for up to 2 s | 10 | 37, 38, 47, 80 |
| a refusal of a hinted piece starts no long pause while nobody serves | 10 | 22, 42, 49, over 80 |
| only ranges and code count as what the other peers deliver (`6631989c`) | 8 | 21, 26, 28, 54 |
| **no rest holds while half of what arrives is blocks** | 8 | 20, 37, 48, 54 |

The first two were wrong guesses. The first of them even made the test pass, with no second to spare.
The third also changed crowds that have servers. Over five seeds their times went up or down by 4 s and were no worse on average, but two tests of `few_fellows.rs` failed, by 0.5 and 1.5 s. The last row leaves those runs as they were.
Both tests pass with half a second to spare, so the next change to the engine may well move them.
