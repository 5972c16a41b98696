# A heal that gains in an earlier storage tree is called stuck

Fixed. A tester of [the rule for futile heals](futile-heals-not-called-stuck.md) showed it in two of two runs.

**How it showed.** A follower on 600 kbit/s was healing one contract when a block rewrote another, with a lower hash. Each pass got 7% further in that one, and the node synced by itself after 99 s. Passes 6 to 16 were called stuck.

**Cause.** `FurthestPass` kept one place in all storage, and each pass begins at the lowest account.

**Fix.** It also keeps the furthest that a pass has *ended* in each tree. The first end in a tree is no gain, or each newly changed contract would be one.
To compare a pass only with the last few was weighed, and not built: passes that end at random would seem to gain every third or fourth time, and a heal that begins again for ever would never be stuck.

**Test.** `passes_that_get_further_in_an_earlier_tree_gain_but_only_the_first_time`.
