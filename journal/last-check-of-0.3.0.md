# The last check of 0.3.0

**Status: stands.**

These ran on a shared Xeon with 32 cores, at a load of 50 to 230. Fixes went on meanwhile, so none of them is of the last commit.

| check | commit | result |
|---|---|---|
| `scripts/faults`, with rolling forward and without | `59a19aa9` | All 80 runs passed. |
| `aged.toml` | `59a19aa9` | **It does not count.** No promise broke in 318,551 reads, 121 backups and 38 power cuts, but the chain made only 25,876 of 36,517 roots. Its one thread was nearly always busy. |
| seeds 740000000 to 740020000 | `59a19aa9` to `5a8530a1` | Three failed. 740000291 is fixed. [740000829](bugs/room/old-blocks-pass-memory.md) and [740018417](bugs/room/damaged-store-names-a-lost-root.md) are open. In another sweep 2000000000114 passed the bound on a store's memory, and was not traced. |
| ten fuzzers, five minutes each | `8ace3aa5` | Nothing was found. |
| all 231 earlier reproducers | `5a8530a1` | None showed its bug, but 23 could not stage it. |

Fifteen of those 23 did not show it either once the key's record was removed before each signature. Two did not when they ran alone; their ports may have clashed.
Six stayed unstaged. Two are refused a block that they rely on, one is refused a connection, one is not asked for enough ranges, one cannot fetch its relay's modules, and one waits in vain for an equivocation after a rival handover.

## The promises

Three testers checked `59a19aa9` on the real programs, one of them from a record of 307,922 checks. The verdicts are model-labelled, and the worst for each promise counts.
*Held* means only that these runs did not break it, so the known issues stand beside this. *In part* means that a clause failed or was not tried.

| verdict | | promises |
|---|--:|---|
| held | 90 | all others |
| in part | 59 | P3, P6 to P11, P18, P21, P30 to P32, P47, P50, P53, P55 to P59, P61, P65, P66, P70, P74, P77, P78, P83, P85, P88, P95, P98, P99, P102 to P104, P106, P112, P116, P118, P123, P130, P135 to P138, P140, P141, P143 to P145, P147, P151, P153, P156 to P158, P162, P163 |
| broken | 11 | P16, P17, P27, P37, P39, P41, P51, P75, P117, P124, P142 |
| not checked | 3 | P119 and P120 need production's scale, and P160 a booted systemd |

[The list of bugs](bugs/README.md) says which of their finds have been fixed since.

## Leads that nobody has followed

- `verify` passed a backup that had lost `validators.rlp`, and a lone validator that was restored from it refused its next block.
- A byte-order mark in a key, a genesis or a list of changes is refused in words that do not name it.
- `init` leaves a state if only its printing fails.
- Two damaged nodes seven blocks apart did not mend each other in 90 s. One had `--roll-forward never`.
- After many short pauses a node said `disk_stalled`, with a sound disk.
- A source's saved head and its abandoned blocks are two writes, and a crash can come between them.
- The outside check's "it heals by diffs after a long absence" failed once, at a load of 150.
