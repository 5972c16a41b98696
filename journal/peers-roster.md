# Who is connected is one ranking, and one rule for giving way

**Status: partly replaced.** Dropping a peer only once a newcomer has answered, and the rule for silence, stand. Who gives way is now
decided [by subnet](slots-by-subnet.md), and having been useful [no longer earns a dial or a slot](tenure-and-waste.md#who-is-kept).

**Problem.** The wishes pull apart. A joiner wants every slot filled with good servers at once; a
server must leave room for joiners; bad nodes must not hold places, yet none may be shut out for
good; one address must not take every slot, yet a laptop demo and go-ethereum's tests run everything
from 127.0.0.1.

**Options.** Neither of the first two was built.

| way | why not |
|---|---|
| a score for each peer, with bans below a threshold | "the only peer punished for hours" is how other clients stalled, and the network cannot score what only the sync engine sees |
| hard caps for each address and subnet | refuses honest nodes on one machine, while the slots stay empty |
| a ranking, and eviction only for a newcomer that has answered | chosen: an empty slot is never preferred to a peer, and a failed dial costs nothing |

The ranking is liar, useless, stranger, stranger that says it holds state, useful, static. Two things
keep it from becoming a trap. Every fourth dial of a hungry node goes to whoever has waited longest,
so a stream of new identities cannot starve a node that was misjudged. And while no peer is useful,
no back-off is longer than 4 s.

**In virtual time** (`roster/tests.rs`): with ten slots and 48 bad nodes, the honest one is connected
within 6 s wherever it stands in the order, and is dialled once. Beside a useful peer, a liar is dialled
8 times in the first five minutes, then every two minutes.

**A wrong guess.** A useless peer first kept its place for its whole tenure, to pace the swapping.
In a crowd the useless peers are other joiners, judged at once, and they would have kept servers out
for 5 s. Now a verdict never makes a peer harder to replace than it was without one.

**Overload.** `crowd.toml` on a machine with a load of several hundred showed two things. Servers
that were only slow were judged useless, and four joiners dropped honest servers 262 times, while most
candidates were other joiners. Now a node without state replaces one with state only while no peer is
useful. And 284 of their dials to honest servers ran out of their five seconds, so a greeting now has
ten. That run has not been repeated.

**Silence.** A cut must be noticed in about 10 s, but a full downlink can delay everything by
seconds. So any byte counts as life, even inside a message; a connection that has come back from a
long silence is given three times as long, up to 30 s; and time counts only while we are awake and reading.
