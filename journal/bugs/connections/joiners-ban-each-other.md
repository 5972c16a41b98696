# Honest joiners banned each other for a request that was too large

Fixed. A tester of peers and a tester of joins each found it in 0.2.0.

## How it showed

On a state with many small storage trees, five joiners dropped each other eight to ten times for "an oversized message".

## Cause

The two sides each had their own copy of one rule. A node that has not synced takes 96 KiB unasked. The asker named up to 3,072 trees, which is 101 kB by account and 209 kB by hash.
Nothing bounded the bytes of a heal's requests either. The simulator of many nodes did not look at the size of messages.

## Fix

`wire` has the one limit, `MAX_UNASKED_BYTES`. Every request with a list goes through `Request::encode_to_fit`, which measures the encoded bytes and leaves out the last items.
To the asker that is an answer that stopped early, and the rest is asked for next. It costs one more request for a batch of over 1,445 trees by hash.

A count for each kind of request was not enough: the size of a path or a sketch depends on the keys. Raising the limit would not have helped beside released nodes.
A joiner of 0.2.0 still sends such requests, and any joiner still bans it for them.

## Test

`every_kind_of_long_request_is_cut_to_what_a_joiner_takes` in `crates/wire/tests/round_trips.rs`, and `no_request_for_thousands_of_small_trees_is_larger_than_a_joiner_takes` in `crates/sync/tests/traps/debts.rs`.
Every trap, and every run of the simulator of many nodes, now fails on such a message from an honest node.
