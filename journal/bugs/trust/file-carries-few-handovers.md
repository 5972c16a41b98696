# A network file carried only the newest 256 KiB of handovers

Fixed.

## How it showed

After 39 handovers between 256 validators, a current network file had 15 of them. If all of a joiner's peers had begun with such files, and its own was from before those,
it stayed at `unknown_validators` and asked for a current file.

## Cause

[The file carries the handovers](later-file-strands-a-joiner.md). It was cut to fit a ConfigMap of Kubernetes, and it came from the node in one answer.

## Fix

The file has all handovers of the last trust period. `network current` asks the node for them a page at a time, so no answer is larger than before.

A node could instead fetch them from peers, backward by hash from its file. That was not built, because it cannot be whole. A node would be synced before it had them, and if the older nodes left meanwhile
the joiner would be stranded as before. And no header names the signers of the first handover, so a peer could hand it false signatures that get it banned.

## Cost

The file has no fixed limit. It grows by 34 KB for each handover between 256 validators, so from about 30 of those in one trust period it needs a volume in Kubernetes, and not a ConfigMap.
There is a new call, `larkspur_handovers`.

## Test

`a_network_file_passes_on_very_many_handovers` in `crates/chain/tests/validators/`, and
`the_first_network_file_joins_from_a_later_one_after_many_handovers_of_the_largest_set` in `crates/node/tests/cli/handovers.rs`.
