//! Asking a source, in one call, whether a far head descends from a block of the node's own.
//!
//! The call runs at the head's hash, so only a backend that has the head can answer, and its EVM looks up the old hash on
//! that head's chain. This is the source's word, as the head is. It spares a walk, but never stands for the link to a floor.
//! Clients differ in how far back they look. So only the node's own hash shows anything, and after any other the walk goes on.

use alloy_eips::eip2935::{HISTORY_SERVE_WINDOW, HISTORY_STORAGE_ADDRESS};
use alloy_primitives::{B256, Bytes, U64, U256};
use serde::Deserialize;
use serde_json::json;

use super::{Answer, BlockRef, Call};

/// How many hashes the state records since the Prague fork (EIP-2935).
pub(super) const RECORDED_BLOCKS: u64 = HISTORY_SERVE_WINDOW as u64;

/// Nine days of mainnet. go-ethereum reads each header on the way, and goes on with that after the call has timed out.
pub(super) const MAX_DEPTH: u64 = 1 << 16;

/// A call whose result has the chain id, and then the hash of the ancestor with this `number` twice: from `BLOCKHASH`, and
/// from the state's record. `BLOCKHASH` reaches only 256 blocks, unless the call `is_renumbered` to run just after that ancestor.
pub(super) fn call(head: BlockRef, number: u64, is_renumbered: bool) -> Call {
    let code = [
        // PUSH8 number, and CHAINID to word 0.
        &format!("0x67{number:016x}46600052"),
        // Its BLOCKHASH to word 1, and the number itself to word 3.
        "8040602052606052",
        // A STATICCALL of the history contract with word 3, whose result goes to word 2.
        &format!("602060406020606073{HISTORY_STORAGE_ADDRESS:x}5afa"),
        // RETURN of words 0 to 2.
        "60606000f3",
    ];
    let mut params = vec![json!({ "data": code.concat() }), json!({ "blockHash": head.hash })];
    if is_renumbered || head.number - number > RECORDED_BLOCKS {
        params.extend([json!({}), json!({ "number": U64::from(number + 1) })]);
    }
    ("eth_call", params.into())
}

/// The chain id in the `answer` to that call, and whether the answer names this `ancestor`.
pub(super) fn shown_in(answer: Answer, ancestor: BlockRef) -> Option<(u64, bool)> {
    let result = Bytes::deserialize(answer.ok()?).ok()?;
    let ([id, hashes @ ..], []) = result.as_chunks::<32>() else { return None };
    let is_named = hashes.iter().any(|it| B256::from(it) == ancestor.hash && *it != B256::ZERO);
    (hashes.len() == 2).then(|| (U256::from_be_bytes(*id).saturating_to(), is_named))
}
