# Why roots are late on home uplinks

**Status: open.** The causes were traced, and no change that was tried is kept.

**The problem.** In `home-outage.toml` under half of the roots are applied within an interval, and in some runs a server falls 18 roots behind. [The joins got slower too](crowds-that-heal.md#home-uplinks-in-an-outage).

The runs are of real processes on four cores, with a third of that network: 3 fast nodes, 26 on 5 or 7 Mbit/s, 4 laggards, 6 leeches, 6 sybils and 5 joiners. A block has 45 kB, and a join's bound is 16.8 s.
It shows all three symptoms, and takes 75 s. Every request for chunks and every review of the throttle was logged. **Each row is one run.**

| | roots within an interval | 99% within, s | worst lag | joins: median, slowest, s |
|---|--:|--:|--:|--:|
| as it is | 44%, 47% | 3.3, 3.2 | 4, 4 | 19.9, 22.5; 18.9, 20.4 |
| `--serving-rate` at 94% of each uplink, which is a perfect throttle | 53% | 3.0 | 4 | 19.8, 20.0 |
| a peer whose replies take twice the median stays doubted | 44% | 12.9 | 18 | 18.7, 27.0 |
| and the throttle takes the link for full when full sockets carry half of its bytes | 46% | 3.4 | 4 | 18.2, 19.9 |
| and a chunk is late after twice the usual time, not four times | 46% | 3.3 | 4 | 17.4, 19.9 |
| the third row, but a slow reply halves the window, and a crowded peer is asked for a sixth of a block at a time | 30% | 3.8 | 5 | 19.4, 34.5 |

## Where the time goes

While the fast nodes are there, the median node has a block after 0.2 to 0.4 s. They send most copies themselves. During the cut it takes 1.0 to 1.4 s, so the roots that are on time are mostly those from before the cut.

- **The first two roots after the cut take 2.3 to 2.6 s.** The chain feeds four nodes, of which three are cut, and it gives their seats to others only after two intervals. That alone is 4% of the roots, so the aim of 99% cannot be met with this feed.
- **The first holders are asked for whole blocks.** A window that grew while links were quiet is only halved by a pause, and grows again in each burst, since it is judged by that burst's own first reply.
  A node that has asked for all chunks announces none. So twenty neighbours share one holder's uplink for most of a second, and trade little. Smaller requests made it worse, since each costs a round trip of 120 ms and a wait for the uplink.
- **Sybils stall single chunks.** One answers its first request at once, from its saved allowance, and so is trusted with a second. That is late only after 1.15 s.
- **The throttle overrates the link.** It held 1,012 to 1,128 kB/s for a link of 875. Its estimate grows by 0.5% a second, and falls only if the group sends under 80% of what it may, or if all members are full. Idle followers are members, so that seldom happens.
  The relay's buffers then stay full, and a block gets one connection's share beside the leeches, which take over half of all bytes. But the second row shows that mending this would gain only a few points.

The wrong guess was that one of these is the cause. Each reply of chunks takes 300 to 400 ms in the median, and a block needs three or four in a row. To halve that would need the first holders to push distinct chunks unasked.

## The lag of 18

That node had 16 to 18 peers, where others have 30 to 40. All that sent it chunks were two fast nodes, the six sybils and the four laggards. After the cut it got one block every two seconds from the laggards, and it met no honest peer until the fast nodes came back.
The lab's honest bootnodes are its first peers, and so are cut too. The likely cause is that discovery had found no other honest node, but that run had no log of it.

## The joins

The slowest join varies from 20 to 27 s between runs, which is as much as the change since 0.2.0. So one run for each of the four suspected commits would show nothing, and they were not tested.
Joiners and leeches have the same rank at a server, and an equal share of all uplinks is about what the joiners need.
