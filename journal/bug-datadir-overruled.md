# `--datadir` was overruled, and a command talked to another node

Fixed.

## How it showed

With `http` in the settings file or the environment, `status`, `submit` and `network current` ignored `--datadir` and went to
that address, with exit status 0.

## Cause

The address won wherever it came from.

## Fix

Of the two, the one from the higher source counts: flag, then environment, then file. From the same source the address still
wins.

## Cost

None.

## Test

`of_a_data_folder_and_an_address_the_one_from_the_higher_source_names_the_node`.
