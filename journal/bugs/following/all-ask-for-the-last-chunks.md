# Followers of one thin server fell ever further behind

Fixed. It was found in the simulator, when [the fix for jitter](jitter-starves-a-block.md) made a test fail that had ended just before the bug showed.

## How it showed

Twelve nodes follow one server, whose uplink carries three copies of each block of 100 kB. A block took 3 s at first and 13 s after 80 s. With each of four seeds, all twelve were stale within two minutes.

## Cause

Each node asked for the oldest block first. Near its end all twelve asked the server for the same few chunks, which took more than the time of a block.

## Fix

While a block's chunks are being traded, each node draws between it and the next, by how many chunks each lacks. Blocks then took 2 to 4 s once the nodes had caught up, until the runs ended at 200 s.
Drawing among four or eight blocks settled at the same time for a block, and would let peers that only claim chunks put off the next block for longer.

## Cost

A node that lacks two blocks may finish the first only about when it finishes the second.

## Test

`such_joiners_do_not_fall_ever_further_behind`, in `testing/simulator/src/many/tests.rs`.
