# Each seed draws its own features, and the simulator runs the node's own policy

**Status: partly replaced.** The design stands. The first two "Wrong guesses" loosened checks after seeds had failed. Both checks have
been restored, and the node fixed: see [what our checks missed](what-the-checks-missed.md#checks-that-were-loosened). The budgets now run in the simulator too, and
[the fixes were taken out again](trusting-the-sweep.md) with fewer misses.

**Problem.** The simulator passed 200,000 seeds on code that one valid block could crash. Every serious defect that a review
then found lay between two features that no seed had together (a root source set the validators to one; handovers excluded wrong
times), or in the driver and the peer manager, which the simulator only imitated, or needed an old store. All four bugs planted in
`node` passed `make test`.

## Choices

- **Swarm testing, on top of the old networks.** A seed draws a plain network, and then a tenth, a quarter or half of 27 features.
  Drawing everything afresh would have been neater, but tests name plain seeds for the bugs that they once found. Each feature has
  a stream of its own, so `--without` narrows a failure and changes nothing else.
- **The policy moved; the simulator did not grow a better copy of it.** `node/supervisor` has no threads or clock, and takes a
  `FileSystem`. The imitation had known which disks were rotten, had cut the power on a full disk, and had never cleaned while idle.
- **The real peer manager, but not the sockets.** What a connection does between it and the engine is about a hundred lines, and is still
  written twice. The budgets of memory and processor time need tokio, and are not run.
- **Liars who invent nothing.** A flipped bit never survives a hash, so the `reshaper` says true bytes in another structure. At first
  it told 28 lies of the kind that matters in 300 seeds, since it was banned for some other lie before any heal. Two in three now lie
  only in diffs, and tell 900 in 1,000 seeds.
- **One simulator.** `ideal_join` had its own links, peers and loop, and is now `larkspur-lab ideal`. It had not counted gossip:
  `home.toml` at scale 0.3 went from a wire ratio of 1.000 to 1.037, with 1.1 MB of gossip and peers that take up to 1.5 s to find.

## What it found

Its first 500 seeds, on code that still had them, showed three of the reviewed defects: reads from the history that lost, a halt after
a misdated header, and a repair that dropped sound pages. These were new:

| what happened | fix |
|---|---|
| One read error at the start made a node forget its handovers, and the next save replaced them. | It reads again after a pause. |
| With the inbound half of its slots taken, every peer that a node had dialled counted as its "fastest half", and none was ever swapped. | Half of those that are left are protected. |
| A node that became ready while the chain was late took requests for its own roots for unasked bytes, and banned honest joiners. | Becoming ready tells the peer manager. |

About 25,000 new seeds were run, spread over successive versions of the code, at a quarter of a processor second each.

The search, given late news, claims of unknown validators and junk answers as new moves, tried 9,763 strategies in 14 minutes on four
threads (`larkspur-lab search --time 14m testing/adversary/strategies/*.toml`). Ten courses stayed within their allowance.
**`thin-downlink-roll` did not:** 107 s where 96 are allowed, against
`dialling = 50` and `rules = [{ answer = { percent = 2065 }, kinds = ["storage"] }]`. We first thought that its ranges stay under the limit on a
reply. The trace shows otherwise: each member answers two requests for 26 kB with 450 kB each, where 150 are allowed. The connection lets that in, since it
limits a message by the largest open request, and one for code allows 512 KiB more. The reply then takes 50 s, by which time the engine has forgotten
the request, and drops the reply unchecked. Remembering the limit would catch this gang, but not one that answers the request for code so. Since then a code or block of over 64 KiB is
sent only to a request that has room for it, and such a late reply is charged as waste: the join takes 79 s.

**Two of the last 4,000 seeds fail, and are now mended** (`larkspur-lab simulate --seeds 7000000..7004000`).

- 7003663 never starts again: "the disk fails reads again and again". Its bad sectors are taken for a failing device, because they cover the
  first byte of each of a tiny store's files. When no file can be read, the node now writes a new one and reads that back.
- 7000283 is charged with losing a block in a restart, under promise 3. The node was wrong, and is [mended](waiting-blocks.md#a-block-that-could-never-be-checked).

## Each fix was taken out again

Each was switched off by an environment variable in one build, and the ordinary sweep, the store's fuzzer or the search was started
on seeds that had not been run. Times are processor time on a 32-core machine under heavy other load; ten minutes of all its cores would
be 19,200 s. Each is one trial. The features were written by somebody who had read the defects, so this shows that the net has no hole
there, and not that it would have been woven so without them.

| fix taken out | found by | after |
|---|---|--:|
| a valid block aborts the node | fuzzer | 53 s |
| a leaf is passed off as a hash | simulator, in a run with five other fixes out too | seed 2,186; alone, **not in 660 s** |
| a follower that heals has no complete root | simulator; fuzzer | 0.1 s; 4 s |
| validators are believed beside a root source | simulator | 2 s |
| reads from the history that lost | simulator | 5 s |
| a twin's file; orphaned storage; swept code | fuzzer | 4 s; 8 s; 5 s |
| a moment of read errors drops data | simulator; fuzzer | 6 s; 1 s |
| a misdated header halts a node at a handover | simulator | 2 s |
| a handover that is dated ahead never expires | simulator | 46 s |
| a block of next year is taken | simulator, in a run with six other fixes out too | seed 923; alone, not in 87 s |
| a kill loses the blocks that wait | | **not in 670 s** of the simulator |
| files that a backup shares are never cleaned | | **not in 670 s** of the simulator, or 450 s of the fuzzer |
| the laggard: a follower keeps its fastest peers | search | under 120 s |
| the doubter and the claimer: junk is not charged | | **not in 240 s** of the search, on two courses |

The misses were given a thirtieth of the ten minutes or less. The pinning of whole files by held roots could not be switched back on.

## Wrong guesses

- *That the bound on disk could be checked as it stands.* Pages of 150 bytes are mostly headers, and a window of blocks can replace all
  of a small state. It is checked with pages of 4 KB or more, and with a factor of two unless the blocks are small.
- *That two passing I/O faults are still a passing fault.* One that fails a read, and another that fails its retry, are a bad sector to
  any node. Two seeds in 5,000 lost a page so, and the faults no longer overlap.
- *That a second signed handover with a wrong time is only a wrong time.* It is two histories, and a node is right to halt.
- *That no block waits in memory for longer than a checkpoint.* One does, while liars keep back the blocks before it. Its time was
  then counted from theirs, until such blocks were [saved](waiting-blocks.md).

## What the sweep never reaches

`scripts/coverage` shows it. An instrumented seed takes seconds, so this is of seeds 0 to 149 alone: 98% of the lines of `sync`, 94% of
`trie`, 93% of the supervisor, 92% of `wire`, 91% of `store`, 89% of the peer manager, 83% of `chain` and 53% of `serve`. Most of the rest needs
a real disk or real threads: the operating system's files, the queue of requests and their log. The eth messages, the parsing of network files, and
forgetting nodes from a full table are not reached either, and have only their own tests.
