# A crowd that had every code never finished, if there were a few thousand

Fixed. A tester of joins found it in 0.2.0. The same case had [a second cause](crowd-is-stranded.md).

## How it showed

Four joiners of a state with 6,000 codes lost their server when every code was on some joiner's disk. They traded until each lacked a few dozen, and stopped.

## Cause

A fellow was asked for a code or a small tree only if that was among the last 2,048 that it had named, or if it owed nothing in the account's cell. Two fellows that each lacked an older code of one cell never asked each other.

## Fix

While it has no server, a joiner asks idle fellows for the trees and codes that nobody has named (`guess` in `sync/src/snap/stranded.rs`). Those requests are small, and a refusal only makes the fellow rest.
That rest, of up to two seconds, also delays other requests to it. So the guessing begins only after five seconds in which nothing came: at first it began at once, and disturbed crowds that were still trading. Longer hints would only have moved the limit.

## Test

`a_joiner_without_a_server_gets_the_trees_and_codes_that_its_fellow_has_and_has_not_named` in `crates/sync/tests/traps/debts.rs`. Three simulated crowds with 12,000 codes did not show the bug.
