# Three ways past the guards of voting

Open. A tester of [those guards](../../catching-up-before-voting.md) showed each in three of three runs of real nodes. 0.2.0 has them too. No fix has been tried, and none has a test yet.

**Proposers who take turns sign one number twice.** One validator proposes block 4 with `block --key`, the other adds `sign`, and it is confirmed. The second one's node is restored from a backup of block 3,
and they swap roles. Neither key refuses, and the first block 4 is lost on both nodes. `may_be_old_copy` in `signed.rs` guards only a key that has proposed both times.

**An unlinked block is confirmed against the peer.** A node that has heard nobody applies an old draft of block 4, and answers -32020. Its peer then shows another block 4, which it has confirmed. A retry of the draft now succeeds,
and the chain goes on from it. `may_confirm` asks only whether anybody has been heard.

**A refused handover halts the network once its date has come.** A handover that is dated 12 s ahead is refused, and its number is signed again. A retry of the first, 12 s later, counts as a second history.
`fault_of_handover` goes by the present clock, and the refusal is not remembered.
