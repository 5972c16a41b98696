# A client that subscribed as the node started got the whole window again

Fixed. A tester of the connectors to Ethereum found it.

**How it showed.** After 9 of 20 clean restarts, a client that reconnected at once was sent every held head, and all of their logs, as new.

**Cause.** Requests are let in a moment before the store is published. A subscription that was made in between took "no store yet" for "no block is held".

**Fix.** What is news is decided once for all clients, by [the list of heads](../../a-log-of-heads.md). That starts after the roots which the store has when it is first opened.

**Cost.** A client that subscribes while the node is syncing is no longer sent the block that the node had stopped at.

**Test.** `a_client_that_came_before_the_store_was_open_gets_none_of_the_roots_that_it_held` in `crates/node/src/head_log.rs`.
