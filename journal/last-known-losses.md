# The last known losses and wrong answers

Partly overturned: [a probe](probing-the-evm.md) now shows a fork that nobody describes, and [a longer walk](linking-every-head.md) shows another chain with our id.

Each case here had a failing test before its fix. The rule is the usual one: record the fact, or refuse.

## Forks that a source has described

A node that had been told of a fork which its list lacked refused calls from that fork's time on. A restart forgot the fork. Beside a late backend the node then priced blob gas at 20 wei where the chain had 2.
Reading showed a second way: a late backend's description replaced another of the same time.

| option | result |
|---|---|
| Refuse calls after each start until the source has answered | The node already did. The answer that came was the late backend's. |
| Keep the forks in the block log's floor | A floor is written with every block, and two descriptions take about 3 KB. |
| **A small file with two copies, written when a fork is first described** | Chosen. Backups and `pin` get it too, and it replaces the handing over of forks at SIGHUP. |
| Let a later answer take a fork back, for postponements | A backend that has missed the fork gives the same bytes as one that knows of its postponement. So only the operator takes a fork back: by changing the list from that time on, or by deleting the file. |
| Drop the saved forks at any change of the list | Listing an earlier fork would then lose a later one. |

### Backups

Two tests showed a pinned backup with other rules than its node.

| the backup lacked | because | now |
|---|---|---|
| a fork that the node had just been told of | The file was written later by another thread, which ignored a failure. | The file is written when the answer comes, and a failure is logged. The node holds a lock while it knows more than the file, and `backup` waits 5 s for that and then fails. |
| the network file's own list | The file was written only once a source had described a fork. Beside a provider without `eth_config`, the backup priced blob gas at 1 wei where the node gave 20. | The list is saved at each start. |

Asking the node over HTTP was the other option. A paused or busy node would then have had no backup. Holding back new heads until the write succeeds was dropped too, since a restart forgets the fork wherever the store stands.
If the disk refuses the write until the node stops, the fork is lost with the process, and the node has warned of that.

Every other write beside the store was read for the same fault. Handovers are saved before the store is written, tags before they are given, and proofs within a second and with room kept for them.
The newest head is saved late, but no client has seen a head that the store lacks. Peers, chunk lists, the pace and a keyless proposer's date are only hints.

### A fork that nobody describes

**What is left** is a fork that no backend has ever described. Requiring a description would not close that, since a late backend describes the old fork. It would only stop calls at providers without `eth_config`,
whose users would then give `--evm-fork`, which is wrong after every fork and not only after an unknown one. Ethereum peers' fork ids show such a fork, but any stranger could stop calls with one.

## A head of another chain

The node took the source's word in three cases. Two are now refusals unless the operator gives `--trust-root-source`.

| case | now |
|---|---|
| Neither header can be hashed | The walk needs no hashing. The backend is foreign and not lying, so the hashes that it names link its blocks, and one answer has both a block's hash and its transactions' chain id. |
| The node has no state yet | It walks like any other. That costs a busy chain nothing, and an idle chain one call for each block since its last transaction. |
| No transaction at all, and no `genesis` in the file | A call at the head shows the chain, as below. |

The walk also gave up on transactions after one block whose transactions named no chain, and went on to block 0. It now tries the next block that has any. Two states of the walk went with these changes.

### A call at the head

That refusal had a price which nobody had decided on. A pruned source of an idle chain, and any node of a Larkspur network, needed the flag, and P41 had been given a sentence to say so.

| option | result |
|---|---|
| Take the source's word when the walk cannot go on | A missing parent is also what a foreign head looks like behind a balancer, so P41 would be broken. |
| Put the chain id in a Larkspur block's JSON | It helps no released source, and no pruned one. |
| **`eth_call` at the head's hash, with code that returns `CHAINID`** | Chosen. One answer ties the hash to the id, as a transaction does. |

The call is made only where block 0 can show nothing, so a chain with our id and another genesis is refused as often as before. It also ends the long walk on an idle chain whose file has no `genesis`.
Nodes of 0.2.0, 0.3.0 and this version, past their window, were each followed with default settings. A node of 0.1.0 has no `eth_call`, and still needs the flag. P41 has its released wording again.

**What is left** is a chain with our id. If it shares our genesis, as a shadow fork does, it is a branch, and only consensus tells it from a reorg. If it does not, only a walk to block 0 shows that, which takes 20 million headers on mainnet and fails at a pruned source.
A floor refuses both. A source without `eth_call` is still believed if its chain has no transaction and the file no `genesis`.

## A call for an old hash that never ended

A test once got no result of `BLOCKHASH` for 120 s. Each attempt has 5 s, and began with a round of 16 headers by number. If that round took all the time, and another chain's backend answered it, the next attempt began at the same block.
A failed call also threw away the answers after it. A test that allows 1, 5 or 16 calls an attempt shows the stall. The round now asks for its first header by hash, and keeps every answer.

That this was the test's failure is an inference: calls run at low priority, and the machine was busy. The failure itself has not come back. `--root-source-rate 2` would have caused the same stall on an idle machine.

## The file `vows`

| attack | result |
|---|---|
| A power cut while a tag is saved, and then the loss of one file of the block log | **Real.** The file was removed and then written, so `finalized` was forgotten. It is now replaced by a rename. |
| One failed call while it is written | **Real.** The client's second request was answered with one copy on the disk. Tags are now shown to other threads only after both. |
| The loss of the newest log file and of the block log after a restart to a lower number | **Real.** The mark still named the new block, but floors were ordered by number, so the old chain won. An anchor now counts the chains that it has left, and `vows` has the first anchor of the present chain. |

The mark alone would not do for the last. A mark below the floor is also what ordinary damage leaves.

Those three were found on the simulated disk. The real programs then gave no lower `finalized` in 128 cases. Each lost, cut or zeroed one file or sector of `vows` or the block log, or lost the whole block log,
in a folder of 0.3.0, a backup, a restored stream, or a folder that was killed or backed up while clients asked. They ran no real power cut.

## A twin's parity

A file of one sector has nothing but that sector to tell its parity from that of a twin, a store that went on from the same backup with another block. So a bad sector came back as the twin's, and the store stood complete at the twin's block.

| option | result |
|---|---|
| Mend no file of one sector | Every opening begins a file, so most nodes have such files, and a bad sector there would cost a root. |
| A random word in each header, repeated in the next file and in the mark | It changes every header, and the next file may have been compacted away. |
| **Let replay notice** | Chosen. A later commit already shows a twin's file. For the last commit the mark's note does, since it names the base. This also covers a twin's last file itself. |

A twin's file of another length was noticed, and still cost the root. The repair saw that the saved block gave the right root on top of the twin's state, and so did not go back. But nothing applies a block to a complete store whose base is not its parent.

## A stream beside a bad sector

`backup --to -` failed at a bad sector that `backup --to DIR` and `verify` mend. It removes its folder of links before the long work, and a mend opens parity by name. It also copied raw bytes, so a sector that could not be read ended the stream.
Keeping the folder would leave it behind after a kill. So the stream now holds every file open, the parity too, and reads through the store's mending layer. An unreadable sector of the parity itself is sent as zeros, which the entry's checksum rejects.

## A halted node

`block` asked only whether the node had caught up, and a lone node always has. A halted node no longer counts as caught up, and `block` reads the saved proof of a stopped one. The first block of a restart is still made there.

## Tests and judges that changed

Only their author has read these.

| test or judge | change |
|---|---|
| The simulator's operator | It names one block at each halt, so the base is excused only after a second halt. Excusing only replaced blocks was tried too, and seed 311 of the sweep with features failed. A node on the true chain also halts, and this operator has no way out but to name its block. That needs an operator who restarts the network. |
| The simulation of heads | Runs with tags have no genesis. A foreign backend may now come at any time, also with neither a floor nor a genesis. |
| One story of votes and one of halts in `cli` | Each is also played with plain URLs, which lead into discovery. The stories of `testing/outside` still are not. |
| Three tests in `cli` whose sources had no block 0 | Their sources have one now. |
| `reads_go_on_over_skipped_blocks_…` | It is as it was released. The tests' source now answers the call at the head. |
| The benchmark against go-ethereum | It gives `--trust-root-source`, since its source has nothing but heads. |
| The outside check's source | It answers that one `eth_call`, by its exact code. Any other still counts as a read of state that was passed on. |
| `a_flag_that_was_left_in_a_unit_…` | An older floor no longer comes back while `vows` is there. The earlier case loses that file too, and a new case keeps it. |
| `a_pipeline_of_proposals_…` | A stopped node's proposal gives `Stopped`, where it gave `NoState`. |
| Four older reproducers whose sources have no block 0 | They stage their faults only with `--trust-root-source`, and then show no bug. |

## Not deleted

`Skip` is what links a root source's held roots after a restart. Without it the follower would have to fetch a window of headers before the first read of each start.
The engine and the store still ask in 30 places what kind of header they have. `is_signed` also tells a genesis from a block, and which blocks may be saved and served, so no single deletion is safe.
