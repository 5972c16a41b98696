# A root source that lagged took the node back

Fixed. Its rule that any contradicting head is followed is [overturned](late-backend-brings-back-a-branch.md).

## How it showed

A node was synced at block 4. Its source then named block 2 as the latest, as one backend of a load balancer does. The node went back, and answered at block 2.
A head that was above the node's root was forgotten in the same way, and the pivot with it.

## Cause

Any fresh head below the base counted as a contradiction, also the base's own ancestor.

## Fix

A head below the last one is passed on to the engine only if it is on another branch: it contradicts a header that the source gave before, or is dated later than the last.
Otherwise the log says that the source is behind, and only roots up to that head are read. The engine keeps its headers and its pivot.

After a restart the node has only its base to compare with. The floor is then lowered by a head that is dated later than the base, or that has the parent's number and another hash.
A header from the future holds nothing back, since no real one would ever be dated later.

Asking the source whether it still has the higher block would tell a rewound chain from one lagging client. But behind a load balancer that call can reach the other backend.

## Cost

While the source is behind the node's root, reads are refused, where they were answered at the earlier block. A chain that is rewound is followed from its first new block.
A node that starts on a longer, abandoned branch may have to wait for the first block that is dated after its own.

## Test

`a_source_that_lags_never_takes_the_node_back` and `a_source_that_lags_costs_neither_the_head_nor_reads_of_a_root_that_it_has` in `crates/node/tests/cli/source_faults/`, and
`a_node_that_restarts_beside_a_source_that_lags_keeps_its_state` in `crates/sync/tests/traps/root_source.rs`.

In `a_node_that_restarts_on_a_longer_abandoned_branch_answers_nothing_until_it_has_left_it` the new branch's head is now dated later. Before, nothing told it from an ancestor.
`TestWeFollowGethAcrossReorganisations` wanted the node to go back with a go-ethereum that was rewound. It now wants reads refused then, and the same answers after the next block.
