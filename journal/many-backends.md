# A root source is many machines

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

On a chain with several blocks a second, a late backend's block that is as high as ours, of the same second and never seen before is still followed, until the chain's next block.
