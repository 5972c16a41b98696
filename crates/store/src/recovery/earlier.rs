//! Which earlier states a damaged store may go back to. Nothing here writes.
//!
//! No record is overwritten, so the log up to any commit is the store as it was then, less what compaction has
//! removed since. Going back there cuts off all later writes. So it must not pass a block that only those writes have.
//! A state from before a heal is pinned under the later writes instead, which cuts nothing off.

use std::collections::{BTreeMap, BTreeSet};

use alloy_primitives::B256;
use alloy_primitives::map::B256Set;
use larkspur_chain::TrustedHeader;

use crate::Result;
use crate::block_log::BlockLog;
use crate::files::{BaseMark, Log, LogPosition, RecordKind};
use crate::meta::{Commit, Meta};
use crate::shared::Shared;

/// How far back a store may go.
pub(crate) struct Reach {
    /// The header that it has to get back to.
    pub goal: TrustedHeader,
    /// The hashes of that, and of the headers from which saved blocks lead to it.
    starts: B256Set,
    /// The hash of the header under a heal to the goal, if no commit is left that ends that heal.
    under_heal: Option<B256>,
    /// The least number of a state that may be kept under a heal that has ended.
    least_kept: Option<u64>,
}

/// A commit, as far as it matters here.
struct Stop {
    end: LogPosition,
    base: Option<TrustedHeader>,
    /// Whether the store may have had just the state of that base.
    is_at_base: bool,
}

impl Reach {
    /// That of a store whose block log has been loaded, if it may go back at all. `declared` is the last header
    /// that its log has writes of. That is the base of its last commit, `meta`, unless later commits are lost.
    pub(crate) fn of(
        shared: &Shared,
        declared: Option<&TrustedHeader>,
        meta: &Meta,
    ) -> Result<Option<Self>> {
        // Nobody submits the blocks of a root source and none are saved, so an earlier root would be of no use.
        Self::toward(shared, declared.filter(|it| it.is_signed()), meta)
    }

    /// The same under a root source too, for a store that takes back what it has dropped of the root of `goal`.
    pub(super) fn toward(
        shared: &Shared,
        goal: Option<&TrustedHeader>,
        meta: &Meta,
    ) -> Result<Option<Self>> {
        let Some(goal) = goal.cloned() else { return Ok(None) };
        let line = shared.blocks.blocks_up_to(&goal, u64::MAX)?;
        let starts = line.iter().map(|it| it.signed.header.parent).chain([goal.hash()]).collect();
        let mut under_heal = None;
        // Only a block log that has the base's block shows that none has led on from there. A backup has no blocks.
        // A block that was confirmed and found no room there looks the same, and only the later writes have it.
        if line.is_empty()
            && let Some(base) = meta.position.base().filter(|base| base.number < goal.number)
            && !shared.blocks.blocks_up_to(base, 1)?.is_empty()
            && !shared.blocks.floor().may_have_confirmed_after(base.number)
            && shared.blocks.unread_sectors().is_empty()
        {
            under_heal = Some(base.hash());
        }
        let healed_to = goal.number.saturating_sub(line.len() as u64);
        let least_kept = least_kept(&shared.blocks, healed_to)?;
        Ok(Some(Self { goal, starts, under_heal, least_kept }))
    }

    /// Whether the state of `header` is enough by itself. From any other, saved blocks have to give the goal's root.
    pub(super) fn may_end_at(&self, header: &TrustedHeader) -> bool {
        header.hash() == self.goal.hash() || Some(header.hash()) == self.under_heal
    }

    /// Whether `header` is the goal, or saved blocks lead from it to the goal.
    pub(super) fn leads_on_from(&self, header: &TrustedHeader) -> bool {
        self.starts.contains(&header.hash())
    }

    /// The last state before each of the `damaged` places that is within reach, newest first.
    pub(crate) fn states_before(
        &self,
        log: &Log,
        damaged: &BTreeSet<LogPosition>,
    ) -> Result<Vec<BaseMark>> {
        states_before(log, damaged, |base| self.leads_on_from(base) || self.may_end_at(base))
    }

    /// The last state before all `damaged` places, if a heal has led on from there and it may be kept under that.
    pub(crate) fn state_under_heal(
        &self,
        log: &Log,
        damaged: &BTreeSet<LogPosition>,
    ) -> Result<Option<BaseMark>> {
        let (Some(least), Some(first)) = (self.least_kept, damaged.first()) else {
            return Ok(None);
        };
        let mark =
            states_before(log, &BTreeSet::from([*first]), |base| base.number >= least)?.pop();
        let is_under_heal =
            |base: &TrustedHeader| base.number < self.goal.number && !self.leads_on_from(base);
        Ok(mark.filter(|mark| mark.note.base.as_ref().is_some_and(is_under_heal)))
    }
}

/// The number from which saved blocks lead to the last confirmed one, if a heal has taken the store from there to
/// block `healed_to`. A node that has only followed needs no earlier state, since its peers have given it all.
fn least_kept(blocks: &BlockLog, healed_to: u64) -> Result<Option<u64>> {
    let Some(confirmed) = blocks.floor().confirmed.filter(|it| it.number < healed_to) else {
        return Ok(None);
    };
    let line = blocks.blocks_up_to(&confirmed, u64::MAX)?;
    Ok(line.first().map(|oldest| oldest.number().saturating_sub(1)))
}

/// The last state before each of the `damaged` places, newest first, for as long as their bases are `within_reach`.
fn states_before(
    log: &Log,
    damaged: &BTreeSet<LogPosition>,
    within_reach: impl Fn(&TrustedHeader) -> bool,
) -> Result<Vec<BaseMark>> {
    let mut states = Vec::new();
    let mut damaged = damaged.iter().rev().peekable();
    for number in log.files().into_keys().rev() {
        if damaged.peek().is_none_or(|place| place.file < number) {
            continue;
        }
        for Stop { end, base, is_at_base } in stops_in(log, number)?.into_iter().rev() {
            let Some(place) = damaged.peek().filter(|place| end <= ***place) else { continue };
            let base = match base.filter(&within_reach) {
                Some(base) => base,
                // The damaged file may be another store's, whose commits say nothing of ours.
                None if place.file == number => continue,
                None => return Ok(states),
            };
            if is_at_base {
                states.push(log.base_mark(end, Some(base)));
                while damaged.next_if(|place| end <= **place).is_some() {}
            }
        }
    }
    Ok(states)
}

/// The commits that can be read in one file of the log.
fn stops_in(log: &Log, number: u32) -> Result<Vec<Stop>> {
    let mut stops = BTreeMap::new();
    log.for_each_record(number, |location, kind, body| {
        if kind == RecordKind::Commit
            && let Ok(Commit { meta, .. }) = alloy_rlp::decode_exact(body)
        {
            let Meta { root, position, repairing, .. } = meta;
            let base = position.base().cloned();
            let is_final = !position.is_provisional() && position.pinned_end().is_none();
            // Only the snapshot of a repair has the root that it found.
            let has_root = repairing || base.as_ref().is_some_and(|base| base.root == root);
            let end = LogPosition { file: number, offset: location.end() as u32 };
            stops.insert(end, Stop { end, base, is_at_base: is_final && has_root });
        }
    })?;
    Ok(stops.into_values().collect())
}
