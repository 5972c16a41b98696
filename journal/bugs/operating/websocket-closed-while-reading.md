# A WebSocket was closed while it was reading

Fixed.

**How it showed.** A tester of clients read an answer of 14 MB at 2 Mbit/s, and was cut off after 30 s.

**Cause.** The 30 s were for a whole message.

**Fix.** They are for each write. The kernel wakes a writer only when a third of its buffer is free, so a write that waits is also tried each second.

**Cost.** A slow reader keeps its answer in memory for longer. That is within the budget, which closes the client that holds the most.

**Test.** `a_websocket_stays_open_while_it_reads_however_slowly` in `crates/node/tests/http/limits.rs`.
