# The comparison with the source's EVM can be skipped, or can wait behind a client's requests

Open. A tester of root sources found all three cases, with real go-ethereum. No test shows them yet.

| case | how it showed | 0.4.0 |
|---|---|---|
| A client hangs up while its call waits for the probe. | The probe is dropped, and counts as failed for 5 s. After an undescribed fork, other clients got 317 gas where go-ethereum gives 617. | wrong throughout |
| One poll of the head gets HTTP 503. | The probe is skipped until the next poll, with the same wrong result. | wrong throughout |
| A client has 60 requests for blocks waiting under `--root-source-rate 2`. | Its `eth_call` at `latest` took 28 s, and once failed with -32603. | no wait |

**Cause, from reading.** The probe belongs to the first caller: it takes that client's turn at the source, and ends with that client's request.

**What is left.** Run one probe for each block apart from any caller. The comparison stays meanwhile, since without it every call after such a fork is wrong.
