# One connection that never sent its Status took all of `--download-rate`

Fixed.

## How it showed

A join that takes 8 s at 20 Mbit/s had 11.5% of the state after 90 s, beside one connection that sent junk of 1,000 bytes after its Hello.
That host was never banned.

## Cause

Messages before the Status drew on no allowance. And reads of under 1 KiB could run a second ahead of the cap, on a credit that all
connections shared. One connection kept that credit spent, so every other got one turn a second. `--serving-rate` had the same credit.

## Fix

All that a handshake receives beyond 2 KiB is charged to its address, however the handshake ends, and one that has passed 16 KiB is ended.

Both caps are now shared by subnet, and within a subnet by host (`limits/cap.rs`). Each connection has a credit of its own for small messages,
of at most 4 KiB. The same join then took 9 s from four servers, and 8 s from one.

## Cost

Under a cap that is in full use, a small message now waits its turn once in every 4 KiB. Before, it never waited.

## Test

In `crates/net/tests/sockets/budgets.rs`: `junk_before_the_status_costs_the_slot_and_the_next_handshake` and
`a_flood_of_small_requests_does_not_take_the_download_cap_from_another_subnet`. The tests of `limits/cap.rs` have the shares, and replace the
one that asserted the common credit.
