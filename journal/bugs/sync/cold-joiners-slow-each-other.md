# Two cold joiners took over five times as long as one

Fixed. Found by a reviewer who ran `cloud.toml` with a second joiner.

## How it showed

One joiner took about 40 s. Two took over 200 s each, and read 8 to 9 GB of their own stores. Sharing must never cost more than it saves.

## Cause

- A server read the pages of a piece one at a time, and so sent a fellow about 2 MB a second. Only ranges that name a root were read ahead.
- Whenever a range of an earlier pivot came late, the joiner applied all blocks since that pivot to its whole store again. The writer read those pages itself, whole, while the download waited.
- Trading at all costs such a joiner more than it saves while its servers are fast.

## Fix

Pieces are read ahead. The blocks are applied again only to the late ranges, after a job has read their pages. With fast servers, joiners [go in a convoy](../../cold-joiners-in-a-convoy.md) and do not trade.

## Cost

A convoy takes one copy of the state from its servers' uplinks for each joiner, and cannot finish if all servers die.

## Tests

`crates/sync/tests/traps/convoys.rs`, the tests in `crates/sync/src/jobs/late.rs` and `crates/sync/src/snap/lanes.rs`, and `the_pages_of_a_piece_are_read_together_before_it_is_gathered` in `crates/serve/tests/serving/cold.rs`.
With convoys switched off three of the first fail, and without the reading ahead the last fails. The others guard against what a convoy could break, or test new functions. No test covers the job that reads for late ranges; `cloud-pair.toml` with slow servers does.
