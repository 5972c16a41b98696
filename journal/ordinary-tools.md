# Ordinary tools: what a block must have, and a WebSocket of our own

**Status: stands.**

**Problem.** `cast block`, anvil, Hardhat and Go's `ethclient` all failed on our block JSON, which had
eleven fields. The first round's tests used viem and ethers, which accept any object as a block, so nothing
noticed. A client with a typed header refuses one that lacks a single field. The four now run in `make interop`.

**What forks ask besides the block.** We guessed that padding the header would be all, and for a call it
was. A transaction through the fork failed. A proxy that logged every refused call showed why: anvil asks the
upstream node for the receipt of a transaction that it has not mined yet, and passes an error on to its user.
So that call now gets `null`, as an unindexed transaction does from geth. The same log showed Foundry trying
`eth_getAccountInfo` before it falls back to three calls. Our first guess at the culprit, `eth_feeHistory`, was
wrong, but wallets ask for it and it stayed.

**The real header, under a root source.** Three places to keep it:

| | after a restart | source down | in a backup |
|---|---|---|---|
| pass each call on to the source | yes | fails | no |
| a cache beside the store | no | yes | no |
| inside the trusted header, which the store already keeps with each root | yes | yes | yes |

We took the third, and keep the source's JSON rather than parse it. A hard fork that adds a field then needs no
release, and Go's `Header.Hash()` of our answer equals the chain's, which is the test.

Whole transactions are not kept: 128 mainnet blocks of them would be most of a node's memory. An empty list would
be a wrong answer, and `ethclient` rightly refuses one that contradicts the header. An error stops Hardhat, which asks
for them before it forks. So that one call is passed on to the source.

**WebSocket.** jsonrpsee, which answers our POSTs, has a WebSocket server. From reading it (0.26), it starts a task
for each message and never stops reading, so a client that sends calls and reads nothing makes the node hold answers
without bound. Ours is a loop over axum's socket that reads the next message only when the last answer is out, and
hands each to the same service as a POST. The price is that one connection's calls do not overlap.

A subscription looks for a new head every 50 ms, through the same gate as a read. An event from the engine would be
prompter, but would be a second opinion on whether the node is synced.

One run under load, with a throwaway Go client on a shared 32-core Xeon at a load of 86: a node that followed a root a second
had 250 subscribers, 16 readers, and 50 connections that sent batches of 1,000 blocks and read nothing. It was stopped for 14 s
in the middle of the minute. The subscribers got 14,967 heads, with none missing, repeated or out of order. 362,247 reads were answered, and
219 refused while it caught up. Its peak memory went from 126 to 333 MB; the unread answers are held to 128 MiB by the listener.

**https** is rustls with ring, which the node already links, and the system's trusted roots. The first test used
Go's built-in test certificate and failed: it is an authority's, and rustls refuses such a one from a server.

## What null means

The cases of ethereum/execution-apis for our methods were run against a node that followed go-ethereum on their chain: 30 of 57 passed.

| the failures | cases | now |
|---|--:|---|
| a transaction or a receipt was `null` | 14 | passed on to the root source |
| an old, the safe or the finalized block was an error | 9 | passed on to the root source |
| an unknown hash was an error, on which ethers throws | 2 | `null` |
| a balance or fees at a block that is not held | 2 | still an error |

The `null` above was right for a fork and wrong for a wallet, to which it says that a transaction was never mined. Without a root
source there are no transactions, so it stays. We had meant to leave old blocks an error. But a receipt names its block by hash,
and `null` for that hash would have contradicted the receipt, so those are passed on too. State is not: the node is there to
give answers that it has verified.

A filter is a number and a hash, so there is no timer to expire it, only a bound. Dropping the filter that was polled longest ago
would let two batches from one client remove everyone's, so the client that has the most loses one, as with connections.

## An idle WebSocket kept its largest answer

tungstenite copies each message into a buffer that never shrinks. 150 idle connections that had each read one answer of 15.7 MB
held 2,372 MiB under `--memory 256MiB`.

| option | |
|---|---|
| count the buffer, and close connections when the budget is passed | eight honest idle clients would fill it |
| send in fragments | bounded, but changes what clients see |
| soketto, which writes from the caller's memory | from reading it, a pong between two fragments of a message ends the connection |
| write the frame's header and the answer straight to the socket | chosen; tungstenite still does all the reading |

The same 150 now leave the node at 84 MiB, from 37, and all stay open. Only that option was built. The budget for bodies was a fixed
128 MiB, and now follows `--memory`, as does the largest message.

That left answers which were still being built: 32 such batches at once took the same node to 671 MiB. Now each call's result counts
against the budget as soon as it exists, and a batch whose connection has been closed is not run further. We expected that to be all. But the like
test in `tests/cli/websockets.rs` still peaked at 187 to 237 MiB in 40 runs, probably since the allocator keeps what closed batches have freed for a moment. With
turns in proportion to the budget too, 16 in place of 64, it is 137 to 188 in 30 runs. The price is that only 2 of the 32 are answered under that `--memory`.
