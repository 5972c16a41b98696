# The lab's links are a relay with timetables

**Status: stands.**

**Problem.** The wire ratio divides by a link's rate, so an error in the link is an error in the
project's one figure. The link must be imposed from outside the node and without root, be shared as
TCP would share it, and leave the cores to the nodes.

**Not tried, and why.** `tc` and nftables need root, and the development machine's kernel has no netem.
Limits inside the node would have it measure itself. A preloaded library cannot share one downlink
fairly among senders in other processes.

**Chosen.** Each node advertises a port on which the lab listens, and the lab knows a sender by its
loopback address. Each direction of a link is a timetable: bytes book the next free stretch on the
sender's uplink and the receiver's downlink *at once*, and a connection books again when the later
booking is 20 ms from its end. That is round robin on whichever link is the bottleneck, so shares are
max-min fair with no scheduler. A token bucket was not used, because it must be deep to survive a late
timer, and its depth is a burst above the rate. A timetable loses nothing to a timer that is under 20 ms late.

`larkspur-lab links`, one run on a shared 32-core machine. The cores include both ends of the copies.

| sources | rtt | sinks | Mbit/s in all | of one connection | cores |
|---|---|---|---|---|---|
| 1 unlimited | 0 ms | 1 x 15 Mbit/s | 15.00 | 15.00 | 0.02 |
| 1 unlimited | 150 ms | 1 x 1000 Mbit/s | 999.89 | 1000.09 | 0.36 |
| 3 unlimited | 0 ms | 1 x 1000 Mbit/s | 999.97 | 331.88 to 334.49 | 0.39 |
| 50 x 100 Mbit/s | 80 ms | 1 x 1000 Mbit/s | 999.97 | 19.88 to 20.19 | 0.55 |
| 50 x 10 Mbit/s | 100 ms | 1 x 1000 Mbit/s | 499.88 | 10.00 | 0.34 |
| 45 x 50 Mbit/s | 60 ms | 100 x 100 Mbit/s | 2250.06 | 0.46 to 0.67 | 1.80 |
| 16 unlimited | 0 ms | 1 unlimited | 41798.68 | 2587.48 to 2653.81 | 5.98 |

Every limited case is within 0.03% of its rate. Figures just above it come from timing a window whose
first bytes were delivered a timer's tick late; counted from the connection's start the rate is never
passed, which a test asserts. The spread among the 4,500 connections of the crowd is over their whole
10 s, start and end included. An unlimited link costs 1.1 CPU-seconds a gigabyte with both ends, on
cores that are not the joiner's, so there is no second path around the relay.

**Buffers.** A first guess was that a small receive buffer in the relay is enough for back-pressure. It
is not: the sender's own buffer grows with loopback's 64 KiB segments. Bytes held between a sender and
a reader at about 10 MB/s, and the most that the same pair could carry:

| the relay's socket | held | most, MB/s |
|---|---|---|
| defaults | 4.25 MB | 3,398 |
| 32 KiB to receive | 4.03 MB | 687 |
| the same, with segments of 1,448 bytes | 1.31 MB | 1,097 |
| 64 KiB, with segments of 1,448 bytes (chosen) | 1.67 MB | 1,858 |

What is left is in the sender's socket, where only the node can bound it, with `TCP_NOTSENT_LOWAT`.

**What it does not model:** loss, slow start, and the 4% or so that headers take on a real link. A dial
to a dead or cut node is accepted by the kernel, and then closed or left hanging.
