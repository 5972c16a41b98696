# A join without blocks did not end while its only honest peer's processor was overloaded

Fixed, as long as a fair share of that processor is enough for the heal. A run of the lab on a busy machine found it.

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

A server's threads for state yielded to all others, and an answer ends after 100 ms by the clock. Beside 24 loops the honest peer stayed connected and had one or two requests open, but often took a second
to answer part of one: 11 to 21 kB/s. With the peers that trickle, the heal closed about 400 nodes a second, and always had more to ask for.
Each move of the pivot, every 30 s, opens about 10,000. So the heal only kept level with the chain, and six passes were lost.

The reported rate left out healed bytes, which made that look like a node that asks for nothing.

Wrong guesses:

- "Healing again from the root". Liars cause that line, and quick runs have it too.
- That answers need a least amount of work. The serving threads already used all that their niceness gave them, which was 1% of the core.
- A pivot that stays. The report counts only those at which a range came.
- The honest peer being suspended or rested. Neither was seen in the trace.

## Fix

Niceness was meant to put serving behind the node's own following and reads. But it also puts it behind every other program. Now one thread for state keeps the usual priority, is asked first,
and rests once it has used a tenth of a core. The nice threads take the rest. `rate` counts healed bytes too.

The case was staged again with two real nodes: 400,000 accounts, 2,000 changes every 2 s, a window of 16 and no blocks. The server shared one core with 24 busy loops from the 30th second on, and its link needed 40 s for the download.

| | join |
|---|---|
| before | not ended after 151 s, with 8 MB healed |
| after | 60 and 61 s, and 64 s with the loops from the 10th second on |

## Cost

One more thread. A flood of requests can take a tenth of one core at the priority of following and reads. A server that cannot serve a heal at the chain's pace with its fair share of the processor still ends none.

## Tests

`a_light_load_of_requests_for_state_does_not_yield_to_other_programs`, in `crates/node/tests/cli/serving.rs`, fails without the fix. It checks which threads answer, since the stall takes a starved core and minutes.
`the_rate_counts_what_is_healed_as_well_as_what_is_downloaded` is in `crates/node/src/monitor/limit.rs`.
