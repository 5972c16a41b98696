//! Connections, and the links that they share.
//!
//! Bytes go in bursts, as [`Tcp`] lets them: through the sender's uplink, half of a round trip, and the
//! receiver's downlink. Each limited link is one queue, first come first served, that drops what finds it
//! full. A message arrives with its last byte. An acknowledgement waits as long as the uplink that it crosses.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use larkspur_queue::Ack;
use larkspur_wire::{PeerId, Raw};

use super::plan::{Access, Machine, Plan};
use super::tcp::{LEAST_TIMEOUT, PACKET_BYTES, Tcp};
use super::{Event, Time};
use crate::node::FRAME_BYTES;

/// Each side's part of a handshake.
const HANDSHAKE_BYTES: usize = 700;

/// A burst keeps the slowest link on its way busy for this long, as a slice of the sending queue does.
const BURST_TIME: Duration = Duration::from_millis(4);

/// The largest burst, which is also the least that a link's buffer holds.
const MAX_BURST_BYTES: usize = 64 << 10;

const LEAST_ROUND_TRIP: Duration = Duration::from_micros(500);

/// A node gives up a connection, or a handshake, after this much silence.
const SILENCE: Duration = Duration::from_secs(10);

/// What a connection carries.
#[derive(Debug)]
pub(super) enum Message {
    /// The dialler's handshake.
    Hello,
    /// The answer to that, from one that has a slot for it.
    Welcome,
    /// A message of a protocol, and how many bytes of blocks are in it.
    Data(Raw, usize),
}

impl Message {
    pub(super) fn bytes(&self) -> usize {
        match self {
            Self::Hello | Self::Welcome => HANDSHAKE_BYTES,
            Self::Data(raw, _) => raw.payload.len() + FRAME_BYTES,
        }
    }
}

/// One end of a connection. Both ends know it by the same id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Socket {
    pub(super) id: PeerId,
    /// The places of the machines at this end and at the other.
    pub(super) own: usize,
    pub(super) other: usize,
}

impl Socket {
    pub(super) fn opposite(self) -> Self {
        Self { id: self.id, own: self.other, other: self.own }
    }
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Burst {
    from: Socket,
    bytes: usize,
    sent_at: Duration,
}

#[derive(Debug)]
pub(super) enum WireEvent {
    /// A dial has had the round trips before its last.
    Knock(Socket),
    /// A burst has passed so many hops.
    Pass(Burst, usize),
    Acked(Burst),
    Lost(Burst),
    /// A connection ends, if its ends still cannot reach each other.
    Silence(Socket),
}

/// What an event means for a socket's owner.
pub(super) enum Readiness {
    Readable(Socket),
    Writable(Socket),
}

#[derive(Clone, Copy)]
enum Hop {
    Link(usize),
    Distance,
}

struct Link {
    rate: u64,
    /// When all that waits will have passed.
    free_at: Duration,
    buffer: Duration,
}

/// One direction of a connection.
struct Stream {
    tcp: Tcp,
    hops: Vec<Hop>,
    round_trip: Duration,
    burst_bytes: usize,
    /// Those that have been begun and have not been read, and how many of their bytes have arrived.
    messages: VecDeque<Message>,
    arrived_bytes: usize,
    /// Whether its writer waits for room.
    is_blocked: bool,
}

/// Where a machine is.
struct Place {
    /// Its own and its site's, where they are limited.
    uplinks: Vec<usize>,
    downlinks: Vec<usize>,
    site: Option<usize>,
    round_trip: Duration,
    is_reachable: bool,
    /// Only machines on the same side reach each other.
    side: u64,
    sockets: BTreeSet<Socket>,
}

pub(super) struct Wires {
    places: Vec<Place>,
    links: Vec<Link>,
    /// By id, while they are open.
    connections: Vec<Option<Box<[Stream; 2]>>>,
}

/// Connecting and disconnecting.
impl Wires {
    pub(super) fn new(plan: &Plan) -> Self {
        let mut links = Vec::new();
        let mut add = |Access { uplink, downlink }: Access| {
            [uplink, downlink].map(|rate| {
                let buffer = plan.buffer.max(sending_time(MAX_BURST_BYTES, rate?));
                links.push(Link { rate: rate?, free_at: Duration::ZERO, buffer });
                Some(links.len() - 1)
            })
        };
        let sites = Vec::from_iter(plan.sites.iter().copied().map(&mut add));
        let place = |machine: &Machine| {
            let Machine { access, site, round_trip, is_reachable, .. } = *machine;
            let (own, shared) = (add(access), site.map_or([None; 2], |site| sites[site]));
            let uplinks = [own[0], shared[0]].into_iter().flatten().collect();
            let downlinks = [shared[1], own[1]].into_iter().flatten().collect();
            let sockets = BTreeSet::new();
            Place { uplinks, downlinks, site, round_trip, is_reachable, side: 0, sockets }
        };
        let places = plan.machines.iter().chain([&Machine::default()]).map(place).collect();
        Self { places, links, connections: vec![None] }
    }

    /// Begins a connection. The other end gets a [`Message::Hello`], or this one is closed.
    pub(super) fn dial(&mut self, own: usize, other: usize, time: &mut Time) -> Socket {
        let socket = Socket { id: self.connections.len() as PeerId, own, other };
        let (low, high) = (own.min(other), own.max(other));
        let streams = [self.new_stream(low, high), self.new_stream(high, low)];
        let wait =
            if self.places[other].is_reachable { streams[0].round_trip * 2 } else { SILENCE };
        time.after(wait, Event::Wire(WireEvent::Knock(socket)));
        self.connections.push(Some(Box::new(streams)));
        self.places[own].sockets.insert(socket);
        self.places[other].sockets.insert(socket.opposite());
        self.watch_for_silence(socket, time);
        socket
    }

    fn new_stream(&self, from: usize, to: usize) -> Stream {
        let (from, to) = (&self.places[from], &self.places[to]);
        let (mut hops, mut round_trip) = (vec![Hop::Distance], LEAST_ROUND_TRIP);
        let mut burst_bytes = MAX_BURST_BYTES;
        if from.site.is_none() || from.site != to.site {
            hops.splice(..0, from.uplinks.iter().copied().map(Hop::Link));
            hops.extend(to.downlinks.iter().copied().map(Hop::Link));
            round_trip = round_trip.max(from.round_trip).max(to.round_trip);
            for link in from.uplinks.iter().chain(&to.downlinks) {
                let bytes = self.links[*link].rate as f64 * BURST_TIME.as_secs_f64();
                burst_bytes = (bytes as usize).clamp(PACKET_BYTES, burst_bytes);
            }
        }
        let (tcp, messages) = (Tcp::new(round_trip), VecDeque::new());
        Stream { tcp, hops, round_trip, burst_bytes, messages, arrived_bytes: 0, is_blocked: false }
    }

    /// Ends a connection, and loses what is on its way. Each end gets an [`Event::Closed`].
    pub(super) fn close(&mut self, socket: Socket, time: &mut Time) {
        let Some(streams) = self.connections[socket.id as usize].take() else { return };
        self.places[socket.own].sockets.remove(&socket);
        self.places[socket.other].sockets.remove(&socket.opposite());
        time.after(Duration::ZERO, Event::Closed(socket));
        time.after(streams[0].round_trip / 2, Event::Closed(socket.opposite()));
    }

    pub(super) fn close_all(&mut self, place: usize, time: &mut Time) {
        self.places[place].sockets.clone().into_iter().for_each(|it| self.close(it, time));
    }

    /// Moves a machine to a `side` of its own or of some others. All start on side zero.
    pub(super) fn set_side(&mut self, place: usize, side: u64, time: &mut Time) {
        self.places[place].side = side;
        self.places[place].sockets.iter().for_each(|it| self.watch_for_silence(*it, time));
    }

    fn watch_for_silence(&self, socket: Socket, time: &mut Time) {
        if !self.are_joined(socket.own, socket.other) {
            time.after(SILENCE, Event::Wire(WireEvent::Silence(socket)));
        }
    }

    pub(super) fn are_joined(&self, one: usize, other: usize) -> bool {
        self.places[one].side == self.places[other].side
    }

    fn stream(&mut self, from: Socket) -> Option<&mut Stream> {
        let streams = self.connections[from.id as usize].as_mut()?;
        Some(&mut streams[usize::from(from.own > from.other)])
    }
}

/// Writing and reading. A socket that has been closed takes nothing and gives nothing.
impl Wires {
    /// Says what the next bytes that are [written](Self::write) stand for.
    pub(super) fn begin(&mut self, socket: Socket, message: Message) {
        if let Some(stream) = self.stream(socket) {
            stream.messages.push_back(message);
        }
    }

    /// How many bytes it takes now. If none, it will be [writable](Readiness::Writable) later.
    pub(super) fn room(&mut self, socket: Socket) -> usize {
        let Some(stream) = self.stream(socket) else { return 0 };
        stream.is_blocked = stream.tcp.room() == 0;
        stream.tcp.room()
    }

    pub(super) fn write(&mut self, socket: Socket, bytes: usize, time: &mut Time) {
        if let Some(stream) = self.stream(socket) {
            stream.tcp.write(bytes, time.now());
            self.transmit(socket, time);
        }
    }

    /// Writes a whole message, whether or not there is room.
    pub(super) fn send(&mut self, socket: Socket, message: Message, time: &mut Time) {
        let bytes = message.bytes();
        self.begin(socket, message);
        self.write(socket, bytes, time);
    }

    /// What TCP knows of what it has been given.
    pub(super) fn ack(&mut self, socket: Socket) -> Ack {
        self.stream(socket).map_or(Ack::default(), |stream| Ack {
            unacked_bytes: stream.tcp.unacked_bytes() as u64,
            min_rtt: stream.round_trip,
        })
    }

    /// The next message that has arrived whole.
    pub(super) fn read(&mut self, socket: Socket) -> Option<Message> {
        let Stream { messages, arrived_bytes, .. } = self.stream(socket.opposite())?;
        let message = messages.pop_front_if(|message| message.bytes() <= *arrived_bytes)?;
        *arrived_bytes -= message.bytes();
        Some(message)
    }
}

/// What happens on the way.
impl Wires {
    pub(super) fn handle(&mut self, event: WireEvent, time: &mut Time) -> Option<Readiness> {
        match event {
            WireEvent::Knock(socket) if self.places[socket.other].is_reachable => {
                self.send(socket, Message::Hello, time);
            }
            WireEvent::Silence(socket) if self.are_joined(socket.own, socket.other) => {}
            WireEvent::Knock(socket) | WireEvent::Silence(socket) => self.close(socket, time),
            WireEvent::Pass(burst, hops) => return self.carry(burst, hops, time),
            WireEvent::Acked(Burst { from, bytes, .. }) => {
                self.stream(from)?.tcp.on_acked(bytes, time.now());
                return self.go_on(from, time);
            }
            WireEvent::Lost(Burst { from, bytes, sent_at }) => {
                self.stream(from)?.tcp.on_lost(bytes, sent_at, time.now());
                return self.go_on(from, time);
            }
        }
        None
    }

    fn go_on(&mut self, socket: Socket, time: &mut Time) -> Option<Readiness> {
        self.transmit(socket, time);
        let has_room_again = self.stream(socket)?.is_blocked && self.room(socket) > 0;
        has_room_again.then_some(Readiness::Writable(socket))
    }

    fn transmit(&mut self, from: Socket, time: &mut Time) {
        while let Some(stream) = self.stream(from)
            && let Some(bytes) = stream.tcp.poll_burst(stream.burst_bytes, time.now())
        {
            self.carry(Burst { from, bytes, sent_at: time.now() }, 0, time);
        }
    }

    /// Takes a burst that has `passed` so many hops as far as the next link, or delivers it.
    fn carry(&mut self, burst: Burst, mut passed: usize, time: &mut Time) -> Option<Readiness> {
        let (now, is_cut) = (time.now(), !self.are_joined(burst.from.own, burst.from.other));
        let stream = self.stream(burst.from)?;
        let round_trip = stream.round_trip;
        if is_cut {
            time.after(round_trip + LEAST_TIMEOUT, Event::Wire(WireEvent::Lost(burst)));
            return None;
        }
        if passed == stream.hops.len() {
            stream.arrived_bytes += burst.bytes;
            let wait = match self.stream(burst.from.opposite())?.hops[0] {
                Hop::Link(link) => self.links[link].free_at.saturating_sub(now),
                Hop::Distance => Duration::ZERO,
            };
            time.after(wait + round_trip / 2, Event::Wire(WireEvent::Acked(burst)));
            return Some(Readiness::Readable(burst.from.opposite()));
        }
        let mut at = now;
        if let Hop::Link(link) = stream.hops[passed] {
            let link = &mut self.links[link];
            if link.free_at > now + link.buffer {
                // The sender learns of it from what passes after it.
                time.at(link.free_at + round_trip, Event::Wire(WireEvent::Lost(burst)));
                return None;
            }
            link.free_at = link.free_at.max(now) + sending_time(burst.bytes, link.rate);
            at = link.free_at;
            passed += 1;
        }
        if let Some(Hop::Distance) = self.stream(burst.from)?.hops.get(passed) {
            at += round_trip / 2;
            passed += 1;
        }
        time.at(at, Event::Wire(WireEvent::Pass(burst, passed)));
        None
    }
}

fn sending_time(bytes: usize, rate: u64) -> Duration {
    Duration::from_nanos(bytes as u64 * 1_000_000_000 / rate)
}

#[cfg(test)]
mod tests {
    use larkspur_wire::Protocol;

    use super::*;

    const RATE: u64 = 1_000_000;
    const UPLINK: Access = Access { uplink: Some(RATE), downlink: None };
    const DOWNLINK: Access = Access { uplink: None, downlink: Some(RATE) };
    const UNLIMITED: Access = Access { uplink: None, downlink: None };

    /// The seconds after which `bytes` have arrived for each pair of machines, which are 100 ms apart.
    fn arrivals(machines: &[Access], pairs: &[(usize, usize)], bytes: usize) -> Vec<f64> {
        let round_trip = Duration::from_millis(100);
        let machines =
            machines.iter().map(|&access| Machine { access, round_trip, ..Machine::default() });
        let plan = Plan::new(0, Default::default(), Default::default(), machines.collect());
        let (mut wires, time) = (Wires::new(&plan), &mut Time::new(0, false));
        for (from, to) in pairs {
            let socket = wires.dial(*from, *to, time);
            let raw = Raw { protocol: Protocol::Lark, code: 0, payload: vec![0; bytes].into() };
            wires.send(socket, Message::Data(raw, 0), time);
        }
        let mut arrivals = Vec::new();
        while let Some(Event::Wire(event)) = time.advance_until(Duration::from_secs(100)) {
            if let Some(Readiness::Readable(socket)) = wires.handle(event, time)
                && let Some(Message::Data(..)) = wires.read(socket)
            {
                arrivals.push(time.now().as_secs_f64());
            }
        }
        arrivals
    }

    #[test]
    fn a_small_message_takes_half_of_a_round_trip_and_a_larger_one_waits_for_slow_start() {
        assert_eq!(arrivals(&[UNLIMITED; 2], &[(0, 1)], 1_000), [0.05]);
        assert_eq!(arrivals(&[UNLIMITED; 2], &[(0, 1)], 30_000), [0.15]);
    }

    #[test]
    fn connections_share_an_uplink_or_a_downlink_and_fill_it() {
        let bytes = 10 * RATE as usize;
        for (access, pairs) in [(UPLINK, [(0, 1), (0, 2)]), (DOWNLINK, [(1, 0), (2, 0)])] {
            let times = arrivals(&[access, UNLIMITED, UNLIMITED], &pairs, bytes);
            assert!(times[0] > 13.0 && (20.0..21.0).contains(&times[1]), "{times:?}");
        }
    }
}
