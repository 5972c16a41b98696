# A node that was shown the winner and its child confirmed the loser's child

Fixed. A review found it.

## How it showed

Of two headers for number 2, a node had confirmed the loser. It refused the winner and block 3, and then signed, confirmed and read a block 3 of its own.

## Cause

A header that was refused for its parent was forgotten.

## Fix

If that parent is a known second header, the child counts as the highest header. The node is then behind, also after a restart, until a peer brings the winner's state.

## Cost

The node cannot know that it has a loser before it is shown another, so it still confirms the loser itself. The child must come after the winner: a header with an unknown parent is only refused, since its validators may sign that number again. A child that is dated before the loser counts only while it is fresh.

## Test

`a_node_that_was_shown_the_winner_and_its_child_confirms_no_child_of_the_loser` in `crates/sync/tests/traps/votes/`.
