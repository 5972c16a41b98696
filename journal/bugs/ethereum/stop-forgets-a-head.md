# A stop while the source hung made a node forget a reorganisation

Fixed. A tester of the fixes to root sources found it.

**How it showed.** The source named a head of another branch, and hung at the call for its parent. The node was restarted within that call's 5 s, and the source had failed over to a backend at the old head. The node gave the abandoned block as `latest`.

**Cause.** The head was saved only once a call had failed.

**Fix.** It is saved before it is linked.

**A tester of that fix found four faults,** which are fixed too.

| fault | cause | now |
|---|---|---|
| On a slow disk, one skipped head stopped all reads. | Both saves were made while reads waited for the link. | They have a thread of their own (`saved_head.rs`). |
| A head that was dated before ours was still forgotten. | A start kept it only if it was newer. | It keeps one of an older branch too. |
| A poll that reached another chain ended a dispute. | That chain's head took the place of the disputed one. | The disputed one stays. |
| Another chain's head outlasted a restart with the right source. | It stayed saved until linking ended. | It goes as soon as the chain id has come. |

**Cost.** Two saves for each head that is not the child of the last. A stop waits for the first, and a crash before it has ended still forgets the head. A stop before the chain id has come keeps another chain's, and reads then wait for our chain's next block.

**Test.** `nor_does_a_stop_while_the_source_hangs`, in `crates/node/tests/cli/source_faults/late_heads.rs`. These fail with the first version: the test in `stalled_disk.rs`, `a_stop_does_not_forget_a_head_of_an_older_branch_that_is_being_linked`, and the two after it.
