# A snapshot cannot be larger than 4 GiB

Open.

## How it showed

It was found by reading. By calculation it takes about 45 million pages, or 110 million codes of 512 bytes or more.

## Cause

A place in a file has 32 bits.

## Fix

The length no longer wraps around, which would have written over the snapshot's own start. The store fails with "the index is too large for its snapshot", and keeps its last snapshot and its log.
[Small codes](bug-small-codes.md) take a twentieth of what they did. A snapshot in several parts was not built.

## Cost

None.

## Test

`known_issue_a_snapshot_can_be_larger_than_four_gibibytes` in `crates/store/src/maintenance/snapshot.rs`.
