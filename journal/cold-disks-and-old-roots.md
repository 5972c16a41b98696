# Two costs of serving that only small machines showed

**Status: replaced.** Both defects and both fixes were in the first store, on RocksDB, which gave way to
[pages in a log](pages-in-a-log.md).

Both were invisible on a machine whose memory holds the whole state and whose joins are short.

## A scan read its pages one disk request at a time

**Problem.** On machines with one core and 4 GiB, three servers gave three joiners 70 Mbit/s each of
the 250 that their links allowed. A profile had a seventh of the core under `pread`, in
`force_page_cache_ra`: RocksDB tells the kernel that its files are read at random, and does no
read-ahead of its own for blob files. So every 4 KB page was a request to the disk.

**Measured** on such a machine, reading 100 runs of 512 KB from cold blob files, 4 KB a call:

| advice | time | processor |
|---|---|---|
| random | 0.71 s | 0.38 s |
| none | 0.10 s | 0.04 s |

**Chosen.** `advise_random_on_open=false`. The same machines then filled the links. (That run also had
half as many peers, indexes kept out of the cache and larger turns in the lab's tunnels, so only the
table is this change's alone.) The price is some reading in vain: a joiner that healed read 149 MB/s.

## Serving fell to a quarter at the first fold

**Problem.** In the first run on 100 machines every link was full for 120 s. Then all fell to between
35 and 150 Mbit/s, and at 258 s all came back. The median join took 506 s, against a copy's 326.

**Wrong guesses.** That the joiners had reached a dearer part of the state: but they slowed at the
same second, and at different shares. That more machines had been started just then: but the end
of it matched nothing but the move of the pivot.

**Cause.** 120 s is 60 roots: the first fold. An older root reads its deltas through an older
snapshot, and an iterator steps over every newer key until it meets one that it may see. The first
state has no deltas, so each seek went through all that the fold had written, to the end. Any node
that has just joined is in that position, and so is its first window of roots.

**Chosen.** A snapshot finds out once whether it has any deltas. Bounding each iterator would be more
general, but a scan does not know where it will end. The median became 423 s and the servers' processor
time fell from 12,200 to 9,100 s. A snapshot with only a handful of deltas still pays, for one window.
