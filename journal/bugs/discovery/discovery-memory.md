# Discovery packets from one address grew a node without bound

Fixed.

## How it showed

In three ways, all at default settings. 200 pings a second that claimed a newer record, with broken answers to the requests that
followed, took a node from 19 MiB to 2,805 MiB in four minutes. The same pings, while a challenge was kept open, took about 1 GiB in 25 s.
And a million forged handshakes without a record took it to 103 MiB.

## Cause

Three tables inside the `discv5` crate had no bound, and lost track of entries when something failed: the parts of an answer, the requests
that wait for a session, and the addresses that a response is expected from. The first two grew because every such ping brought a request.

## Fix

The crate owns its socket and its tables, and 0.12.0 is its newest release. Its packets were already paced from outside, which only set the
speed of the leak. So the node now speaks the protocol itself, in `crates/net/src/discv5/`, written from the specification. It has three tables,
each [with a bound and a lifetime](../../../docs/design/limits.md#discovery).

- A ping that claims a newer record is answered with a challenge, and the record comes in the handshake. So no ping brings a request.
- An answer is its first packet. No parts are kept.
- A handshake that fails changes nothing.

The same attacks, on a node of 16 MiB: 17 MiB throughout the first two, and at most 34 MiB in two runs of the third, with at most 21 MiB half a minute later.

Someone who had not written it then attacked a bootnode for four minutes, from ever new true addresses and keys: 54,000 sessions, some of which listed made-up servers and asked for dial-backs,
and 24,000 TCP connections with requests or junk. It went from 19 MiB to about 44, at most 51, and settled at 38. No socket or thread was left. New nodes joined within a second, during it and after.
One newcomer's discovery packet went unanswered meanwhile. The gang was out of its table four minutes after it had left, and out of its samples after ten.

The crate remains in the tests and in the lab's attackers, as a second implementation. go-ethereum's suite passes as before.

## Cost

The protocol is ours to maintain. The packets are the same. A renewed record costs a handshake where it cost a request,
and every handshake with us carries a record.

## Test

`pings_that_claim_a_newer_record_do_not_each_bring_a_request`, in `crates/net/tests/sockets/discovery_by_hand.rs`, saw 100 requests for 100 pings before.
In `crates/net/src/discv5/tests.rs` are `forged_packets_and_handshakes_fill_only_a_bounded_table_which_empties_by_itself`, its twin for sessions,
and the specification's vectors. Those cannot be run against the crate. The fuzzer is `discovery`.
