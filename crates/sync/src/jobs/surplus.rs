//! True data that was not asked for.
//!
//! The verifier does not mind it, since it proves nothing false. But peers share our link equally,
//! so a third of them could burn a third of it in this way, and look useful all the while. No honest
//! server sends any, so it counts as a lie.

use alloy_primitives::Bytes;
use larkspur_trie::{Forgery, Proven, Span, Tree, proof_path_bytes};

/// Refuses a verified reply to a request for `span` if it has surplus leaves or proof nodes.
pub(super) fn refuse_surplus(proven: &Proven, span: Span, proof: &[Bytes]) -> Result<(), Forgery> {
    let is_surplus = overruns(proven, span) || has_spare_slots(proven) || is_padded(proven, proof);
    if is_surplus { Err(Forgery::Surplus) } else { Ok(()) }
}

/// A range must end with its first leaf at or past the end of its span.
fn overruns(proven: &Proven, span: Span) -> bool {
    proven.ranges().first().is_some_and(|range| {
        let keys = proven.leaves(range.tree).keys();
        keys.iter().nth_back(1).is_some_and(|key| *key > span.last)
    })
}

/// A reply may have one slot beyond its span. An account beyond the span must not bring its
/// storage.
fn has_spare_slots(proven: &Proven) -> bool {
    let storage = proven.ranges().iter().filter(|range| range.tree != Tree::Accounts);
    let wanted: usize = storage.map(|range| range.at.len()).sum();
    proven.leaves(Tree::Storage(Default::default())).len() > wanted + 1
}

/// A proof has no use for more than the paths to the ends of its range and to the last leaf sent.
fn is_padded(proven: &Proven, proof: &[Bytes]) -> bool {
    // It belongs to the accounts if there are any, and otherwise to the last storage tree.
    let accounts = proven.ranges().first().filter(|range| range.tree == Tree::Accounts);
    let Some(range) = accounts.or(proven.ranges().last()) else { return !proof.is_empty() };
    let last_sent = proven.leaves(range.tree).keys().last();
    let keys = [&range.span.first, &range.span.last].into_iter().chain(last_sent);
    let needed = proof_path_bytes(range.tree.kind(), range.root.unwrap_or_default(), keys, proof);
    proof.iter().map(|node| node.len()).sum::<usize>() > needed
}
