# The first two peers that contradict a node's own mistake stay blamed

Open.

## How it showed

By reading. If a flipped bit makes a hash of a heal wrong, honest answers do not verify. The third makes the node
[doubt itself](doubting-ourselves.md) and recover, but the first two peers have been disconnected as liars, and their addresses wait.

## Cause

Until other peers have answered, a true answer to a wrong premise is the same as a lie.

## Fix

None. To blame nobody meanwhile would let a liar go on. To lift the bans once the node doubts itself would let three liars who agree lift their own.

## Cost

None.

## Test

`known_issue_no_peer_stays_blamed_for_an_answer_that_made_a_node_doubt_itself` in `crates/sync/tests/traps/healing.rs`.
