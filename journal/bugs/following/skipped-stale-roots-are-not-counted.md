# Stale roots that a node skips are not counted as given up

Open. Two testers found it, each in a check of every promise. It breaks P27 and P117.

**How it shows.** A follower that was stopped for 12 s applied the missed blocks together, and so skipped 27 roots. `roots_given_up` was 0. `unbroken_from` was right, and no read was wrong.

**Cause.** Only blocks that are merged to keep a fresh node from going stale are counted.

**Why it stands.** Any count above 0 raises the warning that blocks are too large for `--memory`, which would then follow most restarts. The warning needs a count of its own. That was not built.

**Test.** `known_issue_stale_roots_that_are_skipped_after_an_absence_do_not_count_as_given_up`.
