# The worst gang is searched for, not scripted

**Status: stands.**

**The problem.** Three scripted attacks, on healing, on one code and on blocks, stalled a node without a lie. The first
round's checks missed them because each simulated bad peer had one habit, acted alone, and never chose its moment. Scripting those
three would test a new scheduler only against the old one's faults. [docs/testing/gangs.md](../docs/testing/gangs.md) describes what we built instead.

Times are virtual unless they are the lab's. Searches ran at the lowest priority on a shared 32-core Xeon at a load of 50 to 300,
so we give the number of strategies tried as well as the minutes.

## Strategies are rules on what a peer can see

Two lists, in which the first match applies, over the kind and size of a request, how often its work has been asked for, and the
victim's progress. We did not try a list of decisions for each request: one change would shift every later request, and such a find
could be neither read nor played by real processes. Nothing names a timeout or a rank, so the same files ran against both schedulers.

Two things had to be added before the scripted attack on healing could be written in it. Members that hold the same work must let
go *together*, or they stay late and lose their rank. And the gang must be able to hold one piece of work at a time (`holding`).

## Small states mislead

A run should be cheap, so we began with 7 MB over 10 s. There, 16 more *honest* peers made a join of 13.1 s take 16.8 s, since each
peer's share of the link was less than the smallest request. With five times the state it was 10.5 and 10.7 s, at five times the cost.
What matters is the rate for each peer, so the short course keeps the small state and takes 4 s. The chain is made once and shared by
all runs, and the checks of whole states are off. A run then costs about 0.02 s of processor time for following, 0.15 s for a short join
and 0.6 s for a long one. `--scale` tells a real attack from an artefact.

At first finds competed by the kind of request that their rules spent most time on. One attack on storage then filled every class,
with idle rules for disguise. Now a class is what the rules name.

## It finds the old scheduler's stalls unaided

Commit `f7515cd` has the search, and a scheduler whose traces equal those of `4db00000`. Each search began with no strategies.
Figures are the mean of seeds 0 to 7, and 60 s is the limit.

| `larkspur-lab search` | tried | find | without | with |
|---|--:|---|--:|--:|
| `--course follow --time 20s` | 692 | **blocks:** wait 17 s before any answer | 0.1 s | 7.0 s behind, then a heal |
| `--course short-uplinks-heal --limit 60s --time 10m` | 3,065 | **code:** send 15% after 1.3 s, and never a lone one | 6.9 s | 45.6 s |
| the same | | be fast until 30%, then send 15% after 1.2 s | 6.9 s | 60 s |
| `--course short-downlink-heal --limit 60s --scale 2 --time 8m` | 2,258 | **heal:** claim only the oldest five roots; send 3% of the nodes after 665 ms | 5.4 s | 60 s |
| the same, without `--scale 2`, for 10 minutes | 2,145 | the same claim; hold nodes until an honest peer is asked | 6.0 s | 16.2 s |

The search for the heal ran just before that commit, without the condition `keys`; its find replays there with the same times. The find
for code is not the scripted one, which has each member in turn refuse one code just before it is late. That needs three rules to
be right at once. The search did not reach it, and as a script (`code-relay.toml`) it stalls one seed in eight at `--scale 3`.

## What it found in the new scheduler

| strategy | harm | cause | found by |
|---|---|---|---|
| `overshoot` | 1.57 times | True ranges that ran past their span used a third of the link. In small networks they inflated the tree's estimated size until requests covered nothing: seed 1000861 never ended. | the search's first 90 s; random seeds |
| `padding` | 1.42 times | Needless proof nodes were accepted. | reading the verifier |
| `first-and-slow` | 7.9 s behind, or 12.9 s | Only peers that had announced a block counted toward its deadline, and the gang announces first. | random seeds |
| `huge-burst` | 1.46 times; 1.74 on the thin course | A reply far over its budget was read whole before it was called a lie. | the search, then by hand |
| `burst` | 1.24 times on the thin course, which is allowed | The largest reply that is still read, once each time that its address is let back in. | by hand |

All but `first-and-slow` are one attack: TCP gives a third of the peers a third of the link, so any waste that is tolerated costs up to 1.5 times.

**The search missed `first-and-slow`,** and the fault was the course's. Its gang was honest during the join, so every member had a short
round trip on record and could not earn a long deadline. Random seeds, whose gangs are bad from the start, failed six times in about
8,000. Now the members that dial arrive after the node is synced, and the search found it within a second. A search is as good as its
courses, so the ordinary seeds keep their random gangs. The `thin` course was added for the same reason: the rule that leaves a slow link
to a few peers never acted in a join of 20 s.

## With real processes

Members relay each request to each other over their own RLPx connections, cut to its first item. A shared file would have been simpler,
but would not reach other machines.

Attacks do not add up. A gang that also sat on a joiner's blocks, or whose every member held a last range, was late when the heal
began and had lost its rank. So in `lab.toml` blocks are withheld only from synced nodes, and three members hold the last ranges.

These are single runs of `testing/scenarios/gang.toml --scale 0.2` against the node of `4db00000`, where a plain copy takes 16.4 s. The lab
was built from about `f7515cd`, with the number of lark/1 messages set back to that node's nine:

| strategy | changes a root | join |
|---|--:|--:|
| `old-pivot.toml` | 20 | still healing after 164 s of it, when the run ended |
| `lab.toml` | 20 | still healing after 105 s of it, when the run ended |
| `old-pivot.toml` | 500, as in the file | 39.1 s; 35.0 s without rolling forward |
| `lab.toml` | 500 | 23.3 s |

So the stall is real, but with the file's own 500 changes a root our gang only slows the old node, and at full size earlier versions of
`lab.toml` cost it 1.10 to 1.24 times. We first blamed the machine's load alone, because the scripted attacks, which depend on a
slack of 150 ms, did not stall it either that day (18 and 37 s). But the find depends on a narrow heal, which is what the courses had. We
think that a wide level reaches the honest peers because the gang cannot take all of it. `--changes` now makes the courses' heals wide.

**Not searched:** gangs that speak only snap/1, handovers, and gangs that mix in lies.
