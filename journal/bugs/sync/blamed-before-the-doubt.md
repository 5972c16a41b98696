# The first two peers that contradicted a node's own mistake stayed blamed

Fixed. A flipped bit [now gets nobody blamed at all](blamed-without-a-proof.md), so this is for a hash that is wholly wrong.

## How it showed

If a flipped bit makes a hash of a heal wrong, honest answers do not verify. The third makes the node
[doubt itself](../../doubting-ourselves.md) and recover, but the first two peers had been disconnected as liars, and their addresses waited.

## Cause

Until other peers have answered, a true answer to a wrong premise is the same as a lie.

## Fix

To blame nobody meanwhile would let a liar go on, and to lift the bans once the node doubts itself would let three liars who agree lift their own.

So the node remembers the hashes that it asked the last 16 blamed peers by (`snap/pardons.rs`). Under one root, one place has one hash. If it later asks for such a place by another, the mistake was its own,
and no peer can have brought that about. Those peers are pardoned: neither their nodes nor their addresses wait any longer. Replies to the wrong hash that are still on their way are not blamed.

## Cost

The peers are still disconnected until the proof, and the count of lies keeps them.

## Test

`no_peer_stays_blamed_for_a_true_answer_to_a_hash_that_was_wrong_in_our_memory` in `crates/sync/tests/traps/healing.rs` flips every bit of a hash. The earlier test had its peers lie instead, and is now
`liars_who_agree_can_make_a_node_doubt_itself_but_stay_blamed`. `a_peer_that_is_pardoned_gets_a_slot_again_at_once_and_other_liars_still_wait` is the peer manager's.
