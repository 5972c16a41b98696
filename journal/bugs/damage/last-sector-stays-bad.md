# An unreadable last sector was never written back

Fixed. Found by a tester of the store.

## How it showed

The node logged that the disk does not take the sector back, at each pass of the scrub, though the disk took every write.

## Cause

The last sector is written only up to the end of the file. ext4 reads a block before it writes a part of it, and that read failed.

## Fix

If that write fails and the sector cannot be read, the sector is marked as never written, with `FALLOC_FL_ZERO_RANGE`, and written again. We first punched a hole. The file was then sound, but in a new place, and the bad sector went unwritten among the free ones.
Writing a whole sector and cutting the file back would change its size for a moment, and a crash could keep that.

## Cost

None.

## Test

`an_unreadable_last_sector_of_a_file_on_ext4_is_written_back` in `crates/store/tests/store/ext4/`.
