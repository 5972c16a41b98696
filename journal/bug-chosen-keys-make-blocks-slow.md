# Chosen keys make small blocks slow

Open.

## How it showed

400 contracts each had 30,000 slots under a common path of 58 nibbles, and fifteen lone slots beside each nibble of it: 388 MiB in all. A block that changed one slot of each, 40 kB, then took 11 to 13 s
on one core of a busy machine. So did each such block after it. With 60,000 slots in each, a block for 250 contracts took 70 ms. Roots, proofs, memory and the size limit all held.

It takes keys that no search for hashes can find, so only a network whose blocks may name any key can have it. If such blocks keep coming, its nodes fall behind.

## Cause

This is the price of [keeping such a state within the size limit](bug-folder-passes-its-limit.md). Each of those trees is one page of nearly 1 MB, with no room for the hashes of its small subtrees.
Every change reads, decodes and hashes all of it.

## Fix

None has been tried. Such a page could keep the hashes of subtrees of a few hundred leaves, which would take next to no room. Deltas, proofs and the audit all know only small subtrees or none.

## Test

`known_issue_no_choice_of_keys_makes_a_page_larger_than_hashed_keys_can` in `crates/store/tests/store/chosen_keys.rs`. It measures the page, and not the time.
