# A peer that was blamed for a flipped bit of ours stayed blamed if the pivot moved first

Fixed.

## How it showed

In a test. A flipped bit makes a hash of a heal wrong, and an honest peer's answer does not verify. The pivot moves before the node has come to doubt itself. That peer's address waited as a liar's does.

A bit that flips in the cache of proofs did the same to a lark/1 peer that sends a range, and nothing ever pardoned that one.

## Cause

A peer was blamed at once, and [pardoned](blamed-before-the-doubt.md) only when the node worked out another hash for the same place under the same root. Under a later root, another hash proves nothing.

## Fix

The reply has the proof in it. A true answer hashes to the true hash, which differs from our damaged copy in a bit or a few. No liar can get that near: to match 24 of the 32 bytes takes about 2^168 tries.
So the verifier tells such a *near miss* from a mismatch, for trie nodes, diffs and storage (`Forgery::NearMiss`). It does not matter where the hash was kept or when the bit flipped, which a checksum could not have covered.

The nodes that a proof has left out are hashed again when a reply fails.

In both cases nobody is blamed or disconnected, and the node starts again from the pivot's root without waiting for three subnets to contradict it.

A hash that is wrong in more than eight bytes, as by a defect, is still a matter for doubt and pardons. A bit that flips in the reply itself, after its frame has been checked, leaves the very bytes that a liar could have sent.

## Cost

None that was measured. The hashes of a reply are compared with each node that it lacks.

## Test

`no_peer_is_blamed_for_a_flipped_bit_of_ours_even_if_the_pivot_moves_at_once` in `crates/sync/tests/traps/healing.rs`,
`a_true_tree_is_no_lie_if_up_to_a_word_of_our_copy_of_its_root_is_damaged` in `crates/trie/tests/verifier/storage.rs`, and
`a_node_that_is_damaged_in_the_cache_of_proofs_gets_no_peer_blamed_and_is_dropped` in `crates/sync/src/requests/tests.rs`.
