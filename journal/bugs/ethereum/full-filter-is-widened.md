# A filter of 1,000 addresses was sent on with 1,001

Fixed. A tester of root sources saw it in the code; no release had it.

**How it showed.** A source with go-ethereum's default limit refused a search that it would have answered itself.

**Cause.** The search for [a witness](../../many-backends.md#answers) adds that log's address and topics to the filter.

**Fix.** A list that is full is searched in two halves, each with the witness.

**Cost.** One more search for such a filter.

**Test.** `a_filter_with_as_many_addresses_as_the_source_allows_is_not_widened_past_that`, which fails without the fix.
