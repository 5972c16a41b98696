# A header was given for signing just after a pause

Fixed. A reviewer of the design suspected it, and a tester reproduced it.

## How it showed

After a pause of 3 s a node gave header 2 while the chain was at block 3, in 7 of 20 rounds.

## Cause

The call read a flag that the engine had set before the pause.

## Fix

[One gate](../../one-gate.md) keeps the time of the engine's last step with its verdict, and takes no verdict that is over 2 s old.

## Cost

A node whose engine gets no step for 2 s gives no header until the next step.

## Test

`no_header_may_be_signed_between_a_pause_and_the_engines_next_step` in `crates/sync/tests/traps/votes/mod.rs`.
