# A crowd is spread by dialling the nearest nodes first

**Status: replaced.** Nodes are now dialled [in random order, and swapped now and then](tenure-and-waste.md#who-is-kept), and
[a crowd draws its peers again](spreading-a-download.md). The allowance
for late replies in the last section [is gone too](fewer-mechanisms.md#deleted).

**Problem.** Every joiner hears first of the same few dozen nodes, those in the bootnodes' tables, and it
dialled in the order in which it had heard. A useful peer is never given up, so the crowd stayed there.

**Chosen.** Nodes heard of within the same 30 s count as equally old, and of those the nearest to our own id
goes first. Ids are even, so the load is too, as far as there is a choice when a slot is free. The first
try only backdated new nodes, and a test showed that a stream of them then kept a misjudged node out.

**Measured** with `testing/scenarios/fleet/spread.toml`, 60 joiners on 400 honest peers, one run each. The second
had the backdating.

| | peers that sent under 1 MB | the median peer sent | the busiest tenth's share | median join |
|---|---|---|---|---|
| first heard, first dialled | 33% | 3.6 MB | 34% | 53.6 s |
| nearest first | 21% | 6.4 MB | 28% | 53.1 s |

It helps less than was expected, because the first fifty slots are filled before any near node is known. With
400 joiners on 1,733 honest peers, 14% of those were nearly full and 31% idle. No join was held up: the
slowest took 1.13 times the median, since bad and full peers are replaced by near ones.

**Not built.** Swapping the slowest useful peer now and then would even out the rest. It costs the replies in
flight and weakens "a useful peer keeps its place", and no run needed it. A network without bad peers, in which
nothing else forces a swap, might.

**Also.** When no root comes, every node gets hungry and fills its slots. It then dropped one surplus peer
every 2 s, so after an outage, just when the crowd comes, it would have been minutes before there was room. Now it
drops half of the surplus each time. That was found by reading, and is covered by a test, not by a run.

## Later: a crowd must not make honest servers look like wasters

A reply that comes after its task has gone to others draws on its peer's allowance, and one range overdraws that for up to 90 s. When a
crowd arrives, every server becomes late for a joiner that came early. With 50 joiners on 18 servers, the first suspended 17 of them, and
crawled on the last for 30 s. It showed as an estimate of the time left that grew from 19 s to 209 s.

Late true replies now have an allowance of their own. Once more than a third of the servers have overdrawn that, it is no gang, and all are forgiven.
Junk is never forgiven. The slowest joiner went from 1.04 times a plain copy to 0.83, in one run each. Up to a third of the honest servers can still be suspended.
