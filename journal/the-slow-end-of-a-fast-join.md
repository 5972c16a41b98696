# The slow end of a fast join is the virtual disk's

**Status: stands.** No code changed.

**Problem.** Joins at 10 and 25 Gbit/s [fell to 400 MiB a second](packing-where-it-is-verified.md) after 8,400 of 9,700 MiB.

We sampled `/status`, the joiner's threads, the servers and `/proc/diskstats` each second, on two quiet virtual EPYCs of 32 cores with ext4. This is the first join of `eight-cores.toml` on one:

| | seconds 3 to 14 | seconds 16 to 20 |
|---|--:|--:|
| MiB written a second | 518 to 982 | 257 to 307 |
| the device is busy, % | 25 to 45 | 85 to 95 |
| time in its writes, ms a second | 453 to 894 | 1,426 to 3,176 |
| cores that verify | 4.0 to 6.3 | 1.5 to 2.4 |
| the writer's thread, % of a core | 20 to 66 | 9 to 28 |
| debts | 281 to 551 | 138 to 355 |

So the device took several times as long over fewer bytes, and all else waited for it.

**The disk slows down without a node too.** These are plain direct writes of 4 MiB, with a sync after each eight, in MiB a second for each GiB. The random data is one buffer, repeated.

| machine | | GiB 1 to 12 | 13 | 14 | 15 to 20 |
|---|---|--:|--:|--:|--:|
| first | random | 2,226 to 2,715 | 819 | 512 | not run |
| first | zeros | 2,290 to 2,574 | 839 | 472 | not run |
| second | random | 2,107 to 2,596 | 508 | 491 | 495 to 509 |
| second | random again | 2,035 to 2,657 | 485 | 914 | 1,685 to 2,217 |

**And the same program can join without the fall.** These are all the joins on a disk, of commit `32d6e1ef`, in order. Each passed its audit.

| machine | scenario | before it | s | wire ratio | the fall |
|---|---|---|--:|--:|---|
| first | `eight-cores` | the state was generated | 20 to 21 | not noted | at 8,400 MiB |
| first | `eight-cores` | that join | 11.3 | 1.39 | none |
| second | `eight-cores` | the state was generated, and 20 GiB twice written and deleted | 14.2 | 1.75 | none |
| second | `twenty-five-gig` | that join | 8.0 | 2.46 | none |
| second | `eight-cores` | 17 GiB were set aside by `fallocate` | 11.0 | 1.36 | none |

That is no gain of the program's, and the aims of 1.0 and 1.5 are still missed. In the join of 11.3 s, verifying took 5.7 to 6.9 of the eight cores after the first second.

## Wrong guesses

- *The giant comes last.* It came in the middle, in seconds that were among the fastest. Accounts arrived until the end.
- *The debt limit, the writer's own work, or the servers' cold reads.* In the fall there were few debts, the writer was mostly idle, and the machine read at most 25 MiB a second.
- *Zeros are quicker than data.* They slow down at the same place. The earlier plain write, of 11.7 GB, ended before it.
- *Blocks are slow when they are first written.* By `filefrag`, the last plain write slowed down on blocks that had been written. And the last join lay mostly on blocks that we had not seen written, and did not.
- *A tmpfs avoids it.* On the first machine, a join into one ran at about 250 MiB a second for the 26 s that we sampled. We did not find why.

## Left

We cannot see what the host does. A cache of its own that fills would fit. Nor do we know why every earlier join fell, and only one of these five.
So run `iostat -x 1` beside a fast join, and say with its time whether the device was full.
