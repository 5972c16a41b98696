# The cost of a change

## Problem

A follower took 24 to 28 µs of processor time for a change, and over 50 in large blocks. Blocks of over 1 MiB switched off the allocator's caching, and those of under 4,096 pages used one core.
