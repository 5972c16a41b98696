# Late work goes to random peers, so that no gang can hold a task

**Status: partly replaced.** Random retries, deadlines and the vote on the pivot stand. The copies of "Small tasks", and taking late
blocks back from busy peers, [were removed](fewer-mechanisms.md#deleted). Who is kept as a peer, and wasted bytes, needed
[more rules](tenure-and-waste.md).

**The problem.** Sixteen of fifty peers, who never sent a wrong byte, could keep a join from ending. Work went to whoever looked
best, and came back to whoever looked best when it was late. Looking best is cheap for an attacker: be near, be fast on what does
not matter, refuse once quickly. The first round's liars were each bad by habit, and so soon ranked low; none of them chose its moment.

**The design** is in [docs/design/bound.md](../docs/design/bound.md). This is how it got there. Times are virtual, from `larkspur-lab replay`
(34 honest peers, a link of 1.2 to 1.4 MB/s or uplinks that add up to that) and from `larkspur-lab ideal`.

## Where a task's history lives

A retry must avoid the peers that have had the task, but tasks are cut afresh for each peer, so they have no lasting identity.

- *Send the same request again to others.* Rejected on paper: a gang that is 100 times faster is given 1.3 MB tasks, and one slow
  honest peer would inherit each. The search had found exactly that against the old scheduler (20.6 s where 6.9 s is normal).
- *Give every source of work a way to name what is left of a task.* Five implementations, for ever.
- *No history; draw at random among the better half.* The tail is the worst of dozens of tasks, about eight rounds instead of three.
- **Chosen:** hand out new work first. If a peer is then idle, nothing is free. So whatever is free after a failed task is released
  is that task's remainder, and it inherits the history. If no peer is idle, the history does not matter. The sources know nothing of this.

## What redundancy costs honest peers

| | short join | long join |
|---|--:|--:|
| the old scheduler | 6.0 s | 21.3 to 21.7 s |
| first version: duplicates go to any peer with room in its pipeline | 7.5 s | 24.1 to 25.7 s |
| only to peers that owe us nothing, and not while our link is full | 4.3 s | 20.7 s |

We had guessed that deadlines from measured rates would already allow for a shared link, and that a rule about our own link could
be left out. But at the start nobody is measured, and "room in its pipeline" included peers with three seconds of work queued. The
trace showed hundreds of duplicates queued behind the originals. The old scheduler had been wasting nearly a third of a short join too.

Two more leaks showed on `standard.toml --scale 0.05`, which received 1.014 of its state, against 0.987 before. A silent peer's first
request covered 4 MB; it was cut into 14 pieces and *each* was sent twice. And small tasks were copied while the link was still full. With
pieces counted as the doubling, and every duplicate waiting for the link, it receives 0.997.

## Deadlines

- *By the holder's own speed*, as before: a gang lengthens it by being slow.
- *By the fastest other peer:* a gang shortens it by being fast, and honest peers' work is duplicated.
- **By the fastest peer outside the fastest third**, which a third can move neither way.
- *Also by the link's best rate, once the link is quiet.* It helped a little against attacks (5.5 to 5.2 s, 10.6 to 9.3 s) and cost honest
  peers nothing in a join. It was left out because a node that had joined at 1 Gbit/s would then think every block from a 10 Mbit/s peer late.

A deadline needs the reply's size. Blocks had only an average, and one surprise of 8 MiB would have been asked of a dozen peers. So a
header now signs its block's size, and no other reply may be more than four times what is expected of it.

## Small tasks

We first meant to allow copies whenever the link had spare capacity, which needs an estimate of that capacity and gives no limit on
bytes. A budget of 1% of the verified bytes gives the limit outright. That one copy may cost at most a sixteenth of what is left keeps
the last large ranges from spending what the heal's narrow levels need.

## The pivot

It was chosen by the peers' measured rates, with seven constants, so a fast third was a majority. Now it is a vote by subnet, with four.
The price is that one fast peer with a long window no longer outweighs many slow ones. A unit test over every window that a gang could
claim found that exactly a third tied with the honest peers, and kept the pivot.

## A range that runs past its end

True leaves beyond the span that was asked for fill the link with what other peers are sending, and earned rank: a long join took 36 s
instead of 21. Counting that as a failure changed nothing, and nor did calling it a lie. We explained both away (the gang clears its
record; the gang reconnects). The real reason was that the check looked only at the leaves *inside* the span, and so had never fired:
it had been written without a test that failed first. A simulator seed then showed the same replies doing worse. Their surplus counted
toward the span's density, so spans shrank to nothing and the join never ended. Now such a reply is a lie, and only leaves inside the
span count for density or for rank.

The search then did the same by padding proofs with true nodes (1.42 times). A general limit on overhead would have had to allow snap/1's
own 12% and a 16 KB proof, which on a slow link is the whole attack. So each kind of surplus is refused exactly (`jobs/surplus.rs`).

## The reference peer, again

It was first taken among the peers that offered the data. But a gang hears of a block first, so at the moment of asking it alone offers it, and
set its own deadline. Seed 1002827 showed that: a follower stayed four roots behind for good. Now every peer counts. That seed's gang was also
a majority, so the reference is capped by the fastest peer's time, with a floor so that a fast gang cannot shorten it.

## What the long search found

Its first quarter of an hour, 105,000 strategies on 32 cores, broke the allowance in two ways.

- **A retry was cut to the size of whoever was drawn.** Drawn for a very fast member it was 820 KB, and its copies then went to honest peers
  that needed 33 s for it: 16.1 s where 11.5 are allowed. We had thought that cutting again was enough. Pieces are now at most the median
  request's size, and the same gang costs 4.8 s.
- **Rolling forward waited for blocks that only the gang still offered**, until its holder was late by its own guessed speed, which was 34 s:
  39.1 s where 32.2 are allowed. Rule 3 had a hole wherever no other peer could take a task over. Now nothing waits for such a task, and a late
  request for blocks is taken back within a quarter of the window even while every peer is busy. That gang costs 23.3 s.

A simulator seed (1005821) showed a third. Three quick refusals made an ordinary code pass for one of 8 MiB, and the room kept for that one request
stopped all others. No room is kept for it now, and it takes as many refusals as there are peers, up to 24.

The second quarter found nothing new. The third broke the allowance on the thinnest link alone: 103 s in the mean, where 100 are allowed.
Every member answered with six times what was asked. We took that for a surplus that went unnoticed, made leaves beyond twice the
request's size a lie, and measured no change at all: such replies were lies already. The harm was in *reading* them. Any message of up to
256 KiB was read before it was judged, which is a second of that link for each member, and again after each ban.

| read before it is judged | allowed past twice the request | worst strategy, mean of 8 seeds (75.0 s without a gang) |
|--:|--:|--:|
| 256 KiB | 128 KiB | 98.8 s |
| 64 KiB | 128 KiB | 92.0 s |
| **96 KiB** | **96 KiB** | **88.5 s** |
| 64 KiB | 32 KiB | 84.0 s |

The last row would cut off honest peers: four large handovers, or the deepest possible proof. On a chain shared with go-ethereum the first
limit has to stay at 256 KiB, for its announcements of transactions. The find is kept as `late-burst.toml`.

The fourth quarter ran before that change, and found the same attack and no other. With the change, its finds on that link take 86.5 s at
worst, where 96.7 are allowed. In all the search tried 375,000 strategies, on four machines of eight cores. It has not been run at length
against the new limits.

## What a hundred thousand seeds found

Five of the seeds from 1,000,000 to 1,100,000 failed, for three reasons. Each is a test now.

- **Blocks at the chain's own pace kept a follower nine roots behind for ever.** The honest peers had no blocks, and each that the gang
  handed out renewed the follower's patience. Now a follower that is more than four roots behind must gain, or it heals.
- **One reply had more leaves than the whole checkpoint limit**, and was written by the rule that is meant for a large code. It takes a limit
  far below the least that a node accepts. Such leaves are now dropped.
- **The scrub missed a rotten page** that a block had replaced and an earlier root still read. The read failed by its checksum, so nothing
  wrong was passed on, but the files had been called sound. The scrub now reads those pages too.

With these fixes, the seeds from 1,100,000 to 1,200,000 all passed at their first run, and at commit `8cde01a` so did the first hundred thousand.
