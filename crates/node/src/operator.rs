//! How a caller proves to be the node's operator, who is whoever can read its key.
//!
//! A call that changes the node's peers carries a [token](admin_token). The operator's *word*, that the chain has not gone
//! past the node's block, needs more. It is signed with the node's own key, so reaching the HTTP port is not enough to give it. It names a random
//! *ticket* that the process holds only in memory, and replaces after each use. So no unit file, disk image or
//! recorded call can give the word again.

use alloy_primitives::{B64, B256, Bytes, keccak256};
use parking_lot::Mutex;
use secp256k1::ecdsa::Signature;
use secp256k1::{Message, PublicKey, SecretKey};
use serde::{Deserialize, Serialize};

/// The parameter of `larkspur_goOn`.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OperatorsWord {
    /// The number of the block to go on from.
    pub from: u64,
    ticket: B64,
    signature: Bytes,
}

/// Why a node did not take the word.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum WordRefused {
    /// Somebody else has signed it.
    #[error(
        "that is not signed with this node's key; run the command on the node's own data folder"
    )]
    NotTheOperator,
    /// It is for another process, or has been used.
    #[error(
        "that ticket has been used, or is from before a restart; run the command without --ticket"
    )]
    OldTicket,
    /// The node is at this other block.
    #[error("this node is at block {0}, and can go on from no other")]
    OtherBlock(u64),
    /// The node has no block, or did not answer.
    #[error("this node has no state to go on from yet, or its store is closed")]
    NoState,
}

impl OperatorsWord {
    /// The word to go on `from` that block, for the node with this `key` and `ticket`.
    pub fn sign(from: u64, ticket: B64, key: &SecretKey) -> Self {
        let signature = key.sign_ecdsa(digest(from, ticket)).serialize_compact().into();
        Self { from, ticket, signature }
    }
}

/// The prefix keeps it apart from all that the node signs for its peers.
fn digest(from: u64, ticket: B64) -> Message {
    Message::from_digest(keccak256(format!("larkspur go-on --from {from} --ticket {ticket}")).0)
}

/// The bearer token for the `admin_` calls that change the node with this `key`. It does not give the key away.
pub fn admin_token(key: &SecretKey) -> B256 {
    keccak256([b"larkspur admin token".as_slice(), &key.to_secret_bytes()].concat())
}

/// The node's side.
pub(crate) struct Tickets {
    key: PublicKey,
    /// Hashes are compared, so that the time which that takes says nothing of the token.
    token_hash: B256,
    current: Mutex<B64>,
}

impl Tickets {
    pub(crate) fn new(key: &SecretKey) -> Self {
        let token_hash = keccak256(admin_token(key));
        Self { key: key.public_key(), token_hash, current: Mutex::new(B64::new(rand::random())) }
    }

    pub(crate) fn is_admin_token(&self, token: B256) -> bool {
        keccak256(token) == self.token_hash
    }

    pub(crate) fn current(&self) -> B64 {
        *self.current.lock()
    }

    /// Checks `word`, and uses up its ticket.
    pub(crate) fn redeem(&self, word: &OperatorsWord) -> Result<(), WordRefused> {
        Signature::from_compact(&word.signature)
            .and_then(|signature| signature.verify(digest(word.from, word.ticket), &self.key))
            .map_err(|_| WordRefused::NotTheOperator)?;
        let mut current = self.current.lock();
        if *current != word.ticket {
            return Err(WordRefused::OldTicket);
        }
        *current = B64::new(rand::random());
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_word_counts_once_and_only_as_the_nodes_own_key_has_signed_it() {
        let key = larkspur_net::random_key();
        let tickets = Tickets::new(&key);
        let word = OperatorsWord::sign(7, tickets.current(), &key);
        for forged in [
            OperatorsWord::sign(7, tickets.current(), &larkspur_net::random_key()),
            OperatorsWord { from: 8, ..word.clone() },
            OperatorsWord { signature: Bytes::new(), ..word.clone() },
        ] {
            assert_eq!(tickets.redeem(&forged), Err(WordRefused::NotTheOperator));
        }
        assert_eq!(Tickets::new(&key).redeem(&word), Err(WordRefused::OldTicket));
        assert_eq!(tickets.redeem(&word), Ok(()));
        assert_eq!(tickets.redeem(&word), Err(WordRefused::OldTicket));
    }
}
