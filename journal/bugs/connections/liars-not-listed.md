# Some liars were dropped without a trace, and one that hung up in time was not banned

Fixed. Testers of peers found both in 0.2.0.

## How it showed

The sender of a malformed request, an unknown message or an oversized one was dropped, but `/status` had it in neither `liars` nor `lies`.
A peer that forged a chunk and hung up before the block showed that was neither listed nor banned.

## Cause

Three places found lies, and only the engine's were recorded. The engine, the record and the peer manager each also ignored a connection that had ended.

## Fix

The network and the serving threads tell the engine of each breach, so all lies take one path. The network remembers the last 1,024 connections that ended, and bans such a liar like any other.

Two cases are not listed. A frame that fails authentication may have been spoilt on its way. Storage that does not match may be go-ethereum's accident, which cannot be told once its sender has gone.

## Test

`the_sender_of_a_malformed_request_or_of_an_oversized_message_is_listed_as_a_liar` in `crates/node/tests/cli/reasons.rs`,
`a_peer_that_forges_a_chunk_and_hangs_up_is_reported_once_the_block_shows_it` in `crates/sync/tests/traps/chunks.rs`, and `a_liar_that_has_hung_up_waits_like_any_other_and_can_be_pardoned` among the peer manager's tests.
