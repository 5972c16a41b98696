//! The names of the fields in a genesis file or a dump.
//!
//! Other clients' files look like go-ethereum's, and have fields that change the state, such as an account's
//! `constructor`. So a field is passed over only if it is known to change nothing.

use serde::{Deserialize, Deserializer};

/// Fields that say nothing of the state, in small letters.
#[rustfmt::skip]
const HARMLESS: [&str; 38] = [
    // The genesis block's header.
    "basefeepergas", "blobgasused", "blockaccesslisthash", "coinbase", "difficulty", "excessblobgas",
    "extradata", "gaslimit", "gasused", "hash", "logsbloom", "miner", "mixhash", "number",
    "parentbeaconblockroot", "parenthash", "receiptsroot", "requestshash", "seal", "sha3uncles",
    "slotnumber", "timestamp", "transactionsroot", "withdrawalsroot",
    // The chain in a dump of anvil's.
    "best_block_number", "block", "blocks", "historical_states", "transactions",
    // Notes, and the keys of test accounts.
    "accountname", "comment", "contractname", "description", "label", "name", "note", "privatekey",
    "secretkey",
];

/// JSON has no comments, so people write them as fields whose names start like this.
const COMMENT_MARKS: [char; 4] = ['_', '/', '#', '$'];

/// The name of a field. go-ethereum reads these in any case of letters.
pub(super) enum Field {
    Alloc,
    Accounts,
    Config,
    Next,
    Root,
    /// The root of a genesis whose state may be kept elsewhere.
    StateRoot,
    Address,
    Key,
    Nonce,
    Balance,
    Code,
    CodeHash,
    Storage,
    HashedStorage,
    ChainId,
    Harmless,
    /// A setting from which another client makes a part of the first state.
    MakesState(String),
    Unknown(String),
}

impl<'de> Deserialize<'de> for Field {
    fn deserialize<D: Deserializer<'de>>(json: D) -> Result<Self, D::Error> {
        let name = String::deserialize(json)?;
        // Going through capitals also folds the long s, as Go does.
        Ok(match name.to_uppercase().to_lowercase().as_str() {
            "alloc" => Self::Alloc,
            "accounts" => Self::Accounts,
            "config" => Self::Config,
            "next" => Self::Next,
            "root" => Self::Root,
            "statehash" | "stateroot" => Self::StateRoot,
            "address" => Self::Address,
            "key" => Self::Key,
            "nonce" => Self::Nonce,
            "balance" => Self::Balance,
            "code" => Self::Code,
            "codehash" => Self::CodeHash,
            "storage" => Self::Storage,
            "hashedstorage" => Self::HashedStorage,
            "chainid" => Self::ChainId,
            "accountstartnonce" | "arbitrum" => Self::MakesState(name),
            small if HARMLESS.contains(&small) || small.starts_with(COMMENT_MARKS) => {
                Self::Harmless
            }
            _ => Self::Unknown(name),
        })
    }
}

/// Why a file with the field `name` is refused.
pub(super) fn not_understood(name: &str) -> String {
    format!(
        "`{name:.80}` may change the state, and is not understood. Remove it if it does not. Another \
         client's file, such as a chainspec, must first be converted to go-ethereum's form. The field ends"
    )
}
