# A heal of over 64 MiB, or a full disk during any heal, cost the last complete root

Fixed, while there is room for both. [Without it](heal-without-room.md) the root still goes.

## How it showed

A node that had been away for some minutes began to heal, and its peer vanished. `verify`, `backup` and `network restart` then found no state, though the disk was nearly empty.
The same followed when another program filled the disk during a small heal.

## Cause

Two things were one: a root that can be read takes memory to undo the heal, and a root on the disk takes only room. The heal became final as soon as the first had to go.
After a full disk it was made final in order to clean, whether or not that was of any use.

## Fix

A heal stays provisional without held roots, while the disk and the size limit allow. [Memory](memory-costs-the-root.md) was a third bound at first. After a full disk a heal of up to 64 MiB is left as it is.

Taking such a heal back would let the node clean, but it would fetch durable data again, against promise 3. Never cleaning over a heal would stop a node that
has filled its own quota, so a larger one still gives way.

## Cost

A node whose disk is filled during a small heal waits until somebody makes room, where it might have found 128 MiB by cleaning. It [cleans before the heal](garbage-stops-a-heal.md) if room is short already. Nothing is cleaned during a large heal, so the
folder grows toward its limit, and a start reads all that the heal wrote. Damage to those writes, or a submitted block that follows the old root, takes back all of them.

## Test

`crates/store/tests/store/large_heals.rs`.
