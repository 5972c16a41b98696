//! Inputs with enough structure to get past the first length check. `make fuzz` runs the fuzzers.

use alloy_primitives::{B256, U256};
use arbitrary::Arbitrary;
use larkspur_chain::rlp::put_list;
use larkspur_trie::{Account, Kind};

/// RLP whose lengths add up, unless it has [`Item::Loose`] bytes in it.
#[derive(Arbitrary, Debug)]
pub enum Item {
    /// A small number.
    Number(u8),
    /// A string of 32 bytes, each the same.
    Key(u8),
    /// A string of one byte repeated, for lengths that chance would not find.
    Repeated(u8, u8),
    /// Any string.
    String(Vec<u8>),
    /// A string that holds RLP, as a slot in snap/1 does.
    Wrapped(Vec<Item>),
    /// Any list.
    List(Vec<Item>),
    /// Bytes as they are.
    Loose(Vec<u8>),
}

impl Item {
    /// Its bytes.
    pub fn encode(&self) -> Vec<u8> {
        let joined = |items: &[Self]| items.iter().flat_map(Self::encode).collect::<Vec<_>>();
        match self {
            Self::Number(number) => alloy_rlp::encode(number),
            Self::Key(byte) => alloy_rlp::encode([*byte; 32]),
            Self::Repeated(byte, count) => alloy_rlp::encode(&vec![*byte; (*count).into()][..]),
            Self::String(bytes) => alloy_rlp::encode(&bytes[..]),
            Self::Wrapped(items) => alloy_rlp::encode(&joined(items)[..]),
            Self::Loose(bytes) => bytes.clone(),
            Self::List(items) => {
                let mut out = Vec::new();
                put_list(&mut out, |out| out.extend(joined(items)));
                out
            }
        }
    }
}

/// One change to some bytes.
#[derive(Arbitrary, Clone, Copy, Debug)]
pub enum Edit {
    /// Flips these bits of the byte at a place.
    Flip(u16, u8),
    /// Adds a byte.
    Insert(u16, u8),
    /// Drops a byte.
    Remove(u16),
    /// Drops all from a place on.
    Cut(u16),
}

impl Edit {
    /// Makes the change. A place past the end wraps around.
    pub fn apply(self, bytes: &mut Vec<u8>) {
        let len = bytes.len();
        match self {
            Self::Insert(at, byte) => bytes.insert(usize::from(at) % (len + 1), byte),
            _ if len == 0 => {}
            Self::Flip(at, bits) => bytes[usize::from(at) % len] ^= bits,
            Self::Remove(at) => drop(bytes.remove(usize::from(at) % len)),
            Self::Cut(at) => bytes.truncate(usize::from(at) % len),
        }
    }
}

/// `bytes` after all of `edits`.
pub fn edited(bytes: &[u8], edits: &[Edit]) -> Vec<u8> {
    let mut bytes = bytes.to_vec();
    edits.iter().for_each(|edit| edit.apply(&mut bytes));
    bytes
}

/// A key that follows one stem up to some byte. Two of them share a long prefix.
#[derive(Arbitrary, Clone, Copy, Debug)]
pub struct Key {
    stem: u8,
    depth: u8,
    turn: u8,
}

/// A well-formed value of either kind.
#[derive(Arbitrary, Clone, Copy, Debug)]
pub struct Value {
    pub byte: u8,
    pub len: u8,
}

impl Key {
    pub fn full(self) -> B256 {
        let mut key = B256::repeat_byte([0x00, 0x5a, 0xff][usize::from(self.stem % 3)]);
        key[usize::from(self.depth % 32)] ^= self.turn;
        key
    }
}

impl Value {
    pub fn full(self, kind: Kind) -> Vec<u8> {
        let bytes = vec![self.byte.max(1); usize::from(self.len % 32) + 1];
        match kind {
            Kind::Slot => bytes,
            Kind::Account => {
                Account { balance: U256::from_be_slice(&bytes), ..Account::default() }.slim()
            }
        }
    }
}
