# A node that kept losing ground never said that it was stuck

Fixed.

## How it showed

A tester of joins ran a chain of 1 Mbit/s, and a follower with `--download-rate 500kbit`. Its lag grew from 6 to 70 roots in two minutes.
It said `catching_up`, with 0 s left, no `limit`, no advice and `larkspur_stuck 0`. A joiner beside it spent its cap on blocks, stored nothing for 40 s and longer, and had no advice either.

## Cause

The rule for not gaining counted only heal passes, and a node whose own link is the limit hardly heals. Catching up was assumed to take moments.

## Fix

One rule in `monitor/gain.rs` covers all three stages: four rounds in a row without gain. A round is a heal pass, as before, or a freshness period in which no state arrived and
the node's root got no younger. A node that catches up has a `limit` too, and gives no time left while its root is stale.

| option | why not |
|---|---|
| the lag in roots | It jumps when the node learns of a higher head, and stands still when headers are held up. The root's age does neither. |
| the least age so far | After a pause or an outage, a node that gains would be stuck until it had made all of that up. So only the last two rounds count. |
| the age at each sample | A node that applies blocks in runs would seem to gain with each run. So ages are compared only as roots are reached. |
| 1% of the state in four periods | Any download of over two hours would be stuck. So any state counts, and so does a large code that is still arriving. |

## What is left

Ages are sampled once a second. A node that gains or loses less than about a second in two rounds can be judged either way.
So can one that needs over four rounds to apply one run of blocks.

## Cost

`larkspur_stuck`, and so `LarkspurStuck`, now covers nodes that it missed. `seconds_left` is null where it was 0.

## Test

`a_follower_that_keeps_losing_ground_is_stuck_and_names_its_cap`, in `crates/node/tests/cli/reasons.rs`. The false alarms are in the tests of `crates/node/src/monitor/gain.rs`.
