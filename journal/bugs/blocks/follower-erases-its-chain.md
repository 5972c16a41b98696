# A follower erased its blocks when the validators began again from an old disk

Fixed, and [extended](gaps-in-going-back.md) to a follower that has healed and to a second chain that passes the first. A tester of the clients' record found it.

## How it showed

A validator's node that names no peer was rolled back to block 3, with its key's record, and confirmed a second block 4. Its follower had the only copy of 300 blocks. It healed back to the new block, and said `synced`.

## Cause

`is_misnumbered` took any stale base above a fresh header for a stray header with a wrong number. And the validator's node voted at once, though its follower was about to connect.

## Fix

A base whose parent's header is known too, and that is dated before the fresh one, is no stray. Nor is one that the store has applied to its parent's state, which a backup still knows. The follower keeps it, and says `syncing`, so the network can be restarted from there. It also logs and counts an equivocation: the fix's tester saw it blame its peers, with no alert.
A node that names no peer, but has some in `peers.txt`, listens for them for up to 2 s after its start. To require their word would halt a network of one node once a visitor had left.

## Cost

Such a node's first block after a start can wait 2 s. If nobody steps in before the second chain passes the follower's number, the follower goes with it, as after any equivocation. One that has just healed to its base, and knows no parent of that, still goes back.

## Test

`a_follower_keeps_its_blocks_when_the_validators_begin_again_from_an_old_disk` in `crates/sync/tests/traps/floor.rs`, and `a_node_that_names_nobody_gives_the_peers_that_it_remembers_a_moment_after_its_start` in `crates/sync/tests/traps/votes/`.
