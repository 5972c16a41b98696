# Connections that had closed left a debt under a cap

Fixed.

## How it showed

One host opened 1,000 connections a second for 15 s to a node with `--download-rate 2Mbit`, and sent 1,500 bytes on each. When it had stopped,
an honest peer's 264 kB took 23 s to be read, in place of 1.7 s. Nothing bounded that debt.

## Cause

A connection books its turn, and then waits for it. If it ended meanwhile, the booking stayed, and the next connection of its subnet booked another at once.
The listener ends handshakes as fast as new ones come. The cap for unearned requests, which every node has, and the caps on the uplink are the same code.

## Fix

A connection that ends while it waits gives its turn back. After the same attack the 264 kB took 2.3 s.

## Cost

The last turn of a connection that is cut off is not counted against the cap.

## Test

`connections_that_end_while_they_wait_leave_no_debt_to_others`, in `crates/net/src/limits/cap.rs`.
