# The last number was signed again from a disk that was one block old

Fixed, but the first fixes are overturned: see [the last part](#one-rule-instead). It was known, and a tester of the tools showed it with a restored backup.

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

A tester of that change showed that a cosigner's record is only as good as the proposer's, for the last number. If the proposer's key is piped, or its record was restored too, `sign` follows it to a second block.
`sign` sees the same two headers as after a failed `submit`, and to refuse both halts the tutorial's loop.

## One rule instead

The record had four ways to allow a second block, and testers lost a confirmed block, or halted reads, through each of the three automatic ones. The store's list showed only that *this* node had not confirmed the first block.
It let a key sign again from a frozen container, from a node whose peer had come back out of reach, and from the backup that a restart was made from.

Now only `--instead-of` allows one, and `made.json` is gone. What had spoken against that was the halt after a failed `submit`. Tendermint's signer has an answer to it: asked for something that differs only in its time, it gives the earlier one.
The record has the date, and `block --key` makes the very same block from the same changes. So a loop that repeats a failed round goes on by itself, and `sign` sees a hash that it knows.

A loop that drops the failed changes and goes on with others now halts, and so does one whose block was refused for its date. That is the price: the signer cannot know that no node has the first block.
The tester of this rule showed both, and a third: a loop whose proposer has no record, so that `sign` gets a new date. For that one `block` now notes the date in the node's folder. The note allows nothing: it only makes the same block again.
Its tester had an old preview backdate a handover by 13 days, so the note now lapses an hour after the last try (`an_old_preview_gives_its_date_to_no_block`). It also serves keys in read-only folders, and has a name that no operator's file has.
To give up a block by itself once its date is in the future would bring back the loss on a machine whose clock has gone back with its disk.
A key that is piped, or whose record is rolled back with the machine, has no guard of its own.

## Why a loop can still need a person

A block that was refused for a *slow* clock needs nobody. The loop makes it again, and the node takes it once its parent is stale: at the fifth try, after 2 s, with a root interval of 200 ms. For the rest, these were weighed and not built:

| option | why not |
|---|---|
| `block` refuses a date that its node would refuse | It runs on that node's machine, and reads the same clock. The refusal comes from another machine, or after the clock was set. |
| `sign` refuses a date in its own future | The proposer's key is bound already, and a cosigner with a slow clock would then halt the chain. |
| `submit` frees the key after a refusal | One node's refusal says nothing of the others, and the same block is accepted once its date has come. |
| `block` prints the first block in place of one with other changes | `submit` would succeed, and the loop would take its new changes for confirmed. |
| `block` submits the first block itself | It lacks the other signatures, and a draft that was never meant to leave would take effect. |

## Test

In `crates/node/tests/cli/votes.rs`: `the_last_number_is_not_signed_again_from_a_disk_one_block_old_with_nobody_to_ask`, `a_block_that_its_node_never_got_is_made_again_from_the_same_changes_after_a_crash`,
`a_second_block_is_not_signed_from_the_same_store_since_another_node_may_have_the_first` and `sign_does_not_follow_a_proposer_that_has_lost_its_record`.
Five tests in `handovers.rs` and `trust.rs` there sign two histories on purpose, and delete the record first.
