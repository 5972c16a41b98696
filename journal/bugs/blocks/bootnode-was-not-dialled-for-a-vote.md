# A node that named only bootnodes did not dial them for a vote

Fixed before a release had it. Found by a tester of the chain, who attacked [the new rule for votes](../../only-a-hash-is-an-answer.md).

## How it showed

Twelve nodes with four slots each knew only a bootnode. Eight said `no_witness`, and `block` refused for 47 s, although the bootnode was up and synced.

## Cause

Only named nodes can answer for a vote. A node stays connected to its static peers, but a bootnode is an ordinary peer, which either side drops for another.

## Fix

While a block or a header is wanted and no witness vouches, the node dials its bootnodes, and keeps those connections outside its slots. Nodes that no validator uses dial nothing more.

## Cost

The first block waits for a dial. A full bootnode treats the node as any other caller, and may turn it away for a time or drop it later. Only `--peer` on both sides assures a slot.

## Test

`a_node_looks_for_a_witness_only_while_a_validator_wants_a_vote_and_none_vouches` in `crates/sync/tests/traps/votes/witnesses.rs`, and `a_full_node_dials_its_bootnode_on_demand_and_waits_a_moment_after_a_failure` in `crates/net/src/peer_manager/tests/mod.rs`.
