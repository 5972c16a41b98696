# One odd mount hid the container's limits

Fixed.

**How it showed.** A tester of the outside world ran a node in a control group of 200 MiB, beside a mount with an empty source or a name that is not UTF-8. It gave no warning, and sized itself by the machine.

**Cause.** `procfs` fails for the whole table of mounts at one such line.

**Fix.** Each line is parsed by itself.

**Cost.** None.

**Test.** `an_odd_mount_hides_no_control_group` in `crates/node/src/machine.rs`.
