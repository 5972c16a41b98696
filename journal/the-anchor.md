# Parent hashes choose the chain, from one anchor

Partly replaced: [no node crosses a gap on a timer](filling-the-header-log.md), and [a restart file gives up only older blocks](bugs/trust/old-restart-file-erases-blocks.md).

## The problem

A node knew one header for each number of one window, and a heal needed only a fresh signed header. Nothing had to link that header to the node's own block.
Where links were missing the node guessed from dates whether a header was an ancestor, a stray or a second chain. Each guess had a way round it.
On the real programs one rolled-back snapshot made a node erase two blocks that it had confirmed: a `finalized` balance went from 777 to 0 while it said `synced`.

## The decision

The node has one *anchor*, its highest declared block, and `relate` says by hashes how any header stands to it. [The promises](../docs/design/promises.md#a-node-never-goes-back) have the rules.

- `sync/chain/moves.rs` gates the three ways to move: the pivots that may be chosen, the header that may be declared, and the blocks that may be applied.
- `sync/chain/proofs.rs` halts. `store/block_log/anchor.rs` is the durable record, and `Anchor::may_become` checks each save.
- Only a person gives an anchor up. `--give-up-block` names a hash, so a flag that is left in a unit file cannot act twice.

The code did not get smaller. The policy is `ancestry.rs`, the store's record, and the files of `sync/chain/` other than those that fetch, serve and announce blocks. Without tests it had 2,295 lines in 0.3.0, and has about 2,400.
Finding and fetching links had 88 lines, and has about 980. The rules that chose between two chains by date are gone. [The dates that are left](#the-dates-that-are-left) guard other promises.

## Options

| question | taken | not taken, and why |
|---|---|---|
| A node has applied the loser of two blocks | It halts, and a person gives the block up. | To give way to a sibling with a child. That is the rule that erased confirmed blocks, one block at a time. |
| Where the proof is kept | With the history of validators, which has two copies, is saved before the halt is reported, and already held the proofs about handovers. | In the anchor. There would be two places for one fact. |
| How a restart is told from a second chain | From the file and the header: the file has `restarted_from`, and the anchor is of an earlier epoch or of a history that is set aside. | A `lineage` field. Old folders have none, so the same test would be needed to fill it. |
| Any other network file that rules the anchor out | The node keeps its data and says `unlinked`. | To leave the block, as before. `network current` from a node of the second chain would erase the first. |
| A header from the future | It is no proof and is not the highest header until its date has come, unless it is a handover. A linked block from the future is applied, unless that would stop reads. | To count it. Anybody could halt nodes by replaying a stray that was signed under a wrong clock. |
| A handover that is dated too early | It does not shorten trust. | B5 to the letter. Every joiner passes each handover, so one wrong date would stop all later joins from older files. Three tests showed that. |
| A peer's block that is not linked to the highest header yet | It is applied if it has a signed child, and otherwise waits for the link, for a bounded time. | To wait for every block, which makes a slow link stall a follower. Not to wait, which lets one peer halt a lagging node with a refused block. |
| A pivot that is not linked to the highest header yet | It stays. Only its declaration waits. | To drop it. Each new header without its parent would restart the heal. |
| A root source's lower head | The node goes back only for a fresh one. | To go back for any. A stale head cannot be read anyway. |

## What went wrong on the way

- A chain of submitted drafts was the "highest header", and so barred the peers' real block. Only headers that peers have shown now steer what peers bring. A block that only submitted headers show needs a peer's answer.
- After a block was given up, the saved highest header and the list of seen equivocations were still those of the old chain, and kept the node from the new one. Both go with the block now.
- A halted node passed on its own header although the present network file ruled that header out. Peers would have banned it as a liar. Such an anchor makes no proof.
- Treating "the next header names another parent" as *abandoned* made a node drop an unchecked tip that the store can replace by itself.

## Three suspected bugs

| suspicion | result | test |
|---|---|---|
| The record of a confirmed block is erased when the base is replaced by a header that is no sibling | Real: a store test even asserted it. `confirmed` is now never cleared. | `the_floor_and_the_blocks_of_a_chain_that_was_left_do_not_come_back`, `the_operator_gives_up_the_block_that_is_named_and_no_other` |
| A start with the clock past the trust period forgets the confirmed block | Real: the header was verified against today's trust. The test fails if that check is put back. | `a_start_with_the_clock_past_the_trust_period_does_not_forget_the_confirmed_block` |
| A failed save of a handover does not stop the write | Real by reading: the error was dropped. It now fails the store. | `a_store_takes_no_write_after_a_handover_that_could_not_be_saved` |

## The simulator

It checks that a floor is replaced only by a descendant, and its validators go back by up to three blocks. With a planted bug that takes a conflict for a descendant, 3 of 55 such seeds fail that check.
Of 2,139 cheap seeds all passed but one, in which three unreadable files make the store wait for a person.

## Costs

A joiner has no anchor and asks for no links. A node that comes back needs one round trip for the links before it heals, and a node that follows needs none.

A validator's round is `block --key` and then `submit`, as commands, on a node that names one follower over loopback. Each run makes 300 small blocks. The versions ran by turns on an idle machine with 32 cores.

| milliseconds, in five runs | 0.3.0 | now |
|---|---|---|
| the median round | 19.5, 21.5, 19.5, 20.4, 18.9 | 21.6, 21.7, 20.5, 19.4, 19.6 |
| the 99th percentile | 27.3, 29.0, 25.1, 25.8, 22.7 | 27.6, 26.6, 27.1, 25.0, 25.6 |
| processor time of a whole run, in seconds | 7.4 to 8.4 | 8.3 to 9.2 |

So a round takes about 1 ms more, which is within the spread of 0.3.0, and 12% more processor time. That is the cost of all changes since 0.3.0, parity included. A slow volume and a far witness were not measured.

A second chain of two blocks halts the nodes of both chains, since the proof is passed on. A follower that applied a lone loser needs its operator.
A replay at a node that is behind needs the headers first. A stray with a made-up number and a past date bars votes until the chain passes it or is restarted. No command of ours signs such a header.

## Tests and judges that changed

Each asserted a rule that this entry replaces.

| where | was | is |
|---|---|---|
| `traps/going_back.rs` | Four tests of "keeps its blocks and reports", and five known issues | One matrix of second chains (length, date, confirmed or followed, by blocks or by heal), restarts, healed anchors and handovers. Each must halt, keep its block, refuse a submission and show the proof, over a restart. A made-up number is left only when given up. New: gaps, a linked descendant first, a replaced block from a peer. |
| `traps/votes/handovers.rs` | Six tests that a rival handover halts nothing, and two known issues | A rival halts if either is a handover, submitted or shown; not before its date; not for a wrong root alone. |
| `traps/floor.rs`, `losses.rs`, `outages.rs`, `headers.rs`, `network_files.rs`, `blocks/during_heals.rs`; `cli/handovers.rs`; the story `loser` | A node left a loser, a stray or another file's block by itself | It halts or waits, and leaves only after `--give-up-block` or a restart. What they asserted afterwards stays. |
| `traps/floor.rs`, `blocks/submitted.rs`; `cli/reasons.rs`, `cli/votes.rs`; the story `halts`; the simulator's validator | A misdated block was refused | It is applied and not read, and the next goes on from it. The simulated chain misdates its own blocks. |
| `traps/handovers.rs`, `headers.rs`, `blocks/submitted.rs`, `votes/mod.rs`; `chain/tests/validators/`; the story `halts` | A stray with an old date, or a retired key's block, was ignored | Only a header from the future is. An old one is evidence like any other. |
| `chain/tests/validators/` | One early date shortened no trust; two known issues | Trust counts from the highest header. |
| `submit_real` in `traps/blocks/mod.rs`; `questions.rs`, `votes/witnesses.rs`, `votes/mod.rs` | A node that was behind took blocks by their dates | It needs the links, which the helper hands over as `submit` does. Wrong blocks are refused earlier. |
| `traps/handovers.rs` | Blocks before a misdated handover waited until they were stale, and came once | They are applied once linked. The first comes twice. |
| `traps/root_source.rs` | Two tests that the engine tells a lagging source from a new branch | Deleted. The gateway judges its sources, and has such tests. |
| `traps/all_or_nothing.rs`, `live_chain/catching_up.rs` | A refused block got "passed" after a heal; a heal began at the first answer | The links show that the block has lost; a heal begins at the first answer after the links. |
| the stories `file-strangers` and `file-rehearsed` | Another network file made a node leave its block | The block is also given up by its hash. |
| `traps/losses.rs`, `store/block_log.rs` | `lost_block`; a confirmed block was forgotten with its chain | `lost_base`; it is not forgotten. |
| the simulator | A node could leave a header that another had replaced | Only after its operator has given that up. New: a floor is replaced only by a descendant, a halt needs a real second chain, ancestors are judged by hashes, and the feature `going-back`. |

## Found by the first whole sweep

**Seed 1561: a block could not be given up after damage.** A node had given up a block, and damage then set its store back to that block. It halted again, and its operator named the lost, highest block. The base below then became the anchor, and halted it once more at every start.
The first fix let such a base go with the named block. That was a guess, and [lost data](#a-second-reading). The flag can now be given twice.

The simulator's judge knew only of the last block that the operator had named, and so objected when the node left a block that had been named earlier. It now knows all of them.

**Seed 2500000002292: nobody took the store's advice.** Bad sectors lay in the end of the log, the mark and the block log, all without parity. The store then waits and names a file to delete, as it should. The simulator's operator now deletes that file after a minute, and the judges count that as destroyed data.
A review (model-labelled) found both changes too kind. The judge now excuses only the base and the highest block of the last giving up, and the operator deletes the file only if the simulated disk really cannot read that file and the end of the log.

## Found by a tester on the real programs

**An old restart file erased confirmed blocks.** A node confirmed blocks under a second restart, and was then started with the first restart's file, beside a peer of that line. Any restart file gave up every block of another line, so `finalized` went from 777 to 12.
A restart file now gives up no block whose history began with a later file. That compares the dates of two acts of a person, and can only refuse: the node says `unlinked`.
Comparing the block's own date would need no `validators.rlp`, but would refuse the restart that a misdated block makes necessary.

## A second reading

A reader (model-labelled) who had not written the code tried each doubt that was left. The tests are in `traps/giving_up.rs`, `traps/blocks/rivals.rs`, `traps/floor.rs` and `chain/tests/validators/`.

| doubt | result | now |
|---|---|---|
| A flag is left in a unit, and the newest block log is lost | **A loss.** An older file named the old block as lost, so the new chain's base went with it. The node healed from its confirmed block 3 back to block 1. | Only named hashes are given up, and the flag may be repeated. |
| A submission ends a large heal without a link | **Real** on a folder with waiting blocks that do not descend from the base, as 0.3.0 could leave one. The store chose those by number, and took their child. | The first waiting block must name the base. |
| The same for a rival that does descend from the base | No confirmed block is lost, but the node halts later. | The block waits while links are arriving. With no peer it is still taken: refusing it would strand a network whose nodes all stopped in a heal. |
| An old restart file | **Three ways round**, found by reading: `validators.rlp` is lost; `network current` has renewed the old file's date; the later restart had a slow clock. | A restart gives up a later set's block only if a saved history shows that it began before. The file's hash shows whether its date is the restart's own. A restart with a higher epoch counts as later. |
| A peer's block is dated a trust period too early | **Real**: it ended all trust. An old stray with a high number also kept trust from being renewed. | Only a fresh header shortens trust. The refusal of such a submission is deleted. |
| A peer replays a block that was refused for its date | The follower left its fresh root for that block, and halted at the real chain. | Such a block waits for a signed child, or until the root is stale. |
| After `--give-up-block` the node waits for the next block | **Real.** It forgot its proof only once its store was open, and dropped the headers that came before. | The proof goes at the start. |
| A shorter second chain is shown while the store opens | **Real**, seen in a test under load. The header was never held against the anchor, so the node said `not_served` and did not halt. | The first opening checks the headers that came before. |
| A confirming node beside released peers stays `unlinked` | It does, and keeps its block. No hash can link it. | A test shows both ways out. |
| A bad sector in `node.key` | It cost the identity. | A copy mends it. |

A restart file still gives up any block of the first validators, however old the file is. Nothing tells that from the restart that the operator means.

## The dates that are left

| rule | why it stays |
|---|---|
| A header from the future is no proof and bars no vote, unless a named peer has followed it | Anybody can replay one. |
| A header that is not fresh, and has no known parent, does not displace a fresh head | A joiner has no anchor to go by. |
| A misdated block without a child waits while the root is fresh | It only delays a block that could not be read. |
| A download's pivot may go below its rolled blocks if a newer head is lower | A joiner has nothing confirmed, and must follow a restart. |
| Which of two network files is the later | No hash links them. |

Two things that 0.3.0 did by date cannot be done by hashes. An old-dated header above the node's block bars its vote, since a restored node that hears of the real chain sees the same.
And the old-dated rival of a handover halts a node, since it may be the start of a second chain. Both take a header that the validators have signed and that is not in their chain.

## The anchor was in one sector

A tester zeroed one sector of a restored backup, whose block log has a single floor. The node then counted as never having confirmed a block, crossed a gap to a second chain, and erased three confirmed blocks. The loss of the block log did the same to any node.
Under a root source, one bad sector took `finalized` from 5 back to 1. We had left the block log without parity since "the state depends on none of it", and then put the only copy of these facts there.

| option | why not |
|---|---|
| Each floor twice, in two sectors | It takes 4 KiB more for every block, which halves the small blocks that the log keeps, and it does not cover a lost file. |
| A store without a floor counts as having confirmed | It says nothing of `finalized`, and every follower that lost its block log would need a person at its next gap. |
| In the commit record | Tags are saved by clients' threads, which would have to wait for the writer. |

Now the file `vows` has the two facts again. They change once, or once for each tag, so a block's round does not pay for the copy.
