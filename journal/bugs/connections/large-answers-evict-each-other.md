# Large answers evicted each other, and no join ended

Fixed, and the sender's half of this fix has since been [replaced](../../making-large-answers-again.md). A tester of peers and a tester of joins found it.

## How it showed

Twelve joiners asked a server with 256 MiB and 20 Mbit/s for one code of 8 MB. After 181 s none had it, and the server had made 8.7 GiB of answers.
A joiner with 256 MiB that asked ten servers for such codes dropped them 784 times, and stored nothing. Followers that came back for one large block did the same to each other.

## Cause

Nothing kept large answers within the memory for messages before they began. Past the limit, the connection with the most bytes times age was evicted.
Among equals that is the one nearest to its end. It asked again, and evicted the next.

## Fix

Both sides [reserve the memory first](../../../docs/design/limits.md#large-answers), and the others wait. Waiting had once been rejected because a few unfinished messages would stop everyone.
So only answers that cannot be cut wait, and a line that hardly moves loses its slowest transfer. These ways were weighed, and only the last was built:

| who is evicted while others wait | why not |
|---|---|
| nobody | two peers that trickle stop all large answers |
| whoever has held its memory for a fixed time | on a thin link nothing ends, which is this bug again |
| whoever is below a fixed rate | many honest transfers that share a thin link are all below it |
| **the slowest, if the whole line is below a least rate, or far below what a waiting peer has shown** | chosen |

At first a slow peer could be evicted for its own next answer, which waited only for the one before. That was found by reading, and `a_slow_peer_is_not_evicted_for_its_own_next_answer` shows it.

A server learns an answer's size by making it. Reserving what the request allows would have put every request for one small code in the line.

| case | before | after, one run each |
|---|---|---|
| twelve joiners, one code | none in 181 s; 8.7 GiB of answers | all in 41 s; 92 MiB |
| one joiner, ten servers, twelve codes | nothing in 181 s | 96 s |
| one joiner, twelve servers, ten codes | at most one code in 160 s | 79 s; 2.4 copies |
| twelve followers, one block | 130 s; 4 GiB | 30 s; 69 MiB |

Nobody was dropped in any of these.

## Cost

An answer that has to wait is read twice. Bad peers can delay large answers, as the design document says. With little memory, slow honest readers are served two at a time though the link has room.
A joiner that waits for its own memory does not read, so a server whose whole line consists of such joiners drops one. A joiner still asks a second peer for a code that is late, which makes the extra copies.

## Test

`more_large_replies_than_the_memory_holds_all_arrive`, in `crates/net/tests/sockets/budgets.rs`, and `a_server_with_the_least_memory_sends_a_large_code_to_many_joiners_and_evicts_none`, in
`crates/node/tests/cli/big_blocks.rs`. `a_large_reply_that_only_trickles_makes_way_for_one_that_waits` and the tests in `crates/net/src/limits/transfers.rs` guard against a fix that goes too far.
