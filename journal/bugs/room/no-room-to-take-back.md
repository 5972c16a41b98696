# On a full disk, a store whose heal had to be taken back never opened

Fixed.

## How it showed

It was found by reading, and then shown on the simulated disk. A store was stopped in a heal, one bit of that heal was flipped, and the disk was full. Every repair failed for want of room, although the reserve had it.
An opening that takes back a block on trial, with a heal under it, runs the same code.

## Cause

If the unwanted writes begin inside a file, what is left of that file is copied. That comes before the store is open, and only a store that was open gave up its reserve.

## Fix

If there is no room to cut the log, the reserve is removed and the cut is tried again.

## Cost

None. The reserve is made again once there is room.

## Test

`a_heal_is_taken_back_in_the_room_of_the_reserve`
