# Pages are cut by size, and hashes are kept apart from them

**Status: replaced.** This is about the first store, on RocksDB, which gave way to [pages in a log](pages-in-a-log.md). There a page is
a subtree, with its hashes inside it.

**The problem.** A record for each leaf costs 1,709 ns a leaf and is written 5.8 times (measured before
this project began), so leaves must be packed. The plan was a page for each small subtree, under its path.

**Why not by subtree.** Worked out, not built:

- Subtree sizes go in steps of 16, so pages would be anywhere from 400 bytes to 6 KB.
- The test state has 6 million storage trees, most under ten slots. Each would be a record, and a blob
  record costs about 113 bytes of keys and headers: 7% of the state, and 6 million inserts and lookups.

**Chosen.** Two things that know nothing of each other:

- *Pages* are 8 KB runs of leaves in one order (accounts, then each account's slots), stored under their
  last key. One holds a slice of a giant or forty tiny trees. A download ends a page wherever storage is
  still owed, so that nothing written later has to split it.
- *Kept branches* are the hashes above every subtree of more than 128 leaves. Anything lower is rehashed
  from its leaves when it is wanted.

A changed leaf is a *delta* beside its page until its page's deltas come to half a page. Healing writes
deltas too: 200,000 healed leaves would otherwise rewrite 1.6 GB of pages.

**What it costs.** A point read is a seek rather than a get, in two columns.
The figures for this size and for others are in [page-size.md](page-size.md).
