# Fellows that cost time

Joiners with servers to spare should lose nothing by meeting each other. Small scenarios were simulated, each with one joiner and with a few.
Three kinds were far slower with fellows. Figures are the slowest join in simulated seconds, one run each.

| scenario | alone | before | after |
|---|---|---|---|
| 1. Two joiners, `--roll-forward never`. Six servers keep 8 roots, and one of 200 kbit/s keeps 128. Three seeds. | bound 41 | 167, over 200, 58 | 45, 45, 44 |
| 2. Three joiners on lines of 12 and 1 Mbit/s | 19.2 | 24.5 | 19.6 |
| 2. Two on lines of 2 and 0.2 Mbit/s | 40.5 | 56.8 | 43.8 |
| 2. The same, with `never` | 41.0 | 66.9 | 44.0 |
| 3. Three joiners, `never`, 150,000 leaves, 300 changes a second, a window of 8 s | 45.4 | over 120 | 47.5 |

The changes for 1 and 2 were measured together, and that for 3 on top of them. Ten joiners on three thin servers took 31.4 s before the first two, and 31.8 s after.

1. **One peer kept the pivot.** It stayed while any peer announced it, so that newly synced nodes could not outvote the first servers. Now those that have had it vote.
2. **Each filled the other's uplink**, and its own requests waited behind the pieces. The queue's bound on pieces under way is not enough, since one piece takes such a line a second.
   Far fellows are now left alone while all together could add under a quarter.
3. **The last heal went by whole nodes**, and so did one at every pivot. None ended before its pivot did. Such a joiner now stops trading.
   The trace also had 24 s without a request to a server. The first guess, that servers had been suspended for waste, did not fit it. By reading, the wait by lot for
   nodes (up to 5 s) outlasted each pivot (4 s). A cap of an eighth of the window was tried and left out: its gain was not measured, and with it a
   joiner finished before the server died in the test of a dying server.

Not tried: passes by diffs that also bring the nodes which proofs need. That would remove the third cause for large crowds too.

Still slower with fellows: five joiners 1.2 s away from their servers took 64 s, and one took 41. That was measured before the third change.
