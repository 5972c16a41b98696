# The last number was signed again from a disk that was one block old

Fixed. It was known, and a tester of the tools showed it with a restored backup.

## How it showed

A node was backed up at block 3, confirmed block 4, and was restored. `block --key` signed a second block 4.

## Cause

The record beside the key allowed its highest number again, since a refused block must be signed again. And a backup did not say that its node had peers to ask.

## Fix

`block --key` lists what it signs in `state/made.json`, which goes back in time with the store. A store that lists the first block, and is still at its parent, never confirmed it. From any other store, the number is refused.
At first that held only for a node with no peers. A tester of the clients' record then showed four ways in which one with peers wrongly counts as caught up: a peer that is repairing, an empty joiner, a `--go-on-from` that was left in a unit, and a pause.
The same tester found that a second draft of a handover's number cut the record's link to the next epoch. The record now keeps every handover that the key has signed.
A backup of a node that has peers is refused like the stopped node itself.

`sign` sees no store, and went on signing the last number again. Now every second block of a number is refused, unless the store lists the first or `--instead-of` names its hash. A hash that is left in a script does nothing later.
Its tester showed that this halted the tutorial's loop after one failed round. So `sign` also follows a proposer who had signed the first block, since that key's record has allowed the second. A field in the block file would have been refused by released tools.

Not chosen: to refuse the same number always, as Tendermint does, would halt `block | submit` after each failed `submit`. To have `submit` note its success would miss those who use RPC. The folder's inode is the same after a snapshot is rolled back.

## Cost

Two more syncs for each signature, and `block --key` writes one small file in the node's folder. If it cannot, it [warns and signs](full-disk-locks-the-key.md).
A validator whose node dies between `block` and `submit` must submit that same block elsewhere, or give `--instead-of`. So must each validator who uses `sign` after a refusal.
Not caught: a block that was made from this store and confirmed by another node, and a copy that was taken between `block` and `submit`. There [the node's own verdict](heard-was-a-latch.md) is the only guard.

**Open.** A tester of that change showed that a cosigner's record is only as good as the proposer's, for the last number. If the proposer's key is piped, or its record was restored too, `sign` follows it to a second block.
`sign` sees the same two headers as after a failed `submit`, and to refuse both halts the tutorial's loop.

## Test

`the_last_number_is_not_signed_again_from_a_disk_one_block_old_with_nobody_to_ask`, `a_block_that_its_node_never_got_is_signed_again_after_a_crash` and
`no_block_is_made_from_the_backup_of_a_node_that_has_peers_until_it_has_heard_from_them` in `crates/node/tests/cli/votes.rs`.
Also `sign_signs_a_number_again_only_in_place_of_a_block_that_is_named`, `a_number_that_was_signed_from_one_node_is_not_signed_again_from_another_that_has_heard_a_peer` and `a_second_draft_of_a_handover_does_not_make_a_key_forget_the_next_epoch`.
Three tests in `handovers.rs` and `trust.rs` there sign two histories on purpose, and now delete the record first.
