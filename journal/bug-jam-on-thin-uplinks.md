# Followers on thin uplinks fall behind without end

Open.

## How it showed

24 followers have uplinks of 1 Mbit/s, of which the blocks need about a third. Four get each block from the chain. The other 20 were stale after 30 s, and
19 roots behind after 90 s, still losing ground. It needs no fault and no bad peer.

Twenty followers at 3.5 Mbit/s stayed 3 to 5 roots behind with blocks of 2,000 and of 2,500 changes, and with the first came back from a pause of 20 s in under a minute.

## Cause

This is from reading the code, and the rate at which the lag grows fits it. A node offers a block to all its peers within one root interval, however thin its uplink is. So all
twenty ask the same four, each of which can send about three copies in that time. They get the block together and late, and nobody is left to pass it on to. Once behind they ask
for the later blocks too, which only the four have. Then they turn to healing, from the same four.

## Fix

None has been built. A sender could offer a block to no more peers than it can serve, but [the limit of one interval](offering-blocks-in-turn.md) is what keeps peers that pose as
followers from holding a block back. A receiver could prefer the peer that is least far ahead, but a gang can claim to be that peer. Either needs the search for gangs run again.

## Cost

None.

## Test

`known_issue_followers_keep_up_when_blocks_need_a_third_of_their_uplinks`, in `testing/lab/tests/runs/scenarios.rs`, which is expected to fail.
In a bad jam its joiner never syncs either, and the run lasted the default fifteen minutes. The joiner now has two.
