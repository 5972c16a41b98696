# A new validator could not join with a current network file

Fixed.

## How it showed

The validators handed over, and their heir set up its node with a file from `network current`. That node stayed at `no_fresh_root` beside a synced peer. It waited for the next block, which its own validator needed it to make.

## Cause

The file named the new validators, and the only fresh header was the handover, which the old ones had signed.

## Fix

While the newest block is a handover, the file names its signers. It is the file that would have been written a moment earlier, and the joiner follows the handover as any node does.

## Cost

None.

## Test

`a_new_validator_joins_with_a_file_from_just_after_its_handover_and_makes_the_next_block` in `crates/node/tests/cli/handovers.rs`.
