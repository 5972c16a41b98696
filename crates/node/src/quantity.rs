//! Numbers in JSON that a person or a script wrote. What could be read in two ways is refused,
//! because a wrong guess would be signed, or become a genesis.

use alloy_primitives::U256;
use serde::de::{self, Deserialize, Deserializer};
use serde_json::Value;
use serde_json::value::RawValue;

const QUANTITY: &str = "a whole number, or a string in decimal or with 0x";

/// A balance or a nonce: a JSON integer, or a string in decimal or in hex with `0x`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Quantity(pub U256);

/// A balance in a dump that names its root. Dumps are in decimal, and the root shows a wrong guess.
pub(crate) struct DumpedBalance(pub U256);

/// A storage slot or its value. Genesis files and dumps write these in hex without `0x`, so a
/// string of several digits must have the prefix.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct StorageWord(pub U256);

impl Quantity {
    /// The same number, as a nonce.
    pub(crate) fn to_nonce(self) -> Result<u64, &'static str> {
        self.0.try_into().map_err(|_| "a nonce has at most 64 bits")
    }
}

impl<'de> Deserialize<'de> for Quantity {
    fn deserialize<D: Deserializer<'de>>(json: D) -> Result<Self, D::Error> {
        // 64 digits are a word in hex that has lost its prefix, far more likely than a balance.
        let is_decimal = |text: &str| {
            text.trim_start_matches('0').len() <= 1 || !(text.starts_with('0') || text.len() == 64)
        };
        number(json, QUANTITY, is_decimal).map(Self)
    }
}

impl<'de> Deserialize<'de> for DumpedBalance {
    fn deserialize<D: Deserializer<'de>>(json: D) -> Result<Self, D::Error> {
        number(json, QUANTITY, |_| true).map(Self)
    }
}

impl<'de> Deserialize<'de> for StorageWord {
    fn deserialize<D: Deserializer<'de>>(json: D) -> Result<Self, D::Error> {
        let expected = "a slot or its value: a whole number, or a string with 0x";
        number(json, expected, |text| text.len() == 1).map(Self)
    }
}

/// `is_decimal` says whether a string without `0x` can be read as decimal without a guess.
fn number<'de, D: Deserializer<'de>>(
    json: D,
    expected: &str,
    is_decimal: fn(&str) -> bool,
) -> Result<U256, D::Error> {
    // The parser would round an integer of over 64 bits, so this reads the digits as they stand.
    let raw = Box::<RawValue>::deserialize(json)?;
    let value = serde_json::from_str(raw.get()).unwrap_or(Value::Null);
    let text = value.as_str().unwrap_or(raw.get());
    let (digits, radix) = match text.split_at_checked(2) {
        Some(("0x" | "0X", digits)) => (digits, 16),
        _ => (text, 10),
    };
    // `from_str_radix` would take no digits for zero, and skip underscores.
    if digits.is_empty() || !digits.chars().all(|digit| digit.is_digit(radix)) {
        let kind = if value.is_f64() { "floating point " } else { "" };
        return Err(de::Error::custom(format!(
            "found {kind}{:.80}, expected {expected}",
            raw.get()
        )));
    }
    if radix == 10 && value.is_string() && !is_decimal(digits) {
        let complaint = format!("\"{text}\" could be decimal or hex; write it with 0x");
        return Err(de::Error::custom(complaint));
    }
    U256::from_str_radix(digits, radix.into())
        .map_err(|_| de::Error::custom(format!("{text:.80} has more than 256 bits")))
}
