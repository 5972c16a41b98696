//! Numbers in JSON that a person or a script wrote. What could be read in two ways is refused,
//! because a wrong guess would be signed, or become a genesis.

use std::fmt;

use alloy_primitives::U256;
use serde::de::{self, Deserialize, Deserializer, Visitor};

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
        let is_decimal = |text: &str| text == "0" || !(text.starts_with('0') || text.len() == 64);
        json.deserialize_any(Number { expected: QUANTITY, is_decimal }).map(Self)
    }
}

impl<'de> Deserialize<'de> for DumpedBalance {
    fn deserialize<D: Deserializer<'de>>(json: D) -> Result<Self, D::Error> {
        json.deserialize_any(Number { expected: QUANTITY, is_decimal: |_| true }).map(Self)
    }
}

impl<'de> Deserialize<'de> for StorageWord {
    fn deserialize<D: Deserializer<'de>>(json: D) -> Result<Self, D::Error> {
        let expected = "a slot or its value: a whole number, or a string with 0x";
        json.deserialize_any(Number { expected, is_decimal: |text| text.len() == 1 }).map(Self)
    }
}

struct Number {
    expected: &'static str,
    /// Whether a string without `0x` can only have been meant as decimal.
    is_decimal: fn(&str) -> bool,
}

impl Visitor<'_> for Number {
    type Value = U256;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(self.expected)
    }

    fn visit_u64<E: de::Error>(self, number: u64) -> Result<U256, E> {
        Ok(U256::from(number))
    }

    fn visit_str<E: de::Error>(self, text: &str) -> Result<U256, E> {
        let (digits, radix) = text.strip_prefix("0x").map_or((text, 10), |digits| (digits, 16));
        // `from_str_radix` would take no digits for zero, and skip underscores.
        if digits.is_empty() || !digits.chars().all(|digit| digit.is_digit(radix)) {
            return Err(E::invalid_value(de::Unexpected::Str(text), &self));
        }
        if radix == 10 && !(self.is_decimal)(digits) {
            return Err(E::custom(format!("\"{text}\" could be decimal or hex; write it with 0x")));
        }
        U256::from_str_radix(digits, radix.into())
            .map_err(|_| E::custom(format!("{text} has more than 256 bits")))
    }
}
