# The store of format 13: the design

This was written before the code. Its pages and its deltas in memory are in the product, and [the rest is not](work-outside-the-product.md).

## The problem

- **A change costs 20 to 28 µs,** of which hashing is 3. It copies 16 kB to use under 3, and passes through six representations. The profile is flat, and tuning failed twice ([the cost of a change](the-cost-of-a-change.md)).
- **A cold change costs two reads** on an aged store, since its delta lies elsewhere than its page. A volume of 3,000 I/Os a second then follows 1,500 changes a second.
- **Six records say where a store stands,** and a page's hash and place are often only in the page. So damage erases the knowledge of what was lost, and a repair searches for it.

## What stays

A record's frame and its checksum, the append-only log, parity below it, and the rule that every hash was computed from leaves that this store held.
So compaction, the scrub and parity go on treating a page as bytes, and the three parts can be built and judged apart.

## 1. One page shape, and one kind of delta

    page:   table | section | section | …
    table:  tree, path, node | for each section: path, node, end, checksum | checksum of the table
    delta:  tree, path, node, which page | for each section that differs: path, node, length | their changes

- A *section* is all the leaves under one path, as one sorted run of bytes. Sections have paths, and are not sixteen fixed children: pages of 128 KiB and chosen keys then need no second shape. A page without room for hashes has one section.
- A delta's section takes the place of the sections that it overlaps. That is the only kind of delta.
- A change reads the table, the delta and one section, and checks each. It merges three sorted runs into the hasher, which is shared by a batch of pages. Buffers are reused.
- **A cold page is one I/O.** A table and then a section would be two, one after the other. So the device is asked for both at once, for a batch of pages, and only the copy out of the file cache is partial.
- Reads are by `pread` first. A map comes only if it gains by itself, and only with a test that an I/O error or a truncated file becomes `Damaged`.
- A page or delta of formats 10 to 12 is turned into this shape when it is read, in one module. Nothing else knows the old shapes, and no opening rewrites a page.

## 2. One read for a cold change

With a state of S bytes, a change of c bytes and pages of P bytes, by arithmetic:

| design | I/Os for a change | bytes written for a change | memory | start |
|---|--:|--:|--:|---|
| A. Deltas stay in the log, and are also held in D bytes of memory. When they outgrow D, pages are written again, in key order. | 1 | S·c / 2D for pages, and the delta | D | at once; memory fills in the background |
| B. A delta lies beside its page: in slack that is written in place | 2, as the write counts | 4 KiB | none | at once |
| B′. The same, by writing the page again with each change | 1 | P, times compaction | none | at once |
| C. Pages of 4 KiB and no deltas | 1 | 4 KiB, times compaction | 2 to 3% of S | reads all that |
| D. Only the block log has the changes, and a sweep writes pages | 1 | S·c / 2D | D | replays D: 36 s at 180 GB |

With D a 40th of S, A writes about 20 c for pages, which is near today's figure. A is the expected choice, and one of the B designs is built against it.
In A the memory is only a cache of records by their location, below the page code. Recovery does not know of it.

## 3. One manifest, and an index log

    Manifest   { sequence, base: Option<Checkpoint>, work: Option<Checkpoint> }     four copies
    Checkpoint { snapshot, end of the index log, end of the log, header, progress }
    Cell       { Empty, Branch, Page { node, stored }, Missing { node, stored } }

- Each write appends its changes of the index (path, node and location, or "emptied") to an index log. That log and the snapshot are kept twice, apart from the pages. An opening reads only those.
- A file that a checkpoint names is never deleted. That is the one way to keep a base, in place of provisional writes and pins.
- An unreadable page becomes `Missing` and keeps its hash, so the hashes above it stay true. The page is read again, rebuilt from parity, or fetched by that hash.
- Holes, deletions, the note, and the searches for an earlier state or a split page then have no use. What an opening of formats 10 to 12 needs of them moves into the module of old readers.

The store's fuzzer, the sweeps of crashes and sectors, and the simulator judge all three parts, with their limits unchanged.
