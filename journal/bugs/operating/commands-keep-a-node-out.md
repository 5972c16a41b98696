# A command that read the store kept a node out, and a reload then ended the node

Fixed.

## How it showed

Under an `export`, `verify` or `backup` that began while the store was closed, a node did not start, or stayed `disk_full`
with room to spare. A SIGHUP then made it ignore SIGTERM for a minute and exit 1. A node also exited on a valid new file if
its `--advertise` name could not be looked up just then.

## Cause

The commands held the store's lock for as long as they ran. The restart after a reload slept on the thread that handled
signals, and any failure of it ended the process.

## Fix

`Store::open_to_read` opens the files of a closed store and lets go of the lock at once. A later writer never adds to those
files. A starting node waits out that moment. Reading a closed store as a running one is read, up to its mark, was rejected:
a power cut may have torn the mark, and the command would then fail on a sound store.

After a reload the node tries the new file and then the old until one starts, and heeds signals meanwhile. The advertised
name is looked up once.

## Cost

A backup of a stopped node copies the snapshot of the index, which it used to link. A reload does not notice a new address of
the advertised name; a restart does.

## Test

In `crates/node/tests/cli/blocked.rs`: `a_node_starts_under_an_export_which_still_writes_the_state_that_it_began_with`,
`a_node_that_cannot_start_again_after_a_reload_keeps_trying_and_heeds_signals` and
`a_reload_does_not_look_up_the_advertised_name_again`.
