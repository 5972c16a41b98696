# Calls that waited for the root source kept all reads waiting

Fixed.

**How it showed.** With 32 receipt calls waiting for the source, another address's `eth_getBalance` took 8 s, and its batch of ten timed out.
Besides, a WebSocket's batch had no time limit.

**Cause.** Those calls used the 16 threads that read the state, and the turns that all requests share.

**Fix.** A call that is passed on gives up its turn, and waits for one of a second set, on a thread of its own (`http/rpc/answer.rs`). One client
gets at most half of those. A WebSocket's message has the 30 s that a POST has.

**Cost.** A thread is started for each such call. A WebSocket whose message takes over 30 s is closed.

**Test.** `calls_that_wait_for_the_source_keep_no_read_waiting` in `crates/node/tests/cli/source_faults/`.
`a_websocket_whose_call_is_not_answered_in_time_is_closed` in `crates/node/tests/http/`.
