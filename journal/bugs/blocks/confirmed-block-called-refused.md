# A block that had been confirmed was called refused

Fixed. A tester who checked a cluster's record found it.

## How it showed

Sent again after `network current`, or after damage, a confirmed block got -32003. That frees its validators to sign another.

## Cause

Whatever kept the node from checking a block was a refusal.

## Fix

A block at or below the floor gets -32020 in those cases, unless parent hashes show that it is not the node's own. Wrong chunk signatures on such a block are ignored.

## Cost

None.

## Test

`a_confirmed_block_is_not_called_refused_under_a_later_network_file` in `crates/node/tests/cli/votes.rs`.
