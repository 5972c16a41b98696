# Discovery trusts an address by who named it, and is paced from outside

**Status: partly overturned.** Pacing the `discv5` crate from outside bounded neither [memory](bugs/discovery/discovery-memory.md) nor
[processor time](bugs/discovery/costly-discovery-packets.md), and the node now speaks the protocol itself. A flood from forged addresses [no longer hides the network](bugs/discovery/forged-flood-hides-the-network.md). The rules for addresses and subnets stand.

## Records that aim us at someone else

**Problem.** A record that came in an answer was checked with `may_relay`. One that came in a handshake was
not, because the `discv5` crate compares it with the sender's address. But the crate skips that when the
record has no UDP port, so any stranger could have us dial any address, our own loopback included.

**Why the checks missed it.** The rule had a unit test, and its callers had none. All other tests made records
with the node's own code, which always names both ports.

**Its siblings.** The crate compares only the family that the packet came by, so the other family's address
was free. A teller's own reach was read from its record and not from its socket, so adding `::1` to a record
made it a local node that could name anything. Multicast and carrier-NAT addresses counted as public. Records
that the crate renews by itself, and those saved for the next start, were not checked at all.

**Choice.** A check at each caller would leave the next caller to forget it. Instead the only way to an address
is through a type that is made from a record and its source. Refusing a whole record for one bad address was
simpler, but would hide every home node that has public IPv6 and private IPv4, so addresses are judged singly.

## Many identities on a few addresses

An answer lists the first seven nodes of a bucket. With 300 identities on three addresses in a bootnode's
table first, a server that came later was never listed. The crate's `ip_limit` allows two nodes a subnet in a
bucket whatever else there is, which would cripple a network in one subnet. So a subnet gives up places only once a
bucket has more than seven. The list of nodes to query is shared out by subnet in the same way.

Fifty servers on loopback, and 24 joiners one after another, each timed until it had all fifty, on a shared 32-core
Xeon under other load:

| | within 0.2 s | after about 3.3 s | lacking one or two after 6 s |
|---|--:|--:|--:|
| one address, before | 14 | 5 | 5 |
| one address, after | 16 | 4 | 4 |
| fifty subnets, before | 12 | 6 | 6 |
| fifty subnets, after | 12 | 6 | 6 |

So it costs nothing. The middle column is one request timeout; why those requests are lost was not looked into.

## A flood of packets

The crate keeps a challenge for 3 s for each packet from an unknown id. One thread on loopback sent such packets
for 20 s, while 20 other nodes pinged:

| | peak memory | pings answered |
|---|--:|--:|
| before | 800 MiB | 0 of 20 |
| its tasks polled at most every 3 ms, and heavy senders dropped by the kernel | 43 MiB | 20 of 20 |

The crate's own limiter was not tried, for two reasons in its code: it exempts every address that has a challenge
open, which a flooder always has, and its bans are process-wide and last for minutes. Nor can anything of ours
stand in front of its socket without losing the sender's address. What is left is the executor that it
is given, and a filter on the socket.

A flood from forged addresses, or evenly from more than about thirty subnets, is still bounded in memory, but
crowds out other discovery packets while it lasts. Connected peers are not affected.
