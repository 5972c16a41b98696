# Blocks that replaced much code took the folder past its limit

Fixed for a node that follows. The simulator found it, at seed 4000000000019: blocks of 300 to 650 kB, nearly all of it code, under a slack of 225 kB.

## Cause

Code becomes garbage only once a collection has read all accounts. When room had all but run out, a step of maintenance went on compacting until it had freed
what the write took. But the collection still read only its usual share. So three blocks in a row left 1.4 MB of released code in a store of 1.7 MB.

## Fix

In that case the collection too reads up to 32 times what the write took.

## Test

`blocks_that_replace_much_code_keep_within_the_size_limit_without_a_pause_between_them`, in `crates/store/tests/store/space.rs`.

## What is left

No code is collected during the first download, since an account that has yet to come may name it. So a joiner passes the limit if the blocks that it applies meanwhile
replace code of over half the state's size. The same network with other draws did that in one run of forty, by 0.05%.
`known_issue_a_joiner_keeps_within_its_size_limit_while_blocks_replace_much_code` shows it, and that the code goes once the download has ended.
