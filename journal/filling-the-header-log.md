# No gap is crossed, so every node fills its header log

[The design](../docs/design/headers.md#filling-the-log) says what is built. This replaces the crossing of gaps in [the anchor's entry](the-anchor.md), and the holes that [the header log's](header-log.md#what-is-left) had left.

## The problem

A follower crossed a gap that its peers did not fill within about 10 s, and could so [replace blocks that it had given as `finalized`](bugs/trust/follower-crosses-to-a-second-chain.md).
The timer was there because gaps were common: a node had only the headers since its own join. Without the timer, a follower whose peers had all joined during its absence would wait for a person.

## Options

| question | taken | not taken, and why |
|---|---|---|
| When a joiner fetches the past | After the join, in the background. | Before it says `synced`. A join would wait for up to a trust period of headers, and for peers that may not have them. |
| Who fetches | A walk of its own, with one request at a time. | The fetcher of links. It asks twice as many peers whenever a reply takes 250 ms, which is right for a node that waits and wrong for 76 kB on a thin link. It also keeps links in memory that nobody needs. |
| How holes are found | By following hashes through the log, at each start and once a day. | A saved list of holes. A bad sector makes a hole that no list knows of. |
| What is left to walk | A few stretches, each with its own top. | One cursor that starts again from the base. Most upgraded networks have a past that nobody has kept, and each try would read the whole log above it. |
| When trust had expired | If the network file is dated a trust period after the node's block. | By the clock: a node that waited at a gap for a trust period would cross it, which is a timer again. |

The last choice errs toward waiting. A follower that gets a file from before its trust ended stays `unlinked` if no peer has the headers, until it gets a current file.

## What went wrong on the way

The first walk paused after every step for that step's share of a second, however small. An idle engine wakes only once a second, so a joiner of a chain of 45 blocks had no past for a second after its join.
Two of the testers' cases stop the joiner's only source at that moment, and their followers stayed `unlinked`. The walk may now be a second ahead of its pace.

The simulator's test of two joiners with thin uplinks then failed: the second joiner took 32.65 s where it had taken 32.0 s, and 32.5 s are allowed. The first had sent its request for headers through the uplink that served the second.
Of seven other seeds six did not change, and one gained 0.1 s, so that test is at its limit without the walk too. But in a crowd the first to finish would take 76 kB a second each from the servers of the last, so a walk now leaves its first 30 s to peers that are joining. That gain was not measured.

## What it costs

| who | cost |
|---|---|
| a node that comes back beside a peer with the headers | Nothing new: it fetched the same links before. |
| one whose peers have all just joined | It waits until their walks have reached its block: a second for each 1,000 blocks between that and their join, by the walk's pace, and up to 30 s more if those have a peer without a root. |
| one whose peers have not kept the headers | A follower was back after 2 to 10 s. It now waits for another peer, or for `--give-up-block`. That affects peers of 0.3.0 or earlier, and peers that joined with 0.4.0 during the absence. |
| a joiner | 76 bytes of traffic and 82 of disk for each block of the trust period, or of the whole chain if there is no such period. |
| every node | One reading of its header log at each start and each day, at 410 kB a second. |

These follow from the constants. The effect on a slow volume was not measured.

## Tests and judges that changed

| test or judge | change |
|---|---|
| `only_a_node_that_has_confirmed_nothing_crosses_a_gap_that_no_peer_fills`, `a_node_that_has_confirmed_nothing_gets_past_peers_that_trickle_headers_and_keep_reconnecting` | The follower must keep its block, say `unlinked`, ask for peers, and go on beside an honest peer. |
| `a_joiner_asks_for_no_header_and_keeps_those_from_its_join_on` | The join must end with no header answered, and the node must then get them all, at its pace. |
| the simulator's judge of the floor | It excuses a crossing only after a trust period. |
| the simulator's operator | It also gives up a block of which the node says `unlinked`, if the chain has replaced that block and the network file does not vouch for it. Such a node [used to halt](bugs/trust/foreign-block-accuses-the-validators.md). |
