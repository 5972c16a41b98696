# The headers of waiting blocks were not counted

Fixed. A tester of the system's limits found it by reading.

**How it showed.** Only in a test of the engine. A node that could not apply its next block fetched all 3,000 empty blocks after it, 196 kB with their headers, where 30 kB were allowed.
With 256 validators each header has 17 kB.

**Cause.** The lookahead counted the bodies of blocks, and each block waits with its signed header.

**Fix.** Each block counts with the size of the newest signed header (`sync/chain/fetcher.rs`).

**Cost.** With 256 validators and tiny blocks, about 480 blocks are fetched ahead. That was not timed.

**Test.** `the_headers_of_blocks_that_wait_for_an_earlier_one_count_toward_their_memory`, in `crates/sync/tests/traps/blocks/mod.rs`, fails without the fix.
