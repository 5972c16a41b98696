# A peer that was blamed for a fault in our memory stays blamed if the pivot moves first

Open.

## How it showed

In a test. A flipped bit makes a hash of a heal wrong, and an honest peer's answer does not verify. The pivot moves before the node has come to doubt itself. That peer's address waits as a liar's does.

## Cause

A peer is [pardoned](bug-blamed-before-the-doubt.md) when the node works out another hash for the same place under the same root. Under a later root, another hash proves nothing.

## Fix

None. To pardon a peer whose answer matches a later root would let a liar off who answers from the wrong one. A checksum beside each hash would miss the bits that flip before it is taken, or in the reply itself.

## Cost

None.

## Test

`known_issue_no_peer_stays_blamed_for_our_wrong_hash_if_the_pivot_moves_before_the_doubt` in `crates/sync/tests/traps/healing.rs`.
