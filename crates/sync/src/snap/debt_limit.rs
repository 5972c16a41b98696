//! The limit on debts, which take memory, and which every opening of the store loads.
//!
//! The store reports a debt only once it has written the account, and by then a million more accounts
//! can be on their way. So those count too: exactly once they have arrived, and by an estimate while
//! they are asked for.

use std::collections::VecDeque;

use larkspur_trie::{Account, EMPTY_CODE, EMPTY_ROOT, Proven, Tree};

use super::ranges::Ranges;
use crate::ewma::Ewma;

/// The estimate fails where contracts crowd a few keys. So at this many times the limit, accounts that
/// arrive are dropped too, and asked for again later.
const DROP_FACTOR: usize = 2;

/// The debts that accounts on their way to the store may open.
#[derive(Debug)]
pub(super) struct DebtLimit {
    max_debts: usize,
    /// For each range that is being written, the number of its write and the debts that it may open.
    unwritten: VecDeque<(u64, usize)>,
    /// Debts to share of the keys.
    density: Ewma,
}

impl DebtLimit {
    pub(super) fn new(max_debts: usize) -> Self {
        Self { max_debts, unwritten: VecDeque::new(), density: Ewma::default() }
    }

    /// Whether more of `accounts` may be asked for, while the store has `debts` to pay.
    pub(super) fn may_request(&self, debts: usize, accounts: &Ranges) -> bool {
        let asked_share = accounts.open().share() - accounts.free().share();
        let expected = self.density.get().unwrap_or(0.0) * asked_share;
        debts + self.unwritten_debts() + (expected as usize) < self.max_debts
    }

    /// Whether the store has so many `debts` to pay that nothing else should go before them.
    pub(super) fn is_reached(&self, debts: usize) -> bool {
        debts >= self.max_debts
    }

    /// Whether accounts that have arrived may be written.
    pub(super) fn may_accept(&self, debts: usize) -> bool {
        debts + self.unwritten_debts() < self.max_debts * DROP_FACTOR
    }

    /// Notes a range of accounts that goes into write number `write`.
    pub(super) fn on_accepted(&mut self, proven: &Proven, write: u64) {
        let Some((range, storage)) = proven.ranges().split_first() else { return };
        let has_come =
            |key| storage.binary_search_by_key(&Some(key), |it| it.tree.account()).is_ok();
        let accounts = proven.leaves(Tree::Accounts).slice(range.at.clone());
        let owing = accounts.filter(|(key, slim)| {
            // Most accounts are too short to name a hash.
            if slim.len() <= key.len() {
                return false;
            }
            let (storage_root, code) = Account::links(slim);
            code != EMPTY_CODE || (storage_root != EMPTY_ROOT && !has_come(**key))
        });
        let debts = owing.count();
        self.unwritten.push_back((write, debts));
        self.density.add(debts as f64, range.span.share());
    }

    /// Notes that the store has reported the debts of write number `write`.
    pub(super) fn on_written(&mut self, write: u64) {
        self.unwritten.retain(|(number, _)| *number > write);
    }

    fn unwritten_debts(&self) -> usize {
        self.unwritten.iter().map(|(_, debts)| debts).sum()
    }
}
