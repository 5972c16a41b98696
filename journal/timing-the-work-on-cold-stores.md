# Did the work on cold stores slow other joins?

**Status: stands.** No difference shows above the noise. Release 0.4.0 and the new code took turns on a machine with 32 cores that ran nothing else. Each cell has every run, in seconds. For a crowd that is the median joiner.

| scenario | 0.4.0 | `3f90ecc7` |
|---|---|---|
| `standard`, at 0.3 of its size | 22.9, 22.6, 22.6 | 22.7, 22.6, 23.0 |
| `gang` | 76.6, 77.2, 76.5 | 81.9, 77.8, 76.2 |
| `flash-crowd` | 29.5, 32.5, 29.1 | 32.7, 34.6, 29.2 |
| `crowd-heals` | 12.9, 12.7, 13.4 | 13.5, 15.8, 12.9 |

The crowds looked slower, so they ran six more times each, with seed 4002.

| scenario | 0.4.0 | `7642da17` |
|---|---|---|
| `flash-crowd` | 30.5, 30.6, 29.6, 30.4, 31.0, 32.5 | 29.1, 30.9, 29.8, 31.0, 32.2, 30.2 |
| `crowd-heals` | 11.5, 12.1, 12.5, 12.4, 11.9, 11.8 | 11.5, 11.0, 11.7, 11.9, 12.2, 12.6 |

The last `flash-crowd` [broke a promise](bugs/following/held-root-is-refused-once.md). The one slow run of `gang` was not traced. `standard` at full size and the cloud scenarios were not timed by turns.
