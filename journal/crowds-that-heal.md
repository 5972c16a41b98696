# Crowds that heal

**Status: stands, but servers are no longer spared for a fellow's hint.** [The design](../docs/design/crowds.md#heals) says what was built. [A second reading](#a-second-reading) changed that rule, and both known issues below now pass as tests.

Real runs had a quiet machine of 32 cores. Simulated figures are of one run and one seed each.

## Forty nodes that heal together

**The problem.** In `crowd-heals.toml` forty nodes come back from a backup that is 40 roots old. Three servers of 20 Mbit/s sent each its own diffs, 218 MB in all, which took 31 s. The aim is 8 s.

| option | |
|---|---|
| "Changes since root R" | Not built. A server can work those out only for a root that it holds, and these nodes have missed the window. So it would replace none of hurry, prefetch and waits for them. |
| Servers take few heals at a time, and those that finish become servers | Not built. On paper it needs four rounds of 2.3 s. |
| Whole nodes by hash, as joiners trade them | Not built. They take over three times the bytes of diffs. |
| **Diffs by hash, from the part of its tree that a node has healed** | Built. It does not matter which root the asker has, and it uses the joiners' hints as they are. |

The small run is simulated. It has 20 nodes and two servers of 15 Mbit/s, with `--shrink 0.25 --scale 0.25`.

| slowest heal, s | small | real | the servers sent, MB |
|---|--:|--:|--:|
| before, at `dfd7e469` | | 30.9 | 218 |
| diffs by hash, in an order of each node's own, at a common pivot | 8.9 | 14.4 | 93 |
| and scarce servers are not asked for what a fellow offers | 8.8 | 12.7, 11.9 | 81, 74 |
| **and hints of what is being fetched; a node brings the storage of its own accounts; an idle fellow is asked again at once** | 6.6 | 11.9, 10.9, 12.6 | 74, 68, 74 |

The wrong guess was that a random order would be enough. A node that got accounts from a fellow asked the servers for their storage, which that fellow was already fetching. All took those trees in the same order.

**The aim is missed, and the last step gained little with real processes.** The servers' uplinks were still full throughout, and they sent thirteen copies. A node received 9 to 17 MB, where it had received 9. Why was not traced.
All forty nodes hash on the same 32 cores, and another run was ending beside each. If fellows answer in over 400 ms for that reason, the servers are no longer spared.

In the simulator, twelve nodes that left at different roots and return over two seconds take 7.4 heals from their one server. The test asks for under six, and is a known issue.

## Overloaded servers

**The problem.** Six of 18 simulated nodes come back from a cut, and all share 0.12 cores. They [took 50 s](heals-on-a-full-processor.md#the-simulated-network), and the aim is 30.
The processor was full. Following took over half of it, and a heal's answers had only 4 kB on average, so by estimate half of the heals' time went to messages and steps.

| | median, s | slowest | requests in 30 s |
|---|--:|--:|--:|
| before | 47.7 | 50.2 | 854 |
| with hints for all heals | | over 56 | |
| one budget for copies: a late copy costs one, a timely copy earns one, and a first request earns a tenth | 49.8 | 50.3 | 875 |
| no copies at all, which gives up the bound | 35.8 | 38.7 | 785 |
| small requests are always gathered | 41.4 | 43.9 | 546 |
| while most servers are late: deadlines are four times as long, in place of the long second round | 47.8 | 50.4 | 823 |
| the same, and small requests are gathered | 34.2 | 37.8 | 470 |
| while most are late: only the late ones get gathered requests, and no copy before four deadlines | 27.8 | 36.1 | 422 |
| **the same with eight** | 26.2 | 28.3 | 399 |

- These runs are of a scenario file like the network of `known_issue_nodes_that_all_heal_at_once…`. That test itself has five of its six nodes back after 30 s, so **the aim is still missed**.
- The budget is in the commit "Share heals by hash, and try a budget for late copies". The likely reason that it gained nothing is that the processor stalls in bursts, so that a copy is often in time and yet needless.
- Longer deadlines for all would let a slow majority lengthen them. The last rows leave the deadline alone, and ask a server that has not been late as before.
- Hints cost more than they gained here, with twelve servers for six nodes. So a node sends them only if it has more listeners than servers.
- The long second round stays. It acts before any late answer has come, and a trap shows that.

**`Busy` with a time was not built.** In this network a request waits for its server's thread to be run at all, and that thread would have to send the `Busy`. It may still help a server whose queue is deep.

## Home uplinks in an outage

`home-outage.toml` ran without its `linger`, on the two versions in turn.

| | slowest join, s | roots within one interval | worst lag |
|---|---|---|---|
| 0.2.0, `2747e9ce` | 17.3, 18.1, 17.4 | 44%, 47%, 44% | 18, 17, 23 |
| `dfd7e469` | 33.9, 22.4, 24.9 | 45%, 46%, 48% | 4, 22, 18 |
| this work, before its last step; one run | 24.7 | 45% | 4 |

**The joins did get slower, and the commit was not found.** Late roots are no regression. What is known:

- Only the joiners that start near the cut at 15 s are slower: the fourth in all four runs, the first in three, and the fifth in one. The others take 16 to 18 s, as before.
- At 20 s all joiners together received 241 to 313 Mbit/s, where 0.2.0 had 338 or 339. In the worst run the slowest joiner had used three pivots and had 16% of the state after 18 s.
- The suspects, by reading, are `ce6a2421` and `9e3737a0`, which wait longer for late replies, and `a18a2fa4` and `78e4689c`, which changed the throttle. None was tested.
- Four runs side by side overloaded the machine, and showed nothing. One run needs about 15 cores.

[A later entry](roots-on-home-uplinks.md) traces the late roots.

## A second reading

The run is simulated: 24 nodes with 8 Mbit/s each way, two servers of 7 Mbit/s, and a heal of 1.5 MB. Each figure is one run, and two builds that should behave alike differed by up to a second.

**Where the uplinks went.** The first second passes before any node has a pivot. The servers then sent 9.0 MB of diffs, 1.0 MB of disputed nodes and 3.1 MB of blocks, and were never idle.
The healers sent each other 26 MB of diffs, for 18 MB of requests and 4.7 MB of hints. In the middle of the run their own uplinks were 80% full.
An account and its storage are about seven levels deep, and each level waits in a server's queue. So the length of that queue counts, and not the number of copies.

| | slowest heal, s | diffs from the servers, MB |
|---|--:|--:|
| as it was | 7.2 | 9.0 |
| servers are never asked for what a fellow offers | 6.9 | 8.5 |
| one request at a time to each server | 6.0 | 7.4 |
| both | 6.1 | |
| one at a time only if replies take 100 ms over the round trip; with the sparing of servers, and without | 7.0, 7.0 | |
| one at a time if replies queue at all, and most peers heal; no sparing | 7.0 | |
| **and a node of four cells is left to a fellow that is at work in any of them** | 6.1 | |

Sparing the servers gained nothing that could be measured, and was an exception to the bound on bad peers, so it was removed.
One request at a time would slow a heal from a far server to a third or less. So it needs more credible healers than servers, which a gang of a third cannot feign.

**A shuffled pass sorted all its open nodes for each request,** and for each job of 128 sketches. One hint from any peer could turn that on, with up to 260,000 nodes open.
The queues are now kept in that order, and a fellow's cells are tested by one bit before a tree is looked up. The simulated run took 75 s of a loaded core in place of 101 to 120, which is only a hint.

## Real processes, after that reading

These had four cores of a machine whose load was over 300. The older healers are 0.3.0, with the same new servers. `crowd-heals.toml` itself was not run again.

| | 0.3.0 | shared |
|---|--:|--:|
| 8 healers, two servers of 2.5 Mbit/s: the slowest, s | 32.5 | 10.7 |
| what the servers sent, MB | 19.6 | 5.4 |
| 24 healers, two servers of 7 Mbit/s: the slowest, s | 29.1, 25.7 | 35.7, 44.3 |
| a healer's processor time there, s | 2.1 | 3.5 to 5.6 |

**Sharing loses where the healers share a full processor.** Each also serves, so all 24 needed over 100 s of it. Their first pass outlasted the window of 16 s, and they healed again. The two programs also differ in their stores, whose part in that was not measured.

Six new healers, two of 0.3.0, three joiners of each version, a server of each, a poisoner and a boaster ran together. All were synced within 11.7 s, and only the poisoner was called a liar.

## What is left

1. Requests are two fifths of what healers send each other, and over half of a request is its hashes. One hash for each cell would do.
2. Disputed nodes, code and new storage trees come only from servers.
3. The gangs cannot pose as healing fellows. Only the traps in `shared_heals.rs` do.
4. A node that was cut off reads only 128 kB of requests a second while it is behind (`net/limits/requests.rs`), and the simulator does not model that.
5. Eight real nodes on one core have not been run again.
6. `Busy` with a time was not built. P62 and P88 are unchanged.
