# A joiner whose pivot was a losing header waited for a whole window

Fixed.

## How it showed

The validators signed two headers for one number, and a joiner heard the loser first. Its honest peers refused 176 requests, and
it synced after 134 s.

## Cause

Peers vote by number, and no refusal by a lark/1 peer counted against a root that it announced.

## Fix

A peer that keeps refusing a root, and has later ones, no longer votes for it. That also works if the node never hears of the
winner.

## Cost

None. In the test the node is synced after 8.0 s, which is as long as reads are refused after two fresh headers.

## Test

`a_joiner_whose_first_header_is_the_losing_one_does_not_wait_for_the_window_to_pass` in `crates/sync/tests/traps/live_chain/`.
