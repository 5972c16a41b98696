//! The keys that make a node's machine a real one, and which of their values are possible.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::limits::{MAX_PAST_CHANGES, PLAYED_BY_THE_LAB, not_zero, require};
use super::{Behaviour, Error, Joiners, Peers, Rate, Scenario};

/// With less, the kernel kills a node before it has opened its store.
const MIN_MEMORY_BYTES: u64 = 16 << 20;
/// A real device is given up as broken after half a minute.
const MAX_LATENCY: Duration = Duration::from_secs(30);

/// A disk whose reads and writes share one budget. What is left out is unlimited.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Volume {
    /// How many I/Os of up to 256 KiB it does in a second.
    pub iops: Option<u32>,
    /// How many bytes.
    pub rate: Option<Rate>,
    /// How long each I/O takes once the budget has room for it. Others go on meanwhile.
    #[serde(with = "humantime_serde")]
    pub latency: Duration,
}

/// The keys of that kind which peers and joiners have alike.
#[derive(Clone, Copy, Debug, Default)]
pub struct Hardware {
    /// See [`Peers::disk`].
    pub disk: Option<Volume>,
    /// See [`Peers::memory`].
    pub memory: Option<u64>,
    /// See [`Peers::cores`].
    pub cores: Option<u32>,
    /// See [`Peers::loss`].
    pub loss: Option<f64>,
}

impl Hardware {
    /// The node's volume. A node with `memory` has one even without `disk`, as it must share no cached file.
    pub fn volume(&self) -> Option<Volume> {
        self.disk.or(self.memory.map(|_| Volume::default()))
    }

    /// The rate of its `disk`.
    pub fn disk_rate(&self) -> Option<Rate> {
        self.disk?.rate
    }

    fn check(&self, table: &str, behaviour: Behaviour) -> Result<(), Error> {
        let key = |name| format!("{table}.{name}");
        let Self { disk, memory, cores, loss } = *self;
        // A bad joiner may have `cores`, which means nothing to it.
        let has_cores = cores.is_some() && !behaviour.is_of_bad_joiner();
        let keys =
            [("disk", disk.is_some()), ("memory", memory.is_some()), ("loss", loss.is_some())];
        for (name, is_set) in keys.into_iter().chain([("cores", has_cores)]) {
            require(!is_set || behaviour == Behaviour::Honest, &key(name), PLAYED_BY_THE_LAB)?;
        }
        not_zero(cores, &key("cores"))?;
        let Volume { iops, latency, .. } = disk.unwrap_or_default();
        not_zero(iops, &key("disk.iops"))?;
        require(latency <= MAX_LATENCY, &key("disk.latency"), format!("{MAX_LATENCY:?} at most"))?;
        let is_enough = memory.is_none_or(|bytes| bytes >= MIN_MEMORY_BYTES);
        require(is_enough, &key("memory"), format!("{}MiB at least", MIN_MEMORY_BYTES >> 20))?;
        let is_share = loss.is_none_or(|loss| (0.0..1.0).contains(&loss));
        require(is_share, &key("loss"), "must be a share from 0 to under 1")
    }
}

impl Peers {
    /// The machine of each.
    pub fn hardware(&self) -> Hardware {
        Hardware { disk: self.disk, memory: self.memory, cores: self.cores, loss: self.loss }
    }

    /// How fast each can send the state: the lesser of its uplink and its disk's rate.
    pub fn serving_rate(&self) -> Option<Rate> {
        [self.uplink, self.hardware().disk_rate()].into_iter().flatten().min()
    }
}

impl Joiners {
    /// The machine of each.
    pub fn hardware(&self) -> Hardware {
        Hardware { disk: self.disk, memory: self.memory, cores: self.cores, loss: self.loss }
    }

    /// How fast each can take the state in: the least of its downlink and its disk's rates.
    pub fn intake(&self) -> Option<Rate> {
        [self.downlink, self.disk_rate, self.hardware().disk_rate()].into_iter().flatten().min()
    }
}

impl Scenario {
    /// Each group's table, such as `peers[0]`, with its machines and its behaviour.
    pub fn hardware(&self) -> impl Iterator<Item = (String, Hardware, Behaviour)> {
        let peers = self.peers.iter().enumerate();
        let peers = peers.map(|(n, it)| (format!("peers[{n}]"), it.hardware(), it.behaviour));
        let joiners = self.joiners.iter().enumerate();
        peers.chain(joiners.map(|(n, it)| (format!("joiners[{n}]"), it.hardware(), it.behaviour)))
    }

    /// Refuses the keys that only real processes have, for a command that has none.
    pub fn refuse_real_machines(&self) -> Result<(), Error> {
        let why = "is not simulated; `larkspur-lab run` has it";
        require(self.state.aged_by == 0, "state.aged_by", why)?;
        for (index, group) in self.joiners.iter().enumerate() {
            require(group.missed_changes == 0, &format!("joiners[{index}].missed_changes"), why)?;
        }
        for (table, Hardware { disk, memory, loss, .. }, _) in self.hardware() {
            require(disk.is_none(), &format!("{table}.disk"), why)?;
            require(memory.is_none(), &format!("{table}.memory"), why)?;
            require(loss.is_none(), &format!("{table}.loss"), why)?;
        }
        Ok(())
    }

    pub(super) fn check_real_machines(&self) -> Result<(), Error> {
        self.hardware().try_for_each(|(table, it, behaviour)| it.check(&table, behaviour))?;
        let has_loss = self.hardware().any(|(_, it, _)| it.loss.is_some());
        let why = "applies to connections with `loss`, and no group has that key";
        require(self.congestion_control.is_none() || has_loss, "congestion_control", why)?;
        for (index, group) in self.joiners.iter().enumerate().filter(|it| it.1.missed_changes > 0) {
            let key = format!("joiners[{index}].missed_changes");
            require(group.behaviour == Behaviour::Honest, &key, PLAYED_BY_THE_LAB)?;
            require(group.from_backup, &key, "needs from_backup = true")?;
            require(self.chain.changes_per_root > 0, &key, "the chain makes no changes to miss")?;
            let fits = group.missed_changes <= MAX_PAST_CHANGES;
            require(fits, &key, format!("{MAX_PAST_CHANGES} at most"))?;
        }
        Ok(())
    }
}
