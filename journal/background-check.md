# The check after a crash can run in the background

**Overturned:** the switch is gone, since [a start now checks only the newest files](a-start-that-does-not-grow.md).

## The problem

After an unclean stop a node reads every page and code before it answers. By arithmetic that is 24 minutes for 180 GB on a cloud disk of 125 MB/s, after each kill for lack of memory.

The check buys little. A crash can harm only what lies past the mark, which every opening reads, and each read checks its record's checksum and hash. What the check finds is damage that came with the crash, as on a disk that lies about its syncs.

## Options

| | |
|---|---|
| Always in the background | No. `synced` would no longer mean that all of the root was on the disk after a crash, which is when that is most in doubt. |
| **A switch, `--background-check`** | Chosen. The check itself is the same, and a stop before it ends still leaves the next start to make it. Only the wait goes. |
| Slow the check, to spare the reads beside it | Not built. It would lengthen the time in which damage is unknown. What the check costs those reads on a slow disk was not measured. |
| Newest files first | Not built. The check goes on from one position after a mending, which needs one order. |

The wait stays if the mark was lost, or once the process has met damage: one bad sector is seldom alone, and the node would go in and out of `synced` at each.

## Test

`a_check_in_the_background_is_waited_for_only_once_damage_has_shown` in `testing/simulator/tests/supervisor.rs`.
