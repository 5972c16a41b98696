# A wiped witness joined from a lagging node, and vouched for it

Fixed, by [the last of three attempts](#the-witness-says-it). Found by a tester of the chain, who attacked [the new rule for votes](../../only-a-hash-is-an-answer.md).

## How it showed

One of three nodes was paused while the others went on. One of those went down, and the other lost its state and joined from the first. The first node then confirmed a second block.

## Cause

The new rule dropped a guard of release 0.4.0, on the wrong guess that it bought no safety: a peer that was first seen empty counted only once all named peers had a root.

## The first fix

A witness that says that it is joining, or answers that it is empty, counts only if all witnesses agree. That ends when another witness or the operator vouches for the node.

## Cost

After a restart of the network, a witness without a state allows the first block only together with all other witnesses.

The node knew this only for one connection, as in release 0.4.0.

## A stall that the fix caused

In a new network of three, two nodes join at once, and each sees the other joining. Each asked its witnesses only once a second. If the first node stopped within that second, neither could vote.
An old reproducer met that in 3 of 7 runs. A node that nobody has vouched for now asks at once about each new block of its own, and the reproducer passed 18 of 18 times.
The window of one round trip remains. `a_node_that_nobody_has_vouched_for_asks_about_its_next_block_at_once` fails without that.

## The fix was incomplete

A second tester got the second block confirmed all the same: in 4 of 10 starts with `--plain-snap`, which sends no greeting, and in 3 of 38 after a restart of the network, where an empty node answered as if it had a chain and could overtake its greeting. Release 0.4.0 refused in all.

The node now goes by a witness's first `Holding`, which every release sends before it can have joined. If that shows no state, the witness is asked at once. It is its own source only if it then names a chain while it still offers no state, as a node in a heal does.
An empty node under a restart file says that it is empty. The tester's three forms then showed nothing in two runs each, and the heal of a returning peer still counts.

A test of this release had asserted the fault: that such a witness counts while another is down. It now has one witness.

## What a third tester found

The causes come from reading.

| case | second fix | 0.4.0 | cause, and the next thing to try |
|---|--:|--:|---|
| A peer joins while the third node vouches, and that node stops just after. No vote. | 3 of 12 | 0 of 18 | An empty answer makes a witness a copy even while another vouches. It should not. |
| A peer of 0.4.0 heals, the third node stops, and this node restarts. No vote. | 2 of 2 | 0 of 2 | Only a peer with `lark/4` can show that it is in a heal. 0.4.0 counted a first `Holding` that names blocks. |
| Two nodes heal, and the third stops. One cannot vote. | 3 of 5 | 3 of 6 | A node that is behind asks nobody, so the first answer comes after the heal. It should ask then too. |
| A wiped peer with `--plain-snap` joins from a stale replica, and passes for a healer. **A second block is confirmed.** | 2 of 2 | 2 of 2 | The same, and the peer announces its state late. |

All four come from guessing a fact that the witness knows: whether it has begun from an empty disk, and who has vouched for it since. It should record that, and say it in its answer.

## The witness says it

[Each store now has a name](../../a-witness-names-its-store.md), which its node gives with every answer, and the guessing is gone. That entry has the cost and what is left.
Reading showed three more ways to the same loss, which the fix also closes: the wiped node could itself vote on the stale node's word, it could run `init` again, or it could be restored from a backup.
On real nodes, both the stale node and the other made a second block in each of those cases before the fix, and neither does now.

The scripts of the second and third testers show nothing in any of their eight forms, and their controls pass.
The tests are in `origins.rs` in `crates/sync/tests/traps/votes/`, and the last in `released.rs` beside it.

## That fix dropped a guard

A second reader of the changed tests saw that a node without a record of a witness believed that witness, even if it had just seen it empty. Every node lacks records at its first start after the upgrade.
So a wiped peer that a stale replica had vouched for counted, which the earlier code refused while the connection lasted. This was shown in a test of the engine, and not on real nodes.

Such a witness now counts by itself only once the node could vote beside it. `an_unrecorded_witness_that_was_seen_empty_counts_only_once_another_has_vouched_for_this_node` fails without that.
