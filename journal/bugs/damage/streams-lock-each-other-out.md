# Streams that began together failed

Fixed. Found by a tester of the operator's tools.

## How it showed

Nine of ten failed with "backup.larkspur-draft is locked".

## Cause

All share one draft, and none waited for its lock.

## Fix

A stream waits for its turn.

## Cost

A stream that is paused during its turn holds up the others.

## Test

`streams_that_begin_together_all_succeed` in `crates/node/tests/cli/streams.rs`.
