//! The checks of one joiner, and what they must remember. Nothing here steers the node.
//!
//! Cheap checks follow every job and every step of the engine. Those that read a whole state come at
//! milestones, and at random moments.

use std::time::Duration;

use alloy_primitives::B256;
use larkspur_adversary::Behaviour;
use larkspur_chain::TrustedHeader;
use larkspur_simfs::SimFs;
use larkspur_store::{Repair, Store};
use larkspur_sync::ChainReader;
use larkspur_wire::{Encoding, Request, Response};
use rand::Rng;
use rand::seq::IndexedRandom;

use super::disk::{Overdraft, is_durable, is_within_bound};
use crate::promises::{self, Verdict, name, promise};
use crate::world::Env;

/// The engine says when it is synced, so its word is checked against the documented limit.
pub(crate) const FRESH_ROOTS: u32 = 8;

/// A joiner whose store is open, as the checks see it.
pub(super) struct Subject<'a> {
    pub(super) store: &'a Store,
    pub(super) disk: &'a SimFs,
    /// What it knows of the chain.
    pub(super) known: &'a ChainReader,
    /// Whether its disk has no rot, so that all of it can be read.
    pub(super) is_sound: bool,
    /// Whether such rot may cost it a root that it has held.
    pub(super) may_lose_roots: bool,
    /// Whether the run has ever harmed its data.
    pub(super) was_harmed: bool,
    /// Whether it has had a connection to an honest server for as long as peers get to send headers.
    pub(super) has_honest_server: bool,
    /// Whether its disk has little or no room.
    pub(super) is_full: bool,
    /// The blocks that its operator has last given up.
    pub(super) given_up: &'a [B256],
    /// Whether it has confirmed any block to a validator.
    pub(super) has_confirmed: bool,
    /// The root at which it says that it is synced.
    pub(super) synced: Option<TrustedHeader>,
}

#[derive(Default)]
pub(super) struct Watch {
    /// The stored bytes at the last moment when all was durable, and since when some is not.
    durable_bytes: u64,
    undurable_since: Option<Duration>,
    /// The newest root that it held after its last job, and whether it was complete there.
    latest: Option<TrustedHeader>,
    was_complete: bool,
    /// The last root that it has held, unless a fault has destroyed data since.
    confirmed: Option<TrustedHeader>,
    /// Whether it opened on a full disk, and has held no new root since.
    may_be_at_mark: bool,
    /// How many writes have healed the store while it held a root.
    writes_in_heals: u64,
    pub(super) overdraft: Overdraft,
}

impl Watch {
    pub(super) fn on_data_destroyed(&mut self) {
        self.confirmed = None;
    }

    /// Promise 3: only rot costs data that was durable.
    pub(super) fn on_repaired(repair: &Repair, had_rot: bool) -> Verdict {
        promise(3, had_rot || repair.lost_bytes == 0, || {
            format!("a repair of a sound disk {repair}")
        })
    }

    pub(super) fn on_opened(&mut self, it: &Subject<'_>, env: &Env<'_>) -> Verdict {
        let Subject { store, is_sound, .. } = *it;
        (self.durable_bytes, self.undurable_since) = (store.stored_bytes(), None);
        self.latest = store.reader().latest().map(|(header, _)| header);
        self.was_complete = store.head().is_some();
        self.may_be_at_mark = it.is_full;
        self.overdraft.observe(store, false, it.was_harmed);
        if it.may_lose_roots || env.setup.timed.is_some() {
            return Ok(());
        }
        self.is_not_back(store.base().as_ref(), it, env)?;
        if self.latest.is_some() {
            self.confirmed = self.latest.clone();
        }
        if !is_sound {
            return Ok(());
        }
        promises::is_consistent(store, env.chain)?;
        match &self.latest {
            Some(held) => promises::reads_truly(&store.reader(), held, env.chain),
            None => Ok(()),
        }
    }

    /// Promise 3: it never goes back behind a root that it has held, running or after a stop. Only a root source
    /// may take it back, from a header that another has replaced, and its operator.
    fn is_not_back(
        &self,
        base: Option<&TrustedHeader>,
        it: &Subject<'_>,
        env: &Env<'_>,
    ) -> Verdict {
        let is_left = |own: &TrustedHeader| {
            it.given_up.contains(&own.hash())
                || (env.setup.root_source && env.chain.is_replaced(own))
        };
        let Some(confirmed) = self.confirmed.as_ref().filter(|own| !is_left(own)) else {
            return Ok(());
        };
        let is_kept = base.is_some_and(|it| env.chain.made_ms(it) >= env.chain.made_ms(confirmed));
        promise(3, is_kept, || {
            format!("it is back from {} at {:?}", name(confirmed), base.map(name))
        })?;
        base.filter(|_| !env.setup.root_source)
            .map_or(Ok(()), |base| descends(confirmed, base, it, env))
    }

    /// Promise 1: the newest root that it holds is on its disk.
    fn is_stored(&self, it: &Subject<'_>, held: &TrustedHeader, env: &Env<'_>) -> Verdict {
        if self.may_be_at_mark {
            promises::is_stored_at_mark(it.disk, &env.setup.store, held, env.chain)
        } else {
            promises::is_stored(it.disk, &env.setup.store, held.root, env.chain)
        }
    }

    /// Promise 3, in time. Its checkpoints have gone through since `healthy_since`.
    pub(super) fn on_tick(
        &mut self,
        it: &Subject<'_>,
        healthy_since: Duration,
        env: &Env<'_>,
    ) -> Verdict {
        if self.undurable_since.is_some() {
            self.note_durability(it);
        }
        let Some(since) = self.undurable_since else { return Ok(()) };
        let waited = env.time.now().saturating_sub(since.max(healthy_since));
        promise(3, waited <= env.setup.checkpoint_interval, || format!("a write waited {waited:?}"))
    }

    /// Promises 1 and 4: the root at which it says that it is synced is fresh, and still the chain's.
    pub(super) fn on_synced(synced: &TrustedHeader, clock_ms: u64, env: &Env<'_>) -> Verdict {
        let fresh_ms = (env.setup.root_interval * FRESH_ROOTS).as_millis() as u64;
        let is_fresh = synced.timestamp_ms.abs_diff(clock_ms) <= fresh_ms;
        promise(4, is_fresh, || format!("it is synced at the stale {}", name(synced)))?;
        let is_abandoned = env.setup.root_source && !env.chain.is_vouched_for(synced);
        promise(1, !is_abandoned, || format!("its root source is not on {}", name(synced)))
    }

    /// Follows any use of the disk. What the store writes for its own upkeep has no limit of time.
    pub(super) fn after_job(
        &mut self,
        has_written: bool,
        it: &Subject<'_>,
        env: &mut Env<'_>,
    ) -> Verdict {
        let Subject { store, is_sound, .. } = *it;
        let is_durable = self.note_durability(it);
        if has_written && !is_durable {
            self.undurable_since.get_or_insert(env.time.now());
        }
        let at_risk = store.stored_bytes().saturating_sub(self.durable_bytes) as usize;
        promise(3, at_risk <= env.setup.checkpoint_bytes, || {
            format!("{at_risk} bytes are not durable")
        })?;

        let latest = store.reader().latest().map(|(header, _)| header);
        let before = std::mem::replace(&mut self.latest, latest.clone());
        self.may_be_at_mark &= before == latest;
        let was_complete = std::mem::replace(&mut self.was_complete, store.head().is_some());
        if has_written && is_sound && env.time.rng().random_ratio(1, 64) {
            promises::is_consistent(store, env.chain)?;
        }
        let Some(header) = latest else { return Ok(()) };
        promise(1, is_durable, || "a held root is at risk".into())?;
        if has_written && !self.was_complete {
            if is_sound && self.writes_in_heals.is_multiple_of(16) {
                self.is_stored(it, &header, env)?;
            }
            self.writes_in_heals += 1;
        }
        if before.as_ref() == Some(&header) {
            return Ok(());
        }
        let way = if was_complete {
            "roots reached by blocks"
        } else {
            "roots reached by ranges and healing"
        };
        env.time.count(way, 1);
        self.is_not_back(Some(&header), it, env)?;
        self.confirmed = (!it.may_lose_roots).then(|| header.clone());
        promises::is_real(&header, env.chain)?;
        // A full check takes longer than all else, so most roots get one only by chance.
        let odds = if was_complete { 16 } else { 4 };
        if is_sound && (before.is_none() || env.time.rng().random_ratio(1, odds)) {
            self.is_stored(it, &header, env)?;
            promises::reads_truly(&store.reader(), &header, env.chain)?;
        }
        Ok(())
    }

    /// Returns whether all is durable.
    fn note_durability(&mut self, it: &Subject<'_>) -> bool {
        let is_durable = is_durable(it.disk);
        if is_durable {
            (self.durable_bytes, self.undurable_since) = (it.store.stored_bytes(), None);
        }
        is_durable
    }

    fn is_within_limit(&self, it: &Subject<'_>, env: &Env<'_>) -> Verdict {
        let flat_bytes = env.chain.peak_flat_bytes.filter(|_| env.setup.has_tight_disk());
        let Some(flat_bytes) = flat_bytes else { return Ok(()) };
        let verdict = is_within_bound(it.disk, env.setup, 1, flat_bytes, env.chain.head().number);
        if verdict.is_ok() || !self.overdraft.is_allowed() {
            return verdict;
        }
        is_within_bound(it.disk, env.setup, 2, flat_bytes, env.chain.head().number)?;
        // A store that takes the room for a root must have that root.
        let says_so = it.store.reader().disk_use().is_some_and(|it| it.kept_root.is_some());
        match it.store.base().filter(|_| says_so && it.is_sound) {
            Some(base) => self.is_stored(it, &base, env),
            None => Ok(()),
        }
    }

    /// Reads from it as a client or a peer might, and now and then makes a check of its whole state.
    pub(super) fn inspect(&self, it: &Subject<'_>, env: &mut Env<'_>) -> Verdict {
        self.is_within_limit(it, env)?;
        let (reader, chain, rng) = (it.store.reader(), env.chain, env.time.rng());
        promises::serves_truly(&reader, chain, rng)?;
        if let Some(synced) = &it.synced {
            let readable = it.known.ancestors(synced, reader.held());
            let stranger = readable.iter().find(|header| !chain.is_ancestor(header, synced));
            promise(1, stranger.is_none(), || {
                format!("at {} it reads from {:?}", name(synced), stranger.map(name))
            })?;
        }
        match (rng.random_range(0..24), reader.held().choose(rng), reader.latest()) {
            (0, ..) => promises::is_consistent(it.store, chain),
            (1, Some(held), _) => promises::reads_truly(&reader, held, chain),
            (2, _, Some((latest, _))) if it.is_sound => self.is_stored(it, &latest, env),
            _ => Ok(()),
        }
    }

    /// The last, full checks.
    pub(super) fn finish(&self, it: &Subject<'_>, env: &Env<'_>) -> Verdict {
        promises::is_consistent(it.store, env.chain)?;
        let (reader, held) = (it.store.reader(), it.store.reader().held());
        for header in held.first().into_iter().chain(held.last()) {
            promises::reads_truly(&reader, header, env.chain)?;
        }
        match held.last().filter(|_| it.is_sound) {
            Some(latest) => self.is_stored(it, latest, env),
            None => Ok(()),
        }
    }
}

/// Promise 3: its floor is replaced only by a header that descends from it. The one exception is a node that has
/// confirmed nothing, was away for a trust period, lacks the headers between,
/// and has had no honest server with those.
fn descends(
    floor: &TrustedHeader,
    next: &TrustedHeader,
    it: &Subject<'_>,
    env: &Env<'_>,
) -> Verdict {
    let are_links_served = || {
        let request = Request::GetAncestors { block: next.block_ref(), bytes: u64::MAX };
        let answer = env.chain.replica(Behaviour::Honest).answer(&request, Encoding::Packed);
        matches!(answer, Response::Ancestors(run) if run.len() as u64 >= next.number - floor.number)
    };
    let has_crossed_a_gap = || {
        let trusted_ms = it.known.validators().epoch().timestamp_ms;
        let has_expired =
            |period: Duration| trusted_ms >= floor.timestamp_ms + period.as_millis() as u64;
        !it.has_confirmed
            && env.chain.network.trust_period.is_some_and(has_expired)
            && next.number > floor.number
            && it.known.hash_at(floor.number, next).is_none()
            && !(it.has_honest_server && are_links_served())
    };
    promise(3, env.chain.leads_to(floor, next) || has_crossed_a_gap(), || {
        format!(
            "its floor, {}, is replaced by {}, which does not descend from it",
            name(floor),
            name(next)
        )
    })
}
