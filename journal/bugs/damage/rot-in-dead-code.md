# Rot in code that nothing named cost the root under a heal, and held roots otherwise

Fixed. Found by a tester of the store, and the second part by a review.

## How it showed

The scrub met a bad sector in a replaced code while a validator's node was in a small heal. The node had no root afterwards, and refused the next block.

## Cause

Mending guessed from a record's place and kind whether the base needed it, and took every code for needed. It then made the heal final. One bad record of the heal together with one of an earlier root was misjudged too. Outside a heal it gave up all earlier roots without asking whether they named the code.

## Fix

Under a heal, all damage has the heal rolled back first, and the root then shows whether the base is whole. Outside one, a lost code costs only the held roots up to the last that names it.

## Cost

Any damage during a heal over a base costs that heal and a repair, also when the base turns out to be damaged.

## Test

`rot_in_code_that_no_account_names_costs_only_the_roots_that_did`, in `crates/store/tests/store/lost_code.rs`.

Two tests relied on mending under a heal, which is now refused. They repair in its place, and assert the same of the result: `damage_in_a_heal_over_restored_roots_costs_the_base_only_if_that_needs_the_record` and `a_root_that_was_given_up_for_damage_during_a_heal_is_not_held_again_after_a_restart`.
