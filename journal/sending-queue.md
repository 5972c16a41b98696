# One queue for all that a node sends, at a rate that it finds

**Status: stands.** [The rules](../docs/design/limits.md#the-uplink).

**Problem.** Among 108 nodes on uplinks of 15 Mbit/s, a block of 800 kB reached 99% of them in 6.9 s, and beside nine leeches in 37.5 s. TCP shares a link by connection,
and the bytes wait in sockets and in the modem, where nothing can overtake them. An order is of use only if the node sends no faster than the link carries, and nobody tells it that rate.
