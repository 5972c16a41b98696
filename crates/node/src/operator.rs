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

/// The parameter of `larkspur_checkBlock`, with which `larkspur block` asks a node about its next block.
///
/// Anybody may be listening at the node's address. So the token is not sent: the question and its answer are each sealed
/// with it.
#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BlockCheck {
    /// The encoded block. Without one, the node says only whether a next block may be signed.
    pub block: Option<Bytes>,
    nonce: B256,
    seal: B256,
}

/// The answer to a [`BlockCheck`].
#[derive(Debug, Serialize, Deserialize)]
pub struct CheckedBlock {
    /// The hash of the node's head.
    pub parent: B256,
    /// The root after the block.
    pub root: B256,
    /// The node's network file.
    pub network: String,
    seal: B256,
}

impl BlockCheck {
    /// The question for the node with this `token`.
    pub fn new(token: B256, block: Option<Bytes>) -> Self {
        let check = Self { block, nonce: B256::new(rand::random()), seal: B256::ZERO };
        Self { seal: check.seal_by(token), ..check }
    }

    pub(crate) fn is_sealed_by(&self, token: B256) -> bool {
        // Hashes are compared, so that the time which that takes says nothing of the right seal.
        keccak256(self.seal) == keccak256(self.seal_by(token))
    }

    fn seal_by(&self, token: B256) -> B256 {
        let block = self.block.as_ref().map_or(B256::ZERO, keccak256);
        keccak256([token, keccak256("question"), self.nonce, block].concat())
    }

    pub(crate) fn answer(
        &self,
        token: B256,
        parent: B256,
        root: B256,
        network: String,
    ) -> CheckedBlock {
        let checked = CheckedBlock { parent, root, network, seal: B256::ZERO };
        CheckedBlock { seal: checked.seal_by(self, token), ..checked }
    }
}

impl CheckedBlock {
    /// Whether a holder of `token` has given it as the answer to `check`.
    pub fn answers(&self, check: &BlockCheck, token: B256) -> bool {
        self.seal == self.seal_by(check, token)
    }

    fn seal_by(&self, check: &BlockCheck, token: B256) -> B256 {
        let network = keccak256(&self.network);
        keccak256(
            [token, keccak256("answer"), check.seal, self.parent, self.root, network].concat(),
        )
    }
}

/// The node's side.
pub(crate) struct Tickets {
    key: PublicKey,
    pub token: B256,
    current: Mutex<B64>,
}

impl Tickets {
    pub(crate) fn new(key: &SecretKey) -> Self {
        let token = admin_token(key);
        Self { key: key.public_key(), token, current: Mutex::new(B64::new(rand::random())) }
    }

    pub(crate) fn is_admin_token(&self, token: B256) -> bool {
        // Hashes are compared, so that the time which that takes says nothing of the token.
        keccak256(token) == keccak256(self.token)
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
