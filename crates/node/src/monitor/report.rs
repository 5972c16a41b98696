//! All that a node says about itself: the body of `GET /status`.

use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::Limit;
use crate::{Phase, Reason, Status, units};

/// Whether a node answers reads.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum State {
    /// It does not.
    Syncing,
    /// It is complete at a fresh root.
    Synced,
}

/// A node's status, with what follows from having watched it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Report {
    /// Whether it answers reads.
    pub state: State,
    /// What it is doing or waiting for, in words.
    pub reason: String,
    /// The same, as a name that never changes.
    pub reason_code: String,
    /// What to do about it, if it is stuck.
    pub advice: Option<String>,
    /// Trouble ahead, each with what to do about it.
    pub warnings: Vec<String>,
    /// How much of the join is done, from 0 to 1.
    pub progress: f64,
    /// The time until it is synced, if that can be told.
    pub seconds_left: Option<f64>,
    /// The least and the most that it may be, when that one figure cannot be relied on.
    pub seconds_left_range: Option<(f64, f64)>,
    /// Bytes verified a second, lately.
    pub rate: f64,
    /// What holds the join back.
    pub limit: Option<Limit>,
    /// Whether healing is faster than the chain, while it heals.
    pub heal_gaining: Option<bool>,
    /// Room on the data folder's disk.
    pub disk_free_bytes: Option<u64>,
    /// What would be left of that if the join were finished and the store had grown to its size
    /// limit. Below zero, the disk is too small.
    pub disk_room_bytes: Option<i64>,
    /// The size of the store's files.
    pub store_bytes: Option<u64>,
    /// The size that the node keeps them under.
    pub store_limit_bytes: Option<u64>,
    /// The block whose state stays on the disk beside a heal. The files may pass their limit meanwhile.
    pub kept_root_number: Option<u64>,
    /// The block that damage has cost, while its files stay in case they can be read again. The same holds for those.
    pub lost_root_number: Option<u64>,
    /// The age of this process.
    pub uptime_seconds: f64,
    /// The facts that all this rests on.
    #[serde(flatten)]
    pub status: Status,
}

impl Report {
    /// How far it is and what it is doing, in words.
    pub fn headline(&self) -> String {
        if let (State::Synced, Some(number)) = (self.state, self.status.number) {
            return format!("synced at block {number}, {}", self.peers());
        }
        // A node that has all of a state has no join to be part of the way through.
        if let (Phase::Follow, Some(number)) = (self.status.progress.phase, self.status.number) {
            return format!("not synced, at block {number}: {}", self.reason);
        }
        if self.reason_code == Reason::Starting.code() {
            return self.reason.clone();
        }
        format!("{:.1}%, {}: {}", self.progress * 100.0, self.time_left(), self.reason)
    }

    /// How fast a join is going and what limits it, in words, once that is known.
    pub fn pace(&self) -> Option<String> {
        let mut parts = Vec::new();
        // The rate does not count blocks.
        if (self.limit.is_some() || self.rate > 0.0)
            && self.reason_code != Reason::CatchingUp.code()
        {
            parts.push(format!("{}/s from {}", units::size(self.rate as u64), self.peers()));
        }
        if let Some(limit) = self.limit {
            parts.push(format!("limited by {limit}"));
        }
        match self.heal_gaining {
            Some(true) => parts.push("gaining on the chain".to_owned()),
            Some(false) => parts.push("not gaining on the chain".to_owned()),
            None => {}
        }
        if self.state == State::Synced || parts.is_empty() {
            return None;
        }
        Some(parts.join(", "))
    }

    fn peers(&self) -> String {
        match self.status.peers.len() {
            1 => "1 peer".to_owned(),
            count => format!("{count} peers"),
        }
    }

    /// What this process has downloaded, in words.
    pub fn downloaded(&self) -> String {
        let progress = &self.status.progress;
        let [accounts, slots, codes] =
            [progress.verified_accounts, progress.verified_slots, progress.verified_codes];
        format!("{accounts} accounts, {slots} slots, {codes} codes")
    }

    /// The time left, in words.
    fn time_left(&self) -> String {
        let words =
            |seconds: f64| Duration::try_from_secs_f64(seconds.ceil()).ok().map(units::time);
        let range = self
            .seconds_left_range
            .and_then(|(least, most)| Some(format!("{} to {}", words(least)?, words(most)?)));
        match range.or_else(|| words(self.seconds_left?)) {
            Some(left) => format!("{left} left"),
            None => "no estimate".to_owned(),
        }
    }
}

/// One line that says it all.
impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.headline())?;
        if self.reason_code == Reason::Downloading.code() {
            write!(f, ", {}", self.downloaded())?;
        }
        match self.pace() {
            Some(pace) => write!(f, " ({pace})"),
            None => Ok(()),
        }
    }
}
