# Failed calls counted as agreement with an orphan

Fixed. Found by a tester of leads.

**How it showed.** One poll met a backend at an orphan, and the next calls got HTTP 429. The node gave the orphan as `latest`.

**Cause.** [The check of other backends](unseen-orphan-is-followed.md) looked only for dissent, and an error is none.

**Fix.** It takes three answers to leave a branch. They add up over polls, so a backend that is dead does not hold the node back. A dissent starts the count again, which a tester of the fix found missing.

**Cost.** Reads wait for those answers, or for the next block.

**Test.** `calls_that_fail_are_not_taken_for_agreement_with_an_orphan` and `nor_do_they_end_a_dispute`, which fail without the fix.
