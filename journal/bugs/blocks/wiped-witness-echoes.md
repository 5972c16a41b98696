# A wiped witness joined from a lagging node, and vouched for it

Fixed before a release had it. Found by a tester of the chain, who attacked [the new rule for votes](../../only-a-hash-is-an-answer.md).

## How it showed

One of three nodes was paused while the others went on. One of those went down, and the other lost its state and joined from the first. The first node then confirmed a second block.

## Cause

The new rule dropped a guard of release 0.4.0, on the wrong guess that it bought no safety: a peer that was first seen empty counted only once all named peers had a root.

## Fix

A witness that says that it is joining, or answers that it is empty, counts only if all witnesses agree. That ends when another witness or the operator vouches for the node.

## Cost

After a restart of the network, a witness without a state allows the first block only together with all other witnesses.

## What is left

The node knows this only for one connection, as in release 0.4.0. A joiner with `--plain-snap` does not say that it is joining, so it is noticed only if it answers before it has heard of a header.

## Test

`a_witness_that_may_have_joined_from_this_node_counts_only_once_another_has_vouched` in `crates/sync/tests/traps/votes/witnesses.rs`.

## A stall that the fix caused

In a new network of three, two nodes join at once, and each sees the other joining. Each asked its witnesses only once a second. If the first node stopped within that second, neither could vote.
An old reproducer met that in 3 of 7 runs. A node that nobody has vouched for now asks at once about each new block of its own, and the reproducer passed 18 of 18 times.
The window of one round trip remains. `a_node_that_nobody_has_vouched_for_asks_about_its_next_block_at_once` fails without that.
