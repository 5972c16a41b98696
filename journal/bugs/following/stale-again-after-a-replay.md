# A node that had come back on a slow volume went stale again

Fixed. Release 0.4.0 has this bug. Runs of `cloud-return.toml` showed it.

## How it showed

A cloud machine replayed 120,000 missed changes, said `synced` after 32 s, and then fell ten roots behind. The machine was busy in that run. In a quieter one of `cloud-absence.toml` the node fell nine roots behind, and refused reads four times.

## Cause

Every block was followed by compaction on the writer's thread, which took up to 2 s of such a volume. The node also said `synced` at the first fresh root, five roots behind the head, and near its size limit.

## Fix

A cold store that has room compacts only between blocks. A replay makes room for the blocks after it, and the node says `synced` once it is within a root of the head. [The decision](../../staying-back.md) has the measurements.

## Cost

`synced` comes 15 to 20 s later on such a machine: after 50 to 52 s in that scenario.

## Tests

- `a_cold_store_that_has_room_compacts_only_between_blocks` and `a_cold_store_keeps_its_size_limit_though_it_has_no_time_between_blocks` in `crates/store/tests/store/cold.rs`
- `a_replay_near_the_size_limit_leaves_room_for_the_blocks_that_were_missed_meanwhile` in `replays.rs` there
- `a_node_that_has_replayed_is_not_synced_while_it_applies_the_blocks_that_it_missed_meanwhile` in `crates/sync/tests/traps/live_chain/replays.rs`
