# A jam on thin uplinks could turn a network to healing for good

Fixed.

## How it showed

24 followers' uplinks suddenly become so thin that the blocks need a third of them. The test for that passed, but only by who had dialled whom. In one of six other draws, with no bad peer,
the last follower was 30 roots behind after 80, and not gaining. With one peer that claims every root it was two of six.

## Cause

A node does not wait for a jam if [over a third of its peers hold the next root and do not offer its block](thin-uplinks-misjudged.md). But a peer on a thin uplink offers only the blocks that it knows us to have,
and one more in our turn. A node that has just fetched a few blocks is ahead of what its peers know, so for a moment all of them seemed to have skipped the next.

It then healed. A node that has healed really lacks those blocks, so its neighbours healed too, over the same uplinks.

## Fix

A peer whose offer ends up to four blocks before the one that we need has not skipped it. In twelve draws the last follower was then back within three roots after at most 35.

A longer wait for a block that nobody offers made it worse.

## Cost

If the uplink seems thin, and one peer offers the next block and never sends it, while most others have turned to healing within the last four roots, a node waits 32 intervals once, and not four.

## Test

`offers_that_trail_in_a_jam_do_not_turn_a_network_to_healing` in `crates/sync/tests/traps/thin_uplinks.rs`.
