# Cold joiners go in a convoy

**Status: stands.** Two cloud joiners take 45 and 52 s, where they took over 200. The target of 50 s is missed by the second. `cloud-long.toml` meets its target of 114 s, and `cloud.toml` misses its 36 s.

## The problem

In `cloud-pair.toml` a second joiner starts 5 s after the first. Each node has 512 MiB and a volume of 3,000 I/Os a second and 125 MB/s, and the state has 3.56 GB. [The two took over five times as long as one](bugs/sync/cold-joiners-slow-each-other.md).

**Unless it says otherwise, each figure is one run at full size, with seed 72, on 8 to 16 cores of a machine at a load average of 30 to 200.** Counts of I/Os hold under that load, and times vary by about a tenth.
"Before" is commit `1b53b676`, which already has [the earlier work on slow volumes](a-slow-volume-shared-with-answers.md). Each node's loop device was read every 2 s, and `perf record -e block:block_bio_queue` gave the causes.
[Heals](healing-a-cold-store.md) and [returns](staying-back.md) have their own tables.

## Where the time goes

| `cloud-pair.toml`, the first joiner; the second | before | after |
|---|---|---|
| until synced, s | 227; 214 | 44.7; 52.5 |
| computing, s of one core | 104; 102 | 32; 33 |
| receiving, s of its link | 26; 26 | 26; 26 |
| writing, s of its volume | 32; 32 | 31; 31 |
| its reads | 479,000; 427,000 | 45,000; 38,000 |
| the same in GB | 8.9; 8.2 | 0.3; 0.3 |
| reading, s of its volume's I/Os | 160; 142 | 15; 13, beside the writes |
| sent to its fellow, GB | 1.2; 1.1 | 0 |
| what it waited for | its own reads, and in the first 50 s for servers that read one page at a time | the servers' I/Os |

The second joiner is last because its first 10 s go to code. The 35,000 codes lie in no useful order, so each is one read on a server that is busy with the first joiner.

| one joiner | before | after | its reads | its limit, s |
|---|--:|--:|--:|---|
| `cloud.toml`, s | 38.7 | 38.9 | 38,000; 0.25 GB | 35.1: the volume's 4.15 GB, and a second each to start and to end |
| `cloud-long.toml`, s | 110.7 | 109.8 | 125,000 and 107,000; 1.0 and 1.2 GB | 104: the link's 3.2 GB, and the same two seconds |

Release 0.4.0 took 187 s for `cloud-long.toml`, so the earlier work had already met that target. In its last third the blocks take about 2,000 of the joiner's 3,000 I/Os a second. The later run of it also had the trial of one read for a page, below.

## The limit

A server's volume, in a trace of 10 s with two joiners:

| | I/Os a second | MB a second |
|---|--:|--:|
| following: pages | 1,030 | 24 |
| following: deltas that are not in memory | 750 | 4 |
| answers, which send 20 MB a second | 1,110 | 46 |
| the scrub, and clients | 50 | 1 |

So a server takes about 55 I/Os for each MB that it sends. Four of them and the gang have about 105 MB a second, and one copy on the wire has 3.2 GB.

| if each byte | a pair takes at least, s |
|---|--:|
| is read by the servers for each joiner | 61 |
| is read by them once, and half of the bytes by a fellow's disk again | 51 |
| comes in the best mix of those two | about 43 |
| is read once, and the other joiner gets it from a cache | 35, as one joiner does |

## What was tried

| | the first; the second, s | the share from the fellow | servers' lag |
|---|---|--:|--:|
| before | 227; 214 | a third | |
| pieces are read ahead, and only late ranges are rolled again (`5b938d43`) | both over 100 | 10 and 28% | 4 |
| no trade at all | 87; 84 | | 8 |
| trade in recent ranges only, on a grid of two roots (`a5333f23`) | 70; 76 | 15 and 26% | 6 |
| the same with the servers' priorities below, on grids of two and four roots | all over 65 | 6 to 20% | 2 |
| trade in all ranges, on a grid of four roots, with those priorities | both over 65 | 14 and 24% | 2 |
| no trade, with those priorities | 52; 61 | | 2 |
| and each server has its own region of one joiner's keys (`fbc88662`) | 58; 65 | | 2 |
| no trade, and both start together | 45; 45 | | 2 |
| and they ask the same server for the same region (`f4c4f0d4`) | 47; 47 | | 2 |
| **no trade, and the second skips to where the first is** | 45.5; 52.4 | | 2 |
| **the same with lanes and a wider slack** | 44.7; 52.5, and 44.8; 52.4 | | 2 |

**The servers' priorities** come first, since a lag of four roots keeps every pivot from moving. A block has 64 reads under way and not 40, and answers 6 and not 12 while the server is behind. That alone left the lag at 3 and 4.
Compaction was a third of the writer's time, 0.5 to 0.9 s of each block. Once it waited for answers, the lag was 2 and a server sent 16 MB a second and not 11.
It waits only until the deltas have grown by a 16th, so answers that never end cannot stop folding. That is 90 s here, and half an hour at 180 GB.

**Trade lost in every form.** Joiners can trade only at a pivot that both have, and each move needs a heal pass and its blocks first. On busy servers beside a gang, a pass took 3 to 12 s. The joiners were seldom at one pivot for long.
A fellow's pieces also came from its disk, behind its writes. To write all ranges through the page cache did not change that: the cache lasts 2 s, and the fellow asked for older pieces.

**The convoy was found by a control.** A run with both joiners starting together was meant as the baseline for lanes, and took 45 s with no help at all. Joiners that go through the keys in one order share the servers' stripes and pages.
So all that a later joiner needs is its fellow's place.

**Lanes gain nothing with four servers, and were first left out.** With sixteen, two joiners seldom ask the same server by chance. [On many machines](a-cold-fleet-on-many-machines.md) lanes took a fifth off the time.

| smaller trials | result |
|---|---|
| A page's table and section in one read, if they end within 16 KiB | A sixth fewer reads, a fifth more bytes, and the same time. Not kept. |
| Stripes of 256 KiB for code, or none | 52; 54 and 47; 53 s. Not kept. |
| No stripes for scans, with regions | A sixth fewer bytes, and the same rate. |
| Servers with twice the page cache and the same `--memory`, with regions | They send 38 MB a second and not 20. |

## More joiners, and slow servers

These ran before lanes were added, and before a joiner left a convoy that had no other member.

| | seconds | what they did |
|---|---|---|
| four joiners within 15 s | 69; 88, 91, 89 | a convoy |
| eight within 1 s | 120; the others 96 to 100 | Servers gave each under 32 MB a second, so seven traded. They sent 1.3 copies. |
| four, and servers with 100 Mbit/s each | 115; the others 93 to 96 | Three traded. The bound is 66 s. |

In the last two rows the first joiner was the slowest, since it stayed in a convoy by itself. That is why the lower rate for leaving now holds only beside other members.
A trading joiner gets 35 to 40 MB a second, and the rate for a convoy comes from that. It is fitted to this one kind of volume.

## Wrong guesses

- **That reading was the pair's only trouble.** With the reads mended, trade still took 100 s.
- **That a server of its own region would read a third less,** as a model had said. Its cache does not keep a stripe for the 5 s that one region takes to use it.
- **That two joiners on their own cost only twice the reads.** They also took the servers eight roots behind.

## What still stands in the way

- **Following takes 60% of a server's I/Os.** Two fifths of those are deltas, of which `--memory 256MiB` holds under a third.
- **Code takes a read for each blob,** and a newcomer fetches it first. Meanwhile the convoy moves on, and the newcomer has more to fetch by itself at the end.
- **What a joiner has skipped costs the servers a full read.** So a stagger of a fifth of the join costs about as much again.
- **A joiner cannot tell whether a server's disk or its uplink is the limit.** Eight joiners on four fast servers trade, though a convoy might be quicker. That was not tried.
- **One joiner is at 1.11 times its limit.** Its first 2 s bring under 90 MB a second, while every server reads the code. The volume is then busy for about 95% of the time.
- **Busy spells fill the servers' volumes.** With twice the changes for 8 s in every 20, the pair took 81 and 108 s, and the servers fell four roots behind. In a spell a server made 3,000 reads a second and sent 5 to 10 MB.
- **With 384 MiB on the joiners** the pair took 42 and 67 s. The second made 80,000 reads.
- **A convoy [copes badly with the loss of its servers](bugs/sync/convoy-loses-its-servers.md).**
