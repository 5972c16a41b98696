# Only a hash is an answer

## The problem

[No answer, no vote](no-answer-no-vote.md) asked each witness for the new block's header, and took an empty reply for "my chain ends at the parent". The witness was spared the parent's header if it had announced a high enough number.
Who was a witness depended on what a peer said first, on who had brought news, and on how many named peers had roots. Testers lost confirmed blocks in six ways, and stopped a healthy network in five.
All had one cause: the node inferred from numbers and silence what the peer could simply have been asked.

## The rule

A witness is a named peer. It is asked where its chain ends, and answers with a hash, with the name of its restart file, with "empty", or with "I cannot say". [The promises](../docs/design/promises.md#a-node-catches-up-before-it-votes) have the whole rule.

| question | options | chosen, and why |
|---|---|---|
| How is it asked? | Always ask for the parent's header too; a new message | A new message, `GetTip` in `lark/4`. A header cannot say "I have halted", "I have the same restart file" or "I know of something higher that I cannot verify". Released peers get the two requests for headers. |
| Who answers it? | The engine, as gossip; the server's threads, as a request | The server. Gossip counts against a peer's allowance for unasked bytes, which a quick validator could exhaust. The engine publishes its tip at each step, before it hands out a write. |
| What binds an answer to a submission? | A serial number of submissions; the id of the request | The id. Ids come from one counter that outlasts the store's openings. A submission notes the next id when its turn comes, and earlier ids do not count. |
| Whose unverifiable headers bar a vote? | Any peer's; a witness's | A witness's. Anybody can make up such a header, and could otherwise halt a network. |
| For how long does a node that names nobody need its remembered peers? | For the whole run; until one has vouched | Until one has vouched. The answer shows that the disk is no old copy, and the node then stands as if it had never stopped. Otherwise a visitor that has left would stop the chain at any time. |
| May `block` sign beside a witness that does not vouch? | Yes, as before; no | No. A signature cannot be taken back, and `voting` could not be true. So the witnesses are also asked between blocks. |
| When does the operator's word end? | At any witness's answer; when a witness has come back | When one has come back. The manual has the operator give the word before the other node is stopped. |

A node that is about to confirm a block names that block as its tip. So two nodes that are handed rival blocks at one moment do not vouch for each other. A third node can still vouch for both, since agreement is not the node's job.

## What it costs

- A node that names only one bootnode confirms nothing while that bootnode is down. It used to count any peer with a root.
- A node that names nobody, and whose remembered peers are gone, needs `go-on` after each start until its `peers.txt` is deleted.
- A named peer that has a wrong network file, and a longer chain under it, stops the votes of those who name it until it is stopped or the operator gives the word.
- Each node that has a state sends each connected witness one request every 5 s.
- A witness of 0.1.0 or 0.2.0 sends a header only with its block. One that has healed or joined to the parent cannot vouch until it gets the next block.

## What is left

- A witness of an earlier release cannot say that it knows of a header that it cannot verify, and vouches for block 1 by its announcements alone.
- A node is remembered only if discovery has its record, and the record says that it holds a state. A disk from before that has no `peers.txt`, and neither has a backup of release 0.4.0.
- [Any peer that shows the block's own header](bugs/blocks/one-header-vouches-for-a-draft.md) still lets the node confirm it. That peer could also bring the block, which the node would follow.

## Wrong guesses

- The outside check's nodes with a deaf peer seemed to need no change. But `block` now refuses beside a peer that never gets the node's blocks, so those stories give the operator's word first.
- One tester's case seemed to show a remembered peer being ignored. Its old disk was copied within two seconds of the follower's join, and had no `peers.txt`.
