# A lone join fetches late ranges twice

**Status: overturned. [The cause was at the end of the join](the-last-blocks-of-a-join.md), and this was not adopted.** The fix below is the commit "Leave a late range with a peer that delivers", and the next one takes it out. Its gain is within the spread, and it has not been tried against gangs or on a heavy chain.

**Problem.** On 32 quiet cores, at `--scale 0.15`, lone joins of `ac82a9cd` were slower than those of 0.1.0. Three runs each, in turn, in seconds:

| scenario | 0.1.0 | `ac82a9cd` |
|---|---|---|
| `standard` | 12.00, 11.90, 12.05 | 12.63, 12.53, 12.57 |
| `giant` | 6.96, 7.33, 7.10 | 7.47, 7.56, 7.50 |
| `gang` | 11.65, 13.08, 11.74 | 13.42, 13.07, 12.27 |

All other figures are from six cores of a machine whose load was 15 to 70, with each version in its own lab. The three scenarios above have not been run with the fix.

## One cause

The small `standard` has four near and four far honest peers, no others, a downlink of 200 Mbit/s and `--scale 0.03`. The servers' request logs showed ranges of 1 to 2 MB being asked of a second peer just after the pivot had moved.
In three runs 0.1.0 asked twice only at the start and at the end.

[A late request that rolling forward waits for becomes new work](joining-a-heavy-chain.md), even on a full link. But there, honest peers are often late by their own pace: these had held their ranges for 0.3 to 1.1 s. Both copies then came.

**Fix.** A peer that has delivered keeps a range until it is 2 s late or keeps failing, which is when it counts as useless. One that has never delivered loses it at once, as before, and so does any holder of a block or a heal.
So a peer that delivers and then stalls can hold a roll back for 2 s longer. What that costs a heavy chain was not measured.

The three versions ran side by side:

| | join, s | asked for twice, MB | beside a compiler: join, s | MB |
|---|---|---|---|---|
| 0.1.0 | 11.64, 11.82, 11.91 | 0.4, 1.2, 3.8 | 11.80, 12.54, 11.83 | 2.4, 2.5, 0.8 |
| `32d6e1ef` | 11.97, 11.81, 11.95 | 10.4, 2.3, 4.7 | 12.32, 12.46, 12.18 | 3.0, 4.6, 2.4 |
| with the fix | 11.79, 11.80, 11.69 | 0.1, 3.3, 0.6 | 12.03, 12.55, 12.07 | 1.9, 4.3, 0.1 |

In the five logs that were read, no copy was left in the middle of the download. The gain is about 0.15 s, and the times' ranges overlap. This scenario never showed the whole half second.

## What else was looked at

- **Not the start.** In the small `standard`, and in a `giant` of ten peers at `--scale 0.03`, both versions connect, send their first request and have a tenth of the state at the same times, to within their spread.
- **`giant` has another cause.** With ten peers it is hardly slower: 6.62, 6.73 and 6.53 s against 6.76, 6.74 and 6.53. With all fifty on six cores, 7.3 to 7.6 s became 8.9 to 9.8, and the servers' processor time went from 18 to 21 s to 32 to 35.
  With blocks of 500 changes, which are too small for chunks, one run gave 6.52 and 6.70 s. That points at what following large blocks costs the servers. Whether it holds on 32 cores is not known.
- **The end is a suspect.** A store that has become complete drops two thirds of its peers, and only then asks for the blocks after its pivot. In one simulated `giant`, the first was applied 0.15 s later and the second 0.27 s.
  Fetching them beside the last ranges was not tried.
- **`gang`** was not looked at.
