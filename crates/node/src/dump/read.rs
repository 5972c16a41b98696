//! Reads go-ethereum's three JSON forms of a state, one leaf at a time.
//!
//! A file is a sequence of objects. A genesis file has its accounts under `alloc` and a dump under
//! `accounts`; in a dump by lines, each account is an object of its own. No more than one slot and
//! one code are held at once.

use std::fmt;
use std::io::{BufReader, Read};

use alloy_primitives::hex::FromHex;
use alloy_primitives::{Address, B256, Bytes, keccak256};
use larkspur_chain::{AccountState, MAX_BLOCK_BYTES};
use larkspur_trie::{EMPTY_CODE, EMPTY_ROOT};
use serde::Deserialize;
use serde::de::{self, DeserializeSeed, Deserializer, IgnoredAny, MapAccess, Visitor};
use serde_json::value::RawValue;

use super::Error;
use super::config::Config;
use super::field::{Field, Fields, refuse_unless_null};
use crate::quantity::{DumpedBalance, Quantity};

/// A part of the state. Keys are hashed.
pub(super) enum Item {
    /// A slot of the next account. One of zero is no leaf, but may be listed twice like any other.
    Slot(B256, B256),
    /// An account, with its code if the file has that here.
    Account(B256, AccountState, Bytes),
}

/// What a file says about itself, to be checked.
#[derive(Default)]
pub(super) struct Claims {
    /// A dump's root.
    pub root: Option<B256>,
    /// A genesis's root.
    pub state_root: Option<B256>,
    pub chain_id: Option<u64>,
}

/// Gives `sink` every item of a file, in the file's order.
pub(super) fn read(
    input: impl Read,
    sink: &mut dyn FnMut(Item) -> Result<(), Error>,
) -> Result<Claims, Error> {
    let mut file = File { sink, claims: Claims::default(), failure: None };
    // It reads byte by byte, which is fast only from a `BufReader` that it owns.
    let mut json = serde_json::Deserializer::from_reader(BufReader::new(input));
    loop {
        if let Err(error) = json.deserialize_map(Object { file: &mut file, name: None }) {
            return Err(file.failure.unwrap_or(Error::Malformed(error)));
        }
        // This consumes only white space, so another object can follow.
        if json.end().is_ok() {
            return Ok(file.claims);
        }
    }
}

struct File<'a> {
    sink: &'a mut dyn FnMut(Item) -> Result<(), Error>,
    claims: Claims,
    /// The sink's error, which cannot travel through serde.
    failure: Option<Error>,
}

impl File<'_> {
    fn emit<E: de::Error>(&mut self, item: Item) -> Result<(), E> {
        (self.sink)(item).map_err(|error| E::custom(self.failure.insert(error)))
    }
}

/// An account, or at the top of the file also a genesis or the head of a dump.
struct Object<'a, 'b> {
    file: &'a mut File<'b>,
    /// What it is listed under, unless it is at the top.
    name: Option<String>,
}

impl<'de> Visitor<'de> for Object<'_, '_> {
    type Value = ();

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(if self.name.is_some() { "an account" } else { "a genesis or a state dump" })
    }

    fn visit_map<M: MapAccess<'de>>(self, mut map: M) -> Result<(), M::Error> {
        let Self { file, name } = self;
        let mut draft = Draft::default();
        let mut root = None;
        let mut has_list = false;
        let mut top_nonce: Option<Box<RawValue>> = None;
        // A dump lists an account whose address it does not know as `pre(key)`, and repeats the
        // key.
        if let Some(name) = name.as_ref().filter(|name| !name.starts_with("pre(")) {
            let bad = |_| de::Error::custom(format!("`{name}` is not an address"));
            draft.address = Some(name.parse().map_err(bad)?);
        }
        let mut fields = Fields::default();
        while let Some((field_name, field)) = fields.next(&mut map)? {
            match field {
                Field::Alloc | Field::Accounts
                    if name.is_none() && !draft.has_slots && !has_list =>
                {
                    claim(&mut file.claims.root, root, "roots")?;
                    map.next_value_seed(Map(Accounts(file)))?;
                    has_list = true;
                }
                Field::Alloc | Field::Accounts => {
                    return Err(de::Error::custom(
                        "there can be only one list of accounts, at the top",
                    ));
                }
                Field::StateRoot => claim(&mut file.claims.state_root, map.next_value()?, "roots")?,
                Field::ChainId => claim(&mut file.claims.chain_id, map.next_value()?, "chain ids")?,
                Field::Config => claim(
                    &mut file.claims.chain_id,
                    map.next_value_seed(Map(Config))?,
                    "chain ids",
                )?,
                Field::Next => return Err(de::Error::custom("this is only one page of a dump")),
                Field::Root => root = Some(map.next_value()?),
                Field::Address => {
                    draft.address = agreed(draft.address, map.next_value()?).ok_or_else(|| {
                        de::Error::custom("an account's `address` is not the one that it is under")
                    })?;
                }
                Field::Key => draft.key = map.next_value()?,
                // At the top it may be the genesis block's, which says nothing of the state.
                Field::Nonce if name.is_none() => top_nonce = map.next_value()?,
                Field::Nonce => draft.nonce = map.next_value()?,
                Field::Balance if file.claims.root.is_some() => {
                    draft.balance = Some(Quantity(map.next_value::<DumpedBalance>()?.0));
                }
                Field::Balance => draft.balance = map.next_value()?,
                Field::Code => draft.code = map.next_value::<Option<_>>()?.unwrap_or_default(),
                Field::CodeHash => draft.code_hash = map.next_value()?,
                Field::Storage | Field::HashedStorage => {
                    let hashed = matches!(field, Field::HashedStorage);
                    map.next_value_seed(Map(Slots { file, hashed }))?;
                    draft.has_slots = true;
                }
                Field::Harmless => _ = map.next_value::<IgnoredAny>()?,
                Field::Unknown => refuse_unless_null(&mut map, &field_name)?,
            }
        }
        if draft.is_account() || name.is_some() {
            if let Some(nonce) = top_nonce {
                draft.nonce = Some(Quantity::deserialize(&*nonce).map_err(|_| {
                    de::Error::custom(format!(
                        "found the nonce {:.80}, expected a whole number, or a string with 0x",
                        nonce.get()
                    ))
                })?);
            }
            return file.emit(draft.finish(root).map_err(de::Error::custom)?);
        }
        if root.is_none() && !has_list {
            return Err(de::Error::custom("expected `alloc`, `accounts`, `root` or an account"));
        }
        claim(&mut file.claims.root, root, "roots")?;
        Ok(())
    }
}

/// An account's fields, which come in any order.
#[derive(Default)]
struct Draft {
    address: Option<Address>,
    key: Option<B256>,
    nonce: Option<Quantity>,
    balance: Option<Quantity>,
    code: Bytes,
    code_hash: Option<B256>,
    has_slots: bool,
}

impl Draft {
    /// The nonce is not consulted, because a genesis has such a field too.
    fn is_account(&self) -> bool {
        self.address.is_some() || self.key.is_some() || self.balance.is_some() || self.has_slots
    }

    fn finish(self, storage_root: Option<B256>) -> Result<Item, &'static str> {
        if !self.has_slots && storage_root.is_some_and(|root| root != EMPTY_ROOT) {
            return Err("an account has a storage `root` and no slots: the dump was made with \
                        --nostorage, or by a geth that ran without --cache.preimages");
        }
        let key = agreed(self.key, self.address.map(keccak256))
            .ok_or("an account's `key` is not the hash of its address")?
            .ok_or("an account has neither `address` nor `key`")?;
        let code_hash =
            agreed(self.code_hash, (!self.code.is_empty()).then(|| keccak256(&self.code)))
                .ok_or("an account's `codeHash` is not the hash of its code")?
                .unwrap_or(EMPTY_CODE);
        if self.code.len() > MAX_BLOCK_BYTES {
            return Err("an account's code is over 8 MiB, which no node could send to another");
        }
        let balance = self.balance.ok_or("an account has no `balance`")?.0;
        let nonce = self.nonce.map_or(Ok(0), Quantity::to_nonce)?;
        let state = AccountState { nonce, balance, code_hash };
        Ok(Item::Account(key, state, self.code))
    }
}

/// Whichever is known, or `None` if both are and they differ.
fn agreed<T: Copy + Eq>(stated: Option<T>, computed: Option<T>) -> Option<Option<T>> {
    match (stated, computed) {
        (Some(stated), Some(computed)) if stated != computed => None,
        _ => Some(stated.or(computed)),
    }
}

/// Takes in what a file has `stated` of itself, unless it has said otherwise before.
fn claim<T: Copy + Eq, E: de::Error>(
    claimed: &mut Option<T>,
    stated: Option<T>,
    what: &str,
) -> Result<(), E> {
    let disagreement = || E::custom(format!("the file names two different {what}"));
    *claimed = agreed(*claimed, stated).ok_or_else(disagreement)?;
    Ok(())
}

/// Accounts by address.
struct Accounts<'a, 'b>(&'a mut File<'b>);

impl<'de> Visitor<'de> for Accounts<'_, '_> {
    type Value = ();

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("accounts by address")
    }

    fn visit_map<M: MapAccess<'de>>(self, mut map: M) -> Result<(), M::Error> {
        while let Some(name) = map.next_key()? {
            map.next_value_seed(Map(Object { file: self.0, name: Some(name) }))?;
        }
        Ok(())
    }
}

/// Values by slot number, or by its hash.
struct Slots<'a, 'b> {
    file: &'a mut File<'b>,
    hashed: bool,
}

impl<'de> Visitor<'de> for Slots<'_, '_> {
    type Value = ();

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("values by slot")
    }

    fn visit_unit<E: de::Error>(self) -> Result<(), E> {
        Ok(())
    }

    fn visit_map<M: MapAccess<'de>>(self, mut map: M) -> Result<(), M::Error> {
        while let Some((Word(key), Word(value))) = map.next_entry()? {
            self.file.emit(Item::Slot(if self.hashed { key } else { keccak256(key) }, value))?;
        }
        Ok(())
    }
}

/// Up to 32 bytes in hex, with or without `0x` and leading zeros.
#[derive(Deserialize)]
#[serde(try_from = "String")]
struct Word(B256);

impl TryFrom<String> for Word {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        let digits = text.strip_prefix("0x").unwrap_or(&text);
        // It is more likely a variable that a script left unset than a zero.
        if digits.is_empty() {
            return Err("a slot's key or value has no digits; write zero as 0x0");
        }
        if digits.len() > 64 {
            return Err("a slot's key or value is longer than 32 bytes");
        }
        // No program writes that, so it is more likely a number in decimal.
        if digits == text && digits.len() % 2 == 1 {
            return Err("a slot's key or value has an odd number of digits; write it with 0x");
        }
        let mut padded = [b'0'; 64];
        padded[64 - digits.len()..].copy_from_slice(digits.as_bytes());
        B256::from_hex(padded).map(Self).map_err(|_| "a slot's key or value is not hex")
    }
}

/// Has a visitor read the next value.
struct Map<V>(V);

impl<'de, V: Visitor<'de>> DeserializeSeed<'de> for Map<V> {
    type Value = V::Value;

    fn deserialize<D: Deserializer<'de>>(self, json: D) -> Result<V::Value, D::Error> {
        json.deserialize_any(self.0)
    }
}
