# A backend of another chain with the same id gave the head

Fixed for a node that has blocks to compare. It was a known issue, and a tester reproduced it.

**How it showed.** The node answered with a balance of the other chain, although its network file had the right `genesis`.

**Cause.** Without a floor, a walk ended at the first transaction that had the node's chain id.

**Fix.** [Each head is linked to a block of the node's own](../../linking-every-head.md), which also says what is left.

**Cost.** After an absence a node makes one more call. If the source cannot answer that and is not trusted, the node fetches all the headers that it has missed.

**Test.** `no_head_of_another_chain_with_the_same_id_is_taken`.

## A first join

A node without state knows only block 0, from its network file. It now links a head to that block if the head is within 4,096 blocks of it, by one call or by a walk (`a_first_join_takes_no_head_of_a_young_chain_with_the_same_id`).

A longer chain stays open. A walk to block 0 is 20 million calls on mainnet, and the call would have go-ethereum read as many headers.
A call up to 65,536 blocks was considered. But a refusal must then start a walk, since behind a load balancer that is what a foreign head gets from a good backend. So every first join from a source that refuses the call would walk that far.
