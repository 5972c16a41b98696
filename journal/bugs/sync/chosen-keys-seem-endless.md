# Chosen keys made a joiner say that the state would not fit its disk

Fixed.

## How it showed

A node joined a state of a few megabytes whose slots shared dozens of nibbles. It warned that it needed 18.4 EB more, and its progress fell to 0.0%. The join ended all the same.

## Cause

The size of a tree is guessed from how close together its keys lie. What peers say of the whole state was used only while ranges were open, and the store had less than that.

## Fix

No more is said to be left than the whole state, by the median of the peers. go-ethereum's servers do not say its size, but their keys are hashes.

## Cost

Most of a node's peers together can make it say that too little is left, also at the end of a join.

## Test

`keys_that_lie_close_together_do_not_make_more_seem_left_than_the_whole_state` in `crates/sync/tests/traps/debts.rs`.
