# A head from the future stopped reads until its date

Fixed. It was a known issue, and a tester reproduced it.

**How it showed.** The source named one head that was dated a day ahead, dropped it, and went on. The node read nothing, also after a restart.

**Cause.** A head was left only for a head with a later date.

**Fix.** A head that is too far in the future to be read gives way to any head that is not, and that has no lower number. So no ancestor can take its place. An unlinked head from the future is dropped as soon as the source names one that is not.

**Cost.** The follower now has to be told the time.

**Test.** `a_head_from_the_future_gives_way_to_a_branch_that_is_as_long`.
