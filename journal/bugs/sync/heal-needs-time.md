# A node that gets no blocks stayed syncing if its heals were slow beside the chain

Fixed. A hurry [has since come to do more](heal-outlasts-freshness-among-many-peers.md). What is left, where the link is the limit as well, is [open](heal-through-a-thin-link.md).

## How it showed

No honest peer had blocks. No wrong answer was given.

- The only peer was 400 ms away and kept one root, for a second. An account seven levels deep changed in every block. The node was not synced in 200 s.
- In seeds 1000000000083 and 1000000000437 the honest peer is 0.6 root intervals away and over two late. Every heal ended, but at a root that was stale or nearly so.

## Cause

A heal learnt one level of the trie in a round trip, and all that it asks must be of one root. The traces showed more that cost round trips:

- A peer had twelve requests open at most, however small, so a wide level took several.
- Near the leaves, each extension and each branch took one.
- The count of lost passes began anew with each heal, so a majority that keeps one root cut short the first passes of every one.

## Fix

A heal that ends after half of its root's freshness now counts as a lost pass. The count is kept until one ends within [a sixteenth](hurry-ends-too-soon.md), or blocks take over. From two on, a pass is *in a hurry*:

- It *guesses*: it asks at its start for the places that differed in the last two passes, 320 at most (`snap/guesses.rs`). The answers are kept by their hashes, and one is used only when a verified parent names it.
- A snap/1 peer is asked for all of a small subtree at once, and for the children of a place where we have one leaf or none.
- A peer may have 64 requests open.

These spend bytes, so they apply only to a peer whose replies take at most 1.5 round trips, of at most two seconds, and to a pass with few open nodes. An answer to a guess is charged to the peer's
[allowance](../../../docs/design/bound.md#bytes-that-prove-nothing), and credited if it is used. Guesses stop at three quarters of the allowance, so they get no honest peer suspended, and they are never a failure.

Tried and not kept: fewer nodes in a request. The two seeds passed as well without it. The usual wait for blocks [was dropped later](../following/vain-waits-for-blocks.md).
Small subtrees as ranges were [measured earlier](../../healing-by-nodes.md): each costs a proof.

When this was written, seed 1000000000083 settled in 28 s, and is back in the sweep. Seed 1000000000437 settled in 116 s.
That one had little to spare: its good heals ended 4.3 to 5.9 intervals after their roots, and it needs 6. It failed while peers that hold every answer for 21 s were sent guesses.

## Cost

A pass in a hurry fetches nodes that it does not need, and plain nodes where diffs would be smaller. Other passes are as they were. No format or protocol has changed.

## Test

`a_node_heals_from_a_far_peer_that_keeps_only_the_newest_root` and `false_answers_to_guesses_are_never_used_and_use_up_the_allowance` in `crates/sync/tests/traps/live_chain/`.
`a_node_whose_heals_would_outlast_what_is_fresh_hurries_and_becomes_synced` and the sweep of distant seeds in `testing/simulator/src/tests/`.
