# A review of the last changes of 0.4.0

Are the tests, the judges and the promises as strict as before? This covers the changes from `9e071e1e` to `ac3df9e1`, and compares the promises with those of 0.3.0 (`dfd7e469`).
The reader wrote none of the changes, and built and ran nothing. All verdicts are model-labelled. Each finding is given as it stood at `ac3df9e1`, and no remedy below was tried.

## Findings

| finding | remedy |
|---|---|
| **The threat model is gone from the manual.** `28303bf4` cut off the last two parts of `docs/design/promises.md`. They said that one honest peer is enough, what is not defended against, and which tests guard each promise. P19 still quotes them. | Put both parts back. The tests that they name still exist. |
| **P55 is narrower,** with no decision and no line in the changelog. The commands may now write a report of damage, and the links of a stream. Release 0.3.0 already wrote that report, so its row was false. | List the change, or restore the words and mark the row broken. |
| **P128 says held,** but a wrong replay [whose saved blocks are lost in a crash](breaking-the-last-changes-of-0.4.0.md#a-trial-whose-saved-blocks-are-lost) is not rolled back. That and the new miss of P140 have no failing test. | Mark the row broken for that case, and say that the two have no test. |
| **`four-on-a-thousand.toml` has 12 minutes, where it had 10.** It also gained a power cut. The two new scenarios with outages have 12, and their models 10. | Give it 10 again, or state the limit beside its figures. |
| **The lab's `bit-rot` spares symbolic links.** A cache on another file system now shares the index and the ended log files that way, and `rot` keeps only plain files. Such a run used to fail at its start. | Have `rot` follow links. Until then such a run says little about rot, or about reads from the node's own device. |
| **Two adapted reproducers can pass without their trigger.** | See [below](#the-adapted-reproducers). |

## Tests and judges

| change | verdict |
|---|---|
| The three tests that repeated until one try was in time | **Stricter.** Two tries of at most three must be in time. A node that is late in half of its tries still passes half of the runs. The pace after a pause is now also judged in virtual time. |
| The late peer's bound | **Stricter.** It has both six times the time alone and 235 s. |
| The counts in `phase/waits.rs`: 2, 8, 14 for 4, 8, 12 | As strict, since the test is still exact and follows the product. No promise names the counts. An honest peer that needs three or four heals in a row now waits for a turn. |
| Known issues that became `should_panic` | As strict. Each old bound is asserted first, with a message that the attribute does not accept, and a fix still fails the test. The orphan's test ends in a plain `panic!`, and a fix fails its wait for the orphan. |
| The known issues of a reorg without lists, and of two nodes without parity | **Stricter.** Each has gained a bound. |
| The known issue about large codes | **Stricter.** Four networks must each show it, where one had to. A staged network stands in for seed 23, which keeps its bound. |
| The relay's check of `Compress` | **Stricter.** It does not see a wish that was taken back, and it judges only links that do not lie. |
| The outside check's source answers one `eth_call` | As strict for reads of state. It matches the whole call, whose code reads no state and which no client of the check sends. Any other call still fails `as given`. |
| The excuse for gaps in a ring | **Stricter.** Release 0.3.0 no longer has it. |
| The store's replays | **Stricter.** The old way is one of four, with the same bounds. The test that let a wrong replay cost the head now demands every held root, also under kills, power cuts and little room. |
| The engine's replays | **Stricter.** They assert the phase of a resumed replay, and add a wrong block. |
| The HTTP tests' puppet ignores the monitor's thread | As strict. The monitor did not call `readable` before, so the counts are of the same reads. The monitor never rests in those tests, and only a unit test judges when it may. |
| `reads_go_on_over_skipped_blocks_…`, and the simulation of heads | **Stricter.** The first has lost `--trust-root-source`. In the second a foreign backend may come at any time. |
| The lab's ageing | Its code is unchanged. |

## CI

| change | verdict |
|---|---|
| The store's suite runs apart | As strict, and **its failure cannot be lost.** `.ci/run` waits for the job and fails on its status. So it does if `taskset`, `chrt` or the listing fails, or if no program has that name. The fuzzer's seeds do not depend on time or cores. The suite's threads now race on 8 cores, and not on 32. |
| The upgrades from three releases run side by side | As strict. Each job's status is collected, and each check has its own addresses and folder. |

## The promises

Every row that differs from 0.3.0 was read.

| rows | verdict |
|---|---|
| P41, P52, P128 | They have their released words again. |
| P20, P38, P58, P74, P85, P108, P160 | They promise more. P108 is marked broken in its wider words. |
| P94 | "From its last write" says less than "from where it was" did, but the whole sentence is new since 0.3.0. A pass that works out the root first writes nothing, and so begins again. |
| P12, P83, P113; P37; P45; P104, P115, P148, P149 | Changed as decided. |
| P13, P42, P47, P53 | Narrower, as follows from decisions that do not name all of these changes: parent hashes, proved answers, the header log, and a set-back store that deletes nothing. [An earlier review](review-of-the-tests-of-0.4.0.md) has P13 and P47. The changelog does not name P42 for this release. |
| P39 | It has lost "at its ninth such answer". At ten polls in a root interval that is the same moment as the 0.8 intervals that remain. |
| P55 | Narrower, as above. |

## The adapted reproducers

Each copy was compared with its original. The outcomes are from their author's logs.

| reproducer | does it stage its trigger? |
|---|---|
| `commands_miss_confirmed_blocks`, with `blame` | **No.** The node refuses the block as unlinked before it checks a root, and that counts as a pass. It needs the headers that the other mode submits. That mode does stage its trigger. |
| `right_file_is_ignored` | **Not always.** If `block` refuses, the stranger's block is never submitted. The copy should make that block under the wrong file. It also accepts a halt, as the new P45 does. No log of its last form was found. |
| `filter-skips-heads`, `pinned-denies-transactions`, `small-things` | Yes, but their parts with a root source only under `--trust-root-source`. |
| `verify_reads_the_cache_and_not_the_disk` | Yes. Its verdict now lets a backup succeed if that backup verifies after the reboot. It still shows its bug on 0.2.0. |
| `rot_in_dead_code_costs_the_root` | Yes, and it is as strict again: it verifies block 140, and then submits. It shows its bug on 0.2.0. |
| The other copies of the cases of 0.2.0, but for the two below | Yes. Each shows its bug on that release. |
| `second_chain_erases_confirmed_blocks`, `pushed_block_drops_a_bsc_peer` | Yes. Both show their bugs on 0.3.0. |
| `repair_keeps_half_a_write`, `server_stays_slow_after_its_link_recovers` | They read as fair, but no log shows their bugs on an older release. |
| `synced_without_storage`, `lost-snapshot`, `given-up-chain`, `restart_from_a_healing_node`, and the stand-in sources that answer the call for the chain id | They read as fair, and the logs of the first four show the staged damage or restart. No log shows their bugs on a release. |

## What was done about it

The threat model is back in the manual. The three scenarios have their limit of 10 minutes. `bit-rot` follows symbolic links. P55 has its released wording, and P55 and P128 say where they do not hold.

## A second reader, at `5b707267`

This reader wrote none of the changes either, and its verdicts are model-labelled too.

| change | verdict | evidence |
|---|---|---|
| The simulated operator waits until the engine has heard that the store is open | **As strict.** | Read, and not run. The proof is judged before the new wait, on every tick as before. A node that keeps a proof after its block is given up is still restarted, and fails to converge. So does an engine that never hears of the opening. |
| The gateway's simulation of heads | **Stricter.** | No assertion or bound has changed. With the call at the head turned off in the product, the new simulation fails at seed 14 with "a head of another chain", and that of `9e071e1e` passes. Unchanged, all five tests pass. |
| `filter-skips-heads` | **Its judge is as strict, but its reorg covers less:** that part runs only under `--trust-root-source`. | The copy passes, with both new heads readable and given. The original cannot be staged on 0.4.0. |

**The simulation of heads** has no source that lacks block 0 or `eth_call`. A panic in the fallback to the call at the head was never reached in the runs whose file names a genesis.

**`filter-skips-heads` needs its sleep, but not its flag.** Without the sleep the rival block is not newer, so no reorg happens, and the script exits with 2.
The flag serves only the wait on `eth_getBlockByNumber`, which refuses invented headers by default. A copy that waits on `eth_getBalance` at the new hash passed three runs of three under default settings. That copy is not in the patch.
With the sleep and without the flag the script also passes on 0.1.0, 0.2.0 and 0.3.0, so nothing shows that it can find its bug.

### What answers while the store opens

The known issues said that a node answers no HTTP request then, and P112 that the probes answer. P112 is right. `run` starts the HTTP server before the node, and `http/starting.rs` holds back every path but the probes.
To see that, `strace` delayed the opening of a small store's first log file by 8 s. Each request had 3 s.

| request | answer meanwhile |
|---|---|
| `GET /health`, `GET /metrics`, on `--http` and `--metrics` | 200, within 4 ms |
| `GET /ready` on both; `OPTIONS /ready` and `OPTIONS /` on `--http` | 503, "syncing: opening the store" |
| `/status`, `/history`, the status page, JSON-RPC, a WebSocket, an unknown path | None. A `/status` that was left waiting got 200 once the store was open. |
| `larkspur status --datadir` | "no node is running", since the node writes its address into the folder only after the opening |

The node logged nothing. The false claim came from [the run at 20 GB](a-join-at-the-largest-size.md#a-kill), which was timed by `/status` and records no request for a probe. The probes were not tried at that size.
