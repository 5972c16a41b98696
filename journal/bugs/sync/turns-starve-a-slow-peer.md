# The vote's turns could keep a slow honest peer from ever getting its heals in a row

Fixed. The counts [are now 2, 8, 14](../../tests-and-records-of-0.4.0.md#the-late-peer).

## How it showed

It was found by reading. Heals from a slow peer get shorter one by one, until one ends at a fresh root. [After four stale ones](late-peer-keeps-every-pivot.md) the plain vote got a turn,
in which a majority that keeps one root cuts every pass short. A peer that needed five never got them.

A turn also never ended if its heals did end, at stale roots.

## Cause

Only the vote's turns grew, and each put the slow peer's next heal further back. A turn counted only the pivots that were left unfinished.

## Fix

Both grow: the slow peer gets 4, 8, 12 pivots and so on. A heal that ends stale uses up a pivot of the turn, and starts no new one.

## Cost

If the slow peer is a bad one and the vote's first turn is not enough, it has more pivots before the second.

## Test

`a_slow_peer_whose_heals_need_ten_in_a_row_to_become_fresh_gets_them` and `a_turn_of_the_vote_ends_even_if_each_of_its_heals_gets_to_a_stale_root` in `crates/sync/src/phase/waits.rs`.
