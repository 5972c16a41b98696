# The only bootnode voted from an old disk

Fixed. It was a known issue, and two testers staged it.

## How it showed

A node that names no peer came back on an old disk while its follower was paused, and confirmed a second block.

## Cause

The node only listened for the peers of its `peers.txt`, for 2 s.

## Fix

One of those peers must vouch before the first vote. The first peer is saved within 2 s of becoming known, where that could take a minute. A backup now has the file too. A node without the file still has nobody to ask.

## Cost

A node whose remembered peers are all gone needs `go-on` after a start.

## Test

`a_node_that_names_nobody_votes_after_its_start_only_once_a_peer_that_it_remembers_has_answered` in `crates/sync/tests/traps/votes/`, and `a_node_that_names_no_peer_does_not_vote_from_its_backup_until_a_peer_that_it_remembers_has_answered` in `crates/node/tests/cli/votes.rs`.
