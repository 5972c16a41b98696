# The store is fuzzed with a random subset of features for each seed

**Status: stands.** Of the two cases that it lets pass, the second is gone: the node now tells unreadable files from a dead device by
writing a new file.

**The problem.** The store's tests crashed it at every call and harmed every record, and passed on code that one valid block
could abort. They all used one kind of state and one script. The defects that a review found each needed two things together:
cleaning and shrinking, a lost snapshot and a lost code, a reopening and a prepared block.

**The design** (`crates/store/tests/store/fuzz/`). Each seed draws the store's options, a shape of keys, a workload, and
about twenty features, each off for half of the seeds. Trees grow to about each size at which the layout changes, and shrink by
prefixes and shares. The model is plain maps, and `alloy-trie` makes its roots and the proofs of its ranges. A step does very
little, so a stop can come between a write that makes the store whole and the one that declares it. Up to two threads read held
roots during each step.

## Does it find what we know of?

Each fix was taken out, or each bug put in, by itself. Seeds began at 100,000 and ran on six threads of a 32-core machine that
was busy with other work, so the processor time is the figure to compare. It is one run of each.

| | seeds | seconds | processor seconds |
|---|--:|--:|--:|
| the merge that no edit reaches, with no fallback | 573 | 102 | 228 |
| records not compared with the index | 30 | 3 | 9 |
| commits not chained | 86 | 11 | 39 |
| orphaned storage shown to old views | 86 | 9 | 36 |
| the code of a prepared block swept | 49 | 6 | 19 |
| read errors believed at once | 5 | 1 | 3 |
| a lost mark passed over in silence | 137 | 16 | 49 |
| planted: reverts kept after a page is replaced | 7 | 1 | 3 |
| planted: files removed that held roots need | 3 | 1 | 2 |
| planted: released code not marked | 42 | 4 | 13 |
| planted: a snapshot that names the wrong start | 4 | 1 | 3 |
| planted: orphans never dropped | 7 | 1 | 3 |

The 60 seeds of `make test` catch those five planted bugs. A sixth, in listing more than 100,000 debts, needs a larger state
than any seed has, and has its own test.

## What it found

- **Cleaning that never ends.** On a nearly full disk, files are cleaned for a 32nd of garbage. The commits that cleaning itself
  writes were more than that, so it went round among its own files for ever. That takes small files or a large commit, such as one
  that lists a few thousand orphans. Those commits now count against what a file would free. Seed 7 showed it at once, and we took that
  for an artefact of 300-byte files and made the files larger. Seed 683 showed it again.
- **A sync of the wrong file.** An opening synced the last file in the folder. That could be one without a header, left from earlier
  damage and no part of the log. The real last file was then vouched for by the mark, and lost at the next power cut. Seed 3,556
  failed in 8 of 60 runs, as its reader's thread moves the faults.
- **A twin's delta that was right, but for one field.** It had our hash and our base's, so every read accepted it. But it named the
  place of the twin's base, the cleaner copied that, and the next replay passed over the copy (seed 4,035).
- **Debts that came late**, in the first version of [mending](mending.md). It left the debts for a lost code to be listed once no other
  code was owed. No root could be declared meanwhile, but the invariant did not hold as it is written.

## Two cases that it lets pass

A store that has a twin's file, and then loses all that came after it, is simply that twin at an earlier block. And a store of which no
file can be read at all is taken for an outage, until its operator deletes it.

**The cost.** Half of the time went into the model's hashing, so most seeds have small trees, and only a tenth of the proofs in large
trees are compared. A seed takes about half a second of one core.
