# A stop just after a block leaves the follower without it

Fixed, unless the block takes over a second or two to fetch. A tester of leads found it.

## How it showed

A node was stopped straight after `submit`. Its follower, 50 ms away, had the header and not the block in 12 of 12 runs. `block` rightly refused that follower, until the block was submitted there too. Nothing is lost.

## Cause

A stop waits for what is queued, and not for the follower's request.

## Fix

The server notes which chunks of the newest block it has sent. If the node has confirmed that block, has not sent it all, and no complete peer says that it has it, a stop goes on serving blocks for up to 1 s.
The store closes meanwhile. If that was not enough, the log says to submit the block to the node that takes over.

To wait until a peer says that it has the block would delay most stops, since a follower may say so two root intervals later.
The first version asked the open store for the block. On a busy machine that had often closed already, and the node did not wait.

## Cost

With a follower that was held up for 150 ms, a stop took 0.16 s after a small block and 0.67 s after one of 20,000 slots. The follower had the block in 8 of 8 runs, and in 0 of 8 before. With a prompt follower a stop took 16 ms.

## What is left

The tester of this fix showed that a stop neither waits nor warns for a follower that has only just joined, and has yet to say that it is complete: `known_issue_a_stop_waits_for_a_follower_that_has_yet_to_say_that_it_is_complete`.

## Test

`a_node_that_is_stopped_just_after_a_block_waits_for_its_follower_to_fetch_that` in `crates/node/tests/cli/validating.rs`.
`a_follower_that_has_only_the_last_header_takes_over_with_that_block_and_the_operators_word` in `crates/sync/tests/traps/votes/` shows a follower that was too slow.
