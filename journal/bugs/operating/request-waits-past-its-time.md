# A request had neither an answer nor HTTP 408 after 45 s

Fixed.

**How it showed.** A tester of clients sent 70 slow requests from one address, of which 38 had to wait for a turn.

**Cause.** The 30 s began only with the turn, over HTTP and over a WebSocket.

**Fix.** They begin when the request has arrived.

**Cost.** A request that would have been answered late gets HTTP 408.

**Test.** `a_request_that_waits_for_a_turn_times_out_too` in `crates/node/tests/http/limits.rs`.
