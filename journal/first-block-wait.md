# A block does not wait long for a peer that has never answered

**Status: replaced.** The special wait of 500 ms is gone. Every kind of request now has [one deadline](bounded-harm.md#deadlines),
which its holder cannot lengthen.

**Problem.** `testing/scenarios/short/needle.toml` never started, in all of seven runs: its only honest peer
stayed at block 0 with the chain connected, began to heal after 5 s, and never recovered, since nobody
else could serve it well.

**A wrong guess** was that it asked its twelve bad peers for block 1 one after another, a second each.
A trace of its requests showed just one, to a silent peer. A request is due after its expected bytes at
the peer's rate, and both were still guesses: 200 KB at 32 KB/s. So it was late only after 14 s, and a
node gives up on blocks after four roots and a second.

**Chosen.** Blocks asked of a peer that has never answered are asked of an idle peer too after 500 ms.
Measured peers keep their own due times, so a thin link does not fetch blocks twice. Asking all
untried peers at once was not tried: with 50 peers it costs 50 blocks just when a node is behind.
The scenario now passes, and is this rule's test.
