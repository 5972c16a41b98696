# A joiner that asked for very small codes was read as slowly as a flood

Fixed.

## How it showed

Three million accounts, each with its own code of 45 bytes, took 170 to 184 s to join from one server. `f90de9f` took 92 and 118.

## Cause

A connection [earns its requests by taking answers](flood-of-requests.md), two bytes for each. A code's hash takes 33 bytes, and codes that are alike compress to a few.
So the server read most of the last requests at 128 kB a second.

## Fix

Each code in an answer earns its hash, whatever its size (`CodeBonus` in `limits/requests.rs`). A flood can earn that too, and for an eighteenth of what it sends. So:

- A request that names a code twice has no bonus.
- Four connections at a time have it. A place is free 30 s after its last use, and no sooner if its connection ends.
- Once a request comes while the node is behind and waits for a reply, nobody has it for ten minutes.

The join now takes 54 s, against 172 s without the fix on the same three cores of a busy machine.

The flood was tried for a minute on a state with every code of two bytes, asking for 1,024 of them over and over. `/ready` was asked 30 times.

| who has the bonus | downlink | connections | times unready |
|---|---|---|---|
| nobody, as before | 20 Mbit/s | 130 | 0, 0, 0 |
| all, with no pause | 20 Mbit/s | 130 | 10 |
| all, with the pause, for 1 MB of requests a second together | 20 Mbit/s | 130 | 1, 1, 3, 4 |
| **four, with the pause** | 20 Mbit/s | 130 | 0, 0, 0, 0 |
| | 8 Mbit/s | 4 | 0 |
| | `--download-rate 20Mbit` | 4 | 0 |

Counting answers by their size before compression was not built. One code that is named a thousand times would then earn a flood in any state.

## Cost

A fifth joiner of such a state at one server is read as slowly as before. So are all while a stranger holds the places, and for ten minutes after the server was behind.
Only the hashes of codes have a bonus. A program that answers with `NetworkHandle::send` instead of `answer` gives none.

## Test

`requests_for_very_small_codes_are_not_taken_for_a_flood` in `crates/net/tests/sockets/budgets.rs`. In `limits/requests.rs`: `small_codes_earn_their_hashes_unless_they_are_repeated_or_missing` and
`only_a_few_connections_have_the_bonus_and_none_after_we_have_needed_the_downlink`.
