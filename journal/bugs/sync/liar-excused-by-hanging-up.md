# A peer that sent false storage and hung up was no liar

Fixed.

## How it showed

A tester of joins had twelve `lark` peers in turn flip a bit of a slot, and close their side at once. Nothing false was stored. But `lies` stayed 0,
none was in `liars`, and each address was admitted again. Peers that stayed connected were banned.

## Cause

A reply is verified on another thread, and the engine forgot a peer as soon as it left. The excuse for go-ethereum, which now and then cuts true storage short,
needs the peer's protocol and its count of mismatches. Without them it was granted to anybody.

Two more verdicts needed the same record. A forgery from a peer that had left was no vote that the wrong hash is ours, and its wasted bytes were not charged to its subnet.

## Fix

The engine keeps the record of a peer that has left until its last reply has been verified. All three verdicts use that record.
To refuse the excuse to any peer that has gone would have been shorter, but would ban an honest go-ethereum that restarts.

Blame for false chunks, diffs, headers and malformed messages goes by the connection's id alone, and the network remembers the addresses of closed connections. Those were sound.

## A second cause

With false accounts in place of storage, that tester's script still left 9 of 36 liars unlisted. In the two runs that noted sizes, each of those had sent over 64 KiB.
When a peer hangs up, its messages that still wait for the engine are dropped if they come to more than that. Replies no longer count toward those bytes.
`its_last_reply_is_handled_even_if_that_much_gossip_would_not_be`, in `crates/node/src/driver/inbox.rs`, fails without this.

## What is left

- Messages that still wait for the engine when their peer hangs up are dropped unread, if they are more than four. That guards against floods.
- A `snap/1` peer's three excuses are counted for each connection. Counting them by subnet would let a liar have its honest neighbour banned.

## Cost

None. The records are bounded by the replies in the backlog.

## Test

`false_storage_is_a_lie_though_its_sender_has_hung_up` and `a_snap_peer_that_hangs_up_is_excused_as_often_as_one_that_stays`, in `crates/sync/tests/traps/lies.rs`.
