# Small pages cost a block more than they should, and the rest of a change's cost stays

## The problem

A change cost 20 to 32 µs, where the aim is 10. On 4.5 million leaves it cost more than on 30 million, though it read less. **The aim is still missed.**

## What was kept

`testing/lab/examples/following.rs` on a tmpfs, before compaction begins. All variants of a column ran at once on the same core of a busy Zen 5, so they met the same load. One run each, in µs a change.

| | `giant --scale 0.15` | two thirds of that | `standard --scale 0.15` | `standard --scale 0.1`, blocks of 10,000 |
|---|--:|--:|--:|--:|
| before | 23.5 | 30.6 | 28.5 | 25.4 |
| 1. a page without hashes is patched | 23.4 | 26.8 | 28.2 | 24.2 |
| 2. that, and at most 96 pages in a chunk | 22.6 | 25.6 | 27.9 | 23.5 |
| **at most 48** | 22.2 | 24.9 | 27.0 | 23.0 |
| at most 24 | 22.2 | 24.8 | 27.3 | 23.1 |

1. A page of a little over 32 leaves has no room for the hashes of its sixteen subtrees. It was decoded, found to be no small subtree, and read and decoded again, for the same delta.
2. A chunk was sized by its pages' records. But a draft takes about 8 KiB however small its page is, so a chunk of small pages outgrew the second cache.
   Making all chunks smaller [had gained nothing](joining-a-heavy-chain.md#following).

## What was not

Compaction's syncs were taken to be the cheapest gain. They cannot be left out: a file is synced before the next is created, and nothing may be unsynced beside a held root.
What can be done is to have the device start sooner, by `sync_file_range` after each append. These ran at the same time on a quiet EPYC, on four cores each, with 20 million leaves and blocks of 10,000 changes. One run each.

| changes a second, and µs each | blocks 1 to 80 | 81 to 160 | 161 to 240, with compaction |
|---|--:|--:|--:|
| **on the disk** | 119,000, 21.2 | 132,000, 19.8 | 101,000, 24.3 |
| the device starts sooner | 127,000, 20.0 | 139,000, 19.9 | 115,000, 22.7 |
| on a tmpfs, where syncs are free | 136,000, 19.8 | 151,000, 19.0 | 122,000, 22.5 |

In two columns the second row also took 6% less processor time, which the change cannot have caused. So it gains about 5%, for an unsafe call in the path of every durable write. Even free syncs miss 150,000.
The code is in the commit "Start the device on a block's pages before their sync".

## What is left

In the steady state the kernel's reading is a fifth of the time, at 2.9 reads and 10.5 kB a change. Decoding and hashing are about a seventh each, and no function of ours has over 5%.
About an eighth is on one thread: appending, the undo record, and the index. 10 µs needs pages of which one small subtree can be read and checked, which is a new format.
