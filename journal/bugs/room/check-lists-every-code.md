# The check after a crash listed every small code at once

Fixed.

## How it showed

In the check from outside, a node with 1.2 million tiny codes peaked at 325 MiB after its restart, where 324 are allowed. Sampled each second in another run, it took 206 MiB while it applied the blocks, and 309 after the restart.

## Cause

The first suspect was the allocator, which had just been let keep more. It was the check of the files. That lists the live records of one stretch of the log at a time, and a stretch had at least 512 MiB.
All those codes fit in one.

## Fix

A store with many codes gets more stretches: one for each 100,000, up to the usual 24.

## Test

The story `shape-codes` in `testing/outside`.
