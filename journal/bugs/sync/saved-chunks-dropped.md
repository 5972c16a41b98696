# A node that was over 32 roots behind dropped its saved chunks at a start

Fixed. A tester of the saving of chunks found it.

## How it showed

A follower was restarted cleanly. It had 4.9 MB of a block, and fetched 5.1 MB again. At 13 roots behind it fetched 0.2 MB.

## Causes

| where | what it did |
|---|---|
| `SavedChunks::review` | It dropped the chunks of an old block at the first head, before that block's header could have come. |
| `Fetcher::needs_header_first` | Only the newest 32 blocks had their headers fetched first. An older one could come whole, whatever was saved. |
| `ChunkFetcher::want` | A header from before the window was not kept, so its block never came in chunks. One that left the window meanwhile lost those that had come. |

## Fix

Saved chunks stay until their block has come or the store has passed it. Their header is fetched first. A header that comes in place of a wanted block is kept until that block is no longer needed, however old it is.

A real follower that restarts 40 roots behind, with about 4 MB of a block, now fetches 0.1 MB again. Before, it fetched all 4 MB.

## Cost

A joiner that skips such a block keeps its saved chunks, at most one block's size for each, until it is complete.

## Test

`saved_chunks_are_not_fetched_again_however_far_behind_a_node_restarts`, in `crates/sync/tests/traps/slow_replies.rs`, fails without the fix.
