# Receipts and blocks were passed on from a source on another chain

Fixed.

**How it showed.** After it had logged that its source was on chain 8, a node of chain 7 gave that chain's receipts and finalized block.

**Cause.** Only the thread that follows the head asked for the chain id.

**Fix.** Every call that is passed on is followed by `eth_chainId`, and its answer is dropped unless that is ours (`source_client/mod.rs`). Going by
the last poll's verdict would have left a gap of one poll. It is now [asked before the call too](source-changes-during-a-call.md).

**Cost.** Two calls to the source for each that is passed on, one after the other.

**Test.** `nothing_is_passed_on_from_a_source_on_another_chain_and_reads_go_on` in `crates/node/tests/cli/source_faults/`.
