# Records that led nowhere were dialled for ever

Fixed.

## How it showed

A node with a free slot was told of 100 servers that do not exist. An hour later it still dialled each of them twice a minute. One stranger can list a thousand, at anybody's addresses, and leave.

## Cause

The peer manager forgot a node only to make room for another.

## Fix

A node is forgotten when a dial to it fails, and for an hour we have had neither a connection to it nor its record. The last 32 stay, in case it is our own link that is down.

## Cost

After an outage of over an hour, all other nodes must be found again by discovery, which [keeps trying them](discovery-after-an-outage.md) for a week.

## Test

`records_that_lead_nowhere_are_not_dialled_for_ever`, in `crates/net/src/peer_manager/tests/mod.rs`.
