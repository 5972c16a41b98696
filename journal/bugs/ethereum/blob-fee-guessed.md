# With `--evm-fork`, one failed `eth_config` gave calls a wrong price of blob gas

Fixed. Found by a tester who went by other projects' reports.

## How it showed

After one HTTP 503, `BLOBBASEFEE` was 4,078,600,870,683,389 where it should have been 4,900,257.

## Cause

Any failure became the fork's first settings, and those were kept for the block.

## Fix

The last good answer counts, and then the public schedule. With neither, a failure fails the call. The fork's first settings remain for a private chain whose source does not describe the block's fork.

## Cost

None.

## Test

`the_price_of_blob_gas_is_never_guessed_and_once_known_outlasts_the_source` in `crates/node/tests/cli/source_faults/forks.rs`.
