# A backend of a longer chain stopped a node that had a floor

Fixed. A tester of the clients and connectors found it, against go-ethereum.

**How it showed.** One of three backends was at block 20 million of another chain. Once a client had asked for `finalized`, 187 to 196 of 200 reads failed, and the node fell behind.

**Cause.** A walk with a floor did not look at transactions' chain ids, and the source was not polled during a walk.

**Fix.** Every walk looks at them, and makes way for a poll after eight rounds: see [the decision](../../linking-every-head.md). Reads still stop from a poll that gives the foreign head until the next poll that does not.

**Cost.** A few more calls in each eight rounds of a long walk.

**Test.** `a_node_with_a_floor_follows_its_chain_while_a_backend_has_a_much_longer_one` and `reads_go_on_while_a_second_source_of_a_much_longer_chain_is_walked`.
