# A network with time to spare did not come back from an outage

Fixed. Three points below were [overturned later](slow-recovery.md): stale blocks are applied together, the last blocks are kept on disk, and a busy writer is not taken for a thin uplink.

## How it showed

120 honest nodes followed on two cores, with a root of 460 changes every 2 s and a load of about 60%. All were killed for a minute. Three minutes after they
had started again none was synced, and they were further behind than at first. The lab did not report it, since it judged only joiners.

## Cause

A node whose root was stale dialled all its slots, 80 peers in place of 24, even with every block in hand. Their handshakes, rotation and gossip, and discovery's
search for more, took all the time that had been spare. The engine also took twice its usual time: it stepped twenty times a second while it waited for its writer, and at each step looked
through all wanted blocks for each peer.

## Fix

A node whose writer is busy with blocks for over four fifths of the time asks for no more peers (`sync/src/writer_load.rs`), and steps four times a second. The fetcher keeps a list
of the blocks that it lacks.

In three runs of the same case all 120 were then synced 129, 86 and 112 s after the fault. The machine's speed varied: the load before the fault was 50 to 67%.
With the engine still stepping twenty times a second, one run took 164 s.

It was run four more times once [thin uplinks](jam-on-thin-uplinks.md) had turns of their own, on a busy machine. All were back after 151 s and 138 s, from loads of 53 to 78% and 72 to 80%.
From a load of 64 to 69%, seven were not synced after 180 s. The median lag was 1 by then, but the last node had made no progress since its restart. One run had no time to spare, at 88%.

Then the versions from before and after those turns ran side by side, on two cores each. The second time they swapped cores, and the later one had [four flaws mended](thin-uplinks-misjudged.md).

| | before: load, and time to come back | after |
|---|---|---|
| first | 55 to 58%, 111 s | 64 to 67%, 170 s |
| second | 52 to 67%, 140 s | 63 to 78%, 129 s |

The node that made no progress is not new: both runs of the earlier version had one, and neither of the later. The later version's load was higher both times, mostly in the store's writer, and why was not found.
Nearly every node takes its want of processor time for a thin uplink after the restart, for up to about 50 s.

The lab now waits for honest peers to come back from their faults, and fails the run if one does not.

Two other ways were not taken. Asking for no peers while any block has come lately lets a gang keep a node stale, by feeding it old blocks at the chain's pace.
Applying the missed blocks together would be much quicker, but the node would then not hold their roots.

Blocks were still kept only in memory. A node that lacked one which no restarted peer had looked for more peers, and healed once others were synced. That is [fixed](block-lost-in-an-outage.md).

A node that loses its peers asks for others about two seconds after its last block, however busy its writer was.

## Cost

A node that is behind and short of processor time swaps a peer every 25 s, and not every 6 s. Catching up still takes the longer the less time is spare.

## Test

In `crates/sync/tests/traps/waste.rs`: `a_node_that_is_behind_asks_for_more_peers_only_while_it_is_not_waiting_for_its_own_writer`, and against the first of the
other ways `peers_that_feed_a_stale_node_one_block_at_a_time_do_not_keep_it_from_looking_for_others`. For lost peers, `a_node_whose_busy_writer_outlasts_its_peers…`. In the lab's `report/tests.rs`:
`an_honest_peer_that_never_comes_back_from_a_fault_fails_the_run_unless_the_chain_stopped`.
