# The bound was attacked by someone who had not built it

**Status: partly replaced.** [Small codes](bugs/room/small-codes.md) and [the drift of the flat size](bugs/room/flat-size-drifts.md) have been fixed since. The excuse for replies after an outage [is gone](fewer-mechanisms.md#deleted), since a late true reply is
no longer charged at all. Both finds under "Found and left" were [taken up later](fewer-mechanisms.md#two-finds-that-were-left).

**The question.** Can a third of the peers, who collude and have read the code, keep a node behind, get honest peers
suspended, slow a join by more than a quarter plus 3 s, or cause a panic or a wrong answer? The attack took about 20 minutes,
not the hour that was meant, on a machine with a load of over 100. So all times below are virtual. It was half reading, and half running.

## Found and fixed

**A short outage suspended every honest peer.** A task is freed 5 s after its deadline, and a reply that comes later is charged as waste,
even if nobody else has delivered it. After 7 s without a link, every peer with a large request was overdrawn, for up to 90 s. That is waived
only if no other peer is useful, and one that refused what it held, and then answered once a second, was. The rest of a small join took 9 s, against under 3
(`replies_that_our_own_outage_made_late...` in `crates/sync/tests/traps/waste.rs`). A longer join would have had that peer alone for the 90 s.

- *Suspend at most half of the peers.* A gang can have two thirds of a joiner's slots, and part of it could then waste without limit. Not built.
- *Charge only what another peer had delivered.* A gang would answer just as its task goes to an honest peer, whose reply is then the waste. Not built.
- *Excuse a request if no peer at all answered for 2 s while its task waited.* Chosen. A gang cannot make honest peers silent.

**A cold disk went to whoever asked for scattered things.** A lookup was charged as 4 KB, which is right from memory. With 8 ms for a read,
a peer that asks for twelve scattered trees at a time got 87 s of a thread for every 2.9 s that a joiner's ranges got. That is the real queue and
the real charges, with assumed times (`lookups_that_wait_for_a_cold_disk...` in `crates/serve/tests/serving/bounds.rs`); no slow disk was used.
A request now costs its measured time if that is more, and the shares are equal. [The objections to that](serving-fairly.md) do not hold:
the simulator does not use these charges, and a disk that is slow for everybody is charged to everybody.

## Found and left

**Peers that pose as followers slow a block at every hop.** They take [turns](offering-blocks-in-turn.md) from real ones. The search cannot show
this, since it has one victim. So the real `Announcer` was run on every node of a random network, in which each dials twelve, and a block of 158 kB
arrives a fixed time after it is offered. These are the seconds until the last node has it, from one run each. A root comes every 2 s.

| bad peers of each node: dialled + inbound | 0 | 4 + 0 | 4 + 6 | 4 + 30 |
|---|--:|--:|--:|--:|
| 50 nodes; peers deliver 0.5 MB/s, a block takes 250 ms | 1.9 | 2.1 | 3.5 | 3.9 |
| 1,000 nodes, the same | 3.1 | 3.6 | **4.6** | **5.9** |
| 1,000 nodes; 2 MB/s, 80 ms | 0.8 | 1.1 | 1.3 | 1.9 |

Giving the first turns to dialled peers would bound it, but a node behind NAT is dialled by nobody and would always be last. That trade wants measuring on real links.

**Blocks that only the gang has.** The courses were altered so that honest peers offer no blocks, as after they have all restarted, with a window of 64 roots.
On `long-downlink-roll` a join takes 22.1 s without the gang, and may take 30.6. A gang that offers blocks and withholds them made it 30.3. In 6 minutes
and 690 strategies the search got to 32.8, by sending one block for each request after 1.4 s. The likely remedy is to wait only for blocks that over a third of the
votes offer. Its price is a heal wherever few honest peers have blocks.

## What held

Means of three seeds, with `larkspur-lab replay --course roll`. On the three courses that are limited by uplinks, none of these took over 1.1 times as long.

| seconds, where the downlink is the limit | short | long | thin |
|---|--:|--:|--:|
| without the gang | 4.5 | 20.6 | 74.8 |
| blocks are never sent | 4.5 | 20.8 | 79.2 |
| one block at a time, after 1.4 s | 4.5 | 21.1 | 79.2 |
| a block comes just as an honest peer is asked, and no root after the pivot is claimed | 4.6 | 20.6 | 76.7 |
| storage is never inline | 4.5 | 21.1 | 81.4 |
| the same, and it comes late and in halves | 4.6 | 21.2 | 80.4 |
| the same, and neither it nor blocks ever come | 4.6 | 20.3 | 77.0 |

- **The search,** from those six, with `--changes 300 --seed 2127 --time 8m --jobs 4`: 2,056 strategies, and none over its allowance. The nearest was 90.4 s of 98.5 on
  `thin-downlink-roll`. A follower waited 2.9 s at most.
- **Self-doubt and gathered writes.** In 150 joins, 16 of 48 peers forged all storage, nodes and diffs from a random moment on, and sent accounts in short and bare
  ranges. The pivot moved up to eleven times, and in a quarter of the joins the disk stalled. They told 1,147 lies. No honest peer was blamed, nothing panicked, and every store was right.
  148 joins lost under 0.7 s. Two lost 4.2 s. The one that was traced seems to have ended a root early, and waited the 5 s for a block that nobody offered; a join without liars took as long.
- **The hasher.** Every way from a reply to it was read for the order, form and nesting that it relies on, and all are checked first. The verifier's properties passed with
  `PROPTEST_CASES=5000`.

**Wrong guesses.** That the four headers of a greeting would overdraw an honest peer under 256 validators: the allowance grows with the header. That a gang could
pad headers for honest peers to pass on: every signature must be a validator's.

**Not tried.** Anything on real sockets, `files/direct.rs`, and replies whose last bytes are held back so that many end at once, which may raise the link's best rate for good.

## A second attack

It was made in two sittings, by people who had not written the defences: about 45 minutes, and then about 40. The first found the four defects in this table and
[the clique](#a-clique-in-discovery). Each fix has a test, and the second sitting read each fix again and found it sound. The first sitting's measurements were not kept.

| found | fix |
|---|---|
| One peer could make a follower heal. It passed on a new header, and claimed a root after it. The follower then waited only a second for the block. | Such a claim counts only once a signed header for that root is known. |
| A range makes no lookups, so the limit of 100 ms on an answer did not apply to it. On a cold disk it kept a thread for seconds. | The clock is also read after each 128 KiB. |
| Snappy can spell a byte in six, and allowances are charged for the message and not for its spelling. | A spelling that is longer than any encoder's is a breach. |
| Blocks that keep replacing a large code broke the bound on the disk. Code that was released while a collection waited for old roots was not counted as theirs. | It is counted, and those roots are given up. |

### A small block that rewrites every page

A page is written again when one of its small subtrees appears. In a full page about one new key in fifteen causes that, so anyone who can create accounts can choose such
keys. All the pages of a block were held in memory and appended as one write. The documents said that a change takes up to 3 kB, which is true only of random keys.

The store alone, with 43 million accounts (1.9 GB) in pages of about 30 kB. The block has 3.0 MB, and adds one account to each of the 65,536 pages:

| | peak memory | time | held roots |
|---|--:|--:|---|
| one write | 2,512 MiB | 7.9 s | kept |
| **in pieces of at most 341 MiB**, a third of the default `--memory` | 588 MiB | 7.6 s | kept |

Both gave the same root. The largest block has room for 180,000 such changes. At production's size that is over 5 GB, which is more than a node has and more than one write can hold, and every node
would have stopped at the same block. That case was worked out and not run.

- *Heal past such a block.* If every node does, none has its root. Not built.
- *Spill the records to disk.* One write would still be limited to 4 GiB, and the undo data would stay in memory. Not built.
- *Replay it in pieces.* Chosen, since replaying blocks over a heal was there already, with its rules for crashes. The root is compared only afterwards,
  so a block that is both too large and wrong costs a heal.

**Later:** [a delta can add a subtree](bugs/room/block-rewrites-every-page.md), so such a block no longer has the pages written again.

### Tiny codes

Sixty blocks of 50,000 codes each, from an empty state:

| | data folder | its bound |
|---|--:|--:|
| codes of 4 bytes that no account names, as it was | 465 MiB and rising | 128 MiB |
| the same, **counted by their records** and not by their length | at most 62 MiB in twelve samples | 128 MiB |
| codes of 4 bytes that the same accounts keep replacing | at most 60 MiB in six samples | 133 MiB |
| new accounts, each with its own code of 45 bytes | 975 MiB | 629 MiB |

The last is **left**, and [stated](../docs/design/store.md#space). Codes would have to be packed into pages, and it matters only in a state that has little else.

### Messages that never end

On real sockets, with the relays of `testing/outside/`: a state of 9 MB, `--download-rate 250KB`, 34 honest peers and 16 others. Two runs each, all at once on a loaded machine.

| the sixteen | join, s |
|---|--:|
| are absent | 46.9, 53.7 |
| hold back the last byte of each answer, and let go together every 3 s | 55.3, 55.8 |
| dial in, send 90 kB of a message, hang up, and dial again | **82.1, 84.6** |

Held-back answers stay within a quarter plus 3 s. The unfinished messages do not, since no allowance was charged for them.
We first left that, because a charge would also fall on an honest server that crashes in the middle of a reply. But the attack needs to dial us. So now a peer that dialled us and hangs up
is charged for the part that it sent, and its address waits as for any other junk. A test on sockets shows the wait; **the join above was not timed again.** A plain flood of the port [remains](../docs/design/bound.md#what-it-does-not-cover).

### What held in the second attack

- **Withheld blocks and storage that is never inline,** now with real processes: `gang.toml` at `--scale 0.04` and 12 Mbit/s, one run each. The join took 27.0 s without the gang, 28.7 s when it offered blocks and
  never sent them, and 29.4 s when it also sent bare accounts, and their storage late and in halves.
- **A cold disk,** on real sockets. Each read of one server was delayed by 4 ms. Alone, a peer got ranges at 1,000 kB/s. Beside sixteen others that asked for ranges too it got 214, and 180 to 201 when they asked for scattered nodes,
  absent trees, codes, diffs or a giant tree. No answer took a second, and the server was never more than a root behind.
- **New pages and direct appends** were read for anything of a peer's that reaches the disk unchecked. Each leaf is packed afresh from a `Proven`, each hash is the verifier's own, and a direct append has no padding.
  `make outside` now cuts the power during such appends, with a liar among the peers.
- **Extreme blocks:** a full branch at each of 64 nibbles, a code of 8 MiB, 131,072 codes, blocks of nearly 8 MiB, and the deletion of every account. They are now part of `make outside`.

**Read, and not run.** The flat size of a destroyed tree is scaled from every *n*th page, so a contract that lays its pages out for it can make the running sum drift. It would have to write several times the drift.

### A clique in discovery

The crawl, its schedule and the peer manager were run as in `discovery/tests.rs`, but in larger networks. A third of the servers, each in its own subnet,
answer with each other's records only. They became about 70% of a joiner's peers in networks of 10,000 and more. A joiner now
[asks for nodes by subnet](first-subnets.md), and they get their third. That fix was attacked in turn, and [does not hold](first-subnets.md#left) in the largest
networks against a gang that calls on every honest node first.
