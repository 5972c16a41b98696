//! Finishing a shared download that is *stranded*: no peer serves a root, and trade by hints has run dry.
//!
//! Ranges of any earlier pivots, and all blocks since, give the pivot's state. But a fellow can prove a range only
//! at a pivot at which it got or compared it, and its hints do not say which. So a stranded download
//!
//! 1. guesses: it asks idle fellows for what it lacks, at any pivot that either of them has had;
//! 2. fetches the blocks that it skipped, from the moment that it has no server, since no pass can make up for them;
//! 3. moves its pivot past a block that drops all the storage and code that it still lacks.
//!
//! All that comes of a guess is verified as usual. It is no failure to refuse one.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use alloy_primitives::{B256, Bytes};
use larkspur_chain::TrustedHeader;
use larkspur_store::decode_block;
use larkspur_trie::{Account, EMPTY_ROOT, NodeRef, Path, Sketch, Target, Tree};
use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};

use super::SnapSync;
use super::by_hash::{PROBE_BYTES, probing};
use super::picker::{Need, Picker};
use crate::chain::Blocks;
use crate::crowd::{Crowd, Source, Stock};
use crate::task::{Assignment, Capacity, HealNode, Pivot, Task};

/// Passes are numbered from one. Nodes that are asked for under this number only go among the verified ones.
pub(super) const NO_PASS: u64 = 0;

/// Trade has run dry once hints have brought nothing for this long. A fellow rests after each guess that it refuses,
/// so earlier guesses would hold up what trade there is.
const DRY_TIME: Duration = Duration::from_secs(5);

/// The size of a full branch.
const NODE_BYTES: usize = 532;

/// What a stranded download remembers.
#[derive(Debug, Default)]
pub(super) struct Stranded {
    /// The nodes of the account tree that some fellow is being asked for.
    asked_nodes: BTreeSet<B256>,
    /// The pivot of the last range that came. Its sender is likely to have more of that one.
    last_pivot: Option<Pivot>,
    /// How many blocks after the pivot have been searched, and the accounts whose debts those make void.
    searched_blocks: u64,
    void_debts: BTreeSet<B256>,
}

impl Stranded {
    pub(super) fn on_accepted(&mut self, pivot: Pivot) {
        self.last_pivot = Some(pivot);
    }

    pub(super) fn release(&mut self, nodes: &[HealNode]) {
        for node in nodes {
            self.asked_nodes.remove(&node.target.node.hash());
        }
    }

    /// Has the blocks after the pivot searched from the first, because the pivot or the debts are new.
    pub(super) fn search_again(&mut self) {
        self.searched_blocks = 0;
        self.void_debts.clear();
    }
}

impl SnapSync {
    pub(crate) fn is_stranded(&self) -> bool {
        self.sharing.stranded.is_some()
    }

    pub(crate) fn review_stranding(&mut self, has_server: bool, now: Duration) {
        if has_server {
            self.sharing.dry_since = None;
        }
        if now < *self.sharing.dry_since.get_or_insert(now) + DRY_TIME {
            self.sharing.stranded = None;
        } else {
            self.sharing.stranded.get_or_insert_default();
        }
    }

    /// Something that `peer` may have without having said so. The choice is random, since nobody may have some of it.
    pub(super) fn guess(&mut self, peer: &Capacity, crowd: &Crowd) -> Option<Assignment> {
        let last_pivot = self.sharing.stranded.as_ref()?.last_pivot;
        if peer.source == Source::Server || !peer.takes_bulk {
            return None;
        }
        let mut pivots = self.pivots_to_guess_at(peer.stock.as_ref()?);
        pivots.shuffle(&mut self.sharing.rng);
        if !peer.has_just_refused {
            pivots.sort_by_key(|pivot| Some(*pivot) != last_pivot);
        }
        let assignment = pivots.into_iter().find_map(|at| match self.sharing.rng.random() {
            true => self.guess_whole(at, peer, crowd).or_else(|| self.guess_range(at, peer)),
            false => self.guess_range(at, peer).or_else(|| self.guess_whole(at, peer, crowd)),
        })?;
        Some(Assignment { is_for_any_peer: true, ..assignment })
    }

    /// Our own pivots, and those of a fellow with this `stock` from which our blocks lead to ours.
    fn pivots_to_guess_at(&self, stock: &Stock) -> Vec<Pivot> {
        let rolled = self.sharing.rolled().iter().map(|(header, _)| Pivot::of(header));
        let mut pivots = BTreeSet::from_iter(rolled.filter(|it| stock.has_had_pivot(it.number)));
        pivots.extend(self.sharing.earlier());
        pivots.extend(self.pivot);
        pivots.extend(self.debts.code_pivots());
        Vec::from_iter(pivots)
    }

    /// Codes and trees that are confirmed `at` a pivot, and that no hint names.
    fn guess_whole(&mut self, at: Pivot, peer: &Capacity, crowd: &Crowd) -> Option<Assignment> {
        let peer = &probing(peer);
        let rng = &mut self.sharing.rng;
        let mut picker =
            Picker { peer, crowd, need: Need::Unnamed, brought: Default::default(), rng };
        self.debts.pick(&mut picker, at)
    }

    /// A gap of some tree as it was `at` a pivot, or the nodes that lead to the roots of such trees there.
    fn guess_range(&mut self, at: Pivot, peer: &Capacity) -> Option<Assignment> {
        let start = B256::from(self.sharing.rng.random::<[u8; 32]>());
        let accounts = self.debts.with_free_ranges(start).take(PROBE_BYTES / NODE_BYTES);
        let mut trees = Vec::from_iter(accounts.map(Tree::Storage));
        if !self.accounts.free().is_empty()
            && self.debt_limit.may_request(self.debts.payable(), &self.accounts)
        {
            trees.push(Tree::Accounts);
        }
        let mut roots = Vec::new();
        let mut missing = Vec::new();
        for tree in trees {
            match self.root_at(tree, at) {
                Ok(EMPTY_ROOT) => {}
                Ok(root) => roots.push((tree, root)),
                Err(node) => missing.push(node),
            }
        }
        if (roots.is_empty() || self.sharing.rng.random())
            && let Some(assignment) = self.take_nodes(missing, at)
        {
            return Some(assignment);
        }
        let rng = &mut self.sharing.rng;
        let (task, expected) = match *roots.choose(rng)? {
            (Tree::Accounts, _) => {
                // A joiner answers only for the accounts under one child of the top node.
                let gap = self.accounts.free().spans().choose(rng)?;
                let bounds = gap.intersection(&Path::new(&gap.first, 1).span())?;
                let (span, expected) = self.accounts.take_within(bounds, peer.bytes)?;
                (Task::AccountRange(span), expected)
            }
            (Tree::Storage(account), root) => {
                let (span, expected) = self.debts.take_gap(account, peer.bytes, rng)?;
                (Task::StorageRanges { trees: vec![(account, root)], span }, expected)
            }
        };
        Some(Assignment::new(task, at, expected, peer.bytes))
    }

    /// The root of `tree` at a pivot, or else the first node that is lacking to ask for it there.
    fn root_at(&self, tree: Tree, at: Pivot) -> Result<B256, (Path, NodeRef)> {
        let nodes = &self.sharing.nodes;
        let Tree::Storage(account) = tree else {
            return nodes.get(&at.root).map(|_| at.root).ok_or((Path::ROOT, at.root.into()));
        };
        if let Some(root) = self.debts.root_at(&account, at) {
            return Ok(root);
        }
        let slim = nodes.account(at.root, &account)?;
        Ok(slim.map_or(EMPTY_ROOT, |slim| Account::links(&slim).0))
    }

    /// Those of the `missing` nodes of the account tree that nobody is being asked for.
    fn take_nodes(&mut self, missing: Vec<(Path, NodeRef)>, at: Pivot) -> Option<Assignment> {
        let asked = &mut self.sharing.stranded.as_mut()?.asked_nodes;
        let free = missing.into_iter().filter(|(_, node)| asked.insert(node.hash()));
        let nodes = Vec::from_iter(free.map(|(path, node)| {
            let target = Target { tree: Tree::Accounts, path, node, local: Sketch::default() };
            HealNode { target: Arc::new(target), dispute: None, is_hurried: false }
        }));
        if nodes.is_empty() {
            return None;
        }
        let expected = nodes.len() * NODE_BYTES;
        Some(Assignment::new(
            Task::Heal { pass: NO_PASS, salt: 0, nodes },
            at,
            expected,
            PROBE_BYTES,
        ))
    }

    /// The number of the last block since its earlier pivots that has not been applied.
    pub(crate) fn last_skipped_block(&self) -> Option<u64> {
        let numbers = self.sharing.earlier().last()?.number.checked_add(1)?..=self.pivot?.number;
        let rolled = self.sharing.rolled();
        numbers.rev().find(|number| rolled.binary_search_by_key(number, |it| it.0.number).is_err())
    }

    /// Takes in that block, which is then applied with all after it.
    pub(crate) fn on_skipped_block(&mut self, block: (TrustedHeader, Bytes)) {
        self.sharing.on_skipped_block(block);
        self.has_unconfirmed = true;
    }

    /// Searches one more of the `blocks` after the pivot. Returns the header of the last that was searched, once all
    /// that a stranded download lacks is gone from the state by then.
    pub(crate) fn end_of_debts(&mut self, blocks: &Blocks) -> Option<TrustedHeader> {
        let stranded =
            self.sharing.stranded.as_mut().filter(|_| self.accounts.open().is_empty())?;
        let last = self.pivot?.number.checked_add(stranded.searched_blocks)?;
        self.debts.lacking().next()?;
        if self.debts.lacking().all(|account| stranded.void_debts.contains(account)) {
            return blocks.run(last, 1, 0).pop().map(|(header, _)| header);
        }
        let (header, block) = blocks.run(last.checked_add(1)?, 1, 0).pop()?;
        stranded.searched_blocks += 1;
        stranded
            .void_debts
            .extend(self.debts.made_void_by(&decode_block(header.signed(), &block)?));
        None
    }
}
