# Very many posers, or a gang that takes old blocks, can keep followers on thin uplinks behind

Fixed, by [blocks in chunks](../../blocks-in-chunks.md) and [the sending queue](../../sending-queue.md). Unsigned chunks took [more work](unsigned-chunks-on-thin-uplinks.md). There are no turns any more. The rest tells of the design before.

## How it showed

24 followers have uplinks of which the blocks need a third, and start together. This is the last one's greatest lag in each ten roots, under two seeds. Beyond eight roots it says that it is syncing. It gives no wrong answer.

| each has also | lags |
|---|---|
| a hundred peers that claim to lack its newest block, and never ask | 9, 11, 12, 13, 21, 24; and 8, 9, 10, 11, 12, 11 |
| ten that claim to lack ten blocks, and fetch each in their turns | 8, 14, 16, 7, 4, 3; and 9, 14, 15, 9, 6, 4 |

Before [turns went by merit](gang-takes-thin-uplinks.md) the first was 8, 9, 8, 6, 4, 3; and 8, 11, 10, 8, 6, 5. That change stays, since before it six peers were enough.

## Cause

A turn that is not taken leaves the uplink idle for an eighth of a root interval. A peer that has had no turn lately has the best chance, and among a hundred there are always many.
And a gang that lacks old blocks looks like followers that are behind.

## Fix

None is built. These were tried:

- *All that dialled us have together no more chance than the dialled peers in line.* The hundred still kept followers 6 to 19 behind after 60 roots.
- *A turn that is not taken counts as a whole root interval.* With less chance for those that dialled us, that held the lag near 10. But ten peers that fetch every block then put followers up to 18 behind, against 9.
- *After such a turn, only peers that took their last are drawn.* The hundred were overcome, with lags of 3 to 6 after 60 roots. But the ten then put followers 12 to 17 behind, and they are the cheaper attack.
- *A peer that has never taken or sent a block has a quarter of the time to ask.* The hundred were overcome, with lags of 7, 6, 5, 5; and 5, 6, 5, 4. But with no gang and round trips of 200 ms, the lag after a cold start was 6 to 8, against 3 or 4.
  The rule can be kept to nodes that many have dialled, but those are honest cases too. And a hundred that fetch in their turns kept followers over 30 behind after 40 roots, with it and without.

## Cost

None.

## Test

`a_hundred_posers_at_each_follower_do_not_jam_thin_uplinks` and `a_gang_that_keeps_fetching_old_blocks_does_not_jam_thin_uplinks`, in `crates/sync/tests/traps/thin_uplinks.rs`.
