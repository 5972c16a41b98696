# A node with two slots can be slow to find the one honest peer among dozens

Fixed by [pools](../../peer-pools.md), which replaced the fix below. A peer that dials us can no longer take the slot that we are dialling for, and all 40 runs settle, with handovers
(the slowest in 540 s) and without (161 s). A round of 44 subnets still takes minutes.

## How it showed

In seed 1000100000871 two nodes have two slots each. One of 44 peers is honest, far away and two roots late. The others lag, answer in part, or use up the node's processor time. After ten minutes both nodes were still syncing.
They said so, and gave no wrong answer. The seed later came to pass by chance: with other blocks and draws, its network failed 31 times of 40.

## Cause

**It did not keep the peer.** Beside a peer that late, a node needs peers for a moment before each root, and dials another. The newcomer's header ends the need. A second later the node kept whichever had delivered last,
and a near peer won that with one reply of a few hundred bytes.

**It drew at random,** every 6 s, so that no time was sure to be enough.

**What is left.** A round of 44 subnets takes over four minutes, but [goes on over a restart](restart-begins-the-search-anew.md). The far peer can also lose its turn: its dial takes a second, and a peer that dials us can take the slot meanwhile.
That counts as a failed dial, and the next came five minutes later. To give it another at once would let a gang earn dials by refusing its own members the slot.

Wide seed 4000000000032 is slow for the same reason. Its nodes have three slots, and 69 of 73 peers send 34 kB a second, where codes have up to 1.4 MB. In a run that took 261 s to settle,
they met the one fast honest peer 115 s and 191 s after the faults had ended, and kept it from then on.

## Fix

A follower that dials only one peer keeps the one that it has beside a newcomer for 5 s, or for 10 s if it delivers again. Then the one that delivered last stays, as before.

While a node with at most three slots is behind, and knows at most 96 subnets, those take turns: it dials one that has waited longest, in whole minutes. A new subnet goes to the back, and a new key changes nothing.

These are the runs of 40 that settled within ten minutes. Without handovers the nodes are not restarted whenever their trust ends, and a late peer has fewer requests.

| | as drawn | without handovers | |
|---|--:|--:|---|
| before | 9 | 24 | |
| turns alone | 9 | | The peer is dropped again. |
| keep whichever has delivered more since the newcomer came | 18 | | One second shows too little. |
| dial a dropped peer first when the node falls behind | 35 | | Two of a gang could take turns, and put off every draw. |
| 10 s for a peer that delivers again | 37 | | With turns as well, the median of 100 runs fell from 154 s to 67 s, and as many failed. |
| that, and turns | 39 | 22 | The newcomer is given every request at first. |
| **that, turns, and 5 s in any case** | 40 | 39 | Chosen. |
| the same without turns | 37 | 39 | Seed 1000040002322, of [another bug](slow-dials-throw-each-other-out.md), then fails. Not traced. |

**Turns were at first for every node,** and a second person broke that. A gang that is heard of a minute before the honest subnets got every dial until each of its own had had one.
These are the seconds until the first honest dial, as medians of nine runs of the peer manager. The first and the third row now use the draw, and so does any node with over three slots.

| slots | gang | honest | the draw | turns | |
|--:|--:|--:|--:|--:|---|
| 50 | 900 | 50 | 42 | 738 | |
| 2 | 90 | 5 | 84 | 534 | This is left. |
| 2 | 900 | 50 | 41 | over 2,400 | Each of the gang is found useless, and the next moves up. |

## Cost

A node with two or three slots frees one for an inbound peer up to 10 s later, and never while it needs peers every 2 s.
While it is behind, the peer that it has just swapped out waits for a whole round, of up to ten minutes, where chance might have brought it back sooner. So does a subnet that it hears of late.

## Test

In `crates/net/src/peer_manager/tests/`: `one_reply_does_not_win_a_newcomer_the_only_dialled_slot_from_a_peer_that_still_delivers`, `a_node_that_is_behind_tries_every_subnet_in_one_round_however_many_keys_a_gang_makes`, and the test after each.
`a_gang_that_is_heard_of_first_does_not_get_all_the_dials_of_a_node_that_is_behind` has the limits of the turns.

In `testing/simulator/src/tests/`: `two_nodes_with_two_slots_find_and_keep_the_one_honest_peer_of_44`, and `two_nodes_with_two_slots_always_have_the_one_honest_peer_within_ten_minutes`.

`known_issue_a_node_with_two_slots_tries_44_subnets_within_a_minute`, beside the first ones, shows what is left.
