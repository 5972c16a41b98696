# While a large reply arrived, a joiner said that there was no fresh root

Fixed.

## How it showed

A tester of joins gave a joiner one server, 2 Mbit/s, a root every 2 s and a code of 8 MB. For 19 of 34 s it said `no_fresh_root`, counted as stuck,
and advised checking the network, its file and its clock. All were sound, and it was downloading at its link's rate.

## Cause

A connection carries one frame at a time, so the server's headers waited behind the code. The reason was worked out from the age of the last header alone.

## Fix

A stale head is no reason while a long reply is arriving from every peer that serves roots. The node then says what it is doing.
If any server is free to send a header and sends none, the chain is still said to have stopped. So it is under a root source, whose headers take another way.

## What is left

Headers can also wait behind many short replies. A follower on 100 kbit/s, whose roots are fresh for only 2 s, was still seen to say `no_fresh_root` for a moment.

## Cost

A halt that begins during such a reply is reported once the reply has ended, or has stopped advancing. Reads are refused meanwhile, as before.

## Test

`headers_that_wait_behind_a_large_code_are_not_taken_for_a_halted_chain`, in `crates/node/tests/cli/reasons.rs`.
