# A valid network file could not join from peers that began with later ones

Fixed. The limit on their size [has since gone](file-carries-few-handovers.md).

## How it showed

The validators handed over, a node joined with a file from `network current`, and the older nodes left. A joiner with the first file, still within its trust period,
then stayed at `unknown_validators` beside that honest and synced peer.

## Cause

A node had only the handovers that it had followed itself, and so none from before its first network file.

## Fix

`network current` writes the handovers of the last trust period into the file, as `handovers`. A node gives them to peers, and to the next file. They must lead by hashes to the file's epoch, and it trusts nobody for their sake.

They are not fetched from peers, because their signatures could not be checked: no header names the first validators. A node that passed on forged ones would be taken for a liar.

## Cost

The network file has a new key, which may be left out, and grows by each handover in hex, up to 512 KiB.

## Test

`the_first_network_file_joins_from_a_peer_that_began_with_a_later_one` in `crates/node/tests/cli/handovers.rs`, and `a_network_file_passes_on_the_handovers_of_one_trust_period` in `crates/chain/tests/validators/`.
