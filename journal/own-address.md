# A node follows one report of its address, and asks to be dialled back

**Status: partly overturned.** One report no longer [moves a public address](bugs/discovery/one-liar-moves-our-address.md), a node [tries both families](bugs/discovery/dead-ipv6-route.md), and [its UDP port is tested too](bugs/discovery/closed-udp-port.md). The rest stands.

**Problem.** Twenty nodes with default flags in network namespaces, one of them the bootnode: each of the
other 19 had one peer, gave `127.0.0.1` as its address, and warned of nothing. A record without an address
goes into nobody's table, so the bootnode had nobody to list. The `discv5` crate fills in the address once
three nodes agree on it, and there was only one.

**Why the checks missed it.** Every node of the lab, the interop tests and the check from outside lives on
loopback and is told its address. No test had ever used the default `--listen`.

## Learning the address

| option | |
|---|---|
| lower the crate's threshold | It cannot go below two. It also counts node ids, which are free, and once it has seen no inbound session for five minutes it takes the address out for six hours. |
| take the interface's address | Right at once on a LAN or a public machine, and the only source that a first bootnode has. Wrong behind NAT, which is most clouds. |
| count the reports ourselves | One report moves the address, and later ones can move it back. |

We do the second and then the third. A lone liar can so give a new node a wrong address. That is accepted,
because the node still dials, queries and syncs, and each node that it meets is another vote.

A vote for each subnet would let three outsiders overrule a network that lives in one subnet. A vote for
each address would give the owner of one subnet 254. So a subnet of n voters weighs the square root of n:
19 nodes in one subnet outweigh four scattered liars, and 30 scattered nodes outweigh two whole subnets.

**A new address needs new handshakes.** A node enters another's table only in a handshake, and the session
with the bootnode is older than the address that the bootnode reported. So discovery drops all its sessions
when the address changes. With that taken out, the mesh of twenty still formed, because nodes with public
addresses spread the record. It took a test in which all but the bootnode are behind NAT to fail.

## Knowing that nobody can connect

The usual rule is to warn after some minutes without an inbound connection. In a small network it is wrong
for the newest node, which has dialled everyone and left nobody to dial it. So a node without inbound peers
asks another to dial it back, and the rule of silence remains only for networks where nobody will. The
witness does the RLPx handshake, since an open port may belong to another node behind the same router. Only
TCP is tested: a node whose UDP port alone is closed is not warned.

## Wrong guesses

- *Listening on `[::]` only needs a second socket.* The crate then uses IPv6 for every node that has it, with or
  without a route, so a machine that had only IPv4 could not query a bootnode that had both. Discovery now
  uses the families in which the machine has an address when it starts. One whose IPv6 route leads nowhere
  still has the problem, and should listen on `0.0.0.0`.
- *Four requests without an answer mean a dead node.* One query is up to four requests behind one handshake,
  so one lost packet was enough. Timeouts within a second now count once.

All of this is tested in `crates/node/tests/cli/mesh.rs`, which needs root, and `crates/net/tests/sockets/address.rs`.
