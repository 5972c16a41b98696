# Three ways past the guards of voting

Fixed. A tester of [those guards](../../catching-up-before-voting.md) showed each in three of three runs of real nodes. 0.2.0 has them too.

**Proposers who take turns sign one number twice.** One validator proposes block 4 with `block --key`, the other adds `sign`, and it is confirmed. The second one's node is restored from a backup of block 3,
and they swap roles. Neither key refuses, and the first block 4 is lost on both nodes. `may_be_old_copy` in `signed.rs` guarded only a key that had proposed both times.
Now `block --key` refuses whichever command gave the first signature. So a validator who has signed another's proposal cannot propose that number, and must submit that block.
`a_number_that_was_signed_from_one_node_is_not_signed_again_from_another_that_has_heard_a_peer` fails without the fix. [`sign` refuses too.](last-number-signed-again.md)

**An unlinked block is confirmed against the peer.** A node that has heard nobody applies an old draft of block 4, and answers -32020. Its peer then shows another block 4, which it has confirmed. A retry of the draft now succeeds,
and the chain goes on from it. `may_confirm` asks only whether anybody has been heard.
To refuse the retry would not be enough, since `block` still builds on the draft. [To count the node as behind](unconfirmed-base-stays.md) left a longer chain of drafts, and two nodes on different drafts. [Now no draft is written.](../../asking-before-voting.md)

**A refused handover halts the network once its date has come.** A handover that is dated 12 s ahead is refused, and its number is signed again. A retry of the first, 12 s later, counts as a second history.
`fault_of_handover` went by the present clock. Now [no submitted rival of that kind is taken in](../trust/refused-handover-halts.md).
`a_handover_that_was_refused_as_early_halts_nothing_once_its_date_has_come` fails without the fix.
