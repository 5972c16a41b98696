# After a handover, a block that was sent to a node with a stalled disk got no answer

A tester of the clients' record left this as a lead, from reading.

**How it showed.** A node heard of a handover from a peer while its disk was stalled. Each submitted block then got no JSON-RPC answer, where -32020 is due after 10 s, and kept one of the threads that serve that address until the disk came back.

**Cause.** The call itself saved the history of validators, behind a lock that the stalled saving thread held.

**Fix.** Only that thread saves. A call waits for it, for as long as it would for its block, and is told why the save failed.

**Test.** The outside story `stalled-handover` freezes a real file system, and fails without the fix. Its first form, with no peer, passed without it: a submitted handover enters the history only once it is written.
