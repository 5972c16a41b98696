# A stranger made a node with an old disk vote, and ended `go-on`

Fixed. Found by a tester of hostile peers.

## How it showed

A mock peer said that it held roots, and refused every request. A node with an old disk then confirmed a second block. The same peer ended the operator's word by one refusal.

## Cause

Any peer whose first `Holding` named a root was a witness.

## Fix

[Only a hash is an answer](../../only-a-hash-is-an-answer.md), and only from a named peer.

## Cost

A node whose named peers are all down confirms nothing, whatever other peers it has.

## Test

`a_peer_that_is_not_named_allows_no_vote_whatever_it_holds_and_answers` and `a_peer_that_is_not_named_cannot_end_the_operators_word` in `crates/sync/tests/traps/votes/`.
