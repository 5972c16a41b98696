//! What the engine has the header log do: keep the headers that the store gets no blocks for, and give old ones back.
//!
//! The store logs the header of each block that it applies. So a node that follows has no job here.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use larkspur_chain::{BlockRef, Header};
use larkspur_wire::MAX_ANCESTORS;

use super::asks::{Gap, HEDGE_AFTER};
use crate::jobs::HeaderLogJob;

/// The headers that were heard of above the base are written once there are more than this.
const MAX_HEARD: usize = 128;

/// Peers are asked for no more while so many wait to be written, which take 5 MB.
const MAX_UNSAVED: usize = 2 * MAX_ANCESTORS;

/// It is remembered for so many blocks that the log lacks their headers.
const MAX_LACKED: usize = 64;

/// The engine's work for the header log. One job runs at a time.
#[derive(Debug, Default)]
pub(super) struct Logging {
    /// The headers above the base that have been in the window. Most get to the log with their blocks.
    heard: BTreeMap<BlockRef, Header>,
    next: HeaderLogJob,
    /// When the job that is under way began.
    running_since: Option<Duration>,
    lacked: VecDeque<BlockRef>,
}

impl Logging {
    /// Notes that the store has been opened. No earlier job will report.
    pub(super) fn on_opened(&mut self) {
        self.running_since = None;
        self.lacked.clear();
    }

    /// A node that `has_joined` keeps every header. Any other needs only the newest.
    pub(super) fn on_heard(&mut self, block: BlockRef, header: Header, has_joined: bool) {
        self.heard.insert(block, header);
        if self.heard.len() <= MAX_HEARD {
            return;
        }
        if !has_joined || self.is_full() {
            self.heard.pop_first();
            return;
        }
        // Of two headers for one number, the one that has a child is written last, and stays.
        let parents = BTreeSet::from_iter(self.heard.values().map(|header| header.parent));
        let mut heard = Vec::from_iter(std::mem::take(&mut self.heard));
        heard.sort_by_key(|(block, _)| (block.number, parents.contains(&block.hash)));
        self.save(heard.into_iter().map(|(_, header)| header));
    }

    /// Forgets the headers that were heard of up to the new `base`, and saves those that it has `passed_over`.
    pub(super) fn on_moved(&mut self, base: BlockRef, passed_over: impl Fn(BlockRef) -> bool) {
        let passed = self.heard.extract_if(.., |block, _| block.number <= base.number);
        self.next.save.extend(passed.filter(|(block, _)| passed_over(*block)).map(|(_, it)| it));
    }

    pub(super) fn save(&mut self, headers: impl Iterator<Item = Header>) {
        self.next.save.extend(headers);
    }

    pub(super) fn expire(&mut self, unix_ms: u64, base: BlockRef) {
        self.next.expire = Some((unix_ms, base));
    }

    pub(super) fn is_full(&self) -> bool {
        self.next.save.len() >= MAX_UNSAVED
    }

    pub(super) fn lacks(&self, block: BlockRef) -> bool {
        self.lacked.contains(&block)
    }

    /// Whether peers should wait for the log's answer about `gap`. They do not wait long for a slow disk.
    pub(super) fn may_soon_fill(&self, gap: Gap, now: Duration) -> bool {
        !self.lacks(gap.top) && self.running_since.is_some_and(|since| now < since + HEDGE_AFTER)
    }

    /// The job that is due, given the `gaps` to fill and the next step of the `walk` that looks for holes.
    pub(super) fn take_job(
        &mut self,
        gaps: &[Gap],
        walk: Option<(BlockRef, usize)>,
        now: Duration,
    ) -> Option<HeaderLogJob> {
        let unread = gaps.iter().find(|gap| !self.lacks(gap.top));
        let is_due = unread.is_some()
            || walk.is_some()
            || !self.next.save.is_empty()
            || self.next.expire.is_some();
        if !is_due || self.running_since.is_some() {
            return None;
        }
        self.running_since = Some(now);
        let read = unread.map(|gap| (gap.top, gap.count(MAX_ANCESTORS)));
        Some(HeaderLogJob { read, walk, ..std::mem::take(&mut self.next) })
    }

    /// Notes that the job is done, and which header it has not found.
    pub(super) fn on_done(&mut self, lacked: Option<BlockRef>) {
        self.running_since = None;
        self.lacked.extend(lacked);
        if self.lacked.len() > MAX_LACKED {
            self.lacked.pop_front();
        }
    }
}
