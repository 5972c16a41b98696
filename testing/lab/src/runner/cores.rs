//! Gives each node the cores that its scenario allows, and keeps all else off them if there is
//! room.

use std::collections::HashMap;
use std::io;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};

use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

/// Who runs where.
pub(super) struct Cores {
    all: CpuSet,
    dealt: HashMap<usize, CpuSet>,
    /// While these are bound, other labs on this machine prefer other cores.
    _claims: Vec<UnixDatagram>,
}

impl Cores {
    /// Deals cores to the nodes that want so many each. The calling thread moves to the cores that
    /// are left, and every thread and process that it starts from then on inherits those.
    pub(super) fn deal(wants: &[(usize, usize)]) -> io::Result<Self> {
        let all = sched_getaffinity(None)?;
        let mut order: Vec<_> =
            (0..CpuSet::MAX_CPU).rev().filter(|core| all.is_set(*core)).collect();
        let wanted: usize = wants.iter().map(|(_, count)| *count).sum();
        let claims: Vec<_> =
            order.iter().filter_map(|core| Some((*core, claim(*core)?))).take(wanted).collect();
        order.sort_by_key(|core| !claims.iter().any(|(claimed, _)| claimed == core));

        let mut turn = order.iter().cycle();
        let dealt = wants
            .iter()
            .map(|(node, count)| (*node, set_of(turn.by_ref().take(order.len().min(*count)))));
        let dealt = dealt.collect();
        // With fewer cores than those nodes have, the others would be what limits the join.
        if order.len() >= 2 * wanted {
            sched_setaffinity(None, &set_of(&order[wanted..]))?;
        }
        Ok(Self { all, dealt, _claims: claims.into_iter().map(|(_, claim)| claim).collect() })
    }

    /// The cores of a node, if not the lab's. A joiner that has not been dealt any has all.
    pub(super) fn of(&self, node: usize, is_joiner: bool) -> Option<CpuSet> {
        self.dealt.get(&node).copied().or(is_joiner.then_some(self.all))
    }
}

/// A socket with an abstract name is a lock that needs no file and ends with its process.
fn claim(core: usize) -> Option<UnixDatagram> {
    let name = SocketAddr::from_abstract_name(format!("larkspur-lab/core/{core}")).ok()?;
    UnixDatagram::bind_addr(&name).ok()
}

pub(super) fn set_of<'a>(cores: impl IntoIterator<Item = &'a usize>) -> CpuSet {
    let mut set = CpuSet::new();
    cores.into_iter().for_each(|core| set.set(*core));
    set
}
