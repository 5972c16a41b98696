//! The `sybil` behaviour: many identities in one process, which take every place that they can.
//!
//! Each identity listens, makes itself known to every node by discovery, and dials every node on
//! which it has no place once a second. It never lies and never refuses: it answers so slowly that
//! it is no use, and so promptly that it does not look dead. All share one copy of the state.

mod discovery;
mod identity;
mod noise;

use std::collections::HashSet;
use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use larkspur_net::{Contact, Enr, NodeId};
use larkspur_sync::REPLY_TIMEOUT;
use larkspur_wire::{Gossip, Raw, Request};
use tokio::net::TcpListener;
use tokio::sync::{Mutex, mpsc, watch};
use tokio::time::{Instant, MissedTickBehavior, interval, interval_at, sleep, sleep_until};

pub(crate) use self::identity::Identity;
use super::connection::{Connection, Introduction, contact};
use super::follower::Follower;
use super::records::Records;
use super::{SOURCES, TICK};
use crate::actor::Error;
use crate::scenario::Behaviour;
use larkspur_adversary::lies::{Act, Asked, Hints, Liar, Misbehaviour, SYBIL_BURST, Victim};

/// How often each identity dials each node on which it has no place.
const DIAL_INTERVAL: Duration = Duration::from_secs(1);

/// More requests than a node sends one peer at once. Any beyond these are dropped.
const MAX_WAITING: usize = 64;

/// Who the identities are, and whom they know.
pub(super) struct Group {
    pub(super) identities: Vec<Identity>,
    /// The records of all real nodes, the honest peers first.
    pub(super) victims: Vec<Enr>,
    /// The records of all bad peers.
    pub(super) allies: Vec<Enr>,
    pub(super) network: u64,
    pub(super) seed: u64,
    pub(super) is_noisy: bool,
}

/// What all identities share.
struct SybilShared {
    server: Mutex<Server>,
    /// What every peer is told when it connects, and again whenever this changes.
    announcement: watch::Sender<Vec<Raw>>,
    /// Whether it has stopped being honest.
    turned: watch::Sender<bool>,
    /// Whether it then also sends [`noise`].
    is_noisy: bool,
    /// Takes the error that ends the whole swarm.
    failure: mpsc::Sender<Error>,
}

struct Server {
    follower: Follower,
    liar: Liar,
    records: Records,
}

/// One identity.
struct Sybil {
    swarm: Arc<SybilShared>,
    identity: Identity,
    introduction: Introduction,
    /// The nodes on which it has a place, whichever side dialled.
    places: parking_lot::Mutex<HashSet<NodeId>>,
}

/// Plays the whole group until its store or its files fail.
pub(super) fn run(group: Group, follower: Follower, records: Records) -> Result<(), Error> {
    let liar = Liar::new(Behaviour::Honest, group.seed, 0);
    let (failure, mut failures) = mpsc::channel(1);
    let swarm = Arc::new(SybilShared {
        server: Mutex::new(Server { follower, liar, records }),
        announcement: watch::Sender::default(),
        turned: watch::Sender::new(false),
        is_noisy: group.is_noisy,
        failure,
    });
    super::runtime()?.block_on(async {
        swarm.announce(&mut *swarm.server.lock().await);
        discovery::start(&group, &swarm.turned).await?;
        for (index, identity) in group.identities.iter().enumerate() {
            Sybil::start(&swarm, *identity, index, &group).await?;
        }
        let mut ticks = interval(TICK);
        loop {
            tokio::select! {
                _ = ticks.tick() => swarm.tick().await?,
                Some(error) = failures.recv() => return Err(error),
            }
        }
    })
}

impl SybilShared {
    async fn tick(&self) -> io::Result<()> {
        let Server { follower, liar, records } = &mut *self.server.lock().await;
        if follower.turn_if_due(liar, records) {
            self.turned.send_replace(true);
        }
        records.exchange(liar.tally())
    }

    fn announce(&self, server: &mut Server) {
        let gossip = server.liar.announce(server.follower.replica());
        self.announcement.send_replace(gossip.iter().map(Gossip::encode).collect());
    }

    async fn count(&self, misbehaviour: Misbehaviour) {
        self.server.lock().await.liar.count(misbehaviour);
    }

    /// Follows the chain, if `raw` tells of new headers.
    async fn hear(&self, raw: &Raw) {
        let Ok(Gossip::Headers(mut headers)) = Gossip::decode(raw) else { return };
        headers.sort_by_key(|signed| signed.header.number);
        let server = &mut *self.server.lock().await;
        for signed in headers {
            match server.follower.follow(signed, &mut server.liar) {
                Ok(true) => self.announce(server),
                Ok(false) => {}
                Err(error) => drop(self.failure.try_send(error)),
            }
        }
    }

    /// Serves a connection until it ends.
    async fn serve(&self, connection: &Connection) -> io::Result<Infallible> {
        let (requests, waiting) = mpsc::channel(MAX_WAITING);
        let listen = async {
            let mut hints = Hints::default();
            loop {
                let raw = connection.receive().await?;
                if let Ok(gossip) = Gossip::decode(&raw)
                    && let Some(hint) = hints.answer(Behaviour::Sybil, &gossip)
                {
                    connection.send(&[hint.encode()]).await?;
                }
                match Request::decode(&raw) {
                    Ok((id, encoding, request)) => {
                        drop(requests.try_send(Asked { id, encoding, request }));
                    }
                    Err(_) => self.hear(&raw).await,
                }
            }
        };
        let mut announcement = self.announcement.subscribe();
        let announce = async {
            connection.send(&[Gossip::NO_CHUNKS.encode()]).await?;
            loop {
                let messages = announcement.borrow_and_update().clone();
                connection.send(&messages).await?;
                announcement.changed().await.map_err(io::Error::other)?;
            }
        };
        let make_noise = async {
            let _ = self.turned.subscribe().wait_for(|turned| *turned).await;
            self.count("connections filled with noise").await;
            noise::send(connection).await
        };
        tokio::select! {
            ended = make_noise, if self.is_noisy => ended,
            ended = listen => ended,
            ended = announce => ended,
            ended = self.answer(connection, waiting) => ended,
        }
    }

    /// Answers requests one after another, each when the time that it takes has been saved up.
    async fn answer(
        &self,
        connection: &Connection,
        mut waiting: mpsc::Receiver<Asked>,
    ) -> io::Result<Infallible> {
        let victim = Victim { nearly_done: false, answered: 0, patience: REPLY_TIMEOUT };
        let mut paid_until = Instant::now() - SYBIL_BURST;
        loop {
            let asked = waiting.recv().await.ok_or(io::ErrorKind::BrokenPipe)?;
            let plan = {
                let Server { follower, liar, .. } = &mut *self.server.lock().await;
                liar.answer(&asked, victim, follower.replica())
            };
            paid_until = paid_until.max(Instant::now() - SYBIL_BURST) + plan.after;
            sleep_until(paid_until).await;
            for act in plan.acts {
                let server = self.server.lock().await;
                server.records.served(connection.remote(), &asked.request, &act)?;
                drop(server);
                if let Act::Send(raw) = act {
                    connection.send(&[raw]).await?;
                }
            }
        }
    }
}

impl Sybil {
    /// Starts to listen and to dial. `index` is the identity's place in the group.
    async fn start(
        swarm: &Arc<SybilShared>,
        identity: Identity,
        index: usize,
        group: &Group,
    ) -> io::Result<()> {
        let introduction = Introduction { key: identity.key, lark: Some(group.network) };
        let sybil = Self { swarm: swarm.clone(), identity, introduction, places: <_>::default() };
        let sybil = Arc::new(sybil);
        tokio::spawn(sybil.clone().accept(TcpListener::bind(identity.listen).await?));
        for (number, victim) in group.victims.iter().filter_map(contact).enumerate() {
            // While the group is honest, it needs only a few sources of headers.
            let is_source = index == 0 && number < SOURCES;
            tokio::spawn(sybil.clone().keep_dialling(victim, is_source));
        }
        Ok(())
    }

    async fn accept(self: Arc<Self>, listener: TcpListener) {
        loop {
            let Ok((stream, _)) = listener.accept().await else {
                // Descriptors have run out, and trying again at once would only spin.
                sleep(TICK).await;
                continue;
            };
            let sybil = self.clone();
            tokio::spawn(async move {
                let connection = Connection::accept(sybil.introduction, stream).await?;
                sybil.hold(&connection, "places by being dialled").await
            });
        }
    }

    async fn keep_dialling(self: Arc<Self>, victim: Contact, is_source: bool) {
        let _ = self.swarm.turned.subscribe().wait_for(|turned| *turned || is_source).await;
        // The identities' dials are spread over the second, so that a free place is taken at once.
        let first = Instant::now() + DIAL_INTERVAL.mul_f64(rand::random());
        let mut ticks = interval_at(first, DIAL_INTERVAL);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
        loop {
            ticks.tick().await;
            if self.places.lock().contains(&victim.id()) {
                continue;
            }
            self.swarm.count("dials").await;
            let source = self.identity.listen.ip();
            if let Ok(connection) = Connection::dial(self.introduction, source, victim).await {
                let Err(_dropped) = self.hold(&connection, "places by dialling").await;
            }
        }
    }

    /// Keeps the place that a connection has got, for as long as the node allows.
    async fn hold(
        &self,
        connection: &Connection,
        misbehaviour: Misbehaviour,
    ) -> io::Result<Infallible> {
        // A node sends its Status unless it has refused the connection.
        connection.receive().await?;
        self.swarm.count(misbehaviour).await;
        self.places.lock().insert(connection.remote());
        let ended = self.swarm.serve(connection).await;
        self.places.lock().remove(&connection.remote());
        ended
    }
}
