# Ordinary tools: what a block must have, and a WebSocket of our own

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
