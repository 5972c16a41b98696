# A stream that was made under `nohup` could not be restored

Fixed. Found by a tester of the operator's tools.

## How it showed

`backup` succeeded, and `restore` said that the stream goes on after its first backup.

## Cause

`nohup` sends standard error to the same file, so the closing note followed the archive. `restore` refused any bytes there.

## Fix

`restore` refuses only a second archive. So such files of 0.4.0 can be restored too. A warning that comes before the archive still spoils such a file.

## Cost

None.

## Test

`a_stream_that_shares_its_file_with_standard_error_is_restored` in `crates/node/tests/cli/streams.rs`.
