# One bound on the data folder, which the cleaner enforces

**Status: stands.** The node now also gives up its oldest roots if what only they read would break the bound.

**The problem.** [Cleaning](cleaning.md) was tuned on a state that neither grows nor is backed up, and nothing checked its
result. Four ordinary things broke it:

| | before | now |
|---|--:|--:|
| 2.9 million accounts (125 MB) that grow through the size at which their pages split | 901 MB | 248 MB |
| 4 million slots, a backup every 100 blocks, after 4,000 blocks | 1,365 MB and rising | 356 MB; 358 without backups |
| Ctrl-C on `verify`, `backup` or `export` | a clone that stopped all cleaning | nothing is left |
| a state of 1.02 GB on a disk of the advised size | 1.28 GB: stopped for good, saying "0.0%" | 1.80 GB: follows, in 1.56 |

The first is `examples/following.rs` with `hot_skew = 0` and the usual inserts, read every 400 roots.

**The rule.** The folder, with shared files counted in full, stays within 128 MiB plus 1.5 times the largest flat size of the
last 1,000 roots. The cleaner compares the folder with that, and with the free room on the disk, at every step.

## The flat size

The bound needs it, and the store's count was wrong. An account was counted before it had its storage root, so every block
took 32 bytes off for each contract that it touched. Wiped inline storage and collected code were never taken off.

| | why not |
|---|---|
| a multiple of the live records in its place | pages take up to 1.28 times their leaves in the states below, and how much depends on the shape |
| each page's flat size in the index | a slot fills its 56 bytes |
| reading all that a block destroys | one block could then read gigabytes |

**Chosen:** an exact running sum. Of a destroyed tree of more than 256 pages only 256 are read, and the rest is scaled from them.
Collected code comes off with the next write. We first took it off at once, and the crash tests refused that: maintenance must
not change what the store says of its state.

## Pages that only old roots read

A page that was split, merged or destroyed kept its whole file until 128 roots had passed. A few splits a root keep every file.
Copying a split page into the undo layer would have cured splits, but not a destroyed tree, whose pages lie in every file and may
not fit in memory. We did not build that.

**Chosen:** such a page counts as live until its last root expires, and the cleaner moves it like any other, as a record that
replay passes over. That removed the notion of a pinned file.

## How hard to clean

Written a root, with 2,000 uniform changes, and the folder's size:

| garbage at which routine cleaning starts | 125 MB, pages nearly full | `steady.toml`, 1.02 GB |
|---|--:|--:|
| a seventh of what is live, as before | 8.4 MB; 232 MB | 6.2 to 6.5 MB; 1.45 to 1.48 GB |
| a quarter: **chosen** | 6.9 MB; 244 MB | 5.4 to 5.6 MB; 1.52 to 1.54 GB |
| none: only the bound | 6.7 MB; 245 MB | the same as a quarter |

So the bound already governs a large store. The routine rule stays because without it a state of a megabyte would take sixty.

A file that a backup shares is cleaned only near the bound, since until the backup goes that takes room and gives none back. It is
never cleaned for a full disk, for the same reason. Eight clones of the 200-million state followed for ten minutes, with the chain
and the checker, on one EPYC core and in a cgroup of 4 GiB. They took 16.8 GB together, and each 96 ms a root.

**Wrong guesses.** A fixed 64 MiB for the next write was too little for large blocks: it is now twice the largest recent write,
if that is more. We first measured that write as all that was written since the last step. After an import that is the whole
store, and the cleaner then worked flat out for hundreds of roots. And after a giant tree was destroyed, the snapshot of the index
stayed, and was by itself over the bound; it is now written again when the index has halved.

## What it gives

    larkspur-lab run testing/scenarios/aged.toml

On 8 EPYC cores that is 35,951 roots, 121 backups and 38 power cuts, and it passes. The largest folder was 128 MiB and 1.30 times
the flat size. The server that no fault touches had at most 203 MB of memory in the first twenty minutes, and 218 in the last.
Both peaks came while it served a join. A second run, with later code, gave 1.31, and 215 and 217 MB.

The 200-million state (`examples/following.rs` on `following.toml`, with files of its own) reaches the bound after 3,000 roots, and
then stays at 14.5 to 15.4 GB. Its writes climb for much longer than we first measured: 4 MB a root at root 10,000, and 6.9 at 17,000.
From root 22,000 to 26,000 they are 4.7 to 4.9.

## Reading a running node

The commands asked the node for a clone in its own folder. Removing it on a signal would not survive SIGKILL, and having the node
sweep it would still double the folder for a while. But no record is ever overwritten, and no file goes before the mark has passed
its successors. So another process can open the files, check that the mark stood still, and read up to it. That deleted an RPC
method and its tickets, and it works on a node that hangs.

## What it does not cover

- **Small values in large pages cost more than 8 MB a root.** One tree of 40 million slots of 1 to 4 bytes has pages of 28 kB that
  take 1.28 times their leaves. Under uniform changes the bound holds, at 10.3 to 10.5 MB a root.
- **A tree never goes back inline.** One that has lost nearly all its slots keeps a page of its own.
- **The first very large block** can exceed it until the cleaning after that block ends. A run of blocks of 100,000 changes on 10 million
  leaves had 669 to 689 MB after each tenth block, and wrote 141 MB a block.

Outside the store we went through the collections that the node keeps between blocks. Each has a cap or follows the window. Handovers
are dropped after the trust period. `--request-log` grows without end, as a log does.

## A state that shrinks

We had blamed its size on pages that merge late. That was the lesser half: a delta of deletions is small, so the page under it kept every deleted leaf, looked
too large to merge, and was no garbage to the cleaner. In a test, one block that deleted seven slots in eight left twelve times the flat size.

After 96% of 12 million leaves were deleted at random, 50,000 a block, 25.3 MB were left (`examples/following.rs`):

| | pages, deltas and snapshot | written a root |
|---|--:|--:|
| as it was | 71.1 MB | 38.6 MB |
| siblings merge below 16 KiB, not 4 | 39.0 MB | 39.5 MB |
| and a page that loses a sixteenth is written again: **chosen** | 32.3 MB | 42.0 MB |

The blocks of `aged.toml`, reversed every 300 roots, write 3.63 MB a root where they wrote 3.62.

## Large blocks, and why their two bounds are only stated

**Disk** ([overturned](bugs/room/large-block-meets-garbage.md)). A block's size on disk is known before it is written, so the node could clean first. But every node would then stop at the same block, for as long as it takes
to free gigabytes, to spare a large store an excess of a percent or two for a few seconds.

**Memory.** A follower's peak under `--memory 256MiB`, with blocks of 50,000 uniform changes on 10 million leaves (one run of the lab each, on a loaded Xeon):

| | peak |
|---|--:|
| as it was | 454 MB |
| the records are written in their parts, and not joined first: **chosen** | 416 MB |
| and mimalloc returns memory after 10 ms, not a second (`MIMALLOC_PURGE_DELAY`) | 331 MB |
| and at once | 296 MB |

The last made the store take 937 ms a block in place of 510. Neither reaches the setting, and either would apply to every join as well, so they are left to an operator who wants them.
Working out a block in pieces would close this, and [now does](bugs/room/block-passes-memory.md). It was [built later](attacking-the-bound.md#a-small-block-that-rewrites-every-page), for blocks that are far worse. At the default setting, blocks of 95,000 changes peaked at 733 MB.

## `aged.toml` again

At commit `461cd64`, on a Xeon whose other work slowed the chain to 29,781 roots, it passed: 121 backups, 38 power cuts, 343,762 reads checked, and a largest folder of 128 MiB and 1.31 times the flat size.
No honest peer had over 209 MB of memory. A run at `2062ea2` ended after 33 minutes, when other work filled the machine's disk. Until then nothing was wrong, and the untouched server had had
at most 200 MB in the first twenty minutes and 198 after them.

At `f90de9f` it passed on six cores of its own, of which it used 5.2: 33,557 roots, 121 backups, 38 power cuts, 339,196 reads checked, and a largest folder of 128 MiB and 1.30 times the flat size.
A run shortly before had got only 2.9 cores, and failed: a joiner was stale for 37 s while it applied blocks. The chain itself then made only six roots a second, and not ten.
