//! Where the node may go from its anchor. Parent hashes decide, for blocks, heals and submissions alike.
//!
//! | a higher header is | the node |
//! |---|---|
//! | a descendant of the anchor | may go there, unless the highest header is on another branch |
//! | unlinked | has the headers between fetched, and waits |
//! | in conflict with the anchor | [halts](super::proofs) |
//!
//! The one exception: a node that has never confirmed a block, and has a network file from after its trust had expired,
//! crosses a gap that no peer fills, as a joiner does. No peer need keep headers for that long.

use std::borrow::Cow;

use alloy_primitives::{B256, Bytes};
use larkspur_chain::{BlockRef, Header, Relation, TrustedHeader};

use super::{Chain, Headers};

impl Chain {
    /// Has the links above the anchor fetched, and acts on what they show. Call it at each step.
    pub(crate) fn review_anchor(&mut self) {
        if let Some(base) = self.base() {
            let highest = self.highest().map(|highest| highest.header);
            for goal in self.goal_above(base.number).into_iter().chain(highest) {
                self.want_link_to(base.block_ref(), &goal);
            }
        }
        let Some(anchor) = self.known.anchor().cloned() else { return };
        let newest = self.headers().window().rfind(|it| !self.is_from_future(it)).cloned();
        for header in newest.iter().chain(&self.hearing.top.clone()) {
            if header.number > anchor.number {
                self.check_against_anchor(header);
                self.want_link_to(anchor.block_ref(), header);
            }
        }
        if let Some(early) = self.headers().newest().filter(|it| self.is_from_future(it)) {
            self.want_link_to(anchor.block_ref(), early);
        }
        self.is_crossing = self.is_crossing || self.may_cross_from(&anchor);
    }

    /// The newest header that blocks are fetched up to. One from the future halts no node if it is of a second chain, so
    /// its blocks would be dropped and fetched without end. Its links come first.
    pub(super) fn last_to_fetch(&self) -> Option<&TrustedHeader> {
        let may_be_astray = |header: &TrustedHeader| match self.known.relate_to_anchor(header) {
            Some(Relation::Conflict) => true,
            Some(Relation::Unlinked(_)) => self
                .known
                .anchor()
                .is_some_and(|it| !self.is_gap_unfillable(it.block_ref(), header)),
            _ => false,
        };
        self.headers().window().rfind(|it| !self.is_from_future(it) || !may_be_astray(it))
    }

    fn want_link_to(&self, lower: BlockRef, upper: &Header) {
        if let Some(parent) = upper.parent_ref().filter(|parent| parent.number > lower.number) {
            self.want_link(lower, parent);
        }
    }

    /// Whether every peer has had its chance to link `lower` to `upper`, in vain.
    fn is_gap_unfillable(&self, lower: BlockRef, upper: &Header) -> bool {
        upper.parent_ref().is_some_and(|parent| self.is_link_unfillable(lower, parent))
    }

    /// Whether the node is the one exception, and need not wait at a gap after `anchor`.
    fn may_begin_anew(&self, anchor: &TrustedHeader) -> bool {
        !self.has_confirmed && self.known.validators.had_expired_before_file(anchor)
    }

    /// Whether such a node can reach a fresh header only over a gap that no peer fills.
    fn may_cross_from(&self, anchor: &TrustedHeader) -> bool {
        let unix_ms = self.known.unix_ms;
        let is_linked_and_fresh = |header: &TrustedHeader| {
            self.freshness.admits(header, unix_ms)
                && self.known.relate_to_anchor(header) == Some(Relation::Descendant)
        };
        self.may_begin_anew(anchor)
            && self.unfillable_head(anchor).is_some()
            && !self.headers().window().any(is_linked_and_fresh)
    }

    /// The fresh head, if no peer links `anchor` to it.
    fn unfillable_head(&self, anchor: &TrustedHeader) -> Option<&TrustedHeader> {
        self.headers().fresh_head(self.known.unix_ms).filter(|head| {
            head.number > anchor.number
                && matches!(self.known.relate_to_anchor(head), Some(Relation::Unlinked(_)))
                && self.is_gap_unfillable(anchor.block_ref(), head)
        })
    }

    /// The anchor, if only a person or another peer can get the node further: the network file or its chain leaves that block
    /// out, or no peer links the block to the fresh head.
    pub(crate) fn unlinked_anchor(&self) -> Option<BlockRef> {
        let anchor = self.known.anchor()?;
        let waits_at_a_gap = !self.may_begin_anew(anchor) && self.unfillable_head(anchor).is_some();
        let is_bypassed = self.bypassed_anchor == Some(anchor.hash());
        (waits_at_a_gap || is_bypassed || self.known.is_ruled_out(anchor))
            .then(|| anchor.block_ref())
    }

    /// The header that a block of this `number` must lead to: the anchor if damage has set the store back below that,
    /// and otherwise the `highest` header.
    fn goal(&self, number: u64, highest: Option<Header>) -> Option<Header> {
        let anchor = self.known.anchor().filter(|it| it.number >= number && !self.is_base(it));
        anchor.map(|anchor| **anchor).or(highest.filter(|highest| highest.number > number))
    }

    /// The goal of what peers bring. A header that was only submitted may be of a draft, and must not bar their chain.
    fn goal_above(&self, number: u64) -> Option<Header> {
        let heard = self.highest().and_then(|highest| match highest.is_refused {
            true => self.hearing.top.as_deref().copied(),
            false => Some(highest.header),
        });
        self.goal(number, heard)
    }

    /// What `header` is to its [goal](Self::goal_above), if it has one.
    fn relate_to_goal(&self, header: &TrustedHeader) -> Option<Relation> {
        let goal = self.goal_above(header.number)?;
        Some(self.known.relate_to(header.block_ref(), &goal, goal.hash()))
    }

    /// The hash that parent hashes lead to at `number`, from the goal of a block with that number.
    pub(crate) fn shown_hash(&self, number: u64) -> Option<B256> {
        let Some(goal) = self.goal(number, self.highest().map(|it| it.header)) else {
            let highest = self.highest().filter(|it| !it.is_refused && it.header.number == number);
            return highest.map(|highest| highest.header.hash());
        };
        if goal.number == number {
            Some(goal.hash())
        } else {
            self.known.ancestor_at(number, goal.parent_ref()?)
        }
    }

    /// Whether the link from `header` to its goal is missing, and a peer may yet bring it.
    fn awaits_link(&self, header: &TrustedHeader) -> bool {
        let (Some(base), Some(goal)) = (self.base(), self.goal_above(header.number)) else {
            return false;
        };
        self.known.anchor().is_some()
            && matches!(self.relate_to_goal(header), Some(Relation::Unlinked(_)))
            && !self.is_gap_unfillable(base.block_ref(), &goal)
    }

    /// Whether hashes show that the chain does not go through `header`.
    pub(super) fn is_off_chain(&self, header: &TrustedHeader) -> bool {
        let relation = self.known.relate_to_anchor(header);
        relation == Some(Relation::Conflict)
            || (header.number > self.floor()
                && self.relate_to_goal(header) == Some(Relation::Conflict))
    }

    /// Whether `header` is abandoned, or the next header names another parent.
    pub(super) fn has_lost(&self, header: &TrustedHeader) -> bool {
        self.is_abandoned(header) || self.headers().has_other_child(header, self.known.unix_ms)
    }

    /// Whether `header` would take the node from a fresh root to one that cannot be read, and may be a block that was
    /// refused for its date. It waits until it has a signed child, or its parent is stale too.
    pub(super) fn would_stop_reads(&self, header: &TrustedHeader) -> bool {
        let is_fresh = |header: &TrustedHeader| self.freshness.admits(header, self.known.unix_ms);
        !is_fresh(header)
            && header.number > self.floor()
            && header.is_signed()
            && self.headers().parent_of(header).is_some_and(is_fresh)
            && self.headers().child_of(header).is_none()
    }

    /// Whether a heal may go toward `header`.
    fn may_heal_to(&self, header: &TrustedHeader) -> bool {
        let is_reachable = match self.known.relate_to_anchor(header) {
            None => !self.has_lost(header),
            Some(Relation::Same) => return true,
            Some(Relation::Descendant) => !self.would_stop_reads(header),
            Some(Relation::Unlinked(_)) => self.is_crossing,
            Some(Relation::Ancestor | Relation::Conflict) => false,
        };
        is_reachable && !self.is_halted() && self.relate_to_goal(header) != Some(Relation::Conflict)
    }

    /// Whether a store that is complete at the root of `header` may be declared there.
    pub(crate) fn may_declare(&self, header: &TrustedHeader) -> bool {
        let has_child = self.headers().child_of(header).is_some();
        self.may_heal_to(header) && (has_child || self.is_crossing || !self.awaits_link(header))
    }

    /// The window, without the headers that a heal may not go toward.
    pub(crate) fn heal_targets(&self) -> Cow<'_, Headers> {
        let mut targets = Cow::Borrowed(self.headers());
        if self.known.anchor().is_none() && !self.is_halted() {
            return targets;
        }
        let floor = self.floor();
        // A header stands to the anchor and to the highest header as its child does.
        let mut reachable_child: Option<&TrustedHeader> = None;
        for header in self.headers().window().rev().take_while(|header| header.number >= floor) {
            let is_parent = reachable_child.is_some_and(|it| it.parent == header.hash());
            reachable_child = (is_parent || self.may_heal_to(header)).then_some(header);
            if reachable_child.is_none() {
                targets.to_mut().remove(header.number);
            }
        }
        targets
    }

    /// Those of the consecutive `blocks` that may be applied to `tip` now. A block of another branch is forgotten, so
    /// that the right one is fetched.
    pub(crate) fn blocks_to_apply(
        &self,
        tip: &TrustedHeader,
        mut blocks: Vec<(TrustedHeader, Bytes)>,
    ) -> Vec<(TrustedHeader, Bytes)> {
        if self.is_halted() {
            return Vec::new();
        }
        let anchor = self.known.anchor();
        let mut parent = tip.hash();
        // A tip that has not been checked may itself be astray. The store then goes on without it.
        if let Some((first, _)) =
            blocks.first().filter(|it| !self.is_base(tip) && self.may_heal_to(&it.0))
        {
            parent = first.parent;
        }
        let is_astray = |(header, _): &(TrustedHeader, Bytes)| {
            let is_rival =
                anchor.is_some_and(|it| it.number == header.number && it.hash() != header.hash());
            std::mem::replace(&mut parent, header.hash()) != header.parent || is_rival
        };
        let mut astray = blocks.iter().position(is_astray);
        let linked = astray.unwrap_or(blocks.len());
        if let Some((last, _)) = blocks[..linked].last() {
            if self.relate_to_goal(last) == Some(Relation::Conflict) {
                self.blocks.retain(|header| header.number != last.number);
                return Vec::new();
            }
            // The others have a signed child, so none of them is merely a refused block.
            if self.awaits_link(last) || self.would_stop_reads(last) {
                astray = Some(linked - 1);
            }
        } else if let Some((first, _)) = blocks.first() {
            self.blocks.retain(|header| header.number != first.number);
        }
        blocks.truncate(astray.unwrap_or(linked));
        blocks
    }

    /// The hash of the highest header that the store has declared, if the next may take its place.
    pub(crate) fn released_anchor(&self) -> Option<B256> {
        let (highest, _) = self.known.standing.declared().next()?;
        self.known.is_released(highest).then(|| highest.hash())
    }
}
