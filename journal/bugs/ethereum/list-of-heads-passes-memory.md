# The list of heads passed `--memory`

Found by a tester of root sources, with a mock source of 5,000 transactions a block; no release had it.

## How it showed

A node of 256 MiB had 68 MiB when its window was full, and 418 MiB at block 1,100.

## Cause

The list behind filters kept the source's whole JSON of 1,024 blocks.

## Fix

It keeps only their headers, which is all that a subscriber is sent.

## Test

`the_list_keeps_none_of_a_blocks_transactions`.
