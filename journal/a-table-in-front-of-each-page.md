# A table in front of each page

This is the first part of [the store of format 13](the-store-of-format-13.md). **The one page shape is built, and its aims for speed are missed.**
A change takes about 0.85 of the processor time of 0.3.0, where the aim was 0.45. Four cores follow no faster than before, where the aim was 2.5 times.

## The problem

A change copied 16 to 18 kB out of the kernel to use under 3. Its page then took one of three paths to its next delta: a patch, a reshaping, or a patch of a large page.
A prototype with a table in front of each page, mapped files and one flat loop took a quarter of the time.

## What was built

- **A table** has the path, node, end and checksum of each section. A change reads the table, the delta and one section.
- **One kind of delta.** A delta never splits a section. A leaf outside all sections begins one, and a section that loses its last sibling is widened.
  Those two rules are what the patch of a large page did, and they serve every page. `Patch`, `LargePatch`, the reshaping, and five of a draft's nine origins are gone.
- **Only the leaves that a write reaches are decoded,** usually one. The rest of the section is merged with the delta by the code that serves ranges, into a hasher that the pages of a chunk share.
- **A page's leaves are one packed run,** so a server passes over no headings inside a page.
- **A section has up to 64 leaves,** and not 32. Hashing 50 leaves takes about 75 permutations. Hashing 3, and the 17 branches that such a page then has, takes about as many.
  So the smaller sections bought nothing, and took a quarter of a full page of short values. Two heals that passed the size limit now fit it.
- **A page of up to 4 KiB has no table,** where the limit was 2.4 KiB. A row takes 40 bytes and not 37, which filled the disk in a heal of trees of 55 slots. This came after the measurements below.
- **The delta records how much its page has shrunk.** Before, only the decoded subtrees were counted against the sixteenth that a page may lose.
- **An old delta keeps its changes and loses its hashes.** It could split sections, so its list cannot be taken over. The next write to that page hashes the changed sections, once.

## What it gives

`testing/lab/examples/following.rs`, with 50 million leaves in a tmpfs and 2.4 million changes. The figures are of the last third, with compaction running.
Three runs of each version by turns, on 32 virtual cores that ran all rows at once. The host had other tenants, and 0.3.0's third run was much disturbed. The new store also writes parity, which 0.3.0 does not.

| µs a change | 0.3.0 | by `pread` | through maps | bytes written: 0.3.0 | now |
|---|--:|--:|--:|--:|--:|
| blocks of 2,000, skewed | 23.3, 21.2, 34.0 | 19.2, 18.6, 20.9 | 18.7, 17.0, 19.8 | 1,521 | 1,481 |
| 2,000, uniform | 27.2, 25.8, 41.3 | 24.1, 23.4, 26.1 | 24.0, 21.7, 24.1 | 3,219 | 3,060 |
| 20,000, skewed | 18.6, 17.2, 27.7 | 15.1, 16.0, 17.0 | 14.6, 14.2, 16.0 | 1,391 | 1,327 |
| 20,000, uniform | 23.5, 21.5, 32.3 | 20.7, 18.6, 21.6 | 18.4, 18.1, 20.9 | 2,734 | 2,526 |
| thousands a second on four cores, 20,000 skewed | 96, 148, 81 | 116, 125, 121 | 127, 144, 118 | | |
| a server's read of a leaf, in ns | 61, 42, 45 | 51, 40, 64 | | | |

An imported state takes 1.004 times its size in 0.3.0, with parity. Its pages alone take 0.993. A change copies 3.3 kB, and not 18.

The table is of a build that still read all tables of a chunk before its sections. The code that was kept took 0.75 to 0.83 of 0.3.0's time in four short runs on a loaded machine, before compaction.

The three patches were smaller than what replaced them: the product has about 300 lines more.

## Pages of format 12

At first a folder of 0.3.0 took 1.14 and 1.22 times as long as it had. Each change read the front of a page to find that it has no table, read it whole, and gave all its sections today's shape, with their checksums.
Now the log remembers the last file in which it has met such a page, since all earlier files are as old. And only the sections that are wanted are repacked.

A 16th of the state of `cloud.toml`, in pages of the old shape, took its first 60,000 changes in blocks of 2,000. Two runs of each by turns, on a loaded machine:

| | µs a change | calls to read |
|---|--:|--:|
| the store before the table | 27.7, 26.6 | 1.91 |
| with the table, at first | 32.2, 31.7 | 2.78 |
| now | 26.4, 27.1 | 1.91 |

The two changes were not timed apart. A scan of such a page still converts all of it.

## Small pages in tests

The size up to which a page has no table is an eighth of `page_bytes`, and the size up to which it is read whole is three sixteenths. So the tests with pages of 4 to 12 kB meet tables and parts too.
A page needs over 32 leaves and 2.5 kB for a table, which the 600 bytes of the sweeps of crashes never have. So `sections.rs` has two sweeps of its own, of crashes and of failing calls, on a cold disk.

## What failed

| | |
|---|---|
| **Maps** | They gained 0 to 11% on one core, and were deleted. The commit "Let writes read the parts of pages through maps" has them, and "Test reads of sections, and make two known issues of the size limit ordinary cases" their tests. |
| Chunks of 12, 24, 48 and 96 pages | 25.4, 23.8, 23.3 and 22.9 µs, two runs each on a loaded machine. 48 stays. |
| Boxing an open page, comparing inline storage without decoding it, and larger chunks | Together within the noise. |

The maps were read by the kernel, with one `process_vm_writev` for all parts of a chunk, after the processor had been asked for each. A truncated file then gives `EFAULT`, and no signal.
That still copies every byte, which the prototype did not. And it costs `unsafe` code, and a resident size of 3 GB for 120 MB.

Two guesses were wrong.

- **That copying less would save most of the reading.** A `pread` costs its cache misses, and hardly its bytes. Three small ones cost nearly what two large ones did.
- **That decoding one leaf would save most of the page code.** Its cost is in many small steps, each with a list of its own, and not in the leaves.

## Where the time is

Blocks of 20,000 uniform changes through maps, with compaction, by `perf` on a loaded machine. The shares are of all samples, of which the store has nine tenths.

| | % |
|---|--:|
| hashing sections, inline storage and the branches above, with the index | 18 |
| reading: deltas by `pread`, and parts through maps | 15 |
| the rest of the plan: rows, decoding, merging, accounts, new bases | 31 |
| compaction and snapshots | 14 |
| appending, parity, the index and the undo log | 10 |

Hashing, compaction and appending are already over a third of what 0.3.0 took beside it. So 0.45 cannot be had from the page code and the reading alone.
The prototype's other gains came from a loop for flat pages and single keys with no lists at all, which would be a second path here. It also read deltas from its map, and had a simpler index and compaction.
On four cores the one writer's appending, compaction and index set the pace, and none of those has changed.

A later profile, by `pread` and on that 16th of a state, was as flat. The kernel had 23%, Keccak 13%, copying 7%, checksums 3%, and the allocator 4%. No function of the store had over 2.3%.
Unpacking and packing whole pages had 2.5%, which is about all that compaction could save by copying unchanged sections as they lie. That was not built.
