# True replies were thrown away as late, and asked for again in the same way

Fixed, except for [old blocks that peers have only on disk](../following/old-blocks-come-twice.md). A tester of joins found it in 0.2.0, and a tester of Ethereum found it for access lists.

## How it showed

- A joiner's server became busy. In 120 s the joiner received 1.5 MB and stored nothing.
- An access list of 7.3 MB needed 29 s on its link, and was fetched again and again.
- A follower on 4 Mbit/s fetched seven blocks of 2 MB three times over, and then healed.
- Meanwhile each said that no peer served it. So did a follower whose link was full of chunks.

## Cause

The engine saw only whole messages. A request timed out 20 s after it became late, though its bytes were arriving, and its reply was then dropped unread.
Neither step lowered the peer's measured rate, so the next request had the same size and deadline. The link counted as full only by replies that had ended.

## Fix

- The node tells the engine how much of a message has come (`sync/src/peers/arrival.rs`). A request times out only after silence, under one upper limit of ten minutes. That replaces the special timeout for go-ethereum's codes.
- A request that has timed out is remembered, and its reply is verified and used. The timeout lowers the peer's rate.
- Unfinished replies show a full link, if over a third of the peers are sending them. No copies are asked for then, and no heal begins.
- If fewer are, tasks whose replies are arriving are copied one at a time.
  Without that, four blocks from a third of the peers were received twelve times in all, and with it six. Leaving out the copy from a punctual peer was tried too, and changed nothing.
- Chunks, and each 16 kB of a long reply, count as being served.

It costs memory for up to sixteen requests a peer. If over a third of the peers are bad, they can hold copies back by sending at half of the link's best rate, and at least 100 kB a second, until their replies end.

Counting every arriving byte toward a full link was the first idea. A new node's best rate is zero, so one peer that trickles could then have stopped all copies.

## Test

`crates/sync/tests/traps/slow_replies.rs`, and `a_node_that_gets_chunks_counts_as_being_served` in `chunks.rs` beside it. The simulator does not tell its engines of unfinished messages.

Two tests required a reply to be charged unread 20 s after it was late. They now require the same of one whose request has been forgotten.
A third required that such a reply store nothing, and now that it count for its own request.
