//! One member of a gang, on real connections.
//!
//! The members of a cell stay connected to each other, and each relays every request that it gets
//! to the rest. So all see what the victim asks of any of them, and each runs its own [`Gang`] on
//! that. A relayed request is cut down to its first item, its id names the victim, and in
//! place of its budget it has the index of the rule that was applied.

use std::collections::{BTreeMap, HashSet};
use std::time::{Duration, Instant};

use larkspur_adversary::gang::{Asking, Gang, Member, Strategy, first_item};
use larkspur_adversary::lies::{Act, Asked, Replica};
use larkspur_net::{Contact, NetworkHandle, NodeId, PeerId};
use larkspur_wire::{Gossip, Raw, Request};

use super::records::Records;

/// The most members that are all connected to each other. A larger group is split into cells.
const CELL_MEMBERS: usize = 64;

/// The most joiners that a cell dials, and the most honest peers.
const CELL_VICTIMS: usize = 48;

/// How often a member dials those that it is not connected to.
const REDIAL: Duration = Duration::from_millis(400);

/// See the module.
pub(super) struct GangMember {
    strategy: Strategy,
    seed: u64,
    cell: Vec<Contact>,
    own: Member,
    /// Whom it dials: its victims, and the members before it in the cell.
    targets: Vec<Contact>,
    dialled_at: Option<Instant>,
    started: Instant,
    partners: BTreeMap<PeerId, NodeId>,
    victims: BTreeMap<PeerId, (NodeId, Gang)>,
}

impl GangMember {
    /// The member `own` of `group`, if it is one. All members must be given the same lists.
    pub(super) fn new(
        strategy: Strategy,
        group: &[Contact],
        own: NodeId,
        [joiners, honest]: [&[Contact]; 2],
        seed: u64,
    ) -> Option<Self> {
        let index = group.iter().position(|member| member.id() == own)?;
        let (cell_number, own) = (index / CELL_MEMBERS, index % CELL_MEMBERS);
        let cell = group.chunks(CELL_MEMBERS).nth(cell_number)?.to_vec();
        let share = |nodes: &[Contact]| -> Vec<Contact> {
            let from_own = nodes.iter().cycle().skip(cell_number * CELL_VICTIMS);
            from_own.take(nodes.len().min(CELL_VICTIMS)).copied().collect()
        };
        let dials_joiners = Gang::new(strategy.clone(), cell.len(), seed).dials(own);
        let joiners = if dials_joiners { share(joiners) } else { Vec::new() };
        Some(Self {
            targets: [joiners, share(honest), cell[..own].to_vec()].concat(),
            strategy,
            seed,
            cell,
            own,
            dialled_at: None,
            started: Instant::now(),
            partners: BTreeMap::new(),
            victims: BTreeMap::new(),
        })
    }

    pub(super) fn on_connected(&mut self, peer: PeerId, node: NodeId, is_bad: bool) {
        if self.cell.iter().any(|member| member.id() == node) {
            self.partners.insert(peer, node);
        } else if !is_bad {
            let gang = Gang::new(self.strategy.clone(), self.cell.len(), self.seed ^ peer);
            self.victims.insert(peer, (node, gang));
        }
    }

    pub(super) fn on_disconnected(&mut self, peer: PeerId) {
        self.partners.remove(&peer);
        self.victims.remove(&peer);
    }

    /// Takes in a message. Returns whether it was a request that is dealt with here.
    pub(super) fn read(
        &mut self,
        peer: PeerId,
        raw: &Raw,
        replica: &Replica,
        network: &NetworkHandle,
    ) -> bool {
        let now = self.started.elapsed();
        let Ok((id, encoding, request)) = Request::decode(raw) else {
            if let (Some((_, gang)), Ok(gossip)) =
                (self.victims.get_mut(&peer), Gossip::decode(raw))
            {
                gang.on_gossip(&gossip);
            }
            return false;
        };
        if let Some((node, gang)) = self.victims.get_mut(&peer) {
            let mut relayed = first_item(&request);
            let rule = gang.ask(self.own, &Asked { id, encoding, request }, replica, now);
            relayed.set_bytes(rule.map_or(u64::MAX, |index| index as u64));
            let relayed = relayed.encode(short_id(node), encoding);
            self.partners.keys().for_each(|partner| network.send(*partner, relayed.clone()));
        } else if self.partners.contains_key(&peer) {
            for (_, gang) in self.victims.values_mut().filter(|(node, _)| short_id(node) == id) {
                gang.overhear(&request, Asking::Partner(request.bytes() as usize), replica, now);
            }
        }
        true
    }

    /// Dials whom it lacks, and sends the announcements that have changed. Returns what it is to do
    /// now about requests.
    pub(super) fn poll(
        &mut self,
        replica: &Replica,
        records: &Records,
        network: &NetworkHandle,
    ) -> Vec<(PeerId, Request, Act)> {
        self.redial(network);
        let (now, mut due) = (self.started.elapsed(), Vec::new());
        let Some(window) = replica.window() else { return due };
        for (peer, (node, gang)) in &mut self.victims {
            gang.on_progress(records.progress(*node).unwrap_or(1.0));
            for gossip in gang.announce(self.own, &window, replica, now) {
                network.send(*peer, gossip.encode());
            }
            due.extend(gang.due(now).into_iter().map(|(_, request, act)| (*peer, request, act)));
        }
        due
    }

    fn redial(&mut self, network: &NetworkHandle) {
        if self.dialled_at.is_some_and(|at| at.elapsed() < REDIAL) {
            return;
        }
        self.dialled_at = Some(Instant::now());
        let victims = self.victims.values().map(|(node, _)| node);
        let connected: HashSet<_> = victims.chain(self.partners.values()).collect();
        let lacked = self.targets.iter().filter(|target| !connected.contains(&target.id()));
        lacked.for_each(|target| network.dial(*target));
    }
}

fn short_id(node: &NodeId) -> u64 {
    u64::from_be_bytes(*node.first_chunk().unwrap_or(&[0; 8]))
}
