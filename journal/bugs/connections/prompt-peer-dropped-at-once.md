# A node with two slots dropped the prompt peer in the moment that it had found it

Fixed.

## How it showed

In simulator seed 70102140 a node with two slots followed a gang that was three roots late, for ten minutes. It was synced all the time. It swapped its honest peer in seven times, and dropped it 20 ms later each time.

## Cause

A node that no longer needs peers drops its surplus at once, and spares the peer that delivered last. A newcomer's header can end the need, a round trip before its first block has come. The late peer was then the one that had delivered last.

## Fix

The surplus is dropped no sooner than a second after a swap. A peer that needs longer to deliver can still be dropped so.

## Cost

A slot is freed up to a second later.

## Test

`a_peer_whose_header_ends_the_need_for_peers_is_not_dropped_before_it_can_deliver` in `crates/net/src/peer_manager/tests/`.
