# Blocks do not wait behind ranges

**Status: stands.**

**Problem.** With 50 one-core servers each filling a 250 Mbit/s link, only 88% of roots were on a
machine before the next was made, and some nodes fell 9 roots behind. The same servers with little
to send had 99.97%.

**Cause.** One setting had two jobs. The serving thread was only a little nicer than the rest, so that
it could still pass blocks on; that let ranges take the processor from following. And a node is asked
for a block just as it begins to apply it, so at each hop the block waited for that and for a range.

**Options.** Answering blocks on the network's thread would have put them outside the fair queue,
where a leech could take the uplink. Making the one thread nicer would have delayed them more. So
blocks have a second fair queue, with one thread at normal priority, and state is served at 10, from 5.

**Measured** on the same 44 machines (`testing/scenarios/fleet/rolling.toml`), over the first 120 roots: the
time from a root's signing until the slowest honest node of a machine had applied it.

| | median | 99th percentile | within 2 s | a joiner's bytes after 240 s, median |
|---|---|---|---|---|
| one queue | 1.42 s | 12.2 s | 78.7% | 7.31 GB |
| two queues | 0.96 s | 1.9 s | 99.1% | 7.15 GB |

One run each, and the second build also had eight minutes of other changes, some to the cost of following.

**The price.** On 100 machines the share of timely roots went from 88% to 99.3%, but the median join from
423 to 442 s and the slowest from 483 to 531. Nothing separated this change from the others between those
runs, or from the machines' noise. A server with no time to spare now makes its joiners wait, and not its own users.
