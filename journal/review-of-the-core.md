# A review of the store, the engine and the driver

**Status: replaced.** It reviewed the first store, on RocksDB, and the first scheduler. Neither exists now, and nor do the files named
here or the limits under "Left" that concern them: see [pages in a log](pages-in-a-log.md), [damage](damage-costs-a-page.md) and
[the new scheduler](bounded-harm.md).

The simulator has a disk in memory, no threads and tiny states. So someone who had not written them
read `store`, `sync` and `node/src/driver` line by line, for what it cannot see. No path was found that
declares, reads or serves unverified data on a healthy disk. What was found is about damage and size.

## Fixed

| what was wrong | how it showed | the fix |
|---|---|---|
| One flipped bit in the type of a record of RocksDB's manifest makes opening spin for ever. The log has the same reader. | A test that harms every file in turn ran for ten minutes inside `log::Reader::ReadRecord`. | `rocks.rs` walks the record headers first, and calls such a store damaged. |
| Salvage gave up after 20,000 failed reads, and each tiny tree on a damaged page costs 14. All storage after that became debts, in memory. | A tenth of the storage of 30,000 contracts was zeroed: 24,047 debts. | No limit on failures. The same test now holds it under 4,000. |
| Nothing bounded a salvage's debts. | With one shared code lost, 300,000 accounts made 300,000 debts. | It stops at about 200,000, and the rest is downloaded. |
| A copy that did not fit stayed on the disk, which it had filled, while the node waited for room. | By reading; the test makes the store larger than the disk with a sparse file. | The copy is removed, and room for a whole one is waited for, with a message. |
| An unfinished copy was taken for the store if `state/` was deleted. It may have slots without an account. | `a_repair_that_was_cut_short_...` | It is taken up only if the damaged store was moved aside for it. |
| A heal that thins out a giant tree dropped its slots one by one, in memory: each span was bounded, and their sum was not. | 40,000 slots went into one record of a log that may take 1 MiB. | The sum is bounded, and beyond it spans are cleared as pages. |
| A panic in the keeper, the pump or a server left a process that answered `/status` and never synced again. | By reading. No input is known that panics. | `driver/vital.rs` ends the process. |

## Left

- A damaged or shortened log of RocksDB's is taken for a torn write: the store opens whole at an earlier
  block, without a word, and follows from there. Only a node that is the sole holder of a block loses it.
- Damage to a table's footer or index, or to the manifest, costs the whole store, as it cannot be opened.
- A heal of most of the state goes node by node and is written as deltas, which are merged into pages
  only where later blocks fall. It stays right, but after months away a fresh join should be cheaper.
  Not measured.
- Clearing a giant tree by healing reads all its kept branches into memory. Wiping it does not.
- A peer may send twice a request's budget and 1 MiB more, and a reply of blocks as large as a frame. On
  a stalled disk these wait outside the backlog's limit, at most twelve for each peer.
- A peer that repeats one code in a reply is credited for every copy. It can only slow a join.
- The repair of a store needs room for a second copy. Without it the operator has to act.
