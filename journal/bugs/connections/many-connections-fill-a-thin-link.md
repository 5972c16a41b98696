# Many connections of one host fill a thin link

Fixed on 8 Mbit/s. On 3 Mbit/s such a host can still make a node unready for about ten seconds before it is dropped.

## How it showed

A synced node followed four servers on a link of 8 Mbit/s. One host opened 130 connections, sent requests on each, and dialled again whenever one ended.
In that minute `/ready` failed at 11 to 15 of 30 looks. The node was ready again within seconds of the end, and the host had to send every byte itself.
On 14 Mbit/s it failed at 3. On 20 Mbit/s it failed at none, even if each connection made way for a new one after 100 kB and so kept the link full. On 3 Mbit/s four connections were enough, at 20 looks.

## Cause

The host keeps to TCP's rules, so these are bytes that we invite. [The limit on requests](flood-of-requests.md) leaves two things to each connection, however many its host has:

- It may send 128 KiB of requests before it has earned any. A new connection may do so again.
- Once we stop reading it, the kernel still takes what fits its receive buffer. That is 128 KiB at first, and it grew to about 2 MB.

In one run the link carried 26 MB in the first 25 s. Of that we had read 11 MB from the host, and another 10 MB lay unread in its sockets. In another, 23 MB lay unread after 55 s, and it was still rising.

## Fix

The first 128 KiB of each connection now come out of 1 MiB for its subnet, which refills at 8 KiB a second and outlasts the connection. That is eight connections' worth, since honest nodes
share addresses.

Once a second the node also asks the kernel how much lies unread on each connection that waits for the limit (`request_floods.rs`). A subnet floods if it has over 2 MiB of unpaid requests, and has added
over 256 kB in each of three seconds. If the node is behind then, or a reply has been arriving at each of those looks, the subnet's heaviest host loses its waiting connections, and waits for up to 90 s.

A mock host sent requests for unknown codes to a follower of one server, with a block of 50 kB every 2 s. Each run had 70 looks, 2 s apart.

| link | connections | not synced, before | after, two runs | most roots behind, before | after |
|---|--:|--:|--:|--:|--:|
| 8 Mbit/s | 130 | 0, and 1 of 30 in another run | 0, 0 | 4, and 8 | 4, 2 |
| 3 Mbit/s | 60 | 11 | 6, 5 | 14 | 11, 10 |
| 3 Mbit/s | 130 | 47 | 3, 5 | 26 | 8, 12 |

This host is weaker on 8 Mbit/s than the first one, whose script is lost.

- *Dropping by the backlog alone* was not built. Two dozen honest joiners behind one address can have 2 MiB outstanding. Unlike a flood, they then stop sending.
- *Acting only once the node is behind* came first, and gave 12 and 13 looks on 3 Mbit/s. A node counts as behind only when its root is nearly stale.

- *Receive buffers of 64 KiB* were tried, by the kernel's `tcp_rmem`. The node was still unready at 1, 4 and 5 of 30 looks. And such a buffer would limit each server that is 100 ms away to about 5 Mbit/s.
- *Fewer connections for each host* was not tried. Honest nodes share addresses.

Neither would stop the host from sending the same bytes without regard to TCP. A firewall in front of the link can limit the connections of one address.

## Cost

An honest site is dropped too, if its requests pile up in that way while the node waits for replies. Its requests would by then wait for 16 s.

## What is left

On 3 Mbit/s the 2 MiB take nine seconds to gather, and longer while handshakes share the link. The host can begin again after its wait. Less would be too little to tell it from a site.
A connection that owes us a reply is not counted, and neither is a flood that is spread over many subnets.

## Test

`a_host_gains_nothing_by_spreading_its_requests_over_new_connections`, in `crates/net/src/limits/requests.rs`, shows the first allowance.
`a_host_whose_requests_pile_up_in_many_sockets_is_dropped_once_we_need_the_downlink`, in `crates/net/tests/sockets/budgets.rs`, fails without the second fix.
In `crates/net/src/request_floods.rs`, `a_site_whose_nodes_wait_for_their_answers_stays_however_much_they_have_asked` is the guard, and `known_issue_a_flood_has_a_link_of_3_mbit_for_nine_seconds` shows what is left.
