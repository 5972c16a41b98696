# A flat pass for blocks

This follows [a table in front of each page](a-table-in-front-of-each-page.md), after which a change took 0.85 of the processor time of 0.3.0, and four cores were no faster.
The aims are 0.45, with compaction running, and 2.5 times as many changes a second on four cores.

**Both are missed.** A change takes 0.80 to 0.91 by `pread`, which is what a node uses, and 0.67 to 0.75 through maps. Four cores follow 1.1 to 1.4 times as many.

## The problem, and the roofline

The profile was flat. The roofline here is a prototype that gives the same roots with the same hasher, and has no readers, parity, snapshots or odd pages. Its figures are from its own timers on a quiet machine.
The store's are shares of its samples by `perf`, with blocks of 20,000 skewed changes on a loaded machine.

| stage | what it has to do for a change | the prototype, µs | before, % | now, through maps, % |
|---|---|--:|--:|--:|
| reading | about 3 kB from three places, each a miss of the TLB and the cache | 1.0 | 33 | 15 |
| editing | pass over one section and one delta, and copy the delta | 1.0 | 29 | 27 |
| hashing | one section, inline storage, the page's branch and the branches above | 2.0 | 20 | 33 |
| the index and the undo record | find each cell again, and keep its old hash | 0.6 | 7 | 11 |
| appending | have the kernel find, clear and fill memory for 1.4 kB; parity | 0.6 | 5 | 8 |
| compaction, snapshots and removing files | move what is live | 0.8 to 1.8 | 6 | 6 |

The shares were summed by hand from call trees, and "editing" is all that the other rows leave. With uniform changes, compaction has about 12%.

## What was built

- **The flat pass** (`write/plain.rs`, `pages/plain.rs`). A *plain* page is one section, or a branch whose children are the sections. The pages of a chunk are read into one buffer.
  A section is found by its nibble, so no rows are listed. A change is merged into the delta as bytes, and one function does that for sections and for inline storage. No `Page`, `Entry` or `Draft` is made.
- **It never reports an error.** It returns each page that is odd or fails a check to the general path. Both share the merging of a section, the hasher, the encoding of changes and deltas, and the rule for a new base.
  A test plans 2,000 blocks both ways, and compares every record and revert byte for byte.
- **Guarded maps** (`files/map.rs`). One `rep movsb` reads all maps, and a handler of `SIGBUS` steps over that instruction if it faults. The read then goes to `pread`, which reports the damage.
  Rust never has a reference to mapped memory. Tests truncate files under their maps. No test has a device fail under a map, which raises the same signal.
- **A list of the files for each plan,** so that a read takes no lock and counts no reference.
- **Sealing and the undo record are shared out among the cores,** and parity is encoded while the records are written.
- **No wasted read of an old page.** The log remembers the last file in which it has met a page of formats 10 to 12, and reads the pages up to there whole at once.
  The flat pass takes their sections as they lie, and converts nothing.

`Edit` and `Target` are still made for each change. They are about 4% of the time, and they let a single page fall back.
Buffers are made for each chunk and not kept by a thread. All allocation is now about 3%.

## What it gives

`testing/lab/examples/following.rs` with `--unshared`, and `--map` for maps: 50 million leaves in a tmpfs, and 2.4 million changes, each block giving its root. The figures are of the last third, with compaction running.
There were three runs on 32 virtual cores. The rows of one core ran at once, and then those of four. The host had other tenants. The ratios are of the medians.

| µs a change | 0.3.0 | by `pread` | | through maps | |
|---|--:|--:|--:|--:|--:|
| blocks of 2,000, skewed | 24.2, 23.0, 21.3 | 19.1, 19.7, 17.5 | 0.83 | 16.5, 16.9, 14.1 | 0.72 |
| 2,000, uniform | 28.2, 27.7, 26.1 | 23.7, 24.9, 22.6 | 0.86 | 20.8, 21.6, 18.9 | 0.75 |
| 20,000, skewed | 19.6, 19.6, 17.7 | 15.7, 15.6, 14.6 | 0.80 | 13.4, 13.1, 11.7 | 0.67 |
| 20,000, uniform | 23.7, 22.8, 21.9 | 20.8, 21.6, 18.5 | 0.91 | 17.3, 17.1, 15.4 | 0.75 |
| on a folder of format 12; 20,000 skewed, 1.2 million changes | 15.9, 15.7, 18.5 | 17.2, 16.2, 18.7 | 1.08 | 14.1, 13.3, 15.0 | 0.89 |
| thousands a second on four cores, 20,000 skewed | 123, 134, 119 | 143, 156, 169 | 1.27 | 162, 170, 177 | 1.38 |
| the same, uniform | 104, 107, 105 | 104, 115, 111 | 1.06 | 118, 124, 126 | 1.18 |

Four cores are about two thirds busy. They also take a quarter more processor time for a change than one does, and may be two cores with two threads each.
The ratios by `pread` are hardly below the 0.85 of the last entry, which was measured in another run. Side by side, the flat pass gains about a tenth.

## Each idea by itself

An earlier build with a switch for each, which is the commit "Switches for measuring each idea of the flat pass" on the branch `lean-switches`. Blocks of 20,000 skewed changes, the last third of 1.2 million, all rows at once.
Runs of one row differ by up to a quarter, so a difference under a tenth shows nothing.

| | µs a change | |
|---|--:|---|
| the general path | 15.6, 17.8, 16.4 | |
| the flat pass | 14.2, 14.1, 15.4 | kept |
| with deltas always held in memory | 18.9, 13.7, 13.7 | **no clear gain.** On a loaded machine it saved 0.9 reads, and took 17.8 µs for 16.8. |
| through maps, asking the processor for nothing ahead | 11.1, 12.9, 12.2 | maps are kept |
| asking for all parts of a chunk first | 10.8, 10.2, 12.1 | kept, though the gain is within the noise |
| asking for one byte of each before that, to walk the page tables together | 11.2, 11.8, 14.0 | **failed** |
| that again, with chunks of 48 pages; the rows above have 96 | 10.5, 11.7, 10.6 | **larger chunks failed** |
| format 12: 0.3.0 | 16.3, 16.9, 17.2 | |
| the general path, with the wasted read | 19.6, 20.5, 19.7 | |
| without that read | 18.5, 19.2, 19.9 | kept |
| the flat pass, converting each page | 19.5, 19.3, 21.0 | **failed,** so it no longer converts |
| thousands a second on four cores, of 2.4 million: the writer seals, and makes parity and the undo record, alone | 158, 145, 164 | |
| those shared out | 163, 169, 166 | kept, at 1 to 17% |

The commit "Take patches in the flat pass, walk the page tables first, and double its chunks" has the two ideas that were dropped. Keeping tables in memory was not tried: each takes about 700 bytes.

Three guesses were wrong.

- **That the plan's small steps were the gap.** Taking away the decoding and nearly all allocation gained a tenth. What is left is spread over dozens of functions.
- **That asking ahead would hide the reads.** The samples pile up on the prefetch instruction itself, probably while it waits for the page tables of a virtual machine.
- **That the wasted read was what an old page costs.** It was a few percent. Converting the page cost more.

The store has about 1,600 lines more. That is a high price for a tenth, so the flat pass is worth keeping mainly if nodes come to map their files.

## Done, and next

Done: all under "What was built".

Next, with the most to gain first:

1. **Decide whether a node maps its files.** `Options::maps_files` is off, and no setting of the node turns it on. With it, resident memory counts the whole store.
   The lab's `VmRSS` and `VmHWM`, the tests of memory and the manual would have to count anonymous memory. Page tables take a 512th of what is mapped, so a store that is larger than memory should not map.
   The simulated file system has no maps, so the fuzzer and the sweeps try the flat pass only by `pread`.
2. **The writer's own thread,** which sets the pace on four cores. In shares of one core's time: writing the records 4 to 6%, installing 3%, decoding the block into edits 3%, removing files 1 to 2%, the undo log's write 1%, and about 3% of compaction.
   Installing could overlap the write only if readers could get records from memory, and a failed write could be undone.
3. **Write over emptied files.** Finding, clearing and freeing the kernel's memory is 5 to 8%. The prototype gained a sixth so.
4. **Compaction** still reads by `pread` and decodes each page that has a delta. It could copy the unchanged sections of a plain page, and read the deltas of a file in one stretch.
5. **Go down the index once.** The plan, the branches' hashes, the undo record and installing each do, which is 5% in waiting alone.
6. Keep hashers from chunk to chunk (1%), and decode a block's accounts without allocating (1%).
7. Pages with sections at two depths take the general path, after a wasted read of their table and delta. Those have over about 800 leaves. They were not measured.
