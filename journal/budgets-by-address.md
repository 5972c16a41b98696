# Memory and processor time are charged to addresses

**Status: partly replaced.** The budgets stand. Reading a chatty peer slowly ("Junk that breaks no rule") gave way to
[an allowance](tenure-and-waste.md#waste), past which the peer is dropped. Answers that cannot be cut now [wait for their memory](bugs/connections/large-answers-evict-each-other.md).

**Problem.** One address, sending at 300 Mbit/s, took a synced node from 99 MiB to 5,957 MiB in 21 s. The node
stopped following at once, and blamed its clock. Forged headers kept the engine's thread checking signatures,
and compressed messages of 10 MiB piled up behind them.

**Why the first checks missed it.** Every queue had a bound, and each bound had a test. But each belonged to a
connection. A liar was dropped at its first lie, and came back under a new key with a new budget, while what it
had queued was still worked through. No test reconnected. Multiplied by 150 peers the bounds were no bounds
either: 16 MiB of outbox, 4 MiB of waiting requests, and 10 MiB for a message that had been decompressed and
waited for its turn.

## Memory

| way | why not |
|---|---|
| a fixed share for each address | wasted while the address is idle, and a network on one address gets one share |
| wait for room in a common budget | a few peers that announce large messages and never finish them stop everyone |
| evict the oldest message, as before for unfinished ones | a burst of new messages pushes out every honest one |
| evict from the subnet that holds most | a hundred subnets can each hoard a little less than an honest reply, for nothing |
| **evict by bytes multiplied by age, by subnet** | chosen |

The first two and the fourth were not built. One budget now covers a message from its head until it is handled,
and answers until the socket has them.

A message is charged at its announced size. Counting only the bytes that had arrived looked kinder, but the
buffer is allocated whole, and the allocator may give it pages that are already resident.

**A wrong guess.** Answers were first limited to an equal share for each connected peer, as before. Then `make
outside` failed: with a hundred peers that never read, an answer had 1.3 MB. Evicting them had shrunk the crowd to
about 26, which raised everyone's share. Answers are now sized by the memory that is free.

## Signature checks stay on the engine's thread

The plan was to move them to other threads under a budget. That needs a second queue, an order between a peer's
messages and their verdicts, and a rule for which check goes first. Instead the thread that runs the engine
measures how long each message took. It charges that to the sender's subnet in a fair queue, and to the sender's
address in the network's budget. This covers any costly message, also of kinds that do not exist yet. A forged header
costs one key recovery, and ends the connection and its queue. The price is that one message of 16 true headers can
hold the thread for as long as they take to check.

## Handshakes

An overdrawn address waits, and is not refused. Refused, a flooder is back within 50 ms and takes every chance as it
comes, so an honest node on the same address would never get in.

Two guesses were wrong here, and both showed in the count of the flooders' finished handshakes in `siege.toml`.
The last row is of a run at 0.4 of its size.

| a handshake costs | floods begun | length of the run |
|---|--:|--:|
| 1 ms, and 500 ms for a lie | 11,163 | 205 s |
| the same, with a deposit of 9 ms that only a slot gives back | 2,147 | 130 s |
| 100 ms for a lie, and the address is refused after its handshake for 30 s or more | 23,430 | 166 s |
| the same, but it is left waiting before its handshake | 881 | 82 s |

A flooder that is *refused* has told no lie, and has sent a window of junk by then. That is what the deposit is for.
The fine for a lie came down because a join with six liars on everyone's address took 1.37 times a plain copy; with
100 ms it took 1.08, against 1.06 with the liars on addresses of their own (one run each).

## Junk that breaks no rule

Thirty identities on one address sent a joiner at 20 Mbit/s frames with an unused message id, and it did not finish a
20 s join in 75 s. With 1 MB requests it took 3.6 times as long. A budget in processor time allowed 5 MB/s, which is
twice that link. Now each connection is read at the rate that the largest honest gossip needs, and the two take 1.5 and
2.0 times a plain copy. What is left is mostly the first message and the socket buffer of each connection, which count for
much beside a state of 50 MB. Making excess a lie was rejected: after a pause of our own, every honest peer's backlog of
headers would look the same.

## Measured

On a shared 32-core Xeon, under other load. The flood that began this left the node at 111 to 124 MiB, ready
throughout and at most one root behind. In `make outside`, whose nodes have `--memory 256MiB`, the most that any of nine
attacks cost was 112 MiB.
