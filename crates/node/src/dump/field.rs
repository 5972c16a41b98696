//! The names of the fields in a genesis file or a dump.
//!
//! Other clients' files look like go-ethereum's, and have fields that change the state, such as an account's
//! `constructor`. So a field is passed over only if it is known to change nothing.

use std::mem::{Discriminant, discriminant};

use serde::de::{Error, IgnoredAny, MapAccess};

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
    Unknown,
}

/// The fields of one object. Readers differ on which of two values of a field counts, so none that matters may
/// come twice.
#[derive(Default)]
pub(super) struct Fields {
    seen: Vec<Discriminant<Field>>,
}

impl Fields {
    /// The next field of `map`, if it has one, and its name as it is written.
    pub(super) fn next<'de, M: MapAccess<'de>>(
        &mut self,
        map: &mut M,
    ) -> Result<Option<(String, Field)>, M::Error> {
        let Some(name) = map.next_key::<String>()? else { return Ok(None) };
        let field = Field::named(&name);
        if !matches!(field, Field::Harmless | Field::Unknown) {
            if self.seen.contains(&discriminant(&field)) {
                return Err(M::Error::custom(format!("the field `{name}` is given twice")));
            }
            self.seen.push(discriminant(&field));
        }
        Ok(Some((name, field)))
    }
}

impl Field {
    fn named(name: &str) -> Self {
        // Going through capitals also folds the long s, as Go does.
        match name.to_uppercase().to_lowercase().as_str() {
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
            small if HARMLESS.contains(&small) || small.starts_with(COMMENT_MARKS) => {
                Self::Harmless
            }
            _ => Self::Unknown,
        }
    }
}

/// Refuses the file unless the value of the field `name`, which comes next in `map`, is `null`.
pub(super) fn refuse_unless_null<'de, M: MapAccess<'de>>(
    map: &mut M,
    name: &str,
) -> Result<(), M::Error> {
    if map.next_value::<Option<IgnoredAny>>()?.is_none() {
        return Ok(());
    }
    Err(M::Error::custom(format!(
        "`{name:.80}` may change the state, and is not understood. Remove it if it does not. Another \
         client's file, such as a chainspec, must first be converted to go-ethereum's form. The field ends"
    )))
}
