//! Where the node stands: its *anchor*, and how any header stands to that. This is the only place that decides
//! whether a root may be read or built on, and how far back a heal may go.
//!
//! The anchor is the highest block that the store has declared. Under validators only a person gives it up, and
//! [parent hashes](super::moves) say where the node may go from it. A root source's head is obeyed.

use alloy_primitives::B256;
use larkspur_chain::{BlockRef, Header, Relation, TrustedHeader, Verdict};

use super::reader::Snapshot;

/// What the node itself has declared and confirmed.
#[derive(Clone, Debug, Default)]
pub(super) struct Standing {
    /// Whether a root source chooses the chain, and not validators.
    pub follows_source: bool,
    /// The store's base, and what the network file says of it.
    pub base: Option<(TrustedHeader, Verdict)>,
    /// The same for the highest header that it has declared, if damage has cost it that.
    pub lost: Option<(TrustedHeader, Verdict)>,
    /// The hashes of the blocks that the operator has given up.
    pub given_up: Vec<B256>,
    /// Whether its chain, as it was at the opening, has a block from after the network file's restart.
    pub goes_on_after_restart: bool,
    /// The headers that it has only from its own disk.
    pub unheard: Vec<TrustedHeader>,
    /// The numbers of the store's tip, unless validators signed that, and of its next block to roll forward with,
    /// when it was opened.
    pub opened_at: [Option<u64>; 2],
}

impl Standing {
    /// The store's own headers, the highest first.
    pub(super) fn declared(&self) -> impl Iterator<Item = &(TrustedHeader, Verdict)> {
        self.lost.iter().chain(&self.base)
    }

    /// Whether the operator has given up `header`.
    pub(super) fn is_given_up(&self, header: &TrustedHeader) -> bool {
        self.given_up.contains(&header.hash())
    }
}

impl Snapshot {
    /// The newest trusted header that somebody else has shown us.
    pub(super) fn heard_head(&self) -> Option<&TrustedHeader> {
        self.headers.window().rfind(|header| !self.is_unheard(header))
    }

    /// Whether the node has `header` only from its own disk.
    pub(super) fn is_unheard(&self, header: &TrustedHeader) -> bool {
        self.standing.unheard.iter().any(|own| own.hash() == header.hash())
    }

    /// The header that all later ones must descend from. A joiner has none, nor has a node under a root source.
    pub(super) fn anchor(&self) -> Option<&TrustedHeader> {
        let mut declared = self.standing.declared().map(|(header, _)| header);
        declared.find(|header| !self.standing.follows_source && !self.is_released(header))
    }

    /// Whether the store's own `header` binds the node no more: a person has given it up, or the root source has.
    pub(super) fn is_released(&self, header: &TrustedHeader) -> bool {
        if self.standing.follows_source {
            return self.lower_head(header).is_some();
        }
        header.is_from_root_source()
            || self.standing.is_given_up(header)
            || (self.validators.is_before_restart(header) && !self.standing.goes_on_after_restart)
    }

    /// The root source's head, if it is below the store's `own` header. A stale one could not be read anyway.
    fn lower_head(&self, own: &TrustedHeader) -> Option<&TrustedHeader> {
        self.headers.fresh_head(self.unix_ms).filter(|head| head.number < own.number)
    }

    /// What `block` is to `header`, which need not be among the known ones.
    pub(super) fn relate_to(&self, block: BlockRef, header: &Header, hash: B256) -> Relation {
        match header.parent_ref().filter(|parent| block.number <= parent.number) {
            Some(parent) if parent == block => Relation::Ancestor,
            Some(parent) => self.relate(block, parent),
            None => self.relate(block, BlockRef { number: header.number, hash }),
        }
    }

    /// What `header` is to the anchor, if there is one.
    pub(super) fn relate_to_anchor(&self, header: &TrustedHeader) -> Option<Relation> {
        let anchor = self.anchor()?;
        if header.number <= anchor.number {
            return Some(self.relate_to(header.block_ref(), anchor, anchor.hash()));
        }
        Some(match self.relate_to(anchor.block_ref(), header, header.hash()) {
            Relation::Ancestor => Relation::Descendant,
            // Every trusted header names the genesis, which stands for block 0.
            Relation::Unlinked(_) if anchor.number == 0 => Relation::Descendant,
            relation => relation,
        })
    }

    /// The least number that the store may be taken to.
    pub(super) fn floor(&self) -> u64 {
        if !self.standing.follows_source {
            return self.anchor().map_or(0, |anchor| anchor.number);
        }
        self.standing.declared().map(|(own, _)| self.floor_under_source(own)).max().unwrap_or(0)
    }

    /// The number of the store's `own` header, or of the highest block that can be its common ancestor with a lower head.
    fn floor_under_source(&self, own: &TrustedHeader) -> u64 {
        let Some(head) = self.lower_head(own) else { return own.number };
        let mut highest_common = own.number;
        for (number, hash) in self.line(own) {
            if self.headers.get(number).is_some_and(|kept| kept.hash() == hash) {
                return highest_common.min(head.number);
            }
            highest_common = number.saturating_sub(1);
        }
        if highest_common <= head.number { highest_common } else { 0 }
    }

    /// See [`ChainReader::is_abandoned`](super::ChainReader::is_abandoned).
    pub(super) fn is_abandoned(&self, header: &TrustedHeader) -> bool {
        let Some(head) = self.headers.newest() else { return self.is_ruled_out(header) };
        if self.standing.follows_source {
            return !self.headers.contains(header);
        }
        if self.is_ruled_out(header) {
            return true;
        }
        // Only the highest header can show whether a block from before a restart is still in the chain.
        self.is_released(header)
            && header.epoch < head.epoch
            && (header.number >= head.number
                || self.relate_to(header.block_ref(), head, head.hash()) == Relation::Conflict)
    }

    /// Whether `header` is not of this node's chain, whatever peers show.
    pub(super) fn is_ruled_out(&self, header: &TrustedHeader) -> bool {
        let is_apart_from_lost = self.standing.lost.is_some()
            && self.is_base(header)
            && match self.relate_to_anchor(header) {
                Some(Relation::Conflict) => true,
                Some(Relation::Unlinked(_)) => header.number > self.floor(),
                _ => false,
            };
        !self.standing.follows_source
            && (is_apart_from_lost
                || header.is_from_root_source()
                || self.standing.is_given_up(header)
                || self.verdict(header) == Verdict::Contradicted)
    }

    pub(super) fn is_base(&self, header: &TrustedHeader) -> bool {
        self.standing.base.as_ref().is_some_and(|(base, _)| base.hash() == header.hash())
    }

    /// See [`ChainReader::may_read`](super::ChainReader::may_read).
    pub(super) fn may_read(&self, header: &TrustedHeader) -> bool {
        self.is_vouched(header) && self.set_back_from(header).is_none()
    }

    /// Whether the network file or the root source vouches for `header`, and the chain has not left it behind.
    pub(super) fn is_vouched(&self, header: &TrustedHeader) -> bool {
        let is_vouched = match self.standing.follows_source {
            true => self.headers.newest().is_some(),
            false => self.verdict(header) == Verdict::Vouched,
        };
        is_vouched && !self.is_abandoned(header)
    }

    /// The number of the block after `header` that damage has cost the store, if there is one.
    pub(super) fn set_back_from(&self, header: &TrustedHeader) -> Option<u64> {
        let (lost, _) = self.standing.lost.as_ref()?;
        let is_before = header.number < lost.number || self.is_ruled_out(header);
        (is_before && !self.is_released(lost)).then_some(lost.number)
    }

    /// Any header but a declared one has been verified under this network file, or else is a replayed one.
    fn verdict(&self, header: &TrustedHeader) -> Verdict {
        match self.standing.declared().find(|(own, _)| own.hash() == header.hash()) {
            Some((_, verdict)) => *verdict,
            None if self.validators.follows_from_file(header) => Verdict::Vouched,
            None => Verdict::Unknown,
        }
    }
}
