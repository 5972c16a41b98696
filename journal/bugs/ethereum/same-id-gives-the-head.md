# A backend of another chain with the same id gave the head

Fixed for a node that has blocks to compare. It was a known issue, and a tester reproduced it.

**How it showed.** The node answered with a balance of the other chain, although its network file had the right `genesis`.

**Cause.** Without a floor, a walk ended at the first transaction that had the node's chain id.

**Fix.** [Each head is linked to a block of the node's own](../../linking-every-head.md), which also says what is left.

**Cost.** After an absence every node fetches all the headers that it has missed, unless its source is trusted.

**Test.** `no_head_of_another_chain_with_the_same_id_is_taken`.
