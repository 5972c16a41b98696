# Five kinds of odd input were taken without a word

Fixed. The calls of 3 are [now answered](odd-id-failed-a-batch.md).

## How it showed

1. `init --timestamp-ms` took a time in the future, such as one in microseconds. Trust counts from the genesis, so it could not have ended before that time, and `network current` wrote files that every node refused.
2. `init` took a slot that was listed twice if one value was zero, and kept the other, whichever came last.
3. A call whose `id` was negative, a fraction or over 64 bits got no answer, and was left out of its batch's. A call after 200 spaces was said not to be JSON.
4. `--root-source http://host:85450` was taken, though that is no port.
5. `block` made blocks that no node takes: with one key twice, one next validator twice, or over 256 of them. For the last, `submit` said only "unexpected length".

## Cause

Nothing checked 1, 4 and 5. Slots of zero were dropped before the search for repeats. jsonrpsee takes a call whose `id` it cannot read for a notification.

## Fix

Each gets an error that says what is wrong, but for the spaces, which are skipped.

## Cost

A network cannot be dated more than one root interval ahead. A small request is scanned twice more before it is parsed.

## Test

`a_genesis_in_the_future_is_refused_since_its_validators_trust_would_never_end`, `no_block_is_made_that_no_node_could_take` and the list of wrong flags in `crates/node/tests/cli/bad_input.rs`;
`a_wrong_file_is_refused_with_what_is_wrong` in `crates/node/tests/dump.rs`; `no_call_that_json_rpc_allows_goes_unanswered` in `crates/node/tests/http/`.
