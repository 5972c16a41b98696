# The last check of 0.4.0

**Status: stands.**

These ran on a shared Xeon with 32 cores, at a load of 60 to 400. The node's code last changed in `6a302ffa`. Two changes came after `4bdff140`: a scrub holds one file open at a time, and a ready node applies a short absence in one write.

| check | commit | result |
|---|---|---|
| `scripts/faults` | `6a302ffa` | All 40 runs passed, with 145,451 reads. [An earlier attempt](#a-starved-attempt) had too little processor time. |
| `scripts/faults`, without rolling forward | `6a302ffa` | All 40 runs passed, with 143,845 reads. |
| 19,000 new seeds of the simulator | `4bdff140` | [Ten failed](#the-seeds-that-failed), and each is traced. None lost a confirmed block or gave a wrong answer. |
| 1,000 new wide seeds | `4bdff140` | **Stopped near its end,** at 43 GB of memory, after seed 971 had run. [43 failed](#the-wide-seeds), and most are not traced. None of those failures is a loss or a wrong answer. |
| eleven fuzzers, five minutes each | `47f2c4c6` | Nothing was found in 6.8 million inputs. They ran at a low priority and from no corpus, so the store's fuzzer tried only 11,054. |
| [all 233 earlier reproducers](last-check-of-0.4.0-reproducers.md) | `4bdff140` | None showed a loss or a wrong answer, but only 192 passed as they are written. |
| [the promises](last-check-of-0.4.0-promises.md) | `4bdff140` | No node of this version gave a wrong answer or lost a confirmed block, in 1.74 million checks. That entry lists the rows that are broken or held only in part. |
| the promises again | `60fb5019` | All 903,810 checks held. |
| `aged.toml` | `4bdff140` | It passed, and counts: 36,405 roots in 3,643 s, 347,939 reads, 121 backups and 38 power cuts. The servers lagged by up to 18 roots of 100 ms. It ran with `roots_ahead = "0s"`, which makes the same blocks during the run; a first start without that was stopped while it still worked them out. |
| CI, in a fresh clone | `4bdff140` | One test failed, which counted a look by the monitor as a client's read. It is mended. |
| CI, in a fresh clone, with `make test` and `make demo` | `60fb5019` | All passed but [one story of the upgrade from 0.2.0](bugs/tests/ring-asks-a-node-without-a-witness.md), which is open. It took 44 minutes beside the other checks. |

## The seeds that failed

The sweep has 16,000 ordinary seeds from 840001000 on, and 1,000 each of the distant, lonely and courted ones, from 840000000 into the family. The causes are model-labelled. No fix to the node was made.

| seeds | what happened | state |
|---|---|---|
| 840001505, 840009806 | [The simulated operator restarted a halted node for ever.](bugs/tests/operator-restarts-too-soon.md) | The simulator is fixed, and both pass. |
| 840010875, 840013920, 1000840000285 | [A block of a second chain is fetched again and again.](bugs/blocks/misdated-rival-is-fetched-again.md) | Open. |
| 840010837 | [Saved blocks are fetched again after a block was given up.](bugs/blocks/saved-blocks-after-giving-up.md) | Open. |
| 840004918 | [Trust ended early after a block was given up.](bugs/trust/lagging-peer-shortens-trust.md) | Open. |
| 3000840000874 | [A joiner whose pivot was replaced kept only bad peers.](bugs/connections/refused-pivot-costs-honest-peers.md) | Open, and without a test. |
| 840007785 | [A power cut left the probe for room.](bugs/room/probe-outlasts-a-power-cut.md) | Open. |
| 1000840000849 | Two nodes that get no blocks never became synced. The setup is that of [a heal through a thin link](bugs/sync/heal-through-a-thin-link.md). | Known. |

Eight of these need validators that sign a number twice.

The last seed passes at `9e071e1e`, so it looked like a regression. It was run as drawn and with each of eight features left out. Five of those nine runs fail at `9e071e1e`, and five at `6a302ffa`.

## The wide seeds

These begin at 4000840000000, and are named here by their last three digits. [Only the first 40 wide seeds](wide-seeds.md) are on record before. None of these failures has a test or a fix.

| seeds | what happened | what is known |
|---|---|---|
| 031, 034, 152, 184, 243, 274, 298, 309, 315, 319, 326, 526, 573 | No convergence. | **Probably the setup.** All have `unfinished-messages`, which gives a node 1 MiB for messages, whatever the size of a code. In three traces the honest peer's link closes after a request for code, where codes have up to 1.9 to 6.5 MB. Of seven that were run without the feature, six passed and one did not end in 100 s. In 319 a code has at most 828 kB, so that cause may not be all. |
| 197, 577 | The header log passed its bound: 131,072 bytes at block 153, where 32,768 are allowed, and 172,032 at block 194. | Not traced. No honest peer has blocks in either. |
| 312, 558 | The folder passed its limit, by 2% and 27%. | Not traced. In 312 one file of the log and the block log have 1.1 MB each, under a slack of 257 kB. |
| 156 | A bad peer was asked on after it had overdrawn its allowance. | Not traced. |
| 602 | A follower was not ready. | Not traced. It has `unfinished-messages` too. |

Seeds 156, 184, 197 and 312 fail at `9e071e1e` too. Twelve were run on 0.3.0: ten did not converge there either (031, 034, 152, 184, 243, 274, 309, 312, 319 and 326), 156 passed, and 197 gave no result in the time allowed.

The table has the first 19. Of the later ones, 731 and 734 passed the folder's limit, by 1% and 27%. These did not converge, and all have `unfinished-messages`: 225, 438, 510, 597, 620, 665, 670, 676, 682, 683, 704, 710, 740, 749, 794, 827, 839, 878, 880, 892, 907 and 971.

## A starved attempt

`scripts/faults` first ran at a low priority beside CI, shortly before `6a302ffa`. Six runs ended in 25 minutes, and three were stopped. Four passed, and two failed because the lab's chain made too few roots:

- `gauntlet.toml`, seed 102, 128 MiB, made 265 of 284. All joiners synced.
- `needle.toml`, seed 101, 128 MiB, made 208 of 239, and its joiner was still healing after eight minutes. The only honest peer used 11.5 s of processor time in that run, and lagged by up to 16 roots.

No promise broke in any of the six. The whole script then ran once at a high priority on eight cores, four runs at a time, and that is the row above. The same two runs took 171 s and 21 s to join.
