# A source that limits or fails only `eth_call` stopped reads, calls or a return

Fixed in part. A tester of root sources found these cases, with a proxy before real go-ethereum.

| the source's answer to `eth_call` | how it showed | cause | now |
|---|---|---|---|
| none | A node that had missed 1,200 blocks had not caught up after 70 s. | The call for the chain id timed out, which ended each walk before its first header. | Fixed: the walk goes on by headers. Each call that hangs costs 5 s, so the next call for an ancestor waits for 64 rounds of the walk. |
| HTTP 413 or 501 | No call ran. | The node took these for failures that pass. | Fixed: they are refusals, like HTTP 403. |
| HTTP 429 | Reads stopped again and again, though no client made a call. | Each new head's probe paused the whole source. | After one such pause, only a client's call causes a probe, for [a growing number of heads](one-pause-ends-the-comparisons.md). The first pause remains. A return makes its calls as seldom as when they hang. |
| error -32602 for a block hash, error -32603, HTTP 401 or 500 | No call runs. | A backend that lacks the block, or fails for a moment, answers in the same way. | Open. To run calls then would bring back [wrong results](probe-is-skipped.md). `--evm-fork` runs them. |

A pause for `eth_call` alone would have spared the reads. But the node cannot tell that the limit is for one method, and P115 promises to wait for as long as the source asks.

**Cost.** After a pause has failed a probe, some new heads are not compared unless a client calls. If the source goes down before that, calls at those heads fail.

**Test.** `a_node_comes_back_through_a_source_whose_calls_hang`, `calls_go_on_however_a_source_says_that_it_runs_none` and `just_after_a_probe_has_met_a_pause_only_a_call_causes_the_next`. `known_issue_calls_run_although_the_source_takes_no_block_hash_in_a_call` and `known_issue_a_node_follows_a_source_that_limits_only_its_calls` are expected to fail.
