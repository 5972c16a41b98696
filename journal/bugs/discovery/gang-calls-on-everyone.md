# A gang that calls on every node gets most of a joiner's dials

Open only while every honest bootnode is down, is of the first release, or was started in the last ten minutes. Otherwise [fixed](../../bootnodes-know-every-subnet.md). The figures here are from before that.

## How it showed

In the model of [the first subnets](../../first-subnets.md#left), a third of 40,000 subnets fill the lists from which honest nodes answer, but for 100 places. Sixteen joiners with 38 slots each were run for each row:

| the gang serves | after | fewest honest peers | most | the gang's share of all |
|---|--:|--:|--:|--:|
| like anyone | 30 s | 2 | 14 | 83% |
| nothing | 60 s | 15 | 32 | 36% |
| just enough to stay | 60 s | 4 | 13 | 78% |
| just enough to stay | 600 s | 4 | 22 | 59% |

    cargo test --release -p larkspur-net --lib the_honest_peers_of_joiners -- --ignored --nocapture

So it slows a join, and does not stop one, for which [one honest peer is enough](../../../docs/design/bound.md#when-most-peers-are-bad). With only 30 honest nodes in each list, 4 joiners of 12 had no honest peer
after a minute, beside a gang that served like anyone. Such a joiner [could stay so for good, and now turns to its bootnodes after ten minutes](servers-passed-over.md). An honest peer that is faster than the gang stays.

## Cause

A list has 1,024 places, and cannot tell a caller of the gang from an honest one. An answer then names few honest nodes, so the joiner goes on to query few.

## Fix

None for that case. Keeping half of each list for the nodes that we have queried [was built, and did not help enough](../../first-subnets.md#left). A longer list would hold more of the gang, and no more honest nodes than its owner has met.

A longer search was tried in the model. With a burst of 6,000 queries in place of 600, the gang had 83% of two joiners' peers after 30 s, against 82%.

By arithmetic, no choice among the answers can help. Each honest node has then met 13,300 of the gang and 400 others. The joiner would hear the same in a network of 13,300 honest subnets
that all know each other, where the seldom-named nodes are the gang. A rule that prefers those in one network prefers them in the other.

## Cost

None.

## Test

In `crates/net/src/discovery/tests.rs`: `known_issue_a_clique_that_calls_on_new_bootnodes_before_honest_nodes_do_gets_about_its_share`, which is expected to fail, and
`a_clique_that_calls_on_every_node_and_serves_little_or_nothing_does_not_keep_honest_peers_out`.
