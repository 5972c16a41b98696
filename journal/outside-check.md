# The promises, checked from outside

**Status: stands.** It is a log of checks, oldest first, and each section describes the code of its day. What a section leaves open is
often closed by a later one. [What our checks missed](what-the-checks-missed.md) is the short account.

`make outside` runs [testing/outside/](../testing/outside). It was designed and written from the README and docs/ alone,
before its author had read the node or the lab's checker, and shares no code with them.

- **The truth is its own:** a state of 30,000 accounts and a giant on go-ethereum's trie, four validators,
  a block a second, 12 roots kept. Its RLPx and lark/1 frames follow `docs/design/lark.md`, which was enough.
- **The faults are the kernel's.** Each node has an ext4 file system on a loop device, which is shut down
  without a flush, frozen, or filled. That takes root; without it those three are left out, and it says so.
- **Joiners meet servers only through relays,** which lie, cut, and count each leaf that is delivered twice.
- **Clients never stop.** All that they send and get goes to `record.jsonl`, which is judged afterwards.
  A claim that nothing tested fails. A bound on time grows by as much as the machine itself was late to
  wake the check or to sync a file just then, and by nothing else.

## The claims, and an earlier run

Eight nodes, 28 kills, 14 power cuts, on a machine with a load of 100 to 250. None was broken.

| claim | made in | tested |
|---|---|---|
| A root in `/status` is the chain's at that number | promises 1, 2 | 14,644 times |
| A read is exact, all from one root, or an error; never a zero in its place | promises 1, 2; rpc.md | 31,872 reads and proofs |
| All of a claimed root is on the disk, if the power goes that moment | *stored* | 24 audits: `verify`, and the root of `export` rebuilt |
| One honest peer is enough. It recovers from a kill, power cut, pause, cut, wipe, rollback, full or stalled disk, 11 kinds of damage, and a chain that stood still | promises 2, 3; threat model | 72 waits |
| An outage costs at most `--checkpoint-bytes` | promise 3 | at most 634 KiB of 1 MiB, replies in flight included |
| Verified data waits at most 2 s to be durable | *checkpoint interval* | the oldest lost was 1,024 ms old |
| It downloads again within 3 s of a restart | a target | at most 356 ms |
| `synced`, `/ready` and reads only at a fresh root, despite replays | promise 4; *fresh* | 49,570 |
| It says `no_fresh_root`, `not_served`, `disk_full` or `disk_stalled` when that is so | operating.md | each brought about |
| No header is trusted with too few, repeated or foreign signatures, or of another network | lark.md | 24 forgeries, by gossip and RPC |
| A peer gets the named root's data or a refusal; expired and invented roots are refused | promise 5 | 10,076 and 16,286 answers |
| After a restart it serves nobody until it holds a fresh root | promises.md | 10,067 |
| A stalled disk does not freeze the network (100 ms; reported, not asserted) | a target | ping 1 ms, `/status` 2 ms, gossip 7 ms at most |
| It keeps its identity; a second node on its folder is refused; a backup can be started on; SIGTERM takes under 5 s | operating.md | SIGTERM took 126 ms at most |
| The errors and limits of RPC; `Host` and `Origin` | rpc.md | 25 bad calls, and every error of a read |
| Nothing sent makes it panic, hang or grow without bound | threat model; `--memory` | bad handshakes, idle sockets, bad discovery, extreme numbers in every message, floods, nonsense that the validators did sign |

**Not checked here:** speed and sizing; `--root-source` and all of interop.md; finding peers by discovery,
and bad peers that recommend each other (these nodes are given their peers); `clock_off`; the leaves in
lark/1's packed answers, other than through the joiners that use them; HTTP 408 and 429; the status page.

## What it found

The five promises held in every run. `--memory` did not: every queue was bounded for each peer, and
nothing bounded their sum. With `--memory 256MiB`, from 60 to 100 addresses, the peak so far was:

| attack, in order | before | after, 3 runs | the fix, and its test |
|---|---|---|---|
| ask for 2 MiB and read nothing | 493 MiB | 287 to 401 | Peers share an eighth of the memory for answers, and an answer is kept once, not twice. `unreadAnswers` in the check |
| leave a 10 MiB request waiting behind that | 657 MiB | 287 to 401 | The queue's 2 MiB was checked before adding. `what_waits_for_one_peer_is_bounded_in_count_and_in_bytes` |
| send all but the end of a 10 MiB frame | 1,250 MiB | 287 to 401 | Unfinished messages share a quarter of it. `messages_that_are_never_finished_make_room_for_newer_ones` |

For the last, the oldest message is given up. Waiting for room, or giving up the largest, would let a
few idle peers stop a join; neither was built.

That is still over 256 MiB, so operating.md now says that the setting is no hard limit, and the check
allows twice the setting. Those figures are from when the allocator used huge pages. Without them, as
now, one run passed with a peak of 342 MiB.

Seen, and left as they are:

- For a quarter second after a start, `/status` can say `stored_bytes: 0` with a reason other than `starting`.
  The first run took that for lost data; the check now waits for the figure.
- When headers came late because the machine was overloaded, nodes said `clock_off`.
- In this small state with a giant, `progress` went from 31% to 8% over one restart, and 27% to 83% over another.

## The check can fail

Each run also forges five true events, and fails if the judge passes one. And two bad nodes were tried:

| planted | broken |
|---|---|
| `fsync` made to do nothing, by `LD_PRELOAD` | stored (20 of 49), bytes refetched (2.6 MB), the 2 s, the 3 s, identity, the backup |
| `OUTSIDE='-plant "--fresh-intervals 10 --retained-roots 40 --checkpoint-interval 8s"'` | fresh (2,176), reads at a stale root (579), expired roots (21,062), the 2 s (3 of 6 crashes) |

## Tests that were changed after they were written

Reviewed by someone who wrote neither version.

| commit | as strict? |
|---|---|
| Stage long heals behind a thin link… | **Not quite.** The old staging was wrong: its heal ends before the first sample. But the new one allowed 5,000 turns for 1,000, and is now held to 1,000. The test of skipped subtrees now also asserts that there was a second pass. |
| Deliver the late range before its request times out | The late range: **stricter**, since it could have timed out unseen. **Looser** in two other tests: a join that never finished between crashes passed, and `assert_heals` went from 8 peers to 2. Both are restored. |
| Ask for no blocks while roots come from a root source | **Looser.** A simulated run no longer had to end within 3 roots of the head, 3 times in a row. That is required again wherever the honest peer has blocks (10,000 seeds pass). Without blocks it is wrong: a node then waits 4 roots before each heal. |
| Say from which block on no root is missing… | **Looser,** rightly, but the checker takes the node's word for `unbroken_from`. The outside check now demands a whole window of a node that had every block. |
| Tell replies in flight by the sender's next request | **Both:** the allowance went from 1 s to between 0.5 and 4 s. The outside check makes no such allowance. |
| Keep the conditions of each bug that a seed found as a test | Yes. Six seeds became conditions under 40 seeds each. The six are among those 10,000. |
| Ask another peer soon for a block… | Yes. The short `one-honest` went from 10 to 2 Mbit/s, which makes it longer. It passes at 10 too. |
| Test that damage is never served…; Check that a stale node still serves… | Stricter. |

The new, deeper state of the first does *not* heal if each root is lost after ten round trips, as in
the old one: no pass reaches the leaves, so none leaves anything behind. Healing from the top needs a root to
outlast one descent. promises.md now says so.

## Repeated after the last fixes

One run of `make outside` at `0370e301`, by someone who wrote neither the node nor the check: **all 17
claims held.** It took 124 s, during which the machine was late for 857 ms; no bound needed that allowance.
There were 28 kills (14 with a power cut), 3 pauses, 2 cuts, 2 full disks, a stalled one, a wipe, a
rollback, 11 kinds of damage and 115 altered messages.

| judged | none wrong of |
|---|---|
| reads and proofs that were answered | 37,891; another 32,826 got a documented error |
| roots in `/status` | 15,747 |
| answers to peers; requests for expired or invented roots | 11,377; 18,287 |
| audits; recoveries | 24; 72 waits |
| fetched again after an outage | 14: at most 188 KiB under a limit of 1 MiB, and 733 KiB under the default |
| the oldest data lost; from a restart to a range | 6 crashes: at most 603 ms; 200 ms |
| peak memory under attack, with `--memory 256MiB` | 352 MiB, where 512 is allowed |

The record was also counted apart from the judge, and agrees. The faults show in it: nodes went through
`repairing`, `disk_full`, `disk_stalled`, `not_served` and `healing`, and all three joiners caught lies.
It shows one flaw that no claim judges: on waking from a pause of 14 s, all three nodes said `clock_off`
for up to 150 ms, though their clocks were right.

**Also not covered,** besides the list above:

- Promise 3's bound in bytes is barely pressed: 2 s at these joiners' 300 KB/s is less than 1 MiB. Its 2 s
  are timed only in the download, and inner nodes that are fetched again are not counted.
- Of the last fixes, nothing here stages a repair without room or cut short, a damaged record type, the
  bounds on salvage and on thinning a giant, a thread's panic, or the shortcut of a deep heal.
  The slack under the checkpoint limit and the queue for blocks are in use, but came with no test of their own.

**Tests changed since the review above: none is looser.** `116a4915` does restore what it says: 8 peers,
1,000 turns (20 roots of 50), a join that must finish between crashes, and the simulator's three roots.
That last rule is still waived where no blocks can be had, as said above. `fd413847` and `d2999dbf` only
rename and reformat; `92d433ac` moves helpers and adds tests; `ae89a5b9`, `69a4e403` and `84795e66` only add.
The run of 100,000 seeds was before the rule came back and before the last fixes. At `0370e301`, seeds 0 to
2,999 pass, and so does 24739, which had failed in between.

## In CI

`.ci/run` now runs it. Its first run there could not go on: a disk that had lost power came back dead. The kernel's
log showed that the file system had never been released. That happens, as was then shown by hand, when any process
on the machine makes a mount namespace while the disk is mounted. `make outside` now has a mount namespace of its
own. Nothing that it does to the nodes or demands of them has changed.

## After the store, the scheduler, the heal and header trust were replaced

Someone who wrote none of those listed the promises again, from the README, promises.md, store.md, rpc.md,
operating.md and lark.md. The 17 claims above still apply. These had no check from outside, and now do:

| claim | made in | how it is pressed |
|---|---|---|
| A block that `larkspur_submitBlock` confirmed survives any crash | rpc.md | A node without peers, two racing callers, and 30 crashes: half at the moment of a confirmation, half within 20 ms of the call. A stalled and a full disk. A half-healed node that loses power after every block |
| No restart takes a node back behind a root that it has named | *stored* | Every status of every node, unless its disk was harmed on purpose. Twice the whole network loses power, at a handover |
| Damage costs only what was damaged | promises.md, store.md | Nine harms, each with a crash during the repair. A relay counts the bytes fetched. Then a full disk, and rot on a full disk |
| A join ends with `--roll-forward always`, and with `never` and no blocks at all | README | 16 crashes in the download, with rot and a lost file; then crashes just after diffs arrive, also after a long absence. One peer in three lies |
| Trust is renewed, kept in backups, and ends | promises.md | All four validators change every ten blocks, so **every** older story now crosses handovers. With a period of 45 s: crashes, a recent and an old backup, an empty disk, `network current`, and a header by long-retired keys |
| Two histories stop a node, also after a power cut | promises.md | A header by the last set, after its handover |
| A diff is of the root that was named, or refused | promise 5, lark.md | The clients ask every node for the diff of the top node |

A power cut no longer waits for the process to end before the disk goes, so it can fall inside a sync.

### What it found

No wrong answer, and no confirmed block lost. Three defects, each now with a test that fails without its fix:

1. **A crash could leave a node unable to take any block.** A handover's block became durable a moment before
   `validators.rlp` did. After a crash in between, the node was at that block, and refused the next as by unknown
   validators until a peer sent the handover or it was submitted again. The engine now takes the handover from
   the store's header when it opens, and every confirmation waits for the record. The simulator missed it because its
   joiners always have a peer with the handovers, and the other tests crashed only after a confirmation.
2. **Healing the first part of a large storage tree fetched up to 2 MiB of the rest.** A storage range from key zero
   is asked for without its end, for go-ethereum's sake. In a download the surplus is wanted anyway. After the loss of a
   file of 5.1 MB the node fetched 6.5 MB. The heal now goes down that edge by diffs, and eight such repairs fetched 0.78 to
   0.94 of the file. The store's tests count the leaves that are lost, and not the bytes that the engine asks for.
   The first guess, that hedged requests had doubled the bytes, was wrong.
3. **A repair never lowered `stored_bytes`**, so a node said that it had 19 MB of a state of 9.6 MB. It now counts what is left.

Seen, and left: a node without peers that restarts on a fresh root says `no_fresh_root` until it is given the next header.

### The new checks can fail

Each of these was planted by a script in the program's place, given with `-larkspur`:

| planted | broken |
|---|---|
| `fsync` does nothing, on two nodes | confirmed blocks (91 of 4,818), roots kept (89), stored (13 of 113) |
| a node that has lost its mark starts afresh | the cost of damage: 9.1 MB where 30 KB are allowed |
| `validators.rlp` is removed at each start | it takes no more blocks; it does not say `two_histories` |
| the short trust period is an hour | long-retired keys stop the whole network with `two_histories`; no `trust_expired` |

No plant was aimed at the check of diffs, and the claim about healing failed only in the wake of these.

### Fault tests that were changed

Reviewed against `4db00000` by someone who wrote neither version.

| test | as strict? |
|---|---|
| The store's model, on the simulated file system | **Looser, restored.** Reopening RocksDB lost what was not synced, and reopening the new store lost nothing. The power is now cut first, in the test of replay too. |
| `whichever_file_is_harmed…` | **Looser, restored:** 5 places in a file where there were 12; now 13. Otherwise stricter: it also heals, and damage may not pass for a torn write. |
| `a_restart_loses_at_most_one_checkpoint…` | **Looser, restored.** One answer a turn kept the backlog from filling. It now runs at full speed to 80%, and fails if the limit is lifted. |
| The simulator takes readiness from the engine | Stricter for convergence, but nothing then held the engine's word against the 8 intervals. **That check is added.** |
| The simulator's convergence rule and patience | Unchanged: 600 s, 4 calm roots, within 3 of the head 3 times in a row. |
| Its new random streams; gangs from seed 1,000,000 | Yes. Old seeds keep their networks and faults. The largest states are no longer eased. A third of the runs still heal without blocks. |
| Its simulated file system | Stricter: torn writes, lost names, cut and missing files. A crash "at any write" is now at any call that changes the disk. |
| The tests of salvage, and of a store that is set aside | Gone with what they tested. `harms.rs` demands more: only the harmed records' leaves are lost, with no spare room, whichever call fails. Its allowance for a write whose commit is lost is right, since writes are atomic. |
| `traps/damage.rs`, `traps/healing.rs` | Stricter: a cheap repair is a tenth of the state, not half. The heals run in both encodings, and snap/1's has the old sizes. |
| The verifier's tests of healed nodes and of storage | Yes. The same five cases are in `diffs.rs`, and a mismatch is now an error. |
| `stalled_and_idle_connections…` counts the closed | Yes; the first version was wrong. In both, only the idle case needs eviction, as stalled connections also time out. |
| Oversized requests, at 17 MiB | Yes. The limit itself was raised, and the test is now one byte over it. |
| The short scenarios; `machines.rs` | Stricter: a checkpoint limit of 1 MiB that can bite, more kills, and a kill with 3 MB to lose. The short siege no longer demands that a sybil was asked for data; its timeout fell from 3 minutes to 1. |
| The garbage liar's ninth move; the fuzzer's bound on a message | Yes. The bound follows the new packing, whose stated size has its own limit. |
| The forecast's tests | Not fault tests. Their figures follow the model. |
| `make outside`: its mount namespace, the new files to harm, the new unpacker | Yes. Nine harms for eight, and the unpacker also checks that sizes add up. |
| `make outside`: the oldest data lost in a crash | **Replaced,** as it was wrong: healing can shrink `stored_bytes`, and it took that for a loss of 2,998 ms. It now looks back only as far as the last figure that the disk kept. While the figure rises, the two agree. |

### Repeated after the last fixes

`make outside` at `7dbfe3a`, on a shared 32-core Xeon: **all 22 claims held**, in 144 s. Its 13 nodes had 215 power cuts and
76 kills, besides the other faults, and 211 messages were altered. None was wrong of 59,488 reads, 35,314 roots in `/status`,
14,930 answers to peers and 113 audits. The oldest data lost in a crash was 649 ms old, an outage cost at most 271 KiB, and a
rotten page at most 13 KiB. That run showed that the last power cuts hid the nodes' peak memory, so it is now also read before
them. With that line added, all 22 held again, in 160 s. Two earlier runs passed on a busy machine, one begun at a load of over 200.
After the last change to the node, `8cde01a`, all 22 held once more, in 127 s.

**Still not checked from outside,** besides the lists above: WebSocket subscriptions, `larkspur pin`, blocks near 8 MiB, two
headers for one number, a network file without a trust period, and cleaning a store that has followed for hours.

The changes to `testing/outside/` that are listed here were in turn read by someone who had not written them, and found as strict.

### A restarted joiner that heard no header for 5.1 s

Seen once, and its record is gone. In 198 more restarts of nodes with peers, the slowest first header took 0.9 s. No wait in the node that
applies to a static peer lasts five seconds. Two in the check do: after a crash it keeps the joiner's link cut until `/status` shows
stored bytes, for five seconds at most, and it gives one call of `/status` five seconds. So the check probably kept the headers away
itself, after a `/status` that hung or showed an empty store. Why that would be is not known. The length of the cut is now among its figures.

## After held roots, the bound on the disk and restarts of a network

Someone who had not written the code listed the promises again, from the README, promises.md, operating.md, store.md and
rpc.md. The 22 claims above still apply, and seven were missing. The last column is a run with `-larkspur` set to the
program of `1eaf856`, which had the defects that these promises rule out.

| claim | how it is pressed | at `1eaf856` |
|---|---|---|
| A root that a node answers at while it heals is whole on the disk | One node under `--root-source`, and one whose peers have no blocks. 12 crashes in a heal, half of them after code was withheld for longer than a checkpoint. Each is audited before the restart | 28 of 36 wrong |
| The backup of a synced node verifies, at the root claimed or a later one | One in each of those heals, and 87 while blocks are applied and files cleaned | 20 of 24 |
| A crash while rolling forward loses no block | Four crashes. A relay sees at which block the joiner goes on | 4 of 13 |
| No valid block stops a node | Sixteen pages are nearly emptied and then cleaned, and their only sibling is deleted | it aborts |
| The folder stays within its bound | Twice the bound is written, under rotating backups | 264 MiB, where 131 are allowed |
| A header with a wrong time halts nobody | Times of zero, an hour ahead and 2^64, while no root is fresh and around a handover; a block of next year | 9 of 10 |
| A halted network is restarted, in the same processes | Three nodes. Two histories, whose proof is shown again afterwards; then a halt past the trust period | it has no such command |

Two first versions could not fail, or not always. With only large codes written, every old file was all garbage and was simply
removed, so the old program kept the bound. And it passed one run of the misdated headers, which then came only while a root was fresh.

### What it found

**One misdated header could halt a network that had stood still for eight intervals.** With no fresh root to prefer, every node took
header 5005 for the head, found that it had that root, and declared it. Each then refused block 4 as passed, until the trust period ran out.
A follower recovers from this when a peer shows it a fresh header, which is all that the tests had tried; but here nobody could make one.
A complete store now stays at its root rather than heal toward a header that is not fresh and is dated ahead, or before its own.

With that fix **all 29 claims held**, on four cores of a virtual machine. None was wrong of 49,755 reads and 13,774 answers to peers,
and the aged folder had 53 MiB at most. The run took 153 s, and the check as it was before took 151 s beside it.

Seen, and left:

- A header now takes 550 ms to pass a node with a stalled disk, where it took 7: it waits half an interval for its block.
- **Peers that offer blocks and never send them can keep a node from becoming fresh,** if it has no others, though they would serve a heal.
  A later run, at a load of 550, broke two claims so: the joiner with `--roll-forward never` was not synced for 90 s. It went round every 21 s:
  it asked for blocks, said `not_served`, and then ended its heal at a root that was 15 s old. The likely cause is that a peer with a
  late request gets no other work until that times out, after 20 s. No answer was wrong. The check has not been changed for it.
  That was the cause, and it has been [mended](tenure-and-waste.md#a-late-block-is-not-work-in-hand).

**Still not checked from outside,** besides the lists above: reorganisations under a root source, a heal too large to keep its root,
a moment of read errors, a twin's files, SIGHUP, roots given up for memory, and block filters.

### Fault tests that were changed

Reviewed against `1eaf856`, up to `6c66e8c`, by someone who wrote neither version.

| test | as strict? |
|---|---|
| `a_header_from_long_ago_or_from_the_future…` | **Looser, tightened.** It allowed 300 s for 20 ms. It now allows the half interval that lark.md names. |
| `a_store_that_is_backed_up_again_and_again…` | **Its workload changed** together with a fix. It now runs both. |
| `a_half_healed_node_is_never_synced…` | **Looser, restored:** one point of a heal, where there had been all. |
| The tests of rolling forward | **Looser, restored:** nothing was left to say that `never` takes no blocks. |
| `assert_recovers` | Stricter for the root under a heal, but it looked at the newest held root only. It now demands that there is no other. |
| `a_useful_peer_that_was_lost…` | **Looser,** as the other nodes no longer claim state. A new test has them claim it, and be useless. |
| The fine for a lie | **Deleted** with the fine, though a ban can be waived. Its author has put both back. |
| The lab's probes of a syncing node that refuses | **Looser, and only partly restored.** Such a node bans a prober that asks much. Storage and nodes were asked for in one probe of 16; now each of the three kinds that name a root is in over a third. The outside check changes its address instead. On one core the lab also visits an eighth as often. |
| The other tests of the peer manager and of unasked bytes | They follow the new rules, with exact counts. Keeping every useful peer became keeping half, on purpose. |
| The simulator on the real supervisor | Yes: the same seeds, patience, convergence and checks, and more checks. A crash may cost a 64th of the trust period, as promises.md says. |
| Wrong clocks, misdated validators, two headers, forged pages, the clone's removal | Yes, or stricter. |

The reviewer changed two tests, which are for someone else to review:

- `a_fresh_header_displaces_one_with_an_impossible_time…` had its header declared by way of the defect above. The node's clock is now as wrong as the header meanwhile.
- The cost of a repair failed once, with 5.80 MB where 5.36 were allowed. The repair took 120 ms, so the planned crash came 200 ms into
  the heal, which promise 3 lets a node lose. The same limit now holds for each of the two processes, and not for their sum.

### Repeated after the last fixes, at `460b1f0`

By someone who wrote neither the node nor the check, on 12 cores of a shared machine. **No answer was wrong, but two claims failed.**

| run | at | result |
|---|---|---|
| `make outside`, with peers that offer blocks and never send them | `4d1c906` | 28 of 29. The round of 21 s is gone; the claim about rolling forward failed |
| `make outside` | `460b1f0` | 28 of 29: one status of 53,952 named a misdated head |
| `make outside`, after the fix for that | `ae22b2f` | All 29, with 235 power cuts and 84 kills; 58,203 reads |
| The four scenarios of `scripts/faults`, on its five seeds, each with and without `--roll-forward never`, half at 4 MiB | `460b1f0` | All 40 passed |
| `short/fast-link.toml` on a real disk, four seeds, both ways | `460b1f0` | All 8 passed. A fault cost at most 79 MB, under a limit of 96 MiB |
| By hand: eight one-core joins on ext4, with 53 power cuts and 11 full disks, each begun during a direct append | `4d1c906` | Each synced, and verified after one more cut |

- **A synced node named a misdated header as its head,** for under 15 ms. A submitted block can be read a moment before the engine
  takes in its header. The state and the root were right. `/status` now goes by the header that it is synced at.
- **A slow joiner can let blocks expire before it fetches them,** which was [mended only after this check](rolling-forward.md). That story alone failed for 9 joiners of 130.
  The pivot does not advance during a heal pass, and at 250 KB/s one can outlast the check's window of 12 s. Healing then does the
  blocks' work, which costs only time. Two failures are not explained by that: in each a block was skipped that peers still had.
  In one of them six blocks were also fetched again, 3.0 s after the relay had passed them on, where 2 s are allowed. They probably lay unread
  behind the joiner's rate cap: with more logging, each of 1,471 blocks went to the writer within 9 ms of being verified. The check is unchanged.
- **The lab's checker once said that a node "answered a read while it said that it is syncing",** at a load of 550. Reads and `/status` ask one
  function, but a node can reach a root and go stale between two statuses. That is the likely cause; it was not reproduced. The checker now accepts
  it if the chain's log shows that the root went stale during that visit. Someone else has reviewed the change.

Reading the direct appends, the merging of replies into one write, and the outbox found nothing against promises 1 to 3. The time to a checkpoint
counts from the end of a write, so nothing enforces the 2 s on data that queues for the writer. In three joins on one core, the longest wait was 835 ms.

**Still not checked from outside,** besides the lists above: direct appends, which neither this check's small state nor the simulator's
file system exercises; blocks that overtake another; and the bound on how much bad peers can slow a node.

| changed since `6c66e8c` | as strict? |
|---|---|
| The full disk's filler, `fast-link.toml`'s limit, the reshaper, the log line of a scrub, a duplicate test of collecting code | Yes, or stricter. |
| The store's fuzzer ignores drafts when no file is readable | It now matches what the store probes. The failure behind it was never reproduced. |
| The simulator's check of lost blocks | **Both.** No block may be lost, where a checkpoint's worth could; but those behind a missing one are exempt, as promises.md admits. |
| The simulator's I/O faults no longer overlap | **Looser.** Two together look like a bad sector. |
| Two more of the [swarm's](swarm.md) own limits: few places, and the disk's bound under large blocks | **Looser,** by their author's account, after seeds failed. Not examined further. |
| The lab does not count the lag that a joiner arrives with, and on one core acts an eighth as often | **Looser,** but no promise's rule has changed. |

## After the fast writer and the second attack

Someone who wrote neither the node nor the check listed the promises again, from the README, promises.md, store.md, bound.md, operating.md and rpc.md.
The 29 claims above still apply. These promises had no check from outside, and now do:

| promise | how it is pressed |
|---|---|
| A subscription gets only the chain's heads | Every node that has clients has a WebSocket subscriber too. |
| A pinned backup answers at its own root, and at no other | 200 proofs, and an attempt with the root before. |
| Reads are refused while two headers for one number are fresh | Three nodes, of which one is shown the second header. They must then go on. |
| Peers that hold back the ends of their replies do not stop a node | Two relays of six. Only the end of the join is demanded, not its time. |
| A power cut during a direct append loses nothing that was claimed | A state of 110 MB. Eight cuts, each when the joiner is seen to have a file open with `O_DIRECT`. One of its three peers lies. |
| No valid block stops a node, at the protocol's limits either | The deepest trees, the largest code, the most codes, blocks of nearly 8 MiB, and no account at all. Four blocks are applied in pieces, with a power cut during or just after each. |

The first four are new claims, which makes 33. Only the first has been seen to fail, by a forged event. The check now takes about five minutes and 3 GB.

**Still not checked from outside:** discovery and who is kept as a peer; how much bad peers can slow a node; reorganisations under a root source; a heal too large to keep its root;
a moment of read errors; a twin's files; SIGHUP; block filters; a network file without a trust period; and all of interop.md.

### The runs

On 24 cores of a shared machine, at a load of 50 to 130. Each run draws new random faults.

| at | calls recorded | faults | result |
|---|--:|--:|---|
| `461cd64` | 253,177 | 618 | All 29 claims held. |
| `5538146` | 373,632 | 677 | 31 of 33. Both failures were the check's own, as below. |
| with those two mended | 302,318 | 661 | 32 of 33. The new block of 131,072 codes changed no account, so two blocks had one root, and the judge took it for expired a block early. That block now changes one. |
| `ca179bd` | | | No verdict. Other work filled the machine's own disk, and the record could not be written. |
| **`d9a7d37`, after the last fixes** | 314,302 | 622 | **All 33 held,** with 242 power cuts, 85 kills and 196 altered messages. The oldest data lost in a crash was 822 ms old. |

No read, root or answer to a peer was wrong in any that was judged.

- **A write seemed to have waited 3.0 s to be durable.** The check infers that from `stored_bytes`, which had been 1,223,773 for that long and was 1,219,747 after the power cut.
  But blocks that roll a download forward can shrink the store, and a range that follows at once hides that from `/status`. The record cannot prove that this happened. So a build that logs each write was
  put through 128 such power cuts: 56 durable writes shrank the store, six of those were hidden within 50 ms, and none of 2,251 writes waited over 1.1 s. Now, if the figure on disk was never seen, the check allows for what the blocks just
  delivered removed from the state. Otherwise it is unchanged.
- **A file was never cleaned,** so the story of the deleted sibling could not begin. It had relied on a rule for nearly empty files, which has been deleted, and which nothing promised. The story now makes enough garbage for
  routine cleaning. The program of `1eaf856` still aborts on it.

### Fault tests that were changed

Reviewed against `bd1c435`, by someone who wrote neither version. Renamings and additions are left out.

| test | as strict? |
|---|---|
| `joiners_get_in_and_stay_although_idle_sybils…` | **Looser, restored,** together with the rule that it tests. Its joiners had been allowed to wait for a rotation. |
| The simulator's bound on the disk | **Both.** It lost its factor of two, but every seed gained an allowance for the index. It is now capped at the old factor. For blocks that change little it was taken back, until a new seed showed that pages of 4 kB need part of it. **That part stays looser:** the index beyond half of the slack. |
| The same, for a write that is larger than the slack | **Looser, tightened.** store.md names that exception. But any large file was excused, and now only one of the log is. |
| The simulator's check of lost blocks | **Both.** Blocks behind a missing one and true blocks from bad peers now count. Those that were never verified, or that damage, a misdated header or a second header for their number took, no longer do. No stop caused those losses, but a stop in the same run can now hide behind them. |
| The simulator's backups | **Looser,** in one case: a node on a full disk, with its mark lost, cannot be backed up. The command fails, and operating.md now says so. |
| The simulator's I/O faults and few places; the store's fuzzer on unreadable files; the lab's lag, and its pace on one core | Stricter. The earlier loosenings are taken back. |
| `the_last_sibling_of_a_branch…` | Stricter. By its author's account the old one had come to pass without the fix. |
| The peer manager's inbound slots; `peers_that_do_not_read…` | Yes. A joiner admits fewer, so the second needs more slots for the same twenty peers. |
| The tests of small tasks going to three peers, of their budget, and of the allowance for late answers | Gone with [what they tested](fewer-mechanisms.md#deleted). |
| `a_file_of_a_twin_that_differs_only_in_its_code…` | Yes. It stages one case, and demands the reason too. |
| The lab, on several machines, measures folders once a second and not four times | **Looser** there for a short peak. On one machine it is unchanged. |
| The verifier's oracle | Stricter: it also checks which leaves lie under each subtree. |

A second reader, who had written none of them either, went over the changes since `461cd64`, those to this check included.

| test | as strict? |
|---|---|
| `a_crowd_stays_neither…`, in discovery | **Looser, restored.** Its joiners had been given 30 s in place of 20. With 20 it passed 40 times of 40. |
| The simulator's bound on memory | **Looser, tightened.** It had wrongly left heals out, and then allowed for one at all times. Now it does so only during a heal. |
| The simulator's excuse for blocks that went with the mark | **Looser, tightened.** The end of the log must now have been lost too. |
| This check's 2 s, after a power cut | **Slightly looser.** It misses a loss that is smaller than what recent blocks removed: at most 25 kB in twelve crashes, where a write has 420 kB. |
| This check's story of the deleted sibling | Yes. But such blocks no longer reach that defect, so the store's own test is what guards against it. |

## Every promise by name

At `6811c89` this check passed 33 of 33, while a stricter one found 26 of [the 66 promises](../testing/outside/PROMISES.md) broken. A good peer had always
been near to heal a loss before a client saw it, and the judge excused too much. Someone who wrote none of the fixes closed each gap.

| it used to excuse | now | failed at `6811c89` |
|---|---|---|
| A read at `latest` from any fresh root | Each node has a floor: the furthest block that it has confirmed or answered at. No read, `synced`, `backup`, `block` or `network restart` may be from before it. Damage does not lower it; only a change of chain does, or destroying the data on purpose. | `forward`, `commands` |
| Every refusal, and any reason | A root that the node says it holds, just before and just after, must be given to clients and peers. Each `reason_code` is held against the faults in force. No honest peer may be counted as a liar. | `reason`. `willing` and `honest` fail only on a forged event |
| The order, repeats and gaps of heads | All three are judged, for filters too. | `in order`, `no gaps` |
| One chain, and all nodes at one block | The record says from when on a node may, and must, follow which chain. Network files are wrong, rehearsed, restarted and put back, each by a reload, by a restart, and by a reload and a crash. A root source changes branch under silent peers, a crash, and a stalled and a full disk. | `branch`, `revived`, `kept` |
| Counting only leaves, from current peers | Code, trie nodes, diffs and blocks count too. A crashed joiner hears first from a peer that is behind. | `rolled` |
| A confirmed block that stays on its node | It must reach a peer after a restart, and so must the proof of an equivocation. In `swarm`, blocks go to any node, all are harmed, and they know only a bootnode. | `spreads`, `twice` |
| Logs on another disk, and no command during a start | A log on a stalled disk; a start, and the end of a full disk, during an `export`. | `unblocked` |

Twelve trials are each made with no peer, and with only one that lags: a wrong root, two kinds of wrong date, a full disk, half a heal, five kinds of damage, and two kinds
of block in pieces with a wrong root, a disk that fills and a crash. At `6811c89` they broke `refused`, `confirmed`, `forward` and `commands`.

What the judge still allows:

- A node has a second to act on a head of another branch, or on a new file once it has closed its connections, and ten to notice that a fault has ended.
- The reasons that name work under way, `not_served` and `unknown_validators` are always taken to be true. So is `disk_stalled` during blocks of 100 MB, or just after the machine itself was late.
- Refusals are not judged during a reload or a full disk, nor on a node whose disk has been damaged. Lies are not judged on a node that has met a liar.

`make outside OUTSIDE="-only swarm"` plays some stories only. A claim that a known issue breaks is listed in `claims.go`: it runs and is reported, and fails the check only with `-strict`.

### What it found in the fixes

- A node that restarted with the newest block could wait for ever for a header from its only peer, which was behind and so sent none. Neither went on until the next block.
  `spreading` showed it in three runs of six, and in none of 30 after the fix.
- A node said `disk_stalled` for a moment while it saved the proof of an equivocation. That is fixed.
- Once, a heal beside one liar and two peers that offer blocks and never send them took 37 s. A new peer that sat on its first request for blocks counted as busy for that long. That is fixed.
- [A lost file can cost more than it had](bugs/damage/lost-file-costs-more.md), as it could before. That was mended later.

On five cores, all 45 claims held at `3ed9224` and `71038a3`, and 44 at `64bdcc8`, where that file failed one. All held at `d2a4a46`, where that known issue did not show. A run takes five to six minutes, and had at most 2.3 GB on disk.

### By hand

A second harness, which is not kept, gives each node its own network namespace and default flags, and strikes at random for three minutes: power cuts, kills, pauses, cut-offs, reloads,
and full, stalled, failing, old and empty disks. It also has heals that are too large to keep a root, a source that reorganises at random, and a join of one giant from 50 peers that all fail in turn.

### A second reader on the new judge

Someone who wrote neither version compared this check with that of `6811c89`. All 33 claims, their limits and their stories are still there.

| what changed | as strict? |
|---|---|
| `null` as the answer to a read at a named block | **Looser, restored.** It could pass for a balance, a slot or a proof. Now only a block may be `null`. |
| The power cuts after blocks that are handed in during a heal | **Looser, restored.** Three commands had come between each confirmation and its cut, which gave a late sync time to end. They now follow the cut. |
| A subscription's head without a state root | **Looser, restored.** It was judged only by its hash, like a filter's. |
| The forged events that test the judge | **Slightly looser.** One of each node's first ten must be noticed, where the very first had to be. They now press 13 claims, not six. |
| `no_fresh_root` at a stored header, or during a reload | No looser than before, when any reason passed. It was too kind: `head` means a header that was heard of, and the status named one that was not. The node no longer does, and the run below never needed this allowance, so it can probably go. |
| -32002 between two `synced` statuses, if the head or the root moved | No looser than before, when every -32002 passed. It is fair, as a node can rightly be `syncing` for a moment. But it is wide: a needless refusal just as a block arrives is not seen. |
| The known issue of the lost file | It excuses only the bytes fetched after the loss of the oldest file, though by any amount. Wrong answers, a wrong stored size, a failed audit or a node that stays behind still fail the check. A pass does not. |

With the three restored, `network`, `wrong-root`, `old-disk`, `spreading` and the nine stories of network files were run once, and every claim that they test held.

On a stalled disk, all headers but the first now take about 550 ms to be passed on, where the target is 100 ms. That figure is only reported. It is the same under the old check,
and for the program of `6811c89`. The disk is not the cause. The check sends a header without its block, and that [waits half a root interval](../docs/design/lark.md#headers) on a healthy disk too.
With its block it goes on at once, stalled disk or not: `a_header_goes_on_at_once_with_its_block…` in `traps/waste.rs`.

## Loosened tests, restored

| check | now |
|---|---|
| The simulator's bound on the disk | Restored, with no allowance. A rare seed fails it for the exceptions that store.md names. |
| Its lost blocks | One interval and 100 ms, where it was two, and over any number of stops. A misdated header excuses nothing, a second header only the loser's block, and damage only a loss that a repair reports or cannot see. |
| Its three roots | Restored under a root source. Without blocks seeds 0 to 399 passed, but at 1061 and 1338 a node never stayed that near for three roots. That has since been [fixed](bugs/following/lag-without-blocks.md), and the rule holds there too. |
| Its follower that keeps up | Only a block that takes a whole interval to send disturbs it, where a quarter did. With few slots it must find good peers too. A fault still suspends the rule. |
| Its node that goes back | Judged while it runs too. Seed 47438 was no false alarm: the node went from a misdated header 3 to header 2, which the check saw only if the store failed at that moment. |
| The lab's read between two `syncing` statuses | Accepted only at a root that was reached during the visit, and was fresh when that very call was sent. The old rule cannot come back, as a node can rightly be synced for a moment. |
| The lab's probes of a syncing node | Restored, from 16 addresses. |
| The lab's `unbroken_from` | A process cannot take back a root that it has said it holds. |
| The lab's measuring of folders; the short siege's sybils | Restored. |
| `a_useful_peer_that_was_lost…` | Restored. It failed, and that [has been fixed](bugs/connections/lost-peer-waits-for-a-swap.md). |
| The lab's 0.5 to 4 s for replies in flight | Restored: a second at most, and less if its sender was asked again. A reply that takes longer counts against the node. The eight short scenarios that were run with it pass. |
| The block that aborted a node; the laggard | Restored [later](#the-last-partial-checks). A fuzzer whose pages only changed size at each opening did not find that block in 92 seeds. |

The lonely seeds were tried against four planted bugs. Pieces that are not on trial, a commit that is not synced, and a success for a block whose root
was not checked were each found within 500 seeds. A floor of zero was not found in 20 s.

Of the failures that were never explained, the store's fuzzer with no readable file has the marks of a defect that was mended later: bad sectors under all
of a small store's files were taken for a dead device. The fuzzer's exception was for exactly those stores, and went with the fix (`a3c57a2`), which has a test of its own.
All eight of its stories held at `64bdcc8`. An earlier run of one was spoiled by the harness, whose validator dropped each confirmation that took over 300 ms.

## The rows that nothing guarded

Someone who wrote none of the node gave each of [the 66 promises](../testing/outside/PROMISES.md) a claim. That makes 55 claims, and adds about two minutes.
Each new check was also made to fail, by the last column.

| story or claim | what it demands | it failed with |
|---|---|---|
| `gang-follower`, `gang-surrounded` | Five peers of six hear of each block first, and sit on it, refuse it, hide it or alter it. The follower has it within three roots. One with four slots finds its one honest peer among nine. | a link of 1 kB/s |
| `gang-joiner` | 16 bad peers of 48 waste no more than their allowances, and cost a quarter and two dozen deadlines at most, beside a joiner without them. | the gang as static peers, which have no allowance: 5.2 MB for 1.3 |
| `fifty` | At least ten peers of fifty share a giant. A join goes on after all have refused, been silent and lied. | five slots |
| `sybils` | 100 keys on two addresses get at most seven times a newcomer's bytes, and keep no joiner out. | the newcomer at their address |
| `clients` | One address passes each limit of rpc.md. Another gets every answer, and keeps its filter. | both at one address |
| `large-heal` | A heal of 72 MB, cut short: the node says `syncing` or its root is whole, and it then finishes. | a server that lacked the blocks |
| `absence` | After three windows away it fetches at most 15 kB for each block. | a wipe at each start |
| `tools`, `old-disk` | `init`, `backup`, `export` and `network current --to` when they fail or are killed; no command writes to the folder; a folder of another network or format. | a script that writes a file |
| `habits` | Odd settings, a root source for a while, a log of requests on a bad disk, no file descriptors, a lost network file, a moved folder, a copy made while it ran. | a pause that nobody asked for |
| `as given` | All of a source's block, with fields of no known fork. No read of state reaches the source. | a field left out |
| `passes on` | Each header that a peer hears is signed. Each block, handover and code is the chain's, and the one that was asked for. | forged events |
| `memory`, `bounded` | Every process is weighed before it ends, against `--memory` itself. The folder is also measured during large blocks and heals. | `652b751`, which had 448 MiB of 256 |

One defect came of it: a refusal of a packed range in the form that lark.md gives, with every string empty, was taken for a lie.

### What had been looser

| check | now |
|---|---|
| The forged events that test the judge | Each of the first ten must be noticed, for 15 claims. They are made in the record of a node to which nothing is done, where none can be harmless. |
| `no_fresh_root` at a stored header, during a reload, or on a node that has ever known two chains | Gone. It is allowed while the node may follow two chains, and for a second after `starting`, like any head that has just been heard of. |
| A loss smaller than what recent blocks removed | `exact` cuts the power up to 16 times on a chain whose blocks remove nothing, so nothing is allowed for. The older story keeps its allowance. |
| The cost of a repair, for each process | `repair-once` has the crash come a checkpoint after the last answer, and holds the sum against the same limit. The older story still crashes at once. |
| Twice `--memory` | Once. |

### The failures that were never explained

- **A restarted joiner that heard no header for 5.1 s.** The judge now fails a `/status` that takes 5 s, and one that calls a store empty which had something durable. The program of `6811c89` does
  that just after a start, and today's does not. In 1,001 restarts of three joiners no status hung or showed an empty store, but 31 waited 3 to 5.6 s for a header. In a second run, the two waits of over a second
  were in the server's handshake with the relay, in whole seconds, which is how it holds a banned address. An address that greets a node several times a second overdraws its allowance. After 5 s the relay gives up and is dialled again,
  which would make 5.1 s. Nothing is lost or wrong meanwhile. The first record is gone, so this is the likely cause and no more.
- **Blocks that were fetched again 3.0 s after they were sent.** It came back once in 120 crashes, and the check was at fault. Those blocks lay in the joiner's socket behind a range of 845 kB, under a cap of 250 kB/s,
  until half a second before the crash. The promise counts from verification. A ping now follows each answer with blocks, and a block is dated from the pong. In 123 more crashes blocks lay unread for up to 2.2 s, and the oldest that was lost
  had been read 572 ms before. The program of `6811c89` still fails this check beside a laggard. No joiner skipped a block in those 243 crashes.
- **A read that was answered while the node said `syncing`.** The claim `one voice` fails any answer between two statuses that say `syncing` with the same root, head and reason. `flicker` hands in 100 blocks that each go stale within 100 ms, while
  a client asks for the status and a read in turn. No answer was out of place, and planted ones are found.
- **A write that seemed to wait 3.0 s.** `exact` would show that, and does with `--checkpoint-interval 8s`. With the default, the oldest data lost in its power cuts was under a second old.

### The runs

All 55 claims held at `3787f2a` and at `500a9b8`, with no known issue excused. So did all nine stories of the second harness at `3787f2a`. A run takes seven to eight minutes on five cores.

One run in between failed by the check's own fault. Peers had come to exchange records over their connection, so a follower learnt its server's address and went round its relays. A relay now drops that message.

Two more stories were run once, and are not kept. Twelve followers met crashes, rot, restores, full and stalled disks, changed settings and a lack of file descriptors in random order, and six nodes without peers
met most of those while blocks were handed in. No claim was broken.

## The last partial checks

Someone who wrote none of the node closed the five rows that were checked only in part. That makes 57 claims.

| story | what it demands | it failed with |
|---|---|---|
| `window` | Peers keep 128 roots. Two joiners, with blocks and without, store more at a later pivot in each of three such windows, blame nobody, and finish. | not tried |
| `giant` | Fifty peers of 50 kB/s deliver one tree of 13 MB in a tenth of the time that one would take. A heal of a tenth of its slots writes at most twice its size. | a cap of 300 kB/s: 48 s for 26. The heal's limit was not seen to fail |
| `share-messages` | Of 100 unfinished messages, an idle node keeps those that fit in a quarter of `--memory`. Under that flood and two others, it grows by at most twice the quarter, since the allocator keeps what was freed. It grew by 42 to 103 MiB, where the quarter is 64. | twice the memory |
| `share-roots` | A node whose roots would take twice their share peaks at most a third of `--memory` above one that holds two roots. | four times the memory: 165 MiB for 85 |
| `share-processor` | Two addresses that open connections as fast as they can get a quarter of a core, by the kernel's count, and newcomers are served. | no budget: 16.5 s for 6.2 |
| `shape-thinned`, `shape-combed` | The limit on the folder, under a block that clears a twelfth of every page of 410 MB, and with 1,400 trees whose keys share long prefixes. | `f90de9f`: 747 MiB for 713, and 1.17 times the limit |
| `shape-codes` | The same with 1.2 million codes of four bytes. In these three the node may have `--memory`, and the 60 bytes for each page and code that operating.md names. | `f90de9f`: 355 MiB of memory for 324 |

### Checks that no longer reached their defect

Each defect was planted again in today's code.

| defect | why it was missed | now |
|---|---|---|
| A valid block aborts the node, from outside | It needs a branch that is too small, and only cleaning makes one, by folding in the deltas that kept it large enough. Deleting leaves no delta any more. | `ageing` also has ten trees of rising sizes whose pages get a delta each. The planted node aborts, and passes the story as it was. |
| The same, in the fuzzer | That window is narrow, and all siblings of the branch must then go in one block. | A fourth kind of seed changes the size of pages at each opening, and prunes trees to one prefix. Seed 1 fails. The other three kinds pass their 60. |
| A follower keeps its fastest peers, in the sweep | Its laggards dialled the node, and lagged from the start. And a node that has kept only laggards now looks for others after two roots, which the bound on lag allows. | The courted seeds, in which it must keep an honest peer. The planted node fails 23 of 40, and the real one passed 400. The kept strategy `laggard.toml` does not show it. |
| Blocks in pieces, in `pieces-rewritten` and `extremes` | Their blocks added a slot to each page, which has since come to cost only a delta. The story looked for the word "pieces" anywhere in the log, and found it at earlier blocks. | The blocks also delete from each page, and the log must name that very block. |

### A second reader on the last changes

| what changed | as strict? |
|---|---|
| The judge's own test | Stricter than at `6811c89`: ten forgeries for each of 15 claims, where it was one for each of six. |
| `rolled` dates a block from the pong that follows it | As strict as the promise, which counts from verification. It no longer counts the time in the joiner's socket. The node answers each ping, in order, so no block takes a later one's date. The program of `6811c89` fails it beside a laggard, with 3.9 s. |
| A second for replies in flight (`6a8e9a0`) | Stricter than the 4 s that it replaces, and never more than the first rule's second. |
| The simulator's wrong headers, by hash (`9f8cf27`) | Stricter: any root used to pass. Its operator now replaces the network file after two handovers, which is what promises.md asks for, and after nothing else that the validators signed. |
| What a node may halt on, the fuzzer's tip, and geth's refused read (`112584a`) | Stricter. Each only adds a condition. |

## Repeated at `f1696a1c`

By someone who wrote none of the node. All 57 claims held, and so did all 16 stories of the second harness.

Of the 108 cases that first showed the bugs of `6811c89`, 99 did not show theirs. Seven rely on a step that a fix now refuses or makes needless, and [one](bugs/room/small-codes.md) ran out of time.
Those eight were changed as their entries say. Each then passes, and still fails on the old code. The last could not be staged on a busy machine, and held when it was run as one of the 16.

These stories were new, and are not kept. Each ran for about two minutes, but for the last.

| story | result |
|---|---|
| Four nodes lose power together, some of them one to six blocks behind, and must reach the last confirmed block with no new one. Also with handovers, and with rot in the blocks that they keep | held |
| Five nodes take each other's `network current`, or the first file again, at any moment, with a handover every third block: by SIGHUP, after a crash, or on an empty disk | held |
| Nodes of `f90de9f` are killed, also in a heal, and come back as this program beside some that stay old. Also with large heals | held |
| A lone node with little room is handed blocks that take pieces, some with a wrong root, and loses power | held |
| `pin --root-source` under load, while its source fails in four ways | [broken](bugs/ethereum/source-changes-during-a-call.md), and fixed |

## Repeated at `d0a5a73a`

All 16 stories of the second harness held, and so did the first four above. Three of the 16 ran as changed copies:

- `misdated-block` and `ancestor` rely on steps that a fix now refuses. The copy of `ancestor` no longer makes its backup, export and power cut.
- `large-heals` held once as it is, and broke once on crowded cores. Its copy counts a confirmation over 300 ms, and a second reader judged that as strict.

Of the 108 first cases, 100 did not show their bugs and six could not run. Two were reported as showing: `misdated-block`, by its driver's fault, and [the small codes](bugs/room/small-codes.md), by its limit of time.
The changed copies of these eight pass, and still fail on `6811c89`.

## Repeated at `a4639336`

By someone who wrote none of the node. 14 of the 16 stories held; `misdated-block` and `ancestor` rely on refused steps, and their changed copies were not run again. One of the 14 could not be staged on crowded cores, and held on quiet ones.
Of the 108 first cases the same eight gave no clean result, for the same reasons. The other 100 did not show their bugs.

312 new runs pressed [two stale headers of one number](bugs/blocks/stale-loser-of-the-same-root.md), with cuts, pauses and kills. None of 153,261 answers was wrong, and every node was synced on the winner's chain within 4 s.
The record of `large-heals` showed one bug that its judge does not look for: [a backup of a dead disk](bugs/operating/backup-of-a-dead-disk.md), which `fef8ead9` fixes.

`aged.toml` passed, with 343,386 reads. `scripts/faults` passed all 40 runs with rolling forward and all 40 without, and each of the nine fuzzers ran for five minutes and found nothing.

At `fef8ead9` the six stories that make backups under faults held again, with 861 backups, and so did the 18 cases about damage and commands. An attack with real bad sectors found one thing that both versions do:
the kernel can fail the neighbours of a bad sector too, and a backup that copies then ends with an error. That [has since been fixed](bugs/damage/neighbours-of-a-bad-sector.md).

## Repeated at `fef8ead9`, and at `4e8086bf`

Someone who wrote none of the node ran the stories on new seeds, and found one broken promise: [the reason for a source that is behind](bugs/ethereum/source-behind-after-a-start.md).

At `4e8086bf` that check ran again with all 108 first cases, and a second reader judged its record. Of 129 runs 122 held, with 188,813 reads and 114,465 claims to be synced.
The other seven rely on a step that no longer happens: a large block that once filled the disk is taken, a file or a block from the future is refused, and no node goes back to an ancestor.
Their changed copies pass, and show the bugs on `6811c89`. The case of the small codes now passes as it is.

`make outside` found one false reason there, which the first fix had brought. `ee8c2af2` fixes that, and changes nothing else. At that commit the 21 runs with a root source or go-ethereum ended as before,
and each of the nine fuzzers ran for five minutes and found nothing. `aged.toml` passed at `b124c7d8`, with 340,955 reads. `scripts/faults` passed all 40 runs in each mode at `4e8086bf`.

Close reading of the newest fixes, with a test for each guess, found more than a dozen bugs that no sweep had. Most were about two headers of one number, or a confirmed block that damage had cost.
Several of those fixes had a gap or a fault of their own, which the next reader found. So more may be left there.

## Pieces, chunks and old blocks

The check's peers spoke only lark/1, so none of its relays had carried a piece or a chunk. Someone who wrote none of the node added lark/2 from the documents: taps between
nodes, a client that asks by hash, seven claims, and rows P81 to P99. The older stories are as they were, and their nodes keep only a window of blocks, so that their absences still end in heals.

| found at `77f4281d` | cause | outcome |
|---|---|---|
| A paused joiner called three honest peers liars, and four nodes did so to one in a crowd that was being upgraded. | A refusal of chunks had the block's number, and the asker took only zero for one. | Fixed in `14189ca1`. |
| A joiner with eight slots began with 63 dials, where the document said 16. | The burst is at least 64. | The document now says so, and the check goes by that. |
| `no-room-confirmed` lost its root. | Its node was handed the block that it had joined at, which is no longer confirmed. | The story was wrong. The node now confirms the next block, and must keep that. |

**Wrong guesses.** The refusal's number was first taken for a slip in the document, and the check let it pass. Only the pause showed what it cost. The first strict check then missed it too, since no chunks at all were "the right chunks".
`orphans` first killed its server 2 s after the last key, by when every joiner could have finished. It now cuts the server's leaves and nodes off at that key.

**The new checks can fail.** `backlog` fails at `9ae6cbf3`, which served no old blocks. `chunks` and `honest` failed as above. Forged events test the judge of `pieces` and `chunks` in every run. `joining`, `crowd` and `busy` have not been seen to fail.

**Repeated at `15456f42`.** 65 of 66 claims held, with 373,806 reads and 15,729 requests for pieces, and so did both upgrades. `memory` broke once: the node `shape-codes` peaked at 325 MiB, where 324 are allowed.
No node had more than 321 at `77f4281d`. The cause has not been found.

**Time.** The new stories took 47 s alone, and the shapes 72 s. Side by side, as they are now, they took 148 s. Reading and judging the record took 102 s on one core, and 40 s on all.
Each is one run on 32 cores under a load of 120 to 800, so what either change saves on a quiet machine is not known.

## Indexers and restarts

Someone who wrote none of the node added rows P100 to P113 and five claims. Every node under load now also has an indexer. Its ranges and changes are recorded as reads, so the rules for
freshness, branches and refusals apply to them as they stand. The check keeps no copy of the state. It shows that each step is exact and begins where the last ended, which comes to the same, and names the step that was wrong.
An answer of over 1,000 bytes is recorded by its hash.

**One client could cost all others their subscriptions.** The first subscriber to want a page of changes claimed that work, and then waited for a turn of its own client.
One address held 300 subscriptions and kept 400 connections asking for large changes, on two cores. A subscriber at another address then got a block's changes after 6.2 s and 7.9 s, and in a third run was closed after 30 s.
Work is now claimed only with a turn in hand, and the same three runs gave 48, 81 and 73 ms. Logs had the same flaw. With only 30 subscriptions the first try had shown nothing.

**Going back broke two older promises.** `going-back` is `branches` with headers that name access lists.

- A node that had healed from block 18 to 21 lost only 21, went back to 18, and answered there (P26, P39). It took its newest held root on the new branch for the common ancestor. It now follows parent hashes back, and heals if one is not held.
- Filters and subscriptions got the ancestor as a head for a second time (P28). They now get nothing until the new branch's first block.

The judge was wrong there too. In the second for which a node may follow either branch, it took the true ancestor for a step back on the old one. `hasGoneBackTo` judges it on the new one, in that story alone. The first bug above was found with that rule in place.

**Tried once, and found sound.**

- 29 bad or huge values in each parameter of twelve methods: 928 calls, each with an answer or a short error, none of them -32603.
- Floods of batches of 1,000 ranges or changes, and of 12 MB batches that wait for a block: at most 88 MiB of 256.
- 10,000 subscribers, half of them to changes: all got both blocks, one of 1,500 slots, in 95 MiB.
- A call that is refused as `syncing` is run again at once if the node has become readable. That looked like a loop of 2 s. But a node is readable only while its store is open, under one lock, so each round needs the node to change its state twice.

**The new checks can fail.** One build had five planted bugs: accounts cached without their root, some accounts' slots left out of changes, a `from` that did not move, no logs for skipped blocks, and no wait for a block.
`read`, `forward`, `branch`, `changes`, `unbroken`, `logs` and `arriving` broke. `old roots` has not been seen to fail.

**Time.** `branches` and `swarm` mostly wait, and made their act last 91 s. They now play beside `network`, which is longer.

## The rows that only other tests guarded

Someone who wrote none of the node gave a story to each row that the check could reach, and added P114 to P118. `lists` and `bad-fellows` play beside longer stories. The others need `-long` or `-older`.
They ran on five cores, under a load of 200 to 700.

| story | result at `35f5056a` |
|---|---|
| `lists`: real access lists over eth/71 and snap/2, with no state to be had, through crashes and reorganisations | held |
| `bad-fellows`, `riot`, `riot-healing`, `heavy`, `slowed`, `pools`, `subscribers`, two more of `no-room` and five of `upgrade` | held |
| `one-copy` | held: the server sent 1.45 copies to six joiners |
| `one-block` | 1.01 copies. But with the check itself starved, one unsigned block of 800 kB took 49 s, and was stale when it came |
| `orphans`, which CI plays | **broken** in six runs of eight. One joiner alone had part of a tree, and refused it to the others for ever |

On a quiet machine a crowd's move takes a moment, so `orphans` had passed there. On a busy one the server nearly always dies during a move.

**Wrong guesses.** The 49 s were put down to the rests that askers of an unsigned block take at a crowded peer. A delay of 200 ms on a fifth of the replies gave 3.0 to 6.3 s for such blocks, and 2.0 to 2.7 s for signed ones. So that is at most part of the cause.
`lists` first stalled twice by its own fault: it dropped a request, which the node then rightly awaited for 20 s.

**The check's own mistakes.** A run in which indexers asked thirteen times as often found no answer that the judge misjudges. One hazard was found: the shapes' tries shared a process and an act with the taps of `chunks`,
and a block was stale before it had passed them. Large states now come last, in one act, and the crowds play beside `window`. The judge also copied the whole record once for each claim, and no longer does.
Runs of `orphans` side by side found a real one: `chain.head` read the chain twice, and a block that came between the two reads ended the check with a panic. Go's race detector, over 18 kinds of story, found only a flag that is set to the value it has.

**Two bugs under a root source.** Each now has a step in `lists` that fails without its fix.

- `lists-random` sent a subscriber an old block as a new head (P28), in four runs of six. After a heal and a restart, a held root cannot be linked to the head. A reorganisation then brought the headers between, and the subscriber's cursor did not know that root. A cursor now knows all older roots.
- `going-back` once refused a read of a fresh root (P41). Reads wait while a head is being linked, but not while the source is in trouble, and its last failure was forgotten only after the link. It is now forgotten before.

**A ring that broke.** In `upgrade-chunks` two nodes were killed while they sent a block to the neighbour that they had dialled. Both neighbours, of 0.1.0, took them again only after 79 s, by when the standing chain was stale.
That fits [the charge for an unfinished message](bugs/connections/unfinished-messages.md), which both releases make. The story asked for more than is promised. Each node now dials both neighbours, and all that it demands is as it was.

## Repeated at `252deb81`

With `-long` and `-older`, on 14 cores under a load of about 200. 71 of 72 claims held, and each of the ten fuzzers ran for five minutes and found nothing.

`reason` failed for seven statuses of `going-back`, within half a second. The check took over 5 s to serve a new branch, and its slow source 8 s more to link it. The node's head, on the old branch, grew stale meanwhile, and it said `no_fresh_root` with that head's true age.
The judge looked the head up by its number on the new branch, where that block was fresh. So the judge took the wrong block, but the better reason would have named the slow source. [The node now names it](bugs/ethereum/slow-link-called-no-fresh-root.md). The judge now also looks the head up on the branch of the node's own root, except while the source is slow, so that this case still fails.

Ten minutes of `aged.toml` broke no promise in 29,371 reads, and its three joiners' disks were whole. The run does not count: its chain made only 2,440 of the 5,851 roots that were due.

## The ring dials one way again

Dialling both neighbours made `upgrade-chunks` easier after it had failed, so that is undone. The story can fail when a node is killed in the middle of a reply, for as long as [that wait](../docs/known-issues.md#nodes-that-stay-behind) stands.

## A replay with no peer

`upgrade-healing` had a node whose only peer was down confirm the 25 blocks that it had missed. That is [now refused](bugs/blocks/confirmed-before-hearing.md), and the story hung at the first.
It now demands that each is applied, is not confirmed, and is answered with the next number.

That story and `no-room-followed` go on by a crash and `--go-on-from`, so the process that had replayed the blocks never had to confirm one.
In `upgrade-heard` and `no-room-heard` the peer comes back after the refusal, without the new block, and that same process must confirm it.

## The ring is always played

`upgrade-chunks` had been put behind `-long`, since a released node's wait of 90 s made it fail at times. That left blocks in chunks between the versions unchecked in CI.
To excuse every failure of the story would have hidden as much, and the wait cannot be sat out: the standing chain is stale after 32 s.

So when a block has not reached everyone within an interval, the check looks for gaps: a node that was killed or lost power in the last 95 s and has no connection to the released node that it dials.
If there are two or more, it records the known issue and submits the block once on the far side of each. Every node must still be synced at that block. One gap excuses nothing.
A review noted that this also excused a caller that never dials again, so the ring must be closed at the end.
At first a clean stop was excused too. It no longer is: two plain runs passed so, one with each release, and two of a copy that only stops nodes cleanly.
The excuse for crashes has to stay. The wait is the released node's own, and a caller that is killed can do nothing about it.

Six plain runs, three with each release, at a load of 100 to 250, passed and met no such gaps. A copy that killed two callers in the middle of their replies recorded the issue 16 times with 0.1.0 and 5 times with 0.2.0, and all else held.

## Two statuses that overlapped

At `82c1daaa`, `kept` failed in 1 of 193,822 checks (`-seed 1799506643034797069`, story `old-disk`). A new node ended its join while two requests for `/status` were open, both sent in one millisecond and answered in another.
The one with `stored_bytes` 0 was recorded second, and the judge took it for a store that had been emptied. There was no restart between them, and after the next kill the node had all its bytes.
The judge now holds an answer only against requests that were sent after it came.

That status also had `number` 1 beside `stored_bytes` 0, since those are read at different moments. That was not changed.
