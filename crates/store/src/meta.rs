//! The commit record, which ends every write. It has the state of the store after that write, so
//! progress never runs ahead of the data that it describes.

use alloy_primitives::B256;
use alloy_rlp::{RlpDecodable, RlpEncodable};
use larkspur_chain::TrustedHeader;
use larkspur_trie::EMPTY_ROOT;
use twox_hash::XxHash3_64;

use crate::debts::Debts;
use crate::dropped::Dropped;
use crate::files::{RecordKind, Records};
use crate::position::{Position, Step};
use crate::{CheckedBlocks, Debt, Gaps};

/// What the store knows about itself, beside its leaves, code and debts.
#[derive(Clone, Debug, RlpEncodable, RlpDecodable)]
#[rlp(trailing)]
pub(crate) struct Meta {
    /// The root of the account leaves.
    pub root: B256,
    /// The accounts still to download.
    pub gaps: Gaps,
    /// See [`Store::stored_bytes`](crate::Store::stored_bytes).
    pub stored_bytes: u64,
    /// At most this much code has lost its last account since code was last collected.
    pub released_code_bytes: u64,
    /// How many codes that is at most.
    pub released_codes: u64,
    /// Code that has been collected since the last write, which takes it off `stored_bytes`. So
    /// maintenance changes nothing that the store says of its state.
    pub swept_code_bytes: u64,
    /// Accounts that were lost to damage while the pages of their storage were not, ascending. An
    /// account that is fetched again takes its tree back. The rest go once the store is complete.
    pub orphans: Vec<B256>,
    /// Accounts that may lack code and have no debt for it yet. A repair leaves them here when too
    /// many accounts name the code that was lost.
    pub unlisted: Gaps,
    /// Set in the commits of a repair, which count only once its snapshot is complete.
    pub repairing: bool,
    /// This must come just before the position, since format 10 lacks it.
    pub checked: CheckedBlocks,
    /// In format 10 this takes all the rest of the commit record.
    pub position: Position,
    pub facts: Option<Facts>,
    /// Only while damage has set it back, or a repair has yet to find out whether it has.
    pub dropped: Option<Dropped>,
    /// How many chains a person had had the node leave when the base was declared, if any. From format 14 on.
    pub chains_left: Option<u64>,
}

/// What a commit may end with from format 12 on.
#[derive(Clone, Debug, RlpEncodable, RlpDecodable)]
pub(crate) struct Facts {
    /// The genesis of the chain that a store without a base has data of.
    pub genesis: B256,
}

impl Default for Meta {
    fn default() -> Self {
        Self {
            root: EMPTY_ROOT,
            gaps: Gaps::all(),
            stored_bytes: 0,
            released_code_bytes: 0,
            released_codes: 0,
            swept_code_bytes: 0,
            orphans: Vec::new(),
            unlisted: Gaps::default(),
            repairing: false,
            checked: CheckedBlocks::default(),
            position: Position::default(),
            facts: None,
            dropped: None,
            chains_left: None,
        }
    }
}

impl Meta {
    /// Its flat size, if no account names any of the code that has been released.
    pub(crate) fn least_flat_bytes(&self) -> u64 {
        self.stored_bytes
            .saturating_sub(self.swept_code_bytes)
            .saturating_sub(self.released_code_bytes)
    }

    /// The base, and how many chains the node had left when it declared that.
    pub(crate) fn declared(&self) -> Option<(&TrustedHeader, u64)> {
        Some((self.position.base()?, self.chains_left.unwrap_or(0)))
    }

    /// Whether the store has never been complete, and still lacks ranges of accounts.
    pub(crate) fn is_first_download(&self) -> bool {
        self.position.base().is_none() && !self.gaps.is_empty()
    }

    /// The genesis of its chain, if that is known. A root source's header names none.
    pub(crate) fn genesis(&self) -> Option<B256> {
        match self.position.base() {
            Some(base) => (!base.is_from_root_source()).then_some(base.genesis),
            None => self.facts.as_ref().map(|facts| facts.genesis),
        }
    }

    /// Notes the genesis for as long as the store has data, and no base that names it. If none was known `before`
    /// this write, only new data shows that the `configured` one is the store's.
    pub(crate) fn with_genesis(self, before: &Self, configured: B256) -> Self {
        let mut genesis = before.genesis();
        if genesis.is_none() && self.stored_bytes > before.stored_bytes && !configured.is_zero() {
            genesis = Some(configured);
        }
        let is_needed = self.position.base().is_none() && self.stored_bytes > 0;
        Self { facts: genesis.filter(|_| is_needed).map(|genesis| Facts { genesis }), ..self }
    }

    pub(crate) fn after(mut self, step: Step) -> Self {
        if matches!(step, Step::Declare(_)) {
            self.gaps = Gaps::default();
        }
        let position = self.position.after(step);
        if !position.has_lost_records() && !self.repairing {
            let number = position.base().map(|base| base.number);
            self.dropped.take_if(|dropped| number >= Some(dropped.reached()));
        }
        Self { position, ..self }
    }

    /// Whether a store with these `debts` has every node and code under `root`.
    pub(crate) fn is_complete_at(&self, root: B256, debts: &Debts) -> bool {
        self.root == root && debts.is_empty() && self.unlisted.is_empty()
    }

    /// The same, in a store that has turned out to have these `debts`. One that has healed back to its base
    /// needs no declaration.
    pub(crate) fn compared(self, debts: &Debts) -> Self {
        let is_at_base = !self.repairing
            && self.position.base().is_some_and(|base| self.is_complete_at(base.root, debts));
        self.after(Step::Compare { is_at_base })
    }
}

/// The body of a commit record.
#[derive(Debug, RlpEncodable, RlpDecodable)]
pub(crate) struct Commit {
    /// The [digest] of the commit before it, so that replay notices a file from another history. In
    /// a snapshot, that of the last commit before the position at which replay starts.
    pub previous: u64,
    /// The debts that the write opened, changed or closed. In a snapshot, all that are open.
    pub debts: Vec<AccountDebt>,
    /// The code that the write collected.
    pub dropped_codes: Vec<B256>,
    /// A digest of all code after the write. It shows an opening whether it has found every small code.
    pub codes_digest: u64,
    pub meta: Meta,
}

/// What an account owes, if anything.
#[derive(Debug, RlpEncodable, RlpDecodable)]
#[rlp(trailing)]
pub(crate) struct AccountDebt {
    pub account: B256,
    pub debt: Option<Debt>,
}

impl Commit {
    /// Adds its record, and returns its [digest].
    pub(crate) fn put(&self, records: &mut Records) -> u64 {
        let body = alloy_rlp::encode(self);
        records.push(RecordKind::Commit, |out| out.extend_from_slice(&body));
        digest(&body)
    }

    /// Adds a commit that follows this one, whose digest is `previous`, and changes nothing.
    pub(crate) fn put_copy(&self, previous: u64, records: &mut Records) -> u64 {
        let copy = Self {
            previous,
            debts: Vec::new(),
            dropped_codes: Vec::new(),
            codes_digest: self.codes_digest,
            meta: self.meta.clone(),
        };
        copy.put(records)
    }
}

/// The hash of a commit record's body. That has the hash of the commit before it, so they form a chain.
pub(crate) fn digest(body: &[u8]) -> u64 {
    XxHash3_64::oneshot(body)
}
