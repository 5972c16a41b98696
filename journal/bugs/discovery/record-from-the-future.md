# A node whose clock had once been ahead was not found after it moved

Fixed. A tester found it, whose script was not kept.

## How it showed

A node ran with its clock ahead. The clock was put right, and the node started again at another address. Others kept its old one.

## Cause

A record's sequence number was the time at which it was signed, and nothing outlasted a restart. So the new records counted as older than the one from the future.

## Fix

The node keeps its last record in `node.larkspur-enr`, and numbers the next after that one if the clock is behind it. It saves it with the list of peers, and when it stops.
Learning the old number from other nodes was not built: they need not name it, and two nodes with one key would outbid each other for ever.

It does not help if the record from the future was signed by an earlier version, or was lost with the folder, or if the node was killed within a minute of signing it. A new `node.key` does.

## Cost

One more small file, which earlier versions ignore.

## Test

`a_node_whose_clock_was_once_ahead_still_signs_newer_records`, in `crates/node/tests/cli/mesh.rs`.
