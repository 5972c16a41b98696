# One start with a wrong network file bound an upgraded join to it

Fixed. Found by a tester of the operator's tools. No release had it.

## How it showed

An unfinished join of 0.2.0 was started once with another network's file, and no peer. From then on the right file was refused.

## Cause

Such a folder names no genesis, and any commit gave it the configured one, even one that wrote no data.

## Fix

Only a write that adds data does so. That data has been proven against a header of the configured network.

## Cost

None.

## Test

`a_join_that_names_no_genesis_takes_one_only_with_new_data`
