# Many connections of one host fill a thin link

Half fixed: a subnet's connections share their first allowances. The kernel's buffers are still open.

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
share addresses. The run above was not repeated. Nothing is kept for the buffers.

- *Receive buffers of 64 KiB* were tried, by the kernel's `tcp_rmem`. The node was still unready at 1, 4 and 5 of 30 looks. And such a buffer would limit each server that is 100 ms away to about 5 Mbit/s.
- *Fewer connections for each host* was not tried. Honest nodes share addresses.

Neither would stop the host from sending the same bytes without regard to TCP. A firewall in front of the link can limit the connections of one address.

## Dropping such a host was built, and undone

Once a second the node asked the kernel how much lay unread on each connection that waited for the limit. A subnet flooded if it had over 2 MiB of unpaid requests, and had added
over 256 kB in each of three seconds. If the node was behind then, or had been receiving replies all that time, the subnet's heaviest host was dropped for up to 90 s.

A mock host sent requests for unknown codes to a follower of one server, with a block of 50 kB every 2 s. Each run had 70 looks, 2 s apart.

| link | connections | not synced, before | after, two runs | most roots behind, before | after |
|---|--:|--:|--:|--:|--:|
| 8 Mbit/s | 130 | 0, and 1 of 30 in another run | 0, 0 | 4, and 8 | 4, 2 |
| 3 Mbit/s | 60 | 11 | 6, 5 | 14 | 11, 10 |
| 3 Mbit/s | 130 | 47 | 3, 5 | 26 | 8, 12 |

This host is weaker on 8 Mbit/s than the first one, whose script is lost.

**The wrong guess** was that honest askers wait for their answers, and so soon stop adding to the pile. Each does, but a site's nodes start one after another.
A tester had 24 real joiners behind one address copy small codes from a follower of large blocks, and they were dropped as a flood. That is worse than the bug.

Acting only once the node is behind had given 12 and 13 looks on 3 Mbit/s, and would drop that site whenever its server fell behind. No threshold can part the two: a flood of 130 connections
needs to send no more on each than an honest joiner does. A fix must slow such a host, and not drop it.

## Cost

None.

## Test

`a_host_gains_nothing_by_spreading_its_requests_over_new_connections`, in `crates/net/src/limits/requests.rs`. It shows the first allowance. `known_issue_the_kernel_takes_a_buffer_of_requests_from_each_connection_of_one_host`, in `crates/net/tests/sockets/budgets.rs`, shows the buffers:
100 connections got 6.8 MB across, of which the node had read 1.4 MB.
