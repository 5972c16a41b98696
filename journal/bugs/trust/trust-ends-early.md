# Trust ended two roots too early

Fixed.

## How it showed

In seed 2000104105331 the trust period is 14.23 s, the validators hand over every three roots and misdate some headers, and the peers lag by five roots. A validator's node had been synced at header 8,
and its trust ended one period after header 6. It then stops, and needs a new network file. It gave no wrong answer.

## Cause

Only headers of the newest validators renewed the trust. The node had learnt of the next handover before header 8 came, and that handover was misdated, so it renewed nothing.

## Fix

A fresh header renews the trust also if its signers have just retired, which is when a node can be synced at it. So they can add no more than the time for which a root is fresh.

## Cost

None.

## Test

`a_fresh_header_from_before_a_misdated_handover_renews_the_trust_whichever_comes_first` in `crates/chain/tests/validators/`, and that seed in `testing/simulator/src/tests/`.
