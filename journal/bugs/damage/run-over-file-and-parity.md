# One bad run of 8 KiB cost a lone validator its state

Fixed. Found by a tester of the store.

## How it showed

Two neighbouring sectors of an ext4 disk were zeroed: one of a file of the log and the first of its parity, or the two of a file's last stripe. The node lost its root for good.

## Cause

ext4 often puts a file beside its parity. One bad sector voided a whole entry, and the first sector all entries. A column was not rebuilt unless one of its sectors matched. `mark` and its copy were neighbours too.

## Fix

An entry has two tables, and either parity sector mends by itself. Both sectors of a column of two are rebuilt. The files of the mark reach into a second sector. See [the decision](../../parity-without-a-weak-spot.md).

## Cost

See [the decision](../../parity-without-a-weak-spot.md).

## Test

`no_run_of_8_kib_of_an_ext4_disk_is_damage_to_a_store` in `crates/store/tests/store/ext4/`, and `no_bad_sector_of_a_file_together_with_one_of_its_parity_costs_the_root` in `crates/store/tests/store/parity.rs`.
