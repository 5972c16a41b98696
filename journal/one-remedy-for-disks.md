# Every disk failure has the remedy of a crash

**Status: partly replaced.** Closing and reopening is still the remedy for every failure. Copying the store to repair it went with
RocksDB: a repair is now [made in place](damage-costs-a-page.md).

**The problem.** A full disk, a failed write and a flipped bit each leave the engine's memory ahead of the
disk, or the disk ahead of the truth.

**Options.** RocksDB can resume after ENOSPC, but then the debts and gaps in memory would have to be
rolled back to match whichever batches survived. For damage, the plan was to drop the damaged subtree in
place. But a damaged table block hides *which* keys it held, and compaction fails on it for ever.

**Chosen.** Close the store, open it again, and resume from the last checkpoint: the path that every
kill already tests. If the failure was damage, first copy every leaf that can still be read into a new
store, carrying over no hash. The invariant then holds by construction, and healing finds what is missing.

**What it costs.** A repair rewrites the whole store and needs room for a second copy while it runs. A store
whose manifest is lost cannot be opened at all, and is set aside.
