# A newcomer displaces a peer of the most crowded subnet

**Status: partly replaced.** Displacing from the most crowded subnet stands, within each [pool](peer-pools.md). Swapping the slowest peers, and a subnet's memory of its
bad servers, gave way to [random swaps](tenure-and-waste.md#who-is-kept). Sybils that keep asking now meet [a queue](bugs/connections/sybils-that-keep-asking.md).

**Problem.** Three addresses held all 138 inbound slots of a server, and none of five joiners got in until they left. And
220 identities on one address, answering rightly at 1 kB a second, held all 150 slots of a joiner, which had 7% of the state
after 76 s while its bootnode stood by.

**Why the first checks missed it.** [The first rules](peers-roster.md) took a slot from an address only if it had more than
half of them, and never from a useful peer. The tests used one address, not three, and no bad peer that was useful. One
property test even asserted that a useful peer keeps its slot.

**Options.**

| way | why not |
|---|---|
| a cap for each subnet | not built: it leaves slots empty in a network on one laptop |
| always displace from the most crowded subnet | not built: fifty subnets would displace all but one of the honest servers that share a rack |
| **the same, but the fastest half of the dialled peers are exempt** | chosen, after Bitcoin Core |

The crowded subnet must have two slots more than the newcomer's. Each displacement then makes the shares more even, so it
cannot go round in circles and needs no pacing. A joiner never displaces a server that we need.

**Slow peers.** A fraction of the best peer's rate was the first idea for "slow". One peer on a fast link would then have had all
the others swapped for ever. The slowest peers that together deliver under 2% are swapped instead, which also bounds what
swapping can cost. The rates are the engine's, of verified bytes.

**A wrong guess.** Sharing the slots was not enough. The joiners of `siege.toml` found nearly all twelve honest servers at once, and
still took 2.4 times a plain copy. A useless sybil gave way to the next identity of the same subnet, several times a second, and
each new one was given work. Sybils also displaced honest servers that were briefly late. Now a subnet remembers: with more
than three bad servers for each good one, it gets a swap every 5 s, and only within itself. A record can name any address, so only
the address of a connection counts for that. The scheduler was rewritten at the same time, so the gain is not this rule's alone.

**More subnets than slots.** With 48 subnets the rules above held. With one for each of the 300 identities no subnet is crowded, and a
joiner that dialled every few seconds had to win a rotated slot against 160 dials a second. The slowest of five had 8% of a 200 MB
state after 270 s. Now a subnet that has not had a slot lately takes that of a peer that asks for nothing, and idle peers are rotated out
first. The slowest joiner then took 76 s, which is 2.8 times a plain copy: the time goes into trying 300 servers to find twelve. Sybils
that keep asking for something would defeat this rule.

**Measured** on a shared 32-core Xeon, under other load. The five joiners were downloading at the first look, after 10 s, and the
eclipsed joiner had synced within 40 s.

`larkspur-lab run testing/scenarios/siege.toml`, three runs in a row at a load average of 20 to 43. The ratio can be under 1 because
packed ranges are smaller than the flat state.

| | run 1 | run 2 | run 3 |
|---|--:|--:|--:|
| the slowest joiner, over a plain copy | 0.98 | 0.97 | 0.96 |
| the most memory of any honest node, MiB | 109 | 102 | 103 |
| the greatest lag of a server, in roots | 1 | 1 | 1 |

Earlier versions gave 1.09 to 1.81 at load averages of 65 to 230. In one of those runs a joiner that had synced had no whole root when it was
stopped. Its log was not kept. The likely cause is a stall of followers that was found and mended separately: a peer that announced each
block first, and then sent it slowly, could make a node heal.
