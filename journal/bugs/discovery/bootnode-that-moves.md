# A bootnode that moved was not dialled where its name led

Fixed. A tester found it, whose script was not kept.

## How it showed

A bootnode was given by a host name, and moved. A running node went on dialling its old address.

## Cause

Each new address of a name counted as a newer record, numbered from zero. A real record's number is a time in milliseconds. Once one had come, the name never counted again, and only a newer record could help.

## Fix

The peer manager keeps the name's address beside the record's, and after each failure tries the other. Either can be the right one: a name may lead to a private address, or have a dead one among several.

## Cost

While a bootnode keeps failing, half of the dials go to each address.

## Test

`a_bootnode_that_has_moved_is_dialled_where_its_name_leads_as_well_as_at_its_record`, in `crates/net/src/peer_manager/tests/mod.rs`.
