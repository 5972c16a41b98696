# A handover that was dated a day ahead halted a node

Fixed in 0.5.0. A tester of the chain found it.

**How it showed.** The node ignored the handover when it was announced, fetched it for the sake of the next header, and halted.

**Cause.** Only announced headers were tested for being an early rival.

**Fix.** That test is in the one function that takes in every header.

**Cost.** None.

**Test.** `a_rival_handover_from_the_future_halts_nothing_when_it_is_fetched_for_its_child`, in `crates/sync/tests/traps/votes/handovers.rs`.
