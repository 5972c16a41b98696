# Any peer's word counted as having heard from the network, and for ever

Fixed. [No answer, no vote](../../no-answer-no-vote.md) has since replaced the goodbyes, the cases for released peers and `--go-on-from`.

A tester of the clients' record found it.

## How it showed

A validator's node signed and confirmed a second block 4, and its peer then dropped the real one. The node counted as caught up on the word of an empty joiner, on that of a peer whose store was being repaired,
after a pause that had cost it all peers, and by a `--go-on-from` that was left in its unit.

## Cause

`has_heard` was set by any `Holding`, and never cleared.

## Fix

[Only a witness counts, and its word lapses](../../catching-up-before-voting.md#whose-word-counts-and-for-how-long). A node announces nothing until its store has been opened.
A file beside the store notes that `--go-on-from` is spent, and each backup has one.

## Cost

- A node with named peers that has been paused or cut off votes again only after 2 s with a witness, or at its operator's word. That includes a validator's node whose only follower loses power.
- No new block is made from, or confirmed by, a follower whose last peer has died, or was a released version and has stopped, without `--go-on-from`.
- A stop waits up to a second for its goodbyes.

## What only the keys' records catch

A witness that is as far behind, such as a joiner that has copied this node and connected again. A disk at block 0 beside an empty peer.
A whole folder that is rolled back to before `--go-on-from` was given, with the flag left.

## What its tester found

- A named peer of 0.2.0 that had lost its state halted the node, since an empty peer counted only once it had sent `Stored`. Now its `Holding` is enough. So a released peer that is being repaired counts, if it is the only one named.
- A goodbye was left out if anything was queued at that moment. The node now waits for the queue, within its second.
- A new network file spent `--go-on-from`. The note now names the process. A second tester showed that a new file then repeated the word to a node that knew better. So it ends once the node is behind, or may be.
- `block` built on a node that was still paused, since that keeps its lock. It now asks the system. It does not see a frozen container, or a process in another namespace.
- After a hang-up the follower made no blocks, but still confirmed them. With a proxy that was stopped, each side then confirmed a block 4. Now it does neither.

## Test

In `crates/sync/tests/traps/votes/`, `a_peer_that_has_only_what_it_got_from_us_is_no_word_of_the_network` and the seven after it.
In `crates/node/tests/cli/votes.rs`, `the_operators_word_counts_at_one_start_and_no_backup_brings_it_back` and the two after it.
