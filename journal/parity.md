# Parity mends a bad sector below recovery

[Parity without a weak spot](parity-without-a-weak-spot.md) has since replaced the layout of an entry, the rule for a full disk, and the matching sector.

## The problem

The store has one copy of each leaf. A script zeroed 4 KiB in the oldest file of a lone validator: the node lost its root, and so did its backup, which shared that file.
[Recovery had been pushed as far as it can go](bugs/damage/bad-sector-in-a-live-page.md), since a lost key is 32 random bytes. Only writing more can help.

## The choice

Reed-Solomon parity in a file beside each file of the log and each snapshot, 2 parts to 128, with a checksum for each sector. [The design](../docs/design/parity.md) has the layout.
The mend is in the file layer, so a new index or a new recovery can keep it.

| question | chosen | not chosen, and why |
|---|---|---|
| where the parity lies | in files beside the data | Inside the data files, links and renames would need no care. But files of released formats need a file beside them anyway, and every offset would move. |
| when it is made | from the bytes in memory, with a thread for large appends | Reading each file back would cost a slow volume as much as the join. |
| the open tail | each sync also syncs the last stripe's entry, at the same time as the log | Keeping saved blocks and compacted files until the parity is durable needs no more syncs. But then recovery has to act, so `verify` and `block` fail after a crash, and a join or a heal needs a rule of its own. Ending the file at each declaration makes a file for every heal. |
| when that entry is synced | before the mark moves | Beside the mark, a power cut could leave a marked write unprotected. The price is that an entry can describe a torn write, so no scan mends after the mark. |
| what keeps foreign parity from mending | the file's header in each entry, another sector of the column that matches, and the reader's own check | A random number for each file has no room in the header, and the header may be the bad sector. |
| a full disk | the write goes ahead, and the next sync tries again | Failing the write would keep compaction from freeing room. |

## Wrong guesses

- **The mark needs nothing.** It has four copies, but all in one sector. The sweep over every sector at every moment of a crash showed that a bad mark beside a torn write cost the root, since the repair took the torn write for damage. The mark now has a second file.
- **Bytes that cannot be read can count as zeros when parity is made again.** During an outage of reads, an opening would have replaced good parity with the parity of zeros. A read that fails now ends the attempt.
- **An opening should protect the log up to its end.** Writes that are being rolled back lie after that end, and every opening reads them until the mark has moved. The opening protects up to the mark.
- **Sectors of 4 KiB suit the tests' small stores.** Two sectors for each file of 16 kB made parity half of such a store. A store of small files now has small sectors. On the heal of one large tree, sectors of 256, 512 and 1,024 bytes took 407, 350 and 343 kB of 12 MB.

## Cost

The machine's 32 cores were shared and busy, so most figures are processor time and bytes.

| | |
|---|---|
| disk and writes | 1.664% for full stripes; 2.0% of a whole store of 9.8 MB |
| a join | 3.5 GB/s on one core, so 0.29 s of processor time for each GB, on a thread beside the writer. No byte is read back. No whole join was timed. |
| a block's round | Two more files are synced, each beside a sync that was there before. A block of one change writes 41 kB, against 25 kB in 0.3.0. Encoding the last stripe takes up to 0.36 ms. |
| that round's time | Not known on a quiet machine. At a load of 40, the medians of three runs were 3.7, 8.2 and 9.7 ms, against 4.1, 6.7 and 7.4 ms in 0.3.0. At a load of about 100 they were 13, 20 and 26 ms, against 5, 8 and 10 ms. Each paired sync waits for a new thread, and other changes since 0.3.0 are in those figures too. |
| memory | 2 MiB for the head's stripe, as much while a snapshot is written, and 8 MiB of the library's tables, which take 16 ms to make once |

### What the rules against loss cost a join

`standard.toml` at a fifth of its size (2.03 GB), on a machine of 32 cores that ran nothing else, by turns. The new version has parity, the header log and the links.

| | 0.3.0 | 0.4.0, before its new pages |
|---|--:|--:|
| join, s | 15.99, 15.80, 15.55 | 16.10, 15.45, 15.61 |
| the joiner's processor time, s | 19.9, 20.1, 18.7 | 23.7, 20.3, 20.1 |
| bytes received, MB | 1,841, 1,842, 1,833 | 1,834, 1,838, 1,832 |
| the joiner's folder, MB | 2,309, 2,315, 2,308 | 2,329, 2,330, 2,343, of which parity is 37.4 |
| its peak memory, MB | 227, 219, 210 | 354, 237, 230 |

The time did not change. The first run of the new version took more processor time and memory than the other two, and we do not know why.

## Making room for parity

Parity at first passed the limits of five tests, which were eased. The folders of those tests were then listed file by file.

- **A snapshot named each page's tree,** which was 33 of its 92 bytes. A folder has up to three snapshots, and a reserve for a fourth. Now a tree is named once. That let the follower finish its heal on the disk of 1.4 times the flat size, and the simulator count every byte.
- **The undo log made way for a write, but not for that write's parity.** Now it does. With both changes the unchecked blocks are within their 185% again.
- **`a_block_that_deletes_from_every_page_…` asked for more than the promise.** It used the limit of the smaller state after the block, 2,251,900 bytes, where the limit goes by the largest recent state and is 2,424,700. The folder's peak is 2,311,678, of which the undo log has 152,297 and parity 95,809.
  Meeting the smaller limit would mean dropping the undo log whenever a state shrinks, which costs held roots and keeps no promise. The test now asserts the true limit for all bytes, the smaller limit without parity as before, and the smaller limit with parity but without the undo log.
- **The heal of one large tree** went from 103% to 101.5%. Its folder has 8.76 MB of pages for 8.0 of leaves, 2.45 of deltas, 0.41 of garbage, 0.34 of parity and 0.21 of reserve. Fewer columns for a short stripe would give 0.08 MB, by arithmetic, and 0.18 are needed. The room is in the pages: a child of 33 leaves becomes sixteen subtrees with a hash each.

## What is left

- A heal of a quarter of one large tree took 99.7% to 100% of the size limit without parity, and now takes 101.5% in the test's model, where parity is 3%. The node says that it keeps its root, and gives the room back. The other twelve such heals fit.
  The test is `known_issue_a_heal_of_a_quarter_of_one_large_tree_fits_under_the_size_limit_with_its_parity`.
- A block that is confirmed while the disk has room for the block and none for its parity is unprotected until there is room.
- When parity is made for an old file, bytes that are no sound record are taken as they are, so that the records beside them are protected. A file with a sector that cannot be read gets none.
- The scrub reads each file a second time, to compare it with its parity. So a pass takes about twice as long.
- The block log, the undo log and `node.key` have no parity. A bad sector there costs no root.
- Nothing of recovery could go. Files without parity, and damage that parity cannot mend, still need all of it.

## Tests that changed

The rows in bold are as parity first left them. [Most have been restored.](#making-room-for-parity)

Tests of recovery harm one sector and expect damage. So their harm now removes the file's parity too, in one place for each harness:
`SimFs` (`flip_bit`, `flip_bit_under_cache`, `make_unreadable`, `replace`), `lose_parity` in the tests of the command line, `World::damage` in `serve`, `loseParity` in `testing/outside`, the damaged page of `testing/interop`, and `scripts/recovery`.
`SimFs::files` leaves parity out, and the checks of the size limit use `all_files`. The lab's `bit-rot` is as it was.

| test | change | why |
|---|---|---|
| `known_issue_no_sector_that_is_older_than_the_saved_blocks_costs_the_root` | is an ordinary test; its old form stays, without parity | fixed |
| `known_issue_they_do_so_if_the_block_between_them_has_changed_the_lost_slots` | renamed, and stays for nodes without parity; a new test has each node mend itself | fixed for one bad sector on each |
| `a_heal_of_a_quarter_of_the_slots_fits_under_the_size_limit_beside_the_last_root` | **one of 13 cases is now a known issue** | see above |
| `a_follower_whose_deltas_have_filled_the_disk_gives_up_its_root_and_finishes_the_heal` | **its disk is larger by the parity** | with 1.4 times the flat size, a snapshot met a full disk |
| `a_block_that_deletes_from_every_page_keeps_the_folder_within_its_size_limit` | the limit of the smaller state holds without parity, and the limit of the larger with it | the promise goes by the larger state, and the undo log takes the room that is left |
| `a_delta_can_add_split_join_and_empty_small_subtrees`, `known_issue_unchecked_blocks_that_are_larger_than_the_slack_keep_within_the_size_limit` | count bytes without parity | the first measures a delta; the second had 186% with parity, against its bound of 185% |
| the two tests of `a_read_that_failed_only_once` | remove the parity first | with parity the read tries again, and succeeds |
| the simulator's bound on the folder | **counts parity at the real rate of a 60th** | Its files have a few dozen sectors, and 4.5% of parity. With all of that, `folders_that_have_room_for_their_snapshots_keep_within_their_limit` was 1.8% over. The store's own tests count every byte. |
| the store's fuzzer | after each session, copies of a store that nothing else has harmed get one bad sector, and no loss or repair is excused | stricter; the seeds' own lives are unchanged |

A script that rots dead code and waits for the scrub to drop it can no longer be staged, since parity mends the sector. A copy removes that file's parity, and submits the later blocks together, as a node that is behind now needs. The node keeps its root.

New: `crates/store/tests/store/parity.rs`, `crates/node/tests/cli/parity.rs`, and the story `follower-parity` of `testing/outside`.
