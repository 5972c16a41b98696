# What the fixes for correctness cost a join

**Status: stands.**

Each `bug-` entry says what its own fix cost. This is their sum for a join, between `6811c89` and `d39ab21`, which has all but the last changes to the store's use of room.

`scripts/bench standard ten-gig --runs 1 --scale 0.25`, three times each in turn, on an idle 32-core EPYC. Every joiner passed its audit.

| case | | wire ratio | processor seconds | memory, MiB |
|---|---|---|---|---|
| `standard` | before | 0.967, 0.935, 0.940 | 38.9, 36.5, 33.2 | 249, 260, 248 |
| | after | 0.941, 0.931, 0.951 | 38.3, 34.7, 33.6 | 275, 221, 260 |
| `ten-gig` | before | 1.55, 1.58, 1.76 | 27.4, 29.3, 30.2 | 685, 662, 689 |
| | after | 1.79, 1.52, 1.59 | 32.2, 27.6, 28.5 | 638, 684, 613 |

The times differ by less than the runs do among themselves. The full scale, `treadmill`, following and the time to confirm a block have not been measured again.
