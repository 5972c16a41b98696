//! The bound on memory, judged from what a process frees when it ends.
//!
//! Held roots, heals, blocks and the backlog each have a setting. All else may grow with the state, the window
//! and the number of peers, and with nothing else: not with time, nor with what blocks do.

use larkspur_adversary::Behaviour;

use crate::chain::Chain;
use crate::links::ALWAYS_READ_BYTES;
use crate::node::Weights;
use crate::promises::{Verdict, Violation};
use crate::setup::Setup;

/// What each part may have however small all else is.
const FIXED_BYTES: usize = 128 << 10;

/// What a part may keep about one peer, or about one header.
const RECORD_BYTES: usize = 2 << 10;

/// A branch of the store's index.
const BRANCH_BYTES: usize = 1 << 10;

/// The store's cache of the branches that old roots had.
const UNDONE_BYTES: usize = 1_024 * BRANCH_BYTES;

pub(super) fn is_within_bound(weights: Weights, setup: &Setup, chain: &Chain) -> Verdict {
    let Some(flat_bytes) = chain.peak_flat_bytes.filter(|_| setup.has_tight_memory()) else {
        return Ok(());
    };
    let peers_bytes = setup.peers.len() * RECORD_BYTES;
    let headers_bytes = setup.store.retained_roots as usize * RECORD_BYTES;

    // Pages are at least half full on the whole. Keys in a clump have a branch for each shared nibble.
    let depth = 1 + (64.0 * setup.shape.clustered) as usize;
    let index_bytes = flat_bytes * 2 / setup.store.page_bytes * depth * BRANCH_BYTES;
    let heal_bytes = if weights.is_healing { setup.store.heal_bytes } else { 0 };
    // The limits are passed by at most one write, which may replace all of the state.
    let undo_bytes = setup.store.history_bytes + heal_bytes + flat_bytes;
    let undone_bytes = (index_bytes * setup.store.retained_roots as usize).min(UNDONE_BYTES);
    let store = undo_bytes + headers_bytes + index_bytes + undone_bytes;

    // The backlog is held as replies, as leaves and as pages, and a bad peer's reply may be too large.
    let bad_peers = setup.peers.iter().filter(|peer| peer.behaviour != Behaviour::Honest).count();
    let backlog_bytes = 3 * setup.checkpoint_bytes + bad_peers * ALWAYS_READ_BYTES;
    // Debts, and the caches of trie nodes, which are not full with so small a state.
    let caches_bytes = 2 * flat_bytes;
    let engine =
        setup.block_cache_bytes + backlog_bytes + caches_bytes + headers_bytes + peers_bytes;

    let parts = [
        ("store", weights.store, FIXED_BYTES + store),
        ("engine", weights.engine, FIXED_BYTES + engine),
        ("peer manager", weights.network, FIXED_BYTES + peers_bytes),
    ];
    match parts.into_iter().find(|(_, bytes, limit)| bytes > limit) {
        Some((part, bytes, limit)) => {
            Err(Violation::Bound(format!("its {part} has {bytes} bytes of memory, of {limit}")))
        }
        None => Ok(()),
    }
}
