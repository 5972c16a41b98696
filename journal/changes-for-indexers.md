# A block's changes are found by comparing tries

**Problem.** An indexer could get the whole state by `export`, and nothing after that.

| option | against it |
|---|---|
| Decode the block | Under a root source there is none before Amsterdam, and an access list has only some fields. A heal has no blocks. A block may also set what was already so. |
| Read the store's reverts | They are kept by page, in a form that is the store's own. |
| **Compare the two held tries** | It reads each changed page twice. Subscribers share the result. |

Only the last was built, and its speed on a heavy chain has not been measured. A subscriber that falls out of the window is told of the gap.

It is checked against the differences in go-ethereum's tries, and by keeping a copy through random blocks with wipes, deletions and keys that share 62 digits.

## What is passed on

A root source's messages may quote the key in its URL, but wallets act on `nonce too low`. So a refusal is searched for known phrases, and the client gets our copy of the phrase.

With three nodes behind a round robin, `eth_blockNumber` and then a read at that block failed 67 times in 2,330 with version 0.1.0. Waiting for the block left 1 in 2,504,
which said that the node was catching up. A node says so while it links its source's new head, so reads now wait through that too.
After that 1 in 2,095 failed, at a block that the second node did not hold though it had the next two. Waiting cannot cure a skipped block.
