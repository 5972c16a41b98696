# A majority that announced only the newest root stopped a join

Fixed.

## How it showed

With roots a second apart and peers 400 ms away, a join stopped in the middle of a large storage tree, although one honest peer
held every root.

## Cause

The tree had to be confirmed at a new pivot, by a pass that looks only at debts. Each move of the pivot cut that pass short. Only
passes over everything were counted as lost, so the votes that a pivot needs in order to stay were never halved.

## Fix

Every pass that is cut short counts.

That is not enough if the honest peer is a root or two behind: the majority leaves each root before it has one honest vote. So
once a pass has been lost, a young pivot also stays while some peer with a fresh root is about to get it.

## Cost

After a lost pass, one peer can keep a pivot that all others have dropped: for as long as its own root is fresh, or, if it speaks
only snap/1 and says nothing, for as long as the pivot is young. Honest peers hold a young root anyway.

## Test

`a_majority_that_announces_only_the_newest_root_cannot_keep_a_giant_tree_unconfirmed_for_ever` and
`a_majority_cannot_keep_the_pivot_ahead_of_an_honest_peer_that_is_two_roots_behind`, in `crates/sync/tests/traps/live_chain/`.
