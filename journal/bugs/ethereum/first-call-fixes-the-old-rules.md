# The first call after an unannounced fork fixed the old rules for its block

Fixed. A tester of the clients and connectors found it, against go-ethereum.

**How it showed.** A source 200 ms away was restarted with a fork's time between two blocks. `CLZ` was then an invalid opcode for as long as the first Osaka block was the latest: 3 of 3 runs.

**Cause.** A block can be read before the `eth_config` that follows it has come. The rules of the first call were then kept by the block's hash.

**Fix.** A call waits for an answer that is on its way, for up to 2 s. The kept rules are dropped when the source puts their block in another fork.

**Cost.** A call that comes with a new head waits for up to a round trip to the source. If the source hangs just then, calls go on with the old rules, as they do whenever it is down.

**Test.** `a_call_at_the_first_block_of_an_unannounced_fork_waits_for_its_rules`, which fails without the fix.
