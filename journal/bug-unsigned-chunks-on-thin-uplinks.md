# Where chunks are not signed, a gang that fetches every block keeps followers on thin uplinks behind

Open. c6ddbc0f did better here.

## How it showed

In `thin_uplinks.rs`, blocks need a third of every uplink. With a validator that does not sign [the lists of chunks](blocks-in-chunks.md), four of its tests miss their limits.

| | worst lag | limit | c6ddbc0f |
|---|--:|--:|---|
| ten peers fetch every block from every follower | 14 | 7 | kept it |
| no attacker, after twelve roots | 4 | 3 | kept it |
| three fetch without pause | 8 | 7 | missed it |
| ten keep fetching old blocks | 12 | 7 | not run |

## Cause

A block is then passed on only whole, so its first holders should serve one asker at a time. The sending queue shares equally within a rank. Honest askers give way to each other by lot, and a gang does not.

## Fix

None. Validators that sign the lists avoid it. The queue could finish one asker's block before it begins another's; that was not tried.

## Test

`known_issue_a_gang_that_fetches_every_block_does_not_jam_thin_uplinks_if_chunks_are_not_signed`, in `crates/sync/tests/traps/thin_uplinks.rs`, which is expected to fail.
