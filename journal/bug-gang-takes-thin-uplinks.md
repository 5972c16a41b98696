# A gang that asks for blocks can keep followers on thin uplinks behind

Open.

## How it showed

24 followers have uplinks of which the blocks need a third. Each has ten more peers, four of which it dialled, that pose as followers and ask for every block that they are offered.
The followers fall behind, and become stale. Peers that pose and do not ask only slow them.

Six peers that ask, and say at once that the block has come, do it too. They [make the uplink seem quick](bug-thin-uplinks-misjudged.md).

## Cause

Such an uplink carries three blocks in a root interval. [Its turns](bug-jam-on-thin-uplinks.md) go by chance, and the gang gets over half of them. That leaves the honest peers less than
the chain needs. A gang that really fetched the blocks would take as much under any fair sharing, and the sender cannot tell whether it does.

## Fix

None has worked. Shorter turns jam a network that has no gang. Fewer runs, tried at a lighter load, made little difference. Preferring peers that have passed blocks on to us was not tried, since the nodes
that matter most get all theirs from the validators.

A sender cannot tell a faked receipt from a true one. Believing only dialled peers, and each only once, did not stop the jam. Distrusting receipts sooner let a gang keep quick uplinks thin.

## Cost

None.

## Test

`known_issue_a_gang_that_asks_for_every_block_does_not_jam_thin_uplinks` and `known_issue_a_gang_that_fakes_its_receipts_does_not_jam_thin_uplinks`,
in `crates/sync/tests/traps/thin_uplinks.rs`, which are expected to fail.
