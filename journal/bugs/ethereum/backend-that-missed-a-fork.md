# A backend that had missed a fork gave calls the old rules

Overturned: [forks now come from the network file](../../following-heads.md#forks), which closes the rest.

Fixed in part. A tester of the clients and connectors found it, against go-ethereum.

**How it showed.** One of two backends was not given the time of Osaka, and stopped there. At the first Osaka block `P256VERIFY` called a valid signature invalid, with no error: 3 of 3 runs.

**Cause.** The last answer to `eth_config` overwrote the end of the current fork. That answer names no block, so nothing showed that its backend had stopped.

**Options.** To keep the announced fork whatever comes later is wrong when a fork is called off. A probe beside every `eth_config` would add a call to each head, also on a node that runs no calls and under a tight rate limit.

**Fix.** Where an answer puts off or omits an announced fork, nothing is known from its time on. A call there, and the node's first call, asks with a probe for the date of the backend's head. If only late backends answer, the call fails.

**Cost.** One round trip for those calls. A node's first call fails while its source is behind it, and waits 5 s if that hangs.

**What its tester found.** The first version had five new faults. The first four now have tests, which were written with the repairs.

| fault | repair |
|---|---|
| While the source hung, each call waited 5 s for a probe. | Only the first does, for which the tester's script still reports the fault. |
| A pinned backup of an abandoned block ran no call, since the probe asked for that very block. | The probe goes by date. |
| A fork that was put off left the blocks between its two times without rules. | A fork that has begun ends the one that some answer had before it. |
| A new announcement counted as a disagreement. | Only a denial does. |
| Calls at old blocks waited for the answer that follows a head. | Only those at that head do. |

A second tester found two wrong answers. A call one block below the head did not wait, so now one at any block since the last answer does.
And a backend that had missed a fork's postponement brought that fork back. An answer that contradicts the last probed one is now dropped, and the next call probes again
(`a_backend_that_has_missed_a_forks_calling_off_does_not_bring_that_back`). Until a call has probed after that time, such a backend can still give the new rules.

**What is left.** If every `eth_config` since before the fork was announced has gone to the stopped backend, calls have the old rules until one goes to another. A balancer that splits batches defeats the probe, and so does a backend that goes on with a chain of its own.

**Tests.** `a_backend_that_has_missed_a_fork_does_not_make_calls_run_under_the_old_one` and `nor_does_it_if_it_is_the_first_to_answer` fail without the fix. `a_fork_that_is_called_off_changes_no_call` guards against the first option.
`known_issue_a_backend_that_has_had_every_question_since_before_a_fork_hides_that` shows what is left.
