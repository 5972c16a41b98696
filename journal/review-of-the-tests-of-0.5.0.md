# A review of the tests that changed for 0.5.0

The verdicts are model-labelled. A second reader, who wrote none of the changes, read the difference from commit `56b36d52` to `5461bc19`, and commit `9a0a645b`. Nothing was built or run, and other commits are not covered.
The question was whether each test is as strict as before, or is rightly replaced because the design has changed.

Two judges of the outside check are weaker, and three replacements cover less than the tests that they replace. A dagger marks a change that its author had not listed.

| change | verdict | reason |
|---|---|---|
| Outside check: a node with a root source may lose a filter | **Weaker** | The excuse lasts for the node's whole run, so a node that dropped every filter would pass. It should also need a pause, or a source that is away or slow. |
| Outside check: `hearsDeafPeer` accepts `no_witness`, and `askBlock` gives `go-on` | **Weaker** | Needing a live connection is stricter. But nothing checks that the deaf peer lacks the node's block, so a node that wrongly discounts its witness is helped on. The two numbers should differ. |
| Outside check: `no gaps` | Stricter | Any gap fails, except among older releases, where the old rule stays. |
| The ring: nodes of 0.1.0 and 0.2.0 name their callers | Rightly replaced | The old story expected a vote with no named peer. The new one follows the upgrade step, and has no excuse left. Beside 0.3.0 and 0.4.0 the ring still has one direction. No story now shows the old releases' fault. |
| `swarm` and the mesh test give `go-on` once the bootnode is down | Rightly replaced | Only a named peer may answer. Both first assert `no_witness`, and must still find their peers. |
| `upgrade-healing` and `upgrade-heard` from 0.4.0 refuse a new block | As strict | That release has saved the headers that link the chain's own blocks. Earlier releases are played as before. |
| Relays speak `lark/4`, and pass `GetTip` while they withhold state† | As strict | The request for a header that it replaces was answered too. |
| The simulator's operator gives up an `unlinked` block | Rightly replaced | Only a block that the network file vouches for can halt a node. The operator acts only if the true chain lacks the block. It does take the node's own verdict on the file, so other tests must guard that verdict. |
| The simulator's `descends` | Stricter | A gap may be crossed only after a trust period. |
| Two known issues move from seeds to staged tests | **Covers less** | Staging is better, since the seeds had stopped showing bugs that are still there. But those seeds also checked every other promise, and should stay as an ordinary test. The bound of one fetch a round trip catches little. |
| The crowd that is killed with its server: at most 21 of 30 seeds, for 7 of 10 | As strict | The share is the same. If seeds are independent, a true rate of 80% fails 87% of the time, against 68% before. The author counted 5 of 10 before the change, and 8 of 10 and 16 of 30 after. The test was changed after it had failed, and the count of 30 before the change is missing. |
| A twin's parity: the file of two sectors moves to the test of confirmed blocks | **Covers less** | Both sectors of such a file must be rebuilt, so the old refusal cannot stay. But the new case always has saved blocks to recover from. It should also run without them, and never end at the twin's root. |
| Five removed witness tests: a peer that echoes, a released peer before its store is open, a new network, a named peer that holds nothing, and a named peer that was empty | Rightly replaced | `witnesses.rs`, `released.rs` and `tips.rs` ask for an answer by hash, with more cases. The last one's rule is looser: see below. |
| Two removed witness tests: a released peer in a repair, and remembered peers after a start | **Covers less** | The main cases are stricter. Two endings are gone: `Behind` after an empty released peer shows a header, and `Behind` for a waiting submission when a remembered peer is ahead. A test of a restored backup covers most of the second. |
| The tests of the operator's word move to `operator.rs`† | Stricter | All five endings stay, and a clock that is set back is added. |
| The harness names two peers and answers `GetTip`; the tests of a future header and of one witness's answer | As strict | The expected answers are the same. The harness answers as a real peer does. |
| A follower waits at a gap (`going_back.rs`, `ancestors.rs`) | Rightly replaced | No timer crosses a gap. The node must keep its block, look for peers, and finish beside an honest one. The exception has a test with two controls. |
| A joiner fetches the past | Rightly replaced | The join still needs no header. The rate and the number of requests are bounded. |
| `heals.rs` crosses by expired trust; `handovers.rs` also deletes the spare record | As strict | Only the setup changes, so that the same assertions are reached. |
| A rehearsal's later blocks need `--give-up-block`; another restart is dated later | Rightly replaced | A restart file gives up only blocks that were made before it. |
| A longer history ends in `unlinked`, and not in `equivocation` | Rightly replaced | The file does not vouch for that block. The node must still keep it. |
| `has_confirmed()` for a stand-in header (`block_log.rs`, `losses.rs`, `going_back.rs`, the anchor's tests†) | Rightly replaced | Only a confirmed submission is recorded as confirmed. The floor is still asserted, in places more exactly. |
| A flag that is left in a unit; headers on a full disk | Stricter | No base is lost, and no header is. |
| A write without room for its parity | Rightly replaced | Nothing is confirmed before its parity is durable. Forty sizes of room are tried, and both outcomes must occur. |
| Parity's unit tests move to `entry.rs` | Stricter | Two neighbours are lost. A damaged entry may now mend, but must not count as intact. |
| The mark's last harm, the order of loading released files, and the second unreadable range in `mending.rs` | As strict | Each makes the intended fault happen. |
| Filters and subscriptions give skipped blocks; the tests of `head_log.rs` | Stricter | The limits are the same, and no gap is allowed. Going back to an ancestor is still tested. |
| The history of fees: the source alters a gas ratio | Rightly replaced | Another blob price is now an error, which four more cases show. |
| Compaction beside answers: the test is deleted | Rightly removed | The behaviour was never released, and is gone. The size limit beside answers is still asserted. |
| The old validators' block is made earlier; "was paused"; `--record` beside a read-only record; the key's copy; merged blocks' numbers | As strict | The setup or the message follows the code, and no assertion is lost. |
| "A complete store has no debts" counts only listed debts† | Looser, and unexplained | This is an assertion in the product. Debts that have not been read are set to zero without a check. |
| `unsigned(..).signed_by(..)`, `lark/4` in expected values, format 13 among the released folders†, a second seed in the lab, new fields and arguments†, the summary of failures in CI† | As strict | They follow the code, or only add. |

## Promises

P15, P37, P45, P49, P166 and P175 change as the design decided. The parity page promises no less than before. These go further than the design's words, or are not named:

- **P29.** A filter may now be lost before the node stops. A stream without silent gaps needs that, but the row has its old wording, and the changelog names only P28.
- **An empty reply counts in two cases.** A released witness vouches by the parent's header and no header after it, and for block 1 by its announcements. Empty witnesses allow block 1 if all agree. Upgrades and new networks need these.
- **P123.** A named peer that was empty vouches once it has joined, even from the asking node. So an old disk can vote while the named peer that knows better is down. Before, every named peer needed a root.
- **P22.** A restarted node whose only named peer is the bootnode needs that bootnode to vote. The row says so, but the changelog does not name it.
- The list of exceptions in `testing/outside/PROMISES.md` lacks P22, P29, P49, P168 and P175. P58 still ends at format 13.

## What was done about it

The authors made these changes after the review. The second reader has not read them.

- A node with a root source may lose a filter only across a pause, trouble at its source, a hiccup of the machine or a new branch. That is still weaker than in 0.4.0, where the filter silently missed blocks instead.
- The outside check gives no `go-on` beside a deaf peer that is at the node's own block.
- The two endings of the witness tests are back, and the two seeds run again.
- The assertion about a complete store counts all debts again.
- A witness that may have joined from the asking node no longer counts by itself.
- The changelog and the list of promises name P22, P29 and P123.

A later reader found the replacement of the test of a witness that connects with nothing stricter.

The crowd that is killed with its server was not counted on 30 seeds before the change. `promises.md` still says that nothing is read once a head is heard of that may not descend from the root, and [the known issues](../docs/known-issues.md#following-an-ethereum-chain) have two cases against that.
