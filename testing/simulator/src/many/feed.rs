//! The chain as a machine on the network. It makes the blocks, and hands them to a few nodes, by the
//! same rule as the lab's. It serves no state.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use alloy_primitives::Bytes;
use larkspur_adversary::{Behaviour, SeededRng};
use larkspur_chain::Block;
use larkspur_state::recipients::{Recipients, Role, Step};
use larkspur_state::{Model, spec};
use larkspur_wire::{Gossip, MAX_HEADERS, Raw, Request, Response};
use rand::{Rng, SeedableRng};

use super::node::block_bytes;
use super::wires::{Message, Socket};
use super::{Env, Event, Plan};

/// How often it looks for nodes to fill its seats.
const SEATING_INTERVAL: Duration = Duration::from_millis(200);

#[derive(Debug)]
pub(super) enum FeedEvent {
    Block,
    Seat,
}

pub(super) struct Feed {
    model: Model,
    /// Code that no account names. It is the same in every block, so a store writes it once.
    padding: Vec<Bytes>,
    /// The places of the real nodes, in the order in which `recipients` knows them.
    nodes: Vec<usize>,
    recipients: Recipients,
    /// Any moment, which stands for the start of virtual time.
    epoch: Instant,
    sockets: BTreeSet<Socket>,
}

impl Feed {
    pub(super) fn new(plan: &Plan, model: Model) -> Self {
        let nodes = Vec::from_iter((0..plan.feed()).filter(|place| plan.is_real(*place)));
        let role =
            |place: &usize| plan.machines[*place].joins_at.map_or(Role::Honest, |_| Role::Joiner);
        let epoch = Instant::now();
        let recipients = Recipients::new(nodes.iter().map(role), plan.chain.root_interval, epoch);
        let mut bytes = vec![0; plan.padding_bytes];
        SeededRng::seed_from_u64(plan.seed).fill(&mut bytes[..]);
        let padding =
            bytes.chunks(spec::MAX_CODE_BYTES as usize).map(Bytes::copy_from_slice).collect();
        Self { model, padding, nodes, recipients, epoch, sockets: BTreeSet::new() }
    }

    pub(super) fn handle(&mut self, event: FeedEvent, env: &mut Env) {
        let interval = match event {
            FeedEvent::Block => {
                self.make_block(env);
                env.plan.chain.root_interval
            }
            FeedEvent::Seat => {
                self.fill_seats(env);
                SEATING_INTERVAL
            }
        };
        env.time.after(interval, Event::Feed(event));
    }

    /// Blocks are empty until the clock starts.
    fn make_block(&mut self, env: &mut Env) {
        if env.is_chain_stopped {
            return;
        }
        let (mut block, has_started) = (Block::default(), env.time.now() >= env.started_at);
        if has_started {
            block = self.model.advance();
            block.codes.extend(self.padding.iter().cloned());
        }
        env.chain.append(block, env.time.now_ms());
        if has_started {
            env.figures.on_block(env.chain.head().number, env.chain.head_block.len(), env.clock());
        }
        self.sockets.iter().for_each(|socket| announce(*socket, 1, env));
        env.time.after(Duration::ZERO, Event::NewBlock);
    }

    fn fill_seats(&mut self, env: &mut Env) {
        for step in self.recipients.steps(self.epoch + env.time.now()) {
            match step {
                Step::Dial(node) => {
                    env.wires.dial(env.plan.feed(), self.nodes[node], &mut env.time);
                }
                Step::Drop(node) => {
                    let sockets = self.sockets.iter().filter(|it| it.other == self.nodes[node]);
                    sockets.for_each(|socket| env.wires.close(*socket, &mut env.time));
                }
            }
        }
    }

    /// Takes in a message, or that a connection has ended.
    pub(super) fn read(&mut self, socket: Socket, message: Option<Message>, env: &mut Env) {
        let node = self.nodes.binary_search(&socket.other).expect("it dials only real nodes");
        let is_following = match message {
            Some(Message::Data(raw, _)) => answer(socket, &raw, env)
                .is_some_and(|number| number.saturating_add(1) >= env.chain.head().number),
            Some(_) => {
                self.sockets.insert(socket);
                let offer = Gossip::NO_CHUNKS.encode();
                env.wires.send(socket, Message::Data(offer, 0), &mut env.time);
                announce(socket, MAX_HEADERS, env);
                true
            }
            None => {
                self.sockets.remove(&socket);
                if self.sockets.iter().all(|it| it.other != socket.other) {
                    self.recipients.gone(node);
                }
                false
            }
        };
        if is_following {
            self.recipients.seen(node, self.epoch + env.time.now());
        }
    }
}

/// Tells a node of the newest `count` headers, and which blocks can be had.
fn announce(socket: Socket, count: usize, env: &mut Env) {
    let signed = &env.chain.headers[1..];
    let newest = signed[signed.len().saturating_sub(count)..].iter();
    let mut holding = env.chain.replica(Behaviour::Honest).holding();
    if let Gossip::Holding { roots, .. } = &mut holding {
        *roots = None;
    }
    for gossip in [Gossip::Headers(newest.map(|it| it.signed().clone()).collect()), holding] {
        env.wires.send(socket, Message::Data(gossip.encode(), 0), &mut env.time);
    }
}

/// Answers a request. Returns the newest block that the message shows its sender to have.
fn answer(socket: Socket, raw: &Raw, env: &mut Env) -> Option<u64> {
    if let Ok(Gossip::Holding { blocks, .. }) = Gossip::decode(raw) {
        return Some(*blocks?.end());
    }
    let (id, encoding, request) = Request::decode(raw).ok()?;
    let is_for_state = request.root().is_some() || matches!(request, Request::GetByteCodes { .. });
    let response = match is_for_state {
        true => Response::refusal(&request),
        false => env.chain.replica(Behaviour::Honest).answer(&request, encoding),
    };
    let reply = Message::Data(response.encode(id, encoding), block_bytes(&response));
    env.wires.send(socket, reply, &mut env.time);
    let Response::Blocks(blocks) = response else { return None };
    blocks.last().map(|(signed, _)| signed.header.number)
}
