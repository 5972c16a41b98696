# The bootnodes know every subnet

**Status: stands.**

**Problem.** A node finds [the first subnets in its order](first-subnets.md) by asking others, who each kept 1,024. A third of 40,000 subnets could call on everyone, fill those lists, and
[become 83% of a joiner's peers](bugs/discovery/gang-calls-on-everyone.md). The search also took 600 queries, and each record in each answer had its signature checked, known or not.

**Method.** The real crawl, schedule, directories and peer manager in virtual time, with modelled packets. Two of six bootnodes are bad. Figures are the gang's share in a joiner's first 30 s.

    cargo test --release -p larkspur-net --lib the_share_of_a_clique -- --ignored --nocapture

## Options

| | |
|---|---|
| Every node keeps every subnet. | No node has met more than a few hundred honest ones, so the room would hold only the gang. Not built. |
| One public ring of subnets, on which each node keeps its neighbours. | It needs no bootnode, and few queries. But the ring is public, so a gang can choose addresses on one arc, and surround every joiner that draws it. Not built. |
| **The bootnodes keep a server of every subnet.** | Every node already calls on them, the order stays private, and one honest bootnode is enough. Other nodes keep 1,024 as before. |

## What each step gained

40,000 subnets, and a gang that calls on everyone. The last row has 24 joiners and the others six. The peer manager got its pools between the last two.

| | of the peers | of all dials |
|---|--:|--:|
| bootnodes keep every subnet, and a joiner pages through the first 96 | 40% | 52% |
| the same with a burst of 128 queries, not 600 | 82% | 66% |
| nodes that most bootnodes name are queried first, and the burst ends once the first subnets have answered | 44% | 48% |
| 144 subnets are paged, and the peer manager hears of only eight servers in the first 3 s | **33%** | **36%** |

**Wrong guesses.** I took it that to know the fair set was enough. But queries took turns by who had named a node, so four honest bootnodes had four turns beside hundreds of the gang.
Then the peer manager filled its slots from the first answers, of which bad bootnodes give a third whole. And it draws from the first 96 that are *not* yet peers, so it drew from beyond the pages, where only the gang is known.
A test also showed that a node with a full list could take over 25 minutes to call on a bootnode again. They now come first.

| subnets | 400 | 2,000 | 10,000 | 40,000 |
|---|--:|--:|--:|--:|
| the gang calls on everyone: peers / dials | 31% / 38% | 33% / 36% | 31% / 38% | 33% / 36% |
| all bootnodes are new, and know 600 nodes; the gang lists only itself | 31% / 38% | 26% / 39% | 26% / 46% | 25% / 49% |
| all bootnodes are new, and the gang calls on everyone | 31% / 38% | 29% / 37% | 47% / 54% | 85% / 81% |

The last row [stays open](bugs/discovery/gang-calls-on-everyone.md). In the second the wait does harm at 40,000: the gang has 71% of the first 38 dials, against 49% without it, and later swaps make up for that.
The model does not have a gang call on the joiner itself.

## Costs

A bootnode sends each starting node up to 21 pages of about 1.1 kB. In a network of over five hundred subnets, a joiner has only its bootnodes, saved peers, fellows and eight more servers for its first 3 s.

## The cost of a start

A known record is no longer checked again, nor passed to the peer manager more than once in 10 s. A node on which the bootnodes agree is asked only for its own record.
A joiner asks the bootnodes for fellow joiners in its first request. These were measured only together.

Real processes on two cores, each in its own subnet, with three bootnodes. The figures are the processor time of four new nodes in their first 8 s, on a machine with a load of over 100.

| nodes | before | now |
|--:|--:|--:|
| 121, two runs of each | 511 to 594 ms | 189 to 287 ms |
| 241, one run | | 272 to 356 ms |

The aim was 200 ms, whatever the size. The queries stop growing at 144 subnets, but no larger network was measured. Under `perf` the figures were about 100 ms more.
The top of the profile is now the curve arithmetic of handshakes: one for each of 144 subnets, one for each node in the table when our record changes, and one for each dial.
An idle node with a root every 2 s still takes 3.2 to 4.8 ms a second. That profile is flat, over gossip, queues and wake-ups, with no function of discovery among the first thirty.
