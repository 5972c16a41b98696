//! What we remember of one node: how good a peer it has been, and when it may be dialled again.

use std::time::Duration;

use larkspur_wire::{Allowance, Host, PeerId, Reputation};

use super::FEW_ROUND_TRIPS;
use super::pools::Pool;
use crate::backoff::Backoff;
use crate::identity::Contact;

/// A useful node that has not answered this many dials, two minutes' worth, is a stranger again.
const USEFUL_FAILURES: u32 = 60;

/// A server that restarts is back in use within two seconds.
const USEFUL_BACKOFF: Backoff =
    Backoff { first: Duration::from_millis(250), last: Duration::from_secs(2) };

/// A useful peer that was lost may take its slot back for this long. It is time enough for a restart.
const RETURN_TIME: Duration = Duration::from_secs(120);

/// It may do so only this often, or it could keep its slot by being away whenever a swap is due.
const RETURN_INTERVAL: Duration = Duration::from_secs(300);

/// A node that has failed is gone when for this long we have had neither a connection to it nor its record.
/// Discovery asks each of its nodes several times meanwhile.
const GONE_TIME: Duration = Duration::from_secs(3600);

/// With no useful peer we have nothing to lose, so no back-off is longer than this.
const STARVING_BACKOFF: Duration = Duration::from_secs(4);

/// What a signed discovery record says of a node.
#[derive(Clone, Debug)]
pub struct Discovered {
    /// The record itself, as text.
    pub record: String,
    /// Where the node can be dialled.
    pub contact: Contact,
    /// A later record has a higher number.
    pub sequence: u64,
    /// Whether the node says that it holds the state.
    pub holds_state: bool,
    /// The host that passed the record on, unless it came from its own node or from the operator.
    pub relay: Option<Host>,
}

/// A node's current connection.
#[derive(Clone, Copy, Debug)]
pub(super) struct Connection {
    pub(super) peer: PeerId,
    pub(super) host: Host,
    pub(super) inbound: bool,
    pub(super) pool: Pool,
    pub(super) since: Duration,
    /// When our dial for it began.
    pub(super) dialled_at: Option<Duration>,
    pub(super) reputation: Reputation,
    /// The verified bytes that it has delivered.
    pub(super) delivered_bytes: u64,
    /// When that last grew.
    pub(super) delivered_at: Option<Duration>,
    /// For what it sends unasked.
    pub(super) allowance: Allowance,
    /// When it last sent us a request.
    pub(super) asked_at: Option<Duration>,
    /// Whether it waited its [turn](super::callers) for its slot.
    pub(super) has_waited: bool,
}

impl Connection {
    pub(super) fn new(
        peer: PeerId,
        host: Host,
        inbound: bool,
        pool: Pool,
        since: Duration,
    ) -> Self {
        let reputation = Reputation::Unknown;
        let (delivered_bytes, delivered_at, allowance, asked_at) = Default::default();
        Self {
            peer,
            host,
            inbound,
            pool,
            since,
            dialled_at: None,
            reputation,
            delivered_bytes,
            delivered_at,
            allowance,
            asked_at,
            has_waited: false,
        }
    }

    /// Its verified bytes a second, over all the time that it has been connected. No timing of its
    /// replies can raise this.
    pub(super) fn rate(&self, now: Duration) -> u64 {
        self.delivered_bytes / now.saturating_sub(self.since).as_secs().max(1)
    }
}

#[derive(Debug, Default)]
pub(super) struct Node {
    connection: Option<Connection>,
    /// A dial may still be under way when the node has connected to us.
    dialling_since: Option<Duration>,
    /// Whether it was known to hold state when our last dial began.
    was_dialled_as_server: bool,
    /// Its last connection, which may have ended.
    last_peer: Option<PeerId>,
    /// Where its last connection came from or went to.
    proven_host: Option<Host>,
    /// Unknown for a node that has only ever dialled us.
    contact: Option<Contact>,
    /// Where the operator's name for it leads now, if it is a bootnode.
    located: Option<Contact>,
    /// The record that `contact` and `holds_state` come from, and its sequence number.
    record: Option<String>,
    sequence: u64,
    holds_state: bool,
    /// Whether any of its records has said so. That of a server which has restarted does not, for a while.
    was_server: bool,
    /// The host whose word is all that we have for it. Anyone can make up records in any subnet.
    relay: Option<Host>,
    is_static: bool,
    is_bootnode: bool,
    /// Treated as static for one dial and the connection that comes of it.
    is_invited: bool,
    /// The last report on any of its connections.
    reputation: Reputation,
    /// The last connection on which it lied, and the host that was made to wait for that, if one was.
    last_lie: Option<(PeerId, Option<Host>)>,
    /// How many tries in a row have come to nothing: failed dials, and connections that disappointed.
    failures: u32,
    known_since: Duration,
    /// When it last had its turn: our dial failed, or got it a slot.
    tried_at: Option<Duration>,
    /// When it was first discovered, or last tried.
    idle_since: Duration,
    /// When we last had a connection to it, or its record.
    heard_at: Duration,
    /// When its last connection that was no failure ended.
    left_at: Option<Duration>,
    /// The last connection to it that was lost while it was useful.
    loss: Option<Loss>,
}

#[derive(Clone, Copy, Debug)]
struct Loss {
    peer: PeerId,
    at: Duration,
    /// How many useful peers we had with it.
    useful_peers: usize,
}

impl Node {
    pub(super) fn new(now: Duration) -> Self {
        Self { known_since: now, idle_since: now, heard_at: now, ..Self::default() }
    }

    /// A node of which nothing else is known.
    pub(super) fn stranger(holds_state: bool) -> Self {
        Self { holds_state, ..Self::default() }
    }

    pub(super) fn is_static(&self) -> bool {
        self.is_static || self.is_invited
    }

    pub(super) fn known_since(&self) -> Duration {
        self.known_since
    }

    pub(super) fn tried_at(&self) -> Option<Duration> {
        self.tried_at
    }

    /// Makes it a static peer, which is dialled at `contact` whatever its records say.
    pub(super) fn set_static(&mut self, contact: Contact) {
        self.contact = Some(contact);
        self.is_static = true;
        self.move_to(Pool::Static);
    }

    /// Forgets where it is, too.
    pub(super) fn unset_static(&mut self) {
        self.is_static = false;
        self.contact = None;
        self.record = None;
    }

    pub(super) fn set_bootnode(&mut self) {
        self.is_bootnode = true;
    }

    pub(super) fn is_bootnode(&self) -> bool {
        self.is_bootnode
    }

    /// Notes where its name leads.
    pub(super) fn set_located(&mut self, contact: Contact) {
        self.located = Some(contact);
    }

    /// Where to dial it next. A bootnode's record and its name may each be out of date, so they take turns.
    pub(super) fn contact(&self) -> Option<Contact> {
        let has_no_record = self.sequence == 0;
        self.located.filter(|_| has_no_record || self.failures % 2 == 1).or(self.contact)
    }

    /// The host that it is connected from, or else the one at which it is dialled next.
    pub(super) fn host(&self) -> Option<Host> {
        let connected = self.connection().map(|connection| connection.host);
        connected.or_else(|| Some(Host::of(self.contact()?.addr.ip())))
    }

    /// The host that answers for its reputation. A record will not do, since it can name any.
    pub(super) fn proven_host(&self) -> Option<Host> {
        self.proven_host
    }

    pub(super) fn relay(&self) -> Option<Host> {
        self.relay
    }

    /// The host that it counts for wherever nodes that we might dial are shared out.
    pub(super) fn sponsor(&self) -> Option<Host> {
        self.relay.or(self.host())
    }

    /// Its record, if it has been at the address there. A peer can sign one that names anybody's.
    pub(super) fn proven_record(&self) -> Option<&str> {
        let named = Host::of(self.contact?.addr.ip());
        let is_proven = self.relay.is_none() || self.proven_host == Some(named);
        self.record.as_deref().filter(|_| is_proven)
    }

    pub(super) fn idle_since(&self) -> Duration {
        self.idle_since
    }

    pub(super) fn is_idle(&self) -> bool {
        self.connection.is_none() && self.dialling_since.is_none()
    }

    pub(super) fn dialling_since(&self) -> Option<Duration> {
        self.dialling_since
    }

    pub(super) fn is_dialled_as_joiner(&self) -> bool {
        self.dialling_since.is_some() && !self.was_dialled_as_server
    }

    pub(super) fn connection(&self) -> Option<Connection> {
        self.connection
    }

    pub(super) fn connection_mut(&mut self) -> Option<&mut Connection> {
        self.connection.as_mut()
    }

    /// Whether its record says that it holds state, or it has served us as a server. A fellow serves without that.
    pub(super) fn holds_state(&self) -> bool {
        self.holds_state || (self.has_served() && self.was_server) || self.is_static()
    }

    /// Whether it was useful when it was last connected.
    pub(super) fn has_served(&self) -> bool {
        self.reputation == Reputation::Useful
    }

    /// How many useful peers we had until it was lost, if it may still come back as one of them.
    pub(super) fn useful_peers_when_lost(&self, now: Duration) -> Option<usize> {
        let Loss { peer, at, useful_peers } = self.loss?;
        (now < at + RETURN_TIME && self.last_peer == Some(peer)).then_some(useful_peers)
    }

    /// Whether it may be forgotten. Nobody may be left to tell us again of a node that the operator named.
    pub(super) fn is_spare(&self) -> bool {
        self.is_idle() && !self.is_bootnode && !self.is_static()
    }

    pub(super) fn is_gone(&self, now: Duration) -> bool {
        self.is_spare() && self.failures > 0 && now >= self.heard_at + GONE_TIME
    }

    pub(super) fn failures(&self) -> u32 {
        self.failures
    }

    /// Whether it was found useless, or caught lying, when it was last connected.
    pub(super) fn has_disappointed(&self) -> bool {
        matches!(self.reputation, Reputation::Useless | Reputation::Liar)
    }

    pub(super) fn is_liar(&self) -> bool {
        self.reputation == Reputation::Liar
    }

    /// When its back-off ends. Every back-off does: no node is banned for good.
    pub(super) fn due(&self, starving: bool) -> Duration {
        let is_wanted =
            (self.has_served() && self.holds_state()) || (self.is_static && !self.is_liar());
        let wait = if is_wanted { USEFUL_BACKOFF } else { Backoff::USUAL }.after(self.failures);
        self.idle_since + if starving { wait.min(STARVING_BACKOFF) } else { wait }
    }

    /// How long it has waited for a dial, as a share of how long it has been away. So a peer that is restarting is
    /// tried far more often than a node that is long gone, and yet no number of the first starves the second.
    pub(super) fn urgency(&self, now: Duration) -> f64 {
        let away = self.left_at.map_or(RETURN_TIME, |at| now.saturating_sub(at));
        now.saturating_sub(self.idle_since)
            .div_duration_f64(away.clamp(USEFUL_BACKOFF.first, RETURN_TIME))
    }

    /// Takes in a record, if it is newer than the one that we have.
    pub(super) fn on_discovered(&mut self, now: Duration, discovered: Discovered) {
        self.heard_at = now;
        let Discovered { record, contact, sequence, holds_state, relay } = discovered;
        // Once the node itself has vouched for an address, no relay answers for it.
        if self.contact != Some(contact) && (self.contact.is_none() || sequence > self.sequence) {
            self.relay = relay;
        } else if self.contact == Some(contact) && relay.is_none() {
            self.relay = None;
        }
        if self.is_static || (self.contact.is_some() && sequence <= self.sequence) {
            return;
        }
        // It has restarted, moved or finished its own sync, so what failed before may work now.
        self.failures = 0;
        if holds_state && !self.holds_state && self.reputation == Reputation::Useless {
            self.reputation = Reputation::Unknown;
        }
        self.contact = Some(contact);
        self.sequence = sequence;
        self.holds_state = holds_state;
        self.record = Some(record);
        self.was_server |= holds_state;
    }

    pub(super) fn invite(&mut self) {
        self.is_invited = true;
        self.move_to(Pool::Static);
    }

    pub(super) fn start_dial(&mut self, now: Duration) {
        assert!(self.is_idle());
        self.dialling_since = Some(now);
        self.was_dialled_as_server = self.holds_state();
    }

    /// Ends a dial that it has answered when we had no slot left. That costs it neither a back-off nor its turn.
    pub(super) fn cancel_dial(&mut self) {
        self.dialling_since = None;
    }

    /// Ends a dial. It has failed unless the node has connected meanwhile, or it was cancelled.
    pub(super) fn end_dial(&mut self, now: Duration) {
        if self.dialling_since.take().is_none() {
            return;
        }
        self.tried_at = Some(now);
        if self.connection.is_none() {
            self.fail(now);
        }
    }

    pub(super) fn connect(&mut self, connection: Connection) {
        self.connection = Some(connection);
        self.proven_host = Some(connection.host);
        self.last_peer = Some(connection.peer);
        if !connection.inbound {
            self.relay = None;
        }
    }

    /// Takes in the sync engine's report on its connection.
    pub(super) fn report(&mut self, reputation: Reputation) {
        let Some(connection) = self.connection_mut() else { return };
        connection.reputation = reputation;
        if reputation != Reputation::Unknown {
            self.reputation = reputation;
        }
    }

    /// Its connection is about to end, and not by our choice.
    pub(super) fn on_lost(&mut self, now: Duration, useful_peers: usize) {
        if let Some(connection) = self.connection
            && connection.reputation == Reputation::Useful
            && !connection.inbound
            && self.loss.is_none_or(|last| now >= last.at + RETURN_INTERVAL)
        {
            self.loss = Some(Loss { peer: connection.peer, at: now, useful_peers });
        }
    }

    /// Notes that it has lied on the connection `peer`, and which host was `banned` for that.
    pub(super) fn on_lie(&mut self, peer: PeerId, banned: Option<Host>) {
        self.reputation = Reputation::Liar;
        self.last_lie = Some((peer, banned));
    }

    pub(super) fn has_lied_as(&self, peer: PeerId) -> bool {
        self.last_lie.is_some_and(|(liar, _)| liar == peer)
    }

    /// Forgets its last lie and the back-off for it. Returns the host that was banned for that lie.
    pub(super) fn pardon(&mut self) -> Option<Host> {
        if self.is_liar() {
            self.reputation = Reputation::Unknown;
            self.failures = 0;
        }
        self.last_lie.take()?.1
    }

    /// Ends its connection, if it has one, and starts its back-off.
    pub(super) fn disconnect(&mut self, now: Duration) {
        let Some(connection) = self.connection.take() else { return };
        self.idle_since = now;
        self.heard_at = now;
        self.is_invited = false;
        // A node that accepts us and then disconnects must not be dialled in a loop.
        if self.has_disappointed() || now < connection.since + FEW_ROUND_TRIPS {
            self.fail(now);
        } else {
            self.failures = 0;
            self.left_at = Some(now);
        }
    }

    fn move_to(&mut self, pool: Pool) {
        if let Some(connection) = &mut self.connection {
            connection.pool = pool;
        }
    }

    fn fail(&mut self, now: Duration) {
        self.idle_since = now;
        self.is_invited = false;
        self.failures += 1;
        if self.reputation == Reputation::Useful && self.failures >= USEFUL_FAILURES {
            self.reputation = Reputation::Unknown;
        }
    }
}
