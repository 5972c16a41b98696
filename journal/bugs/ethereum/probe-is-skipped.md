# The comparison with the source's EVM could be skipped, or could wait behind a client's requests

Fixed. A tester of root sources found all three cases, with real go-ethereum.

| case | how it showed | 0.4.0 |
|---|---|---|
| A client hangs up while its call waits for the probe. | The probe is dropped, and counts as failed for 5 s. After an undescribed fork, other clients got 317 gas where go-ethereum gives 617. | wrong throughout |
| One poll of the head gets HTTP 503. | The probe is skipped until the next poll, with the same wrong result. | wrong throughout |
| A client has 60 requests for blocks waiting under `--root-source-rate 2`. | Its `eth_call` at `latest` took 28 s, and once failed with -32603. | no wait |

**Cause.** The probe belonged to the first caller: it took that client's turn at the source, and ended with that client's request. And a probe that had failed counted like a source that runs no calls.

**Fix.** Each comparison has a thread of its own, and the node begins one at each new block. If a comparison fails, the calls that wait for it fail and say why. [The decision](../../probing-the-evm.md#a-comparison-that-fails) says how the node tells a failure from a source that runs no calls.
The same mistake was in a node whose source is another node: it took that node's refusal, after a failed comparison, for a missing method.

**Cost.** One `eth_call` at the source and one run of the probe for each block, even without clients. While the source is down, calls fail at a block that [has not been compared](compared-blocks-are-forgotten.md).

**Test.** Those of `node/tests/cli/source_faults/comparison.rs`, and `TestCallsAtTheLatestBlockGoOnWhileTheSourceIsDown` against go-ethereum. None of the tester's three scripts shows the bug any more.
