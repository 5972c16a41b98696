# A node whose heals never gained did not say that it was stuck

Fixed for heals. Testers of joins and of peers saw it in 0.2.0.

## How it showed

A node that [only kept level with the chain](../sync/starved-server-stalls-a-heal.md) said `downloading` or `healing` for minutes, with no advice, and `larkspur_stuck` stayed 0.

## Cause

A node counted as stuck only if nothing came. The warning that healing is not gaining compares two passes, and says nothing while passes are short or ranges are open.

## Fix

The monitor notes the last pass at which the store grew, or a pass got further, by 1% (`node/src/monitor/gain.rs`). Four whole passes later the node gives advice, which names the measured limit: link, cap, peers, disk or processor.

At first it went by accounts alone, which [was wrong for large storage trees](gaining-heal-called-stuck.md).

## Test

`a_node_is_stuck_only_once_four_whole_passes_have_got_no_further_and_not_made_it_synced`, in that file.
