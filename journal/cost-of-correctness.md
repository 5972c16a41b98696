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

The times are again the same. In `treadmill` a joiner now sends 1.6 MB, where it sent 1.2 or 1.3.

The same for `febf4962`, at full scale:

| case | | wire ratio | processor seconds | memory, MiB |
|---|---|---|---|---|
| `standard` | before | 0.911, 0.911, 0.907 | 149, 128, 123 | 388, 371, 365 |
| | after | 0.915, 0.914, 0.911 | 130, 121, 113 | 363, 397, 401 |
| `treadmill` | before | 0.929, 0.924, 0.925 | 23.7, 24.6, 23.7 | 121, 126, 123 |
| | after | 0.931, 0.925, 0.926 | 25.5, 25.7, 24.1 | 99, 106, 111 |

And for `d0a5a73a`, at full scale:

| case | | wire ratio | processor seconds | memory, MiB |
|---|---|---|---|---|
| `standard` | before | 0.910, 0.908, 0.911 | 145, 123, 121 | 367, 366, 357 |
| | after | 0.914, 0.913, 0.912 | 119, 125, 133 | 343, 370, 363 |
| `treadmill` | before | 0.925, 0.924, 0.924 | 23.4, 23.9, 24.1 | 126, 127, 124 |
| | after | 0.931, 0.925, 0.924 | 24.5, 25.7, 25.7 | 106, 101, 102 |

So the standard join takes about 0.4% longer, and `treadmill` 6% more processor time. One kind of state paid far more: millions of tiny codes took 170 to 184 s, where `f90de9f` took 92 and 118. They [now take 54](bugs/connections/small-codes-pass-for-a-flood.md).

And for `4e8086bf`, at full scale:

| case | | wire ratio | processor seconds | memory, MiB |
|---|---|---|---|---|
| `standard` | before | 0.912, 0.912, 0.909 | 148, 126, 128 | 426, 379, 375 |
| | after | 0.914, 0.915, 0.913 | 149, 123, 121 | 390, 369, 351 |
| `treadmill` | before | 0.925, 0.925, 0.926 | 25.7, 23.1, 25.2 | 122, 119, 126 |
| | after | 0.926, 0.935, 0.925 | 25.1, 26.1, 24.8 | 107, 109, 107 |

By the medians the standard join takes 0.3% longer, and `treadmill` 0.1%.

## From 0.2.0 to 0.3.0

[The results](results-before-0.4.0.md#against-020) have the runs. By the medians, `standard` takes as long as before, `fast-chain` 1% longer, and the median joiner of `flash-crowd` 7% longer, with 18% more memory at its peak.
The third run of the new code waited 1,991 s in all for its host's processors, and the other five 9 to 20 s. It is kept, and gives two of the README's figures.
They replace single runs: 0.935 for `fast-chain` at `9d9b6df1` (109 s, 602 MiB, and 469 s for the servers), and 1.02 and 1.33 for `flash-crowd` at `cdd8df43`.

The lab's whole run grew more than its joins: from 156 to 161 s, from 173 to 202, and from 55 to 65. That was not traced. One likely part is that the audit now reads the device.

## Following

`scripts/follow-cost 60 60 testing/scenarios/following.toml --seed 32 --scale 0.25`, three times each in turn, on the same kind of machine:

| | processor time for a root, ms | written for a root, MB | memory, MB |
|---|---|---|---|
| `6811c89` | 51.3, 49.5, 50.5 | 0.67 | 109 to 112 |
| `f90de9f` | 51.0, 55.0, 58.7 | 0.61 | 112 to 113 |

So following costs about a tenth more. With small blocks on crowded cores [the store's writer took 16% more](bugs/following/slow-recovery.md). Since then a follower also
[keeps each block on disk](bugs/following/block-lost-in-an-outage.md). The time to confirm a block has not been measured again.
