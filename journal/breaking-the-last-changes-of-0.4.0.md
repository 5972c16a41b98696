# Trying to break the last changes of 0.4.0

**Status: stands.** No loss and no wrong answer was found. One promise was missed: the heal after a wrong replay can pass the least `--memory`. The verdicts are model-labelled.

A reader who wrote none of the code read the changes to the product from `9e071e1e` to `4bdff140`, and then ran real nodes. The machine was loaded, so no time here is a benchmark.

## Wrong replays on real nodes

[The trial](a-replay-on-trial.md) had met wrong blocks only in the store and in the engine, since no honest peer serves one. So a scripted peer was added to a copy of the outside check. That script is not in the repository.

The peer serves a signed chain in which one block has another body, under the true roots and with signed children. It passes requests for state on to a real node that has those roots, but only after the wrong replay has been looked at.
The node under test has its own ext4 volume, and its files are dropped from the page cache all the time, so that it chooses a replay. Each fault strikes once the log has grown by a random part of the replay. A few second faults came only after the replay had ended.

There were 50 absences, with states of 53 MB to 1.2 GB. A wrong block was among the missed ones in 31, and 23 ended in a rollback. In the others the saved blocks had been damaged, or the node applied the blocks without a replay.
None of 19,402 reads was wrong, and every `verify` of a store passed. The script itself was wrong twice: it called `restore` without `--from`, and it refused a right block that had been applied before the wrong one.

| in a wrong replay | afterwards |
|---|---|
| nothing | The node has its base, and its status names all 12 held roots, within the window and past it. |
| one to three kills, power cuts or stops | The same. The replay goes on from its saved blocks. |
| `verify`, `backup` and `backup --to -` | Each gives the base. The copy and the restored stream export that root. |
| a full disk, also with a power cut | The node has its base. It loses the older roots, as on any full disk. |
| a kill, and then the block log is deleted or damaged | The node has its base on the disk, and heals over the trial's writes. |

Right replays met the same faults, and ended synced. The largest replay had 33 MiB of blocks, and went on after a kill and a power cut. It peaked at 190 of 512 MiB, and no block was fetched twice.

### A trial whose saved blocks are lost

This cannot give a wrong answer. A root is declared only when the hashes of the stored leaves give it, so the heal finds whatever the trial has left wrong. The commands stop short of provisional writes, and found the base each time.

The base is then as safe as under any other heal. By the code, a node that has only followed may give it up if the disk cannot hold both, and a node that has confirmed blocks waits. No run lost the base, with a full disk either.
What is lost is the rollback: the store stays in a heal until a peer serves state.

### The miss: memory

These are the peaks of a node with `--memory 256MiB` and a state of 160 MB, under clients' reads. It had missed changes to all of its 6,000 contracts.

| MiB, one figure for each absence | `9e071e1e` | with the trial |
|---|---|---|
| a heal after a wrong block | 184, 190, 193, 201, 207, 212, 227, 227 | after a rollback: 209, 216, 223, 226, 249, **276**, **287** |
| a heal because no peer has the blocks | 189, 197, 198, 217 | 174, 180, 189, 213, 236 |

The peak comes in the heal: at the rollback it was about 100 MiB. The cause was not found. One guess is that the heal now begins with the held roots in memory, beside the replay's blocks, where it used to begin after those roots had gone.
It is a [known issue](../docs/known-issues.md#calls-memory-and-status), and has no test yet.

## Parity and the sync threads

The encoder's kept sums depend only on the bytes of the open stripe. Those bytes are only appended to, a new stripe resets the sums, and a reopened store makes a new encoder. A write that the disk refuses changes none of that.

One node took 1,373 blocks of uneven sizes through 7 nearly full disks and 14 kills or power cuts. After each crash, one sector of its newest files was overwritten in each of 12 copies.
All 168 copies exported the right root, and gave a streamed backup that restored.

The sync threads were only read. Each caller takes a thread out of the pool with both of its queues, and puts it back only after the outcome has come. A caller that panics drops the thread. So no outcome can reach another caller.

## An idle node

The chain stopped three times under an idle node. `/ready`, `/status`, the metric and a read last said `synced` 1 to 5 ms before the root went stale, since none of them uses the monitor's samples.
The log said so after 0.2, 0.3 and 2.0 s. Half a request to a listener that had been idle was closed after 10.0 s.

## Read, and not run

- **The refusal of shares** looks only at mounts of NFS and SMB, found by the folder's device. So it cannot refuse a local disk. It does refuse a share without locks that only one machine uses, as the changelog says. No share was mounted.
- **The backup's forks.** The lock's file has mode 0600, so only the node's user or root can back up a node with a root source. The manual already asks for that user.
- **The call that shows a head's chain,** and the cold node's room for the allocator, gave no finding.

## Small things

Around a rollback the status says `downloading` for a moment, though the store has its base.
