# An interrupted stream kept a whole old store on the disk

Fixed. Found by a tester of the operator's tools.

## How it showed

After Ctrl-C, `state/backup.larkspur-draft` stayed, with a hard link to every file of the log. Once the node had rewritten its state, the folder had 563 MB at a limit of 525 MB. An interrupted restore left its draft in the same way.

## Cause

Only the command itself, or the next one, removed a draft.

## Fix

A running node removes either draft if nobody holds its lock.

## Cost

Two calls of `stat` each time that the node looks at its disk.

## Test

`a_node_removes_the_drafts_of_a_killed_stream_and_restore_and_not_one_that_is_in_use` in `crates/node/tests/cli/streams.rs`.
