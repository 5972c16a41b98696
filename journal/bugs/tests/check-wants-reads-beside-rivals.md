# The simulator wanted reads while two headers of one number were fresh

Fixed. The check was wrong, and the node is unchanged.

## How it showed

Seed 105132828 failed with "a follower has not kept up: joiner 1 is unready".

## Cause

The validators signed two headers for number 6, at 2.8 s and 3.4 s. The node was down then, and saw only the second. It followed for six roots, and at 6.9 s another joiner showed it both. Both were still fresh,
so it refused reads until neither was, as it [promises to](../../../docs/design/promises.md#validators-that-change). The check expected such a refusal only straight after the second header.

## Fix

A follower may be unready if it names two rivals that the validators did sign, both were fresh when it was last synced, and one still is. Its store must keep as near to the head as ever meanwhile.
It stays a follower, so it must be synced again at the first block at which neither is fresh.

**Checked by a second person.** The old check was wrong, since it demanded reads that the promise forbids. With a refusal planted that lasts a quarter too long, this seed fails the new check at 8.5 s.
The check looks once a block, so it can excuse a refusal that began up to one root after the older header went stale. Neither check caught that plant in 210 random seeds, nor one that takes stale headers for rivals in 99.

## Cost

None.

## Test

`a_follower_that_hears_late_of_two_fresh_headers_refuses_reads_and_keeps_up` in `testing/simulator/src/tests/` is the seed.
`rivals_excuse_a_refusal_only_if_it_began_while_both_were_fresh_and_until_neither_is` in `testing/simulator/src/convergence.rs` has the limits.
