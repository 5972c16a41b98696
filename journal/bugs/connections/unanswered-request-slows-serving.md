# One unanswered request kept a node that was behind from serving at speed

Fixed. It was found by reading.

**How it showed.** In a test, a node that was behind had sent one request that got no answer. It then read a joiner's requests at 128 kB a second, for as long as that server stayed connected.

**Cause.** A node that is behind [slows requests while it waits for a reply](flood-of-requests.md). It went by the count of replies that it would still let in, and that count never forgets.

**Fix.** A connection also notes the ids of its requests. The node waits for a reply only while one is arriving, or a request of the last 30 s is open. A later reply is still let in.

**Cost.** None known.

**Test.** `a_request_that_is_never_answered_does_not_keep_a_node_that_is_behind_from_reading_requests`, in `crates/net/tests/sockets/budgets.rs`.
