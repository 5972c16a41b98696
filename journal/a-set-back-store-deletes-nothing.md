# A store that damage has set back deletes nothing

Overturned in part: a store [takes records back under a root source too](bugs/damage/outage-under-a-root-source.md), and [a FUSE share's locks can be tested](bugs/damage/share-without-locks.md).

## The problem

A lone validator was restored from its backup. Reads of the newest file of its log then failed for 20 s. What was left was a whole earlier root, so the store counted as
complete, and compaction removed the file as garbage. The file was sound, and had the only copy of two confirmed blocks.

The store already kept its files after it had dropped records. But it stopped as soon as it was complete at *any* root, and it watched at most 16 places.
Three losses were [known](bugs/damage/dropped-records-come-back.md#what-is-left), and each had been answered with one more case.

## The rule

From a drop until the store is complete at the highest block that it had reached, it removes no file from before the damage. Each opening and each pass of the scrub
reads the failed files again. If more can be read than at the drop, or a missing file is there again, a repair tries the log as it was.

| way to tell that something is back | outcome |
|---|---|
| Up to 16 places | Replaced. A sector that came back alone from a longer run was missed. |
| A whole repair at each opening | Not built. It reads the whole store two or three times for each start. |
| A hash of each failed file | Not built. A sector that fails every other read would start a repair at every other check. |
| How many bytes of each failed file are in sound records | Chosen. The count is taken inside the reading whose failures are tried again, so an outage that ends just then is not taken for the normal state. |

The count misses one case: a sector comes back after a larger piece of garbage in the same file has gone bad for good. Nothing is deleted then, but no try is made.

## What else destroyed sound data

We guessed that compaction was the only step that did. Reading each step of a repair, and a test that takes away every subset of a store's files, found more:

| step | what it did | now |
|---|---|---|
| Rolling back a heal | It copied the last file, with zeros for the sectors that were away. | Such a file stays, and the next file's header names its end. |
| Finding the end of the log without the mark | It took an unreadable last file for a torn write, and the next write replaced it. | Sectors that fail a read stay part of the log. |
| Reading the store's salt | With no header readable it drew a new salt, under which no file could be read again. | The block log's header has the salt too. |
| Going back to the root under a heal | A confirmed block that had found no room in the block log looked like a heal, and was cut off. | The store does not go back past a confirmed block, nor to a state that leaves it below its floor. |
| A full disk | It dropped files of the block log that seemed empty. With no base, `--give-up-root` counted as given, since both were absent. | A block log that fails a read counts as having confirmed a block. |
| The block log failed at a later start | The floor fell to the base, and the store seemed to lack nothing. | The commits of a set-back store have its floor too. |
| All three witnesses away: the end of the log, the mark and the block log | It took the earlier root for the newest, and wrote that over the mark and the floor. | The repair stops, and names the file to delete. |

That stop was at first also made for a log whose end was garbled. The simulator's seed 3873 then kept a joiner waiting for ever, so it now takes failed reads of the log.

Under a root source the store still does not go back. It confirms nothing there, and its peers have the state. `recovery/splits.rs` stays, since files of earlier formats have no parity.

**Cost.** Nothing for a sound store. A set-back store reads each failed file once more for each try of a repair, at each opening, and a few times in each pass of the scrub.
A store that has lost a whole file for good now keeps its garbage too, until a peer has given it a root.

## Reports of damage

`verify` on a stopped node left no mark, so `block` built on that store. Every command now leaves `DAMAGED`, and syncs it. The file stays until the node has read its whole store.

We first meant to treat a report as an unclean stop. But that check reads only the newest files and no hashes, and the engine runs meanwhile. So a start that finds the report
reads and rehashes everything before the engine hears of the store. A running node keeps answering while it reads, as before.

A disk can be too full for an empty file. Renaming the reserve to `DAMAGED` would have kept its room from the repair, so the command deletes the reserve instead.
In a read-only folder nothing can be recorded, and the command says so.

## The lock

The only lock was on the folder, and NFS keeps that to one machine. A writer now also locks `folder.larkspur-lock`, in the data folder and in the store's.

| choice | why |
|---|---|
| The folder's lock stays | Releases up to 0.3.0 know only that one, and it cannot be deleted. |
| The file is removed with the lock | A refused or stopped folder is as it was, and a copy by hard links shares no lock. |
| A start also tests the lock of `http@ADDRESS` | It shows a released node on another machine, and a node whose lock files were deleted. |
| A disk too full for the file opens without it | The store has to be compacted. The address file, which is renamed and not made, still keeps a second node out. |
| A node refuses a mount with `nolock`, `local_lock` or `nobrl` | Every lock succeeds there. A file that names the owner's boot would spare a lone machine the remount, but needs a person after each power cut. |

The refusal was tried only against a made-up table of mounts. A FUSE share that keeps its locks local looks like one that passes them on, and one machine cannot test which it is.

Two FUSE mounts stood for the machines. Real NFS was not run. A program that has only `Store::open` is not protected from another machine once somebody deletes its lock file,
and `pin` keeps out only the nodes of its own machine.

## Rules of input

`Store::prepare` took accounts in descending order, and gave a wrong root. A `Block` with private fields would have made that impossible, but every user and about a hundred tests build one as a literal.
So the store checks each block, by a method of `BlockChanges` that is empty for the decoded types. A follower pays nothing.

| input | a broken rule gave | now |
|---|---|---|
| Accounts or slots out of order, or twice | a wrong root, and a lost change | `Error::Invalid` |
| A padded or overlong slot value; slots of a deleted account | "the store is damaged", or a block that no peer decodes | `Error::Invalid` |
| `commit` of a header that is no later than the head, or of the next with another parent | a head on no chain | `Error::Invalid`; `replace_head` is for a reorg |
| `apply` of no blocks, or of none after the head | a panic, or a head that went back | `Error::Invalid` |
| `commit` of what another store has prepared | its pages in this store | `Error::Incomplete` |
| `roll_back` without a base; `reclaim` after `roll_back` | a panic | `Error::Invalid` |
| An import out of order, or into a used store | `Error::Io` | `Error::Invalid` |
| `page_bytes` or `file_bytes` of zero or beyond 32-bit offsets | an overflow, or a failed write later | `Error::Invalid` |
| A backward span for `Gaps` | spans out of order | no change |
| `trie::root` of unsorted or malformed leaves | a wrong root | `try_root` fails, and `root` panics with the rule |
| Unsorted keys for `verify_named_nodes` | an honest peer was called a liar | they are sorted |
| A `Network` that a program has made, with a validator twice | one key counted twice | it counts once, and `Node::start` runs the file's checks |
| Unsorted trees for `verify_storage`; overlapping `Proven`s; requests for `serve`; calls for `evm` | | were already refused or put in order |

We also refused blocks of `apply` whose headers are not consecutive, and took that back: the last root decides there, and the store's fuzzer gives merged blocks one header.

These still take their rules on trust: `Hasher`, `Branches`, the `Packer`s, `PackedRange`, `Diff` and the methods of `Path`, `Leaves` and `NodeRef`. They are the inner loops of a join, their input has been
checked by the verifier or the decoder, and nothing that they make enters a store unchecked. The numbers in the engine's `Config` are not checked either.

## What has no fix

| case | what the real program does |
|---|---|
| The only copy of a file is gone | It says `syncing`, names the block in `lost_root_number`, and warns what to do. It gets its root back if the file is put back. |
| Two states do not fit the disk | It says how much room it needs, and keeps its root until it has that or `--give-up-root` (the outside check's `no-room-given-up`). |

## Tests and judges that changed

| test | change | why |
|---|---|---|
| The two `known_issue_` tests of `returning_sectors.rs`, one of `outages.rs` in the traps, and one of the simulator's `room.rs` | ordinary tests | Their bugs are closed. |
| `the_size_limit_does_not_cost_the_way_back` | expects `lost_root`, and no `kept_root` | The fact has its own field. |
| The simulator's `Overdraft` | allows the room for a lost root as for a kept one, and asks only a kept one to be whole | The same. |
| The lab's finding `roots_given_up`, the outside check `shares`, and the trap for a slow writer | leave out the roots that were skipped after an absence | They judge the count that they judged before. |
| `a_node_that_has_been_killed_is_told_nothing` | replaced by two tests that it is told | The rule has changed. |
| The helpers of `held_roots.rs`, `layout.rs` and the traps' chain, and the adversary's replica | call `replace_head` | They commit rival blocks, or a first block over any header. |
| The old reproducer of rot in dead code | a copy submits all 13 blocks together | A node that is behind now refuses a lone block that no header links to the head. Its root was whole in both runs. |
| `block_takes_no_handover_for_a_restart_and_signs_no_number_again_after_it` | gets its healing store from a backup | Deleting the block log no longer makes a set-back store forget its floor, which the test now asserts too. |
| Three tests of memory | their headers name their parents | `commit` checks that. |
| The small disk of `full_disk.rs` | has 200 inodes | One test uses them up. |
