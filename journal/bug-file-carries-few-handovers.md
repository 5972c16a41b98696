# A network file carries only the newest 256 KiB of handovers

Open.

## How it showed

After 1,000 handovers within one trust period, a node that starts from a current network file lacks the first. If all of a joiner's peers are such nodes, and its own file is from before that handover,
it stays at `unknown_validators` and asks for a current file. No data is lost, and no answer is wrong.

## Cause

[The file carries the handovers](bug-later-file-strands-a-joiner.md), and must stay small enough to hand around: Kubernetes allows 1 MiB. One handover between 256 validators has [17 KB](handovers.md).

## Fix

None for the rest. The file could instead name the oldest validators who are still trusted, and a node could fetch the handovers since then. That takes a second history beside the trusted one, into which retired validators can
put a false branch until it has been linked to the file. And a node would be synced before it had them, so the joiner could still be left without.

## Cost

None.

## Test

`known_issue_a_network_file_passes_on_very_many_handovers` in `crates/chain/tests/validators.rs`.
