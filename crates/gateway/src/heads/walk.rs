//! Linking a new head: a walk down its parent hashes.
//!
//! The walk collects the headers that the node can use, which are those within its window and after a block of its own.
//! It goes on until it meets a block of the node's own or the floor, however far that is, because the head may be of another
//! chain: another backend may have given the chain id, and two chains may have one id.
//!
//! Without a floor, [one call](super::ancestor) may spare the rest of the walk. A transaction that is signed for another chain
//! ends the walk sooner too. A node without state has no block to meet, so it goes by block 0 if that is near, and otherwise
//! by such a transaction. Where block 0 can show nothing, because the file names none or the source
//! lacks it, a call at the head's hash gives the chain id instead. Only an operator's word that each source is one machine
//! spares all that.

use std::time::Duration;

use alloy_primitives::B256;
use larkspur_chain::TrustedHeader;
use serde_json::json;

use super::ancestor::{MAX_DEPTH, RECORDED_BLOCKS};
use super::canonical::MAX_HASHES;
use super::fetch::{
    BY_HASH, Head, call_for_chain_id, called_chain_id, calls_down_from, chain_id_in,
    has_transactions, headers_in,
};
use super::{Answer, BlockRef, Call, Canonical};
use crate::SourceError;

/// Ethereum finalizes within 95 blocks. A chain that has none of so many of the node's blocks is no reorganisation.
const DEEPEST_REORG: u64 = 128;

/// A walk that has passed all of the node's blocks goes on to compare block 0, if that is no further than this.
const NEAR_GENESIS: u64 = 4_096;

/// The blocks that the node has.
pub(super) struct Own {
    pub canonical: Canonical,
    /// The headers of the store's roots, oldest first. Some may be of an abandoned branch.
    pub held: Vec<TrustedHeader>,
    pub resumes_from: Option<u64>,
    /// The number from which the node has been given the canonical chain, once it has been given any.
    pub given_from: Option<u64>,
    /// The block that a call has shown our head to descend from, until the canonical chain is long enough to tell another.
    pub ancestor: Option<BlockRef>,
    pub window: u64,
    pub genesis: Option<B256>,
    pub trusts_source: bool,
}

impl Own {
    fn was_given(&self, block: BlockRef) -> bool {
        self.given_from.is_some_and(|first| first <= block.number) && self.canonical.has(block)
    }

    fn has(&self, block: BlockRef) -> bool {
        let names = |it| BlockRef::of(it) == block || BlockRef::parent_of(it) == Some(block);
        self.canonical.has(block) || self.ancestor == Some(block) || self.held.iter().any(names)
    }

    /// The lowest and the highest number of the blocks that a head must be linked to. A node that no peer has given state
    /// may itself have taken a head of another chain.
    fn span(&self) -> Option<(u64, u64)> {
        let (oldest, newest) = self.held.first().zip(self.held.last())?;
        let mut span = (oldest.number.saturating_sub(1), newest.number);
        if let Some((lowest, head)) = self.canonical.lowest().zip(self.canonical.head()) {
            span = (span.0.min(lowest.number), span.1.max(head.number));
        }
        if let Some(ancestor) = self.ancestor {
            span.0 = span.0.min(ancestor.number);
        }
        (!self.trusts_source).then_some(span)
    }

    /// Block 0, if the network file names it and it is worth a walk from `block`.
    fn genesis_near(&self, block: BlockRef) -> Option<BlockRef> {
        let hash = self.genesis.filter(|_| block.number <= NEAR_GENESIS && !self.trusts_source)?;
        Some(BlockRef { number: 0, hash })
    }

    /// The block of ours for which a call could end `walk`. It is the oldest that any client can look up, since newer ones
    /// may have been abandoned.
    pub(super) fn block_to_ask_for(&self, walk: &Walk) -> Option<BlockRef> {
        if walk.is_collecting || self.trusts_source || self.canonical.floor().is_some() {
            return None;
        }
        let Some(oldest) = self.held.first() else { return self.genesis_near(walk.lowest) };
        let head = walk.head.header.number;
        let edge = head.saturating_sub(RECORDED_BLOCKS);
        let held = BlockRef::parent_of(oldest).unwrap_or(BlockRef::of(oldest));
        let blocks = [Some(held), self.ancestor, self.canonical.lowest(), self.canonical.at(edge)];
        let is_in_reach =
            |it: &BlockRef| it.number < walk.lowest.number && head - it.number <= MAX_DEPTH;
        let blocks = blocks.into_iter().flatten().filter(is_in_reach);
        blocks.min_by_key(|it| (it.number < edge, it.number))
    }

    /// Whether a walk that has come down to `block` has passed too many of the node's blocks to be of a reorganisation.
    pub(super) fn shares_no_block_above(&self, block: BlockRef) -> bool {
        self.span().is_some_and(|(lowest, highest)| {
            block.number <= lowest && (lowest == 0 || highest - lowest >= DEEPEST_REORG)
        })
    }

    /// What becomes of a head without a floor whose walk has come down to `block` and met no block of the node's. There
    /// is no verdict while the walk may yet show more.
    fn verdict_at(&self, block: BlockRef) -> Option<Progress> {
        let has_genesis_near = self.genesis_near(block).is_some();
        let Some((lowest, highest)) = self.span() else {
            return (!has_genesis_near).then_some(Progress::Linked);
        };
        if block.number == 0 && self.genesis.is_some_and(|genesis| genesis != block.hash) {
            return Some(Progress::Refused(SourceError::OtherGenesis));
        }
        if block.number > lowest || has_genesis_near {
            return None;
        }
        if self.shares_no_block_above(block) {
            return Some(Progress::Refused(SourceError::SharesNoBlock { lowest, highest }));
        }
        Some(Progress::Linked)
    }

    /// Whether the head of `walk` may be taken without a link to our blocks.
    pub(super) fn may_leave_gap(&self, walk: &Walk) -> bool {
        self.canonical.floor().is_none() && !walk.may_prove_foreign()
    }

    /// What it means for the operator if `walk` keeps meeting this `failure`.
    pub(super) fn cannot_link(&self, walk: &Walk, failure: &SourceError) -> SourceError {
        match (failure, self.canonical.floor()) {
            (SourceError::Lacks(_) | SourceError::Refused(..), Some(BlockRef { number, hash })) => {
                SourceError::LacksLinkToFinalized { lacked: walk.lowest.number, number, hash }
            }
            (SourceError::Lacks(number), None) if walk.may_prove_foreign() => {
                SourceError::UnknownChain(*number)
            }
            _ => failure.clone(),
        }
    }

    /// Whether the parent of `child` may lead to a block that the node has, and can still use under this `head`.
    fn needs_parent(&self, child: &TrustedHeader, head: &TrustedHeader) -> bool {
        let usable = head.number.saturating_sub(self.window.saturating_sub(1))..child.number;
        if usable.is_empty() || BlockRef::parent_of(child).is_none_or(|it| self.was_given(it)) {
            return false;
        }
        let follows_given = match self.given_from.zip(self.canonical.head()) {
            Some((first, last)) => first < usable.end && usable.start <= last.number,
            None => self.resumes_from.is_some_and(|number| usable.contains(&number)),
        };
        let follows_held = self.held.iter().any(|it| usable.contains(&it.number))
            && self.held.iter().all(|it| it.hash() != child.hash());
        follows_given || follows_held
    }

    /// Whether nothing links `walk` to our chain, though peers have served that chain's state.
    pub(super) fn would_lose_its_chain(&self, walk: &Walk) -> bool {
        self.canonical.floor().is_none()
            && walk.ancestor.is_none()
            && !self.canonical.has(walk.lowest)
            && self.held.iter().any(|it| self.canonical.has(BlockRef::of(it)))
    }

    /// Moves to the head of `walk`, and returns the headers that the node lacks, oldest first.
    pub(super) fn take(&mut self, walk: Walk) -> Vec<TrustedHeader> {
        let mut branch = walk.branch;
        branch.retain(|header| !self.was_given(BlockRef::of(header)));
        branch.reverse();
        let first = branch.first().unwrap_or(&walk.head.header);
        if !BlockRef::parent_of(first).is_some_and(|parent| self.was_given(parent)) {
            self.given_from = Some(first.number);
        }
        self.canonical.move_head(&walk.head, &walk.hashes);
        self.canonical.extend_with(&self.held);
        let is_short = (walk.head.header.number.checked_sub(DEEPEST_REORG))
            .is_none_or(|number| self.canonical.at(number).is_none());
        self.ancestor = walk.ancestor.or(self.ancestor).filter(|_| walk.is_linked && is_short);
        branch
    }
}

/// Two blocks of which parent hashes have shown that the upper descends from the lower.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "they are names")]
pub struct Run {
    pub upper: BlockRef,
    pub lower: BlockRef,
}

pub(super) enum Progress {
    Linked,
    /// The head is not to be followed, for this reason.
    Refused(SourceError),
    Needs(BlockRef),
}

/// What a walk has found out about the chain of its head.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Origin {
    /// No block so far has shown it.
    Unknown,
    /// The transactions of this block may show it.
    Witness(BlockRef),
    Chain(u64),
}

/// Where a walk stands with its [call at the head](call_for_chain_id).
#[derive(Clone, Copy, PartialEq)]
enum HeadCall {
    NotMade,
    Due,
    /// It may have reached a backend that lacks the head.
    Failed,
    NotOffered,
}

pub(super) struct Walk {
    pub head: Head,
    /// Whether it is the child of our head, so that reads need not wait.
    pub is_child: bool,
    /// The lowest block whose hash is known.
    pub lowest: BlockRef,
    /// When it last got further.
    pub moved_at: Duration,
    /// The headers for the node, newest first.
    branch: Vec<TrustedHeader>,
    /// Whether the node can use the next header too. If not, only the floor or the origin keeps the walk going.
    pub is_collecting: bool,
    /// Those of consecutive blocks, the head's first.
    hashes: Vec<B256>,
    fetched: Vec<TrustedHeader>,
    /// Whether it has met the floor, or without a floor a block of the node's.
    pub is_linked: bool,
    /// The block of the node's that a call has shown its head to descend from.
    pub ancestor: Option<BlockRef>,
    /// The rounds of calls that have got it further since it stopped collecting, or since the last poll.
    pub deep_rounds: u32,
    /// The rounds in a row in which the source has lacked what was asked.
    pub denials: u32,
    pub origin: Origin,
    head_call: HeadCall,
    /// An ancestor that an earlier walk has reached.
    shortcut: Option<BlockRef>,
    /// What that walk had found out. It may have passed the only block that shows the chain.
    skipped_origin: Origin,
    revision: u64,
}

impl Walk {
    pub(super) fn new(head: Head, is_child: bool, own: &Own, now: Duration) -> Self {
        // One machine's chain id is that of its head.
        let origin =
            if own.trusts_source { Origin::Chain(head.header.network) } else { Origin::Unknown };
        Self {
            is_child,
            lowest: BlockRef::of(&head.header),
            moved_at: now,
            branch: Vec::new(),
            is_collecting: true,
            hashes: vec![head.header.hash()],
            fetched: vec![head.header.clone()],
            is_linked: false,
            ancestor: None,
            deep_rounds: 0,
            denials: 0,
            origin,
            head_call: HeadCall::NotMade,
            shortcut: None,
            skipped_origin: Origin::Unknown,
            revision: own.canonical.revision,
            head,
        }
    }

    /// Whether the rest of it may show that its head is of another chain.
    pub(super) fn may_prove_foreign(&self) -> bool {
        self.origin != Origin::Chain(self.head.header.network)
    }

    /// Whether it has gone further than a reorganisation could need. It may then go on for hours.
    pub(super) fn is_far(&self, own: &Own) -> bool {
        self.head.header.number - self.run().lower.number > own.window + DEEPEST_REORG
    }

    pub(super) fn run(&self) -> Run {
        let lower = self.shortcut.map_or(self.lowest, |it| it.min(self.lowest));
        Run { upper: BlockRef::of(&self.head.header), lower }
    }

    /// The calls for at most `width` blocks. Below the number of `our` head the walk may end at any block, so there it
    /// asks for no more than it has passed.
    pub(super) fn calls(&self, width: usize, ours: Option<u64>) -> Vec<Call> {
        if let Some(witness) = self.wanted_witness() {
            return vec![(BY_HASH, json!([witness.hash, true]))];
        }
        if self.head_call == HeadCall::Due {
            return vec![call_for_chain_id(self.head.header.hash())];
        }
        let ours = ours.unwrap_or(0);
        let likely = match self.lowest.number.checked_sub(ours) {
            Some(skipped) if skipped > 0 => skipped,
            _ => ours.min(self.head.header.number) - self.lowest.number,
        };
        let width = match self.is_collecting {
            true => width,
            false if self.denials > 1 => 1,
            // A source may give old blocks by hash alone.
            false => width.min(2 * self.fetched.len()),
        };
        calls_down_from(self.lowest, likely.min(width as u64))
    }

    /// Makes the call at the head next, if that may show the chain. Returns whether it will.
    pub(super) fn call_at_head(&mut self) -> bool {
        let is_of_use = self.may_prove_foreign() && self.head_call != HeadCall::NotOffered;
        if is_of_use {
            self.head_call = HeadCall::Due;
        }
        is_of_use
    }

    fn wanted_witness(&self) -> Option<BlockRef> {
        match self.origin {
            Origin::Witness(block) if !self.is_collecting => Some(block),
            _ => None,
        }
    }

    pub(super) fn on_blocks(&mut self, mut answers: Vec<Answer>) -> Result<(), SourceError> {
        if let Some(witness) = self.wanted_witness()
            && let Some(answer) = answers.pop()
        {
            self.origin = chain_id_in(answer, witness)?.map_or(Origin::Unknown, Origin::Chain);
            return Ok(());
        }
        if self.head_call == HeadCall::Due
            && let Some(answer) = answers.pop()
        {
            return self.on_head_call(answer);
        }
        let chain_id = self.head.header.network;
        self.fetched = headers_in(answers, self.lowest, self.head.is_hashed, chain_id)?;
        Ok(())
    }

    fn on_head_call(&mut self, answer: Answer) -> Result<(), SourceError> {
        self.head_call = HeadCall::Failed;
        match called_chain_id(answer) {
            Ok(Some(id)) => {
                self.head_call = HeadCall::NotMade;
                self.origin = Origin::Chain(id);
            }
            Ok(None) => self.head_call = HeadCall::NotOffered,
            // An older block may still show the chain, and a source whose calls hang may still give blocks.
            Err(SourceError::Refused(..) | SourceError::TimedOut(_)) if self.lowest.number > 0 => {}
            Err(SourceError::Refused(..)) => {
                return Err(SourceError::NoCallAtHead);
            }
            Err(failure) => return Err(failure),
        }
        Ok(())
    }

    /// Notes what the lowest block shows. It fails if that is a reason to refuse the head.
    fn look_for_link(&mut self, own: &Own, earlier: &[(Run, Origin)]) -> Result<(), SourceError> {
        let floor = own.canonical.floor();
        for (run, origin) in earlier.iter().filter(|(run, _)| run.upper == self.lowest) {
            if floor.is_none_or(|floor| run.lower.number >= floor.number) {
                self.shortcut = Some(self.shortcut.map_or(run.lower, |it| it.min(run.lower)));
                match origin {
                    Origin::Chain(_) => self.origin = *origin,
                    _ => self.skipped_origin = *origin,
                }
            }
        }
        let ours = self.head.header.network;
        if let Origin::Chain(theirs) = self.origin
            && theirs != ours
        {
            return Err(SourceError::OtherChain { theirs, ours });
        }
        let deepest = self.run().lower;
        self.is_linked = match floor {
            Some(floor) if deepest.number <= floor.number && deepest != floor => {
                return Err(SourceError::LeavesFinalized(floor.number, floor.hash));
            }
            Some(floor) => deepest == floor || own.canonical.descends_from_floor(self.lowest),
            None => self.ancestor.is_some() || own.has(self.lowest),
        };
        if self.is_linked || own.has(self.lowest) {
            self.origin = Origin::Chain(ours);
        }
        Ok(())
    }

    /// Goes down as far as the headers at hand allow. The `earlier` walks of this source spare what they have passed.
    pub(super) fn advance(
        &mut self,
        own: &Own,
        earlier: &[(Run, Origin)],
        now: Duration,
    ) -> Progress {
        // Another source may have moved our head meanwhile, so that there is now more to collect.
        let lacks_headers = !self.is_collecting
            && self.branch.last().is_some_and(|child| own.needs_parent(child, &self.head.header));
        if lacks_headers || self.revision != own.canonical.revision {
            let mut fetched = std::mem::take(&mut self.branch);
            fetched.append(&mut self.fetched);
            let is_child = own.canonical.head() == BlockRef::parent_of(&self.head.header);
            *self = Self { fetched, ..Self::new(self.head.clone(), is_child, own, now) };
        }
        loop {
            if !self.is_linked
                && let Err(why) = self.look_for_link(own, earlier)
            {
                return Progress::Refused(why);
            }
            self.is_collecting &=
                self.branch.last().is_none_or(|child| own.needs_parent(child, &self.head.header));
            if !self.is_collecting {
                if self.wanted_witness().is_some() {
                    return Progress::Needs(self.lowest);
                }
                if self.is_linked {
                    return Progress::Linked;
                }
                if own.may_leave_gap(self)
                    && let Some(verdict) = own.verdict_at(self.lowest)
                {
                    return verdict;
                }
                // Without a genesis to compare, the rest of the walk could show no more than the call does.
                if own.genesis.is_none()
                    && self.head_call == HeadCall::NotMade
                    && self.call_at_head()
                {
                    return Progress::Needs(self.lowest);
                }
                if let Some(shortcut) = self.shortcut.take().filter(|it| *it < self.lowest) {
                    if self.origin == Origin::Unknown {
                        self.origin = self.skipped_origin;
                    }
                    self.lowest = shortcut;
                    continue;
                }
            }
            let mut at_hand = self.fetched.iter().chain(&own.held);
            let Some(header) = at_hand.find(|it| BlockRef::of(it) == self.lowest) else {
                return Progress::Needs(self.lowest);
            };
            if self.is_collecting {
                self.branch.push(header.clone());
            }
            if self.origin == Origin::Unknown && header.number > 0 && has_transactions(header) {
                self.origin = Origin::Witness(self.lowest);
            }
            let Some(parent) = BlockRef::parent_of(header) else {
                let is_genesis = own.genesis.map(|genesis| genesis == header.hash());
                self.is_collecting = false;
                if self.wanted_witness().is_some() || (own.genesis.is_none() && self.call_at_head())
                {
                    return Progress::Needs(self.lowest);
                }
                return match is_genesis {
                    Some(false) => Progress::Refused(SourceError::OtherGenesis),
                    None if !self.is_linked => {
                        own.verdict_at(self.lowest).unwrap_or(Progress::Linked)
                    }
                    _ => Progress::Linked,
                };
            };
            let depth = self.head.header.number - parent.number;
            if depth == self.hashes.len() as u64 && self.hashes.len() < MAX_HASHES {
                self.hashes.push(parent.hash);
            }
            self.lowest = parent;
            self.moved_at = now;
        }
    }
}
