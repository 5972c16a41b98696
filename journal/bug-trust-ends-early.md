# Trust ended two roots too early

Open.

## How it showed

In seed 2000104105331 the trust period is 14.23 s, the validators hand over every three roots and misdate some headers, and the peers lag by five roots. A validator's node had been synced at header 8,
and its trust ended one period after header 6. It then stops, and needs a new network file. It gave no wrong answer.

## Cause

Not traced.

## Fix

None has been tried.

## Cost

None.

## Test

`known_issue_trust_lasts_a_whole_period_from_the_last_root_beside_lagging_peers_and_misdated_headers` in `testing/simulator/src/tests.rs`.
