# One rule for when a node that is behind heals

## The problem

`Follower::must_heal` ended in nine alternatives and then asked `Overtaking`, which had six fields of its own. Each had come with a bug. Two bugs stayed open: a false heal made a node stale, and a brief
server prolonged a jam. And a node that was behind asked for every slot, whether or not it was being served. In `heal-storm` that doubled everyone's peers just when the processor was full.

## What was chosen

A heal cannot be quicker than blocks from a peer that sends the blocks. So the only question is whether to turn to the *other* peers, and one account of lost time answers it
([the rule](../docs/design/following.md#a-node-that-is-behind)). Three sticky flags went, because a heal does not pay the account back. The guess at a jam went, because in a jam every peer with a later root sends blocks.

`NeedPeers` is no longer raised while the node is catching up. `larkspur-lab simulate heal-storm.toml --shrink 0.1 --shared-cores 3.5`, with nothing else changed:

| | before | after |
|---|--:|--:|
| peers of the median node, while 36 heal | 58 | 34 |
| from the end of the cut until synced: median, last | 89 s, 91 s | 26 s, 31 s |
| a join meanwhile | 37 s | 7.2 s |
| root made until applied, 99% | 4.2 s | 2.6 s |

Before, the first pass outlasted the window and was lost, and so was the second.

## Copies of a heal's requests

When many heal at once, all servers are slow. In a trace one request was sent 13 times, since each late round doubles the copies. A heal's second round now lasts three times as long.
The network of `known_issue_nodes_that_all_heal_at_once…`, as a scenario with three seeds, was then back in 56, 60 and 61 s, against 66, 64 and 68. With that and the changes of the same hour, which were chunks and peer pools, the `heal-storm` above was back in 23 s.

That test asks for 30 s, and still fails. Its 18 nodes share 0.12 of a core. In the first seven seconds half of that goes to the network's threads, mostly for handshakes as the cut nodes reconnect. A pass has 14 s before its pivot is lost, and gets through little more than the accounts.

Real processes ran `heal-storm` once, on 32 cores that other work kept full (a load of about 600). The cut nodes were back after 39 to 45 s, and a join took up to 40 s. The others fell up to eight roots behind, and none of their logs shows a heal.

Three runs at once on a quiet machine, each on nine cores, had the last cut node back after 29.6, 28.9 and 31.1 s. The others fell 4, 3 and 4 roots behind, and the joins took 15, 25 and 26 s.

In that test's network, replies take four seconds and more, and requests are still sent again meanwhile. Letting a heal's request take as long as most peers' replies do had the last node back in 46 s, where a build of half an hour before took 56.
That is one condition in `Dispatch::begin`. It was not committed, since it was not tried against the gangs.

## A heal that stalls

A heal that has written keeps blocks out until they reach its pivot. That doubled the lag of a node on late blocks.

| option | |
|---|---|
| Heals of at most three roots, as before. | From five roots behind there is no room for one. |
| Keep the leaves in memory until the accounts are done. | Not built. The peer can stop at the storage just as well. |
| Take the heal back by opening the store again, as for a validator's block. | Not built. The node loses its held roots and its permission to answer, which is the harm that was to be avoided. |
| **Heal back to the held root, from the store itself.** | 70 lines, from the verifier's own parts. It needs no new state on the disk. |

## What failed

- *A fixed time after which an offered block counts as withheld.* Under turns, a block could take longer than that in an honest jam. The nodes then healed from each other, and were 12 roots behind where 3 are allowed.
  The time now grows with the waits that have been seen.
- *Counting any credible peer with old blocks.* The gang `block-trickle` then held a restarted node for 35.2 s, where 29.9 are allowed. Giving old blocks the long patience only if a third of the peers have them changed nothing.
  A majority worked until the peer pools came: the node then dropped honest peers as soon as it asked for no more. So peers are not counted at all. Far behind, blocks must simply be quick.
- *Healing without a pause.* In seed 1000040002322 each heal is too large to keep the last root readable. The node healed 192 times and was never seen synced at three roots in a row. It had passed before, in 221 s, probably thanks to its waits.
  Such a node now pauses for as long as its root is fresh. A pause after three such heals in a row was too rare, since only most of them are. It goes by their share of the time.

## What remains

A peer that serves a heal just often enough never to stall it can keep blocks out until they reach its pivot, as before. A heal that is slow and honest looks the same. It [no longer makes a synced node stale](bugs/following/slow-heal-makes-a-node-stale.md).
Whether our own link is full is judged from replies to ordinary requests, against the best rate that the node has seen.
