# Measuring against go-ethereum

**Status: partly replaced.** The method stands. The figures are of the first store and of healing node by node, both since replaced;
[the current ones](results-before-0.4.0.md#against-go-ethereum) are elsewhere.

**Problem.** The targets, on 20 million leaves and 4 cores, are a join 15 times faster on 15 times
less CPU, a third of the servers' CPU, and a heal of 63 roots 20 times faster.

**How it is set up, and why.** [Against other clients](../docs/testing/other-clients.md#the-benchmark-against-go-ethereum) has the method.

- The chain stands still. geth's join would lose its pivot on a moving one and ours would not, which
  would mix healing into its join time. So join and heal are timed apart.
- Blocks are withheld by giving our joiner a root source and no validators. The servers are unmodified.
- No transactions could make the scenario's state, so geth's database is built from the lab's leaves
  with geth's own trie code. That has it compute all 64 roots, which Larkspur must match.
- A wrong first guess: size on disk as allocated blocks gave geth 2 GB for 200,000 leaves, because
  Pebble reserves room for its logs. It is now the files' lengths.

**All runs were on a machine of 32 cores shared with other work.** CPU and bytes are fairly steady.
Wall times are not, least of all ours.

`make bench-geth` at 6d933cfa, with a load between 100 and 540, falling in the last round:

| joiner | servers | join, s | joiner CPU, s | server CPU, s | peak memory, MB | received, MB | written, MB | on disk, MB | heal, s | heal CPU, s | heal received, MB |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| geth | geth | 77.8 | 271.1 | 33.2 | 4544 | 1176 | 16366 | 5373 | 43.87 | 44.2 | 75 |
| larkspur | larkspur | 4.9 | 13.5 | 4.3 | 457 | 998 | 1179 | 1076 | 4.25 | 8.2 | 76 |
| larkspur | geth | 16.9 | 22.4 | 24.1 | 786 | 1069 | 1438 | 1096 | 5.97 | 8.8 | 73 |
| geth | geth | 127.3 | 216.6 | 32.2 | 4988 | 1181 | 14699 | 5143 | 38.82 | 37.6 | 75 |
| larkspur | larkspur | 8.4 | 12.3 | 3.8 | 496 | 998 | 1175 | 1076 | 6.30 | 7.3 | 78 |
| larkspur | geth | 13.4 | 19.6 | 19.0 | 795 | 1065 | 1402 | 1090 | 6.75 | 8.7 | 73 |
| geth | geth | 125.4 | 265.2 | 34.6 | 4835 | 1158 | 16076 | 5489 | 43.15 | 48.7 | 75 |
| larkspur | larkspur | 4.0 | 11.9 | 4.3 | 491 | 998 | 1169 | 1076 | 2.05 | 6.8 | 75 |
| larkspur | geth | 6.1 | 19.2 | 20.8 | 808 | 1062 | 1380 | 1090 | 2.20 | 7.2 | 73 |

| geth over Larkspur | medians | geth's best, Larkspur's worst |
|---|--:|--:|
| join, wall time | 25.3 | 9.3 |
| joiner CPU | 21.5 | 16.0 |
| server CPU | 7.8 | 7.4 |
| heal, wall time | 10.2 | 6.2 |

Our side again just after, with the same binary, at a load of 52 to 61:

| joiner | servers | join, s | joiner CPU, s | server CPU, s | heal, s | heal CPU, s |
|---|---|--:|--:|--:|--:|--:|
| larkspur | larkspur | 4.1, 3.6, 3.9 | 13.3, 12.2, 11.4 | 5.1, 4.2, 4.2 | 2.29, 2.39, 2.82 | 7.4, 7.9, 7.8 |
| larkspur | geth | 6.3, 7.6, 7.3 | 19.3, 22.4, 20.5 | 23.2, 26.0, 24.7 | 2.85, 2.61, 2.63 | 9.0, 8.6, 8.3 |

geth alone, earlier, at a load of about 7: joins of 85.2, 89.4 and 90.3 s on 307, 331 and 337 CPU
seconds, servers 51, 45 and 36, heals of 37.6, 41.8 and 43.4 s.

So both CPU targets held in the worst run. The join's wall time held in the medians, and not in the
worst run under load. The heal reached 21 times in one round, and is otherwise short of 20; see
[heal-cost.md](heal-cost.md).

**An earlier full run**, at fffc6cbc, had our servers at 21.9, 19.5 and 17.9 CPU seconds, only half of
geth's. The profile showed RocksDB stepping over deltas that the old root could not see: the servers
had folded once since it. The same fault had just been found on many machines, and its fix brought the
figure back to 4. That run's joins took 6.1, 7.9 and 5.9 s against 90.5, 83.5 and 73.9, and its heals
3.09, 3.47 and 3.63 s against 47.9, 44.2 and 38.9, at a load between 30 and 400.

## On a quieter machine

At commit `5a11977a`. The last column is the machine's load.

| joiner | servers | join, s | joiner CPU, s | server CPU, s | peak memory, MB | received, MB | written, MB | on disk, MB | heal, s | heal CPU, s | heal received, MB | load |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| geth | geth | 82.6 | 306.0 | 35.7 | 4619 | 1186 | 16153 | 5125 | 39.60 | 71.6 | 76 | 201 |
| larkspur | larkspur | 4.1 | 13.4 | 4.6 | 430 | 998 | 1164 | 1076 | 2.76 | 7.5 | 75 | 151 |
| larkspur | geth | 6.3 | 21.4 | 25.0 | 722 | 1062 | 1388 | 1098 | 2.35 | 8.1 | 73 | 132 |
| geth | geth | 72.3 | 262.6 | 36.0 | 4193 | 1175 | 18225 | 6044 | 28.18 | 61.0 | 76 | 25 |
| larkspur | larkspur | 3.0 | 10.6 | 4.2 | 424 | 998 | 1181 | 1076 | 2.12 | 7.1 | 75 | 22 |
| larkspur | geth | 5.2 | 18.5 | 22.0 | 668 | 1062 | 1387 | 1097 | 2.38 | 8.2 | 73 | 21 |
| geth | geth | 66.0 | 245.6 | 32.6 | 4625 | 1140 | 16717 | 5469 | 28.41 | 57.1 | 75 | 7 |
| larkspur | larkspur | 3.2 | 11.4 | 4.7 | 399 | 998 | 1176 | 1076 | 2.31 | 8.1 | 75 | 6 |
| larkspur | geth | 6.3 | 22.1 | 25.3 | 662 | 1062 | 1380 | 1089 | 2.51 | 8.5 | 73 | 7 |

By medians the join is 22 times faster and the heal 12 times. In the two quieter runs the heal keeps its four cores over 80% busy, so
what is left there is CPU: see [the heal's cost](heal-cost.md).
