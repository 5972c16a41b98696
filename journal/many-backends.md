# A root source is many machines

Overturned: for heads, tags and forks by [Following heads by three rules](following-heads.md), and for all else by [Proving a root source's answers](proved-answers.md).

A provider's URL deals its calls out to backends, of which some are late, on an abandoned branch, or still making a block's receipts.
The node took it for one machine: it checked the source by some calls, and believed the others. Testers with two go-ethereum nodes behind a proxy got wrong heads, logs, blocks and receipts that way.

## Heads

| option | why not |
|---|---|
| Follow any head that contradicts ours, as before | 221 of 229 reads were wrong after a failover. |
| Remember the abandoned blocks, and pass those over | The memory ends with the process, and a late backend may name an abandoned block that the node never saw. |
| Follow only a higher head | After a reorganisation to a shorter branch, the abandoned head is the higher one. |
| **Follow only a newer head: dated later, or higher within one second** | Chosen. The store's own header has all that this needs, so it holds over a restart. |

Two cases remain. An unseen branch of the same second is followed, since nothing says that it is the older. An unseen branch that is dated earlier is what a late backend shows, but also a test chain that dates its blocks ahead.
A source that has left our head still has it by hash and not by number, and a late one has never had it. Other backends may answer those two calls, so every poll must find so for 0.8 root intervals.

Since then, other backends are [asked before a branch is left](bugs/ethereum/unseen-orphan-is-followed.md).

## Answers

`SourceClient::ask` takes a judge, which compares the answer with our headers, and asks up to three times. Whether a block is ours goes by parent hashes, for 128 blocks.

The hard answer is one that names no block, such as a search whose last blocks have no match. None of the rejected options was built or measured.

| option | why not |
|---|---|
| Check the source before and after, as before | Other backends answer those calls: 32 to 37 of 200 searches were short. It stays for sources that take no batches, since it catches a failover at any depth. |
| Send the checks and the call as one batch | Some proxies split a batch, and some providers refuse one. It was [added later](#a-probe-in-the-same-batch), beside the witness. |
| Ask for the last block by its hash | That mends a backend that is one block late, and no other. |
| Ask by hash for each block whose bloom allows a match | Mainnet's blooms allow much, so that is thousands of calls for a wide range. |
| **Widen the filter to one log of the range's last block, and require that log** | Chosen. It takes two more calls at most, and the answer itself shows that its backend has our chain to the end. |
| Compare a block's receipts with its `receiptsRoot` | It is the stronger proof, but needs each chain's encoding of receipts. A mismatch could not be told from a chain that has another, and logs alone do not give the root. |

So a block's logs must account for every bit of its bloom, with no gap in their numbers, and its receipts for every transaction that it lists. That catches a backend that lacks the block. It does not catch one that lies, or that has a hole in the middle of a range.

Only a probe covers: a block by number that is over 128 from ours, a denial of what is older than the known headers, a range whose last 128 blocks have no log at all, and the tips in a history of fees.

## A probe in the same batch

The checks before and after a call went to other backends, so one that was far behind could deny an old transaction. They also made a receipt cost three round trips.
Now one JSON-RPC batch asks for our newest block and then the question. A balancer that works on HTTP gives both to one backend.

| option | why not |
|---|---|
| Probe by hash | A backend has by hash the blocks that it has left, and those that it has not chosen yet. |
| Add `eth_chainId`, and a second probe after the question | Providers count each call of a batch, and five in one trip is three times the old rate. The hash shows the chain. A backend that leaves our block after the probe has gone ahead, and not back. |
| Put many of a client's calls behind one probe | The same burst undid [an earlier fix](bugs/ethereum/batch-of-receipts-times-out.md). |
| Go without the probe whenever a batch fails | One HTTP 502 would then let a denial through. |

Sources refuse batches with one error, an error for each call, HTTP 4xx or 5xx, or a closed connection. So any three failures in a row count, other than a timeout or a rate limit, if a single call then succeeds.
A source that has once answered a batch must fail them for a minute, and its calls are errors meanwhile. A balancer may split batches unseen, so every check of an answer's content stays, and [more have been added](bugs/ethereum/late-backend-denies-a-transaction.md).
