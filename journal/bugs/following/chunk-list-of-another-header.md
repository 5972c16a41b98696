# An honest node was called a liar for the chunk list of its own header

Fixed. A tester of peers and a tester of validators each found it in 0.2.0.

## How it showed

A validator signed the same changes twice, or again after a restart of the network, and two nodes each got one of the headers. A third node banned one of them for "false chunks of a block", in 12 of 30 starts.

## Cause

`GetChunks` names a block by its number and hash, but the list of its chunks is signed for a header. The asker checked the list against its own header, and took any failure for a lie.

## Fix

A list whose signatures do not fit counts as no list. It is a lie only if the chunks in the same reply do not match it (`sync/src/chain/chunks/fetcher.rs`).
So true hashes under false signatures are no longer punished. They gain nothing over sending no list, and a peer is asked for the list of a block until it has once answered without a good one.

Naming the header in the request would have needed a new message, which released nodes do not answer. A node of 0.2.0 still makes the mistake when it is the asker.

## Test

`a_list_that_was_signed_for_another_header_of_the_same_block_is_no_lie` in `crates/sync/tests/traps/chunks.rs`. `a_forged_list_costs_only_its_sender` is unchanged.
