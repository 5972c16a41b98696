# A node that gets no blocks stays syncing if its heals are slow beside the chain

Open.

## How it showed

Four cases, in each of which no honest peer has blocks. No wrong answer is given.

- The only peer is 400 ms away and keeps one root, for a second. An account seven levels deep changes in every block. The node is not synced in 200 s.
- In seed 1000000000437 every heal ends, but at a root that is no longer fresh ([more](distant-seeds.md)).
- Seed 1000000000083 does the same, with deep keys and an honest peer that is 2.4 intervals late. It is among those that the tests sweep. It passed once, after 101 s,
  and has failed since a change to the store moved two disk jobs. So it now runs as a known issue.
- In seed 1000000001074 two nodes heal deep keys by snap/1's trie nodes from one peer with an uplink of 32 kB a second. Each receives 9 MB in
  ten minutes, which together fills that link, and neither is synced.

## Cause

A heal learns one level of the trie in a round trip, and all that it asks must be of one root. That root must be held until the heal has reached the
leaves, and be fresh when it ends.

## Fix

None. Leaving out the second that a node waits between two heals was tried, and did not help. Nodes that have been fetched are kept for the next pass, but those above a leaf that changes in every block are new each time.
A heal that guessed where the changes are could need fewer round trips; that has not been tried. A node that gets blocks needs no heal.

## Cost

None.

## Test

`known_issue_a_node_heals_from_a_far_peer_that_keeps_only_the_newest_root` in `crates/sync/tests/traps/live_chain.rs`, and
`known_issue_a_node_whose_every_heal_outlasts_what_is_fresh_becomes_synced` and `known_issue_a_node_that_heals_deep_keys_from_a_late_peer_becomes_synced` in `testing/simulator/src/tests.rs`.
