# A batch with reads at `finalized` got HTTP 408 while the source hung

Fixed. A tester of the clients and connectors found it, against go-ethereum.

**How it showed.** Ten reads at `latest` and ten at `finalized` got no answer at all from a synced node: 3 of 3 runs.

**Cause.** The question for a tag was outside the batch's deadline, and each such call waited 5 s.

**Fix.** It has the deadline of all else that is passed on.

**Test.** `a_batch_keeps_its_other_answers_while_the_source_hangs_on_a_tag`, which fails without the fix.
