# A flood of UDP from forged addresses hid the network from a new node

Fixed.

## How it showed

A bootnode that served at 20 kbit/s, three fast servers, and a joiner behind NAT. 150,000 small packets a second, from addresses all over a /9, went to the bootnode, or to the joiner. That is
about 120 Mbit/s, and the link had room. In both cases the joiner had one peer and 11% of the state after 90 s. Without the flood it synced within a second.
In a third run, with the joiner flooded, an answer got through by chance, and it synced after 38 s. That chance falls as the flood grows, so beside a bootnode that does not serve, this stops a join.

## Cause

Discovery reads about 10,000 packets a second that it did not ask for, and the kernel drops the rest blindly. No sender is heavy enough to be blocked, and a forged first packet looks like a newcomer's.

## Fix

When a request to a node gets no answer, and that node is a peer, we ask it for records over the connection (`discovery/exchange.rs`). It names servers that it has had as peers,
since a flood empties discovery's own lists. We dial those, and ask them in the same way. The request carries our own record, so a flooded bootnode learns of new servers too.
With the bootnode flooded the join then took 13 s, and with the joiner flooded 1 s and 3 s.

A kernel filter that lets only known addresses through was not built. The addresses of a network's nodes are public, and can be forged as well as any.

A bootnode that takes no peers cannot be asked, so it names six servers to each caller that it turns away. Released callers pass over that message. Those servers are drawn from the ones that have reached it by UDP, and some may have gone.

A flooded bootnode that is another client is still of no use while the flood lasts, since it has no such message.

## Cost

A new message between `lark/1` peers. It draws on the allowance for unasked bytes, and its processor time is charged to its sender.

## Test

`a_newcomer_finds_the_servers_although_no_udp_packet_of_its_reaches_the_bootnode`, in `crates/net/tests/sockets/address.rs`.
`a_bootnode_that_takes_no_peers_names_servers_although_no_udp_reaches_it` is beside it.
