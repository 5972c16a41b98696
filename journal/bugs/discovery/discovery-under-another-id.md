# Anyone could act under another node's id in discovery

Fixed.

## How it showed

One handshake under the id of each listed node, signed with a stranger's own key, emptied a bootnode's routing table. Under such an id a stranger
at a public address also had the node connect to port 22 of a node on its private network.

## Cause

The `discv5` crate checked a handshake against the record that came with it, and not that record against the id. And a request to dial back said only
which id had sent it, so its address was looked up by id.

## Fix

In [our own protocol](discovery-memory.md) the id must be the hash of the key that signed the challenge. A session is with one id at one address,
and each request comes with that address, so the table of addresses by id is gone.

## Cost

None.

## Test

`a_handshake_under_the_id_of_another_node_opens_no_session_and_unlists_nobody`, `a_handshake_needs_both_the_record_and_the_key_of_its_id`, and
`a_handshake_is_good_once_and_a_session_only_at_its_address`.
