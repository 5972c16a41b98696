# A node's first search for logs failed if the source had pruned old receipts

Fixed. A tester of root sources found it with real go-ethereum. A search that no bloom allowed failed with the source's error 4444, until some other search had succeeded.

**Cause.** The node [checks one bloom](empty-bloom-hides-logs.md) before it believes any. It always took the first block of the search for that.

**Fix.** If that block's receipts fail, the node checks the newest of the last 32 blocks that has a bloom.

**What is left.** While the source is down, a first search still fails, since no bloom can be checked.

**Test.** `a_first_search_needs_no_receipts_that_the_source_has_pruned`.
