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

The times differ by less than the runs do among themselves.

The same for `91f73cd`, with format 10, by `scripts/bench standard treadmill --runs 1 --scale 0.5`:

| case | | wire ratio | processor seconds | memory, MiB |
|---|---|---|---|---|
| `standard` | before | 0.940, 0.917, 0.921 | 75.1, 56.1, 57.6 | 317, 289, 301 |
| | after | 0.923, 0.927, 0.924 | 61.5, 55.5, 62.6 | 332, 305, 327 |
| `treadmill` | before | 0.932, 0.929, 0.932 | 12.3, 11.8, 12.7 | 109, 110, 120 |
| | after | 0.930, 0.930, 0.932 | 12.7, 12.2, 14.5 | 107, 97, 96 |

The times are again the same. In `treadmill` a joiner now sends 1.6 MB, where it sent 1.2 or 1.3. The full scale, following and the time to confirm a block have not been measured again.
Following may well cost more: in two pairs of runs of 120 followers, the newer code had the higher load both times, mostly in the store's writer. The cause was not found.
