//! The keys that a handshake agrees on, from which both kinds of frame take theirs.

use alloy_primitives::{B256, keccak256};

/// RLPx's `aes-secret` and `mac-secret`.
#[derive(Clone, Copy)]
pub(super) struct Secrets {
    pub(super) aes: B256,
    pub(super) mac: B256,
}

impl Secrets {
    /// Derives them from the shared secret of the two ephemeral keys, and the two nonces.
    pub(super) fn derive(ephemeral: B256, initiator_nonce: B256, recipient_nonce: B256) -> Self {
        let chain = |previous: B256| keccak256([ephemeral, previous].concat());
        let aes = chain(chain(keccak256([recipient_nonce, initiator_nonce].concat())));
        Self { aes, mac: chain(aes) }
    }
}
