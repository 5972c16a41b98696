# No answer, no vote

Partly overturned: [only a hash from a named peer is an answer now](only-a-hash-is-an-answer.md). The part on the operator's ticket stands.

## The problem

[Asking before voting](asking-before-voting.md) had three ways round it, and each could confirm a second block of one number:

- A node with no witness asked nobody. It guessed from how the last connection had ended (a goodbye, a hang-up or silence) and from who had been first with the last block.
- A peer of 0.1.0 in repair says what an empty peer says, and an empty named peer counted.
- `--go-on-from` was spent by a file in the data folder. A folder that was rolled back whole brought the flag back to life.

## The rule

A node that names peers writes a block that no header shows only after a witness that holds its parent has answered for that number. How a connection ended no longer matters.

**How the node knows that a peer holds the parent.**

| option | result |
|---|---|
| The numbers in the peer's last `Holding` | The first plan, dropped on reading the announcer. A follower tells the node that gave it a block only after several root intervals, so every confirmation would wait that long. A restarted peer names no root at all. |
| A new message | Released peers would be no witnesses. |
| Ask for the parent's header too, in the same round trip | Chosen. The peer must have a root or blocks, and must show the parent's hash or have announced its number. One that lacks it is asked again every 100 ms. |

A peer shows a header that it has only heard of. So a follower that is still applying the parent counts, and a slow follower does not slow the validators. A peer under another network file, or on another chain, does not count.

**Block 1.** At first a named peer counted only with a complete root. A real pair then could not begin a network: block 0 is not signed, so the empty peer had nothing to join, and block 1 was refused beside all four releases.
For block 1 alone, a named peer now counts once it says that it is joining, which takes an open store. That is as weak as a wiped peer that has copied the node, which counts at any block once every named peer has a root. Only the keys' records catch either.

## The operator's word

| option | why not |
|---|---|
| a flag or a file | A unit or a disk image repeats it. |
| a signal | It names no block. |
| a Unix socket in the data folder | A path has 108 bytes at most, and a full disk may have no room for the socket. |
| a plain call over HTTP | Anybody who reaches the port could make it. |
| a call that the node's key signs | `ExecStartPost=` could repeat the command after a rollback, and a recorded call could be sent again. |
| that, with a random ticket which the process replaces at each use | Chosen. The first run of `larkspur go-on` prints the ticket with a warning. |

A script can still read the ticket and give it back, as the tests do. The ticket stops an accident, and not an operator who means it.

The flag also dropped the highest saved header. The command does not: a node that knows of a later block needs that block, or a restart of the network.
With the word in force, a connected witness is still asked and waited for once. A gap in either clock ends the word, since a machine that is resumed from an image of its memory sees one.

## What it costs

- A pair of nodes confirms nothing while either is down, even after a clean stop. [The manual](../docs/running/operating.md#when-no-peer-answers) has the steps.
- One more small request to each witness for each block. A witness of 0.1.0 or 0.2.0 answers it with the parent's block, if that has up to 64 KiB.
- A new network whose only named peer is an empty node of 0.1.0 needs the operator's word for block 1.
- A [large code](bugs/blocks/large-code-holds-up-a-vote.md) still holds up the answer. Nothing here changes that.

A validator's round, in milliseconds: 200 blocks in a row by `block --key` and `submit`, on a node that names one follower, over loopback. The versions ran alternately on three cores of a machine under heavy load.

| run | `block`, median: 0.3.0 | now | `submit`, median: 0.3.0 | now | `submit`, p99: 0.3.0 | now |
|---|---|---|---|---|---|---|
| 1 | 35 | 16 | 44 | 20 | 160 | 74 |
| 2 | 24 | 26 | 28 | 31 | 117 | 107 |
| 3 | 25 | 19 | 27 | 23 | 103 | 116 |

The load moves these figures more than the rules do, so they show no cost and no gain. A link with a delay was not measured.

With a real node of each release as the only peer, 30 blocks in a row were confirmed, and so was the next after both nodes had restarted on a stale chain. Nobody was counted as a liar.

## Tests and judges that were changed

| test | change, and why |
|---|---|
| all that gave `--go-on-from`, in `traps/votes/`, `cli/votes.rs`, `cli/handovers.rs` and the outside check | They give the word to the running node. |
| the traps' helper `submit`, and four tests that answered a question with no header | The peer now shows the parent, as a real one does. `the_answer_of_a_witness_counts_only_once_that_witness_holds_the_parent` has the peer that does not. |
| `of_two_nodes_that_lose_each_other_…`, `a_follower_takes_over_from_a_node_that_was_stopped_…` | Stricter: neither node goes on, however the other ended. |
| `a_node_that_was_given_peers_votes_once_…`, `the_first_network_file_joins_from_a_peer_that_began_with_a_later_one` | They relied on going on after a goodbye. In the first the peer stays, and the second gives the word. |
| three tests of empty named peers | Stricter: such a peer counts only with a root, or for block 1. |
| `a_released_peer_that_connects_before_its_store_is_open_counts_afterwards` | The peer is now a named one. A stranger of that kind no longer counts. |
| `the_operators_word_counts_at_one_start_…`, `a_saved_handover_does_not_spend_the_operators_word` | The note that spent the flag is gone. Replaced by tests that a pause, a restart, a new file, an answer and a later header each end the word. |
| `known_issue_` tests of a rolled-back folder and of a released peer in repair | They assert the right result now. |
| `known_issue_` tests of a node whose peers are all down, of a follower that has only the header, and of a witness that takes 6 s to answer | Ordinary tests: P37 yields to P123. |
| the outside check, where a relay keeps the only peer from hearing of the node's blocks | The check gives the word first, but only while the node says that it has a witness and that relay is up. In just that state 0.3.0 confirmed on the peer's answer. `spreading` gives the word after it has cut the link. |
| `no-room-heard` | Its relay hid the returning peer's blocks and root, so that peer passed for an empty one. It now shows them, and the story gives no word. |
| `upgrade-healing`, `upgrade-heard` | The first refusal may also be that the node is behind. With no peer, the story hands over the headers too. |
| a tester's script in which a follower went on after its only peer had stopped | A copy that gives the word does not show its bug. |
