# A restart's file let a node vote unheard at every start

Fixed. A tester of the tools found it.

## How it showed

A network was restarted from a backup, and went on. A node was later restored from that backup beside a paused peer, and confirmed a second first block.

## Cause

To start at the block that the file restarts from counted as the operator's word, and was never spent.

## Fix

The node has no such exemption any more. `block` keeps its own, since the manual makes the first block before any node has the file.

## Cost

After a restart, a node whose named peers are all down needs `--go-on-from`.

## Test

`a_backup_from_which_the_network_was_restarted_confirms_nothing_until_it_has_heard_its_peer` in `crates/node/tests/cli/votes.rs`.
