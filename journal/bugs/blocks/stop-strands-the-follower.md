# A stop just after a block leaves the follower without it

Open. A tester of leads found it.

## How it showed

A node was stopped straight after `submit`. Its follower, 50 ms away, had the header and not the block in 12 of 12 runs. `block` rightly refused that follower, until the block was submitted there too. Nothing is lost.

## Cause

A stop waits for what is queued, and not for the follower's request.

## Not chosen

To wait until a peer says that it has the block would delay most stops, since a follower may say so two root intervals later. A fixed wait would cover only small blocks on short links. Neither was built.

## Test

`known_issue_a_follower_takes_over_from_a_node_that_stopped_before_it_sent_its_block` in `crates/sync/tests/traps/votes/`. It shows the follower's side.
