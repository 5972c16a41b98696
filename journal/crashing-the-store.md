# The store, crashed at every call and harmed in every record

**Status: partly replaced.** The method and the fixes stand. One bad page is now [dropped without a full repair](mending.md), and a
malformed account ("Limits") [no longer causes a panic](one-fault-on-every-node.md). Three more of those limits are gone:
[a lost snapshot](bugs/damage/lost-snapshot-loses-the-root.md), [a torn mark](bugs/damage/lost-mark.md), and [what the scrub left out](bugs/damage/rot-that-only-an-opening-meets.md).

**Problem.** We replaced RocksDB by a storage engine of our own, which nobody had tried to break. All of `cargo test` had
passed with the first store's syncs removed.

**Method.** All of this is in `crates/store/tests/store/`, on the simulated file system of `testing/simulator/simfs`, and runs in
`make test`. `LARKSPUR_SWEEP=N` runs N seeds and not one. Eight is the most that all of it has been run with.

- `script.rs` is a short life of a store: a join under a moving chain, two heals, following, a replay, cleaning, the
  collection of code, snapshots, restarts and two clones. It has 84 steps, and makes 1,608 calls, 416 of them changes.
- `crashes.rs` kills it before each change, and cuts the power there in six ways. It crashes it again at each change of
  the recovery, fails each call in turn, and fills the disk from each step on. The store must then be *exactly* as it was
  after some step, no earlier than the last that it called durable. `alloy-trie` checks its hashes and debts.
- `harms.rs` harms each record of each file, repairs the store, and compares every leaf with what it was. A second reader
  of the file format (`simfs/src/layout.rs`) says what the harmed bytes held, and no other leaf may be missing.
- `forgeries.rs` and the fuzzer `store` alter records and give them valid checksums.

Running the script again for each crash would take time by the square of its length. So the file system records a copy
of itself before each change, and copies share their bytes.

## The simulated file system was kinder than Linux

It did tear, drop and reorder writes, and forget names one by one; `simfs/src/tests.rs` now shows that. But:

| it was | it is |
|---|---|
| A failed sync did nothing, so the next one saved the bytes. | The bytes stay readable in the cache, never reach the disk, and the next sync succeeds. |
| A failed call had an error that no kernel gives. | `EIO`, `ENOSPC` or `ENOMEM`, which the store treats differently. |
| Every sector could be read. | A range of a file can give `EIO` for good. |
| A removed file gave up its room at once. | It keeps it while it is open. |
| What survived a power cut was all, nothing, or drawn at random. | Also names without their data, and all but the oldest write. |

## What was found

| defect | why it was missed | remedy |
|---|---|---|
| After a failed sync, the next opening read the lost bytes from the cache, synced with success, and held a root that a power cut then took away. | The simulated sync lost nothing. The real file system's wrapper did drop the cache after a failure, where no test could see it, and not if the process died first. | Every opening syncs the last file and drops it from the cache before it reads it. |
| Writes that an opening found after the mark were served as durable, but the mark stayed behind until the next write. Damage to them passed for a torn write. | No test harmed a store after a kill and an opening. | Every opening makes a new mark. It is renamed into place, where before there was a moment without one. |
| A power cut could take the reserve, so that a repair on a full disk had no room. | It was never synced. | It is. |
| The reserve was sized by the last snapshot, and a repair writes the next, which during a join is several times larger. | Repairs were tested with room to spare. | It is sized by the number of live records. |
| A store that shares its snapshot with a clone could use up its reserve on a full disk and free nothing. | The one test of a full disk had no clone. | The reserve has room for a snapshot *and* a file, and cleaning takes only files that fit. |
| One unreadable sector cost records in the sectors beside it too. | No read had ever failed. | The scan's reads are aligned to sectors. |
| A page or code that was wrong under a valid checksum failed `larkspur verify`, and no repair removed it. | A repair compared checksums alone. | A repair rehashes everything. It now takes the processor time of an audit. |
| An audit passed a store in which an account without storage still had pages of slots, which reads returned. | It looked for pages only where an account named some. Seed 6 of the longer sweep forged the record that wiped a tree. | Every tree must have an owner. |
| When the end of the last write was lost, a repair dropped the storage that the start of that write had added. | It took a matching root for a whole store. | It also asks that no debt is open. |
| A header that named the last file number overflowed it. | Found by the fuzzer in seconds. | An error. |

One sync did nothing, since another always followed it, and was removed.

**A wrong guess.** The first remedy for the mark wrote a new one only if the old one was behind. The sweep refuted that at
once: a kill between writing the mark and syncing it leaves one that is right, and only in the cache.

**Two expectations were wrong.** If an opening cannot read a write that was never confirmed, a later opening may find it, so
the state may move forward. And if the last commit is lost and the store can be whole at the root before, it drops the
rest of that write to be so. The tests allow exactly those two things.

## What harm costs

Sums over the two stores of seed 0, one following and one in the middle of a join, whose pages are split at 600 bytes. From
`cargo test --release -p larkspur-store harms::no_harm -- --nocapture`:

| harm | cases | bytes of the harmed records | bytes of leaves and code fetched again | most for one |
|---|---|---|---|---|
| a flipped bit in the log | 1,797 | 419,508 | 187,503 | 1,324 |
| a record written in another's place | 202 | 33,799 | 12,208 | 194 |
| 512 bytes of zeros | 278 | 303,571 | 103,950 | 1,583 |
| 4 KiB that cannot be read | 39 | 162,259 | 67,290 | 3,662 |
| a file of the log cut short | 599 | 7,238,390 | 3,065,760 | 17,157 |
| a file of the log lost | 9 | 139,836 | 61,398 | 17,157 |
| any of these to the snapshot | 63 | 180,838 | 0 | 0 |
| any of these to the mark | 22 | | 0 | 0 |

Each repair had no room but what the store's files took before the harm. The figures leave out the proofs that come with the leaves.

On the real binary, with 200,000 accounts in 9.8 MB of log and a node that was killed, one flipped bit in a page cost
28,601 bytes of leaves. One in a commit, a header, the snapshot or the mark cost none, and nor did a lost snapshot. With
the first store, one bit in the log cost everything. After a block destroyed 1.5 million slots and 20 MB of code, the folder
went from 130 MB to 12 MB within 500 blocks, and 10.5 MB of that was the reserve.

## Each sync and each check, removed

All were put behind an environment variable in one build, and each was switched off in a run of its own.

| removed | the first test that failed |
|---|---|
| the sync of the log; of the mark; of the store's parent folder; of the folder after a new file; of a file before the next is made | `crashes::the_reserve_is_durable_at_once…` |
| the sync in a durable write; of a commit or declaration; of a heal's write while roots are held; of a new store's first commit; of a sweep of code | the same |
| the sync of the reserve; of its folder | the same |
| the sync of a checkpoint; of blocks rolled forward; of blocks replayed; of the log before a snapshot | `crashes::a_crash_at_any_call…` |
| at an opening: the sync of the last file; the new mark; the sync of the folder after it | the same |
| in a clone: the sync of the source; of the folder after the mark; of a copied file; of the folder at the end | the same |
| that a write counts only with its commit record | the same |
| at an opening: the sync of the folder before the mark | `crashes::a_second_crash…` |
| at an opening: dropping the cache. That a failed log stays failed | `crashes::the_failure_of_any_call_loses…` |
| the sync of a snapshot; of debts that were listed late | `recovery::the_loss_of_code…` |
| the sync of the folder after a snapshot is renamed | `harms::a_repair_that_crashes…` |
| the sync at closing; before a file is removed; of a step of cleaning | one test each in `syncs.rs` |
| the system calls `fdatasync`, `fsync` of a folder, and `fadvise` | `folder::syncing_and_dropping_the_cache_reach_the_kernel` |
| a record's checksum; the check of its length; a header's checksum | `harms::no_harm_to_a_joining_store…` |
| that a file is not too short; that none is missing in the middle; or at the end | the same |
| that a replayed file has its header; that no repair was under way | one test each in `syncs.rs` |
| at an opening: the root; that the mark has this store's salt | `forgeries.rs` |
| in an audit: the hashes of leaves; the hash of code; that storage and code are there | `audit.rs` |
| in an audit or repair: a page's own hash. In a repair: the hash of code | `forgeries.rs` |
| in the node: the check of all files after an unclean stop; the background scrub | one test each in `node/tests/cli/damage.rs` |

That is 53 of 58. The tests in `syncs.rs` were written for removals that the sweeps had not been seen to catch. No test
fails without the other five, and each of them repeats a check that is made anyway:

| removed | what still catches it |
|---|---|
| a header's magic | its checksum |
| that a record has the length, or the kind, that the index says (two) | its checksum, which depends on its place |
| that the snapshot has this store's salt | the checksums of its records, which depend on the salt |
| in an audit: the branches' hashes and the root | the opening has just computed both; this guards against a defect in later writes |

## Fuzzing

`testing/fuzz/src/bin/store.rs` edits, resizes and repeats the records of every file, changes headers and removes files, and then
makes every checksum valid. The store is opened, read, audited, repaired if need be, written to, cleaned and opened again.
Six processes ran for 15 minutes at the lowest priority on a shared 32-core machine under heavy load: 474,315 inputs and
8,406 edges, with no failure after the one above. That is few inputs, and coverage was still rising slowly.

## Limits

- A lost snapshot costs no leaf, but in 9 of 109 cases it brought back deleted pages of storage. The node then holds no
  root until it has healed them away, which takes a peer.
- If a power cut tears the mark and the last file is then harmed before the next opening, the rest of that file is taken
  for a torn write. The node logs how many bytes it left out.
- An account that is malformed under a valid checksum can make a proof or a write panic. An audit and a repair refuse it,
  but ordinary reads check only the checksum.
- The scrub reads pages and code, and not the snapshot. It starts from the beginning whenever the node does.
- The simulated disk never harms synced bytes beside a torn write. On a device that does, that is damage, and is repaired.
- Only the store's own folder and its name are synced, and not folders above that which were made with it.
