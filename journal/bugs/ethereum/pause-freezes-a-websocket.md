# A WebSocket answered nothing while its logs waited for the source

Fixed. Found by a tester of [the fix before it](rate-limit-closes-subscribers.md); no release had it.

**How it showed.** One `eth_getLogs` got HTTP 429 with a pause of 60 s. Meanwhile a call on the subscriber's connection got neither an answer nor a close, and no ping came.

**Cause.** The connection's own task waited for the source.

**Fix.** Each subscription to logs has a task that fetches them, and hands the connection one block at a time. A future that the connection polls would not do: it would stand still during a long call, and so would the other subscribers that share its fetch.

**Cost.** Such a subscription counts as 3 KiB more. On one connection, a later head may come before an earlier block's logs, as it may in go-ethereum.

**Test.** `a_connection_answers_while_its_logs_wait_for_the_source`, which fails without the fix.
