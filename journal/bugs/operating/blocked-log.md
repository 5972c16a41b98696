# A log that could not be written froze the node and its signals

Fixed.

## How it showed

After Ctrl-S on its terminal, or with its log on a stalled disk, a node stopped answering at its next line, and ignored
SIGTERM and SIGINT. Any stranger could cause such a line by lying. SIGTERM was not heeded while the store opened either.

## Cause

Every thread wrote the log itself, some with a lock held. The thread that handled signals also logged, drew the bars, read
files and opened the store.

## Fix

One thread writes standard error, from a queue of 4,096 lines (`screen.rs`). Others never wait for it, so no lock can be held
over a write. Lines that find no room are dropped, and counted in a later line. Signals have a thread that does nothing else,
and it ends the process 4.2 s after SIGTERM or SIGINT whatever the rest is doing (`signals.rs`).

## Cost

Lines are lost while the log is blocked and the queue is full. A kill or a crash loses those still in the queue.

## Test

In `crates/node/tests/cli/blocked.rs`: `a_node_whose_log_is_blocked_takes_blocks_and_a_network_file_and_stops`,
`a_log_that_is_read_again_says_how_many_lines_it_has_dropped` and `a_node_that_is_stuck_while_it_starts_ends_on_a_signal`.
