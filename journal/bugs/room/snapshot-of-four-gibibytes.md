# A snapshot could not be larger than 4 GiB

Fixed.

## How it showed

It was found by reading. By calculation it takes about 45 million pages, or 110 million codes of 512 bytes or more. The store then failed at every snapshot.

## Cause

A place in a file had 32 bits.

## Fix

The snapshot is written, read and scrubbed by offsets of 64 bits. A record's checksum always took a position of 64 bits, whose upper half a snapshot left at zero.
The places of large codes are written a record at a time, and not gathered in memory first.

## Cost

None. A smaller snapshot has the bytes that it had.

## Test

`a_snapshot_can_be_larger_than_four_gibibytes` in `crates/store/src/maintenance/snapshot.rs` writes and loads records on both sides of that offset, after a hole. No index of that size was built.
