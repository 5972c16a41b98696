//! What every manifest says of the store's state, so that progress never runs ahead of the data that it describes.

use alloy_primitives::B256;
use alloy_rlp::{RlpDecodable, RlpEncodable};
use larkspur_chain::TrustedHeader;
use larkspur_trie::EMPTY_ROOT;

use crate::debts::Debts;
use crate::position::{Position, Step};
use crate::{CheckedBlocks, Error, Gaps, Options, Result};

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
    pub checked: CheckedBlocks,
    pub position: Position,
    /// The genesis of the chain that a store without a base has data of.
    pub genesis: Option<B256>,
    /// The floor, if the loss of later manifests has put the base below it. The block log has it too, but may fail next.
    pub lost_floor: Option<TrustedHeader>,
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
            checked: CheckedBlocks::default(),
            position: Position::default(),
            genesis: None,
            lost_floor: None,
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

    /// Whether the store has never been complete, and still lacks ranges of accounts.
    pub(crate) fn is_first_download(&self) -> bool {
        self.position.base().is_none() && !self.gaps.is_empty()
    }

    /// The genesis of its chain, if that is known. A root source's header names none.
    pub(crate) fn genesis(&self) -> Option<B256> {
        match self.position.base() {
            Some(base) => (!base.is_from_root_source()).then_some(base.genesis),
            None => self.genesis,
        }
    }

    /// Fails if it is of another chain than `options` name.
    pub(crate) fn check_genesis(&self, options: &Options) -> Result<()> {
        if !options.genesis.is_zero() && self.genesis().is_some_and(|it| it != options.genesis) {
            return Err(Error::OtherGenesis);
        }
        Ok(())
    }

    /// Notes the genesis for as long as the store has data, and no base that names it. If none was known `before`
    /// this write, only new data shows that the `configured` one is the store's.
    pub(crate) fn with_genesis(self, before: &Self, configured: B256) -> Self {
        let mut genesis = before.genesis();
        if genesis.is_none() && self.stored_bytes > before.stored_bytes && !configured.is_zero() {
            genesis = Some(configured);
        }
        let is_needed = self.position.base().is_none() && self.stored_bytes > 0;
        Self { genesis: genesis.filter(|_| is_needed), ..self }
    }

    pub(crate) fn after(mut self, step: Step) -> Self {
        if matches!(step, Step::Declare(_)) {
            self.gaps = Gaps::default();
        }
        let position = self.position.after(step);
        self.lost_floor
            .take_if(|floor| position.base().is_some_and(|it| it.number >= floor.number));
        Self { position, ..self }
    }

    /// Whether a store with these `debts` has every node and code under `root`.
    pub(crate) fn is_complete_at(&self, root: B256, debts: &Debts) -> bool {
        self.root == root && debts.is_empty() && self.unlisted.is_empty()
    }

    /// The same, once it is known whether the store `has_debts`. One that has healed back to its base needs no declaration.
    pub(crate) fn compared(self, has_debts: impl FnOnce() -> bool) -> Self {
        let has_root = self.position.base().is_some_and(|base| base.root == self.root);
        let is_at_base = has_root && self.unlisted.is_empty() && !has_debts();
        self.after(Step::Compare { is_at_base })
    }
}
