# After an outage of all nodes, sound peers repaired nobody

Fixed. A tester of the whole cluster found it.

## How it showed

Three nodes were down for ten intervals. The validator's came back with a bad sector, or four large blocks behind. Both peers had the whole state, and the chain stayed halted.

## Cause

One permission stood for answering and for serving. A restarted node served nothing until it had a fresh root, and there could be none until it served.

## Fix

A node answers by hash as soon as its files are checked, and says which roots it has whole. A node to which nobody serves a root [fetches one by hash](../../../docs/design/standstill.md).

## Cost

One new announcement in `lark/2`. A joiner no longer waits for a fresh pivot and a fellow before it answers by hash. A heal by hash has no diffs, and so takes more bytes.

## Test

`a_sound_peer_repairs_a_damaged_node` in `crates/sync/tests/traps/standstill/`, and the two after it.
`a_joiner_answers_nothing_until_it_shares_and_never_for_a_root` asserted the old rule. Its replacement, `a_joiner_answers_by_hash_whether_or_not_it_shares_and_never_for_a_root`, is as strict about roots.
