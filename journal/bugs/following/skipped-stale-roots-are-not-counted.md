# Stale roots that a node skips are not counted as given up

Fixed. Two testers found it, each in a check of every promise. It broke P27 and P117.

**How it shows.** A follower that was stopped for 12 s applied the missed blocks together, and so skipped 27 roots. `roots_given_up` was 0. `unbroken_from` was right, and no read was wrong.

**Cause.** Only blocks that are merged to keep a fresh node from going stale are counted.

**Fix.** All skipped roots are counted. But any count above 0 raised the warning that blocks are too large for `--memory`, which would then follow most restarts. So `roots_skipped_after_absence` counts these apart, and the warning and the alert leave them out.

**Test.** `stale_roots_that_are_skipped_after_an_absence_count_as_given_up_for_that_reason`.
