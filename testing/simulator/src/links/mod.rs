//! Simulated connections: in order, at the peer's rate and round trip, and lost whole.

mod downlink;

use std::collections::BTreeMap;
use std::net::Ipv4Addr;
use std::ops::Range;
use std::time::Duration;

use larkspur_adversary::Behaviour;
use larkspur_adversary::lies::Act;
use larkspur_net::{Contact, NodeId};
use larkspur_state::{SplitMix, Topic};
use larkspur_sync::PeerId;
use larkspur_wire::{Host, Protocol, Raw};
use parking_lot::Mutex;

use self::downlink::Downlink;
use crate::joiner::JoinerEvent;
use crate::setup::Setup;
use crate::timeline::{Event, Timeline};

/// The link between two joiners.
const JOINER_ROUND_TRIP: Duration = Duration::from_millis(20);
const JOINER_BYTES_PER_SECOND: u32 = 500_000;

/// A connection takes this many round trips to set up: TCP, RLPx and the hellos.
const HANDSHAKE_ROUND_TRIPS: u32 = 3;

/// A joiner reads any message of this size. A larger one is cut off unread, unless a request allows it.
pub(crate) const ALWAYS_READ_BYTES: usize = 96 << 10;

/// No message keeps a link busy for longer, so that the slowest links cannot outlast a run.
const LONGEST_SENDING: Duration = Duration::from_secs(10);

/// A joiner hangs up on a peer that has sent no whole message for this long.
const LONGEST_SILENCE: Duration = Duration::from_secs(30);

const FIRST_PORT: u16 = 30303;

/// The key of the machine with this `number`, and an address whose port tells which machine it is.
pub(crate) fn identity(number: u16) -> Contact {
    // Working a public key out at every dial would take a tenth of a run.
    static CONTACTS: Mutex<BTreeMap<u16, Contact>> = Mutex::new(BTreeMap::new());
    *CONTACTS.lock().entry(number).or_insert_with(|| {
        let index = 10 << 24 | u32::from(number) << 8 | 1;
        let key = SplitMix::new(0, Topic::Address, index, 0).key();
        Contact::new(key.public_key(), (Ipv4Addr::UNSPECIFIED, FIRST_PORT + number).into())
    })
}

/// The number of the machine that has this [`identity`].
pub(crate) fn number_at(contact: Contact) -> usize {
    usize::from(contact.addr.port() - FIRST_PORT)
}

/// Who is at one end of a link.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum End {
    Joiner(usize),
    Peer(usize),
}

impl End {
    /// A number that no other machine has.
    fn number(self) -> u16 {
        match self {
            Self::Joiner(index) => index as u16 * 2,
            Self::Peer(index) => index as u16 * 2 + 1,
        }
    }

    /// Every machine has a subnet of its own, unless it is one of the bad peers and they share some.
    fn ip(self, setup: &Setup) -> Ipv4Addr {
        match (self, setup.bad_addresses) {
            (Self::Peer(index), Some((subnets, hosts)))
                if setup.peers[index].behaviour != Behaviour::Honest =>
            {
                Ipv4Addr::new(11, 0, (index % subnets) as u8, (index / subnets % hosts) as u8 + 1)
            }
            _ => Ipv4Addr::new(10, (self.number() >> 8) as u8, self.number() as u8, 1),
        }
    }

    pub(crate) fn host(self, setup: &Setup) -> Host {
        Host::of(self.ip(setup).into())
    }

    pub(crate) fn id(self) -> NodeId {
        identity(self.number()).id()
    }

    pub(crate) fn contact(self, setup: &Setup) -> Contact {
        let mut contact = identity(self.number());
        contact.addr.set_ip(self.ip(setup).into());
        contact
    }

    pub(crate) fn at(contact: Contact) -> Self {
        let number = number_at(contact);
        if number.is_multiple_of(2) { Self::Joiner(number / 2) } else { Self::Peer(number / 2) }
    }

    /// How long it takes a joiner and this end to connect.
    pub(crate) fn handshake_time(self, setup: &Setup) -> Duration {
        match self {
            Self::Joiner(_) => JOINER_ROUND_TRIP * HANDSHAKE_ROUND_TRIPS,
            Self::Peer(peer) => setup.peers[peer].round_trip * HANDSHAKE_ROUND_TRIPS,
        }
    }
}

#[derive(Debug)]
pub(crate) enum LinkEvent {
    /// A message begins to reach a limited downlink. Without that, it would arrive at this time.
    Enter(PeerId, Raw, Duration),
    /// A message may be through that downlink.
    Drain,
    /// A peer's plan comes due.
    Perform(PeerId, Vec<Act>),
    Close(PeerId),
}

struct Link {
    joiner: usize,
    other: End,
    round_trip: Duration,
    bytes_per_second: u32,
    lark: bool,
    /// When all that each of the two has sent will have left it.
    sent_by: [Duration; 2],
    /// The largest message that each of the two reads, if it is a joiner.
    read_limits: [usize; 2],
}

impl Link {
    fn touches(&self, end: End) -> bool {
        End::Joiner(self.joiner) == end || self.other == end
    }
}

/// All connections, and the bytes on their way through them.
pub(crate) struct Links {
    open: BTreeMap<PeerId, Link>,
    made: PeerId,
    /// The first joiner's, if it is limited.
    downlink: Option<Downlink<(Raw, Duration)>>,
    /// The rate of its uplink if that is limited, and when all that it has sent will have left.
    uplink: Option<(u32, Duration)>,
    /// Whether joiners are told of each message's first byte, which matters only if memory is short.
    tells_first_byte: bool,
    /// See [`Setup::slow_times`].
    slow_times: Vec<(Range<Duration>, u32)>,
    /// The bytes that have been sent to it and by it, by the kind of message.
    traffic: [BTreeMap<(Protocol, u8), u64>; 2],
}

impl Links {
    pub(crate) fn new(setup: &Setup) -> Self {
        let downlink = setup.timed.map(|timed| Downlink::new(timed.downlink));
        let uplink = setup.timed.and_then(|timed| Some((timed.uplink?, Duration::ZERO)));
        let (open, made, traffic) = Default::default();
        let tells_first_byte = setup.message_bytes < usize::MAX;
        Self {
            open,
            made,
            downlink,
            uplink,
            tells_first_byte,
            slow_times: setup.slow_times.clone(),
            traffic,
        }
    }

    /// The bytes that the first joiner has received through a limited downlink, and sent.
    pub(crate) fn traffic(&self) -> [BTreeMap<String, u64>; 2] {
        let name = |(&(protocol, code), &bytes): (&(Protocol, u8), &u64)| {
            (format!("{protocol:?}/{code}"), bytes)
        };
        self.traffic.each_ref().map(|kinds| kinds.iter().map(name).collect())
    }

    pub(crate) fn of(&self, end: End) -> Vec<PeerId> {
        self.open.iter().filter(|(_, link)| link.touches(end)).map(|(id, _)| *id).collect()
    }

    /// Who is at the other end of a link from `end`, unless it is closed.
    pub(crate) fn opposite(&self, id: PeerId, end: End) -> Option<End> {
        let link = self.open.get(&id)?;
        Some(if link.other == end { End::Joiner(link.joiner) } else { link.other })
    }

    pub(crate) fn speaks_lark(&self, id: PeerId) -> bool {
        self.open.get(&id).is_some_and(|link| link.lark)
    }

    pub(crate) fn set_read_limit(&mut self, id: PeerId, reader: End, bytes: usize) {
        if let Some(link) = self.open.get_mut(&id) {
            link.read_limits[usize::from(link.other == reader)] = bytes;
        }
    }

    pub(crate) fn joins(&self, one: End, other: End) -> bool {
        self.open.values().any(|link| link.touches(one) && link.touches(other))
    }

    pub(crate) fn connect(
        &mut self,
        joiner: usize,
        other: End,
        setup: &Setup,
        time: &Timeline,
    ) -> PeerId {
        let (round_trip, bytes_per_second, lark) = match other {
            End::Joiner(_) => (JOINER_ROUND_TRIP, JOINER_BYTES_PER_SECOND, true),
            End::Peer(peer) => {
                let peer = &setup.peers[peer];
                (peer.round_trip, peer.bytes_per_second, peer.lark)
            }
        };
        self.made += 1;
        time.trace(format_args!("link {} joins joiner {joiner} and {other:?}", self.made));
        let sent_by = [time.now(); 2];
        self.open.insert(
            self.made,
            Link {
                joiner,
                other,
                round_trip,
                bytes_per_second,
                lark,
                sent_by,
                read_limits: [ALWAYS_READ_BYTES; 2],
            },
        );
        self.made
    }

    pub(crate) fn close(&mut self, id: PeerId, time: &mut Timeline) {
        let Some(Link { joiner, other, .. }) = self.open.remove(&id) else { return };
        time.trace(format_args!("link {id} closes"));
        time.after(Duration::ZERO, Event::Closed(id, joiner, other));
        if let Some(downlink) = &mut self.downlink {
            downlink.close(id, time.now());
            self.drain(time);
        }
    }

    pub(crate) fn close_all(&mut self, end: End, time: &mut Timeline) {
        self.of(end).into_iter().for_each(|id| self.close(id, time));
    }

    pub(crate) fn send(&mut self, id: PeerId, from: End, raw: Raw, time: &mut Timeline) {
        let is_spoken =
            self.open.get(&id).is_some_and(|it| it.lark || raw.protocol != Protocol::Lark);
        let Some(to) = self.opposite(id, from).filter(|_| is_spoken) else { return };
        if let (End::Joiner(joiner), link) = (to, &self.open[&id])
            && raw.payload.len() > link.read_limits[usize::from(link.other == to)]
        {
            let (first, _) = self.carry(id, from, 0, time).unwrap_or_default();
            return time.at(first, Event::Joiner(joiner, JoinerEvent::Oversized(id)));
        }
        let Some((first, last)) = self.carry(id, from, raw.payload.len(), time) else { return };
        if let End::Joiner(joiner) = to
            && self.tells_first_byte
        {
            time.at(first, Event::Joiner(joiner, JoinerEvent::FirstByte(id, raw.payload.len())));
        }
        if from == End::Joiner(0) {
            count(&mut self.traffic[1], &raw);
        }
        if to == End::Joiner(0) && self.downlink.is_some() {
            time.at(first, Event::Links(LinkEvent::Enter(id, raw, last)));
        } else {
            time.at(last, Event::Arrive(id, to, raw));
        }
    }

    /// Has the peer on a link begin the largest message that is read, and send nothing after that.
    pub(crate) fn leave_unfinished(&mut self, id: PeerId, time: &mut Timeline) {
        let Some(link) = self.open.get_mut(&id).filter(|it| it.sent_by[1] <= time.now()) else {
            return;
        };
        let first_byte = JoinerEvent::FirstByte(id, link.read_limits[0]);
        time.after(link.round_trip / 2, Event::Joiner(link.joiner, first_byte));
        link.sent_by[1] = time.now() + LONGEST_SILENCE;
        time.after(LONGEST_SILENCE, Event::Links(LinkEvent::Close(id)));
    }

    /// Does what the peer on a link has planned.
    pub(crate) fn perform(&mut self, id: PeerId, acts: Vec<Act>, time: &mut Timeline) {
        let Some(from) = self.open.get(&id).map(|link| link.other) else { return };
        for act in acts {
            match act {
                Act::Send(raw) => self.send(id, from, raw, time),
                Act::HangUp | Act::BreakOff(_) | Act::BadFrame(_) => {
                    let (_, last) = self.carry(id, from, 0, time).unwrap_or_default();
                    time.at(last, Event::Links(LinkEvent::Close(id)));
                }
            }
        }
    }

    pub(crate) fn handle(&mut self, event: LinkEvent, time: &mut Timeline) {
        match event {
            LinkEvent::Enter(id, raw, arrival) => {
                if let Some(downlink) = &mut self.downlink
                    && self.open.contains_key(&id)
                {
                    downlink.push(id, raw.payload.len(), (raw, arrival), time.now());
                    self.drain(time);
                }
            }
            LinkEvent::Drain => self.drain(time),
            LinkEvent::Perform(id, acts) => self.perform(id, acts, time),
            LinkEvent::Close(id) => self.close(id, time),
        }
    }

    /// Puts `bytes` on a link, and says when the first and the last of them arrive.
    fn carry(
        &mut self,
        id: PeerId,
        from: End,
        bytes: usize,
        time: &Timeline,
    ) -> Option<(Duration, Duration)> {
        let link = self.open.get_mut(&id)?;
        let (rate, sent_by) = match &mut self.uplink {
            Some((rate, sent_by)) if from == End::Joiner(0) => (*rate, sent_by),
            _ => (link.bytes_per_second, &mut link.sent_by[usize::from(link.other == from)]),
        };
        let slow = self.slow_times.iter().find(|(times, _)| times.contains(&time.now()));
        let rate = slow.map_or(rate, |(_, factor)| rate.div_ceil(*factor));
        let sending = (Duration::from_secs(bytes as u64) / rate).min(LONGEST_SENDING);
        *sent_by = (*sent_by).max(time.now()) + sending;
        let last = *sent_by + link.round_trip / 2;
        Some((last - sending, last))
    }

    /// Delivers what is through the downlink, and plans to look again.
    fn drain(&mut self, time: &mut Timeline) {
        let Some(downlink) = &mut self.downlink else { return };
        while let Some((id, (raw, arrival))) = downlink.pop(time.now()) {
            count(&mut self.traffic[0], &raw);
            time.at(arrival, Event::Arrive(id, End::Joiner(0), raw));
        }
        if let Some(at) = downlink.alarm(time.now()) {
            time.at(at, Event::Links(LinkEvent::Drain));
        }
    }
}

fn count(traffic: &mut BTreeMap<(Protocol, u8), u64>, raw: &Raw) {
    *traffic.entry((raw.protocol, raw.code)).or_default() += raw.payload.len() as u64;
}
