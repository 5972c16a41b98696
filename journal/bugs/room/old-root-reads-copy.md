# A read at an old root copied tens of megabytes

Fixed.

## How it showed

One contract had all its 7,000 slots changed by each of 128 blocks. Sixteen clients that read single slots at the oldest root took a node from 134 to 607 MiB.

## Cause

Undoing a branch copied the reverts of all its sixteen pages, for all versions.

## Fix

It notes where they are, and copies those of one page when that is read. The same reads take the node from 138 to 227 MiB.

## Cost

One more lock of the index for a page that has changed since the root that is read.

## Test

`crates/store/tests/memory.rs`. Its sixteen cursors took 252 MB before.
