# A heal in a hurry asked for more paths than a server looks up

Fixed.

## How it showed

With 3,000 accounts that all change, one `GetTrieNodes` had 1,816 paths. Our server and go-ethereum stop after 1,024 at most, and an answer that ends far short counts as its peer's failure.

## Cause

A request is sized by its nodes, and [in a hurry](heal-needs-time.md) each can take thirty paths.

## Fix

Only so many of a request's nodes are hurried as keep it within 1,024 paths.

## Cost

The others may take another round trip.

## Test

`a_heal_in_a_hurry_asks_for_no_more_paths_than_a_server_looks_up` in `crates/sync/tests/traps/live_chain/`.
