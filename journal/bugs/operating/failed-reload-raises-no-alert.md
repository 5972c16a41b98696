# A reload that could not start the node again raised no alert

Fixed. A tester of the tools found it.

## How it showed

The folder of `--request-log` was gone at a reload. For as long as that lasted, `/status` said "opening the store", and `/metrics` had none of the series that alerts use.

## Cause

The probes were detached from the stopped node, and the error went only to the log.

## Fix

The stopped node answers the probes until there is another, and reports `start_failed` with the error. So does a store that stays locked for 30 s. `/health` stays 200, since a restart would cure nothing.

## Cost

One more `reason_code`.

## Test

`a_node_that_cannot_start_again_under_a_new_file_says_that_it_is_stuck` in `crates/node/tests/cli/restarts.rs`.
