# One backend of another chain was believed, since others gave the chain id

Overturned by [Proving a root source's answers](../../proved-answers.md) and [Following heads by three rules](../../following-heads.md). Found by a tester of clients and connectors.

**How it showed.** One poll reached chain 5, and the node took its block 100,011 for the head. One `net_version` did, and the node dropped every peer from then on. A wallet got that chain's pending nonce.

**Cause.** The chain id was asked for in a request of its own.

**Fix.** The network id, the genesis and a pending nonce go in one batch with it. So does a call for a new head by its hash, if no parent hash links that head to the node's blocks.

**The first version** asked call by call only after a plain refusal. A tester of the fix showed that a source which fails batches with HTTP 401, 429 or silence then gave no head. Now any failure of a batch counts, for a minute.

**Cost.** The first head, and one after a gap, take two more calls and one more round trip. A source that takes no batches gets one refused request a minute at most for following, and one for nonces.

**What is left.** A head that no backend of our chain has may also be of a reorganisation that they have not heard of. So reads stop until our chain has a block that is no older.
If batches are split or refused, or one has just failed, [nothing ties two answers to one backend](late-backend-denies-a-transaction.md#what-no-question-can-settle). A wrong network id or genesis then stays until a restart.

**Test.** `a_head_of_another_chain_is_not_followed_though_other_backends_give_our_chain_id` and `a_pending_nonce_is_not_taken_from_a_backend_of_another_chain`, which both fail without the fix.
