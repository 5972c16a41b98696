# A node looks for the first subnets in a random order

**Status: partly replaced.** The order stands. The first subnets now come [from the bootnodes](bootnodes-know-every-subnet.md), and this search is for when they do not know them.

**Problem.** [The bound](../docs/design/bound.md) assumes that a third of the servers that we dial are bad. But bad nodes can list only each other, while honest ones list
everybody. Each step of a crawl then leaves more of what we know to the gang: a third, then five ninths, then 70%. A small network is found whole, so
the test with 400 servers showed nothing. In one of 10,000, three quarters of a joiner's peers were bad.

**Method.** The real crawl, schedule and peer manager in virtual time, with modelled servers. A third of the subnets, and of the bootnodes, are bad. Each figure
is the gang's share of the 38 peers of 8 to 24 joiners, and is good to about three points. A gang with *spare keys* has ten more servers in each of its subnets, which no honest node lists.

    cargo test --release -p larkspur-net --lib the_share_of_a_clique -- --ignored --nocapture

## No crawl by node id can do it

| 10,000 subnets | a third | the same with spare keys | 3%, with 100 or 200 keys in each subnet |
|---|--:|--:|--:|
| the nodes heard of last go first, as before | 74% | 80% | 31% |
| twenty lookups of random ids | 69% | 83% | 30% |
| all nodes near one random id, with turns for those who list them | 52% | 74% | 43% |
| the same without turns | 45% | 80% | 67% |
| **the first subnets in a random order** | 34% | 32% | 4%, in its first form |

The better a crawl finds the honest nodes that a clique leaves out, the more it rewards spare keys, since the two look the same. In both there is one side that lists only itself,
and one that lists both and so has more nodes. Only in the first case is the larger side honest.

Staying within two steps of the bootnodes would limit any gang to five ninths. It was not built: it needs honest bootnodes, and keeps a crowd on the few servers near them.

## Chosen

A gang chooses its ids, but not its subnets. So each node draws a seed, which puts all subnets in a random order, and dials among the first. A new request
asks another node for those that it knows near some place in that order. Any honest node can answer it, and a bad one can add only its true share, or records that never answer.
A node that has answered is dialled before one that we know by hearsay.

| subnets | 400 | 2,000 | 10,000 | 40,000 |
|---|--:|--:|--:|--:|
| before | 34% | 54% | 74% | 78% |
| before, with spare keys | 56% | 79% | 80% | |
| now | 34% | 32% | 34% | 35% |
| now, with spare keys | 32% | 34% | 32% | 35% |
| now, with made-up records in all the first places | 31% | 20% | 17% | 25% |
| now, with a burst of 300 queries and not 600 | | 38% | 39% | 60% |

The model takes each honest node to have heard from 600 others, and its made-up records fail at once. The burst is twice as long as it was, but once the list is full a query brings
eight records and not up to 29. Ethereum clients do not know the request, so among them the first two rows still hold.

**Wrong guesses.** Querying the very first subnet that we know followed the gang, which tells us of all its members at once. Asking each node for the subnets near its own place
drifted away from the first places. Now both are drawn from the first 96.

## Left

A gang can call on every honest node from each of its subnets. It then fills most of their lists of 1,024, and their answers reveal few honest nodes. With such lists in the
model it got 29%, 45% and 83% of the dials among 2,000, 10,000 and 40,000 subnets (8 joiners each). The last takes 13,000 subnets and 350 million handshakes.

Keeping half of each list for the nodes that we have queried was built and dropped. Only about 115 of those 512 are honest, hardly more than survive anyway, and with 150 the
gang still got 67% among 40,000. The cure would be nodes that remember the whole network, as bootnodes could.
