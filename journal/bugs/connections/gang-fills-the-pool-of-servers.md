# A gang that claimed to hold the state filled the pool for servers that call

Fixed. It was found by reading, when [the pools](../../peer-pools.md) were built.

## How it showed

In a test of the peer manager, twelve callers that delivered nothing kept that pool for good. Honest servers that called later were swapped out in turn with the joiners.

## Cause

A place went to whoever came first with a record that claimed the state, and was never reviewed.

## Fix

A server among the callers that delivers verified data changes pools with a member that has never delivered, or is useless. Nobody is disconnected for it.

## Cost

An honest member that has not been asked for anything yet can become an ordinary caller. A gang whose members do deliver still keeps its places.

## Test

`a_gang_that_claims_state_keeps_no_server_that_delivers_out_of_the_pool_for_servers_that_call`, in `crates/net/src/peer_manager/tests/crowds.rs`, fails without the fix.
