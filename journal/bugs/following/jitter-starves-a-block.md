# A large block went stale if its only holder's replies jittered

Fixed. The outside check found it: on starved cores, one unsigned block of 800 kB [took 49 s](../../outside-check.md).

## How it showed

That run was never repeated, but a test in virtual time does the same. One of a node's six peers has the blocks, of 600 kB every 4 s. It sends 2 MB a second, and stalls for up to 400 ms before four replies in five.
These are the most roots that the node fell behind in twenty, with four seeds. At eight it is stale.

| | signed chunks | unsigned |
|---|---|---|
| before | 7, 0, 9, 8 | 17, 11, 18, 18 |
| after | 2, 0, 2, 2 | 2, 2, 3, 3 |

## Cause

Each slow reply was taken for a crowd at that peer. The node then asked for less, down to one chunk at a time. Without a list it also left the peer to others for up to a root interval, again and again.
Nothing checked that anyone gained by either.

Wrong guesses: that it takes unsigned chunks, and that jitter alone is enough. Two dozen nodes with smaller blocks keep up though a fifth of all messages stall, since some node soon has each block.

## Fix

A node holds back only while its next block is spreading (rule 6 in `crates/sync/src/chain/chunks/fetcher.rs`). Telling a crowd from jitter by the replies alone [had been tried](../../the-cost-of-messages.md#not-kept), and let a gang jam thin uplinks.

## Cost

Such a node still stays two or three roots behind. A node whose own link is too slow for a block to come in two intervals may have a quarter of an interval's chunks queued there.

## Tests

`a_node_keeps_up_with_one_holder_whose_replies_jitter_whether_or_not_chunks_are_signed`, in `crates/sync/tests/traps/chunks.rs`, fails without the fix.
`followers_keep_up_though_a_fifth_of_all_messages_stall`, in `thin_uplinks.rs`, is the network with unsigned chunks, and passes either way.
