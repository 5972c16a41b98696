# Cheap seeds, and what the sweep finds when a fix is taken out

**Status: stands.** It replaces the table and the coverage figures of [the first swarm](swarm.md).

**Problem.** Five fixes that were taken out again had not been found, and a million seeds would have taken days. All times
here are processor time on a 32-core machine under heavy other load.

## Cheap seeds

A seed took 0.31 s on average (600 seeds). The profile is flat: checks of whole states are a third, and no function has over 7%. But the
cheaper half of the seeds took 9% of the time, and the dearest tenth took half.

| | |
|---|---|
| check less often | It gains a third at most, and weakens every seed. Not built. |
| draw smaller networks | Every seed that a test names would change. Not built. |
| skip a seed by chance, in proportion to its estimated cost: **chosen** | `--favour-cheap` keeps a fifth, at 0.066 s each. No seed changes, and any can be kept. |

With the features that were added later, a seed takes 0.7 s, and a kept one 0.09 s. The gain is in the count, and not for every defect: those
that need a long run were found no sooner. So our sweep gave every eighth batch to all seeds.

## Each fix taken out

Each was switched off by an environment variable in one build. `larkspur-lab simulate --favour-cheap --fail-fast`, or the store's fuzzer, was
then started on new seeds, and the seed that failed was run again with the fix in. Each figure is one trial, in seconds. Ten minutes of
32 cores are 19,200 s. The trials are in order, and features were added between them.

| fix taken out | found by | seconds |
|---|---|--:|
| a valid block aborts the node, with the layout of that time | fuzzer | 19, 280, 1,242 |
| the same, with today's layout | | **not in 950** |
| the same, once trees are pruned and pages change size | fuzzer | under 2 |
| a leaf is passed off as a hash | sweep | 16, 40, 42 |
| a follower that heals has no complete root | sweep | 0.03, 0.08, 0.06 |
| validators are believed beside a root source | sweep | 0.2, 0.1, 0.7 |
| reads from the history that lost | sweep | 1, 11, 0.5 |
| a twin's file | fuzzer | 6, 1, 0.5 |
| orphaned storage | fuzzer | 44, 13, 38 |
| swept code | fuzzer | 1, 4, 12 |
| a moment of read errors drops data | sweep; fuzzer | 0.3, 0.04, 0.3; 4, 2, 3 |
| a lost mark is passed over in silence | fuzzer | 21, 14, 15 |
| a misdated header halts a node at a handover | sweep | 38, 20, 21 |
| a handover that is dated ahead never expires | sweep | 43, 70, 59 |
| a block of next year is taken | sweep | 11, 198, 92 |
| a kill loses the blocks that wait | sweep | 34, 444, 6 |
| files that a backup shares are never cleaned | sweep | 990 over three runs; with busy blocks and growth 2, 53 |
| held roots pin whole files | sweep | not in 135; with those features 25, 312 |
| the bound on the disk is not enforced | sweep | 65, 20, 158 |
| held roots take any amount of memory | sweep | 15, 101, 103 |
| the laggard: a follower keeps its fastest peers | search, `--course tenure` | under 44, under 88 |
| the same | sweep; search, `--course follow` | **not in 1,320; not in 510** |
| the same | sweep of the courted seeds | 23 seeds of 40 fail |
| the doubter: false diffs are not charged | sweep | not in 138, 50, not in 886, 230; among all seeds 367 |
| the claimer: junk handovers are not charged | sweep | 50, 64, 108 |

The features and courses were written by people who had read these defects. Three things were added only after a miss:

- **Busy blocks and growth.** Stores left too little garbage in a short run to reach their bound.
- **The course `tenure`.** The follower's join was so small that no peer could become one of the fastest, so the laggard had nothing to earn. The
  sweep's laggards still have not: they dial the node, and the rule was about the peers that it dials.
- **A new test for the block that aborts.** A page that loses leaves is now written afresh, so deleting no longer leads to the small branch that the
  defect needs. The fuzzer cannot find it, and its own test had come to pass without the fix. That now makes the branch small in another way.

Both gaps have [since been closed](outside-check.md#the-last-partial-checks).

Of the 24 bugs that a review had planted, two are harmless. The other 22 were planted again in today's code, and each fails a test of `make test`.
One needed a new test: a header a few seconds ahead of our clock lengthened the trust.

## What the sweep never reaches

`scripts/coverage 0..5000 --favour-cheap` reaches 92% of 17,085 lines: 98% of `sync`, 95% of the supervisor, 93% of `wire`, 92% of `store` and of `trie`,
90% of the peer manager, 84% of `chain` and 54% of `serve`. Two gaps mattered, and were closed afterwards:

- **No write was ever cut into chunks,** which every real download's are. The sizes were constants, and now follow the size of a page. A bug planted
  in the joining of chunks is found in half a second.
- **No misdated header came from validators who had retired.** That is now the feature `late-strays`.

These are left to other tests: the operating system's files, the queue of requests and its log, the eth messages, network files, static peers, a
full table of nodes, two histories within a trust period, a joiner that serves handovers, and the limit on active peers, which needs a thin downlink.

## New seeds

We ran **286,145, and not a million**: all that the machine had time for, in 7.7 hours of one core. They lie in `20000000..21675000`, and were run on seven
successive versions of the code, 8,000 of them without regard to cost. Seventeen failed, and none of the last 115,600. Two checks were made
stricter after that. The store's fuzzer passed `8000000..8002000`. These failures came from the sweep, and from the trials above:

| what happened | |
|---|---|
| A heal of many small writes took more memory to undo than its setting, since each takes 8 KiB. | Fixed. |
| While a backup was made, a finished snapshot kept the writer spinning. The store's fuzzer found this. | Fixed. |
| A stop was charged with blocks that something else had cost: a failed store, a misdated or rival header, or bad sectors on both the mark and the log. | The check was wrong. |
| The bound on memory left out a cache of fixed size, and what a heal may keep. | The check was wrong. |
| The bound on the disk was passed by one write of three times the slack, and by the index of very small pages. Both are its stated exceptions. | The check allows for them. |
| A backup failed on a disk that had no room to replace a rotten mark. | The check allows for it. |

These are **open**. None gives a wrong answer or loses data.

- With two slots and one honest peer among 19, a follower finds that peer every minute or two, and swaps it out again after 30 s. Once two such followers were never near the head together.

**A wrong guess:** that the sweep was slow because of something that could be made faster. It was slow because of which seeds it ran.

## New seeds at `d0a5a73a`

50,583 seeds, from 105,000,000 on in each family. Seven failed.

| seed | |
|---|---|
| 1000105040603, 1000105203428 | [A heal through a thin link](bugs/sync/heal-through-a-thin-link.md). |
| 1000105118287 | [It left its block for a stale rival](bugs/blocks/stale-loser-of-the-same-root.md). |
| 105271678 | [Behind, beside a slow peer](bugs/following/slow-blocks-pass-for-a-jam.md). |
| 2000105081364 | [The folder passed its limit](bugs/room/smaller-pages-pass-the-limit.md). |
| 105076354 | [The check asked for more than the promise](bugs/tests/check-wants-the-mark-at-the-end.md): on a full disk the store opens at its mark, and the disk has a later root. |
| 105132828 | [The check wanted reads](bugs/tests/check-wants-reads-beside-rivals.md) while two headers of one number were fresh, which a node must refuse. |

## New seeds at `a4639336`

50,385 seeds with `--favour-cheap`, from 106,000,000 on; the last 6,378 ran at `fef8ead9`. Eight failed, and all eight fail at `d0a5a73a` too. None gives a wrong answer or loses data.

| seed | |
|---|---|
| 106020000, 106024460, 106047545, 106055929, 106067847 | [Behind, where no honest peer has blocks](bugs/following/slow-blocks-pass-for-a-jam.md). |
| 1000106008258, 1000106012007 | [A heal through a thin link](bugs/sync/heal-through-a-thin-link.md): its first cause, and its second. |
| 2000106001796 | [The folder passed its limit](bugs/room/folder-passes-a-tiny-slack.md). |

## New seeds at `ee8c2af2`

43,848 seeds with `--favour-cheap`, from 110,000,000 on in each family, and some more in the third. Eight failed, and all eight fail at `fef8ead9` too. None gives a wrong answer or loses a confirmed block.

| seed | |
|---|---|
| 110115552, 110129542, 110147987, 1000110031245 | [Behind, with no blocks](bugs/following/no-blocks-and-behind.md). |
| 110124307, 110150256 | The folder passed its limit, with [pages of 4,000 bytes](bugs/room/smaller-pages-pass-the-limit.md). |
| 1000110022864, 2000110057615 | [A block was fetched again](bugs/sync/block-fetched-again-after-faults.md). Fixed since. |
