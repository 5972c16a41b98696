# Proposals

**Status: stands.** [The guide](../docs/running/library.md) says how to use them.

## The problem

A trial of 0.3.0 tried to build a ledger's own node on Larkspur, and could not. A prepared block could not be read or built on. No RPC call gave the root of a list of changes.
`Node::start` made the host's panics abort the process. The header had no room for the hash of a consensus block.

## What a proposal is

| option | | |
|---|---|---|
| write it to the store, and take it back if it loses | not built | It changes recovery and the rule that a node never goes back, and two rivals cannot both be open. |
| keep a `View` and the merged changes since | not built | A store is repaired or reopened only when no view is left, and keeps all history since its oldest view. One forgotten proposal would stop a repair. Merging also copies every lower block into each new proposal. |
| **a stack of shared blocks over a root, which each read looks up again** | built | A read costs a search of the held roots and of each block. A proposal can expire, and says so. |

A new proposal leaves out the blocks below it whose roots the store now holds. Without that, a host that always builds on its last proposal would keep every block.

## Where the root comes from

The store plans writes only against its newest state, and only on the writer's thread. A proposal that descends from the head goes there, behind all of the engine's writes.

For a proposal on an earlier root we considered a block that undoes the difference to the head. Its cost grows with the distance, up to a whole heal, and it would hold up the writer. It was not built.
`View::root_after` reads the old trie along the changed keys instead, on the caller's thread. It also serves when the writer is busy for over a second, and for a block too large for one plan. It has not been timed.

## Not planning twice

The store keeps the plan of the last block that was proposed on the head, with that block's bytes. `apply` uses the plan if the bytes are equal and nothing has been written since.
So a commit is a plain submission, and the engine knows nothing of proposals. The same block from a peer or from `larkspur submit` gets the plan too.
One plan may take a tenth of the memory, so only one is kept. A proposal that was made on another proposal is planned again at its commit.

By itself the kept plan takes a commit of 200 changes from 7.7 to 3.8 ms. With 20,000 changes on ten million leaves it goes from 90 to 40 ms. [All figures](results-before-0.4.0.md#proposing-and-committing), with the method.

## The RPC

| a block of 20,000 changes on 100,000 leaves | library, ms | RPC, ms |
|---|--:|--:|
| as a JSON list | 92, 84, 95 | 162, 147, 159 |
| encoded, in hex | 45, 45, 42 | 59, 54, 60 |

We expected that JSON would miss the aim of twice the library's time. It meets the aim, but only because the library's own list is slow, with a read for each account. For the proposal alone the ratio is 1.85 to 1.98.

A submitted block needs no password, since it carries signatures. A proposal carries none, and takes memory and the writer's time. A check for loopback would admit every stranger behind a local proxy, so proposing takes the operator's token.

`larkspur block` still opens the node's folder, for the rules on votes and to fill in the fields that a change leaves out. The node then gives the root, and confirms that the block is its next.
A node of 0.3.0, or one whose port the command cannot reach, is still checked through its folder alone.

## The ledger's 32 bytes

A new header field would make released nodes refuse every header. A slot of a reserved account changes no format, and `eth_getProof` proves it. It costs one account and one slot in each block.
Anyone can send money to that account, so `set_commitment` merges with such a change. Refusing it as an account that is listed twice would let one transaction stop the chain.

## Panics

A panic hook is the whole process's, and cannot tell the node's threads from the host's. So only `larkspur run` installs it. In a host, the node's own long-lived threads abort the process when they unwind.
A panic in a task of the network or of HTTP ends only that task there. If the node needed the task, it falls behind and says `syncing`.

## Left out

A host hands in a header only together with its block. A header alone could pass for one that was heard from a peer, which is what lets a node vote, and a peer that can serve a root announces that root anyway.
