# A leaf costs a server 120 to 150 ns, and nothing small brings that to 80

**Status: partly replaced.** The aim is still missed, but ranges [are now packed as they are read](serving-in-one-pass.md), from pages that are read together.

**Problem.** We aim for 80 ns of a server's processor for each leaf that it sends, and for a fifteenth of what go-ethereum's servers take. That
is 2.0 to 2.2 s for the 20 million leaves of `make bench-geth`, and ours take 3.

Everything here was measured on a virtual Xeon whose other cores were busy. The same binary varied by a half from one minute to the next, so two
versions were compared side by side on the same cores, or by their share of one profile.

## Where it goes

Milliseconds of all 16 servers in one join of `make bench-geth`, sampled by `perf`:

| | |
|---|--:|
| scanning pages into lists of leaves, with their checksums, the index and the proofs | 900 |
| encoding those lists | 490 |
| the kernel: `pread` | 330 |
| the kernel: `send`, which on loopback runs the receiver's TCP too | 330 |
| GCM, one copy to make room for the frame's head, and the runtime | 300 |
| page faults, and giving memory back | 210 |
| undoing 63 roots in the index, once in each server | 130 |
| the rest | 160 |

Reading and encoding take 48 ns a leaf in `serving_cost`, and 80 to 100 in a node. The profiles have the same shape. A node's thread sleeps between
answers, and we think that it wakes with cold caches, but have not shown it.

## What was tried

| | | |
|---|---|---|
| Read a branch's pages in one call, if they adjoin | 8% less time to read, about 3 ns a leaf | Not kept: 60 lines more in the store's most delicate read. |
| Requests of 400 kB for 1.3 MB, so that a reply fits the second-level cache | nothing, for server or joiner | We had taken the loops to be bound by memory. |
| Fill the reply's buffer before encoding into it | the filling cost more than it saved | |
| Compile for x86-64-v3 | 1 to 4% | Not kept: it would take a second copy of the loops, or give up older processors. |
| A filter of 8 kB in place of a table of 128 kB for the numbered slots; two copies removed that waited for earlier stores | 3% of the serving thread | **Kept**, since the code is no longer. Alone on a core the table [was as fast](sending-less.md). |

**Sending pages as they lie on disk** was again not built. It would remove most of the first two rows, and so by this profile reach about 1.7 s, or 80 ns.
But it sends a tenth more bytes, so it could only be a second encoding, chosen when a server is short of processor and no link is full. And it needs
a second decoder of what strangers send, and a way to send a delta and the changes since an old root. At 120 ns one core fills a link of
2.9 Gbit/s, and a whole join of 1.5 billion leaves costs all its servers together three minutes of one core. We do not think that is worth a second format.

## One server showed a defect that fifty had hidden

To measure one server we had it fill a joiner's link alone, and half of those joins took 10 to 14 s where the rest took 7.6. We blamed the disk, and then the lab's relay.
But every socket was empty. A peer's outbox remembered one thread that waited for room, and the threads that serve state overwrote the one that serves blocks. So a
request for a block was not answered until another came, from anyone. The joiner took its only peer to be late, and sent it one request at a time. The outbox now
remembers all who wait, and eight joins took 7.5 to 8.6 s.

## The heal in `make bench-geth`

A fast download goes past the page cache, so the heal after it read each page from the device, one at a time in each job. A job now asks for all
of its pages first. And a subtree is sketched leaf by leaf up to 15 leaves, where it was 16: a full branch of the index is then known to have more, and no page is read to count them.
In turn, five times each, the heal took 2.38 to 2.51 s before and 1.98 to 2.33 after.

Its profile is flat. Of the joiner's 6.5 s, sketching and verifying take 3.7, writing 1.5 and the engine 1.0, and no function of ours has over 4%.

## The join in that benchmark

The joiner's 8 s are 1.9 of Keccak, 1.2 of encoding nodes, 1.7 of decoding and checks, 2.4 of the store, and 0.7 of the network and the engine.
Half of its cores idle for the first 0.8 s of 2.4, while the writer makes its first snapshot and then closes the debts of all contracts that came before
their code. That does not grow with the state. Stopping accounts at 10,000 debts, for 100,000, changed neither the time nor the memory, since they have been asked for by then.
