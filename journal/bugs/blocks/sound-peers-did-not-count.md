# A healed peer, and a new peer with `--plain-snap`, did not count as witnesses

Fixed. Found by a tester of the chain, and by the tester who kept a record of clients' requests.

## How it showed

With one of three nodes down, a node said `no_witness` for ever beside a peer that had come back in a heal. A new network confirmed no block 1 if a named peer had `--plain-snap`.

## Cause

Who was a witness depended on a peer's first `Holding`, and for block 1 on a greeting that only joiners with packed ranges send.

## Fix

[Only a hash is an answer](../../only-a-hash-is-an-answer.md). Every named peer is asked, and asked again, whatever it has announced.

## Cost

One small request to each witness every 5 s.

## Test

`a_witness_that_first_holds_nothing_counts_by_itself_only_if_it_then_shows_that_it_is_in_a_heal` and `a_joiner_says_that_it_is_empty_until_it_hears_of_a_header_and_names_no_block_until_it_has_joined` in `crates/sync/tests/traps/votes/`.
