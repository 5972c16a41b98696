# One HTTP 429 ended the comparisons of the EVM until a client called

Fixed in part. A tester of root sources found it, in [the mend for sources that limit calls](sources-that-limit-calls.md).

**How it showed.** One probe got HTTP 429, on a node that had no clients. After a later fork that nobody had described, a pinned backup of that node gave 317 gas where go-ethereum gave 617.

**Cause.** Only a probe that had run ended the rest, and only a client's call could cause one.

**Fix.** The rest lasts four heads, and four times as many after each further pause.

**What is left.** A backup that is pinned without a source runs calls at a block that was never compared, unless a difference was seen. So one that is made during a rest can still be wrong. The backup should refuse such a block, and that was not tried.

**Test.** `heads_are_compared_again_after_one_pause_though_no_client_calls`.
