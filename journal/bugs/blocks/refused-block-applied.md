# A large block with a wrong root was refused, applied, and later confirmed

Fixed. The fix below has since been replaced, in part or whole, by [checking the root before the write](../../root-before-the-write.md): no block is on trial any more.

## How it showed

The node said "wrong root" and stopped answering. After a restart it called the right block an equivocation, confirmed the wrong one, and passed it to a peer, which stopped too.

## Cause

The last piece made the header the base before the root was compared, and whatever equalled the base was confirmed.

## Fix

The base moves only in the write that declares it. Pieces with a wrong root are taken back, a peer's too, and the refusal is sent once the store is open again. See [where a store stands](../../where-a-store-stands.md).

## Cost

Taking writes back reopens the store. That takes at least half a second, and drops all held roots but the newest.

## Test

`a_block_in_pieces_with_a_wrong_root_is_taken_back_and_the_right_one_is_then_taken` and `a_peers_block_in_pieces_with_a_wrong_root_is_taken_back_once` in `crates/sync/tests/traps/all_or_nothing.rs`.
