# Chosen keys make small blocks slow

Open. The blocks that showed it take a seventh of the time now, and what one change decodes and hashes is bounded. But it still takes milliseconds.

## How it showed

400 contracts each had 30,000 slots under a common path of 58 nibbles, and fifteen lone slots beside each nibble of it: 388 MiB in all. A block that changed one slot of each, 40 kB, then took 11 to 13 s
on one core of a busy machine. So did each such block after it. With 60,000 slots in each, a block for 250 contracts took 70 ms. Roots, proofs, memory and the size limit all held.

It takes keys that no search for hashes can find, so only a network whose blocks may name any key can have it. If such blocks keep coming, its nodes fall behind.

## Cause

This is the price of [keeping such a state within the size limit](folder-passes-its-limit.md). Each of those trees is one page of nearly 1 MB, with no room for the hashes of its small subtrees.
Every change read it, decoded it twice, and hashed all of it.

We had guessed that the hashing was the cost. In a profile it was the smaller part. More went to decoding, copying and walking the leaves, and to the kernel's faulting in of those lists.
So more hashes alone could not have helped much: a change that adds or deletes a lone leaf reshapes its page, and that had it decoded whole.

## Fix

This much is done:

- **Coarse subtrees** (`pages/overhead.rs`). A page of over 256 KiB without room for its small subtrees lists its largest subtrees of up to 128 KiB. So does any page of over 512 KiB, which could otherwise have over ten thousand branches to hash.
- **Deltas from a part** (`pages/large.rs`). A change in such a page decodes and hashes only the subtree that it falls into, even if it reshapes the page. If it leaves another without siblings, that one is decoded too.

On one core of another machine, for a block that changes one slot of each contract:

| contracts | before | now |
|---|--:|--:|
| the 400 above | 2.4 to 2.5 s | 0.34 to 0.44 s |
| 50 of 1.8 MB, each with twelve such paths in one page: the worst that we found | 1.0 to 1.1 s | 0.2 s |
| 100 of 128 kB, which are still hashed whole | 0.1 s | 0.1 s |

**What is left** is 1 to 4 ms for a change. By those figures a block of 300 kB, on a state of 5 GB that was made for it, still takes 12 s.
The page is read whole, and it lists each lone leaf beside a path as a subtree. One of up to 256 KiB may be hashed whole. And a few changes in a hundred fill the delta, and have all of the page hashed and written.

These were settled by arithmetic, and not built:

| | why not |
|---|---|
| splitting such pages | One path has up to 870 lone leaves beside it. As pages they take 260 kB, for 29 kB of leaves. |
| finer subtrees | With a path and a hash for each lone leaf, one path takes 47 kB. Only 128 KiB of leaves below it can pay for that. |
| a format that keeps no hashes of lone leaves, but some below them | Each change would still hash the 870, or thousands if they come in twos and threes. A hash is as large as a leaf, so the size limit has no room for theirs. |

Splitting was later tried as well, by merging no branch of over 128 KiB. The folder of `lone_slots_that_come_to_lie_beside_the_path_to_full_pages_fit_the_size_limit` then took 13.4 MB for a state of 6.2 MB, so the same keys would fill the disk in place of the processor.
A page that has only the lone leaves, with other pages below it, would avoid both the large read and that overhead. It was not built: every reader and writer of the index relies on no page lying above another, and each change would still hash the 870.

So within the size limit, and without a shorter form for such keys, a change can always be made to hash a thousand leaves or more. Refusing such keys would be a change of the ledger's rules.

## Cost

No format changes. The code before reads and changes these pages, as slowly as it did. A large page that it wrote is hashed whole until it gets its next base.

Coarse subtrees take up to three tenths of their leaves. A proof in a page of over 512 KiB now always hashes all of it. Hashed keys make no such pages.

## Test

`crates/store/src/pages/work.rs` counts what each change decodes and hashes, in three kinds of large page. In `crates/store/tests/store/chosen_keys.rs`,
`large_pages_give_the_roots_and_proofs_of_small_ones_whatever_is_changed` and `pages_with_as_many_coarse_subtrees_as_they_can_have_fit_the_size_limit`.

What is left is shown by `known_issue_no_choice_of_keys_makes_a_page_larger_than_hashed_keys_can` there. It measures the page, and not the time.
