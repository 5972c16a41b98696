# A node did not take a restarted network's file

Fixed. A tester of validators found both ways.

## How it showed

After a validator had dated its blocks a day ahead, followers said `clock_off`, and never looked at their file. And a file that was dated 20 s ahead was rightly refused, but never tried again.

## Cause

The reasons for which the file is watched left out three that also mean "no fresh root". Each text was tried once, though one refusal depends on the time.

## Fix

All reasons that mean no fresh root count. A file that is early is found out before the node stops, and is taken when its time comes. The advice for a head from the future names both possible causes.

## Cost

None.

## Test

`a_node_whose_head_is_from_the_future_takes_a_restarted_networks_file` and `a_file_that_comes_before_its_date_is_taken_once_that_has_passed` in `crates/node/tests/cli/restarts.rs`.
