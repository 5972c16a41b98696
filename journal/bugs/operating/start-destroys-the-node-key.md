# A start destroyed the right `node.key`

Fixed. A tester of the tools found it.

## How it showed

After one flipped bit the node took another identity, and wrote the damaged key over the sound copy. An operator's new key with a byte order mark was overwritten with the old key.

## Cause

Damage was told from a new key only by whether the file was ASCII.

## Fix

The copy has a checksum, so the node knows which of the two files is sound. A file that is one bit from a sound copy is mended. Any other valid key is the operator's. What is replaced goes to `node.larkspur-previous-key`, with a warning.

## Cost

One more secret file. Until this release has run once, a flipped bit still changes the identity, but the old key is kept.

## Test

`no_flipped_bit_in_either_file_costs_the_identity` and the two tests after it in `crates/node/src/key_copy.rs`.
