# After a pause, a node dropped honest peers for the headers that had piled up

Fixed. A tester who checked a record of clients' requests saw the drops, in networks of 100 and 256 validators.

## How it showed

With 256 signatures on a block every 500 ms, three followers were each restarted, and then paused for 8 s. They dropped their peers 17 times for unasked bytes, and recovered.

## Cause

A header is charged as it is read, and paid for when the engine reports a higher head. The network read a whole backlog before the engine had checked any of it. One report also paid for at most sixteen headers.

## Fix

A connection that is overdrawn by headers is not read until the engine has made up for it, and is dropped if that has not happened in 5 s. A peer that was connected all the while is paid for every header that the head has passed.

That was not all. Run five more times on a busy machine, the same script showed three drops, each at once after the pause. A backlog has a `Holding` after each header, and if that
was the message to overdraw the allowance, nothing waited for the engine. Now any message gets that wait, until the peer has sent as many other bytes as its last headers had.

## Cost

A peer that floods with old headers keeps its slot 5 s longer, unread. The engine sees the one message that overdrew it. A released node still drops its peers in this case.

## Tests

`headers_that_have_piled_up_cost_a_peer_its_slot_only_if_they_do_not_advance_the_head`, in `crates/net/tests/sockets/budgets.rs`, and
`only_a_peer_that_was_connected_meanwhile_may_announce_every_header_that_we_have_missed`, in `crates/net/src/peer_manager/tests/allowance.rs`. Both fail without the fix.
So does `a_message_that_comes_after_unchecked_headers_does_not_cost_a_peer_its_slot_at_once`, without its second part.
