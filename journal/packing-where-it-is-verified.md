# A reply is packed into pages by the job that verifies it

**Status: stands.** It overturns the choice of [straight into records](straight-into-records.md).

**Problem.** A join stopped at about 8 Gbit/s whatever it was given, and took 343 to 445 ns a leaf where the hardware allows 85. Replies waited for the writer, which
cut them, had its workers pack leaves that had long left the cache, and then waited for the last append to reach the device.

## The options

| | |
|---|---|
| Pack in the verifying job, and keep the leaves in case the store has something in a page's place | Not built. What waits for the writer would take twice the memory, and the writer's thread would free it. |
| **Pack there, drop the leaves, and unpack a page if it does not fit** | Built (`store/packed/`). We had turned it down twice as a second path for wrong guesses. But unpacking is the decoder that every read uses, and `Page::edit` calls it, so the planner has no new case. |
| Write several blocks of an append at once | Not built: it gains nothing here (below), and a file with holes would be a new state for recovery. |
| **Queue appends, and write them in order** | Built (`files/direct.rs`). The writer no longer waits for the device, and a sync waits only for what came before it. |

Direct writes of 2 GiB into files of 256 MiB on a quiet virtual machine with ext4, in GB/s, two runs each:

| | one at a time | four at a time |
|---|--:|--:|
| 4 MiB, extending the file | 4.5, 4.2 | 3.7, 3.3 |
| 4 MiB, into room from `fallocate` | 4.4, 3.2 | 2.8, 4.1 |
| 1 MiB: extending, and from `fallocate` | 2.2, 3.0 | 2.9, 2.2 |

The kernel already splits a write of 4 MiB into several requests. We did not try a bare NVMe device.

## What else it took

- **A quick writer made the join dearer.** Replies were gathered only while the store was busy, and a small write goes through the page cache. So the writer took them one by one until the
  kernel's copying kept it busy again: 14 of its 42 ns a leaf. Now a flood of replies is gathered whatever the writer is doing.
- **Each large tree read its account's page** from the device, only to learn what its debt already says (`write/owed.rs`).
- **Each contract looked its code up** in an ordered map, which took 8 ns a leaf.
