//! Keeps a list of good peers on disk, so that a restart does not depend on the bootnodes. The node's own
//! record is kept too, since others take a new one only if it has a higher number.
//!
//! A node that names no peer asks those of the list before its first vote. The records are signed, one that is damaged is skipped, and a failure
//! to read or write it is no failure of the node.

use std::collections::BTreeSet;
use std::path::Path;
use std::time::Duration;
use std::{fs, thread};

use larkspur_net::{Enr, NetworkHandle, NodeId};
use larkspur_store::OsFileSystem;
use larkspur_wire::Subnet;

use super::shared::Shared;
use crate::datadir::DataDir;
use crate::durable::replace_durably;

/// The first peers are connected by then, so even a node that is killed early has a list.
const FIRST_PAUSE: Duration = Duration::from_secs(2);

/// The pause doubles up to this. Good peers change slowly.
const MAX_PAUSE: Duration = Duration::from_secs(60);

pub(super) fn load(path: &Path) -> Vec<String> {
    let bytes = fs::read(path).unwrap_or_default();
    String::from_utf8_lossy(&bytes).lines().map(str::to_owned).collect()
}

/// The nodes that `records` are of.
pub(super) fn ids(records: &[String]) -> BTreeSet<NodeId> {
    let records = records.iter().filter_map(|record| record.parse::<Enr>().ok());
    records.map(|record| record.node_id().raw().into()).collect()
}

pub(super) fn load_own(path: &Path) -> Option<Enr> {
    load(path).first()?.parse().ok()
}

pub(super) fn load_subnets(path: &Path) -> Vec<Subnet> {
    let first_address = |line: &String| line.split_once('/')?.0.parse().ok();
    load(path).iter().filter_map(first_address).map(Subnet::of).collect()
}

/// Saves the lists and our own record whenever they have changed, until the node stops and unparks this thread.
pub(super) fn save_periodically(datadir: &DataDir, shared: &Shared, net: &NetworkHandle) {
    let path = &datadir.peers();
    let own_path = &datadir.own_record();
    let subnets_path = &datadir.tried_subnets();
    let mut pause = FIRST_PAUSE;
    let mut saved = load(path);
    let mut saved_own = load(own_path);
    let mut saved_subnets = load(subnets_path);
    loop {
        thread::park_timeout(pause);
        save(own_path, vec![net.enr()], &mut saved_own);
        if shared.is_stopping() {
            return;
        }
        save(path, topped_up(net.known_peers(), &saved), &mut saved);
        // The first peer is saved soon, since a node that remembers none votes from any disk.
        if !saved.is_empty() {
            pause = (2 * pause).min(MAX_PAUSE);
        }
        let subnets = net.tried_subnets().iter().map(Subnet::to_string).collect();
        save(subnets_path, subnets, &mut saved_subnets);
    }
}

fn save(path: &Path, records: Vec<String>, saved: &mut Vec<String>) {
    // They last through a power cut, after which a whole region may need them at once.
    if records != *saved
        && replace_durably(&OsFileSystem, path, (records.join("\n") + "\n").as_bytes()).is_ok()
    {
        *saved = records;
    }
}

/// The `good` records, and as many other nodes' `saved` ones as keep the list from getting shorter. A few
/// nodes that are cut off together would otherwise forget all but each other.
fn topped_up(mut good: Vec<String>, saved: &[String]) -> Vec<String> {
    if good.len() >= saved.len() {
        return good;
    }
    // To parse a record is to check its signature, so those that are in both lists are not parsed.
    let id = |record: &String| record.parse::<Enr>().ok().map(|record| record.node_id());
    let listed: Vec<_> = good.iter().filter(|it| !saved.contains(it)).filter_map(id).collect();
    let is_other = |record: &&String| {
        !good.contains(record) && id(record).is_some_and(|id| !listed.contains(&id))
    };
    let others = saved.iter().filter(is_other).take(saved.len() - good.len());
    let others = Vec::from_iter(others.cloned());
    good.extend(others);
    good
}
