# Each head is linked to a block of the node's own

## The problem

A node without a floor took any head whose transactions had its chain id, so [another chain with that id](bugs/ethereum/same-id-gives-the-head.md) got through. A node with a floor walked down any head, [however far](bugs/ethereum/longer-chain-stops-a-floor.md), and did nothing else meanwhile.

## Options

| option | result |
|---|---|
| Ask the source for our head by number | Another backend may answer. Only an answer that has the new head's hash says anything of that head. |
| Read an old hash by `eth_call` at the head (EIP-2935) | It reaches 8,191 blocks, and only since Prague. A second step needs an old state, which most sources lack. It was [added later](#one-call-in-place-of-the-walk), as a shortcut. |
| Always walk to block 0 | That is 20 million calls on mainnet. |
| **Walk until a block of the node's own** | Chosen. A floor already needed that walk, so all nodes now have one rule. |

A walk that passes all blocks of the node has found either another chain or a deep reorg. A node that has just joined knows two blocks, and must follow a reorg of three. So block 0 decides if the file names it and it is within 4,096 blocks.
Otherwise the head is refused if the node's blocks span 128 numbers, which is more than Ethereum ever leaves unfinalized in normal times, or begin at block 0.

A long walk makes way for a poll after eight rounds. If the poll gives another head, the walk is put aside, and a later walk that reaches its head goes on at its lowest block. The longest such run is saved, so a restart goes on there too.

A tester found three holes in the first version. Reads waited anew for each head of a standby that was on a much longer chain, since a new head of ours dropped its walk; such a source now counts as suspect, and the walk is kept.
A standby at a head from the future took the node there at each poll; such a head is now ignored while another source is well. And a source that gives old blocks only by hash was asked for 16 in each round; a long walk now asks for twice what the last round gave.

The first version also let a walk skip an earlier one without taking over what that had shown of the chain. So the second walk down an idle chain of another id missed its only transaction. A test of real processes that failed once showed it.

## One call in place of the walk

The walk made [a return slow](bugs/ethereum/return-fetches-every-header.md), and it was a wrong guess that a call reaches only 8,191 blocks. go-ethereum checks the range of `BLOCKHASH` against a call's overridden block number, and then looks the hash up by parent hashes from the real block.
So a call at the head, renumbered to just after an old block, gives that block's hash at any depth. The node asks for at most 65,536 blocks, since go-ethereum reads each header on the way. No other client was tried.

The node asks first without an override, which reads the record of EIP-2935, and then with one. It takes only its own hash for an answer, and otherwise walks on. So a client that looks hashes up in another way costs time, and refuses no head.

The answer is the source's word. That is enough against a backend of another chain, which cannot know our hash, and a source that lies could name any head anyway. A floor must hold against such a source too, so a node with a floor still walks.
After such a link the node knows few hashes. It keeps the old block as one of its own until it has 128 again, or a chain with the same id would pass for a reorg.

## What is left

- A source that lacks the headers between its head and the node's blocks is still believed for a head with the right chain id, once it has denied one header 40 times in a row in each of two walks. The first version waited a root interval for each, which kept a node from a pruned source for minutes. To refuse would strand every node that was away from a pruned source.
- A joining node has no block to compare, [unless block 0 is near](bugs/ethereum/same-id-gives-the-head.md#a-first-join).
- A chain that shares a block with the node is a branch.

A floor refuses the first and the last.
