# A heal that was quick because of the hurry ended the hurry

Fixed.

## How it showed

The only peer is 700 ms away and has no blocks, and an account seven levels deep changes in each. The node was synced, became stale again, and so on.

## Cause

A heal that ended within a quarter of its root's freshness ended the [hurry](heal-needs-time.md). But guesses turn eight round trips into one or two. The next two heals were late again.

## Fix

It takes a sixteenth now. A heal eight times as long would still be in time.

## Cost

A node that only heals, and whose peers are far or late, stays in a hurry once it has lost two passes. It then fetches plain nodes where diffs would be smaller.

## Test

`a_hurry_does_not_end_because_it_has_made_a_heal_quick` in `crates/sync/tests/traps/live_chain/`.
