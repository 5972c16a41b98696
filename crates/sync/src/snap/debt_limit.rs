//! How ranges of accounts keep to the limit on debts, which take memory, and which every opening of the store loads.
//!
//! The store reports a debt only once it has written the account, and by then a million more accounts
//! can be on their way. So those count too: exactly once they have arrived, and by an estimate while
//! they are asked for.

use std::collections::VecDeque;

use larkspur_store::Packed;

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

    /// Whether a debt that no reply has opened may join so many `listed` ones. Otherwise it is read from the store later.
    pub(super) fn may_list(&self, listed: usize) -> bool {
        listed < self.max_debts
    }

    /// How many debts are taken from the store at a time.
    pub(super) fn batch(&self) -> usize {
        self.max_debts.div_ceil(2)
    }

    /// Whether accounts that have arrived may be written.
    pub(super) fn may_accept(&self, debts: usize) -> bool {
        debts + self.unwritten_debts() < self.max_debts * DROP_FACTOR
    }

    /// Notes a range of accounts that goes into write number `write`.
    pub(super) fn on_accepted(&mut self, packed: &Packed, write: u64) {
        let Some(range) = packed.ranges().first() else { return };
        let debts = packed.possible_debts();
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
