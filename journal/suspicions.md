# Suspicions, and what became of them

**Status: stands.**

Reading the code and attacking it left doubts that no run had shown. These are all that could lose data, give a wrong answer or hang.

| the doubt | verdict |
|---|---|
| Damage in the pieces of an unconfirmed block makes them final. | True, and [fixed](bugs/blocks/pieces-destroy-the-state.md), [twice](bugs/damage/mending-over-provisional-writes.md). |
| A block gets an error although it was applied, if the validators cannot be saved. | True, and [fixed](bugs/blocks/refused-though-applied.md). |
| A proof of two chains is lost under a later file of its epoch, without a trust period, or on a full disk. | True, and [fixed](bugs/trust/proof-forgotten.md). |
| A block in pieces is confirmed before it is declared. | True, and [fixed](bugs/blocks/confirmed-before-declared.md). |
| One old header lets a restarted node take its own saved block for the head. | True, and [fixed](bugs/following/saved-block-taken-for-news.md). |
| `eth_getCode` can take collected code for damage. | True, and [fixed](bugs/damage/code-read-as-damage.md). |
| A power cut can lose a new backup or key. | POSIX allowed it. [Fixed](bugs/operating/new-names-not-synced.md). |
| A full disk is cleaned only once. | True, and [fixed](bugs/room/full-disk-cleaned-once.md). |
| The simulator's seed 47438 fails. | The node [did go back](outside-check.md) from a misdated header that it had never confirmed, as it may. The seed passes. |
| A node says `disk_stalled` on waking from a pause. | True, and [fixed](bugs/operating/false-disk-stalled.md). |
| A joiner heals back to a first peer that is behind. | True. Fixed [with blocks](bugs/sync/applied-blocks-fetched-again.md), and [without them](bugs/sync/old-root-wipes-a-download.md). Without blocks it can still heal to a recent root before its last pivot, which costs what changed between the two. |
| `block` and `network restart` miss what a half-healed node has confirmed. | True, and [fixed](bugs/blocks/half-healed-node.md). |
| After a restart in a heal, a right block is called wrong because `healed_to` is guessed. | True, and [fixed](bugs/blocks/half-healed-node.md). That number no longer judges any block. |
| SIGTERM is not handled while the store is opened. | Signals have [their own thread](bugs/operating/blocked-log.md). `a_node_that_is_stuck_while_it_starts_ends_on_a_signal` shows it. |
| A second node starts in the folder of one whose store is closed. | True, and [fixed](bugs/operating/second-node-in-a-folder.md). |
| A WebSocket's batch has no time limit. | It has 30 s, and its calls are not run once the client has gone. `a_websocket_whose_call_is_not_answered_in_time_is_closed` shows the first. |
| Fees are made up under a root source. | True, and [fixed](bugs/ethereum/fees-made-up.md). |
| A root source that lags takes `latest` back. | True, and [fixed](bugs/ethereum/source-lags.md). |
| A block of gigabytes fills every node's disk, and all are away while they clean. | A large write is [measured against the room first](bugs/room/one-write-fills-the-disk.md), and the store cleans while it is open. That was not run at such a size. |
| Dead codes, or a heal in one write, take gigabytes at production's size. | Both are now bounded by `--memory` and not by the store: [codes](bugs/room/unnamed-codes-take-memory.md), [heals](bugs/room/heal-in-one-write.md). |
| A snapshot's length wraps at 4 GiB. | True, and [fixed](bugs/room/snapshot-of-four-gibibytes.md). |
| Nodes that are cut off together forget all other peers. | True, and [fixed](bugs/discovery/saved-peers-forgotten.md). |

An attack on the rules for network files and confirmed blocks found three more: [a rehearsed restart](bugs/trust/rehearsed-restart-counts.md),
[a slow clock at a handover](bugs/trust/slow-clock-costs-a-handover.md), and [a block with other signatures](bugs/blocks/confirmed-twin-not-passed-on.md).
