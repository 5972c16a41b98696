# `--datadir` was overruled, and a command talked to another node

Fixed.

## How it showed

With `http` in the settings file or the environment, `status`, `submit` and `network current` ignored `--datadir` and went to
that address, with exit status 0.

## Cause

The address won wherever it came from.

## Fix

Of the two, the one from the higher source counts: flag, then environment, then file. If both are on the command line, the command
fails unless the folder's node is at that address. In the environment or a file, where both are also the settings of `run`,
the address counts.

## Cost

None.

## Test

`of_a_data_folder_and_an_address_the_one_from_the_higher_source_names_the_node` and
`a_data_folder_and_an_address_that_are_both_flags_must_name_the_same_node`.
