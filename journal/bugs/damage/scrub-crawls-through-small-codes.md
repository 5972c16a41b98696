# The scrub crawled through small codes

Fixed. Found by a tester of the store.

## How it showed

In a store of 21 MB with 100,000 codes, a bad code was not found in 150 s.

## Cause

A round was 192 records, whatever their size.

## Fix

A round is a megabyte.

## Cost

A store of large pages is scrubbed more slowly than before, at the documented megabyte a second.

## Test

`the_scrub_pauses_once_a_megabyte_however_small_the_records_are`. The store of `scrubs_that_are_each_stopped_early_come_to_the_end_of_the_store_too` has grown, so that it still has several rounds.
