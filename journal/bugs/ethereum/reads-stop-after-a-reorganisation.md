# After a reorganisation, reads stopped although the node held the common ancestor

Fixed for a node in a heal. Open for a chain without access lists. It was known from [the design](../../going-back.md).

## How it showed

In both cases a reorganisation stopped all reads until the node had healed to the new branch. It said `syncing`, and gave no wrong answer.

## Cause

The store went back only if that spared it a heal.

## Fix

On a chain with lists it also goes back from a heal if the ancestor is fresh, since reads then go on there (`sync/src/phase/syncer/rewind.rs`). The same write undoes what the heal had written, and reports the debts that this closes.

## Cost

What the heal had fetched may be fetched again. That is at most the changes of the roots that are fresh.

## Tried without lists, and undone

The same rule worked there. With silent peers, reads were at the ancestor within three turns of the test, and the random test of reorganisations passed for 120 seeds without lists and 60 with them.

But to go back drops the abandoned state, and without lists only a peer can bring that again. A node whose chain came back to that root used to go on at once. In `an_abandoned_block_with_a_root_of_its_own_is_not_read_by_its_number`
it was instead still at the ancestor after two minutes. Three more tests, the simulator's promise 3 and the outside check's `forward` would also have had to allow the step back.

## What is left

A node that does not hold the ancestor answers nothing until it has healed, as P39 says. No fix is possible: its later roots are abandoned, and to read an earlier one would take `latest` back on the new branch too.
A heal also goes on if the source names the fork only some time after it has left the node's block.

## Tests

In `crates/sync/tests/traps/access_lists/`: `reads_go_back_to_the_common_ancestor_from_every_step_of_a_heal`, and `known_issue_reads_go_back_to_the_common_ancestor_on_a_chain_without_lists`.
`every_branch_is_reached_on_a_chain_without_lists` bounds the second: the heal always ends, and no read is wrong meanwhile.
