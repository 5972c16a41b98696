# The last check of 0.4.0: the reproducers

**Status: stands.**

All 233 reproducers of known bugs ran on the programs of `4bdff140`, four at a time, on a machine of 32 cores with a load of 65 to 450. The scripts are kept outside the repository. The verdicts are model-labelled.
**None showed a loss or a wrong answer, but only 192 passed as they are written.** One reported its bug falsely, and 40 could not stage their fault.

| group | cases | not seen | reported its bug | not staged |
|---|--:|--:|--:|--:|
| lost data | 64 | 45 | 1 | 18 |
| wrong answers | 64 | 48 | 0 | 16 |
| stuck nodes | 57 | 55 | 0 | 2 |
| hostile peers and clients | 33 | 30 | 0 | 3 |
| root sources, machines and input | 15 | 14 | 0 | 1 |
| all | 233 | 192 | 1 | 40 |
| of these, open at 0.3.0 | 22 | 18 | 0 | 4 |

## The 41 that did not pass

An adapted copy was run for 38 of them, and none showed its bug.

| cases | why the script fails | what its copy does |
|--:|---|---|
| 12 | Parity mends the damage. `scrub_crawls_through_small_codes` takes the missing warning for its bug. | It removes the file's parity first. `verify_reads_the_cache_…` also accepts a backup that verifies after a reboot. `rot_in_dead_code_…` verifies block 140, and then submits the headers. |
| 8 | The stand-in for a root source has no block 0, no transaction and no `eth_call`. | It answers [the call at the head](last-known-losses.md#a-call-at-the-head). Three also need `--trust-root-source` for their made-up blocks, and say nothing of the default. |
| 6 | The source's block 0 is not the chain's. | The stand-in for Sepolia gives no block 0, and has real transactions and receipts. The relay names its source's genesis. |
| 6 | The node halts at a second chain, or confirms nothing without a peer or without links. | It expects the halt, or gives the operator's word or the headers. `second_chain_erases_confirmed_blocks` also finds the balance on the halted node's disk. |
| 4 | A key's record refuses. | It moves the record with the key, or gives `--sign-below`. |
| 1 | The new branch is not newer than the old. | It mines one more block. |
| 1 | The joiners find a peer with a fast link. | It gives `--nodiscover`. |

Of these copies, 23 show their bug on the release that had it, 0.2.0 or 0.3.0. The copy with `--nodiscover` could not be staged on 0.2.0. The other 14 are of older bugs and were not tried on a release, so they are weaker evidence.
A second reader found two copies that could pass without their trigger. Both were changed as that reader said, and passed again. A third got a pause of a second afterwards, which nobody else has read.

Two scripts passed unchanged at a second run. In `stale-peer-after-kill` the download had ended before the fault was due. In `restart_elsewhere_keeps_lost_handovers` a node of another genesis had answered, so two scripts must have drawn the same ports.

**One stays unstaged:** the clients' version of `ethers_gets_no_events`. Its source invents logs for blocks whose headers have no receipts, and the node rightly gives none. The other script for that bug passes with real receipts.

## A lead

A node that has confirmed a block under a wrong network file halts under the right one, as it should. In about half of the runs it says `equivocation` and not `unlinked`, though no validator of the right file has signed twice.
After `--give-up-block` it then follows the right chain, but refuses reads until both headers are stale, which took about 85 s more.

## What is left

| case | why it stays |
|---|---|
| An orphan as `latest`, or a chain with our id | [Only consensus tells them from a reorg.](last-known-losses.md#a-call-at-the-head) |
| A fork that no source describes | [A late backend gives the same bytes as a chain without that fork.](last-known-losses.md#a-fork-that-nobody-describes) |
| A described fork that the disk refuses until the node stops | There is nowhere to record it. The node warns. |
| A share that keeps locks local and does not say so | One machine cannot test what another sees. |
| [Two nodes a block apart](bugs/damage/pair-a-block-apart.md#what-is-left), both with damage beyond parity | A search across trees could mend them, and was not built. Both keep what they have. |

## The code did not shrink

| lines, without tests | `dfd7e469` | `4bdff140` |
|---|--:|--:|
| choosing the chain | 2,665 | 2,883 |
| fetching links, and the header log | 88 | 1,197 |
| the gateway, with its shell in the node | 2,982 | 5,452 |

The first row is `chain/ancestry.rs`, `store/block_log/anchor.rs`, and `sync/chain/` without `blocks`, `chunks`, `fetcher`, `gossip`, `links` and `old_news`.
The last is the crate `gateway`, and the node's `source_client/`, `root_sources/`, `driver/root_source/` and `driver/eth_status.rs`. It leaves out `http/rpc/` on both sides, from which some code has moved to the gateway. The aim was 2,000 lines fewer.
