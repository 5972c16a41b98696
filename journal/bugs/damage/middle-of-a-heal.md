# A bad sector in a heal that had ended cost its root and the confirmed one under it

Fixed. Found by a sweep of every sector, after [going back was restricted](going-back-with-no-way-forward.md).

## How it showed

A validator's store confirmed a block and healed to a later one. With one page of that heal unreadable and no peer, it had no root and took no block. Every page of the confirmed state was still on its disk.

## Cause

A repair could reach an earlier state only by cutting off all later writes. It may not do that to a heal, whose sound pages another damaged node may need.

## Fix

The heal counts as unfinished again. The repair reads the last state before the damage, and if that has its root, writes its index to `base.index` and makes it a pinned base. Nothing is cut off, and the floor stays at the healed header.
A peer then has to give only the lost page. Or the validator submits the block after that base, which rolls the heal back as it does any other.

Two things were wrong in the first form. It gave the existing snapshot a second name, as a heal does, and so failed once a snapshot had followed the heal.
And two such nodes no longer mended each other, since only a node without a base healed toward a root that nobody has whole. A base below the floor now counts as none for that.

## Cost

Such a repair reads the store up to three more times, and needs room for a second snapshot. A running node closes its store for it. A second repair before the page is back rolls the heal back.

The earlier root is gone once compaction has removed a page of it. It is not looked for on a node that has only followed, or that no longer has its confirmed block, or that has confirmed a block since the heal.

## Test

`no_sector_of_a_heal_that_has_just_ended_costs_both_its_root_and_the_one_under_it` and the two after it, in `crates/store/tests/store/damaged_heals.rs`.
`a_lone_validator_whose_heal_is_damaged_goes_on_from_its_confirmed_block` and `validators_whose_heals_are_damaged_mend_each_other`, in `crates/sync/tests/traps/standstill/`.
