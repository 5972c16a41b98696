# A crowd that restarted without its server never finished

Fixed. It was found while [the same crowd without a restart](crowd-is-stranded.md) was being fixed.

## How it showed

Four far joiners lose their server as soon as each leaf is on one of their disks, and are killed five seconds later. After their start they waited for a server for ever.

## Cause

Only leaves were saved. A joiner also needs four things to pass a range on, and all were only in memory:

1. its pivot, whose header nobody announces any more;
2. the trie nodes beside its ranges;
3. its tree as it was at the pivots that it has left, since no server may have sent the nodes of the newest;
4. the blocks since those pivots, for the ranges that it gets there.

## Fix

Each checkpoint appends the first, second and fourth to a *proof log*. The undo log, which kept held roots over a restart, now keeps the third too.
A restarted joiner that has fellows and no server [goes back to that pivot](../../../docs/design/crowds.md#after-a-restart), and is then stranded like any other. No message is new.

These are the crowds that finished, of seeds 1 to 30. Each was run in three ways: all four restart, two do, and all do on a halted chain.

| | of 90 |
|---|--:|
| killed, five seconds after the server | 90 |
| the same, on a chain that wipes storage | 90 |
| a power cut in place of the kill | 90 |
| killed in the same instant as the server | 87 |

The three are [one seed](crowd-killed-with-its-server.md). Ranges that came after the last checkpoint outlast a kill, and their proofs do not.

Four real joiners, killed three seconds after their server on a halted chain, were whole about 20 s later. They answered reads once that server, their only bootnode, was back. Without the fix they fetched nothing.

## What failed on the way

- *Fetching no blocks until the pivot is back.* One of ten crowds finished at a root whose next block had left every window meanwhile.
- *Syncing nothing, as the undo log does for held roots.* Only one of twelve crowds finished after a power cut.
- *Syncing only when there were new proofs.* Five of 90 stuck. A write of blocks is durable by itself, so no checkpoint followed it, and its undo record was lost.
- *One pair of files for everything.* A tester of the fix made blocks of 400 kB, which pushed out the nodes of a large tree that no block changed. Nodes now have files of their own (`blocks_make_way_for_later_ones_and_cost_no_nodes`).

## Not chosen

- *Rebuilding the nodes from outlines.* That needs no file, but all holders must be peers of one node and at one block, and one liar fails each attempt.
- *Saving the earlier trees as trie nodes.* That is several kilobytes for each change in a block, where an undo record has about the change's size.
- *Going back to the pivot at every start.* A join that has a server would lose a pass for nothing.

## Cost

While a joiner has fellows, each write has an undo record, and each checkpoint syncs the proof log, the undo log and the folder. The proof log takes up to 32 MiB of the folder's slack.
A lone joiner writes none of this.

## Tests

`a_crowd_finishes_without_its_server_after_a_restart`, which was a known issue, and `so_it_does_if_the_chain_has_halted_with_that_server`, in `testing/simulator/src/many/tests/dead_server.rs`.
