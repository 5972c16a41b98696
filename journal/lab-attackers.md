# The lab's attackers share only the handshake with the node

**Status: stands.** The cap on unasked bytes that it mentions is now [an allowance](tenure-and-waste.md#waste).

**Problem.** One address could take a node to 6.4 GiB, and three could shut all joiners out, and no scenario
could show it. Every bad peer was built on the node's own network layer, so it had one identity, backed off
politely and rationed what it sent. And all nodes of a run were in one /24, so nothing that goes by address
could have been tested. That is why the first round's checks missed these defects: its attackers lied about
the state, and never about how many they were.

## Addresses

A node now has a private address, by which the lab's links know it, and a public one that other nodes see, as
behind NAT. So nodes can share an address and keep their own links, and the same holds through the tunnels
between machines. Knowing senders by source port was the other choice; the node picks those ports itself.
Runs used to differ in their second octet. That octet is now needed to give each node a /24, so runs differ
in the last.

The relay binds each onward connection to the sender's public address. `bind` with port 0 cannot reuse a
port for a minute, even toward another node, and one address of `siege.toml` dials up to 1,700 times a second.
`IP_BIND_ADDRESS_NO_PORT` leaves the choice to `connect`.

## One process, bare connections

300 sybils as 300 bad peers would be 300 stores that each follow the chain. 300 copies of the node's network
layer in one process would inherit every limit that is later added to the node, so hardening the node would
quietly weaken its attacker. The attackers therefore use only the node's RLPx handshake and frames, and the
`discv5` crate directly. The price is that a sybil has no process of its own, so a fault cuts its link instead.

## Making the flood hurt

The measure was a scripted attack that took the first version to 6.4 GiB in 21 s, with 300 Mbit/s aimed
at one node. These are the first version's peaks under `flood.toml`, where two flooders of 300 Mbit/s face 17
nodes. Single runs of 45 to 60 s, on a shared 32-core machine under other load:

| connections to the node in focus, from each flooder | peak | lag in roots |
|---|--:|--:|
| 16 of each kind, kept until dropped | 1.3 GB | 23 |
| the same, but each sends 3 MiB and leaves | 3.3 and 4.2 GB | 22 |
| 48 of each kind | 2.1 GB | 23 |
| 16 of each kind, 2 MiB | 4.7 GB | 22 |
| 8 with headers and 24 with large messages (chosen) | 6.6 GB | 22 |

Two guesses were wrong. Waiting to be dropped, as the behaviour's description suggests, is the weakest form:
a node whose thread is stalled drops nobody, so the attacker stops after one budget for each connection. And
more connections did less harm, probably because they competed with each other for the node's places.

In `siege.toml` itself none of the first version's joiners is done after 130 s, and the slowest is at 1%. But its servers stay
under 130 MB:
the sybils hold the places that the flood needs. So `flood.toml` is kept beside it.

## What an attacker who had not written the defences found

After places, memory and processor time were shared by address, these were tried from one address. Each is a
single run on the same machine, given as the joiner's wire ratio.

| attack | then | outcome |
|---|---|---|
| 30 leeches, against servers whose uplink is the limit | no join in 10 times the plain copy | The fair queue shared the processor, and TCP shared the link by connection. Fixed; `short/leeches.toml`. |
| Messages with an unused id, which RLPx says to ignore | no join in 3.7 times | The cap on unasked bytes was 5 MB/s, twice the link. Fixed; the `noisy` behaviour and `short/noise.toml`. |
| Well-formed requests of a megabyte | 3.6 | The same. |
| 100 identities that accept a dial and never answer | 1.09; 1.54 against 1.38 when the honest peers are briefly away | They filled all 64 dials for 10 s. Fixed. |
| 500 `Holding` messages a second on each connection | 1.18, against 1.07 | Left. |
| Records of 6,000 invented nodes in as many subnets | no delay | Only 56 were dialled. An attacker that invents records for each question was not tried. |

What the first three have in common is that they break no rule and cost no processor time. The defences had
been designed against attacks that did both, and the link was not counted as something to share.

A network with a third bad peers joins at the same speed wherever its addresses lie: `standard.toml` at
`--scale 0.02`, with a 50 Mbit/s downlink and 200 changes a root, gave 1.05 with each value of `addressing`.
