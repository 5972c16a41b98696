# A redraw took a follower's only server

Fixed. The simulator found it, in seed 620007290.

## How it showed

A node with two slots had followed for ten seconds. Within 20 ms it dropped both peers, took one that refuses every block, and fell three roots behind. That happened in 10 of 36 draws of the network.

## Cause

A joiner draws its servers again when it has heard of many more, and that takes even proven ones. This node had synced before that swap was made.
When its probation ended, it dropped one server as surplus, since a follower with two slots dials only one. The redraw then replaced the other.

## Fix

A node that needs no peers does not redraw the server that delivered last. It may still go once another has delivered.

## Cost

A follower with a single dialled server keeps it for as long as it brings the blocks.

## Test

`a_follower_with_two_slots_does_not_lose_its_only_server_to_a_redraw` runs those 36 draws. It was a known issue.
