# Blocks of 14,000 transactions took a node past `--memory`

Fixed for blocks of that size, but the held headers still have no share of the setting. Calls and the source's answers [still come on top of it](calls-and-answers-pass-memory.md). Found by a tester of root sources.

**How it showed.** A node of 256 MiB with a window of 128 such blocks peaked at 278 MiB.

**Cause.** Each held header kept the source's text, with 69 bytes for each transaction, in a buffer that had grown by doubling.

**Fix.** The hashes are kept as 32 bytes each, in room of the exact size. The text comes back byte for byte, so nothing changes on the disk. The same node peaks at 111 MiB.

**Cost.** The text is made again at each use. A window takes 4 MiB for each 1,000 transactions in a block, so far larger blocks or windows still pass the setting.

**Not done.** None of these was built.

| option | why not |
|---|---|
| Drop the list of a block that is over its part of a share | With a long window that is every block of mainnet. They could then not be given while the source is down, nor from a pinned backup. |
| Take calls and answers out of the setting | One call may take 100 MB, and the least setting shares out 176 MiB, all of which has other uses. Their limits would have to fall below what go-ethereum answers. |

**Test.** `a_window_of_blocks_with_14_000_transactions_fits`, which fails without the fix.
