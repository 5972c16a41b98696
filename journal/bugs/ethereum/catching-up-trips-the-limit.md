# Catching up tripped the source's rate limit, and cost every held block

Fixed. A tester of clients found both.

**How it showed.** After a stop of 35 s, a node met its provider's ban of 30 s each time that the last had ended. And after one HTTP 429 with a pause of over a root interval, no held block could be read, `finalized` included.

**Cause.** Skipped blocks were asked for 16 at a time, whatever had happened before. A missing parent was asked for during one root interval, in all of which the source was not to be asked. The node then took the head without a link.

**Fix.** It waits out up to three pauses for each parent, and keeps the headers that it has. From a pause until it keeps up again, it asks for skipped blocks at the rate of its polls, which the source is known to bear.

**Cost.** After a pause, linking takes a tenth of the time that was missed, and reads wait for it.

**Test.** `a_burst_for_skipped_blocks_that_trips_a_rate_limit_is_not_repeated_and_costs_no_held_root`, which fails without the fix.
