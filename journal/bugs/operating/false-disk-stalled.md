# A node said `disk_stalled` on waking from a pause

Fixed.

## How it showed

Once, for some milliseconds after SIGCONT, with a sound disk. It shows again if strace slows each sync by 0.6 s and the node is
paused for 7 s while it takes a block.

## Cause

A write's age was measured by the clock, which runs on while the process is paused. One that was under way at the pause
looked as old as the pause.

## Fix

The engine's thread adds to a job's age at each report, by at most 1.5 s at a time (`driver/stopwatch.rs`).

## Cost

A real stall can be named up to a second earlier or later than before.

## Test

`a_job_ages_while_the_process_runs_and_not_while_it_is_paused`.
