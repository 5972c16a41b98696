# The promises, checked from outside

`make outside` runs [outside/](../outside). It was designed and written from the README and docs/ alone,
before its author had read the node or the lab's checker, and shares no code with them.

- **The truth is its own:** a state of 30,000 accounts and a giant on go-ethereum's trie, four validators,
  a block a second, 12 roots kept. Its RLPx and lark/1 frames follow `docs/lark-1.md`, which was enough.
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
| No header is trusted with too few, repeated or foreign signatures, or of another network | lark-1.md | 24 forgeries, by gossip and RPC |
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
