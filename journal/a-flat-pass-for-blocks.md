# A flat pass for blocks

This follows [a table in front of each page](a-table-in-front-of-each-page.md), after which a change took 0.85 of the processor time of 0.3.0, and four cores were no faster.
The aims are 0.45, with compaction running, and 2.5 times as many changes a second on four cores.

## The problem, and the roofline

The profile was flat. The roofline here is a prototype that gives the same roots with the same hasher, and has no readers, parity, snapshots or odd pages. Its figures are from its own timers on a quiet machine.
The store's are shares of its samples by `perf`, with blocks of 20,000 skewed changes on a loaded machine.

| stage | what it has to do for a change | the prototype, µs | before, % | now, through maps, % |
|---|---|--:|--:|--:|
| reading | about 3 kB from three places, each a miss of the TLB and the cache | 1.0 | 33 | 15 |
| editing | pass over one section and one delta, and copy the delta | 1.0 | 27 | 22 |
| hashing | one section, inline storage, the page's branch and the branches above | 2.0 | 20 | 36 |
| the index and the undo record | find each cell again, and keep its old hash | 0.6 | 5 | 8 |
| appending | have the kernel find, clear and fill memory for 1.4 kB; parity | 0.6 | 5 | 8 |
| compaction, snapshots and removing files | move what is live | 0.8 to 1.8 | 10 | 11 |

The shares were summed by hand from call trees, and "editing" is all that the other rows leave.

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

`Edit` and `Target` are still made for each change. They are about 4% of the time, and they let a single page fall back.
Buffers are made for each chunk and not kept by a thread. All allocation is now about 3%.

FIGURES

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
