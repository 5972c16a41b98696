//! The `flood` behaviour: forged headers, and messages that unpack to the largest size.
//!
//! The two work together. Each header costs its victim a signature check, and while those are made
//! the large messages, which are twenty times cheaper to send than to hold, pile up behind them.
//! Every connection has a new identity, and so whatever budget a victim gives to one.

use std::io;
use std::iter::repeat_n;
use std::net::IpAddr;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::Duration;

use alloy_primitives::Bytes;
use larkspur_adversary::lies::{Liar, Misbehaviour, compressed_bomb};
use larkspur_chain::SignedHeader;
use larkspur_net::{Contact, random_key};
use larkspur_wire::{Gossip, MAX_MESSAGE_BYTES, Protocol, Raw};
use tokio::runtime::Runtime;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::connection::{Connection, Introduction};

/// Every node has one connection of each kind, which stays until it is dropped. Spread evenly, the
/// uplink would harm none of them much, so one node at a time is the *focus*, and gets these too. A
/// third of the bytes is enough headers to keep one thread busy.
const FOCUS: [(Kind, usize); 2] = [(Kind::ForgedHeaders, 8), (Kind::LargestMessages, 24)];
/// How long a node is the focus: more than the eight intervals of 2 s in which a root goes stale.
const FOCUS_TIME: Duration = Duration::from_secs(20);

/// The least time from one dial to the next that replaces it. A victim that is down, or refuses at
/// once over a link with no delay, would otherwise keep the attacker's cores spinning.
const REDIAL: Duration = Duration::from_millis(50);

/// How many headers go in one write. Each is a message, as a victim stops at a message's first lie.
const HEADERS_A_WRITE: usize = 200;

/// What a connection of the focus sends before it makes way for a new identity: little enough that a
/// node will queue it all, and see the connection end, without having looked at any of it.
const FOCUS_BYTES: usize = 2 << 20;
/// How long it then leaves the victim to read the last of that.
const LAST_BYTES_WAIT: Duration = Duration::from_secs(1);

#[derive(Clone, Copy)]
enum Kind {
    ForgedHeaders,
    /// Only plain snap/1 is compressed, so such a connection offers nothing else.
    LargestMessages,
    /// Ranges that nobody asked for, as large as may be once their values are decompressed.
    CompressedRanges,
}

const KINDS: [Kind; 3] = [Kind::ForgedHeaders, Kind::LargestMessages, Kind::CompressedRanges];

/// A flood, which begins with the first call of [`Self::sustain`] and ends when this is dropped.
pub(super) struct Flood {
    newest: watch::Sender<Option<SignedHeader>>,
    misbehaviours: Receiver<Misbehaviour>,
    _runtime: Runtime,
}

/// What all connections of a flood share.
struct Attacker {
    source: IpAddr,
    chain: larkspur_chain::Network,
    /// The newest real header, of which the forgeries are made.
    newest: watch::Receiver<Option<SignedHeader>>,
    largest: Bytes,
    compressed_range: Raw,
    misbehaviours: Sender<Misbehaviour>,
}

impl Flood {
    /// Prepares to flood `victims` from the address `source`, with the focus on each in turn.
    pub(super) fn new(
        source: IpAddr,
        chain: larkspur_chain::Network,
        victims: Vec<Contact>,
    ) -> io::Result<Self> {
        let runtime = super::runtime()?;
        let ((newest, heard), (did, misbehaviours)) = (watch::channel(None), channel());
        let largest = vec![0; MAX_MESSAGE_BYTES].into();
        let compressed_range = compressed_bomb(0, MAX_MESSAGE_BYTES);
        let attacker = Attacker {
            source,
            chain,
            newest: heard,
            largest,
            compressed_range,
            misbehaviours: did,
        };
        runtime.spawn(Arc::new(attacker).run(victims));
        Ok(Self { newest, misbehaviours, _runtime: runtime })
    }

    /// Gives it the newest real header, and counts what it has done since the last call.
    pub(super) fn sustain(&self, newest: &SignedHeader, liar: &mut Liar) {
        self.newest.send_replace(Some(newest.clone()));
        self.misbehaviours.try_iter().for_each(|misbehaviour| liar.count(misbehaviour));
    }
}

impl Attacker {
    async fn run(self: Arc<Self>, victims: Vec<Contact>) {
        if self.newest.clone().wait_for(Option::is_some).await.is_err() {
            return;
        }
        for (victim, kind) in victims.iter().flat_map(|victim| KINDS.map(|kind| (*victim, kind))) {
            tokio::spawn(self.clone().keep_flooding(victim, kind, usize::MAX));
        }
        for victim in victims.iter().cycle() {
            for kind in FOCUS.into_iter().flat_map(|(kind, count)| repeat_n(kind, count)) {
                tokio::spawn(timeout(
                    FOCUS_TIME,
                    self.clone().keep_flooding(*victim, kind, FOCUS_BYTES),
                ));
            }
            sleep(FOCUS_TIME).await;
        }
    }

    async fn keep_flooding(self: Arc<Self>, victim: Contact, kind: Kind, bytes: usize) {
        loop {
            let next_dial = Instant::now() + REDIAL;
            let _dropped = self.flood(victim, kind, bytes).await;
            sleep_until(next_dial).await;
        }
    }

    /// Floods one connection, under a new identity, until it is dropped or has sent `bytes`.
    async fn flood(&self, victim: Contact, kind: Kind, bytes: usize) -> io::Result<()> {
        let (lark, misbehaviour) = match kind {
            Kind::ForgedHeaders => (Some(self.chain.id), "floods of forged headers"),
            Kind::LargestMessages => (None, "floods of the largest messages"),
            Kind::CompressedRanges => (Some(self.chain.id), "floods of compressed ranges"),
        };
        self.misbehaviours.send("dials").ok();
        let us = Introduction { key: random_key(), lark };
        let connection = Connection::dial(us, self.source, victim).await?;
        self.misbehaviours.send(misbehaviour).ok();
        let send = async {
            let mut sent = 0;
            while sent < bytes {
                let messages = self.messages(kind);
                connection.send(&messages).await?;
                sent += messages.iter().map(|raw| raw.payload.len()).sum::<usize>();
            }
            connection.finish().await?;
            sleep(LAST_BYTES_WAIT).await;
            Ok(())
        };
        let listen = async {
            loop {
                connection.receive().await?;
            }
        };
        tokio::select! {
            dropped = send => dropped,
            dropped = listen => dropped,
        }
    }

    fn messages(&self, kind: Kind) -> Vec<Raw> {
        match kind {
            Kind::ForgedHeaders => (0..HEADERS_A_WRITE).map(|_| self.forged_header()).collect(),
            Kind::CompressedRanges => {
                vec![Gossip::Compress(true).encode(), self.compressed_range.clone()]
            }
            Kind::LargestMessages => {
                let code = rand::random_range(0..Protocol::SNAP_MESSAGES);
                vec![Raw { protocol: Protocol::Snap, code, payload: self.largest.clone() }]
            }
        }
    }

    /// A header with the next number, the present time and enough well-formed signatures, so that
    /// only checking one shows it to be false. No two are alike, so remembering them does not help.
    fn forged_header(&self) -> Raw {
        let mut signed = self.newest.borrow().clone().expect("a flood begins with a header");
        let (header, now_ms) = (&mut signed.header, crate::now_ms());
        // The victims may have stopped telling this address of new headers.
        let interval_ms = self.chain.root_interval.as_millis() as u64;
        header.number += 1 + now_ms.saturating_sub(header.timestamp_ms) / interval_ms;
        (header.timestamp_ms, header.root) = (now_ms, rand::random::<[u8; 32]>().into());
        Gossip::Headers(vec![signed]).encode()
    }
}
