# `go-on` ended too early before planned work, and outlasted a clock that was set back

Fixed. Found by a tester of the manual, and by a tester of the chain.

## How it showed

The operator gave the word while both nodes ran, as the manual says. One more block ended the word, so the chain stopped when the other node did. A clock step of minus 60 s did not end the word.

## Cause

Any answer ended the word. The gap in the wall clock was a saturating difference.

## Fix

Only the answer of a witness that has been away ends the word. The gap is an absolute difference.

## Cost

The word lasts for as long as the other node stays up and connected. The node warns of it meanwhile.

## Test

The tests of `operator.rs` in `crates/sync/tests/traps/votes/`.
