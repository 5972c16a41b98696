# A batch timed out when its round trips came to 30 s

Fixed. It was what the fix of [a batch of receipts](batch-of-receipts-times-out.md), which a tester of clients had found, left open.

**How it showed.** 100 receipts from a source that is 300 ms away got HTTP 408, or a closed WebSocket. The answers that had come were lost, those of sent transactions too.

**Cause.** The calls went one by one, since a burst had tripped a rate limit. And only the listener knew of the deadline.

**Fix.** A batch measures its round trips. If it would end late, it asks as many later reads at once as it must, and none past an `eth_sendRawTransaction`. That number at most doubles from round to round, and is one again after a failure.
A second before the deadline it gives the source up: each call that still needs it gets an error, and the client keeps the other answers.

**Cost.** Such a batch takes about 25 s, where a burst would take less. A later read of it may be from an earlier block than the call before it.

**Test.** `a_batch_whose_round_trips_come_to_more_than_its_time_is_answered_in_order` and `a_batch_that_cannot_end_in_time_keeps_the_answers_that_it_has`, which both fail without the fix.
