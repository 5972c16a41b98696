# A closed store was reported as empty

Fixed.

## How it showed

While a node said `disk_full` or `repairing`, `stored_bytes` was 0 in `/status` and in the metrics.

## Cause

The figure comes from the open store, and had no way to say that it is not known.

## Fix

It is `null` while the store is closed, and the metric is left out. Keeping the last figure was rejected: a store that is damaged at the
start has none, and a repair makes it wrong.

## Cost

A client of `/status` must allow for `null`.

## Test

`a_store_that_is_closed_is_not_said_to_be_empty` in `crates/node/tests/cli/full_disk.rs`.
