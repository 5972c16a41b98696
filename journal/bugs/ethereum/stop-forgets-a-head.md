# A stop while the source hung made a node forget a reorganisation

Fixed. A tester of the fixes to root sources found it.

**How it showed.** The source named a head of another branch, and hung at the call for its parent. The node was restarted within that call's 5 s, and the source had failed over to a backend at the old head. The node gave the abandoned block as `latest`.

**Cause.** The head was saved only once a call had failed.

**Fix.** It is saved before it is linked.

**Cost.** Two saves for each head that is not the child of the last.

**Test.** `nor_does_a_stop_while_the_source_hangs`, in `crates/node/tests/cli/source_faults/late_heads.rs`.
