# Joiners trade at a grid of pivots, and go on at the old one while they move

**Status: stands, but [windows and pieces are now sized otherwise](filling-a-crowds-links.md).** [The design](../docs/design/crowds.md) says what was built, and [pieces-by-hash](pieces-by-hash.md) has the serving side.

**The problem.** A joiner gave nothing until it was synced, and all took the lowest keys first. In `flash-crowd.toml` a hundred took 443 s, where the bound is 27.

Figures are from `larkspur-lab simulate`, one seed each, on copies of that file with 30 joiners and two servers at `--shrink 0.25`, unless stated. A hundred joiners were too slow to iterate
with on a machine at a load of 100 to 1,800. Shrinking makes every fixed cost four times as heavy. "1.05 / 1.22" is the median and the slowest over the bound. Most rows change several things at once, so they
do not say what each gains alone.

## Moving the pivot

No root outlives the join, so the crowd must move, and after a move nobody can serve until it has the blocks and the new upper nodes.

| option | |
|---|---|
| Move as a lone joiner does: wait for old ranges, roll, ask only at the new pivot | Not built. All would be idle together for the roll and a pass, which the traces later put at 2 to 6 s in every 12. |
| A job that surveys the store against the new root, with its own fetching of nodes | Agreed on, then dropped. A heal pass over what is held does the same, confirms debts, and also works without blocks. |
| **Go on at the earlier pivot, and apply the blocks again over what came late** | Built. The crowd's rate through a move was 25.8, 25.3 and 24.8 MB/s, of 28.1. |

## Steps

| | crowd | site of six |
|---|--:|--:|
| First version: random rarest cells, one window for fellows, servers kept busy as by a lone joiner | 1.11 / 1.24 | 1.46 / 1.50 |
| Windows for servers, far and near fellows; newcomers really reach the grid; finished fellows have no vote | 1.05 / 1.22 | 1.31 / 1.35 |
| Who brings an account begins its debts; the rest is chosen by bytes (`--scale 0.6`) | | 1.08 / 1.12 |
| A smaller fixed part in the window, the serving side's bound, fewer and larger pieces, fewer hints | 1.09 / 1.31 | 1.09 / 1.14 |

With a third of the joiners bad the second row's successor gave 1.11 / 1.19. The last row is worse in the simulator than the second. It was kept for thin links, where a floor of 512 KiB
made replies take 2.5 s, and for real processes: 16 joiners at `--scale 0.6` on five loaded cores went from 21.1 / 22.8 s to 19.2 / 21.7 (bound 16.3). Verifying pieces on the engine's thread took the
pool's share of a joiner's samples, mostly spinning, from 28% to 2%. But processor time was 3.1 s before and 3.6 after, in one noisy run each, so no saving is shown.

## Where the servers are the limit

Two servers of 8 Mbit/s; the bound is 51 s. They now send 1.3 copies, and the joins take 1.29 / 1.34. The second version had not finished at 76 s.

- Debts first sent every joiner to the servers for the same few trees. Accounts first found the giant last. Hence the rule that whoever brings an account begins its debts.
- Every joiner fetched each move's nodes from a server: 5.1 MB in 80 s. With lots it was 1.8 MB in 66 s. Blocks from servers went from 1.6 MB to 0.8.
- A request for a whole tree claimed all of a giant for seconds, and trees looked unheld between a move and the next comparison.
- What is left is mostly the end. The last pieces wait in the servers' queues behind copies of each other, for a time that grows with the number of joiners and not with the state.
  So a state of 1 MB and 24 joiners take 3.2 times the bound (it was allowed 18), and that test is still a known issue.

A site of fifty takes 1.48 / 1.53, with its link as the limit. The honest servers sent it 1.0 copies; what the bad ones added was not counted, so the aim of 1.3 is probably missed.

## When the servers die

Killed during a move, the crowd failed in three ways, one after another.

1. A node above a subtree of which each joiner held a part was known to nobody at the new pivot. Now hints and storage roots of the earlier pivot are kept, and a pass with nobody to ask starts again.
2. The blocks to apply again had left the window. Now they are kept.
3. Everyone had the whole giant, and nobody its account's new leaf. Now the store works that out.

Then 30 of 30 finished, at 1.07 / 1.33. Several other failures were no defect: the servers had sent 1.2 to 1.8 copies, and the crowd still lacked pieces. Servers that are not the limit send many
duplicates, since a joiner knows only its neighbours' holdings. The first form of the test killed at fixed times and so had that false premise. It now kills after 2.5 copies.

## Wrong guesses

- *A window of rate times time finds its own size.* It collapses when replies are slow for another reason, such as our own full uplink. Two joiners among twenty servers took 2.02 / 2.47, and one alone 0.98.
  Widening it by servers over fellows gave 1.26 / 1.41. Peers that only said they were joiners had doubled a lone join in the same way; that is now 23.4 s against 22.3 without them.
- *Finished joiners are just servers.* They announce only the newest roots, outvoted the first servers, and pulled the last joiners off the grid.
- *Any fellow may take part in the lots.* A gang that only greeted as joiners was waited for at each move: 35.0 s, where 30.9 is allowed. Counting only fellows that deliver gave at most 26.4 in four seeds.
- *Fetching blocks ahead is free.* It brought out that a resumed download dropped saved blocks from before the window while it chose a pivot, which broke promise 3.

## Not done

Synced nodes of a site each fetch blocks from afar. Rarity counts fellows and not subnets. `GetNodes` can bring whole paths in one round trip, and the pass does not use that.
