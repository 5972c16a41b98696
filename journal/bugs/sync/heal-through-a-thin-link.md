# A node that gets no blocks does not stay synced if a heal takes about as long as a root is fresh

Open for the first cause. A node with the second now [pauses between heals](../../one-rule-for-healing.md), and answers for part of the time. That test has lost its prefix.

## How it showed

In seed 1000000001074 two nodes heal by snap/1's trie nodes. One peer is of use: it sends each of them 32.2 kB a second, is 213 ms away, and has each root 786 ms late.
Roots are 504 ms apart, and fresh for eight intervals. The simulator asks that both be synced at three roots in a row, and they are not. No wrong answer is given.

Seeds 1000030013144 and 1000070052134 were like it, and pass now. Seed 1000100035949 fails: its one useful peer is two roots late and sends 31 kB a second, and 149 passes took nearly all of the ten minutes.
So do 730003349 and 1000110031245. Seed 1000840000849 looks the same, with an honest peer that sends 32 kB a second and is 1 s late. Seed 1000105203428 passes now, and 1000105040603 had [another cause](awaited-peer-never-asked.md), which is fixed.

## Cause

For three roots in a row, a heal must end within six intervals of its root. The peer's lag takes 1.6 of those, which leaves 2.2 s: ten round trips and no bytes, or 72 kB and no round trip.
In the traces a pass receives 35 to 70 kB. Its longest chain has about twelve nodes, each of which only its parent names: down a clump of accounts, and then down a clump of slots.

**What no protocol can do.** A root cannot be complete sooner than the peer's lag, half a round trip, and the time that the link takes for the leaves that have changed. Where that is longer than a root is fresh,
or the chain changes leaves faster than all links together carry them, no node can be synced. This seed is not of that kind. The trie nodes that change in one root are 11,963 bytes, which puts that bound under 2.6 intervals.
To get near it a node would have to know what has changed without asking, which is what a block tells it.

**A second cause** is the limit on what a heal may write while the last root stays readable (`Options::heal_bytes`). That is 64 MiB in a real node, and down to 2 kB in the simulator. A node whose heals pass it is
syncing for the rest of each, however fresh the root at which it ends. In seed 1000060022357 they end at 5.3 intervals on average, and the node is never synced three times in a row.

**Telling them apart.** Each of these networks was run five times, with other blocks and draws, and then with one thing changed. The figures are the runs that settled.

| seed | as drawn | `heal_bytes` of 64 MiB | four times the rate | a quarter of the round trip | only the first peer | cause |
|---|--:|--:|--:|--:|--:|---|
| 1000106008258 | 3 | 1 | 5 | 5 | 2 | the first |
| 1000106012007 | 1 | 5 | 4 | 5 | 2 | the second |
| 1000060022357 | 2 | 5 | | | | the second |

In 1000106008258 a pass takes 3.9 s on average and the peer is 0.6 s late, and a root is fresh for 4 s. In 1000106012007 a pass takes 4.9 s of the 11.3 s for which a root is fresh, but may write only 3 kB, and the next begins at once.

Seed 1000040002322, which tests [another bug](../connections/slow-dials-throw-each-other-out.md), has the second cause too: a heal may write 2.5 kB. It failed at `2ccf9ec2` and passes at `ee921268`. In the failing run both nodes
kept their far peer, and made 177 passes or more. With other draws 4 of 6 runs settle, and all 6 with `heal_bytes` of 64 MiB. At `c6ddbc0f` it failed in 2 of 8 runs with features left out. So any change of the store can make that test fail.

So the second cause still is one. Such a heal [leaves the root on the disk](../room/large-heal-costs-the-root.md), but to read that root takes memory to undo the heal, and these two nodes are given 4 and 6 kB for that in all.
To keep the undo data on the disk would take a new format, and was not tried.

**Seed 730003349 has the second cause,** and the pause is what keeps it behind. Its heals may write 6 kB. After a pause a heal has eight roots to make up, so it is too large again, and brings the next pause.
Of two draws, none settled as drawn. Both did with `heal_bytes` of 64 MiB, with 50 slots for its two, with four times the rates, or with no pause. The last is no fix, since seed 1000060022357 was the reason for the pause.
To try a heal without a pause now and then might serve both, and was not built.

**Little work is thrown away.** These are from 200 s in the middle of each trace, for the first joiner. The last column is the share of its reply bytes that were for a trie node which it had already been sent under the same root.

| seed | its best peer: round trip, lag | use of that link | fetched twice |
|---|---|--:|--:|
| 730003349 | 12 ms, 6 ms | 63% | 7% |
| 1000000001074 | 213 ms, 786 ms | 52% | 6% |
| 1000100035949 | 197 ms, 989 ms | 57% | 11% |
| 1000110031245 | 323 ms, 1,010 ms | 34% | 7% |

Those shares are upper bounds, since a reply that ends short counts for all that was asked. In the first seed 200 heals end, each seven roots behind. To save the copies would not bring that under three.

## Fix

None. These are the mean ages of a root when it had been healed, in intervals, in the first two or three minutes of the seed. Two runs of nearly the same code differ by up to one.

| | age | |
|---|--:|---|
| before | 12.7 | |
| [smaller requests, and small trees whole](heal-outlasts-freshness-among-many-peers.md) | 10.6 | Kept. Some heals now end at a fresh root. |
| and no new work for slow or failing peers while a quick one has some | 8.9 | It leaves honest peers idle, and gained nothing on the links below. |
| or else 64 requests for a peer whose replies queue | 7.8 | It passed one of four runs. Requests then go out nearly empty, and beside a server that limits their number a join took four times as long, or did not end. |
| with that, a copy for a prompt peer of what any other holds | 7.4 to 7.8 | It passed three of four runs, after 260 to 340 s, but has the same fault. |
| or, with that, every node that may differ in storage and deep places | 7.1 | No other of some thirty variants did much better. |
| or, with that, every node that may differ anywhere | 20.2 | The link is full. |

So round trips can be bought only with bytes that this link does not have, and no variant ended its heals within six intervals more than now and then.

A little room does not make it certain. With twice the rate one run settled after 86 s, and with seven tenths of the round trip after 21 s. But three runs with two thirds of the round trip
had not settled after a minute, at ages of 7.7 to 8.1, and of two that ran for the whole ten minutes, one failed. Between the bound and such links, whether a node stays synced depends on how much the next few blocks change.

## Cost

None.

## Test

`known_issue_two_nodes_that_heal_through_one_thin_link_become_synced` and `known_issue_a_node_whose_every_heal_is_too_large_to_keep_its_last_root_becomes_synced` in `testing/simulator/src/tests/`.
