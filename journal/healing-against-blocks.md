# Healing is the method, and blocks help only when it is outrun

**Status: replaced.** Applying blocks to a partial download [is now the default](rolling-forward.md), and the mode `outrun` is gone.
The measurements here are still the reason.

**The problem.** A download that outlasts the window is a patchwork of roots. Healing mends it from hashes
alone, at 500 to 1,000 bytes for each changed leaf. The blocks between the pivots say the same in about 65
bytes a change, but only if every one of them can be had, and they repeat hot leaves. If the chain changes
faster than the link can heal, healing never ends.

**Both were built.** `Store::roll_forward` applies blocks to whatever part of the state is here. It checks
nothing against a root and needs to check nothing: hashes still come from stored leaves, so healing finds
whatever it leaves wrong. That is why the second design is 150 lines and not a second syncer.

**Measured** on ideal machines, where only links cost time, at commit `1de58400`:

    larkspur-lab ideal SCENARIO --roll-forward never|outrun|always

Wire ratios. The lower rows are `churn.toml` (uniform changes, 16 roots of 2 s) with its downlink and
`changes_per_root` altered, at `--scale 0.25` for 20 Mbit/s.

| | changes a second | healing alone | blocks once outrun | blocks always |
|---|---|---|---|---|
| `treadmill.toml` | 1,000 | 1.08 | the same | 1.04 |
| `churn.toml` | 5,000 | 1.23 | the same | 1.03 |
| 20 Mbit/s | 1,000 | 1.24 | 1.24 | 1.04 |
| | 2,000 | 1.39 | 1.39 | 1.06 |
| | 3,000 | 1.74 | 1.53 | 1.10 |
| | 4,500 | not synced in 300 s (2.95) | 1.68 | 1.15 |
| 100 Mbit/s | 10,000 | 1.36 | 1.36 | 1.08 |
| | 15,000 | 1.74 | 1.49 | 1.09 |
| | 22,500 | not synced in 240 s (2.95) | 1.65 | 1.14 |

So healing alone stops converging between 3,000 and 4,500 changes a second on 20 Mbit/s, and between
15,000 and 22,500 on 100 Mbit/s: at 150 to 225 for each Mbit/s. Production has about 170 changes a second.

**Chosen.** Healing alone, with blocks from the moment that it has lost two pivots. Blocks were faster in
every row, and `--roll-forward always` is there for operators who want that. It is not the default because
healing is the path that must always work: after a restart, from go-ethereum, and from peers that withhold
blocks. A path that ran only in those cases would be the least tried one, and the gain at a real network's
rate of change should be a few percent.

**What went wrong.** The first version had healing wait for missing blocks "while the pivot is new". With a
window of one root the pivot is always new, and the simulator's seed 241 never began to heal. It now waits
only for replies that are on their way from sound peers. A help must never become a need.
