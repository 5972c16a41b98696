# While a large reply arrived, a joiner said that there was no fresh root

Fixed, at the second try.

## How it showed

A tester of joins gave a joiner one server, 2 Mbit/s, a root every 2 s and a code of 8 MB. For 19 of 34 s it said `no_fresh_root`, counted as stuck,
and advised checking the network, its file and its clock. All were sound, and it was downloading at its link's rate.

## Cause

A connection carries one frame at a time, so the server's headers waited behind the code. The reason was worked out from the age of the last header alone.

## The fix that was undone

A stale head was no reason while a long reply was arriving from every peer that served roots. A tester of that fix showed that ordinary replies, back to back, count as one long one.
A joiner then did not say that the chain had halted for as long as it downloaded, and did not take the file of a restarted network. That was worse.

## Fix

The engine reports for how long every serving peer has been in the middle of *one* message. The head is excused only if it was fresh when those began.

## Cost

A chain that halts during such a message is named only when the message ends.

## Tests

`headers_that_wait_behind_a_large_code_are_not_taken_for_a_halted_chain`, in `crates/node/tests/cli/reasons.rs`, fails without the fix. `a_halt_is_not_hidden_by_replies_that_follow_each_other` guards against the first try.
