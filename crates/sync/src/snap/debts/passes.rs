//! What a heal pass does with debts: it confirms their accounts, and takes in the storage that is to be healed or compared.

use alloy_primitives::B256;
use larkspur_trie::Span;

use super::{DebtQueue, Entry};
use crate::snap::ranges::Ranges;
use crate::task::Pivot;

impl DebtQueue {
    /// Begins to confirm at `pivot` the accounts that have something to download, or with `all`
    /// every account. Returns whether any needs that.
    pub(crate) fn begin_confirming(&mut self, pivot: Pivot, all: bool) -> bool {
        // Another account with the same code may have moved it to another pivot.
        for (account, entry) in &self.entries {
            if let Some(code) = entry.code.filter(|_| entry.confirmed == Some(pivot)) {
                self.codes.confirm(account, code, pivot);
            }
        }
        let stale = self.entries.iter().filter(|(_, entry)| entry.confirmed != Some(pivot));
        let wanted =
            stale.filter(|(_, entry)| all || entry.is_downloading() || entry.code.is_some());
        self.confirming = wanted.map(|(account, _)| *account).collect();
        !self.confirming.is_empty()
    }

    /// Whether any account in `span` is being confirmed.
    pub(crate) fn is_confirming(&self, span: Span) -> bool {
        self.confirming.range(span.first..=span.last).next().is_some()
    }

    /// Confirms the accounts in `span`, where the heal pass at `pivot` has no more to change. They
    /// have named the same storage and code since the pass began, so those are the pivot's.
    pub(crate) fn confirm(&mut self, span: Span, pivot: Pivot) {
        let passed: Vec<_> = self.confirming.extract_if(span.first..=span.last, |_| true).collect();
        for account in passed {
            self.confirm_account(account, pivot);
        }
    }

    fn confirm_account(&mut self, account: B256, pivot: Pivot) {
        let code = self.edit(account, |entry| {
            entry.confirmed = Some(pivot);
            entry.code
        });
        if let Some(code) = code.flatten() {
            self.codes.confirm(&account, code, pivot);
        }
    }

    /// Lets all code that is owed be asked for at `pivot`, where no pass may be able to confirm its accounts.
    pub(in crate::snap) fn assume_codes_at(&mut self, pivot: Pivot) {
        for (account, entry) in &self.entries {
            if let Some(code) = entry.code {
                self.codes.confirm(account, code, pivot);
            }
        }
    }

    /// Marks every account as unconfirmed, so that its storage is not asked for until a pass has
    /// confirmed it.
    pub(crate) fn forget_confirmations(&mut self) {
        for account in Vec::from_iter(self.entries.keys().copied()) {
            self.edit(account, |entry| entry.confirmed = None);
        }
    }

    /// Whether `account` has a debt, and is not confirmed at `pivot`.
    pub(crate) fn is_unconfirmed(&self, account: &B256, pivot: Option<Pivot>) -> bool {
        self.entries.get(account).is_some_and(|entry| entry.confirmed != pivot)
    }

    /// Notes what is stored of each tree, for a pass that is to compare just that.
    pub(in crate::snap) fn begin_comparing(&mut self) {
        for (account, entry) in &mut self.entries {
            if entry.is_downloading() || entry.mismatched || entry.last_write > 0 {
                entry.ranges.begin_comparing();
            }
            if !entry.ranges.comparing().is_empty() {
                self.to_compare.insert(*account);
            }
        }
    }

    /// Like [`Self::start_healing`], for such a pass. It also takes the trees that it has itself found to
    /// differ, but not those that late ranges have spoilt, which blocks will put right.
    pub(in crate::snap) fn start_comparing(&mut self, pivot: Pivot) -> Vec<(B256, B256)> {
        for (_, account) in &self.storage.unhealed {
            if let Some(entry) = self.entries.get_mut(account).filter(|it| it.last_write == 0) {
                entry.ranges.begin_comparing();
                self.to_compare.insert(*account);
            }
        }
        let is_due = |account: &B256| {
            let entry = self.entries.get(account).filter(|it| !it.ranges.comparing().is_empty());
            entry.is_some_and(|entry| entry.confirmed == Some(pivot))
        };
        let accounts = self.to_compare.extract_if(.., is_due).collect();
        self.take_into_pass(accounts)
    }

    /// Takes into the heal pass the storage that is confirmed at its pivot, and gives its roots.
    pub(crate) fn start_healing(&mut self, pivot: Pivot) -> Vec<(B256, B256)> {
        let confirmed = (Some(pivot), Span::ALL.first)..=(Some(pivot), Span::ALL.last);
        let accounts: Vec<_> = self.storage.unhealed.range(confirmed).map(|key| key.1).collect();
        self.take_into_pass(accounts)
    }

    fn take_into_pass(&mut self, accounts: Vec<B256>) -> Vec<(B256, B256)> {
        let start = |entry: &mut Entry| {
            entry.healing = true;
            entry.storage_root
        };
        accounts
            .into_iter()
            .filter_map(|account| Some((account, self.edit(account, start)?)))
            .collect()
    }

    /// The download of the storage of `account`, if that is in the heal pass.
    pub(in crate::snap) fn healing(&self, account: &B256) -> Option<&Ranges> {
        self.entries.get(account).filter(|entry| entry.healing).map(|entry| &entry.ranges)
    }

    /// The heal pass is over: what it did not finish waits for the next.
    pub(crate) fn stop_healing(&mut self, has_compared: bool) {
        self.to_compare.clear();
        for entry in self.entries.values_mut() {
            entry.ranges.end_comparing(has_compared && entry.healing);
        }
        self.confirming.clear();
        let healing = self.entries.iter().filter(|(_, entry)| entry.healing);
        for account in healing.map(|(account, _)| *account).collect::<Vec<_>>() {
            self.edit(account, |entry| entry.healing = false);
        }
    }
}

#[cfg(test)]
mod tests {
    use larkspur_store::{Debt, DebtChange, Gaps};
    use larkspur_trie::EMPTY_ROOT;

    use super::*;
    use crate::task::Capacity;

    const ACCOUNT: B256 = B256::repeat_byte(7);
    const OLD: Pivot = Pivot { number: 1, root: B256::repeat_byte(1) };
    const NEW: Pivot = Pivot { number: 2, root: B256::repeat_byte(2) };

    /// Reports that the account was written from `pivot`, with a storage root of this byte.
    fn write(debts: &mut DebtQueue, root: u8, pivot: Pivot) {
        let storage_root = B256::repeat_byte(root);
        let debt = Debt { storage_root, local_root: EMPTY_ROOT, gaps: Gaps::all(), code: None };
        let change = DebtChange { account: ACCOUNT, debt: Some(debt), proven: true };
        debts.update(change, Some(pivot), 0);
    }

    /// The pivot at which a peer that holds only `held` would be asked for the storage.
    fn asked_at(debts: &mut DebtQueue, held: Pivot) -> Option<Pivot> {
        let roots = Some(held.number..=held.number);
        let assignment = debts.take(&Capacity {
            roots,
            bytes: 1,
            urgent_bytes: 1,
            hurried_bytes: 1,
            ..Capacity::default()
        })?;
        debts.release_storage(ACCOUNT, Span::ALL);
        Some(assignment.pivot)
    }

    #[test]
    fn storage_is_asked_for_at_the_old_pivot_until_a_pass_has_been_past_its_account() {
        let mut debts = DebtQueue::default();
        write(&mut debts, 0xa, OLD);
        assert!(debts.begin_confirming(NEW, false));
        debts.confirm(Span::ALL.before(&ACCOUNT).unwrap(), NEW);
        assert_eq!([OLD, NEW].map(|held| asked_at(&mut debts, held)), [Some(OLD), None]);
        debts.confirm(Span::ALL, NEW);
        assert_eq!([OLD, NEW].map(|held| asked_at(&mut debts, held)), [None, Some(NEW)]);
    }

    #[test]
    fn a_pass_does_not_confirm_an_account_that_a_late_range_has_changed_meanwhile() {
        let mut debts = DebtQueue::default();
        write(&mut debts, 0xa, OLD);
        debts.begin_confirming(NEW, false);
        write(&mut debts, 0xb, OLD);
        debts.confirm(Span::ALL, NEW);
        assert_eq!(asked_at(&mut debts, NEW), None);
        assert!(debts.is_unconfirmed(&ACCOUNT, Some(NEW)));
    }
}
