# The data folder passes its limit during a block that deletes from most pages, and with very small pages

Fixed.

## How it showed

A state of 410 MB took 747 MiB of 713 during a block of 500 kB that cleared a twelfth of every page. One of 1,400 trees whose keys share long prefixes stayed at 1.17 times its limit.

## Cause

**Blocks.** The old pages must outlast a block that is all or nothing, and a change of 35 bytes could have a whole page written again: when the page lost a sixteenth, when siblings
were merged, when a branch was left with a lone page, and when a tree went inline or came out.

**Keys.** A page takes about 300 bytes beside its leaves, and a small subtree 36. Chosen keys can put fifteen lone leaves of 33 bytes beside each nibble of a path.

## Fix

**Blocks** (`store/room.rs`). If cleaning cannot make room, the block is planned again *sparingly*: pages get deltas, nothing is merged, and inline storage stays up to a limit that is drawn with the salt.
No layout can keep a branch with a lone page. So such branches become one page before the block, in writes that change no root, with cleaning in between.

*Repacking* later frees the deleted leaves under those deltas. No record says which pages are due. It begins when the live records leave too little room under the limit of the
present flat size, and reads the pages that have deltas. So a crash forgets nothing, and it starts long before the larger flat size is forgotten.

At first it split pages too, and the folder grew: the newest root kept every page that was split or merged. Now it only merges, and that root is held anew after each step.

**Keys** (`pages/overhead.rs`). A branch with too many tiny pages is one page, and a page with too many small subtrees keeps none of their hashes. Smaller headings could not have done it:
a record's frame and tree alone are larger than a lone leaf. Of eleven such states of 6 MB, in pages of the real size, the largest took 1.29 times its flat size.

## Cost

No format changes.

- A block that does not fit is planned up to four times. Joining branches and repacking may cost the older held roots.
- Whoever chooses the keys can make a page of up to 2 MiB, where it was 256 KiB. Each lookup or change in it reads all of it, and each proof hashes all of it.
- With hashed keys, pages of 33 to about 70 leaves of the smallest values are hashed whole for each change.

A change in such a page takes milliseconds, which is [a bug of its own](chosen-keys-make-blocks-slow.md). The time of the others has not been measured.

## Test

In `crates/store/tests/store/room.rs`, the four tests named `a_block_…_keeps_the_folder_within_its_size_limit`, `leaves_that_were_deleted_under_deltas_give_their_room_back_whenever_the_node_crashes` and
`trees_whose_keys_share_long_prefixes_fit_the_size_limit`. All of `chosen_keys.rs` beside it.
