# Crowds that heal

**Status: stands, and is unfinished.** [The design](../docs/design/crowds.md#heals) says what was built, and [the last section](#done-and-next) what is left.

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

## Done, and next

Done: shared heals, and the rule for overloaded servers. Next, in this order:

1. Merge the newest work on uneven crowds. Run clippy, the whole of the traps and of the simulator's tests, `larkspur-lab search`, and `flash-crowd`, `gang`, `home-blocks` and `standard`. The gangs cannot yet pose as healing fellows, and only the traps in `shared_heals.rs` do.
2. Bisect `home-outage.toml` with one run at a time, by the times of its first five joiners. Then find where the uplinks' time goes, which was not done.
3. Trace why the servers of `crowd-heals.toml` send thirteen copies. Simulate it at full size first, which has a processor for each node. Disputed nodes could come from fellows too.
4. Let a node that was cut off read the requests that its answers have earned. `net/limits/requests.rs` allows it 128 kB a second while it is behind, and the simulator does not model that.
5. Run eight real nodes on one core again, and the simulated storm with more seeds.
6. `Busy` with a time, for any request for state. P62 and P88 are unchanged until then.
7. Nothing was deleted. Hurry, prefetch, waits and blackouts serve nodes that get no blocks, which this work does not touch.
