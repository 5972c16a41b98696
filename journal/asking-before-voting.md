# Asking before voting

Overturned in part by [no answer, no vote](no-answer-no-vote.md): a node with no witness confirms nothing, and `--go-on-from` is gone.

## The problem

[The verdict "caught up"](catching-up-before-voting.md) was about the past. It stood for the 10 to 30 s in which a cut link looks alive, and the node confirmed blocks meanwhile.
A node that had heard nobody wrote any block from before its start, and did not confirm it. Such *drafts* had a saved note, three rules of their own, and four open bugs.

## One rule

A block that no known header shows is written only after the witnesses have been asked for their header of that number. This is Raft's ReadIndex, with one witness for a quorum.

| the node | waits for | if nobody answers in 5 s |
|---|---|---|
| has caught up, and names a peer | the first answer | -32020 |
| is behind | all answers, but for peers that still owe one for another number | the date decides |
| has not heard | a witness, and then as above | -32020 |

## The request

| option | result |
|---|---|
| Ping | The network's threads answer it. It shows that the link is up, and not that the peer's last header has been sent. |
| A new message | Released nodes do not answer it, so a network in mid-upgrade would halt. |
| `GetBlocks`, for one block and no bytes | Chosen. A node of any version serves a block before it tells the validator that it is confirmed, so the answer has it. |

This version answers with the header alone, and also if it has healed past the block or has only heard of it. A released one sends a block of up to 64 KiB too, if it has one.

## Before the write, and not beside it

The first design overlapped the round trip with the write. But a written block is read as `finalized`, and is offered to peers after a restart. Every cut would then have left a draft, and to note that durably costs a sync for each block.
So the node asks first, and each confirmation takes one round trip to the nearest witness longer.
The request can wait behind a whole block, if the only witness is a released node on a thin link. The tester got -32020 once after 7 MB at 5 Mbit/s, and the same block then succeeded.

The same thought removed the drafts. The plan was to hide them from peers and to roll them back. But a node that has not heard answers no read and confirms nothing, so writing them had gained only the time to apply them.
`Unlinked`, `contested`, `may_confirm` and the note in the store are gone.

## What no rule in a node can tell

- **A node that is behind, when no peer has the header.** It is at block 2 and knows header 141. The real block 3 and a second one both have block 2 as parent, a quorum's signatures and a date before 141's. Only headers 4 to 140 tell them apart.
  A validator that waits for each confirmation sends header 4 only once block 3 is confirmed. So to refuse the second block is to refuse the real one, as [two tries](bugs/blocks/confirmed-before-hearing.md) showed.
- **Two groups of nodes that are cut off from each other.** Each has witnesses. A majority would need a list of members, and nodes have none.
  A node whose last witness has said goodbye is such a group, if that peer comes back out of reach.
- **A node whose named peers are all down.** Its folder is the same whether it is current or an old copy. The promise that a node takes the block after its own, and the promise that an old disk catches up first, ask for opposite answers. The second is kept.
- **A folder that is rolled back whole, with `--go-on-from` still set.** The node has the files and flags of the start at which the word was true. A flag that expired would need a time limit, and a snapshot can bring back the clock too.
- **A frozen container, to `block`.** It sees only the lock. A sign of life would cost each `block` up to a second, and would still not show a cut link. The node itself confirms nothing while it is frozen, and asks when it wakes.

To lose a block in any of these ways takes two signed blocks of one number, and [the signer refuses that](bugs/blocks/last-number-signed-again.md#one-rule-instead).
