//! Paying debts: which storage and code to ask for next, and at which pivot.
//!
//! The store says what is owed after each write; this adds who has been asked. A storage reply is
//! checked against the storage root that its account was last *proven* to have. Untouched trees
//! travel in batches, and may be asked for at any pivot, since nearly all of them do not change.
//! A tree that takes many requests is asked for only where its account is proven, and the account
//! is proven again whenever the pivot moves.

use std::collections::{BTreeMap, BTreeSet};

use alloy_primitives::B256;
use larkspur_store::DebtChange;
use larkspur_trie::Span;

use super::bytecodes::ByteCodes;
use super::ranges::Ranges;
use crate::ewma::Ewma;
use crate::task::{Assignment, Capacity, Pivot, Task};

/// More trees would make a request of more than 100 KB.
const MAX_TREES: usize = 3072;

/// A guess for the first request, from Ethereum's main network.
const TREE_BYTES: f64 = 1000.0;

/// All that is owed.
#[derive(Debug, Default)]
pub(crate) struct DebtQueue {
    accounts: BTreeMap<B256, Entry>,
    /// Accounts none of whose storage has been asked for.
    whole: BTreeSet<B256>,
    /// Accounts whose storage is fetched span by span.
    large: BTreeSet<B256>,
    /// Accounts that are to be proven again, and that nobody has been asked for.
    unproven: BTreeSet<B256>,
    /// Accounts whose storage has no gaps, does not match, and is in no heal pass.
    unhealed: BTreeSet<B256>,
    codes: ByteCodes,
    tree_bytes: Ewma,
    /// How many accounts have open ranges.
    downloading: usize,
}

/// One account's debt, and how far its payment has got.
#[derive(Debug, Default)]
struct Entry {
    storage_root: B256,
    code: Option<B256>,
    /// Where the account was proven to have that storage root. Unknown after a restart.
    proven: Option<Pivot>,
    reproving: Reproving,
    ranges: Ranges,
    /// The number of the last write of its storage. Reports of earlier ones are out of date.
    last_write: u64,
    /// Whether its storage is in the current heal pass.
    healing: bool,
}

impl Entry {
    /// Takes in what the store says is owed. Returns whether only a heal can pay it now.
    fn update(&mut self, change: &DebtChange, pivot: Option<Pivot>, write: u64) -> bool {
        let code = change.debt.as_ref().and_then(|debt| debt.code);
        let Some(debt) = change.debt.as_ref().filter(|debt| debt.owes_storage()) else {
            *self = Self { code, ..Self::default() };
            return false;
        };
        (self.storage_root, self.code) = (debt.storage_root, code);
        if change.proven {
            (self.proven, self.reproving) = (pivot, Reproving::No);
        }
        if !self.ranges.open().is_empty() || write < self.last_write {
            return false;
        }
        for gap in debt.gaps.spans() {
            self.ranges.add(*gap);
        }
        debt.gaps.is_empty() && !self.healing
    }
}

/// How far a call for a new proof of an account has got.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Reproving {
    #[default]
    No,
    Open,
    Accepted,
}

impl DebtQueue {
    pub(crate) fn len(&self) -> usize {
        self.accounts.len()
    }

    /// How many debts can be paid without healing.
    pub(crate) fn payable(&self) -> usize {
        self.accounts.len() - self.unhealed.len()
    }

    /// Whether any storage range is open.
    pub(crate) fn is_downloading(&self) -> bool {
        self.downloading > 0
    }

    /// The trees that are fetched span by span.
    pub(crate) fn large(&self) -> impl Iterator<Item = (&B256, &Ranges)> {
        self.large.iter().map(|account| (account, &self.accounts[account].ranges))
    }

    /// About how many bytes have yet to be asked for.
    pub(crate) fn free_bytes(&self) -> f64 {
        self.large().map(|(_, ranges)| ranges.free_bytes()).sum::<f64>()
            + self.whole.len() as f64 * self.tree_bytes.get().unwrap_or(TREE_BYTES)
            + self.codes.free_bytes()
    }

    /// Takes in what the store says that an account owes after write number `write`.
    pub(crate) fn update(&mut self, change: DebtChange, pivot: Option<Pivot>, write: u64) {
        let account = change.account;
        let entry = self.accounts.entry(account).or_default();
        self.codes.rename(entry.code, change.debt.as_ref().and_then(|debt| debt.code));
        let unhealed = self.edit(account, |entry| entry.update(&change, pivot, write));
        file(&mut self.unhealed, account, unhealed == Some(true));
        if self.accounts[&account].reproving == Reproving::No {
            self.unproven.remove(&account);
        }
        if change.debt.is_none() {
            self.accounts.remove(&account);
        }
    }

    /// Changes an account's entry, and files it where its ranges now belong.
    fn edit<R>(&mut self, account: B256, change: impl FnOnce(&mut Entry) -> R) -> Option<R> {
        let entry = self.accounts.get_mut(&account)?;
        self.downloading -= usize::from(!entry.ranges.open().is_empty());
        let result = change(entry);
        let (open, free) = (entry.ranges.open().spans(), entry.ranges.free().spans());
        self.downloading += usize::from(!open.is_empty());
        let whole = free == [Span::ALL] && entry.reproving == Reproving::No;
        let large = !open.is_empty() && open != [Span::ALL];
        file(&mut self.whole, account, whole);
        file(&mut self.large, account, large);
        Some(result)
    }

    /// Calls for an account to be proven again.
    pub(crate) fn reprove(&mut self, account: B256) {
        let idle =
            |entry: &Entry| entry.reproving == Reproving::No && !entry.ranges.open().is_empty();
        if self.accounts.get(&account).is_some_and(idle) {
            self.edit(account, |entry| entry.reproving = Reproving::Open);
            self.unproven.insert(account);
        }
    }

    /// Accepts a new proof of an account. False if none was called for.
    pub(crate) fn accept_reprove(&mut self, account: B256) -> bool {
        self.unproven.remove(&account);
        match self.accounts.get_mut(&account) {
            Some(entry) if entry.reproving == Reproving::Open => {
                entry.reproving = Reproving::Accepted;
                true
            }
            _ => false,
        }
    }

    /// Work for `peer`, which holds `pivot`.
    pub(crate) fn take(&mut self, peer: &Capacity, pivot: Pivot) -> Option<Assignment> {
        let size = peer.bytes;
        let behind =
            self.large.iter().filter(|account| self.accounts[*account].proven != Some(pivot));
        for account in behind.copied().collect::<Vec<_>>() {
            self.reprove(account);
        }
        if let Some(account) = self.unproven.pop_first() {
            return Some(Assignment::new(Task::AccountProof(account), pivot, 0, size));
        }
        self.codes
            .take(peer)
            .or_else(|| self.take_whole(peer, pivot, size))
            .or_else(|| self.take_span(peer, size))
    }

    /// A batch of untouched trees whose accounts were proven at one pivot.
    fn take_whole(&mut self, peer: &Capacity, pivot: Pivot, size: usize) -> Option<Assignment> {
        let usable = |account: &B256| self.accounts[account].proven.filter(|at| peer.holds(*at));
        let proven = usable(self.whole.first()?);
        let (count, each) = self.tree_bytes.fit(size, TREE_BYTES, MAX_TREES);
        let batch = self.whole.iter().take(count).take_while(|account| usable(account) == proven);
        let trees: Vec<_> = batch.map(|key| (*key, self.accounts[key].storage_root)).collect();
        for (account, _) in &trees {
            self.edit(*account, |entry| entry.ranges.take_all());
        }
        let expected = trees.len() * each;
        let task = Task::StorageRanges { trees, span: Span::ALL, proven: proven.is_some() };
        Some(Assignment::new(task, proven.unwrap_or(pivot), expected, size))
    }

    /// The next span of a large tree.
    fn take_span(&mut self, peer: &Capacity, size: usize) -> Option<Assignment> {
        self.large.iter().find_map(|account| {
            let entry = self.accounts.get_mut(account)?;
            let pivot = entry.proven.filter(|at| peer.holds(*at))?;
            let (span, expected) = entry.ranges.take(size)?;
            let task = Task::StorageRanges {
                trees: vec![(*account, entry.storage_root)],
                span,
                proven: true,
            };
            Some(Assignment::new(task, pivot, expected, size))
        })
    }

    pub(crate) fn release_reprove(&mut self, account: B256) {
        if self.accounts.get(&account).is_some_and(|entry| entry.reproving == Reproving::Open) {
            self.unproven.insert(account);
        }
    }

    pub(crate) fn release_codes(&mut self, hashes: &[B256]) {
        self.codes.release(hashes);
    }

    /// Closes the code with these hashes. False if none of it was open.
    pub(crate) fn accept_codes<'a>(&mut self, hashes: impl IntoIterator<Item = &'a B256>) -> bool {
        self.codes.accept(hashes)
    }

    pub(crate) fn release_storage(&mut self, account: B256, span: Span) {
        self.edit(account, |entry| entry.ranges.release(span));
    }

    /// Accepts a span of storage into write number `write`. False if none of it was open.
    pub(crate) fn accept_storage(
        &mut self,
        account: B256,
        span: Span,
        bytes: usize,
        old: bool,
        write: u64,
    ) -> bool {
        let accept = |entry: &mut Entry| {
            let wanted = entry.ranges.accept(span, bytes, old);
            if wanted {
                entry.last_write = write;
            }
            wanted
        };
        self.edit(account, accept) == Some(true)
    }

    /// Learns how large the trees of a batch and the codes of a reply were.
    pub(crate) fn measure(&mut self, task: &Task, items: usize, bytes: usize) {
        match task {
            Task::StorageRanges { span: Span::ALL, .. } => {
                self.tree_bytes.add(bytes as f64, items as f64)
            }
            Task::ByteCodes(_) => self.codes.measure(items, bytes),
            _ => {}
        }
    }

    /// Has a subtree that healing found to be missing downloaded as ranges.
    pub(crate) fn add_range(&mut self, account: B256, span: Span) {
        self.edit(account, |entry| entry.ranges.add(span));
    }

    /// Takes into the heal pass the storage that is proven at its pivot, and gives its roots.
    /// With `all_proven`, the account tree is the pivot's, which proves every account in it.
    pub(crate) fn start_healing(&mut self, pivot: Pivot, all_proven: bool) -> Vec<(B256, B256)> {
        let mut started = Vec::new();
        self.unhealed.retain(|account| {
            let entry = self.accounts.get_mut(account);
            let Some(entry) = entry.filter(|entry| all_proven || entry.proven == Some(pivot))
            else {
                return true;
            };
            (entry.proven, entry.healing) = (Some(pivot), true);
            started.push((*account, entry.storage_root));
            false
        });
        started
    }

    /// The heal pass is over: what it did not finish waits for the next.
    pub(crate) fn stop_healing(&mut self) {
        for (account, entry) in &mut self.accounts {
            if std::mem::take(&mut entry.healing) && entry.ranges.open().is_empty() {
                self.unhealed.insert(*account);
            }
        }
    }

    /// Whether any storage waits for a heal pass.
    pub(crate) fn needs_healing(&self) -> bool {
        !self.unhealed.is_empty()
    }
}

/// Puts `account` in `set` if it `belongs` there, and otherwise takes it out.
fn file(set: &mut BTreeSet<B256>, account: B256, belongs: bool) {
    if belongs {
        set.insert(account);
    } else {
        set.remove(&account);
    }
}
