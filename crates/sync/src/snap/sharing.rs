//! The download's dealings with fellow joiners: what is asked of whom, and what may be offered.
//!
//! Joiners do not move their pivots at the same instant, and none can serve a new pivot at once. So trade
//! goes on at the *earlier* pivot, while each of them
//!
//! 1. applies the blocks up to the new one,
//! 2. compares what it holds with the new root, in a heal pass which also brings the nodes that its proofs need,
//! 3. offers that at the new pivot.
//!
//! Ranges of the earlier pivot that came after step 1 go through the same steps again.

mod saving;

use std::cmp::Reverse;
use std::time::Duration;

use alloy_primitives::Bytes;
use larkspur_chain::TrustedHeader;
use larkspur_store::Gaps;
use larkspur_trie::{Span, Tree, VerifiedNodes};
use larkspur_wire::{CELLS, Cells, MAX_PARTS, Part};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::SnapSync;
use super::heal::Scope;
use super::picker::{Need, Picker, complement, without};
use super::ranges::Ranges;
use super::stranded::Stranded;
use crate::config::Config;
use crate::crowd::{Crowd, Item, KEPT_PIVOTS, Lots, OFFER_INTERVAL, Offer, Piece, Source};
use crate::jobs::LateKeys;
use crate::task::{Assignment, Capacity, Pivot, Task};

/// A joiner answers no request that names a state's root, so a span of accounts lies under one of its children.
const MAX_ACCOUNTS_SHARE: f64 = 1.0 / 16.0;

/// Joiners choose among all bytes that are new with equal chance, so that few choose the same. Accounts count for
/// no more than this, which keeps the debts of a large state few.
const MAX_ACCOUNT_BYTES: f64 = 256e6;

/// Below that they count this many times, and so are in before the debts. The trees of the last accounts would
/// otherwise be all that is left to ask for, one round trip after another.
const ACCOUNTS_FACTOR: f64 = 3.0;

/// A pass may need nodes from a fellow whose own pass needs ours. So after this many offers, about a second,
/// what has been compared is offered without waiting for the rest.
const PATIENT_OFFERS: u32 = 4;

/// A joiner leaves the servers' nodes to fellows with better lots for as long as a pass takes them, up to this.
const PASS_LEVELS: u32 = 6;
const MAX_NODES_WAIT: Duration = Duration::from_secs(5);

/// When all that is left is on its way to near fellows, copies would only share the link with it. So the far
/// peers are left idle for as long as this many of their replies take.
const WAITED_REPLIES: u32 = 3;

/// How many pivots that have been left are still traded at by hints. In a short window some joiners are two moves behind the first.
pub(super) const EARLIER_PIVOTS: usize = 2;

/// What a download keeps for its fellows' sake.
#[derive(Debug)]
pub(super) struct Sharing {
    /// Whether there are any.
    pub is_on: bool,
    pub nodes: VerifiedNodes,
    /// How many passes for their sake have been cut short in a row. The first few cost the servers none of their say
    /// over the pivot, since a lone joiner would not have had them to lose.
    pub passes_lost: u32,
    pub rng: ChaCha8Rng,
    /// The last [`KEPT_PIVOTS`] that have been left, newest first.
    earlier: Vec<Pivot>,
    /// The first block that some stored ranges of an earlier pivot lack, and the keys of those ranges.
    lacked_block: Option<u64>,
    late: LateKeys,
    /// The blocks that have been applied since those. Such ranges may come after they have left the window.
    rolled: Vec<(TrustedHeader, Bytes)>,
    max_rolled_bytes: usize,
    /// The first of them that may not have been saved.
    first_unsaved: u64,
    /// Whether a far peer has been left idle for near fellows' sake since the last offer, and before how many others.
    is_waiting: bool,
    offers_waited: u32,
    /// The pivot of the last offer, and how many offers have been made since the pivot moved.
    offered: Option<Pivot>,
    offers_at_pivot: u32,
    /// For how many offers the pass has had nobody to ask.
    offers_stuck: u32,
    was_stuck: bool,
    /// Since when there has been no server, and no range or code has come but by a guess.
    pub dry_since: Option<Duration>,
    pub stranded: Option<Stranded>,
    /// Whether any ranges or skipped blocks have come since the store last worked out storage roots.
    has_new_ranges: bool,
    lots: Lots,
    /// The ranges that are being written, each with the number of its write.
    unwritten: Vec<(u64, Tree, Span)>,
    /// What has been asked for since the last offer, because no fellow had it.
    fetching: Vec<(Part, Cells)>,
    /// All cells of accounts that have come so, or are on their way.
    brought: Cells,
}

impl Sharing {
    pub(super) fn new(nodes: VerifiedNodes, config: &Config) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(config.seed);
        // Peers see these choices, and must learn nothing of the scheduler's from them.
        rng.set_stream(1);
        Self {
            is_on: false,
            nodes,
            passes_lost: 0,
            rng,
            earlier: Vec::new(),
            lacked_block: None,
            late: LateKeys::default(),
            rolled: Vec::new(),
            max_rolled_bytes: config.block_lookahead_bytes(),
            first_unsaved: 0,
            is_waiting: false,
            offers_waited: 0,
            offered: None,
            offers_stuck: 0,
            was_stuck: false,
            dry_since: None,
            stranded: None,
            has_new_ranges: false,
            offers_at_pivot: 0,
            lots: Lots(config.seed),
            unwritten: Vec::new(),
            fetching: Vec::new(),
            brought: Cells::NONE,
        }
    }

    pub(super) fn on_moved(&mut self, from: Option<Pivot>, to: Option<Pivot>) {
        match from.filter(|_| from < to) {
            Some(from) => self.earlier.insert(0, from),
            None => self.earlier.clear(),
        }
        self.keep_earlier(KEPT_PIVOTS);
        if let Some(stranded) = &mut self.stranded {
            stranded.search_again();
        }
        self.offers_at_pivot = 0;
    }

    /// A store that has been complete trades no more.
    pub(super) fn on_complete(&mut self) {
        self.passes_lost = 0;
        self.offered = None;
        self.keep_earlier(0);
        self.late = LateKeys::default();
    }

    /// A joiner that has gone on alone with its servers trades again if they die, and then needs the blocks.
    fn has_been_on(&self) -> bool {
        self.is_on || self.offered.is_some()
    }

    /// Forgets all but the last `count` earlier pivots.
    fn keep_earlier(&mut self, count: usize) {
        self.earlier.truncate(count);
        let oldest = self.earlier.last().map_or(u64::MAX, |pivot| pivot.number);
        self.rolled.retain(|(header, _)| header.number > oldest);
    }

    /// Whether servers may be asked for nodes. After a move all fellows need much the same ones.
    fn is_turn_for_nodes(&self, pivot: Pivot, crowd: &Crowd) -> bool {
        let longest = MAX_NODES_WAIT.min(crowd.server_time * PASS_LEVELS);
        let wait = self.lots.wait(pivot.number, crowd.traders, longest);
        self.earlier.is_empty()
            || self.offered.is_none()
            || OFFER_INTERVAL * self.offers_at_pivot >= wait
    }

    /// Notes that a range of `pivot` goes into write number `write`.
    pub(super) fn on_accepted(&mut self, tree: Tree, span: Span, pivot: Pivot, write: u64) {
        if self.has_been_on() {
            self.unwritten.push((write, tree, span));
            self.has_new_ranges = true;
            if self.rolled.last().is_some_and(|(last, _)| last.number > pivot.number) {
                self.roll_again_from(pivot.number + 1, tree, span);
            }
        }
        if let Some(stranded) = &mut self.stranded {
            stranded.on_accepted(pivot);
        }
    }

    pub(super) fn on_skipped_block(&mut self, block: (TrustedHeader, Bytes)) {
        let number = block.0.number;
        self.rolled.insert(self.rolled.partition_point(|it| it.0.number < number), block);
        self.first_unsaved = self.first_unsaved.min(number);
        self.roll_all_again_from(number);
        self.trim_rolled();
    }

    fn roll_all_again_from(&mut self, number: u64) {
        self.has_new_ranges = true;
        self.roll_again_from(number, Tree::Accounts, Span::ALL);
    }

    fn roll_again_from(&mut self, number: u64, tree: Tree, span: Span) {
        self.late.insert(tree, span);
        self.lacked_block = Some(self.lacked_block.map_or(number, |first| first.min(number)));
    }

    pub(super) fn earlier(&self) -> &[Pivot] {
        &self.earlier
    }

    pub(super) fn rolled(&self) -> &[(TrustedHeader, Bytes)] {
        &self.rolled
    }

    fn on_fetching(&mut self, pieces: &[Piece]) {
        for Piece { item, cells } in pieces {
            if item.part == Part::ACCOUNTS {
                self.brought = self.brought | *cells;
            }
            if self.fetching.len() < MAX_PARTS {
                self.fetching.push((item.part, *cells));
            }
        }
    }

    /// Notes that the accounts in these `spans` were asked for, and have not come.
    pub(super) fn on_not_brought(&mut self, spans: impl Iterator<Item = Span>) {
        if !self.brought.is_empty() {
            self.brought = self.brought & Cells::touching(without(Gaps::all(), spans).spans());
        }
    }

    pub(super) fn on_written(&mut self, write: u64) {
        self.unwritten.retain(|(number, ..)| *number > write);
    }

    /// Notes that these consecutive `blocks` go into the next write.
    pub(super) fn on_rolled(&mut self, blocks: &[(TrustedHeader, Bytes)]) {
        for block @ (header, _) in blocks {
            if self.lacked_block == Some(header.number) {
                self.lacked_block = header.number.checked_add(1);
            }
            if self.has_been_on()
                && self.rolled.last().is_none_or(|(last, _)| last.number < header.number)
            {
                self.rolled.push(block.clone());
            }
        }
        self.trim_rolled();
    }

    fn trim_rolled(&mut self) {
        while self.rolled.iter().map(|(_, block)| block.len()).sum::<usize>()
            > self.max_rolled_bytes
        {
            self.keep_earlier(self.earlier.len().saturating_sub(1));
        }
    }

    /// Whether what near fellows are fetching is still left to them. A download gives them that time only once.
    fn waits_for_near(&mut self, crowd: &Crowd) -> bool {
        self.is_waiting = true;
        OFFER_INTERVAL * self.offers_waited < crowd.server_time * WAITED_REPLIES
    }
}

impl SnapSync {
    pub(crate) fn is_sharing(&self) -> bool {
        self.sharing.is_on
    }

    /// Whether the download has gone on from an earlier pivot.
    pub(crate) fn has_advanced(&self) -> bool {
        !self.sharing.earlier.is_empty()
    }

    /// Whether a large tree can be asked for only at the earlier pivot, which another move would forget. If the
    /// servers have gone, nobody may be able to confirm it at the next.
    pub(super) fn needs_earlier_pivot(&self) -> bool {
        let Some(&earlier) = self.sharing.earlier.first().filter(|_| self.sharing.is_on) else {
            return false;
        };
        self.debts.large_trees().any(|tree| tree.confirmed == Some(earlier))
    }

    /// Notes whether there are fellows to trade with.
    pub(crate) fn set_sharing(&mut self, is_on: bool) {
        self.has_unconfirmed |= is_on && !self.sharing.is_on;
        self.sharing.is_on = is_on;
        if !is_on {
            self.sharing.dry_since = None;
            self.sharing.stranded = None;
        }
    }

    /// The blocks up to the pivot, and the ranges from before them that have come since they were applied, if there
    /// are any and the next pass can begin now.
    pub(crate) fn lacked_blocks(&self) -> Option<(&[(TrustedHeader, Bytes)], &LateKeys)> {
        let Sharing { lacked_block, rolled, late, .. } = &self.sharing;
        let first = lacked_block.filter(|_| self.heal.scope().is_none())?;
        let lacked = &rolled[rolled.partition_point(|(header, _)| header.number < first)..];
        (!lacked.is_empty()).then_some((lacked, late))
    }

    /// Notes that no stored range lacks a block that has been applied.
    pub(crate) fn on_rolled_again(&mut self) {
        self.sharing.lacked_block = None;
        self.sharing.late = LateKeys::default();
    }

    /// Work for `peer`. A server's uplink goes first to what would be new to the `crowd`, and the link to
    /// afar to what would be new to our site.
    pub(super) fn take_piece(&mut self, peer: &Capacity, crowd: &Crowd) -> Option<Assignment> {
        let pivot = self.pivot?;
        if !peer.takes_bulk && !self.heal.has_free() {
            return None;
        }
        let is_afar = peer.source != Source::Near && !crowd.near.is_empty();
        for (need, applies) in [(Need::NewToCrowd, peer.holds(pivot)), (Need::NewToSite, is_afar)] {
            if applies && let Some(assignment) = self.pick(pivot, peer, crowd, need) {
                if assignment.task.is_bulk() {
                    self.sharing.on_fetching(&assignment.pieces);
                }
                return Some(assignment);
            }
        }
        if crowd.spares_servers && peer.source == Source::Server {
            return None;
        }
        if is_afar && peer.takes_bulk && peer.holds(pivot) && self.sharing.waits_for_near(crowd) {
            return None;
        }
        if peer.holds(pivot)
            && let Some(assignment) = self.pick(pivot, peer, crowd, Need::Lacked)
        {
            return Some(assignment);
        }
        let Some(assignment) = self.pick(pivot, peer, crowd, Need::Any) else {
            return self.guess(peer, crowd);
        };
        // A code that is offered and has not come may be large, and then its size is the guess.
        let is_for_any_peer = self.is_stranded() && matches!(assignment.task, Task::ByteCodes(_));
        Some(Assignment { is_for_any_peer, ..assignment })
    }

    fn pick(
        &mut self,
        pivot: Pivot,
        peer: &Capacity,
        crowd: &Crowd,
        need: Need,
    ) -> Option<Assignment> {
        let takes_nodes =
            peer.source != Source::Server || self.sharing.is_turn_for_nodes(pivot, crowd);
        let Sharing { rng, nodes, earlier, brought, .. } = &mut self.sharing;
        let picker = &mut Picker { peer, crowd, need, brought: *brought, rng };
        let nodes_first = if takes_nodes { self.heal.pick(picker, &self.debts) } else { None };
        if nodes_first.is_some() || !peer.takes_bulk {
            return nodes_first;
        }
        let mut are_debts_first = true;
        if need != Need::Any {
            let own = &mut Picker { need: Need::OwnDebts, rng: picker.rng, ..*picker };
            // Many accounts name the same code, so no code is ours.
            if let Some(assignment) = self.debts.pick_storage(own, pivot, pivot) {
                return Some(assignment);
            }
            let debt_bytes = self.debts.free_bytes();
            let new = picker.cells(Item::accounts(pivot.number), pivot)
                & Cells::touching(self.accounts.free().spans());
            let cell_bytes = self.accounts.total_bytes().unwrap_or(0.0) / f64::from(CELLS);
            let all_bytes =
                debt_bytes + MAX_ACCOUNT_BYTES.min(cell_bytes * new.len() as f64 * ACCOUNTS_FACTOR);
            are_debts_first = picker.rng.random::<f64>() * all_bytes < debt_bytes;
        }
        let payable = self.debts.payable();
        let mut accounts = |picker: &mut Picker, at: Pivot| {
            let can_name = peer.holds(at) || nodes.get(&at.root).is_some();
            if !can_name || !self.debt_limit.may_request(payable, &self.accounts) {
                return None;
            }
            let item = Item::accounts(at.number);
            let (span, expected) = self.accounts.pick(picker, item, at, MAX_ACCOUNTS_SHARE)?;
            let size = peer.bytes.max(expected);
            let assignment = Assignment::new(Task::AccountRange(span), at, expected, size);
            Some(assignment.for_pieces(vec![item.piece(span)]))
        };
        let debts = &mut self.debts;
        let assignment = match are_debts_first {
            true => debts.pick(picker, pivot).or_else(|| accounts(picker, pivot)),
            false => accounts(picker, pivot).or_else(|| debts.pick(picker, pivot)),
        };
        if assignment.is_some() {
            return assignment;
        }
        for (index, &at) in earlier.iter().take(EARLIER_PIVOTS).enumerate() {
            let mut later = earlier[..index].iter().chain([&pivot]);
            let assignment = debts
                .pick(picker, at)
                .or_else(|| later.find_map(|confirmed| debts.pick_storage(picker, *confirmed, at)))
                .or_else(|| accounts(picker, at));
            if assignment.is_some() {
                return assignment;
            }
        }
        None
    }

    /// Ends a pass whose open nodes nobody offers. If the servers have gone, nobody may have them: each joiner has
    /// only a part of what is under such a node. The rest then comes at the earlier pivot, and the next pass finds
    /// the node in the store.
    fn review_pass(&mut self) {
        let is_stuck = self.heal.is_stuck();
        self.sharing.offers_stuck = if is_stuck { self.sharing.offers_stuck + 1 } else { 0 };
        if self.sharing.offers_stuck >= PATIENT_OFFERS {
            self.heal.settle(&mut self.accounts, &mut self.debts);
            self.has_unconfirmed = true;
            self.sharing.was_stuck = true;
        }
    }

    /// The blocks since the earlier pivot, if all trees are in and nobody can say what roots their accounts
    /// name now. The store then works those out. Were one wrong, the state's root would show it.
    pub(crate) fn take_blocks_over_debts(&mut self) -> Option<Vec<(TrustedHeader, Bytes)>> {
        let is_due = std::mem::take(&mut self.sharing.was_stuck)
            && !self.is_downloading()
            && self.debts.needs_healing()
            && std::mem::take(&mut self.sharing.has_new_ranges);
        is_due.then(|| self.sharing.rolled.clone()).filter(|blocks| !blocks.is_empty())
    }

    /// What can be passed on now.
    pub(crate) fn offer(&mut self) -> Option<Offer> {
        let (pivot, sharing) = (self.pivot?, &mut self.sharing);
        let has_waited =
            sharing.offers_at_pivot >= PATIENT_OFFERS && self.heal.scope() == Some(Scope::Held);
        sharing.offers_at_pivot += 1;
        sharing.offers_waited += u32::from(std::mem::take(&mut sharing.is_waiting));
        if sharing.offered.is_none_or(|offered| offered >= pivot)
            || self.heal.has_compared(pivot)
            || (has_waited && self.heal.share_done() > 0.0)
        {
            sharing.offered = Some(pivot);
        }
        let offered = sharing.offered?;
        let accounts = self.cells(Tree::Accounts, &self.accounts, offered == pivot);
        let mut trees = Vec::from_iter(self.debts.large_trees());
        trees.sort_by_key(|tree| Reverse(tree.ranges.total_bytes().unwrap_or(0.0) as u64));
        trees.truncate(MAX_PARTS - 2);
        let owing = self.debts.owing_cells(&trees.iter().map(|tree| tree.account).collect());
        let mut cells = vec![(Part::ACCOUNTS, accounts), (Part::PAID, accounts & !owing)];
        for tree in trees {
            let is_at_pivot = tree.confirmed == Some(pivot);
            let its = self.cells(Tree::Storage(tree.account), tree.ranges, is_at_pivot);
            cells.push((Part::tree(&tree.account, &tree.root), its));
        }
        self.review_pass();
        let fetching = std::mem::take(&mut self.sharing.fetching);
        Some(Offer { pivot: offered.number, cells, finished: self.debts.take_finished(), fetching })
    }

    /// The cells of `tree` that are stored whole, as they are at the pivot or else as they were before it.
    fn cells(&self, tree: Tree, ranges: &Ranges, is_at_pivot: bool) -> Cells {
        let keys: Gaps = match is_at_pivot {
            true => ranges.at_pivot(self.heal.open_spans(tree, &self.debts)),
            false => ranges.uncompared(),
        };
        let unwritten = self.sharing.unwritten.iter().filter(|(_, its, _)| *its == tree);
        !Cells::touching(complement(&without(keys, unwritten.map(|(.., span)| *span))).spans())
    }
}
