# A witness names its store

## The problem

A node that loses its store forgets the blocks that it has confirmed or vouched for. If it joins again from a node that is behind, the two agree on an old block, and either can confirm a second block after that.
The asking node used to guess which witnesses had lost their stores, from the order of their first messages on each connection. [Three testers](bugs/blocks/wiped-witness-echoes.md) showed that the guess was wrong in both directions.

## The rule

Each store has a name: the time at which a node first ran on it. With its tip a node gives that name, says whether anybody has vouched for the store, and says whether it can vote now.
While a node can vote, it records the names of its connected witnesses' stores. [The promises](../docs/design/promises.md#a-witness-that-has-lost-its-store) have the whole rule.

The record is sound because a node that can vote has the network's chain. Whatever a witness had forgotten by then is in that chain.
Only answers count for this that were asked for after the witness came. An earlier answer can be from before a cut, and before the loss.

## Options

These were weighed by reading, against the testers' cases. Only the last was built.

| option | why not |
|---|---|
| The witness says only whether anybody has vouched for it | The stale node itself vouches for the wiped one, and then counts it. |
| Only a node that can vote may vouch for it | A stale replica can vote on the word of the stale node. It would vouch for the wiped node, as in the third tester's case. |
| All its witnesses must have answered | One dead bootnode in the network file would keep every new node from counting, for ever. A peer that names only the stale node would pass. |
| The witness lists who has vouched for it | A peer that names nobody, or none of the asker's witnesses, would never count. |
| The asker alone records the names of stores | It would count no witness that it has never met, such as the remembered peers of a bootnode, or a peer that the operator has just named. |
| The asker's record, and for a witness that is not in it, the witness's own | Chosen. |

The name is a time and not a random number, since the engine has no randomness of its own. It must differ from the same node's earlier names, and also [dates the store](bugs/blocks/new-node-beside-a-dead-bootnode.md).
The record lies beside the floor, so it is lost when the store is, and has the floor's protection.

A backup gets a new name, since it has forgotten blocks too. A store from `init` counts as new, since a start script may run `init` on any empty disk.
Nodes that have run `init` still begin a network together, because a witness at block 0 counts unless another store of it is recorded.

## What it costs

- With one of three nodes down, the other two confirm nothing if one of them has a new store or a backup. The operator must give the word. A node with a new store used to vote beside any one witness.
- A node that sees a peer join, and cannot vote at any time after that peer came, does not count that peer by itself. Release 0.4.0 did not either.
- The same holds for the first block after `network restart` from a backup. The node cannot tell whether it has already confirmed blocks under that file.
- A node saves its notes once at its first header, once when it is vouched for, and once for each new store of a witness.
- A node asks all its witnesses again whenever one connects. An answer has about 10 bytes more.

## What is left

- A folder that is copied back by other means than `larkspur backup` keeps its name. A backup of a folder on which only earlier releases have run passes as vouched for. A tester confirmed a second block on one.
- A witness of an earlier release says none of this. It is judged by its first `Holding` on each connection, as release 0.4.0 judged it. So a wiped node votes on the word of a stale one of that release, as the tester showed too.
- A peer that stopped at block 0 before anybody had vouched for it counts for a node that runs `init` again. Nothing tells it from a peer that is beginning the network.
- A node that has no record of a witness believes that witness's own record, which a stale replica can have earned it. It does not if it has seen that witness empty on the present connection.
- A joiner saves its record at its first header, beside its first writes. If it crashes with a complete state and without the record, it passes for a folder of an earlier release. It has a new name all the same.
