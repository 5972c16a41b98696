# Damage that only a command had met halted the chain

Fixed. Found by a tester of the operator's tools.

Partly replaced: [a stopped node is told too](../../a-set-back-store-deletes-nothing.md#reports-of-damage).

## How it showed

One sector of `index` went bad under a running validator's node. Every `block` and `backup` failed, and the node knew nothing of it. Only a restart helped.

## Cause

Commands open the store themselves, and had no way to tell the node. It reads `index` at the end of a pass of its scrub, which takes two days for 180 GB. A bad page that a block would change had the same effect.

## Fix

Every command that reads the store leaves an empty file, `state/DAMAGED`. The node looks for that every second. It then reads at full speed what an opening needs, then all else, and mends what it finds.
A report does not begin a snapshot again while one is replacing damage, or a command that is retried could keep it from ending.

At first `block` did not report a bad page, since the error of its changes hid the error of the store. A tester of this fix found that.

The same tester saw `verify` fail for minutes under a synced node, since only `block` and `backup` reported. Reporting is now part of the one function that opens a store for a command.
`export` hid the store's error as `block` had. So did the check past the kernel's cache in `verify` and `backup`, where a report helps most: the node can still write the sector again from memory.
Another tester of the tools showed that a reboot after such a backup cost the root.

A third found two more faults. The node read no further once it had found damage in what an opening needs, though that may be a live page. And a command took the `RUNNING` of a killed node for a node to tell; it now goes by the store's lock.

Reading `index` more often would not have covered pages. A request over HTTP would need the node's address, which these commands are not given.

## Cost

The command still fails once. A report costs one reading of the whole store. A command that cannot write to the folder cannot report.

## Test

`a_node_mends_the_damage_that_a_backup_has_met`, `a_block_that_meets_a_damaged_page_tells_the_node`, `so_does_verify`, `so_does_export` and `a_node_that_has_been_killed_is_told_nothing`, in `crates/node/tests/cli/damage.rs`.
`reported_damage_to_a_live_record_after_the_snapshot_is_mended` in `testing/simulator/tests/supervisor.rs`.
