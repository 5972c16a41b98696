//! How the store's own header stands to the chain that is known. This is the only place that decides
//! whether a root may be read or built on, and how far back a heal may go.
//!
//! A node never goes back: the highest block that it has declared or confirmed is a *floor*, and only
//! a contradiction lowers it. Being old, unlinked or ahead of all peers contradicts nothing. In doubt
//! the node keeps its data, and says that it is syncing.

use std::time::Duration;

use alloy_primitives::B256;
use larkspur_chain::{Equivocation, TrustedHeader, Verdict};

use super::reader::Snapshot;

/// What the node itself has declared and confirmed.
#[derive(Clone, Debug, Default)]
pub(super) struct Standing {
    /// The store's base, and what the network file says of it.
    pub base: Option<(TrustedHeader, Verdict)>,
    /// Since when that has been known to be the base, in Unix time. It is never later than the clock.
    pub base_since_ms: u64,
    /// The hash of the last header that was declared in this run while its parent was not known. Its number may be made up.
    pub unlinked: Option<B256>,
    /// A base, and the first head that showed the validators to have gone back to before it.
    pub gone_back: Option<Equivocation>,
    /// The headers that it had declared until damage set it back, and what the network file says of each.
    pub lost: Vec<(TrustedHeader, Verdict)>,
    /// See [`Chain::given_up_lost`](super::Chain::given_up_lost).
    pub given_up: Option<B256>,
    /// The number of the newest block that a validator has been told is durable here.
    pub confirmed: u64,
    /// See [`twins`](super::twins).
    pub left: Option<Left>,
    /// The headers that it has only from its own disk.
    pub unheard: Vec<TrustedHeader>,
    /// The highest number that the root source has named since the node started.
    pub source_reached: u64,
    /// The numbers of the store's tip, unless validators signed that, and of its next block to roll forward with,
    /// when it was opened.
    pub opened_at: [Option<u64>; 2],
    /// The network's, which says how many of the base's ancestors can be fresh.
    pub root_interval: Duration,
}

/// A base that was never confirmed, and the number from which the network has other blocks.
#[derive(Clone, Copy, Debug)]
pub(super) struct Left {
    pub base: B256,
    pub from: u64,
}

impl Standing {
    pub(super) fn has_left(&self, header: &TrustedHeader) -> bool {
        self.left.is_some_and(|left| left.base == header.hash())
    }

    pub(super) fn declared(&self) -> impl Iterator<Item = &(TrustedHeader, Verdict)> {
        self.base.iter().chain(&self.lost)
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

    /// The least number that the store may be taken to.
    pub(super) fn floor(&self, unix_ms: u64) -> u64 {
        let base = self.standing.base.as_ref().map(|(base, _)| base);
        base.map_or(0, |base| self.floor_of(base, unix_ms))
            .max(self.standing.left.map_or(0, |left| left.from))
            .max(self.standing.confirmed)
            .max(self.lost_number(unix_ms))
    }

    /// The floor that `base` sets. If the root source has left it, that is the highest block that can be the
    /// common ancestor. A source that has gone back below all that is known of the base's branch leaves none.
    fn floor_of(&self, base: &TrustedHeader, unix_ms: u64) -> u64 {
        if !self.is_contradicted(base, unix_ms) {
            return base.number;
        }
        let Some(head) = self.headers.newest().filter(|_| self.has_root_source()) else { return 0 };
        let mut highest_common = base.number;
        for (number, hash) in self.line(base) {
            if self.headers.get(number).is_some_and(|kept| kept.hash() == hash) {
                return highest_common.min(head.number);
            }
            highest_common = number.saturating_sub(1);
        }
        if highest_common <= head.number { highest_common } else { 0 }
    }

    /// The number of the header that damage has cost the store, or zero. It does not count once its validators
    /// are no longer trusted and later ones are: whatever those sign is past it, or contradicts it.
    pub(super) fn lost_number(&self, unix_ms: u64) -> u64 {
        let is_outlived = |lost: &TrustedHeader| {
            let oldest_epoch = self.validators.oldest_trusted_epoch(unix_ms);
            lost.is_signed() && oldest_epoch.is_some_and(|oldest| lost.epoch < oldest)
        };
        let lost = self.standing.lost.iter().map(|(lost, _)| lost);
        let counted =
            lost.filter(|lost| !is_outlived(lost) && !self.is_contradicted(lost, unix_ms));
        counted.map(|lost| lost.number).max().unwrap_or(0)
    }

    /// What the network file says of `header`, if the store has declared it.
    fn verdict_on_declared(&self, header: &TrustedHeader) -> Option<Verdict> {
        let mut declared = self.standing.declared();
        declared.find(|(own, _)| own.hash() == header.hash()).map(|(_, verdict)| *verdict)
    }

    /// See [`ChainReader::is_abandoned`](super::ChainReader::is_abandoned).
    pub(super) fn is_abandoned(&self, header: &TrustedHeader, unix_ms: u64) -> bool {
        (self.headers.is_abandoned(header, unix_ms) && !self.is_undecided_base(header, unix_ms))
            || self.is_contradicted(header, unix_ms)
    }

    /// Whether `header` is the base, and nothing speaks for another of its number but that it came first.
    fn is_undecided_base(&self, header: &TrustedHeader, unix_ms: u64) -> bool {
        let is_stale = |it: &TrustedHeader| !self.headers.freshness().admits(it, unix_ms);
        let child = header.number.checked_add(1).and_then(|number| self.headers.get(number));
        header.is_signed()
            && !self.has_root_source()
            && self.is_base(header)
            && self.headers.get(header.number).is_some_and(is_stale)
            && child.is_none_or(|child| child.parent == header.hash())
    }

    pub(super) fn is_base(&self, header: &TrustedHeader) -> bool {
        self.standing.base.as_ref().is_some_and(|(base, _)| base.hash() == header.hash())
    }

    /// See [`ChainReader::may_read`](super::ChainReader::may_read).
    pub(super) fn may_read(&self, header: &TrustedHeader, unix_ms: u64) -> bool {
        let is_vouched = self.has_root_source() || self.verdict(header) == Verdict::Vouched;
        is_vouched
            && header.number >= self.standing.confirmed.max(self.lost_number(unix_ms))
            && !self.is_abandoned(header, unix_ms)
    }

    /// Whether `header` is shown to be of another chain, which need never reach its number. The loser
    /// of two headers for one number is only abandoned, since the winner has that number too.
    fn is_contradicted(&self, header: &TrustedHeader, unix_ms: u64) -> bool {
        if self.standing.has_left(header) {
            return true;
        }
        if self.has_root_source() {
            return self.has_source_left(header, unix_ms);
        }
        if header.is_from_root_source() {
            return self.headers.newest().is_some();
        }
        match self.verdict(header) {
            Verdict::Contradicted => true,
            Verdict::Unknown if self.headers.has_epochs_out_of_order_with(header) => true,
            _ => self.is_misnumbered(header, unix_ms),
        }
    }

    /// Whether the root source's head is below `header`, and on another branch. A source that lags, or
    /// is syncing anew, answers with earlier blocks of the same branch.
    fn has_source_left(&self, header: &TrustedHeader, unix_ms: u64) -> bool {
        let Some(head) = self.headers.newest().filter(|head| head.number < header.number) else {
            return false;
        };
        let has_forked = self.standing.source_reached >= header.number
            || head.contradicts(header)
            || self.headers.freshness().is_from_future(header, unix_ms);
        head.timestamp_ms > header.timestamp_ms
            || (has_forked && self.headers.fresh_head(unix_ms).is_some())
    }

    /// Whether the chain goes on below `header`, at a time that no clocks within the limit explain.
    /// That never costs a confirmed block, since an ancestor can be the one that is misdated.
    fn is_misnumbered(&self, header: &TrustedHeader, unix_ms: u64) -> bool {
        self.head_below(header, unix_ms).is_some_and(|head| {
            head.number >= self.standing.confirmed && !self.ends_an_earlier_chain(head, header)
        })
    }

    /// The base and the head, if the validators have gone back to before the base.
    pub(super) fn gone_back(&self) -> Option<Equivocation> {
        let (base, _) = self
            .standing
            .base
            .as_ref()
            .filter(|(base, verdict)| base.is_signed() && *verdict == Verdict::Vouched)?;
        let head = self.head_below(base, self.unix_ms)?;
        // Where no link is known, only a head that was made since we have had the base is surely not its ancestor.
        let is_no_ancestor = self.hash_at(head.number, base).is_some()
            || head.timestamp_ms >= self.standing.base_since_ms;
        (head.is_signed() && is_no_ancestor && self.ends_an_earlier_chain(head, base))
            .then(|| Equivocation { first: base.clone(), second: head.clone() })
    }

    /// The fresh head, if it is below `header`, is dated far from that, and is not its ancestor.
    fn head_below(&self, header: &TrustedHeader, unix_ms: u64) -> Option<&TrustedHeader> {
        self.headers.fresh_head(unix_ms).filter(|head| {
            head.number < header.number
                && self.headers.freshness().are_far_apart(head, header)
                && self.hash_at(head.number, header) != Some(head.hash())
                && !self.may_be_ancestor(head, header)
        })
    }

    /// Whether `header` is dated before `head`, and there is no reason to take it for a stray. Then the
    /// validators have gone back, and this node may have the only copy of what they had confirmed.
    fn ends_an_earlier_chain(&self, head: &TrustedHeader, header: &TrustedHeader) -> bool {
        let is_own = self.verdict_on_declared(header).is_some()
            && self.standing.unlinked != Some(header.hash());
        header.timestamp_ms < head.timestamp_ms && (is_own || self.knows_parent_of(header))
    }

    pub(super) fn knows_parent_of(&self, header: &TrustedHeader) -> bool {
        self.headers.parent_of(header).is_some() || self.line(header).nth(2).is_some()
    }

    /// Whether `header` was declared, and `head` is dated before both it and the time from which we have had it.
    /// The headers between them must also fit in the time for which `head` is fresh.
    fn may_be_ancestor(&self, head: &TrustedHeader, header: &TrustedHeader) -> bool {
        let roots = u32::try_from(header.number - head.number).unwrap_or(u32::MAX);
        let between = self.standing.root_interval.saturating_mul(roots);
        self.verdict_on_declared(header).is_some()
            && head.timestamp_ms < header.timestamp_ms.min(self.standing.base_since_ms)
            && between <= self.headers.freshness().0 * 2
    }

    /// Any header but a declared one has been verified under this network file, or else is a replayed one.
    fn verdict(&self, header: &TrustedHeader) -> Verdict {
        match self.verdict_on_declared(header) {
            Some(verdict) => verdict,
            _ if self.validators.follows_from_file(header) => Verdict::Vouched,
            _ => Verdict::Unknown,
        }
    }

    fn has_root_source(&self) -> bool {
        self.headers.newest().is_some_and(|head| !head.is_signed())
    }
}
