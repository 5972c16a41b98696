# The simulated operator restarted a halted node before the node could give its block up

Fixed. The simulator's operator was wrong. The node and the checks are unchanged.

## How it showed

Seeds 840001505 and 840009806 did not converge. In the first, a node halted on two chains, and was then restarted every 100 ms for ten minutes.

## Cause

The operator restarts a halted node with its block given up. The node reads its saved proof of two chains at the start, and drops that proof when its engine hears that the store is open and finds the block among those that are given up.
The simulator started the node, opened the store and let the operator look, all before the engine's first step. So the operator saw the old proof, and restarted the node again.

Other seeds pass because the operator mostly stops a halted node before its proof is saved. Here the proof was on the disk.

## Fix

The operator waits until the engine has heard of the opening. It checks the proof as before, and the node must converge as before.

## What is left

A real node saves its proof at once, so the simulator seldom tries the restart that a real operator makes.
An operator that saves the proof first was tried on seeds 840000000 to 840000400. All passed, with 671 blocks given up. That change was not kept, since it would move the faults of the seeds that tests name.

## Test

`a_halted_node_that_has_saved_its_proof_goes_on_once_its_block_is_given_up`, in `testing/simulator/src/tests/headers.rs`, is the first seed. Both pass with the fix.
