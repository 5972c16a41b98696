# Peers are kept in fixed pools

**Status: stands.** It was also meant to save 900 lines, and did not: the peer manager had 2,185, and has 2,287.

## Problem

All peers competed for one set of slots, by a rank and a list of exceptions. Three things followed.

- Joiners found each other useless and swapped each other out. A hundred made 1,000 to 2,450 dials a second in their first 40 s. To share pieces, they must stay connected.
- A site was a crowded subnet, to its own nodes too. Six real nodes of one site each had the other five after 2 s, and one after 30 s.
- A node that fell behind dialled every slot, just when the network was short of processor time.

## Chosen

[Six pools](../docs/design/limits.md#peer-slots), each with some slots kept for it. Joining, being behind and being synced change only the numbers. One rule says who is proven, where there were four passes, and
ranks are gone. Subnets are dialled in turn at every node, where only a node with three slots did that, and all dials share one rate.

**Pools lend their empty slots.** Pools that never do were not built: a lone joiner would lose over half of its servers to pools with nobody in them, and a crowd could not use the slots of servers that do not exist.

**Near means our own subnet,** as the connection shows it. Timing the handshake was considered and not built. A node would have to dial everybody to find five near ones among thousands, and a gang can be the
nearest. What is measured is what a peer delivers: near peers that give nothing are swapped, and a fast peer of any subnet is proven.

## Measured

No joiner passed on pieces yet in either build. In the simulator, with `--shrink 0.03`:

| | before | pools |
|---|--:|--:|
| `flash-crowd`, dials a second by all 104 nodes: the first 10 s; 10 to 40 s | 2,453; 981 to 1,414 | 175; 31 |
| the same, cores busy from 10 to 40 s | 2.8 to 3.7 | 0.7 |
| `heal-storm --shared-cores 3.5`, median peers after the cut | 54 to 70 | 25 to 30 |
| the same, all synced after the cut ended | none of the 36 in 140 s | in 76 s |
| `gang`, join in s, three seeds | 82.8, 83.1, 84.1 | 82.8, 82.9, 83.3 |
| `churn` | 83.8, 82.3, 82.9 | 83.5, 82.5, 82.2 |
| `one-honest` | 23.9, 24.5, 27.0 | 24.2, 23.9, 26.5 |
| `needle`, median and worst of twelve seeds | 27.1, 32.4 | 25.9, 28.2 |
| `short/needle` at full size, which has three slots | 16.5, 25.8 | 12.6, 16.9 |
| random networks with few slots that settled, of 527 | 526 | 527 |

With real processes, on three cores of a machine whose load was over 100:

| | before | pools |
|---|--:|--:|
| `short/siege`, with sybils and floods: join in s, three runs | 4.4, 4.6, 4.6 | 4.4, 5.0, 4.7 |
| 40 joiners, ten behind NAT and six at a site: how many of its five mates each of those six has after 10 s | 0 to 2, one run | 5, in five runs |

There the last joiner had ten peers only after 5 to 10 s. The cores were full, and its peers suggest that discovery had not yet told it of any fellow; that was not traced. When records come at 64 a second and dials take no time,
a thousand peer managers, half of which cannot be dialled, have at least eight peers each after a second. That is a test.

## Why it is not shorter

The guess was that most special cases came from sharing one set of slots. To check it, 27 rules of the new code were switched off one at a time. Without any of 23, a test failed. The other four had no test, and have one now.
Some of those that pools were expected to replace:

| without | this comes back |
|---|---|
| a swap for a dial that was overtaken | [a far peer loses every swap](bugs/connections/far-peer-loses-every-swap.md) |
| a slot for a lost peer | [it waits for a swap](bugs/connections/lost-peer-waits-for-a-swap.md) |
| the trial of the extra servers | [the prompt peer is dropped at once](bugs/connections/prompt-peer-dropped-at-once.md) |
| the fourth dial | [servers are passed over](bugs/discovery/servers-passed-over.md) |
| the callers' queue, or the minute that follows it | [sybils that keep asking](bugs/connections/sybils-that-keep-asking.md) shut a joiner out |
| the first turn, or the callers that came first | so do idle sybils with more subnets than there are slots |
| the redraw | [a crowd stays on the first servers](spreading-a-download.md) |

These are about who leaves *within* a pool, which pools do not decide. One cycle through all known subnets was not built either, since beyond [the first few](first-subnets.md) a gang has most of them.

## Wrong guesses

- **A fellow that has synced can move to the servers' pool.** A gang could then be dialled as joiners, sign new records, and so take every server's slot that is not proven. Found by reading. A fellow now stays a fellow.
- **A late answer to a dial may take any empty slot.** On full cores handshakes took over a second, so more dials were made, and a joiner that should have had ten fellows had 25. Only servers may now.
- **A rate of dials costs nothing.** A table of dead records then takes over four minutes, and the bootnode came last. While no peer is useful, it now gets the fourth dial after 10 s.
- **Seed 1000040002322 tests slots.** It failed with the first version and passed with the second. With other draws its network settled 7 times of 12 before, and 4 with either version. In the traces that were read both nodes had the good peer throughout,
  and [healed through one thin link](bugs/sync/heal-through-a-thin-link.md). With no swaps after 130 s it was 2 of 12. Since the rule for healing has changed it is 12 of 12.

## Left

- A follower behind NAT, whose record we lack, waits with the other callers. So did every server while [a gang filled their pool](bugs/connections/gang-fills-the-pool-of-servers.md).
- A full server gives a whole site one subnet's share. The site then depends on its far fellows.
- A joiner whose servers are all useless tries four a second once its burst is spent. It could try as many as it had slots.
