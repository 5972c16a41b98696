# Any peer could have a node dial third parties, and pass their addresses on

Fixed.

## How it showed

A peer dialled a node and sent it, unasked, a list with a made-up record. The node dialled the address in it. Thirty empty requests for records, of three bytes each, got thirty answers.
And a peer's own record was passed on to others, and saved for the next start, although it named an address where that peer had never been.

## Cause

[The exchange over TCP](forged-flood-hides-the-network.md) took every list that came, where discovery by UDP takes only answers to its own requests. Its one limit was the allowance for
unasked bytes, which is waived while a joiner has no other useful peer. The answer came from the peers that we save, and nothing compared their records with their connections.

## Fix

A list counts only as the first answer to a request of ours. From a request we take only its sender's own record, under the same rule as in a handshake of discovery.
A peer is answered once in 5 s, and its other requests cost no check of a signature. A record is passed on or saved only if its node has been at the address in it.

## Cost

A peer that restarts and asks again within 5 s waits 10 s for its answer. A server that we know only by hearsay, and that has dialled us from another address than its record's, is not saved.

## Test

In `crates/net/tests/sockets/hostile.rs`: `a_peer_that_was_not_asked_can_have_a_node_dial_nobody_but_itself` and `a_peer_that_keeps_asking_for_records_is_seldom_answered`.
In `crates/net/src/peer_manager/tests/subnets.rs`: `a_record_that_names_another_address_than_its_peer_has_is_neither_passed_on_nor_saved`. No fuzzer reached the message, and now `discovery` does.
