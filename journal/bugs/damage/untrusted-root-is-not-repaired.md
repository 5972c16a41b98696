# A root whose signers were no longer trusted was not repaired

Fixed. A tester of the core found it.

**How it showed.** Under a restart's file, before its first block, a node with one bad sector fetched nothing from a peer that had the same state. With a bad sector on each node, none could make that block.
After the trust period had ended, `network restart` refused them all too, and no step was left.

**Cause.** A heal by hash took its pivot from the window of trusted headers, and the node's own header enters that only while its signers are trusted.

**Fix.** A node that has lost its root may also heal to a header that it has declared itself, if the network file vouches for that (`Chain::own_headers`). It still answers no read there.

**Test.** `the_block_that_a_network_restarts_from_is_repaired_before_there_is_a_next`, in `crates/node/tests/cli/damage.rs`.
