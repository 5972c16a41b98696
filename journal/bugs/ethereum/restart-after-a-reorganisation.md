# A restart after a reorganisation hid every earlier block

Fixed. Found by a tester of clients. 0.2.0 has it too.

**How it showed.** A node healed over a reorganisation. After a later restart, the held blocks from before it were -32001, `finalized` included.

**Cause.** A heal saved its link only if the root that it started from was an ancestor of the new one.

**Fix.** The link goes to the last held root on the new one's line, whichever that is. It costs one more of the 16 saved links.

**Test.** `roots_from_before_a_reorganisation_that_was_healed_over_are_read_after_a_restart`, which fails without the fix.
