# One client can spend the root source's quota

Fixed by [Proving a root source's answers](../../proved-answers.md), but a quota that is not renewed within a minute needs `--root-source-rate`. Found by a tester of clients.

**How it showed.** A provider allowed 1,500 requests a minute, of which following took 360. One client's receipts took the rest within seconds. The polls then failed until the minute's end, the root went stale, and nobody could read.

**Cause.** Calls that are passed on are bounded in how many are open, and not in their rate. They share the provider's key with the polls.

**Not built.** A source does not say what its quota is until it is spent, nor whether it is of a second or a month. A rate that is learnt from HTTP 429 would be far too low after one that another user of the key had caused.
Until its first refusal, a source with a quota answers exactly as one without. So a node that never spends one must hold back the clients of every source.
A sound fix needs the operator to give the rate, or a second URL for clients' calls.

**Test.** `known_issue_one_client_can_spend_the_sources_whole_quota`.
