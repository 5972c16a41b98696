# A heal that gains in an earlier storage tree is called stuck

Open. A tester of [the rule for futile heals](futile-heals-not-called-stuck.md) showed it in two of two runs.

**How it showed.** A follower on 600 kbit/s was healing one contract when a block rewrote another, with a lower hash. Each pass got 7% further in that one, and the node synced by itself after 99 s. Passes 6 to 16 were called stuck.

**Cause.** `FurthestPass` keeps one place in all storage, and each pass begins at the lowest account.

No fix has been tried. A place for each tree would need a bound, and would take each newly changed contract for a gain.

**Test.** `known_issue_a_node_whose_passes_get_further_in_an_earlier_tree_is_not_stuck`.
