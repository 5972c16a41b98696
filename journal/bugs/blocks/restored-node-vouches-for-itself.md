# A restored node vouched for itself through its follower

Fixed. Found by a tester of the votes, who attacked [the names of stores](../../a-witness-names-its-store.md).

## How it showed

A node named two followers, which named only that node. One follower stopped, and two more blocks were confirmed. The other follower went down, and the node was restored from a backup or wiped. It confirmed a second block on the first follower's word, in 6 of 6 runs.

## Cause

The follower saw another store than the recorded one. But that was its only witness, so all its witnesses agreed, and it said that it could vote. The new store went by that.

## Fix

A node whose witnesses have all lost their recorded stores records none of them, and does not say that it can vote, until one of them can. It still votes itself when all agree.

## Cost

A restored node whose followers name only that node needs all of them, or the operator's word. For a bootnode that names nobody, those are the nodes of its `peers.txt`.

## Test

`a_node_whose_only_witness_has_lost_its_store_says_that_it_can_vote_only_once_that_one_can`
