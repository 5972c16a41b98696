# A slow link is left to a few peers

**The problem.** A request is sized to take its peer two seconds. Fifty peers on a 2 Mbit/s link get 5 KB/s each, so every request is the
smallest there is, and carries 4 to 5 KB of proof. The first round knew this, and left it because a slow link cannot be told from fifty slow peers.

Figures are bytes received over the state's size, from `examples/ideal_join`: `home.toml` (12 Mbit/s, 16 of 50 peers bad), and the same at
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
sees only whole replies, so the round after a cut looks 10 to 25% faster than the link is, while the half-received replies of the benched peers drain.
Taking that for the best rate made every later round a failure. A trial that fails costs about 3 s, and is made only in joins with 24 s or more to go.

**The few are chosen by lot**, with a ticket that belongs to the subnet. By rank they would be the gang.

Three small things showed in the same traces:

- First requests of 64 KB to fifty peers took that link 13 s. All were called late, and asked again. They are 24 KB now.
- Such a first reply set its peer's round trip to 16 s, and the peer was then sent half a minute of work at once.
- A peer that sends one leaf at a time leaves crumbs of work, and completing a crumb cleared its failures. A good reply now only halves them.
