# A store whose own garbage had filled a quota waited for ever in a heal

Fixed.

## How it showed

A store had a quota below its size limit, and had all but filled it with garbage. A heal began, and met the quota after a few writes. The store was then
never cleaned, and waited for room that it had itself. A peer's block on trial that fills a quota leads to such a heal.

## Cause

After a full disk a small heal is [left as it is](large-heal-costs-the-root.md), since cleaning would cost the root under it. That took for granted that
a heal begins with room for 64 MiB. But a quota does not show, and on any disk the room may have gone to earlier roots.

## Fix

Before the first write over a complete root, a store that has 64 MiB or more to clean takes 128 MiB for a moment, or as much as its size limit still allows. If that is
refused, it gives up its earlier roots and cleans, while that still costs no complete root. Then it heals, whatever room it has found.

Cleaning after the quota is met would have cost the root again, and taking the heal back would have fetched durable data twice.

## Cost

One allocation at the start of such a heal. A node that is short of room holds only its newest root after it, and the heal waits for the cleaning.

## Test

`garbage_that_has_all_but_filled_a_quota_neither_stops_a_small_heal_nor_costs_the_root_under_it` in `crates/store/tests/store/room.rs`.
