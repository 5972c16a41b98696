//! What the bad peers that only take ask for.

use std::collections::BTreeMap;

use larkspur_adversary::Behaviour;
use larkspur_adversary::lies::{Appetite, KnownContracts, Liar};
use larkspur_wire::{MAX_ITEMS, Raw};
use rand::seq::IndexedRandom;

use super::Env;
use super::node::Leeched;
use super::wires::{Message, Socket};

/// How many different requests the leeches send between two blocks: a few of each kind. See [`Leeched`].
const FLOODS: usize = 28;

/// A leech asks no more of a node that has this much yet to read.
const MAX_UNREAD_BYTES: f64 = (1 << 20) as f64;

#[derive(Default)]
pub(super) struct Greed {
    contracts: Option<KnownContracts>,
    floods: Vec<Raw>,
    appetites: BTreeMap<Socket, Appetite>,
}

impl Greed {
    pub(super) fn appetite(&mut self, socket: Socket) -> &mut Appetite {
        self.appetites.entry(socket).or_default()
    }

    pub(super) fn on_closed(&mut self, socket: Socket) {
        self.appetites.remove(&socket);
    }

    pub(super) fn on_block(&mut self, env: &mut Env) {
        self.floods.clear();
        env.leeched = Leeched::default();
    }

    /// Sends `count` requests, if the other end held the state from the start.
    pub(super) fn leech(&mut self, liar: &mut Liar, socket: Socket, count: usize, env: &mut Env) {
        if env.plan.machines[socket.other].joins_at.is_some() {
            return;
        }
        let contracts = self.contracts.get_or_insert_with(|| gather(env));
        let replica = env.chain.replica(Behaviour::Leech);
        let lacking = self.floods.len()..FLOODS;
        self.floods.extend(lacking.filter_map(|_| liar.leech(contracts, replica)));
        for _ in 0..count {
            let unread_bytes = env.wires.ack(socket).unacked_bytes as f64 * env.plan.byte_weight;
            if unread_bytes < MAX_UNREAD_BYTES
                && let Some(raw) = self.floods.choose(env.time.rng())
            {
                env.wires.send(socket, Message::Data(raw.clone(), 0), &mut env.time);
            }
        }
    }

    pub(super) fn freeload(&mut self, socket: Socket, env: &mut Env) {
        let contracts = self.contracts.get_or_insert_with(|| gather(env));
        let replica = env.chain.replica(Behaviour::Freeloader);
        let appetite = self.appetites.entry(socket).or_default();
        while let Some(raw) = appetite.request(contracts, replica, env.time.rng()) {
            env.wires.send(socket, Message::Data(raw, 0), &mut env.time);
        }
    }
}

fn gather(env: &Env) -> KnownContracts {
    let items = ((MAX_ITEMS / 4) as f64 / env.plan.byte_weight.max(1.0)).ceil() as usize;
    KnownContracts::gather(env.chain.replica(Behaviour::Leech), items, env.plan.seed)
}
