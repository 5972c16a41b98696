# A peer that was killed in a large reply could not dial again for 90 s

Fixed where the node that is dialled has this version. The outside check found it, in the story `upgrade-chunks`.

## How it showed

Two nodes of a ring were killed while they sent a block to the neighbour that they had dialled. They were let in again after 79 s.

## Cause

A caller that hangs up is [charged for its unfinished message](unfinished-messages.md), as for bytes that nobody had asked for. That held for a reply too, and 32 KiB overdraw the allowance.

## Fix

A reply that is broken off is taken for a crash, and costs nothing. To let all off would let a caller waste the downlink at the pace of handshakes. So a subnet is forgiven four, and earns one more in 90 s.
Those that are charged count too, so in the long run a host can break off no more than before.

Nodes of 0.1.0 and 0.2.0 still make the peer wait, and nothing that a killed node sends can prevent that. So `upgrade-chunks`, in which every second node is a released one, [has that as a known issue](../../outside-check.md#the-ring-is-always-played).
A flood can also still use up [the greetings that are forgiven](banned-for-greetings.md).

## Cost

Each subnet of a gang can waste four more replies, once.

## Test

`a_caller_that_dies_in_a_large_reply_may_dial_again_at_once_but_not_for_ever`, in `crates/net/tests/sockets/budgets.rs`. In `crates/net/src/peer_manager/tests/allowance.rs`,
`a_subnet_that_keeps_breaking_off_replies_is_forgiven_only_the_first_few_until_it_stops` is the guard, and `known_issue_a_flood_of_connections_makes_a_peer_in_a_crash_loop_wait` shows what is open.
