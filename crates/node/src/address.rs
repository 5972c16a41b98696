//! Addresses that a person wrote, and that are about to be signed or trusted.

use alloy_primitives::Address;
use serde::de::{Deserialize, Deserializer, Error};

/// Reads 40 hex digits. In mixed case they must have the right checksum (EIP-55).
pub fn parse_address(text: &str) -> Result<Address, String> {
    let address: Address =
        text.parse().map_err(|why| format!("an address is 0x and 40 hex digits: {why}"))?;
    let digits = &text[text.len() - 40..];
    let is_mixed = digits != digits.to_lowercase() && digits != digits.to_uppercase();
    if is_mixed && !address.to_checksum(None).ends_with(digits) {
        return Err(format!("{text} has a wrong checksum, so it is probably mistyped"));
    }
    Ok(address)
}

pub(crate) fn deserialize<'de, D: Deserializer<'de>>(json: D) -> Result<Address, D::Error> {
    parse_address(&String::deserialize(json)?).map_err(Error::custom)
}
