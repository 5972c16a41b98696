# The figures of 0.4.0

**Status: stands.** These are the raw runs behind [speed](../docs/results/speed.md), [cost](../docs/results/cost.md) and [under attack](../docs/results/attacks.md).

## The problem

The pages of results mixed figures from before 0.1.0 with new ones, and several targets had never been run at full size. We had about 70 minutes of a quiet machine, so we measured the targets first, and [moved the rest](results-before-0.4.0.md).

## Method

`larkspur-lab run SCENARIO --seed 4001 --cache DIR` under `taskset`, on virtual AMD EPYCs with 32 cores and AVX2. For 0.3.0, every honest group had `program` set to a build of `dfd7e469`, under the same lab.

Columns: the join's seconds and ratio (median/slowest); bytes received over the flat size; the median joiner's CPU seconds; the most MiB of a joiner; the greatest lag of joiners and of servers;
the servers' seconds for a root (median/99%/most); their CPU seconds; the copies that they sent; the share of the scenario's cores that was busy, and that the host withheld, over the whole command.

## `9e071e1e` and 0.3.0, by turns

Four lanes ran at once: `home-blocks` on ten cores; `standard` and then `home-outage` on ten; `gang` on four; `scarce-origin` and then `far-home` on eight. `flash-crowd` then ran alone. `home-*` and `scarce-origin` were in a tmpfs.

| scenario | release | s | ratio | in | CPU | MiB | lags | a root | servers' CPU | copies | busy, withheld % |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| standard | 0.3.0 | 79.34 | 0.975 | 0.897 | 104.2 | 348 | 1, 2 | 0.72/1.60/2.90 | 173 | 0.86 | 42, 0 |
| standard | 0.3.0 | 105.5 | 1.297 | 0.899 | 119.1 | 353 | 1, 3 | 1.12/3.15/4.75 | 234 | 0.87 | 54, 16 |
| standard | 0.3.0 | 77.88 | 0.957 | 0.898 | 100.8 | 364 | 1, 2 | 0.68/1.62/3.84 | 149 | 0.85 | 42, 1 |
| standard | 0.4.0 | 78.11 | 0.960 | 0.897 | 105.7 | 405 | 1, 2 | 0.69/1.52/2.88 | 150 | 0.86 | 40, 0 |
| standard | 0.4.0 | 81.02 | 0.996 | 0.898 | 118.3 | 394 | 1, 2 | 0.77/1.66/2.95 | 168 | 0.86 | 42, 3 |
| standard | 0.4.0 | 79.29 | 0.974 | 0.898 | 111.1 | 358 | 1, 2 | 0.72/1.52/2.86 | 154 | 0.86 | 40, 1 |
| gang | 0.3.0 | 75.43 | 0.918 | 0.913 | 23.6 | 159 | 3, 2 | 0.42/2.47/3.38 | 60 | 0.84 | 47, 1 |
| gang | 0.3.0 | 83.26 | 1.013 | 0.912 | 25.2 | 192 | 3, 3 | 1.04/3.29/4.75 | 99 | 0.82 | 63, 20 |
| gang | 0.3.0 | 75.75 | 0.922 | 0.918 | 21.2 | 170 | 2, 3 | 0.42/3.26/4.35 | 58 | 0.90 | 45, 1 |
| gang | 0.4.0 | 75.55 | 0.920 | 0.914 | 21.9 | 202 | 2, 3 | 0.42/3.28/4.40 | 57 | 0.83 | 46, 0 |
| gang | 0.4.0 | 75.64 | 0.921 | 0.915 | 23.6 | 197 | 3, 2 | 0.52/2.40/3.41 | 67 | 0.88 | 52, 5 |
| gang | 0.4.0 | 75.81 | 0.923 | 0.917 | 22.6 | 180 | 3, 2 | 0.46/3.28/3.92 | 61 | 0.85 | 47, 2 |
| far-home | 0.3.0 | 63.01 | 0.943 | 0.865 | 11.1 | 98 | 1, 2 | 1.06/1.73/2.49 | 30 | 0.83 | 15, 0 |
| far-home | 0.3.0 | 65.00 | 0.973 | 0.873 | 12.7 | 103 | 1, 2 | 1.13/1.92/2.35 | 41 | 0.83 | 36, 23 |
| far-home | 0.3.0 | 63.39 | 0.949 | 0.868 | 10.3 | 104 | 1, 1 | 1.08/1.80/2.00 | 28 | 0.82 | 14, 0 |
| far-home | 0.4.0 | 58.40 | 0.874 | 0.814 | 9.2 | 113 | 1, 1 | 1.08/1.77/1.93 | 26 | 0.77 | 14, 0 |
| far-home | 0.4.0 | 57.95 | 0.867 | 0.812 | 10.5 | 106 | 1, 1 | 1.08/1.88/2.00 | 29 | 0.78 | 16, 0 |
| far-home | 0.4.0 | 59.22 | 0.886 | 0.816 | 9.8 | 111 | 1, 2 | 1.10/1.88/2.52 | 27 | 0.76 | 15, 0 |
| scarce-origin | 0.3.0 | 86.2/89.6 | 2.156/2.269 | 0.995 | 11.2 | 130 | 2, 3 | 1.12/5.04/5.10 | 27 | 2.09 | 81, 0 |
| scarce-origin | 0.3.0 | 100.7/105.3 | 2.538/2.685 | 1.004 | 12.4 | 129 | 2, 4 | 1.42/6.59/6.93 | 35 | 2.44 | 86, 18 |
| scarce-origin | 0.3.0 | 96.4/100.0 | 2.418/2.549 | 1.005 | 12.6 | 127 | 2, 3 | 0.91/4.73/4.78 | 29 | 2.32 | 83, 0 |
| scarce-origin | 0.4.0 | 81.9/85.3 | 2.057/2.153 | 0.990 | 10.9 | 158 | 1, 3 | 0.91/4.90/5.03 | 26 | 1.98 | 88, 0 |
| scarce-origin | 0.4.0 | 89.9/92.9 | 2.252/2.375 | 0.999 | 12.2 | 176 | 1, 3 | 0.99/5.00/5.18 | 29 | 2.17 | 89, 1 |
| scarce-origin | 0.4.0 | 86.0/89.1 | 2.161/2.251 | 0.998 | 11.7 | 169 | 1, 3 | 0.93/4.32/4.73 | 26 | 2.07 | 89, 0 |
| home-blocks | 0.3.0 | 41.8/41.9 | 1.283/1.289 | 0.979 | 8.1 | 172 | 1, 1 | 5.81/7.81/8.71 | 246 | 27.0 | 94, 0 |
| home-blocks | 0.3.0 | 51.9/52.1 | 1.595/1.602 | 1.001 | 7.2 | 156 | 2, 2 | 6.89/15.8/22.7 | 263 | 26.0 | 94, 15 |
| home-blocks | 0.3.0 | 39.9/41.3 | 1.227/1.269 | 0.961 | 6.8 | 161 | 1, 1 | 5.19/6.93/7.09 | 248 | 27.2 | 94, 0 |
| home-blocks | 0.4.0 | 37.8/38.6 | 1.161/1.185 | 0.970 | 6.7 | 160 | 2, 2 | 5.04/7.17/14.6 | 222 | 25.3 | 94, 0 |
| home-blocks | 0.4.0 | 42.0/43.1 | 1.291/1.325 | 0.955 | 7.2 | 166 | 1, 1 | 5.62/7.36/10.2 | 254 | 27.6 | 95, 0 |
| home-blocks | 0.4.0 | 36.5/38.8 | 1.120/1.192 | 0.981 | 6.6 | 154 | 2, 1 | 5.39/6.79/8.80 | 228 | 25.3 | 94, 0 |
| home-outage | 0.3.0 | 26.0/42.2 | 1.547/2.515 | 0.971 | 3.4 | 157 | 8, 18 | 1.59/6.06/31.1 | 307 | 43.2 | 91, 0 |
| home-outage | 0.3.0, past its timeout | 78.8/102.5 | 4.694/6.101 | 1.039 | 8.3 | 269 | 5, 16 | 5.86/21.8/38.7 | 789 | 34.2 | 96, 8 |
| home-outage | 0.3.0 | 42.5/67.7 | 2.527/4.030 | 1.005 | 4.4 | 197 | 4, 6 | 1.99/6.07/14.9 | 471 | 60.6 | 95, 0 |
| home-outage | 0.4.0 | 20.3/34.4 | 1.210/2.048 | 0.958 | 2.9 | 168 | 5, 4 | 1.42/3.07/5.57 | 252 | 39.9 | 95, 0 |
| home-outage | 0.4.0 | 29.7/47.8 | 1.770/2.846 | 0.965 | 4.2 | 186 | 4, 5 | 1.93/5.85/14.2 | 328 | 48.8 | 95, 0 |
| flash-crowd | 0.3.0 | 29.8/32.5 | 1.097/1.199 | 0.932 | 5.6 | 147 | 2, 1 | 0.26/1.37/1.37 | 21 | 6.09 | 42, 0 |
| flash-crowd | 0.3.0 | 31.4/34.9 | 1.156/1.285 | 0.932 | 5.9 | 150 | 2, 2 | 0.25/2.27/2.27 | 23 | 6.23 | 44, 1 |
| flash-crowd | 0.3.0 | 30.1/32.7 | 1.109/1.205 | 0.933 | 5.5 | 148 | 2, 1 | 0.25/1.69/1.69 | 21 | 6.09 | 43, 0 |
| flash-crowd | 0.4.0 | 29.8/33.8 | 1.099/1.246 | 0.933 | 5.9 | 172 | 2, 1 | 0.26/1.02/1.02 | 18 | 6.17 | 45, 0 |
| flash-crowd | 0.4.0 | 30.3/32.9 | 1.118/1.210 | 0.935 | 6.0 | 170 | 2, 1 | 0.25/1.67/1.67 | 17 | 6.19 | 44, 0 |

Our time limit ended the third `home-outage` of 0.4.0 after 50 s, and its third `flash-crowd` did not start. The host disturbed the whole second round of 0.3.0, so that round shows no gain of 0.4.0.

## `4bdff140`

| scenario | cores | s | ratio | in | CPU | MiB | lags | a root | servers' CPU | copies | busy, withheld % |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| standard | 32, alone | 74.26 | 0.913 | 0.901 | 94.1 | 420 | 1, 2 | 0.36/1.51/3.50 | 137 | 0.84 | 15, 0 |
| standard | 32, alone | 73.81 | 0.907 | 0.896 | 104.3 | 371 | 1, 2 | 0.38/1.42/2.74 | 138 | 0.84 | 16, 1 |
| eight-cores | 32, alone | 18.12 | 2.227 | 0.894 | 79.8 | 492 | 1, 1 | 0.15/0.28/0.28 | 27 | 0.79 | 18, 0 |
| eight-cores | 32, alone | 17.19 | 2.112 | 0.894 | 85.5 | 512 | 1, 1 | 0.14/0.29/0.29 | 27 | 0.81 | 18, 1 |
| one cloud server | 4 | 43.34 | 1.522 | 0.896 | 33.5 | 187 | 0, 1 | 0.59/1.14/1.14 | 27 | 0.90 | 54, 1 |
| one cloud server | 4 | 44.36 | 1.557 | 0.896 | 34.8 | 188 | 0, 1 | 0.61/1.17/1.17 | 27 | 0.90 | 48, 0 |
| one cloud server | 4 | 45.87 | 1.610 | 0.896 | 36.9 | 211 | 0, 1 | 0.60/1.18/1.18 | 34 | 0.90 | 61, 14 |
| the same, only 1 ms | 4 | 19.23 |   | 0.897 | 33.2 | 215 | 1, 0 | 0.16/0.20/0.20 | 24 | 0.90 | 74, 0 |
| the same, only 1 ms | 4 | 16.83 |   | 0.896 | 28.9 | 205 | 0, 1 | 0.15/0.18/0.18 | 22 | 0.90 | 72, 0 |
| the same, only 1 ms | 4 | 23.02 |   | 0.896 | 34.0 | 225 | 0, 1 | 0.18/0.22/0.22 | 27 | 0.90 | 72, 5 |
| coming-back | 8 | 6.6/27.9/209.3 |   | 0.003 | 8.6 | 306 | 8, 1 | 0.13/1.42/1.57 | 81 | 0.03 | 30, 0 |
| surge-chain | 16 | no end |   | 1.038 | 129.7 | 561 | 0, 247 | 33.7/122/123 | 504 | 1.07 | 43, 0 |
| surge-chain | 16 | no end |   | 0.998 | 95.3 | 455 | 0, 276 | 48.4/136/138 | 400 | 1.02 | 42, 4 |
| gang | 4 | 75.62 | 0.920 | 0.915 | 19.8 | 176 | 3, 3 | 0.39/3.22/4.23 | 50 | 0.83 | 42, 0 |
| thin-uplinks | 4 | 44.0/49.2 | 1.109/1.242 | 0.921 | 1.9 | 75 | 1, 1 | 0.26/0.35/0.35 | 10 | 21.5 | 39, 0 |
| own-node | 32, shared with the next | 5.6/5.7 | 0.146/0.148 | 0.917 | 9.3 | 393 | 1, 1 | 0.37/0.88/0.88 | 7 | 1.69 | 42, 9 |
| crowd-heals | 32 | 14.9/15.5 | 0.549/0.573 | 0.116 | 7.5 | 184 | 2, 1 | 0.11/1.11/1.16 | 14 | 0.63 | 36, 6 |
| waster | 2 | 83.90 | 1.031 | 1.027 | 5.7 | 72 | 0, 2 | 0.53/1.44/1.78 | 54 | 1.40 | 65, 12 |
| laggard | 2 | 4.40 | 1.081 | 0.939 | 1.8 | 79 | 1, 2 | 0.47/0.77/0.88 | 2 | 0.44 | 50, 12 |

- `surge-chain` and the lone server's volume were in a tmpfs. `own-node` had ended before the nodes of `crowd-heals` started to heal, and took 0.134 copies over its site's link.
- In `coming-back` the three joiners read their volumes 17,335, 78,631 and 457,388 times, and `missed_blocks_served` was false. The cloud server answered 7.4 s after its kill, and 10.9 s after its power cut.
  Our time limits ended two more runs before their reports. In both, all three joiners had synced: within 213 s, and within 275 s.
- The time ran out before the third runs of `standard` and `eight-cores`, and before any repeat of the crowds and of the costs of following.

| following, one run | changes a second | µs | calls to read | bytes read | bytes written | peak MB | disk MB |
|---|--:|--:|--:|--:|--:|--:|--:|
| 2,000 skewed: 0.3.0 | 45,590 | 22.8 | 2.67 | 11,113 | 1,388 | 174 | 1,570 |
| 0.4.0 | 46,573 | 22.3 | 3.39 | 3,779 | 1,329 | 184 | 1,549 |
| 2,000 uniform: 0.3.0 | 43,251 | 26.5 | 3.12 | 12,456 | 2,561 | 205 | 1,590 |
| 0.4.0 | 42,693 | 28.6 | 4.24 | 5,415 | 2,995 | 239 | 1,574 |
| 20,000 skewed: 0.3.0 | 114,557 | 22.8 | 2.96 | 9,963 | 2,296 | 554 | 1,561 |
| 0.4.0 | 118,467 | 22.6 | 3.27 | 4,057 | 1,796 | 538 | 1,582 |

A whole node took 60.3 ms and wrote 1.37 MB for a root with 0.3.0, and 61.2 ms and 1.53 MB with 0.4.0. Its first state was shared, and so was not compacted.
[Earlier runs](a-table-in-front-of-each-page.md#what-it-gives) had the store at 0.85 of 0.3.0's time, with a state that was 2.5 times as large. This run does not confirm that gain.

## Wrong guesses

- **That scenarios on separate cores would not disturb each other.** `standard` used under half of its ten cores, and still took 0.96 to 1.0 beside the others, against 0.91 alone.
- **That `coming-back` at a quarter of its size stands for the whole.** [There](coming-back.md) the longest absence was cut to what the peers kept. At full size they lack its blocks, and the node takes 5.5 times a new join.

## What is left

- `eight-cores` takes nearly twice what [was published](results-before-0.4.0.md#fast-links). [Such disks have slowed down before](the-slow-end-of-a-fast-join.md), but we timed neither the disk nor 0.3.0 beside it.
  Both then ran by turns in a tmpfs: `dfd7e469` took 46.5, 10.1 and 10.0 s, and `60fb5019` 21.2, 10.8 and 10.7. So most of the difference was the disk, and 7% is the code. That part was not traced; the joiner's checkers take four fifths of its time. The first runs were probably slow because the machine had never touched that memory.
- `home-blocks` and `home-outage` need a run with cores to spare.
- `make bench-reads` ran alone, and our limit of 95 s ended it after [its first two rows](../docs/results/reads.md).
