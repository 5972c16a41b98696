# Reads went on at an abandoned branch beside a standby that lagged

Fixed in part. A tester of the clients and connectors suspected the first case, and the second was known from the code.

**How it showed.** The first source named a reorg that the second did not have yet. Reads of the abandoned branch went on if the first source then failed one `eth_chainId`, or once the walk had passed 128 headers more than the window.

**Cause.** Reads waited only for a walk that was under way, and a failed check ended the walk. A long walk looks like that of a longer chain, for which reads must not wait.

**Fix.** Reads wait for a root interval after such a failure. A deep reorg is linked by [one call](../../linking-every-head.md#one-call-in-place-of-the-walk), before its walk is long.

**Cost.** A source that names a new branch and then fails holds reads up for a root interval, unless the other source gives a newer head.

**Test.** `reads_wait_for_a_reorg_whose_source_has_failed_to_give_its_chain_id` and `reads_wait_for_a_very_deep_reorg_beside_a_standby_that_lags`.

## What is left

Until a head is linked, it may be of another chain, and one source's trouble must cost no reads while another is well. So reads still go on beside a lagging standby in three cases:

- The first source keeps failing for a root interval.
- The reorg is that deep, and the node has a floor or the source runs no calls.
- The first source has ever named a head of another chain.
