# The loss of a file of the log can cost more than that file had

Open.

## How it showed

`make outside` removes the oldest file of a follower's log, crashes it during the repair, and counts what it then fetches. It allows the file's size, a page, and the blocks since.
Once, at `64bdcc8`, the node fetched 5.01 MB where 4.93 were allowed; the repair had lost 4.43 MB of pages and code. In six more tries it fetched 70 to 77% of what was allowed.
At `6811c89` one try of six fetched 6.22 MB where 4.92 were allowed, so it is not new. The node was synced again each time, and no answer was wrong.

## Cause

Not known. The repairs that failed had lost about as much as those that passed.

## Fix

None has been tried.

## Cost

None.

## Test

The claim `repair` of `make outside`, whose limit is unchanged. That one kind of damage is listed as a known issue in `claims.go`, and the other eight still fail the check.
