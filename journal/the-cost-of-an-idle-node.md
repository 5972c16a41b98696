# What a node costs when a core has several

**The aim for an idle node was 0.7 of the processor time of 0.3.0, and it is missed.** On a quiet machine it takes 1.11 times as much, and on a loaded one 0.94 to 0.97.
The changes below took it to 0.82 to 0.86 of what 0.4.0 needed before them. A follower of 2,000 changes a root gained 2%.

## The problem

On one-core machines with four nodes each, [roots were late](where-the-time-goes.md). An idle node took 4 to 5 ms a second.
We suspected timers, thread pools, system calls and the allocator.

Unless a table says otherwise, its figures are from a virtual Xeon under a load of 40 to 230. Variants ran as nodes of one network, at the same time and on the same five cores, once.
A node's cost grows by about 70 µs a second with each peer, and the variants' peers differed by up to an eighth. So only a large difference in the network's or the engine's thread counts.

## Where the time goes

The idle nodes are those of `scripts/mesh`: 15 of each build, for 450 s, in a tmpfs. The followers have 15 million leaves in a tmpfs, eight to a core: 20 of each build, for 30 s.

| µs a second | idle: 0.3.0 | before (`9e071e1e`) | after | following: before | after |
|---|--:|--:|--:|--:|--:|
| sockets | 31 | 35 | 35 | 36 | 34 |
| the network | 1,398 | 1,457 | 1,563 | 2,155 | 2,106 |
| the engine | 910 | 889 | 885 | 1,722 | 1,671 |
| the writer | 620 | 754 | 537 | 20,339 | 20,343 |
| the scrub | in the writer's | 223 | 130 | 1,021 | 914 |
| the monitor and the log | 397 | 413 | 79 | 332 | 91 |
| HTTP, which the lab asks a follower for its status | 85 | 87 | 0 | 689 | 740 |
| saving the list of peers | 88 | 49 | 10 | 301 | 67 |
| **the process** | **3,548** | **4,009** | **3,270** | **26,733** | **26,117** |

- **An idle node's time is its messages.** It sends about 25 for each root: nine headers, six announcements, and eight pings or pongs. Half of the network's time lies between roots, in the pings and their timers.
- **A follower's time is the writer's,** 41 ms a root. That is the same with four nodes on a core as with eight. No pool hands work around on one core, and page faults are 1%.
  A block makes 4,900 calls to `pread`, which take 8%. Keccak has 16%, and no other function over 4%. [That profile is flat](a-table-in-front-of-each-page.md#where-the-time-is), and we left it.
- On ext4, with the store's files dropped from the page cache every 2 s, eight nodes on one core took 43 ms a second each. They share their first state, so only the first to read a page met the disk.

So four followers need a tenth to a sixth of a core, of which idle work is about a tenth.

## What was changed

Each change is in a thread of its own, unless two share a row.

| change | µs a second, before | after |
|---|--:|--:|
| The monitor and the log each built a whole status every second. A synced node with little to do is now sampled every 10 s, and the log waits for a sample. Their timers fire together. | 413 | 79 |
| Each sync encoded the log's last stripe of [parity](parity.md) again, up to 2 MB. Now it encodes only the new rows. The bytes are the same. | 742 | 537 |
| The scrub collected its heap 32 times a second while it waited for its next pass. | 223 | 130 |
| HTTP checked deadlines while it had no connection. | 87 | 0 |
| Each block started two threads, to sync two files at once. One is now kept. The first figure is the process's time less that of its living threads. | 96 | 18 |
| Saving the list of peers checked the signature of every record. Now it checks those that differ. | 49 | 10 |
| The fair queue finds its accounts by hash, and the network is told only of peers that have delivered more. | 889 | 885: nothing that shows |

The first has a price. The log can now name a synced node's new warning 10 s late, and a server notices a second later that it has no time to compress. `/status` is built for each request, as before.

## The whole

| µs a second, by `scripts/mesh` | 0.3.0 | before | after |
|---|--:|--:|--:|
| 256 nodes on a quiet EPYC with 32 cores, in turn | 4,031; 4,248; 3,841 | | 4,488; 4,437; 4,460 |
| three networks of 50 at once, on five cores of the loaded Xeon | 3,040; 3,340; 3,340 | 3,490; 3,790; 3,880 | 2,860; 3,250; 3,210 |

Both are on ext4. A block now syncs seven times: the log, its parity, the mark and its mirror, the block log, the header log and the folder.

These are one run each of `4bdff140`, on another such EPYC whose host was busier. 0.3.0 was not run beside them.

| µs a second, and wake-ups | the writer and its syncs | the network | the engine | the process |
|---|--:|--:|--:|--:|
| 256 nodes on ext4 | 1,772; 23 | 2,042; 14 | 864; 5 | 5,031 |
| 256 nodes in a tmpfs | 445; 5 | 1,502; 13 | 585; 3 | 2,937 |
| 1,000 nodes on ext4 | | | | 6,264 |

The thousand were all synced after 45 s, and 28 s after all were killed.

**So the disk costs an idle node two fifths of its time there,** and the syncs are the likely reason why it takes more than 0.3.0. We had profiled mostly in a tmpfs, to keep other work on the disk out of the figures. That was a mistake: it hid this part.

## What failed

| | result |
|---|---|
| Huge pages for the heap, and for the program's code as well | 4,380 and 4,448 against 4,562, for twice the memory. The code alone could not be given them reliably. |
| A stack of each thread's last freed blocks in front of mimalloc (`7e710338`) | Idle: 3,180 with and without. Following: 28,125 with and without. |
| `SCHED_BATCH` for all threads, so that none interrupts another | 3,160 against 3,180. |
| One plain thread for the network, in place of a pool of one (`c5ba123f`) | 44 and 45 for each socket, against 45 and 47. |
| Polling only the woken branches of a connection's task (the same commit) | 46 and 46. |
| The network's ticks at the machine's whole second (the same commit) | 1,692 against 1,717. |
| Time slices of 100 ms for the writer, so that eight do not spoil each other's cache | 45 to 56 ms a root against 48 to 55. The writer was interrupted as often as before, so this shows nothing. |

**Two guesses were wrong.** A wake-up's cost is not its page walks. And the allocator's 7% of the profile is only the first touch of memory that its caller would have missed anyway.

A pong that nobody asked for would halve the messages that keep a link alive. It was not built, because the outside checks time a node by its pongs.

## The lab's own cost

24 honest and 12 bad peers followed those 15 million leaves under the lab's reads, on five cores, for 30 s. Nobody joined.

| | ms a second |
|---|--:|
| an honest node | 30, of which HTTP is 1.9 |
| a member of the gang | 34 |
| a sly, hoarding, corrupt or silent peer | 28 to 30 |
| the lab itself, with its reads | 38 |
| the relay, for all 36 | 27 |

So in a small network a bad peer costs what an honest one does. That does not show the gang's cost [when it dials a thousand nodes](where-the-time-goes.md#why-the-last-were-last).

## What stands in the way

- **In a tmpfs, three quarters of an idle node are the network and the engine,** and both grow with the peers. Only fewer messages would change that.
  A follower's lazy announcement comes after 4 s and a ping after 3, so many links carry both. Announcing just before the ping is due would save about a third of the messages. That is the engine's decision, and was not tried.
- **Seven syncs for each block.** The header log syncs its folder every time, though it has a new file only every 51,200 blocks. Its own sync could perhaps wait too, since an opening refills it from the block log.
- **Nodes that are short of processor time may make that worse.** With 300 on five cores of an overloaded machine, the network's thread took 8.4 ms a second, and not 1.5. We saw that once, and did not trace it.
