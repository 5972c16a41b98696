//! The parameters of a call. One that is wrong is named, with what is allowed.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use alloy_primitives::{Address, B256, Bytes, U256, hex, keccak256};
use larkspur_chain::TrustedHeader;
use larkspur_wire::Host;
use serde::de::{self, Deserialize, DeserializeOwned, Deserializer, SeqAccess, Visitor};
use serde_json::value::RawValue;
use serde_json::{Value, from_str};

use super::error::Error;
use super::spelling::respelled;
use super::tags::Tags;

/// What go-ethereum allows in one `eth_getProof` or `eth_getStorageValues`.
const MAX_SLOTS: usize = 1_024;

/// Room for that many, each of another account and with spaces between.
const MAX_SLOTS_BYTES: usize = 256 << 10;

/// No method takes more than `debug_accountRange`.
const MAX_PARAMS: usize = 6;

/// The longest transaction or override. It is go-ethereum's limit for a whole request.
const MAX_OBJECT_BYTES: usize = 5 << 20;

/// The most values in one. Its parser builds a tree of any field that it does not know, with up to 150 bytes
/// for each value. No list of addresses or slots is so dense as to reach this.
const MAX_OBJECT_VALUES: usize = 300_000;

/// The longest text that names a block. It is over twice the longest valid one.
const MAX_BLOCK_ID_BYTES: usize = 512;

const BLOCK_RULE: &str = "the block must be \"latest\", a number in hex or a block's hash";

/// The parameters not yet taken. They stay text until their type is known, since a tree of JSON
/// values can take thirty times the memory of the request.
pub(super) struct Params<'a> {
    /// Who sent them.
    pub client: Host,
    /// That client's bearer token.
    pub token: Option<B256>,
    pub tags: Tags,
    /// How long the EVM has run for them already, if that showed their call to be a large one.
    pub spent_as_small_call: Option<Duration>,
    rest: std::vec::IntoIter<&'a RawValue>,
}

/// A block, as a call names it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(in crate::http) enum BlockId {
    Latest,
    /// This and the next are the newest block, provided that it cannot be undone.
    Safe,
    Finalized,
    Number(u64),
    Hash(B256),
    /// A hash whose number is known too.
    Exact(u64, B256),
}

/// The number of a storage slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct StorageSlot {
    pub number: U256,
    /// Whether it was written with all 32 bytes; a proof names it in the same way.
    pub padded: bool,
}

impl<'a> Params<'a> {
    pub(super) fn new(json: Option<&'a str>, client: Host) -> Result<Self, Error> {
        let params = list(json.unwrap_or("[]"), MAX_PARAMS).ok_or_else(|| {
            Error::Params(format!("the parameters must be a list of at most {MAX_PARAMS}"))
        })?;
        Ok(Self {
            client,
            token: None,
            tags: Tags::default(),
            spent_as_small_call: None,
            rest: params.into_iter(),
        })
    }

    pub(super) fn with_tags(self, tags: Tags) -> Self {
        Self { tags, ..self }
    }

    pub(super) fn with_token(self, token: Option<B256>) -> Self {
        Self { token, ..self }
    }

    pub(super) fn after_small_call(self, spent_as_small_call: Option<Duration>) -> Self {
        Self { spent_as_small_call, ..self }
    }

    /// The length of those not yet taken.
    pub(super) fn json_bytes(&self) -> usize {
        self.rest.as_slice().iter().map(|param| param.get().len()).sum()
    }

    /// The hash of an address, or a hash that is given in its place.
    pub(super) fn account_key(&mut self) -> Result<B256, Error> {
        self.take("the account must be an address, or the hash of one", |json| {
            let bytes = bytes(json)?;
            Address::try_from(&bytes[..]).map(keccak256).or(B256::try_from(&bytes[..])).ok()
        })
    }

    /// At most so many bytes; none, if they are left out or `null`.
    pub(super) fn short_bytes(&mut self, name: &str, most: usize) -> Result<Bytes, Error> {
        if self.skip_null() {
            return Ok(Bytes::new());
        }
        self.take(&format!("the {name} must be 0x and at most {most} bytes in hex"), |json| {
            (json.len() <= 2 * most + r#""0x""#.len()).then(|| bytes(json))?
        })
    }

    pub(super) fn slots_by_address(&mut self) -> Result<Vec<(Address, Vec<StorageSlot>)>, Error> {
        let rule = format!(
            "the slots must be lists by address, with 1 to {MAX_SLOTS} numbers in hex in all"
        );
        self.take(&rule, |json| {
            if json.len() > MAX_SLOTS_BYTES {
                return None;
            }
            let lists: BTreeMap<Address, &RawValue> = from_str(json).ok()?;
            let parse = |(address, json): (_, &RawValue)| Some((address, slots(json.get())?));
            let wanted: Vec<_> = lists.into_iter().map(parse).collect::<Option<_>>()?;
            let count: usize = wanted.iter().map(|(_, slots)| slots.len()).sum();
            (1..=MAX_SLOTS).contains(&count).then_some(wanted)
        })
    }

    pub(super) fn address(&mut self) -> Result<Address, Error> {
        self.take("the address must be 0x and 40 hex digits", |json| {
            Address::try_from(&bytes(json)?[..]).ok()
        })
    }

    pub(super) fn hash(&mut self) -> Result<B256, Error> {
        self.take("the hash must be 0x and 64 hex digits", |json| {
            B256::try_from(&bytes(json)?[..]).ok()
        })
    }

    pub(super) fn slot(&mut self) -> Result<StorageSlot, Error> {
        self.take("the slot must be 0x and at most 64 hex digits", slot)
    }

    pub(super) fn slots(&mut self) -> Result<Vec<StorageSlot>, Error> {
        let rule = format!("the slots must be a list of at most {MAX_SLOTS} numbers in hex");
        self.take(&rule, slots)
    }

    pub(super) fn bytes(&mut self, name: &str) -> Result<Bytes, Error> {
        self.take(&format!("the {name} must be 0x and bytes in hex"), bytes)
    }

    pub(super) fn plain<T: DeserializeOwned>(&mut self, rule: &str) -> Result<T, Error> {
        self.take(rule, |json| from_str(json).ok())
    }

    /// An object, unless it is left out or `null`.
    pub(super) fn object<T: DeserializeOwned>(&mut self, name: &str) -> Result<Option<T>, Error> {
        self.object_within(name, MAX_OBJECT_BYTES)
    }

    pub(super) fn object_within<T: DeserializeOwned>(
        &mut self,
        name: &str,
        most_bytes: usize,
    ) -> Result<Option<T>, Error> {
        self.parse_object(name, most_bytes, |json| from_str(&respelled(json)))
    }

    /// The same for an object that go-ethereum does not have, and whose fields therefore have one spelling.
    pub(super) fn own_object<T: DeserializeOwned>(
        &mut self,
        name: &str,
        most_bytes: usize,
    ) -> Result<Option<T>, Error> {
        self.parse_object(name, most_bytes, |json| from_str(json))
    }

    fn parse_object<T>(
        &mut self,
        name: &str,
        most_bytes: usize,
        parse: impl Fn(&str) -> serde_json::Result<Option<T>>,
    ) -> Result<Option<T>, Error> {
        let Some(json) = self.rest.next() else { return Ok(None) };
        if json.get().len() > most_bytes {
            return Err(Error::Params(format!("{name} is over {} KiB", most_bytes >> 10)));
        }
        if json.get().bytes().filter(|byte| b"[{,".contains(byte)).count() > MAX_OBJECT_VALUES {
            return Err(Error::Params(format!("{name} has over {MAX_OBJECT_VALUES} values")));
        }
        // The complaint may quote a value.
        parse(json.get()).map_err(|why| Error::Params(format!("{name}: {:.200}", why.to_string())))
    }

    /// A list of at most `most` numbers; none, if it is left out.
    pub(super) fn numbers(&mut self, name: &str, most: usize) -> Result<Vec<f64>, Error> {
        if self.rest.len() == 0 {
            return Ok(Vec::new());
        }
        let rule = format!("{name} must be a list of at most {most} numbers");
        self.take(&rule, |json| {
            list(json, most)?.iter().map(|it| from_str(it.get()).ok()).collect()
        })
    }

    /// A boolean; false, if it is left out.
    pub(super) fn flag(&mut self, name: &str) -> Result<bool, Error> {
        if self.rest.len() == 0 {
            return Ok(false);
        }
        self.plain(&format!("{name} must be true or false"))
    }

    /// A block; the newest, if it is left out.
    pub(super) fn block(&mut self) -> Result<BlockId, Error> {
        Ok(self.optional_block()?.unwrap_or(BlockId::Latest))
    }

    /// Whether the block that comes next is `"pending"`. To all but a nonce, that is the newest.
    pub(super) fn is_pending(&self) -> bool {
        let next = self.rest.as_slice().first().filter(|it| it.get().len() <= MAX_BLOCK_ID_BYTES);
        next.and_then(|json| from_str::<Value>(json.get()).ok())
            .is_some_and(|block| block == "pending" || block["blockNumber"] == "pending")
    }

    pub(super) fn optional_block(&mut self) -> Result<Option<BlockId>, Error> {
        if self.skip_null() {
            return Ok(None);
        }
        let block = self.take(BLOCK_RULE, |json| {
            (json.len() <= MAX_BLOCK_ID_BYTES).then(|| from_str(json).ok())?
        })?;
        Ok(Some(self.tags.resolve(block)))
    }

    /// Whether the next is a string.
    pub(super) fn is_text(&self) -> bool {
        self.rest.as_slice().first().is_some_and(|json| json.get().starts_with('"'))
    }

    /// Whether the next is left out or `null`. If so it is passed over.
    fn skip_null(&mut self) -> bool {
        let is_null = self.rest.as_slice().first().is_none_or(|json| json.get() == "null");
        if is_null {
            self.rest.next();
        }
        is_null
    }

    fn take<T>(&mut self, rule: &str, parse: impl Fn(&str) -> Option<T>) -> Result<T, Error> {
        self.rest
            .next()
            .and_then(|json| parse(json.get()))
            .ok_or_else(|| Error::Params(rule.into()))
    }
}

/// The items of a JSON list, unless there are more than `most`. `null` is an empty list.
pub(super) fn list(json: &str, most: usize) -> Option<Vec<&RawValue>> {
    struct AtMost(usize);
    impl<'de> Visitor<'de> for AtMost {
        type Value = Vec<&'de RawValue>;

        fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
            f.write_str("a list")
        }

        fn visit_unit<E: de::Error>(self) -> Result<Self::Value, E> {
            Ok(Vec::new())
        }

        // The parser reports an error for any item that is left unread.
        fn visit_seq<A: SeqAccess<'de>>(self, mut items: A) -> Result<Self::Value, A::Error> {
            std::iter::from_fn(|| items.next_element().transpose()).take(self.0).collect()
        }
    }
    let mut parser = serde_json::Deserializer::from_str(json);
    parser.deserialize_any(AtMost(most)).ok().filter(|_| parser.end().is_ok())
}

/// The digits of `0x…`, if all are hex.
fn digits(text: &str) -> Option<&str> {
    text.strip_prefix("0x").filter(|digits| digits.bytes().all(|digit| digit.is_ascii_hexdigit()))
}

fn bytes(json: &str) -> Option<Bytes> {
    let text = from_str::<&str>(json).ok().filter(|text| text.starts_with("0x"))?;
    hex::decode(text).ok().map(Bytes::from)
}

fn slots(json: &str) -> Option<Vec<StorageSlot>> {
    list(json, MAX_SLOTS)?.iter().map(|it| slot(it.get())).collect()
}

fn slot(json: &str) -> Option<StorageSlot> {
    let digits = from_str::<&str>(json).ok()?.strip_prefix("0x")?;
    let start = 64_usize.checked_sub(digits.len())?;
    let mut word = [b'0'; 64];
    word[start..].copy_from_slice(digits.as_bytes());
    let number = U256::from_be_bytes::<32>(hex::decode_to_array(word).ok()?);
    Some(StorageSlot { number, padded: digits.len().div_ceil(2) == 32 })
}

/// A tag, a number, a hash, or one of EIP-1898's objects.
fn block(value: &Value) -> Option<BlockId> {
    match (value.get("blockNumber"), value.get("blockHash")) {
        (None, None) => block_by_hash(value).or_else(|| block_by_number(value)),
        (Some(number), None) => block_by_number(number),
        (None, Some(hash)) => block_by_hash(hash),
        (Some(_), Some(_)) => None,
    }
}

fn block_by_hash(value: &Value) -> Option<BlockId> {
    let digits = digits(value.as_str()?).filter(|digits| digits.len() == 64)?;
    digits.parse().ok().map(BlockId::Hash)
}

fn block_by_number(value: &Value) -> Option<BlockId> {
    match value.as_str()? {
        "latest" | "pending" => Some(BlockId::Latest),
        "safe" => Some(BlockId::Safe),
        "finalized" => Some(BlockId::Finalized),
        "earliest" => Some(BlockId::Number(0)),
        text => u64::from_str_radix(digits(text)?, 16).ok().map(BlockId::Number),
    }
}

impl<'de> Deserialize<'de> for BlockId {
    fn deserialize<D: Deserializer<'de>>(json: D) -> Result<Self, D::Error> {
        block(&Value::deserialize(json)?).ok_or_else(|| de::Error::custom(BLOCK_RULE))
    }
}

impl BlockId {
    pub(super) fn parent_of(child: &TrustedHeader) -> Self {
        Self::Exact(child.number.saturating_sub(1), child.parent)
    }

    /// Whether this names `header`, when headers are tried from the newest down.
    pub(in crate::http) fn names(self, header: &TrustedHeader) -> bool {
        match self {
            Self::Latest => true,
            // A root source can reorganise, and does not say what is final. A signature is final.
            Self::Safe | Self::Finalized => header.is_final(),
            Self::Number(number) => header.number == number,
            Self::Hash(hash) | Self::Exact(_, hash) => header.hash() == hash,
        }
    }
}

impl fmt::Display for BlockId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Latest => f.write_str("\"latest\""),
            Self::Safe => f.write_str("\"safe\""),
            Self::Finalized => f.write_str("\"finalized\""),
            Self::Number(number) => number.fmt(f),
            Self::Hash(hash) => write!(f, "{hash}"),
            Self::Exact(number, hash) => write!(f, "{number} ({hash})"),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use larkspur_evm::TransactionRequest;
    use serde_json::json;

    use super::*;

    #[test]
    fn a_transaction_may_be_full_of_addresses_but_not_of_tiny_values() {
        let parse = |transaction: Value| {
            let (json, client) = (json!([transaction]).to_string(), Ipv4Addr::LOCALHOST.into());
            Params::new(Some(&json), Host::of(client))?.object::<TransactionRequest>("it")
        };
        let entry = json!({ "address": Address::ZERO, "storageKeys": [] });
        let most = MAX_OBJECT_BYTES / (entry.to_string().len() + 1) - 1;
        assert!(parse(json!({ "accessList": vec![entry; most] })).is_ok());
        let refusal = parse(json!({ "unknown": vec![[[0]]; MAX_OBJECT_VALUES / 3] })).unwrap_err();
        assert!(refusal.to_string().contains("values"), "{refusal}");
    }
}
