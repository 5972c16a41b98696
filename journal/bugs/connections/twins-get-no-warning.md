# Two synced nodes with one key push each other off their peer, with no warning

Open. It was found by [following the manual](../../the-manual-read-by-a-newcomer.md).

**How it shows.** A data folder is cloned with its `node.key`, and both nodes name the same peer. Each loses that peer whenever the other dials. Both still get every block, and neither has a warning or advice.

**Cause.** A peer takes a second connection with a known key for a node that has come back, and closes the first with "already connected". The node turns that reason into advice only while it is not synced and has no peer.

**Fix.** None was tried. One such disconnection is normal when two dials cross, so a warning needs to tell the two cases apart.

**Test.** `known_issue_synced_nodes_that_share_a_key_warn_of_that`, in `crates/node/tests/cli/fleet.rs`.
