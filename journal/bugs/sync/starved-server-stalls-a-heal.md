# A join without blocks does not end while its only honest peer's processor is overloaded

Open. Only the rate that the joiner reported is fixed.

## How it showed

`needle.toml`, seed 102, with `LARKSPUR_ROLL_FORWARD=never`, on 32 cores at a load of 200. The joiner said 96.1% and 0 B/s for five minutes, and then finished. No answer was wrong.

That run had no trace, so it was imitated. The honest uplink was cut to 52 Mbit/s, so that the download outlasts its first pivot, as it had under load.
When the pivot moved, one node was put on one core with some busy loops, for at most 150 s. One run each, with seed 103, on a loaded machine:

| node on that core | busy loops | join | join of 0.1.0 |
|---|---|---|---|
| honest peer | 3 | 71 s | 72 s |
| honest peer | 6 | 77 s | 83 s |
| honest peer | 24 | 196 s, 13 s after the loops ended | 198 s, 16 s after |
| joiner | 24 | 62 s | not run |

## Cause

A server's threads for state yield to all others, and an answer ends after 100 ms by the clock. Beside 24 loops the honest peer stayed connected and had one or two requests open, but often took a second
to answer part of one: 11 to 21 kB/s. With the peers that trickle, the heal closed about 400 nodes a second, and always had more to ask for.
Each move of the pivot, every 30 s, opens about 10,000. So the heal only kept level with the chain, and six passes were lost.

The reported rate left out healed bytes, which made that look like a node that asks for nothing.

Wrong guesses:

- "Healing again from the root". Liars cause that line, and quick runs have it too.
- A pivot that stays. The report counts only those at which a range came.
- The honest peer being suspended or rested. Neither was seen in the trace.

## Fix

`rate` counts healed bytes too. The rest needs a second honest peer, or processor time for that one. Rolling forward, which is the default, should leave little to heal, but was not tried in this case.
While ranges are open the node says that it is downloading, and does not warn that the heal is not gaining.

## Test

`the_rate_counts_what_is_healed_as_well_as_what_is_downloaded` in `crates/node/src/monitor/limit.rs`. The stall has none: it takes a real scheduler and minutes.
