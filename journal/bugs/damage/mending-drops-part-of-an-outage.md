# Mending dropped a part of what a repair would have refused to drop

Fixed. Found by a tester who checked the promises under faults.

## How it showed

For ten seconds, reads failed under four of the fourteen files of a lone validator's node, as when one disk of a volume drops out. No byte changed. The node dropped 1 to 2 MB, and had no root once the device was back.

## Cause

A repair weighs all damage first, and stops if it is much. Mending came before that, and saw only the megabyte around each failed read. The device passed its probe, which lay on the part that worked.

## Fix

Mending also reads a sample of all live records, drawn with the store's salt, so that damage of the size that a repair refuses has 32 of them on average. If one is bad, it drops nothing and leaves the store to a repair.

Following the damage outward from the failed read would end at the edge of a file or a stripe. Reading everything first would make each bad sector cost a repair.

A smaller outage is still taken for bad sectors, and [that is taken back when it ends](dropped-records-come-back.md).

## Cost

A mending reads up to about 500 more records. If one of those happens to be a second bad one, the node takes a repair.

## Test

`a_running_store_drops_nothing_while_much_of_it_cannot_be_read` in `crates/store/tests/store/outages.rs`.
