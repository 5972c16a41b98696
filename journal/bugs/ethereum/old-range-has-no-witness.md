# A late backend's `[]` was passed on for an old range

Fixed. Found by a tester of [the fix of long searches](long-search-for-logs-fails.md).

**How it showed.** A range ended 140 blocks back, one block after the wanted log. A backend on another branch answered the search, and the node gave `[]`.

**Cause.** A witness was sought only in the headers that were at hand or soon fetched, which is one for an old range.

**Fix.** The search goes in one batch with [a probe](../../many-backends.md#a-probe-in-the-same-batch). For sources that split or refuse batches, the rest of the range's last 128 blocks are searched for any log, from the end, 2, 8, 32 and 86 at a time.

**Cost.** Up to four more searches, for a range whose last blocks have no logs at all. Behind such a source, a late backend that also gets the search which would have found the witness still goes unnoticed.

**Test.** `a_range_whose_last_logs_are_before_the_nodes_headers_has_a_witness_too`, which fails without the fix.
