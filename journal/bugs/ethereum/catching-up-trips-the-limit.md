# Catching up tripped the source's rate limit, and cost every held block

Fixed, and the rate [has since been changed](tight-limit-trips-for-ever.md). A tester of clients found both.

**How it showed.** After a stop of 35 s, a node met its provider's ban of 30 s each time that the last had ended. And after one HTTP 429 with a pause of over a root interval, no held block could be read, `finalized` included.

**Cause.** Skipped blocks were asked for 16 at a time, whatever had happened before. A missing parent was asked for during one root interval, in all of which the source was not to be asked. The node then took the head without a link.

**Fix.** It waits out up to three pauses for each parent, and keeps the headers that it has. After a pause it asks for skipped blocks at the rate of its polls, which the source is known to bear. That rate doubles with each poll that meets none.

**The first version** kept the low rate until a poll found just the next block, which on a fast chain never came. And a stop during a pause forgot the head that was being linked, which is now saved first. A tester of the fix found both.

**Cost.** After a pause, linking takes a tenth of the time that was missed, and reads wait for it.

**Test.** `a_burst_for_skipped_blocks_that_trips_a_rate_limit_is_not_repeated_and_costs_no_held_root`, which fails without the fix. `one_pause_does_not_slow_the_linking_of_a_fast_chain_for_ever` and `a_stop_during_the_sources_pause_does_not_forget_the_head_that_is_being_linked` fail with the first version.
