# A half-healed node confirmed blocks that its commands did not see, and blamed a right one

Fixed. The fix below has since been replaced, in part or whole, by [checking the root before the write](../../root-before-the-write.md): no block is on trial any more.

## How it showed

Blocks 2 and 3 were confirmed, and `block` then signed block 2. Beside a peer that was behind, the right block 2 got "wrong root".

## Cause

Blocks were replayed over the heal and confirmed unchecked, as provisional writes, which commands do not see. How far the heal had come was guessed from peers.

## Fix

The heal is taken back, and a submitted block is applied to the base. At first it was tried over the heal, which [could hide a wrong one](block-confirmed-for-a-heals-work.md). After a heal that was too large to stay provisional, blocks are still replayed, but get "not confirmed yet" until one gives its root. If one of those turns out to be of another chain, the node asks for the block after its base again. `block` refuses a node that was healing toward a later block. See [where a store stands](../../where-a-store-stands.md).

## Cost

A heal that is taken back is fetched again: at most 64 MiB. After a large heal, the blocks before its root are answered with an error although they are written.

## Test

`a_node_in_a_small_heal_checks_each_block_and_commands_see_what_it_confirms` in `crates/sync/tests/traps/all_or_nothing.rs`, and `a_node_that_lost_its_peers_at_any_point_of_a_heal_reaches_the_head_by_submitted_blocks` in `crates/sync/tests/traps/blocks/`.
