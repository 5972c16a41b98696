# Each trap is staged by hand, beside the simulator

**Status: stands.** The two fixes under "Found" were made to the first scheduler, which [was replaced](bounded-harm.md); their tests
remain.

**Problem.** The simulator meets the traps of other clients by chance, and cannot say which it has met.
`crates/sync/tests/traps` stages each by name, on the real engine, store and serving code in virtual time.

**Found.** Neither gave a wrong answer; both cost time.

1. Peers one root short of the pivot counted as about to have it, for ever. If they never got it, the join
   stood still with an honest peer at hand. They now count so for one root interval.
2. A peer that dropped our root refused every request in its pipeline, and each refusal doubled its rest.
   One ordinary event made an honest peer useless and idle for seconds. Requests that were on their way
   together now count as one failure.

**The tests can fail.** Bugs planted one at a time:

| bug | caught by |
|---|---|
| a range that is no longer open is written | `a_late_range_from_an_old_pivot_does_not_undo…` |
| a mismatch with another root's account is a lie | `storage_that_has_changed_since_its_account_was_proven_is_no_lie` |
| a destroyed contract keeps its slots | `a_destroyed_contract_leaves_no_slot…` and five more |
| healing deletes nothing | `when_a_subtree_disappears_nothing_of_it_is_left` |
| a reply is matched by its id alone | `a_reply_under_the_id_of_another_peers_request…` |
| the backlog has no limit | `fast_peers_and_a_stalled_disk_grow_no_queue…` |
| a peer's rest doubles without end | `the_only_peer_is_not_punished_for_good…` |

**Wrong guesses.** At first nothing caught the first bug: the test's late reply came after its request had
timed out, and was dropped for that reason. It now asserts that it is in time. Two tests of long heals assumed one
request to a peer at a time, and broke when peers were pipelined, since their whole heal then fitted in a few
round trips. They keep their assertions, on seven times the accounts and a thin link.

That showed a limit. When a root lasted 200 ms, in which the link carried fewer answers than the pipelines
held, each pass spent it on inner nodes and healing did not converge. A root must outlast a pipeline.
