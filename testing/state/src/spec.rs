//! What a scenario file says of the state and of its changes: its `[state]` and `[chain]` tables.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// The most bytes that Ethereum allows a contract's code.
pub const MAX_CODE_BYTES: u32 = 24_576;

/// The first state. Its leaves are its accounts and its slots.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct State {
    /// How many accounts there are, contracts included.
    pub accounts: u32,
    /// How many accounts have storage and code, giants included.
    pub contracts: u32,
    /// How many slots there are, the giants' included.
    pub slots: u32,
    /// Storage trees of exactly these sizes.
    pub giants: Vec<u32>,
    /// Every other contract has at least this many slots.
    pub min_slots: u32,
    /// The exponent of the Zipf law by which the slots left over are dealt.
    pub storage_skew: f64,
    /// How long slots' values are.
    pub values: Values,
    /// How many distinct code blobs the contracts share. More than one each cannot be used.
    pub codes: u32,
    /// Their mean size.
    pub code_bytes: u32,
    /// The share of the contracts whose storage is identical to another's.
    pub twins: f64,
    /// The share of each storage tree's keys that lie in clumps sharing 6 to 60 leading nibbles.
    pub clustered: f64,
    /// Whether the first contract answers ERC-20's `balanceOf`. Its slots are then accounts' balances.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub token: bool,
    /// How many uniform changes its store has applied before the run.
    pub aged_by: u32,
}

impl Default for State {
    fn default() -> Self {
        Self {
            accounts: 0,
            contracts: 0,
            slots: 0,
            giants: Vec::new(),
            min_slots: 3,
            storage_skew: 1.0,
            values: Values::Mixed,
            codes: 1_000,
            code_bytes: 5_000,
            twins: 0.0,
            clustered: 0.0,
            token: false,
            aged_by: 0,
        }
    }
}

impl State {
    /// How many leaves it has.
    pub fn leaves(&self) -> u64 {
        u64::from(self.accounts) + u64::from(self.slots)
    }

    /// How many blocks age it.
    pub fn ageing_blocks(&self) -> u32 {
        self.aged_by.div_ceil(self.changes_per_ageing_block())
    }

    /// Large blocks age a store sooner, but a block that changed most leaves would not be like a chain's.
    pub(crate) fn changes_per_ageing_block(&self) -> u32 {
        // A third of a block's changes are to accounts, and it must find so many of each kind to write over.
        let slots = if self.contracts == 0 { u32::MAX } else { self.slots };
        (self.accounts.min(slots) / 2).clamp(1, 10_000)
    }

    /// How many of its contracts are not giants.
    pub fn ordinary_contracts(&self) -> u32 {
        self.contracts.saturating_sub(self.giants.len() as u32)
    }

    /// How many slots the giants and `min_slots` take up.
    pub fn reserved_slots(&self) -> u64 {
        let giants: u64 = self.giants.iter().copied().map(u64::from).sum();
        giants + u64::from(self.ordinary_contracts()) * u64::from(self.min_slots)
    }
}

/// How long slots' values are.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Values {
    /// One to four bytes.
    Small,
    /// 32 bytes.
    Full,
    /// Half have one to eight bytes, a quarter 20, and a quarter 32.
    Mixed,
    /// As on mainnet, and so are nonces, balances and codes.
    Real,
}

/// How the state changes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Chain {
    /// The time from one root to the next.
    #[serde(with = "humantime_serde")]
    pub root_interval: Duration,
    /// How many roots and blocks can be had.
    pub retained_roots: u32,
    /// How many leaves a block changes: a third accounts, two thirds slots.
    pub changes_per_root: u32,
    /// The times at which blocks change more.
    pub burst: Option<Burst>,
    /// The exponent of the Zipf law for which leaves change; zero is uniform.
    pub hot_skew: f64,
    /// The share of the changes that add a leaf.
    pub inserts: f64,
    /// The share of the changes that remove one.
    pub deletes: f64,
    /// After how many roots `inserts` and `deletes` change places, each time.
    pub reverse_every: Option<u32>,
    /// How many contracts a block destroys, on average. Half come back later, small.
    pub wipes_per_root: f64,
    /// How many validators sign.
    pub validators: u32,
    /// After how many roots a third of the validators is replaced, each time.
    pub handover_every: Option<u32>,
    /// Whether the validators also sign the list of each block's chunks.
    pub sign_chunks: bool,
    /// How many of its blocks are made before the run, for backups to have missed. The joiners decide this.
    #[serde(skip)]
    pub missed_blocks: u32,
}

/// A while in which blocks have a multiple of their usual changes.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Burst {
    /// The time until the first begins, and from one beginning to the next.
    #[serde(with = "humantime_serde")]
    pub every: Duration,
    /// How long each lasts.
    #[serde(rename = "for", with = "humantime_serde")]
    pub lasts: Duration,
    /// What `changes_per_root` is multiplied by.
    pub factor: f64,
}

impl Burst {
    /// How much of the chain's first `time` lies in bursts.
    fn time_within(&self, time: Duration) -> Duration {
        let since_first = time.saturating_sub(self.every);
        let whole = (since_first.as_nanos() / self.every.as_nanos()) as u32;
        self.lasts * whole + self.lasts.min(since_first - self.every * whole)
    }
}

impl Chain {
    /// How many leaves block `number` changes.
    ///
    /// Time is counted in root intervals, so that the blocks depend on no clock. A block whose
    /// interval lies partly in a burst gets that part of the extra changes.
    pub fn changes_of(&self, number: u32) -> u32 {
        let Some(burst) = self.burst else { return self.changes_per_root };
        let until = |number| burst.time_within(self.root_interval * number);
        let in_burst = until(number) - until(number.saturating_sub(1));
        let factor = 1.0 + (burst.factor - 1.0) * in_burst.div_duration_f64(self.root_interval);
        (f64::from(self.changes_per_root) * factor).round() as u32
    }

    /// The shares of block `number`'s changes that add a leaf, and that remove one.
    pub fn inserts_and_deletes(&self, number: u32) -> (f64, f64) {
        match self.reverse_every {
            Some(every) if number.saturating_sub(1) / every % 2 == 1 => {
                (self.deletes, self.inserts)
            }
            _ => (self.inserts, self.deletes),
        }
    }
}

impl Default for Chain {
    fn default() -> Self {
        Self {
            root_interval: Duration::from_secs(2),
            retained_roots: 128,
            changes_per_root: 2_000,
            burst: None,
            hot_skew: 1.0,
            inserts: 0.15,
            deletes: 0.05,
            reverse_every: None,
            wipes_per_root: 0.1,
            // The fewest of which one can be absent.
            validators: 4,
            handover_every: None,
            sign_chunks: true,
            missed_blocks: 0,
        }
    }
}
