# A filter that was not polled for 1,024 heads was ended

Fixed. It was what [the list of heads](../../a-log-of-heads.md) left open.

**How it showed.** The filter was "not found". At ten blocks a second that takes under two minutes, where go-ethereum keeps one for five.

**Cause.** Filters shared the subscribers' list of whole headers, which must be short.

**Fix.** A head that leaves the list leaves its hash, for as long as some filter has not had it.

**Cost.** Up to 12 MiB for a filter that is never polled. It ends once it is 250,000 heads further behind, which is about what one answer has room for.

**Test.** `a_filter_outlasts_the_headers_that_the_node_keeps`, which fails without the fix.
