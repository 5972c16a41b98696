//! A contract that can be called, for trying a node by hand. All other codes are random bytes.

use alloy_primitives::{Address, B256, hex, keccak256};

use super::genesis::NUMBERED_SLOTS;

/// The token is the first account, and so has the first code.
pub(super) const NUMBER: u32 = 0;

/// The addresses that are easy to type: the token's, and its first holder's.
pub(super) fn address(account: u32) -> Option<Address> {
    match account {
        NUMBER => Some(Address::repeat_byte(0x22)),
        NUMBERED_SLOTS => Some(Address::repeat_byte(0x11)),
        _ => None,
    }
}

/// ERC-20's `balanceOf(address)`, and nothing else.
pub(super) const CODE: &[u8] = &hex!(
    "5f35 60e0 1c 6370a08231 14 6011 57 5f5ffd 5b" // revert unless the selector is balanceOf's
    "600435 5f52 6003 602052 60405f20"             // hash the holder and the mapping's position
    "54 5f52 60205ff3"                             // return that slot
);

/// Where Solidity would keep the balance, in a mapping that follows the plain variables.
pub(super) fn balance_position(holder: Address) -> B256 {
    keccak256([holder.into_word(), B256::with_last_byte(NUMBERED_SLOTS as u8)].concat())
}
