//! One node's side of all its sessions: the handshake, and matching responses to requests.
//!
//! A node that cannot open a packet answers with a challenge, and the sender repeats its request in a
//! handshake. A session is with one id at one address, and the handshake proves both.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use enr::NodeId;
use secp256k1::{PublicKey, SecretKey};

use super::cache::Cache;
use super::keys::{self, Keys, id_of};
use super::message::{Message, Request, RequestId, Response};
use super::packet::{Header, Kind};
use crate::Enr;
use crate::identity::{key_of_record, random_key};

/// How long a request, and a handshake, may take. In a crowd the bootnodes have the fullest uplinks
/// of all, with round trips of over a second, and they are all that a joiner has.
pub const REQUEST_TIMEOUT: Duration = Duration::from_secs(3);

/// About 5 MB. At the pace at which a flood is read, a challenge still lasts for over a second.
pub(super) const MAX_CHALLENGES: usize = 28_000;

/// Packets that were sent together get the same challenge, or each would spoil the handshake that the
/// last one began. A later packet is a new try, and needs a challenge that names it.
const SAME_CHALLENGE_TIME: Duration = Duration::from_secs(1);

/// About 1.5 MB. A session that is pushed out costs its node one more handshake.
pub(super) const MAX_SESSIONS: usize = 7_000;

/// A session ends this long after our last request in it, which is longer than the pause between
/// pings. So a node that we have forgotten, and that still talks to us, soon shows its record again.
pub(super) const SESSION_LIFETIME: Duration = Duration::from_secs(300);

/// Our own requests in flight. It is several times what discovery sends at once.
const MAX_CALLS: usize = 256;

/// The other side of a session.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Remote {
    /// Its id.
    pub id: NodeId,
    /// Where its packets come from.
    pub addr: SocketAddr,
}

/// All that is needed to send a request.
#[derive(Clone, Copy, Debug)]
pub struct Recipient {
    /// The key that the node must have.
    pub key: PublicKey,
    /// Its UDP address.
    pub addr: SocketAddr,
    /// That of the record which we have of it, or zero.
    pub sequence: u64,
}

/// Where the response to a request goes.
#[derive(Clone, Debug)]
pub struct Asker {
    /// Who has asked, as its handshake has proved.
    pub remote: Remote,
    id: RequestId,
}

/// What has happened. `T` is what the owner remembers about each of its requests.
#[derive(Debug)]
pub enum Event<T> {
    /// The node of this record has proved its key, from this address.
    Handshake(Enr, SocketAddr),
    /// It wants a [response](Protocol::respond).
    Request(Asker, Request),
    /// The node that was asked has answered, with a response of the right type.
    Response(T, Response),
    /// It has not.
    Timeout(T),
}

struct Challenge {
    iv: [u8; 16],
    nonce: [u8; 12],
    salt: [u8; 16],
    since: Duration,
}

impl Challenge {
    /// It always asks for the record, so that a handshake rests on nothing that we remember.
    fn header(&self) -> Header {
        let kind = Kind::Challenge { salt: self.salt, sequence: 0 };
        Header { iv: self.iv, nonce: self.nonce, kind }
    }
}

struct Session {
    keys: Keys,
    /// When the handshakes of two nodes cross, each goes on with the keys of the other's.
    earlier_keys: Option<Keys>,
    /// That of the newest record that we have of the node.
    sequence: u64,
}

impl Session {
    /// The keys that open a packet are those that we answer with.
    fn open(&mut self, header: &Header, sealed: &[u8]) -> Option<Vec<u8>> {
        if let Some(message) = self.keys.open(header, sealed) {
            return Some(message);
        }
        let earlier = self.earlier_keys.as_mut()?;
        let message = earlier.open(header, sealed)?;
        std::mem::swap(earlier, &mut self.keys);
        Some(message)
    }
}

/// A request of ours that has not ended.
struct Call<T> {
    remote: Remote,
    target: Recipient,
    id: RequestId,
    request: Request,
    /// That of its last packet. There is none while it waits for another call's handshake.
    nonce: Option<[u8; 12]>,
    /// It answers one challenge at most.
    was_challenged: bool,
    since: Duration,
    deadline: Duration,
    purpose: T,
}

/// Packets and requests go in. After each, the owner takes out all packets and events.
pub struct Protocol<T> {
    key: SecretKey,
    record: Enr,
    challenges: Cache<Challenge>,
    sessions: Cache<Session>,
    calls: Vec<Call<T>>,
    packets: VecDeque<(SocketAddr, Vec<u8>)>,
    events: VecDeque<Event<T>>,
}

impl<T> Protocol<T> {
    /// The node that has `key`, and has signed `record` with it.
    pub fn new(key: SecretKey, record: Enr) -> Self {
        Self {
            key,
            record,
            challenges: Cache::new(MAX_CHALLENGES, REQUEST_TIMEOUT),
            sessions: Cache::new(MAX_SESSIONS, SESSION_LIFETIME),
            calls: Vec::new(),
            packets: VecDeque::new(),
            events: VecDeque::new(),
        }
    }

    /// Replaces the record that our handshakes carry.
    pub fn set_record(&mut self, record: Enr) {
        self.record = record;
    }

    /// Drops all sessions and requests, without an event.
    pub fn restart(&mut self) {
        self.sessions.clear();
        self.calls.clear();
    }

    /// The next packet to send.
    pub fn poll_packet(&mut self) -> Option<(SocketAddr, Vec<u8>)> {
        self.packets.pop_front()
    }

    /// The next thing that has happened.
    pub fn poll_event(&mut self) -> Option<Event<T>> {
        self.events.pop_front()
    }

    /// How many of our requests have not ended.
    pub fn requests(&self) -> usize {
        self.calls.len()
    }

    /// How many challenges and sessions take up memory.
    pub fn entries(&self) -> usize {
        self.challenges.len() + self.sessions.len()
    }

    /// When the next request times out.
    pub fn next_deadline(&self) -> Option<Duration> {
        self.calls.iter().map(|call| call.deadline).min()
    }

    /// Ends all that has had its time.
    pub fn expire(&mut self, now: Duration) {
        self.challenges.expire(now);
        self.sessions.expire(now);
        let ended = self.calls.extract_if(.., |call| call.deadline <= now);
        self.events.extend(ended.map(|call| Event::Timeout(call.purpose)));
    }

    /// Sends a request, which ends in one event within twice [`REQUEST_TIMEOUT`]. It is dropped without
    /// one if it is to ourselves, or too many are in flight.
    pub fn request(&mut self, now: Duration, target: Recipient, request: Request, purpose: T) {
        let remote = Remote { id: id_of(&target.key), addr: target.addr };
        if remote.id == self.record.node_id() || self.calls.len() >= MAX_CALLS {
            return;
        }
        let mut must_wait = false;
        if let Some(mut session) = self.sessions.remove(now, &remote) {
            session.sequence = session.sequence.max(target.sequence);
            self.sessions.insert(now, remote, session);
        } else {
            must_wait = self.calls.iter().any(|call| call.remote == remote && call.nonce.is_some());
        }
        self.calls.push(Call {
            remote,
            target,
            id: rand::random::<[u8; 8]>().to_vec().into(),
            request,
            nonce: None,
            was_challenged: false,
            since: now,
            deadline: now + REQUEST_TIMEOUT,
            purpose,
        });
        if !must_wait {
            self.send_call(now, self.calls.len() - 1);
        }
    }

    /// Answers a request, unless its session has ended.
    pub fn respond(&mut self, now: Duration, Asker { remote, id }: Asker, response: Response) {
        if let Some(session) = self.sessions.get(now, &remote) {
            let header = Header::new(Kind::Message { sender: self.record.node_id() });
            let message = Message::Response(id, response).encode();
            self.packets
                .push_back((remote.addr, session.keys.packet(&remote.id, &header, &message)));
        }
    }

    /// Takes in a packet, and says whether it was an answer to one of our requests.
    pub fn receive(&mut self, now: Duration, addr: SocketAddr, packet: &[u8]) -> bool {
        let Some((header, sealed)) = Header::decode(&self.record.node_id(), packet) else {
            return false;
        };
        match header.kind {
            Kind::Message { sender } => {
                self.on_ordinary(now, Remote { id: sender, addr }, &header, sealed)
            }
            Kind::Challenge { sequence, .. } => self.on_challenge(now, addr, &header, sequence),
            Kind::Handshake { sender, .. } => {
                self.on_handshake(now, Remote { id: sender, addr }, &header, sealed);
                false
            }
        }
    }

    fn on_ordinary(
        &mut self,
        now: Duration,
        remote: Remote,
        header: &Header,
        sealed: &[u8],
    ) -> bool {
        if let Some(session) = self.sessions.get(now, &remote)
            && let Some(opened) = session.open(header, sealed)
        {
            match Message::decode(&opened) {
                // It has a newer record, and will send that in the handshake. A request for the record
                // would do too, but then strangers would decide how many requests we have.
                Some(Message::Request(_, Request::Ping(newest))) if newest > session.sequence => {}
                Some(message) => return self.on_message(remote, message),
                None => return false,
            }
        }
        self.challenge(now, remote, header.nonce);
        false
    }

    fn on_message(&mut self, remote: Remote, message: Message) -> bool {
        match message {
            Message::Request(id, request) => {
                self.events.push_back(Event::Request(Asker { remote, id }, request));
                false
            }
            Message::Response(id, response) => {
                let is_answered = |call: &Call<T>| {
                    call.id == id && call.remote == remote && response.answers(&call.request)
                };
                let Some(index) = self.calls.iter().position(is_answered) else { return false };
                self.events.push_back(Event::Response(self.calls.remove(index).purpose, response));
                true
            }
        }
    }

    fn challenge(&mut self, now: Duration, remote: Remote, nonce: [u8; 12]) {
        let header = match self.challenges.get(now, &remote) {
            Some(open) if now < open.since + SAME_CHALLENGE_TIME => open.header(),
            _ => {
                let new = Challenge { iv: rand::random(), nonce, salt: rand::random(), since: now };
                let header = new.header();
                self.challenges.insert(now, remote, new);
                header
            }
        };
        self.packets.push_back((remote.addr, header.packet(&remote.id, &[])));
    }

    /// `known` is the sequence number of the record that the challenger has of us.
    fn on_challenge(
        &mut self,
        now: Duration,
        addr: SocketAddr,
        challenge: &Header,
        known: u64,
    ) -> bool {
        let is_meant = |call: &Call<T>| {
            call.nonce == Some(challenge.nonce) && call.remote.addr == addr && !call.was_challenged
        };
        let Some(index) = self.calls.iter().position(is_meant) else { return false };
        let call = &mut self.calls[index];
        let remote = call.remote;
        let target = call.target;
        let record =
            if known < self.record.seq() { alloy_rlp::encode(&self.record) } else { Vec::new() };
        let local = (self.record.node_id(), &self.key);
        let (keys, kind) = keys::handshake(challenge, &target.key, local, &random_key(), record);

        let message = Message::Request(call.id.clone(), call.request.clone()).encode();
        self.packets.push_back((addr, keys.packet(&remote.id, &Header::new(kind), &message)));
        call.was_challenged = true;
        self.open_session(now, remote, keys, target.sequence, Some(index));
        true
    }

    /// A handshake that fails changes nothing, since anyone may have forged it.
    fn on_handshake(&mut self, now: Duration, remote: Remote, header: &Header, sealed: &[u8]) {
        let Some((keys, record, opened)) = self.verify(now, remote, header, sealed) else { return };
        self.challenges.remove(now, &remote);
        self.open_session(now, remote, keys, record.seq(), None);
        self.events.push_back(Event::Handshake(record, remote.addr));
        if let Some(message) = Message::decode(&opened) {
            self.on_message(remote, message);
        }
    }

    /// The keys, the record and the message of a valid handshake. The signatures come last, so that
    /// only a sender who has seen the challenge can make us check them.
    fn verify(
        &mut self,
        now: Duration,
        remote: Remote,
        header: &Header,
        sealed: &[u8],
    ) -> Option<(Keys, Enr, Vec<u8>)> {
        let Kind::Handshake { signature, ephemeral, record, .. } = &header.kind else {
            return None;
        };
        let challenge = self.challenges.get(now, &remote)?.header();
        let local = self.record.node_id();
        let point = PublicKey::from_slice(ephemeral).ok()?;
        let keys = Keys::of_challenger(&challenge, (&local, &self.key), (&remote.id, &point));
        let opened = keys.open(header, sealed)?;

        let record: Enr = alloy_rlp::decode_exact(record).ok()?;
        let key = key_of_record(&record)?;
        // Anyone can sign the challenge with some key. It must be the key that the id is the hash of.
        let is_proved = id_of(&key) == remote.id
            && keys::is_signed(&challenge, &local, ephemeral, signature, &key);
        is_proved.then_some((keys, record, opened))
    }

    /// Our requests to `remote` have waited for these keys, or went under keys that it does not have.
    /// So they are sent again, but for the call that went with the handshake.
    fn open_session(
        &mut self,
        now: Duration,
        remote: Remote,
        keys: Keys,
        sequence: u64,
        in_handshake: Option<usize>,
    ) {
        let mut session = Session { keys, earlier_keys: None, sequence };
        if let Some(earlier) = self.sessions.remove(now, &remote) {
            session.earlier_keys = Some(earlier.keys);
            session.sequence = sequence.max(earlier.sequence);
        }
        self.sessions.insert(now, remote, session);
        for index in 0..self.calls.len() {
            let call = &mut self.calls[index];
            if call.remote == remote {
                call.deadline = (now + REQUEST_TIMEOUT).min(call.since + 2 * REQUEST_TIMEOUT);
                if in_handshake != Some(index) {
                    self.send_call(now, index);
                }
            }
        }
    }

    /// Without a session the packet holds noise, which the node can only answer with a challenge.
    fn send_call(&mut self, now: Duration, index: usize) {
        let call = &mut self.calls[index];
        let header = Header::new(Kind::Message { sender: self.record.node_id() });
        let packet = match self.sessions.get(now, &call.remote) {
            Some(session) => {
                let message = Message::Request(call.id.clone(), call.request.clone()).encode();
                session.keys.packet(&call.remote.id, &header, &message)
            }
            None => header.packet(&call.remote.id, &rand::random::<[u8; 20]>()),
        };
        call.nonce = Some(header.nonce);
        self.packets.push_back((call.remote.addr, packet));
    }
}
