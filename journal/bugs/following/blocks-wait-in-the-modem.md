# Blocks lose their priority behind a queue that is not ours

Open. It was known from [the design](../../sending-queue.md).

## How it showed

Eight peers take state over an uplink of 2 MB a second, in virtual time. A block waits 28 ms in the modem. If every acknowledgement is 30 to 400 ms late, as behind a full downlink, it waits 1.1 to 1.3 s.

## Cause

The node sees a queue only as delay. If sending less does not shorten that, it takes the queue for another's and lifts its limit. Its own state then fills the modem, where nothing has priority.
Another program's upload looks the same.

## Fix

None was tried. To keep the limit would leave the uplink to that program, or idle. `--serving-rate` below the link's rate keeps the node's own bytes out of the modem.

## Cost

None.

## Test

`known_issue_such_a_downlink_leaves_the_modem_empty_for_blocks`, in `crates/queue/tests/sending/rate.rs`.
