# `verify`, `backup` and the scrub checked the kernel's cache

Fixed. Found by a tester of the operator's tools, and by one who went by other projects' bug reports.

## How it showed

A sector rotted on the device while its bytes were cached. The scrub found nothing, and both commands succeeded. After a remount neither the store nor its backup opened.

## Cause

All made ordinary reads, which also kept a small store in the cache. The simulated disk's rot changed the cache and the device together.

## Fix

They read with `O_DIRECT`, as does the check after a crash. The node writes back what only the cache still has. See [the decision](../../reading-the-device.md).

## Cost

The commands open and read the store once more. The check after a crash no longer warms the cache, and has one read under way for each core. Neither was measured.

## Test

`a_check_from_outside_fails_just_if_the_store_would_after_a_reboot_and_keeps_the_cache`, `the_scrub_writes_back_what_only_the_cache_still_has` and `the_check_after_a_crash_writes_back_what_only_the_cache_still_has`.

## A lead that showed no bug

Beside a running node, `verify` copies the mark and the last file of the block log through the cache. With either garbled under the cache it passes, and so it does after a reboot, since the state needs neither.
`that_holds_for_the_mark_and_the_block_log_of_a_running_store` compares the two.
