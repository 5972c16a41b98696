//! One run. The world takes the next event from its timeline, and gives it to the part that owns it.

use std::time::Duration;

use larkspur_adversary::lies::Asked;
use larkspur_sync::PeerId;
use larkspur_wire::{Gossip, Raw, Request};

use crate::Passed;
use crate::chain::Chain;
use crate::convergence::Convergence;
use crate::joiner::{FRESH_ROOTS, Joiner};
use crate::links::{End, Links};
use crate::peers::{Peers, REDIAL};
use crate::promises::{Verdict, Violation};
use crate::setup::{Fault, Kind, Setup};
use crate::signers::abuse_keys;
use crate::timeline::{Event, Timeline};

/// How long after the calm every joiner must be synced: the largest state on the slowest link takes
/// two thirds of it.
const PATIENCE: Duration = Duration::from_secs(600);

/// How long a dial takes to fail if nobody answers.
const DIAL_TIMEOUT: Duration = Duration::from_secs(5);

/// A dial that has to wait for its address's budget is looked at again after this long.
const HANDSHAKE_RECHECK: Duration = Duration::from_millis(250);

/// An event that waits for a joiner is looked at again after this long.
const RECHECK: Duration = Duration::from_millis(2);

/// What a joiner or a peer may touch besides itself.
pub(crate) struct Env<'a> {
    pub(crate) setup: &'a Setup,
    pub(crate) chain: &'a Chain,
    pub(crate) time: &'a mut Timeline,
    pub(crate) links: &'a mut Links,
}

/// Whose work an event was.
pub(crate) enum Side {
    Joiner,
    Peers,
    Neither,
}

pub(crate) struct World {
    setup: Setup,
    time: Timeline,
    chain: Chain,
    /// Until then there are no new roots.
    chain_paused: Duration,
    links: Links,
    peers: Peers,
    joiners: Vec<Joiner>,
    convergence: Convergence,
    /// For each joiner, when its last dial to the honest peer times out, if that peer was down.
    dial_hangs_until: Vec<Duration>,
}

impl World {
    pub(crate) fn new(setup: Setup, tracing: bool) -> Self {
        Self::on(Chain::new(&setup), setup, tracing)
    }

    pub(crate) fn on(chain: Chain, setup: Setup, tracing: bool) -> Self {
        let mut time = Timeline::new(setup.seed, tracing);
        let peers = Peers::new(&setup, &mut time);
        time.at(Duration::ZERO, Event::Block);
        for (index, fault) in setup.faults.iter().enumerate() {
            time.at(fault.at, Event::Strike(index));
        }
        let joiners = (0..setup.joiners.len()).map(|index| Joiner::new(index, &setup, &mut time));
        Self {
            joiners: joiners.collect(),
            time,
            chain,
            chain_paused: Duration::ZERO,
            links: Links::new(&setup),
            peers,
            convergence: Convergence::new(&setup),
            dial_hangs_until: vec![Duration::ZERO; setup.joiners.len()],
            setup,
        }
    }

    pub(crate) fn now(&self) -> Duration {
        self.time.now()
    }

    pub(crate) fn chain(&self) -> &Chain {
        &self.chain
    }

    pub(crate) fn links(&self) -> &Links {
        &self.links
    }

    pub(crate) fn joiner(&self, index: usize) -> &Joiner {
        &self.joiners[index]
    }

    /// Runs until every joiner follows the chain, with all faults lifted.
    pub(crate) fn run(&mut self) -> Result<Passed, Violation> {
        self.time.trace(format_args!("{:#?}", self.setup));
        while !self.convergence.is_reached() {
            self.step()?;
            if self.now() > self.setup.calm + PATIENCE {
                let joiners = Vec::from_iter(self.joiners.iter().map(Joiner::describe)).join("; ");
                let head = self.chain.head().number;
                return Err(Violation::Stuck(format!("the head is {head}; {joiners}")));
            }
        }
        let (mut env, peers, joiners) = self.parts();
        joiners.iter_mut().try_for_each(|joiner| joiner.finish(&mut env))?;
        peers.count_misbehaviour(env.time);
        let (digest, tally) = self.time.record();
        Ok(Passed { digest, settling: self.now() - self.setup.calm, tally })
    }

    /// Lets the next thing happen, or puts it off if a fault holds it up.
    pub(crate) fn step(&mut self) -> Result<Side, Violation> {
        let event = self.time.advance();
        let possible_from = self.possible_from(&event);
        if possible_from > self.now() {
            self.time.at(possible_from, event);
            return Ok(Side::Neither);
        }
        let side = match event {
            Event::Joiner(..) => Side::Joiner,
            Event::Arrive(_, End::Peer(_), _) => Side::Peers,
            _ => Side::Neither,
        };
        let (mut env, peers, joiners) = self.parts();
        match event {
            Event::Block => self.make_block()?,
            Event::Strike(fault) => self.strike(fault)?,
            Event::Started(joiner) => (0..env.setup.peers.len())
                .for_each(|peer| peers.plan_dial(peer, joiner, Duration::ZERO, &mut env)),
            Event::Dial { from, to } => self.dial(from, to),
            Event::DialFailed(joiner, other) => joiners[joiner].on_dial_ended(other, &mut env),
            Event::Closed(link, joiner, other) => self.on_closed(link, joiner, other),
            Event::Arrive(link, at, raw) => self.arrive(link, at, raw)?,
            Event::Gang(joiner) => {
                peers.let_gang_act(joiner, joiners[joiner].stored_bytes(), &mut env)
            }
            Event::Joiner(joiner, event) => joiners[joiner].handle(event, &mut env)?,
            Event::Peers(event) => peers.handle(event, &mut env),
            Event::Links(event) => env.links.handle(event, env.time),
        }
        let (mut env, _, joiners) = self.parts();
        if let Some(first) = joiners.first_mut().filter(|_| env.setup.submits) {
            first.take_answers(&mut env)?;
            first.check_answers(&mut env)?;
        }
        Ok(side)
    }

    fn parts(&mut self) -> (Env<'_>, &mut Peers, &mut [Joiner]) {
        let Self { setup, chain, time, links, peers, joiners, .. } = self;
        (Env { setup, chain, time, links }, peers, joiners)
    }

    /// The earliest time at which the faults let `event` happen.
    fn possible_from(&self, event: &Event) -> Duration {
        match *event {
            Event::Block if self.joiners[0].owes_refusal() => self.now() + RECHECK,
            Event::Block => self.chain_paused,
            Event::Strike(fault) if self.waits_for_heal(fault) => self.now() + RECHECK,
            Event::Joiner(joiner, event) => self.joiners[joiner].possible_from(event),
            Event::Arrive(_, at, _) => self.reachable_from(at),
            _ => Duration::ZERO,
        }
    }

    /// Whether the fault of this index is to strike in a heal that has yet to begin. It waits for
    /// half of its time at most.
    fn waits_for_heal(&self, index: usize) -> bool {
        let Fault { at, lasts, joiner, kind } = self.setup.faults[index];
        kind == Kind::HonestDownInHeal
            && self.now() < at + lasts / 2
            && !(self.joiners[joiner].is_half_healed()
                && (!self.setup.is_cramped() || self.joiners[joiner].has_lost_its_base()))
    }

    fn reachable_from(&self, end: End) -> Duration {
        match end {
            End::Joiner(joiner) => self.joiners[joiner].reachable_from(),
            End::Peer(peer) => self.peers.reachable_from(peer),
        }
    }

    fn make_block(&mut self) -> Verdict {
        self.time.after(self.setup.root_interval, Event::Block);
        self.convergence.observe(&self.joiners, &self.chain, self.time.now());
        let Self { setup, chain, time, links, joiners, convergence, .. } = self;
        // The validators may have waited for a refusal until no root is fresh.
        let made = Duration::from_millis(chain.made_ms(chain.head()));
        if time.now() > made + setup.root_interval * FRESH_ROOTS {
            convergence.on_disturbance();
        }
        if setup.timed.is_none() {
            convergence.check_followers(
                joiners,
                &self.dial_hangs_until,
                &mut Env { setup, chain, time, links },
            )?;
        }
        let number = chain.head().number;
        chain.advance(time.now_ms(), time.now() >= setup.calm);
        let sending =
            Duration::from_secs(chain.head_block.len() as u64) / setup.peers[0].bytes_per_second;
        let is_unserved = self.peers.prompt_from() + setup.root_interval >= time.now();
        let is_odd = chain.head().number == number || chain.head().timestamp_ms != time.now_ms();
        if is_odd || sending > setup.root_interval || is_unserved {
            convergence.on_disturbance();
        }
        let (mut env, peers, joiners) = self.parts();
        let head = env.chain.head();
        env.time.trace(format_args!("block {}: {:#}", head.number, head.root));
        peers.on_block(&mut env);
        if let Some((misbehaviour, header)) = abuse_keys(env.setup, env.chain, env.time)
            && peers.spread(&Gossip::Headers(vec![header.signed().clone()]), &mut env)
        {
            env.time.count(misbehaviour, 1);
        }
        joiners.iter_mut().try_for_each(|joiner| joiner.on_block(&mut env))
    }

    fn strike(&mut self, index: usize) -> Verdict {
        let fault = self.setup.faults[index];
        self.time.trace(format_args!("{fault:?}"));
        self.time.count(fault.kind.name(), 1);
        let until = self.now() + fault.lasts;
        let (mut env, peers, joiners) = self.parts();
        match fault.kind {
            Kind::ChainPause => self.chain_paused = self.chain_paused.max(until),
            Kind::HonestDown => peers.take_honest_down(until, &mut env),
            Kind::HonestDownInHeal => {
                let is_half_healed = joiners[fault.joiner].is_half_healed();
                env.time.count("nodes left alone in a heal", is_half_healed.into());
                peers.take_honest_down(fault.at + fault.lasts, &mut env)
            }
            Kind::PeersLag(lag) => peers.let_honest_lag(lag, until),
            _ => return joiners[fault.joiner].strike(index, &mut env),
        }
        self.convergence.on_disturbance();
        Ok(())
    }

    fn dial(&mut self, from: End, to: End) {
        let is_down =
            |end| matches!(end, End::Joiner(joiner) if !self.joiners[joiner].is_running());
        let is_cut = self.reachable_from(from).max(self.reachable_from(to)) > self.now();
        let fails = is_cut || is_down(from) || is_down(to);
        if let (End::Joiner(joiner), End::Peer(0)) = (from, to)
            && self.reachable_from(to) > self.now()
        {
            self.dial_hangs_until[joiner] = self.now() + DIAL_TIMEOUT;
        }
        let (mut env, peers, joiners) = self.parts();
        if let End::Joiner(joiner) = to
            && !fails
            && !joiners[joiner].takes_handshake(from, &mut env)
        {
            return env.time.after(HANDSHAKE_RECHECK, Event::Dial { from, to });
        }
        match (from, to) {
            (End::Joiner(joiner), _) if fails => {
                env.time.after(DIAL_TIMEOUT, Event::DialFailed(joiner, to))
            }
            (End::Joiner(joiner), End::Joiner(other)) => {
                let link = env.links.connect(joiner, to, env.setup, env.time);
                if !joiners[other].admit(link, from, true, &mut env)
                    || !joiners[joiner].admit(link, to, false, &mut env)
                {
                    env.links.close(link, env.time);
                }
                joiners[joiner].on_dial_ended(to, &mut env);
            }
            (End::Peer(peer), End::Joiner(joiner)) if fails => {
                peers.plan_dial(peer, joiner, REDIAL, &mut env)
            }
            (End::Joiner(joiner), End::Peer(peer)) | (End::Peer(peer), End::Joiner(joiner)) => {
                let inbound = from == End::Peer(peer);
                // A peer refuses a second connection.
                if !env.links.joins(from, to) {
                    let link = env.links.connect(joiner, End::Peer(peer), env.setup, env.time);
                    if joiners[joiner].admit(link, End::Peer(peer), inbound, &mut env) {
                        peers.on_connected(peer, link, &mut env);
                    } else {
                        env.links.close(link, env.time);
                    }
                }
                if !inbound {
                    joiners[joiner].on_dial_ended(to, &mut env);
                }
            }
            (End::Peer(_), End::Peer(_)) => unreachable!("peers dial only joiners"),
        }
    }

    fn on_closed(&mut self, link: PeerId, joiner: usize, other: End) {
        let (mut env, peers, joiners) = self.parts();
        joiners[joiner].on_closed(link, &mut env);
        match other {
            End::Joiner(other) => joiners[other].on_closed(link, &mut env),
            End::Peer(peer) => peers.on_closed(peer, link, joiner, &mut env),
        }
    }

    fn arrive(&mut self, link: PeerId, at: End, raw: Raw) -> Verdict {
        let (mut env, peers, joiners) = self.parts();
        if env.links.opposite(link, at).is_none() {
            return Ok(());
        }
        env.time.note((link, raw.code, raw.payload.len(), raw.payload.get(..64)));
        let asked = Request::decode(&raw).ok().map(|(id, encoding, request)| Asked {
            id,
            encoding,
            request,
        });
        if let Some(Asked { id, request, .. }) = &asked {
            env.time.trace(format_args!("link {link} asks {at:?} for {id}: {request:?}"));
        } else if env.time.is_tracing() && matches!(at, End::Joiner(_)) {
            env.time.trace(format_args!("link {link} brings {}", describe(&raw)));
        }
        match (at, asked) {
            (End::Joiner(joiner), asked) => {
                joiners[joiner].on_message(link, raw, asked, &mut env)?
            }
            (End::Peer(peer), Some(asked)) => peers.on_request(peer, link, &asked, &mut env),
            (End::Peer(peer), None) => peers.on_message(peer, link, &raw, &mut env),
        }
        Ok(())
    }
}

/// A message in a line of the trace.
pub(crate) fn describe(raw: &Raw) -> String {
    if let Ok((id, _, request)) = Request::decode(raw) {
        return format!("request {id}: {request:?}");
    }
    match Gossip::decode(raw) {
        Ok(holding @ Gossip::Holding { .. }) => format!("{holding:?}"),
        Ok(Gossip::Headers(headers)) => {
            format!("headers {:?}", Vec::from_iter(headers.iter().map(|it| it.header.number)))
        }
        _ => format!("{:?} in {} bytes", raw.class(), raw.payload.len()),
    }
}
