# Cleaning, and collecting code

**Status: partly replaced.** One log, the collection of code and the reserve stand. How much garbage is allowed, and when files shared
with a backup are cleaned, now follow from [one bound](a-bound-on-the-disk.md).

**The problem.** The first store had 118 MB for a state of 0.9 MB, 3,000 blocks after a giant tree and 2,000 codes were
destroyed. A log that is only appended to must do better, within 8 MB of writes a root and 1.5 times the state on disk.

**One log.** Deltas die young and pages old, which argues for a log of each. That would have meant two files to sync and to
recover in step. With one, the cleaner moves pages more often, but it merges each with its delta as it goes. So it does the
rewriting that those pages would soon have needed, and keeps the deltas short.

**The cleaner asks the index** what is live in a file, and never reads the file through. That is a walk of two million slots
for each file cleaned. In return rot in garbage is harmless, and there is no second parser to get wrong.

**How much garbage.** 20 million leaves (1.02 GB) under uniform changes, on a shared 32-core Xeon under other load:

    cargo run --release --example following -- testing/scenarios/steady.toml BASE --roots 2000 --unshared

| garbage allowed, of what is live | written a root, from root 1,000 on | disk over the state, from then on |
|---|--:|--:|
| a sixth | 5.0 to 5.7 MB | 1.46 to 1.51 |
| a seventh, with smaller steps and earlier snapshots: **chosen** | 4.5 to 6.6 MB | 1.42 to 1.48 |

On the way there, near root 600, the disk reaches 1.56: garbage is spread so thinly that no file is worth cleaning yet.

The state of 0.9 MB above now takes 4.6 to 7.4 MB from 500 blocks after the destruction on, 2.8 MB of it the reserve.

We first ran it on hard links to the base, and saw the disk grow to 2.5 times the state. That was the rule for clones at work:
a shared file is not cleaned, since its room would not come back.

**Code** is collected by mark and sweep, not by counting references. Counts would have to be in the commit records, 36 bytes for
each of six million contracts in a join, and to be worked out again after any damage. A sweep keeps nothing on disk but a guess
at how much may be garbage. While it marks, every write marks the code of the accounts that it changes, so a heal cannot move a
code from the part not yet seen to the part already passed. A test makes that move at each step of a collection.

**A full disk** is cleaned in the room of a reserve file. Refusing writes some way short of full would need none, but does not
help when another program fills the disk. The reserve is as large as the store's largest own file or its snapshot, 2 to 4% of
it. Our first reserve was a file's *intended* size, and the test failed on a file that one large write had made 40 times that.
