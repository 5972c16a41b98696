//! Heal passes: making the local trie equal a pivot's, from the top down.
//!
//! A peer says how each open node differs from ours. Leaves that differ are written, and inner
//! nodes that differ are opened in turn. Nodes themselves are never stored, so a pass can be
//! dropped at any moment: the next one finds equal hashes wherever this one finished, and in
//! `known.rs` the nodes that it had fetched and not finished.
//!
//! A pass also confirms at its pivot the accounts that have debts (see `debts.rs`). For most of
//! the download, passes do only that, and visit only the paths that lead to those accounts.

mod fellows;
mod pages;
mod pass;
mod requests;

use std::collections::BTreeSet;
use std::sync::Arc;

use alloy_primitives::{B256, Bytes};
use larkspur_trie::{
    Anchor, HealedSpan, NodeName, NodeSet, Path, ProvenDiff, Span, Target, Tree, VerifiedNodes,
};
use larkspur_wire::PeerId;

use self::fellows::Fellows;
use self::pages::Pages;
pub(super) use self::pass::Healed;
use self::pass::{Pass, PassProgress, leaves_of};
use super::debts::DebtQueue;
use super::frontier::{Among, Frontier, ROOT};
use super::known::KnownNodes;
use super::picker::within;
use super::prefetch::{PrefetchResults, Prefetcher};
use super::ranges::Ranges;
use crate::config::Config;
use crate::ewma::Ewma;
use crate::jobs::{Backlog, ReadSketches, SketchStep, Sketches};
use crate::task::{Dispute, Pivot, Place};

/// A pass with more open nodes than this is limited by its bytes, and hurrying would add to them.
const MAX_HURRIED_NODES: usize = 1024;

/// A branch with this many missing children has dozens of leaves or more. If we have none of them,
/// ranges are cheaper.
const RANGE_CHILDREN: usize = 14;

/// A guess until an answer has brought leaves: one for each child of its node.
const NODE_LEAVES: f64 = 16.0;

/// Which of the nodes that differ a pass visits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Scope {
    /// Those of the account tree that lead to an account which is being confirmed.
    Debts,
    /// Those that lead to any leaf which came from an earlier pivot, also in trees that are partly downloaded.
    /// Fellow joiners can then be offered those leaves.
    Held,
    /// Those of every tree that has been downloaded, while the download is still going on.
    Downloaded,
    /// The same, once the download is done. Only now does the join wait for the pass.
    Everything,
}

/// The pass that is under way, if any, and what outlasts it.
#[derive(Debug, Default)]
pub(crate) struct Heal {
    pass: Option<Pass>,
    /// See [`Config::max_debts`], [`Config::max_sketched_nodes`] and [`Config::heal_window`].
    max_debts: usize,
    max_sketched: usize,
    window: usize,
    /// Counts all passes, so that a reply to an earlier one can be recognised.
    last_id: u64,
    wide_passes: u64,
    known: KnownNodes,
    prefetcher: Prefetcher,
    node_bytes: Ewma,
    /// How many healed leaves an answer brings, if it brings any.
    node_leaves: Ewma,
    /// The last pivot at which a pass over what is held has finished.
    compared: Option<Pivot>,
    /// Whether the pivot is fetched by hash. See `by_hash.rs`.
    pub(super) is_by_hash: bool,
}

impl Heal {
    pub(super) fn new(config: &Config) -> Self {
        let max_sketched = config.max_sketched_nodes();
        Self {
            max_debts: config.max_debts,
            max_sketched,
            window: config.heal_window(),
            ..Self::default()
        }
    }

    /// How many passes have begun, apart from those that only confirm debts.
    pub(crate) fn passes(&self) -> u64 {
        self.wide_passes
    }

    /// The pivot of the pass over everything, if one is under way.
    pub(crate) fn pivot(&self) -> Option<Pivot> {
        self.pass.as_ref().filter(|pass| pass.scope == Scope::Everything).map(|pass| pass.pivot)
    }

    pub(super) fn scope(&self) -> Option<Scope> {
        self.pass.as_ref().map(|pass| pass.scope)
    }

    /// How many nodes the pass has closed.
    pub(crate) fn fetched(&self) -> u64 {
        self.pass.as_ref().map_or(0, |pass| pass.frontier.closed())
    }

    /// How many nodes are open.
    pub(crate) fn pending(&self) -> usize {
        self.pass.as_ref().map_or(0, |pass| pass.frontier.len())
    }

    /// Whether any node is ready to be asked for.
    pub(crate) fn has_free(&self) -> bool {
        self.pass.as_ref().is_some_and(|it| it.frontier.has_free() || it.pages.kept_count() > 0)
    }

    /// One of the nodes that it waits for. Any `index` will do.
    pub(crate) fn open_node(&self, index: usize) -> Option<Anchor> {
        let pass = self.pass.as_ref()?;
        let mut open = pass.frontier.all_sketched();
        let index = index.checked_rem(open.clone().count())?;
        Some(Anchor::trusted(open.nth(index)?.name(), pass.pivot.root))
    }

    /// Whether it waits for the node with this `name`.
    pub(crate) fn is_open(&self, name: &NodeName) -> bool {
        let open = self.pass.as_ref().and_then(|it| it.frontier.sketched(&(name.tree, name.path)));
        open.is_some_and(|target| target.name() == *name)
    }

    /// Which nodes of the pass may be asked for now, if any may.
    ///
    /// A healed leaf that is expected, or not written yet, counts as a debt. Its write takes as much memory, and may open one.
    /// Only those debts count that this pass will see paid, so the nodes that wait are sure to get their turn.
    fn asking(&self, debts: &DebtQueue) -> Option<Among> {
        let pass = self.pass.as_ref()?;
        let room = self.max_debts.checked_sub(pass.pending_leaves())?;
        let coming =
            pass.frontier.under_way() as f64 * self.node_leaves.get().unwrap_or(NODE_LEAVES);
        Some(if debts.due_at(pass.pivot) + (coming as usize) < room {
            Among::All
        } else {
            Among::Due
        })
    }

    /// The number of the pass and the answer for its node at `place`, if that is among the `verified` ones.
    pub(super) fn answer(
        &self,
        place: Place,
        verified: &VerifiedNodes,
    ) -> Option<(u64, ProvenDiff)> {
        let target = self.pass.as_ref()?.frontier.sketched(&place)?;
        Some((self.last_id, answer_from(verified, target)?))
    }

    /// Whether so few are that round trips count for more than bytes.
    pub(super) fn is_narrow(&self) -> bool {
        self.pending() <= MAX_HURRIED_NODES
    }

    /// The share of the account keys that the pass has been through.
    pub(crate) fn share_done(&self) -> f64 {
        share_outside(self.pass.iter().flat_map(|pass| pass.frontier.paths(Tree::Accounts)))
    }

    /// The account of the first storage tree that the pass is in, and the share of that tree that it has been through.
    pub(crate) fn storage_done(&self) -> Option<(B256, f64)> {
        let frontier = &self.pass.as_ref()?.frontier;
        let account = frontier.first_storage()?;
        Some((account, share_outside(frontier.paths(Tree::Storage(account)))))
    }

    /// The size of the healed leaves that wait in memory for their write.
    pub(super) fn unwritten_bytes(&self) -> usize {
        self.pass.as_ref().map_or(0, |pass| pass.unwritten_bytes)
    }

    /// Starts a pass at the top of the account tree. There is nothing to visit if it `is_equal`.
    pub(super) fn start(&mut self, pivot: Pivot, scope: Scope, is_equal: bool) {
        assert!(self.pass.is_none(), "one pass at a time");
        self.last_id += 1;
        self.wide_passes += u64::from(scope > Scope::Held);
        let salt = pivot.root[0].wrapping_add(self.last_id as u8);

        let pass = self.pass.insert(Pass {
            pivot,
            scope,
            salt,
            frontier: Frontier::default(),
            pages: Pages::default(),
            unwritten: Vec::new(),
            unwritten_leaves: 0,
            unwritten_bytes: 0,
            awaited_write: None,
            progress: None,
            fellows: Fellows::default(),
        });
        match HealedSpan::empty_tree(Tree::Accounts, pivot.root) {
            _ if is_equal => {}
            Some(empty) => pass.add_healed([empty]),
            None => {
                pass.frontier.open((Tree::Accounts, Path::ROOT, pivot.root.into()), true);
                self.prefetcher.make();
            }
        }
    }

    /// Has the pass read nothing until write number `write` is done.
    pub(super) fn await_write(&mut self, write: u64) {
        if let Some(pass) = &mut self.pass {
            pass.awaited_write = Some(write);
        }
    }

    /// Whether all that was held when the pivot moved to `pivot` has been compared with it.
    pub(super) fn has_compared(&self, pivot: Pivot) -> bool {
        self.compared == Some(pivot)
    }

    /// Whether a pass over what is held, or over more, has nodes open and waits for no reply, job or write.
    pub(super) fn is_stuck(&self) -> bool {
        let pass = self.pass.as_ref().filter(|pass| pass.scope >= Scope::Held);
        pass.is_some_and(|pass| pass.frontier.are_all_free() && pass.unwritten.is_empty())
    }

    /// Ends such a pass. It counts as having compared what is held if it got past the root.
    pub(super) fn settle(&mut self, accounts: &mut Ranges, debts: &mut DebtQueue) {
        if let Some(pass) = self.pass.as_ref().filter(|pass| pass.frontier.closed() > 0) {
            self.compared = Some(pass.pivot);
        }
        accounts.end_comparing(false);
        assert!(self.stop(debts).is_none(), "a stuck pass has nothing to write");
    }

    /// The keys of `tree` that the pass is not through with.
    pub(super) fn open_spans(&self, tree: Tree, debts: &DebtQueue) -> Vec<Span> {
        let is_in_pass = tree.account().is_none_or(|account| debts.healing(&account).is_some());
        let Some(pass) = self.pass.as_ref().filter(|_| is_in_pass) else { return vec![Span::ALL] };
        pass.frontier.spans(tree).collect()
    }

    /// Makes the pass over what has been downloaded the pass over everything.
    pub(super) fn widen(&mut self) {
        let pass = self.pass.as_mut().filter(|pass| pass.scope == Scope::Downloaded);
        pass.expect("such a pass is under way").scope = Scope::Everything;
    }

    /// Ends the pass, and returns the healed leaves that have yet to be written.
    pub(super) fn stop(&mut self, debts: &mut DebtQueue) -> Option<Healed> {
        let mut pass = self.pass.take()?;
        debts.stop_healing(false);
        self.prefetcher.end_pass(pass.scope == Scope::Everything && pass.frontier.len() == 0);
        pass.take_healed()
    }

    /// Takes the pass as far as it can go without a reply, and ends it if it is done. Returns the
    /// healed leaves that have to be the next write.
    pub(super) fn advance(
        &mut self,
        accounts: &mut Ranges,
        debts: &mut DebtQueue,
        backlog: &Backlog,
    ) -> Option<Healed> {
        self.catch_up(accounts, debts, backlog);
        let pass = self.pass.as_mut().filter(|pass| pass.progress.is_none())?;
        let written_leaves = pass.unwritten_leaves;
        let healed = pass.take_healed();
        pass.progress = Some(PassProgress {
            write: backlog.next_write() - u64::from(healed.is_none()),
            passed: pass.accounts_passed(),
            written: healed.iter().flat_map(|it| &it.spans).map(HealedSpan::place).collect(),
            written_leaves,
            is_finished: pass.frontier.len() == 0,
        });
        self.catch_up(accounts, debts, backlog);
        healed
    }

    /// Acts on what the store has reported: confirms the accounts that the pass is through with,
    /// and opens the storage that can then be healed.
    fn catch_up(&mut self, accounts: &mut Ranges, debts: &mut DebtQueue, backlog: &Backlog) {
        let Some(pass) = &mut self.pass else { return };
        let written = pass.progress.take_if(|progress| backlog.is_written(progress.write));
        pass.awaited_write.take_if(|write| backlog.is_written(*write));
        if let Some(written) = &written {
            written.passed.spans().iter().for_each(|passed| debts.confirm(*passed, pass.pivot));
        }
        let trees = match pass.scope {
            Scope::Debts => Vec::new(),
            Scope::Held => debts.start_comparing(pass.pivot),
            Scope::Downloaded | Scope::Everything => debts.start_healing(pass.pivot),
        };
        for (account, root) in trees {
            pass.frontier.open((Tree::Storage(account), Path::ROOT, root.into()), false);
            self.prefetcher.on_opened((Tree::Storage(account), Path::ROOT));
        }
        let is_idle = pass.frontier.len() == 0 && pass.unwritten.is_empty();
        if is_idle && written.is_some_and(|written| written.is_finished) {
            if pass.scope == Scope::Held {
                self.compared = Some(pass.pivot);
                accounts.end_comparing(true);
                debts.stop_healing(true);
            }
            self.stop(debts);
        }
    }

    /// Forgets the known nodes.
    pub(super) fn forget(&mut self) {
        self.known = KnownNodes::default();
    }

    /// The next job that reads the store for open nodes, if there is room for one.
    pub(super) fn next_to_sketch(&mut self, debts: &DebtQueue) -> Option<ReadSketches> {
        let among = self.asking(debts);
        let pass = self.pass.as_mut().filter(|pass| pass.awaited_write.is_none())?;
        let job = |step, nodes| Some(ReadSketches::new(self.last_id, step, nodes));
        let warm = pass.frontier.next_warm(self.max_sketched);
        if !warm.is_empty() {
            return job(SketchStep::SketchAll, warm);
        }
        let unread = pass.frontier.next_unread(self.max_sketched);
        if !unread.is_empty() {
            let is_cold = pass.pages.is_cold;
            return job(
                if is_cold { SketchStep::SketchIndex } else { SketchStep::SketchCached },
                unread,
            );
        }
        if let Some(among) = among.filter(|_| !pass.pages.is_reading) {
            let cold = pass.frontier.next_cold(self.window, pass.pending_leaves(), among);
            if !cold.is_empty() {
                pass.pages.is_reading = true;
                return job(SketchStep::ReadPages, cold);
            }
        }
        pass.pages.free_overdue(self.window, &mut pass.frontier);
        None
    }

    /// Makes sketched nodes ready to be asked for, and answers those that are known.
    pub(super) fn on_sketched(
        &mut self,
        Sketches { pass, targets, needing_pages, read, .. }: Sketches,
        verified: &VerifiedNodes,
    ) -> Vec<(Place, ProvenDiff)> {
        let Some(pass) = self.pass.as_mut().filter(|_| pass == self.last_id) else {
            return Vec::new();
        };
        for (node, page) in needing_pages {
            pass.pages.on_needed(node, page, &mut pass.frontier);
        }
        if !read.is_empty() {
            pass.pages.on_read(&read, self.window, &mut pass.frontier);
        }
        // Fellows are asked for what they have, and a narrow pass asks whoever is quickest.
        let keeps_nodes = pass.scope != Scope::Held
            && !self.is_by_hash
            && pass.frontier.len() > MAX_HURRIED_NODES;
        let mut answers = Vec::new();
        for target in targets {
            let place = (target.tree, target.path);
            // What is known from a diff would leave us without the node, which fellows need in proofs.
            let known = match pass.scope {
                Scope::Held => answer_from(verified, &target),
                _ if self.is_by_hash => answer_from(verified, &target),
                _ => self.known.recall(&target),
            };
            if let Some(diff) = known.or_else(|| self.prefetcher.answer(&target)) {
                answers.push((place, diff));
            }
            pass.frontier.on_sketched(target);
            if keeps_nodes {
                pass.pages.keep(place, &mut pass.frontier);
            }
        }
        answers
    }

    /// Notes who has sent these `answers`, before they are accepted.
    pub(super) fn on_answered(&mut self, pass: u64, answers: &[(Place, ProvenDiff)], from: PeerId) {
        if let Some(pass) = self.current(pass) {
            answers.iter().for_each(|(place, _)| pass.pages.set_peer(place, Some(from)));
        }
    }

    /// Keeps the `nodes` that came for the prefetches at `places`, and answers the open nodes among them.
    pub(super) fn on_prefetched(
        &mut self,
        pass: u64,
        places: &[Place],
        nodes: Vec<(B256, Bytes)>,
        from: PeerId,
    ) -> Vec<(Place, ProvenDiff)> {
        let Some(pass) = self.pass.as_ref().filter(|_| pass == self.last_id) else {
            return Vec::new();
        };
        if nodes.is_empty() && pass.frontier.sketched(&ROOT).is_some() {
            self.prefetcher.on_too_early(places);
        }
        self.prefetcher.insert(places, nodes, from);
        let mut answers = Vec::new();
        for place in places {
            if let Some(target) = pass.frontier.sketched(place)
                && let Some(diff) = self.prefetcher.answer(target)
            {
                answers.push((*place, diff));
            }
        }
        answers
    }

    /// Leaves the small storage trees to be downloaded whole. That takes one round trip and no proof,
    /// where trie nodes take one for each level that is new.
    pub(super) fn give_up_small_trees(&mut self, debts: &mut DebtQueue) {
        let Some(pass) = &mut self.pass else { return };
        for account in pass.frontier.close_small_trees() {
            pass.pages.on_closed(&(Tree::Storage(account), Path::ROOT));
            debts.add_range(account, Span::ALL);
        }
    }

    pub(super) fn take_prefetch_results(&mut self) -> PrefetchResults {
        self.prefetcher.take_results()
    }

    /// Closes a node of pass number `id` if it is open, and opens what follows from it.
    pub(super) fn accept(
        &mut self,
        id: u64,
        (place @ (tree, path), diff): (Place, ProvenDiff),
        (debts, accounts): (&DebtQueue, &Ranges),
        findings: &mut Findings,
    ) {
        let current = self.pass.as_mut().filter(|_| id == self.last_id);
        let Some((node, pass)) = current.and_then(|it| Some((it.frontier.close(place)?, it)))
        else {
            return self.known.insert(id, place, diff.known);
        };
        let page = pass.pages.on_closed(&place);
        if place == ROOT {
            self.prefetcher.on_root_served();
        }
        if let Some((peer, disputed)) = node.disputed_diff()
            && node.target.refutes(&disputed, pass.salt, &diff)
        {
            findings.liars.insert(peer);
        }
        if !diff.missing.is_empty() {
            self.known.insert(id, place, diff.known);
        }
        // A storage range from key zero is asked for without its end, and would bring slots that we have.
        let overshoots = tree != Tree::Accounts && path != Path::ROOT && path.first_key().is_zero();
        let ranges = tree.account().map_or(Some(accounts), |account| debts.healing(&account));
        let compared = ranges.map_or(&[][..], |ranges| ranges.comparing().spans());
        let is_wanted =
            pass.scope != Scope::Held || compared.iter().any(|it| it.encloses(&path.span()));
        if node.target.local.is_empty()
            && diff.missing.len() >= RANGE_CHILDREN
            && !overshoots
            && is_wanted
            && !self.is_by_hash
        {
            return findings.ranges.push((tree, path.span()));
        }
        if !diff.healed.is_empty() {
            self.node_leaves.add(diff.healed.iter().map(leaves_of).sum::<usize>() as f64, 1.0);
        }
        let scope = pass.scope;
        let in_scope = |span: Span| {
            if scope == Scope::Held {
                return compared.iter().any(|it| it.overlaps(&span))
                    || (tree == Tree::Accounts && debts.is_confirming(span));
            }
            let is_gap = || accounts.open().spans().iter().any(|gap| gap.encloses(&span));
            tree != Tree::Accounts
                || debts.is_confirming(span)
                || (scope > Scope::Debts && !is_gap())
        };
        pass.add_healed(diff.healed.into_iter().filter(|healed| in_scope(healed.place().1)));
        for (path, node) in diff.missing.into_iter().filter(|(path, _)| in_scope(path.span())) {
            let leads_to_debt = tree == Tree::Accounts && debts.is_confirming(path.span());
            pass.frontier.open((tree, path, node), leads_to_debt);
            if let Some(page) = page {
                pass.pages.on_needed((tree, path), page, &mut pass.frontier);
            }
            self.prefetcher.on_opened((tree, path));
        }
        if let Some(ranges) = ranges.filter(|_| scope >= Scope::Downloaded) {
            self.known.drop_finished(place, |path| {
                !pass.frontier.has_open_under(tree, path)
                    && within(ranges.open(), path.span()).next().is_none()
            });
        }
    }

    /// Queues a node of pass `pass` to be fetched again, because a diff of it did not verify.
    pub(super) fn dispute(&mut self, pass: u64, target: &Arc<Target>, dispute: Dispute) {
        if let Some(pass) = self.current(pass) {
            pass.frontier.dispute(target, dispute);
        }
    }

    fn current(&mut self, id: u64) -> Option<&mut Pass> {
        self.pass.as_mut().filter(|_| id == self.last_id)
    }
}

/// The share of a tree's keys that is under none of these `paths`.
fn share_outside<'a>(paths: impl Iterator<Item = &'a Path>) -> f64 {
    1.0 - paths.map(|path| 16f64.powi(-(path.depth() as i32))).sum::<f64>()
}

/// The answer for `target`, if its node is among the `verified` ones.
fn answer_from(verified: &VerifiedNodes, target: &Target) -> Option<ProvenDiff> {
    let node = [verified.get(&target.node.hash())?];
    target.verify_nodes(vec![target.path], &mut NodeSet::new(&node, 1).ok()?).ok()?
}

/// What accepted nodes call for outside the heal pass.
#[derive(Debug, Default)]
pub(super) struct Findings {
    /// Subtrees of which we have nothing, and which are to be downloaded as ranges.
    pub ranges: Vec<(Tree, Span)>,
    /// Peers whose earlier diffs have turned out to be lies.
    pub liars: BTreeSet<PeerId>,
}
