# A block that a heal had skipped was given from the abandoned branch

Fixed. Found by a tester who followed up others' leads.

## How it showed

A node healed over a reorganisation. It then gave the abandoned block 4 and its receipts, though its own `latest` named another parent.

## Cause

A block that was not held was fetched by number, and compared with nothing. `BLOCKHASH` and the history of fees were checked only by other calls.

## Fix

The hash for a number comes from parent hashes, and the block is fetched by that. A history of fees must agree with the held headers, and a price of gas must be at least half of our base fee.

## Cost

A node that has just joined fetches up to 128 headers, one after another, and keeps them in 4 MiB. A node that is not synced suggests no tip.

## Test

`each_answer_of_a_node_is_right_or_an_error_whichever_backend_gives_it`, and the same for a pinned backup, in `crates/node/tests/cli/source_faults/backends.rs`. `a_gas_price_far_below_our_base_fee_is_not_passed_on`.
