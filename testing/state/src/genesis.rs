//! The first state: what every numbered account, slot and code is.
//!
//! Accounts are numbered from zero, contracts first, and so are each contract's slots. Numbers past
//! the first state's have addresses, positions and values too, for the leaves that blocks add.

use std::ops::Deref;
use std::sync::{Arc, OnceLock};

use alloy_primitives::{Address, B256, Bytes, U256, keccak256};
use larkspur_chain::AccountState;
use larkspur_trie::{EMPTY_CODE, keccak_all};

use super::sizes::Sizes;
use super::{SplitMix, Topic, real, token};
use crate::spec::{self, MAX_CODE_BYTES, Values};

/// A contract's first slots are at 0, 1 and 2, as its plain variables would be.
pub(super) const NUMBERED_SLOTS: u32 = 3;

/// Clumped slots come in runs of this many, each cut into one or two clumps. Their place in the run
/// is their key's last nibble, which keeps them apart when they share 60.
const CLUMP_RUN: u32 = 16;

/// The first state of a scenario. Cheap to clone.
#[derive(Clone)]
pub struct Genesis {
    pub(super) seed: u64,
    pub(super) state: spec::State,
    pub(super) sizes: Arc<Sizes>,
    /// Hashed when first needed: all of them are 500 MB at full size, and a reader needs a few.
    code_hashes: Arc<[OnceLock<B256>]>,
    /// See [`real::clone_counts`]. Without them all codes are as common as each other.
    clone_counts: Option<Arc<[u32]>>,
}

/// A slot's value: big-endian, without leading zeros.
pub(super) struct Value {
    bytes: [u8; 32],
    len: u32,
}

impl Value {
    pub(super) const ONE: Self = Self { bytes: [1; 32], len: 1 };

    /// A value of `len` random bytes.
    #[inline]
    pub(super) fn random(len: u32, rng: &mut SplitMix) -> Self {
        let mut bytes = [0; 32];
        rng.fill(&mut bytes[..len as usize]);
        bytes[0] = 1 + rng.below(255) as u8;
        Self { bytes, len }
    }
}

impl PartialEq for Value {
    fn eq(&self, other: &Self) -> bool {
        **self == **other
    }
}

impl Deref for Value {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.bytes[..self.len as usize]
    }
}

impl Genesis {
    /// The state that `seed` gives. `state` must be possible, as that of a loaded scenario is.
    pub fn new(seed: u64, state: &spec::State) -> Self {
        let codes = state.codes.min(state.contracts);
        let is_real = state.values == Values::Real;
        Self {
            seed,
            state: state.clone(),
            sizes: Arc::new(Sizes::deal(state)),
            code_hashes: (0..codes).map(|_| OnceLock::new()).collect(),
            clone_counts: is_real.then(|| real::clone_counts(state.contracts, codes).into()),
        }
    }

    #[inline]
    pub(super) fn rng(&self, topic: Topic, a: u32, b: u32) -> SplitMix {
        SplitMix::new(self.seed, topic, a, b)
    }

    /// What the scenario said of it.
    pub fn state(&self) -> &spec::State {
        &self.state
    }

    /// How many slots an account starts with.
    pub fn slots_of(&self, account: u32) -> u32 {
        self.sizes.of(account)
    }

    /// The address of an account.
    pub fn address(&self, account: u32) -> Address {
        if self.state.token
            && let Some(address) = token::address(account)
        {
            return address;
        }
        self.rng(Topic::Address, account, 0).bytes().into()
    }

    /// The keys of accounts.
    pub fn account_keys(&self, accounts: &[u32]) -> Vec<B256> {
        let addresses: Vec<_> = accounts.iter().map(|account| self.address(*account)).collect();
        keccak_all(&addresses.iter().map(|address| address.as_slice()).collect::<Vec<_>>())
    }

    /// The position by which a client names a slot. A slot in a clump has none.
    pub fn position(&self, account: u32, slot: u32) -> Option<B256> {
        let original = self.sizes.original(account);
        let clumped = self.clumped(original).contains(&slot);
        (!clumped).then(|| self.preimage(original, slot))
    }

    /// The keys of some of an account's slots.
    pub fn slot_keys(&self, account: u32, slots: &[u32]) -> Vec<B256> {
        let original = self.sizes.original(account);
        let positions: Vec<_> = slots.iter().map(|slot| self.preimage(original, *slot)).collect();
        let mut keys = keccak_all(&positions.iter().map(B256::as_slice).collect::<Vec<_>>());
        let clumped = self.clumped(original);
        for (key, slot) in keys.iter_mut().zip(slots).filter(|(_, slot)| clumped.contains(slot)) {
            self.move_into_clump(key, original, slot - clumped.start);
        }
        keys
    }

    fn preimage(&self, original: u32, slot: u32) -> B256 {
        if slot < NUMBERED_SLOTS {
            return B256::with_last_byte(slot as u8);
        }
        if self.state.token && original == token::NUMBER {
            return token::balance_position(self.address(slot));
        }
        self.rng(Topic::Position, original, slot).bytes().into()
    }

    /// Which of a tree's slots lie in clumps. They come in pairs, so that none is alone.
    fn clumped(&self, original: u32) -> std::ops::Range<u32> {
        let size = self.sizes.of(original);
        let mean = self.state.clustered * f64::from(size) / 2.0;
        let pairs = self.rng(Topic::Clump, original, u32::MAX).round(mean);
        NUMBERED_SLOTS..NUMBERED_SLOTS + 2 * pairs.min(size.saturating_sub(NUMBERED_SLOTS) / 2)
    }

    /// Gives the key of a tree's `nth` clumped slot the leading nibbles of its clump.
    fn move_into_clump(&self, key: &mut B256, original: u32, nth: u32) {
        let mut run = self.rng(Topic::Clump, original, nth / CLUMP_RUN);
        let place = nth % CLUMP_RUN;
        let cut = 2 * run.below(CLUMP_RUN / 2);
        let mut clump = run.fork(u64::from(place < cut));
        let own_bits = U256::MAX >> (4 * (6 + clump.below(55)));
        let shared = U256::from_be_bytes(clump.bytes::<32>());
        *key = (shared & !own_bits | U256::from_be_bytes(key.0) & own_bits).into();
        key[31] = key[31] & 0xf0 | place as u8;
    }

    /// One version of a slot's value. The first state has version zero.
    #[inline]
    pub(super) fn value(&self, account: u32, slot: u32, version: u32) -> Value {
        let original = self.sizes.original(account);
        let mut rng = self.rng(Topic::Value, original, slot).fork(version.into());
        let len = match (self.state.values, rng.below(4)) {
            (Values::Real, _) => return self.real_value(original, slot, rng),
            (Values::Small, _) => 1 + rng.below(4),
            (Values::Mixed, 0 | 1) => 1 + rng.below(8),
            (Values::Mixed, 2) => 20,
            (Values::Mixed | Values::Full, _) => 32,
        };
        Value::random(len, &mut rng)
    }

    /// One version of an account. Its nonce grows with the version, so no two are alike.
    pub(super) fn account(&self, account: u32, version: u32, code: Option<u32>) -> AccountState {
        let mut rng = self.rng(Topic::Account, account, 0);
        let (nonce, balance);
        if self.state.values == Values::Real {
            let is_contract = account < self.state.contracts;
            nonce = real::nonce(is_contract, &mut rng);
            balance = real::balance(is_contract, &mut rng.fork(version.into()));
        } else {
            // As on a real network, most nonces fit one byte, and a balance has up to ten.
            nonce = rng.roll() >> 52 >> rng.below(12);
            let mut rng = rng.fork(version.into());
            balance = U256::from_be_slice(&rng.bytes::<10>()[rng.below(10) as usize..]);
        }
        AccountState {
            nonce: nonce + u64::from(version),
            balance,
            code_hash: code.map_or(EMPTY_CODE, |code| self.code_hash(code)),
        }
    }

    /// How many distinct codes the first state has.
    pub(super) fn codes(&self) -> u32 {
        self.code_hashes.len() as u32
    }

    /// The code that an account starts with.
    pub(super) fn code_of(&self, account: u32) -> Option<u32> {
        let smaller_contracts = self.state.contracts.checked_sub(account)?.checked_sub(1)?;
        Some(match &self.clone_counts {
            // The largest contracts each have a code of their own, and the smallest are the commonest clones.
            Some(counts) if account >= self.codes() => {
                counts.partition_point(|count| *count <= smaller_contracts) as u32
            }
            _ => account % self.codes(),
        })
    }

    /// How many contracts start with a code.
    pub(super) fn users_of(&self, code: u32) -> u32 {
        match &self.clone_counts {
            _ if code >= self.codes() => 0,
            Some(counts) => {
                1 + counts[code as usize] - counts[..code as usize].last().unwrap_or(&0)
            }
            None => (self.state.contracts - code).div_ceil(self.codes()),
        }
    }

    /// A code. Sizes lie evenly around the mean, as widely as the limits allow.
    pub(super) fn code(&self, code: u32) -> Bytes {
        if self.state.token && code == token::NUMBER {
            return token::CODE.into();
        }
        // Its first bytes count up, which makes the codes distinct however short they are.
        let serial = (self.rng(Topic::Code, 0, 1).roll() as u32).wrapping_add(code).to_le_bytes();
        let mean = self.state.code_bytes;
        let reach = mean.saturating_sub(serial.len() as u32).min(MAX_CODE_BYTES - mean);
        let mut rng = self.rng(Topic::Code, code, 0);
        let mut bytes = vec![0; (mean - reach + rng.below(2 * reach + 1)) as usize];
        match self.state.values {
            Values::Real => self.fill_real_code(&mut bytes, &mut rng),
            _ => rng.fill(&mut bytes),
        }
        bytes.iter_mut().zip(serial).for_each(|(byte, serial)| *byte = serial);
        bytes.into()
    }

    fn code_hash(&self, code: u32) -> B256 {
        let hash = || keccak256(self.code(code));
        self.code_hashes.get(code as usize).map_or_else(hash, |known| *known.get_or_init(hash))
    }
}
