# In some states every honest peer was rested after each answer

Fixed.

## How it showed

A state of 3 MB whose storage trees all had the key `ff..ff` was not joined in 90 s. A heal of small trees with very deep keys
took over 90 s in place of one.

## Cause

A server ended its answer at that key, although the tree was whole. And it ends an answer to a heal after 4,096 lookups. A short
answer counts as a failure, and the next request was as large again.

## Fix

A whole tree does not end an answer. After a short answer to a heal, that peer is asked for a quarter more than it sent, and each
whole answer adds a quarter.

## Cost

A peer that answers a heal with little on purpose gets small requests, and is no longer rested.

## Test

`a_whole_tree_that_has_the_last_of_all_keys_does_not_end_the_answer` in `crates/serve/tests/serving/ranges.rs`, and
`a_peer_whose_answers_to_a_heal_are_always_short_is_asked_for_less_and_not_rested` in `crates/sync/tests/traps/peers.rs`.
