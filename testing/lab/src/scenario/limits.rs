//! Which values are possible, and scaling that keeps them so.
//!
//! Only what cannot be built is refused. Whatever is merely odd (no contracts, no changes, no
//! peers) is a scenario like any other.

use std::collections::HashSet;
use std::time::Duration;

use larkspur_chain::MAX_VALIDATORS;

use super::{
    Action, Addressing, Behaviour, CHAIN, Chain, Error, Fault, MAX_CODE_BYTES, Scenario, Site,
    State,
};
use crate::link::Addresses;

/// Leaves are numbered in 32 bits, and a quarter of the numbers is left for those that blocks add.
const MAX_LEAVES: u32 = 3_000_000_000;

/// Every process that models the state keeps about 50 bytes for each change before the run.
pub(super) const MAX_PAST_CHANGES: u32 = 1_000_000_000;

pub(super) const PLAYED_BY_THE_LAB: &str =
    "only an honest node has one: the lab itself plays the bad ones";

pub(super) fn require(holds: bool, key: &str, why: impl Into<String>) -> Result<(), Error> {
    if holds { Ok(()) } else { Err(Error::Key { key: key.into(), why: why.into() }) }
}

fn share(value: f64, key: &str) -> Result<(), Error> {
    require((0.0..=1.0).contains(&value), key, format!("{value} is not a share from 0 to 1"))
}

fn not_negative(value: f64, key: &str) -> Result<(), Error> {
    require(value.is_finite() && value >= 0.0, key, format!("{value} is not a number from 0 up"))
}

pub(super) fn not_zero(value: Option<u32>, key: &str) -> Result<(), Error> {
    require(value != Some(0), key, "must be at least 1")
}

impl Scenario {
    /// Refuses impossible values.
    pub fn check(&self) -> Result<(), Error> {
        require(!self.timeout.is_zero(), "timeout", "must be longer than zero")?;
        check_state(&self.state)?;
        check_chain(&self.chain)?;
        not_zero(self.node.fresh_intervals, "node.fresh_intervals")?;
        let mut names = HashSet::from([CHAIN]);
        for (index, group) in self.peers.iter().enumerate() {
            claim(&mut names, &group.name, &format!("peers[{index}].name"))?;
            not_zero(group.retained_roots, &format!("peers[{index}].retained_roots"))?;
            let fits = group.strategy.is_none() || group.behaviour == Behaviour::Gang;
            require(fits, &format!("peers[{index}].strategy"), "only a gang has a strategy")?;
            let why = format!("only a joiner can be a {}", group.behaviour);
            require(
                !group.behaviour.is_of_bad_joiner(),
                &format!("peers[{index}].behaviour"),
                why,
            )?;
            let fits = group.program.is_none() || group.behaviour == Behaviour::Honest;
            require(fits, &format!("peers[{index}].program"), PLAYED_BY_THE_LAB)?;
            self.check_site_exists(group.site.as_deref(), &format!("peers[{index}].site"))?;
            let key = format!("peers[{index}].addresses");
            not_zero(group.addresses, &key)?;
            let sharers = group.addresses.map_or(1, |addresses| group.count.div_ceil(addresses));
            let why = format!("{} nodes at most can share one", Addresses::PER_ADDRESS);
            require(sharers as usize <= Addresses::PER_ADDRESS, &key, why)?;
        }
        for (index, group) in self.joiners.iter().enumerate() {
            claim(&mut names, &group.name, &format!("joiners[{index}].name"))?;
            not_zero(Some(group.max_peers), &format!("joiners[{index}].max_peers"))?;
            let is_honest = group.behaviour == Behaviour::Honest;
            let why = "a joiner is honest, or a freeloader, boaster or poisoner";
            let fits = is_honest || group.behaviour.is_of_bad_joiner();
            require(fits, &format!("joiners[{index}].behaviour"), why)?;
            let fits = group.program.is_none() || is_honest;
            require(fits, &format!("joiners[{index}].program"), PLAYED_BY_THE_LAB)?;
            self.check_site_exists(group.site.as_deref(), &format!("joiners[{index}].site"))?;
        }
        let mut peers = self.peers.iter().filter(|group| group.count > 0).peekable();
        let has_bootnode = peers.peek().is_none() || peers.any(|group| group.reachable);
        require(
            has_bootnode,
            "peers[0].reachable",
            "no peer can be dialled, so none is a bootnode",
        )?;
        self.check_sites()?;
        self.check_real_machines()?;
        not_zero(self.bootnodes, "bootnodes")?;
        self.check_room()?;
        if self.addressing == Addressing::Direct {
            self.check_needs_no_relay()?;
        }
        self.faults.iter().enumerate().try_for_each(|(index, fault)| fault.check(index, &names))
    }

    fn check_site_exists(&self, name: Option<&str>, key: &str) -> Result<(), Error> {
        let Some(name) = name else { return Ok(()) };
        let exists = self.sites.iter().any(|site| site.name == name);
        require(exists, key, format!("none of [[sites]] has the name {name:?}"))
    }

    fn check_sites(&self) -> Result<(), Error> {
        let mut names = HashSet::new();
        for (index, Site { name, .. }) in self.sites.iter().enumerate() {
            let why = format!("{name:?} is taken");
            require(names.insert(name), &format!("sites[{index}].name"), why)?;
            let peers = self.peers.iter().filter(|group| group.site.as_ref() == Some(name));
            let peers = peers.map(|group| group.addresses.unwrap_or(u32::MAX).min(group.count));
            let joiners = self.joiners.iter().filter(|group| group.site.as_ref() == Some(name));
            let addresses: u64 = peers.chain(joiners.map(|group| group.count)).map(u64::from).sum();
            let room = Addresses::PER_SUBNET as u64;
            let why = format!("its nodes have {addresses} addresses, and a subnet has {room}");
            require(addresses <= room, &format!("sites[{index}]"), why)?;
        }
        Ok(())
    }

    /// Refuses what only the lab's links can do, which a direct run does not have.
    fn check_needs_no_relay(&self) -> Result<(), Error> {
        let refuse = |is_used: bool, table: &str, index: usize, key: &str| {
            let why = "needs the lab's links, and with addressing = \"direct\" there are none";
            require(!is_used, &format!("{table}[{index}].{key}"), why)
        };
        for (index, group) in self.peers.iter().enumerate() {
            let is_sybil = matches!(group.behaviour, Behaviour::Sybil | Behaviour::Noisy);
            refuse(is_sybil, "peers", index, "behaviour")?;
            refuse(group.uplink.is_some(), "peers", index, "uplink")?;
            refuse(group.downlink.is_some(), "peers", index, "downlink")?;
            refuse(group.site.is_some(), "peers", index, "site")?;
            refuse(!group.reachable, "peers", index, "reachable")?;
            refuse(!group.rtt.is_zero(), "peers", index, "rtt")?;
            refuse(group.loss.is_some(), "peers", index, "loss")?;
            refuse(group.addresses.is_some(), "peers", index, "addresses")?;
        }
        for (index, group) in self.joiners.iter().enumerate() {
            refuse(group.uplink.is_some(), "joiners", index, "uplink")?;
            refuse(group.downlink.is_some(), "joiners", index, "downlink")?;
            refuse(group.site.is_some(), "joiners", index, "site")?;
            refuse(!group.reachable, "joiners", index, "reachable")?;
            refuse(!group.rtt.is_zero(), "joiners", index, "rtt")?;
            refuse(group.loss.is_some(), "joiners", index, "loss")?;
        }
        for (index, fault) in self.faults.iter().enumerate() {
            refuse(matches!(fault.action, Action::Cut | Action::Partition), "faults", index, "do")?;
        }
        Ok(())
    }

    /// Refuses more nodes than there are addresses or ports for.
    fn check_room(&self) -> Result<(), Error> {
        let peers = self.peers.iter().map(|group| u64::from(group.count));
        let joiners = self.joiners.iter().map(|group| u64::from(group.count));
        let nodes = peers.chain(joiners).sum::<u64>() + 1;
        let (key, room) = match self.addressing {
            // The two ends of the plain copy need addresses too.
            Addressing::Subnets => ("count", Addresses::CAPACITY - 2),
            Addressing::OneSubnet => ("addressing", Addresses::PER_SUBNET),
            Addressing::OneAddress | Addressing::Direct => ("addressing", Addresses::PER_ADDRESS),
        };
        let why = format!("with the chain there are {nodes} nodes, and room for {room}");
        require(nodes <= room as u64, key, why)
    }
}

fn claim<'a>(names: &mut HashSet<&'a str>, name: &'a str, key: &str) -> Result<(), Error> {
    let plain = !name.is_empty() && !name.contains(|c: char| c == '/' || c.is_control());
    require(plain, key, format!("{name:?} cannot name a folder"))?;
    require(names.insert(name), key, format!("{name:?} is taken"))
}

impl Fault {
    fn check(&self, index: usize, names: &HashSet<&str>) -> Result<(), Error> {
        let key = |name| format!("faults[{index}].{name}");
        let why = format!("{:?} is neither a group's name nor {CHAIN:?}", self.target);
        require(names.contains(self.target.as_str()), &key("target"), why)?;
        share(self.share, &key("share"))?;
        require(self.every != Some(Duration::ZERO), &key("every"), "must be longer than zero")
    }
}

fn check_chain(chain: &Chain) -> Result<(), Error> {
    // Timestamps count milliseconds.
    let ticks = chain.root_interval >= Duration::from_millis(1);
    require(ticks, "chain.root_interval", "must be at least 1ms")?;
    not_zero(Some(chain.retained_roots), "chain.retained_roots")?;
    let signers = (1..=MAX_VALIDATORS).contains(&(chain.validators as usize));
    require(signers, "chain.validators", format!("must be from 1 to {MAX_VALIDATORS}"))?;
    not_zero(chain.handover_every, "chain.handover_every")?;
    not_zero(chain.reverse_every, "chain.reverse_every")?;
    if let Some(burst) = chain.burst {
        let ticks = burst.every >= Duration::from_millis(1);
        require(ticks, "chain.burst.every", "must be at least 1ms")?;
        require(burst.lasts <= burst.every, "chain.burst.for", "is longer than `every`")?;
        not_negative(burst.factor, "chain.burst.factor")?;
        let fits = burst.factor * f64::from(chain.changes_per_root) <= f64::from(MAX_LEAVES);
        require(fits, "chain.burst.factor", "gives a block more changes than there can be leaves")?;
    }
    not_negative(chain.hot_skew, "chain.hot_skew")?;
    not_negative(chain.wipes_per_root, "chain.wipes_per_root")?;
    share(chain.inserts, "chain.inserts")?;
    share(chain.deletes, "chain.deletes")?;
    let fits = chain.inserts + chain.deletes <= 1.0 + f64::EPSILON;
    require(fits, "chain.deletes", "inserts and deletes are more than all the changes")
}

fn check_state(state: &State) -> Result<(), Error> {
    let State { accounts, contracts, slots, min_slots, code_bytes, .. } = *state;
    require(accounts <= MAX_LEAVES, "state.accounts", format!("{MAX_LEAVES} at most"))?;
    require(slots <= MAX_LEAVES, "state.slots", format!("{MAX_LEAVES} at most"))?;
    let why = format!("{contracts} contracts are more than the {accounts} accounts");
    require(contracts <= accounts, "state.contracts", why)?;
    let why = format!("{} giants are more than the {contracts} contracts", state.giants.len());
    require(state.giants.len() <= contracts as usize, "state.giants", why)?;
    require(!state.giants.contains(&0), "state.giants", "a giant has at least one slot")?;

    let reserved = state.reserved_slots();
    let why = format!(
        "{slots} slots are too few: the giants, and min_slots = {min_slots} for the other \
             contracts, need {reserved}"
    );
    require(reserved <= slots.into(), "state.slots", why)?;
    let housed = state.ordinary_contracts() > 0 || reserved == u64::from(slots);
    let why = "there are more slots than the giants hold, and no other contracts";
    require(housed, "state.slots", why)?;

    require(state.codes > 0 || contracts == 0, "state.codes", "contracts need a code")?;
    let why = format!("{MAX_CODE_BYTES} at most");
    require(code_bytes <= MAX_CODE_BYTES, "state.code_bytes", why)?;
    let spellings = if code_bytes == 0 { 0 } else { 256u32.saturating_pow(code_bytes) };
    let why = "too short for so many distinct codes";
    require(state.codes.min(contracts) <= spellings, "state.code_bytes", why)?;

    require(
        state.aged_by <= MAX_PAST_CHANGES,
        "state.aged_by",
        format!("{MAX_PAST_CHANGES} at most"),
    )?;
    require(
        state.aged_by == 0 || (accounts > 0 && (slots > 0 || contracts == 0)),
        "state.aged_by",
        "the state has no accounts to change, or its contracts no slots",
    )?;

    not_negative(state.storage_skew, "state.storage_skew")?;
    share(state.twins, "state.twins")?;
    share(state.clustered, "state.clustered")
}

/// The state `full` with `accounts`, `contracts`, `slots`, `giants` and `codes` multiplied by
/// `scale`.
///
/// Rounding never makes a possible state impossible: what there was some of stays, and the
/// totals grow as far as they must to hold their parts.
pub(super) fn scaled(full: &State, scale: f64) -> Result<State, Error> {
    require(scale.is_finite() && scale > 0.0, "--scale", "must be a number above zero")?;
    let times = |count: u32| ((f64::from(count) * scale).round() as u32).max(count.min(1));
    let mut state = full.clone();
    state.giants = full.giants.iter().copied().map(times).collect();
    let fewest = full.giants.len() as u32 + full.ordinary_contracts().min(1);
    state.contracts = times(full.contracts).max(fewest);
    state.accounts = times(full.accounts).max(state.contracts);
    state.codes = times(full.codes);
    let reserved = u32::try_from(state.reserved_slots()).unwrap_or(u32::MAX);
    let all_giants = state.ordinary_contracts() == 0;
    state.slots = if all_giants { reserved } else { times(full.slots).max(reserved) };
    check_state(&state)?;
    Ok(state)
}
