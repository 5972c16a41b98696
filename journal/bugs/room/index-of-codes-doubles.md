# A million small codes took a node past its memory

Fixed. The B-tree has since given way to [many small hash tables](../../millions-of-small-codes.md).

## How it showed

With 1.2 million accounts that each have a code of four bytes, a node under `--memory 256MiB` peaked at 365 MiB. The setting and 60 bytes for each code come to 324.

## Cause

The index kept the codes in a hash table, which has the old places and twice as many new ones while it grows. A collection kept every named code's hash in another.

## Fix

The index is a B-tree, and a collection keeps eight bytes of each named code, drawn with the salt. The node now peaks at 278 MiB. In a store alone, each further account with its code
adds 124 bytes to the peak, where it added 203. That includes the lists of cleaning and of snapshots. The B-tree alone has 70 bytes for each code.

## Cost

Finding a code takes several steps in memory, not one. That has not been timed.

## Test

`the_index_of_codes_grows_in_step_with_them` in `crates/store/tests/code_memory.rs`, and the story `shape-codes` of the outside check.

At first that test's blocks touched every page of accounts. The buffers of cleaning then moved its figure between 112 and 184 bytes, with the salt, and it failed one run
in three at a bound of 150. Its accounts now lie side by side. 100 runs gave 73 to 104 bytes, the hash tables give 245 or more, and the bound is 130.
