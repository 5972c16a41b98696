# Peers that only posed as followers held up every run on a thin uplink

The turns and probes described here were replaced by [blocks in chunks](../../blocks-in-chunks.md).

Fixed, for thirty of them. [Far more, or those that take old blocks](many-posers.md), can still keep followers behind. [Turns by merit](gang-takes-thin-uplinks.md) had brought both flaws in.

## How it showed

24 followers have uplinks of which the blocks need a third. Each has thirty more peers, four of which it dialled. They claim to lack only its newest block, and never ask for it.
The last follower fell behind without end. Before turns went by merit it kept up.

## Cause

1. A run waits while most of the line is further ahead. Anyone can dial a node and claim that, so no run went on, and no follower got ahead to pass blocks on.
2. A run also gives way to a peer that is owed a turn. Only a turn that was taken paid that debt. A peer that had once been the first with a block, and then never asked, was owed for good.

## Fix

Only peers that we dialled count as being ahead. A turn pays a debt whether it is taken or not.

The last follower's greatest lag in each ten roots, with 24 real engines in virtual time, under two seeds:

| | lags |
|---|---|
| before | 4, 5, 7, 9, 12, 15; and 6, 7, 9, 12, 16, 23 |
| with the first fix | 4, 3, 3, 3; and 6, 5, 3, 3 |
| the same, if each poser has once passed on a block | 6, 10, 10, 10, 13, 11; and 9, 10, 13, 14, 18, 9 |
| that with both fixes | 6, 7, 6, 4, 3, 3; and 9, 9, 9, 6, 6, 4 |

**What failed.** *A run that never waits for those ahead.* Ten peers that take old blocks then kept followers 10 to 14 behind after 80 roots, against 4.

## Cost

None was seen. With ten peers that fetch every block, and with no gang, the lags were as before.

## Test

`posers_that_outnumber_the_followers_do_not_hold_up_every_run` in `crates/sync/tests/traps/thin_uplinks.rs`, and `a_peer_that_lets_its_turns_pass_is_owed_no_more` in `crates/sync/src/chain/turns.rs`.
