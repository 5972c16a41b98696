# A wrong replay that deleted a large tree cost all held roots

Fixed. A tester of the core found it.

## How it showed

A node held roots 2 to 12. Its missed blocks deleted a contract of 2.2 million slots, and one of them was wrong. After the rollback the node held only root 12.

## Cause

A write that destroys over 8,192 pages gets no undo record, and the undo log then deleted all earlier records as useless. After a write on trial they are not useless, since the rollback returns to them.

## Fix

A write on trial whose record is too large, has no room or cannot be written goes without that record, and removes no other.

## Cost

The useless files stay until later records displace them, if the replay was right.

## Test

`a_wrong_replay_that_destroys_more_pages_than_an_undo_record_names_costs_no_held_root` in `crates/store/tests/store/replays.rs`.
The tester's script has a node confirm [a block without its code](block-without-its-code.md), which is now refused. It was run again with release 0.4.0 as that node.
