# A slow link is left to a few peers

**Status: stands.** One detail [is gone](fewer-mechanisms.md#deleted): a good reply clears a peer's failures, and does not only halve
them.

**The problem.** A request is sized to take its peer two seconds. Fifty peers on a 2 Mbit/s link get 5 KB/s each, so every request is the
smallest there is, and carries 4 to 5 KB of proof. The first round knew this, and left it because a slow link cannot be told from fifty slow peers.

Figures are bytes received over the state's size, from `larkspur-lab ideal`: `home.toml` (12 Mbit/s, 16 of 50 peers bad), and the same at
2 Mbit/s with `--scale 0.1`, 30 changes a root and a root every 2 s. They are from before ranges were made smaller.

| | 12 Mbit/s | 2 Mbit/s |
|---|--:|--:|
| before | 1.073 | 1.465 |
| keep every peer, and let requests take 4, 8 or 16 s | 1.118 to 1.168 | 1.65 to 2.27 |
| fewer peers, judged by the rates of single replies | 1.077 to 1.089 | 1.346 |
| fewer peers, judged by the best 6 s so far; and the three small changes below | 1.069 | 1.211 |
| **judged against a steady 6 s with all peers** | **1.058** | **1.119** |

**Longer requests** were the obvious cheap answer, and were worse. Replies came so rarely that the link looked idle and tasks were duplicated, and
ranges from an old pivot came so late that rolling forward was given up.

**A window of bytes, as in TCP,** does not work here, and was only thought through. It must be longer than a request in order to grow to all
slow peers, and shorter than a request in order to shrink to a few fast ones.

**So the node tries.** If each peer delivers under 125 KB/s, it halves the peers for 6 s, and goes back if the total falls by a fifth. The engine
sees only whole replies, so the round after a cut looks 10 to 25% faster than the link is, while the half-received replies of the inactive peers drain.
Taking that for the best rate made every later round a failure. A trial that fails costs about 3 s, and is made only in joins with 24 s or more to go.

**The few are chosen at random**, with a ticket that belongs to the subnet. By rank they would be the gang.

Three small things showed in the same traces:

- First requests of 64 KB to fifty peers took that link 13 s. All were called late, and asked again. They are 24 KB now.
- Such a first reply set its peer's round trip to 16 s, and the peer was then sent half a minute of work at once.
- A peer that sends one leaf at a time leaves crumbs of work, and completing a crumb cleared its failures. A good reply now only halves them.

## Proofs without the nodes that the asker has

**The problem.** Simulator seed 144391 was still downloading after its ten minutes. Its one peer sends 32 KB/s, its requests are capped at 492 bytes,
and each reply carried the same three full branches as the one before. No check had shown it, because the simulator used to give its largest states larger requests.

**The change.** The engine keeps the nodes of recent proofs by hash, in 1 MiB. For a packed request it walks them from the trusted root towards the span's
first key, and sends one number: how many it found. The server drops that many from the front of the proof. The nodes stay with the request, so that a
reply verifies whatever the cache has forgotten since, and copies of a task that go to `snap/1` peers are as they were.

| | before | after |
|---|--:|--:|
| seed 144391: time to settle once its faults are lifted | over 600 s | 319 s |
| its replies' mean size | 2,048 B | 968 B |
| `home.toml`, received over the state's size: mean of seeds 22 to 25 | 0.970 (0.964 to 0.978) | 0.950 (0.943 to 0.954) |
| the same at 2 Mbit/s, as above: mean of seeds 22 to 33 | 1.119 (1.028 to 1.223) | 1.079 (1.039 to 1.132) |

The last two rows are from `larkspur-lab ideal`. At 2 Mbit/s one run says little: 10 of the 12 seeds gained, and the scenario's own, 22, went from 1.083 to 1.098.

**What it does not save.** Only nodes on the path to the first key are named, and only those that had arrived when the request was made. With many requests
in flight those are the top few, and a new pivot changes them. A cache for each connection on the server would know more, but the server would then hold state
for every peer, and a reply would depend on those before it. That was not built.

**One trap.** A range with no proof is a refusal or a whole tree, so the server always sends one node, even if the asker has them all.
