# A backup of a damaged store exited with 0, and one of a mended store failed

Fixed.

## How it showed

- With one flipped bit in a page, `backup` named the root and exited with 0. The copy did not verify. It was the same with links.
- After a bad sector had been mended, `backup` to another disk failed with "Input/output error", although the node verified.

## Cause

A backup linked or copied whole files and looked at none of them. A mending leaves the bad file where it is, so a copy had to read the bad sector.

## Fix

- The command opens its draft and verifies it as `verify` would, before it gives it its name. Of an unfinished join it reads every page and code. If that fails, so does the command, and the draft is removed.
- A sector that cannot be read, also after the usual pauses, is copied as zeros. The check then shows whether it was garbage.

## Cost

A backup takes as long as `verify`, also by links. It took moments.

## Test

- `a_backup_that_would_not_verify_fails_and_leaves_nothing`
- `a_bad_sector_that_has_been_mended_does_not_stop_a_backup_that_has_to_copy_its_file`
