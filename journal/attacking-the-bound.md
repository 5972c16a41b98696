# The bound was attacked by someone who had not built it

**Status: partly replaced.** The excuse for replies after an outage [is gone](fewer-mechanisms.md#deleted), since a late true reply is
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

### A clique in discovery

The crawl, its schedule and the peer manager were run as in `discovery/tests.rs`, but in larger networks. A third of the servers, each in its own subnet,
answer with each other's records only. They became about 70% of a joiner's peers in networks of 10,000 and more. A joiner now
[asks for nodes by subnet](first-subnets.md), and they get their third.
