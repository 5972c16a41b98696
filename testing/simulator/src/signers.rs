//! The simulated validators: how they change, what they sign that they should not, and what a
//! joiner's operator does about its network file.

use std::sync::Arc;
use std::time::Duration;

use larkspur_chain::{Distrust, Header, Network, ValidatorHistory};
use larkspur_simfs::Survives;
use larkspur_wire::Gossip;
use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};

use super::links::End;
use super::promises::{Verdict, promise};
use super::world::World;
use super::{SeededRng, millis, spread};

/// What a seed decides about the validators.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Signers {
    pub(crate) count: u32,
    /// After how many roots they hand over, and for how long a set is trusted.
    pub(crate) handovers: Option<(u32, Duration)>,
    /// Whether they sign headers with impossible times, which bad peers then pass on.
    pub(crate) misdate: bool,
}

impl Signers {
    /// One validator who never changes. Signatures would otherwise take most of a run's time.
    pub(crate) const ONE: Self = Self { count: 1, handovers: None, misdate: false };

    /// The trust period is as short as a fault may last, so that some joiners outstay it.
    pub(super) fn draw(rng: &mut SeededRng) -> Self {
        match rng.random_range(0..8) {
            0 | 1 => Self {
                // Of four, the forger has one key.
                count: if rng.random() { 4 } else { 1 },
                handovers: Some((spread(1..12, rng), millis(8_000..80_000, rng))),
                misdate: false,
            },
            2 => Self { misdate: true, ..Self::ONE },
            _ => Self::ONE,
        }
    }
}

/// What a joiner has on its disk about the validators, besides its store.
#[derive(Debug, Default)]
pub(super) struct TrustFiles {
    /// A newer network file than the first, if its operator has had to get one.
    network: Option<Network>,
    /// The history that it last saved, and the time of the root that it was synced at by then.
    saved: Option<(Vec<u8>, Option<u64>)>,
}

impl TrustFiles {
    /// The network file, given the `first` one, and the history to start from.
    pub(super) fn read(&self, first: Network) -> (Arc<Network>, ValidatorHistory) {
        let network = Arc::new(self.network.clone().unwrap_or(first));
        let restored = self.saved.as_ref().map(|(record, _)| {
            ValidatorHistory::restore(network.clone(), record).expect("it was saved whole")
        });
        (network.clone(), restored.unwrap_or_else(|| ValidatorHistory::new(network)))
    }

    pub(super) fn lose_history(&mut self) {
        self.saved = None;
    }
}

impl World {
    /// Has a bad peer pass on a header that real keys signed, and that no node may follow: one with an
    /// impossible time, or a second history by validators whose trust period has ended.
    pub(super) fn abuse_keys(&mut self) {
        let (Signers { handovers, misdate, .. }, chain) = (self.setup.signers, &self.chain);
        let now_ms = self.now.as_millis() as u64;
        let (misbehaviour, header) = match handovers {
            Some((_, period)) => {
                let has_expired =
                    |header: &Header| now_ms >= header.timestamp_ms + period.as_millis() as u64;
                let ends = chain.headers.iter().filter(|it| it.is_handover() && has_expired(it));
                let Some(end) = ends.choose(&mut self.rng) else { return };
                ("histories by retired validators", Header { timestamp_ms: now_ms, ..**end })
            }
            None if misdate => {
                let (number, head) =
                    (chain.head().number + self.rng.random_range(1..2_000), chain.head());
                let timestamp_ms =
                    *[u64::MAX, now_ms + 3_600_000].choose(&mut self.rng).unwrap_or(&0);
                ("headers with impossible times", Header { number, timestamp_ms, ..**head })
            }
            None => return,
        };
        let header = chain
            .validators()
            .sign(Header { root: self.rng.random::<[u8; 32]>().into(), ..header });
        let raw = Gossip::Headers(vec![header.signed().clone()]).encode();
        let bad = (0..self.peers.len()).filter(|peer| !self.peers[*peer].is_honest());
        let Some(peer) = bad.choose(&mut self.rng).map(End::Peer) else { return };
        self.tally.add(misbehaviour, 1);
        self.links_of(peer).into_iter().for_each(|link| self.send(link, peer, raw.clone()));
    }

    /// Saves a joiner's history of validators. If its trust has ended, that must be rightly so, and its
    /// operator restarts it with a current network file as soon as there is one.
    pub(super) fn tend_trust(&mut self, index: usize) -> Verdict {
        let (joiner, now_ms) = (&mut self.joiners[index], self.now.as_millis() as u64);
        let (Some((_, period)), Some(process)) = (self.setup.signers.handovers, &joiner.process)
        else {
            return Ok(());
        };
        let (history, synced) = (process.engine.chain().validators(), process.synced(self.now));
        let synced_ms = joiner.trust.saved.take().and_then(|(_, synced_ms)| synced_ms);
        let synced_ms = synced_ms.max(synced.as_ref().map(|header| header.timestamp_ms));
        joiner.trust.saved = Some((history.to_record(), synced_ms));

        let Some(distrust) = process.engine.chain().distrust(now_ms) else { return Ok(()) };
        let is_due = now_ms >= synced_ms.unwrap_or(0) + period.as_millis() as u64;
        let is_right = matches!(distrust, Distrust::Expired(_)) && is_due && synced.is_none();
        promise(4, is_right, || format!("{distrust:?}, after being synced at {synced_ms:?} ms"))?;
        if now_ms < self.chain.head().timestamp_ms + period.as_millis() as u64 {
            joiner.trust.network = Some(self.chain.current_file.clone());
            self.tally.add("expired network files replaced", 1);
            self.stop_process(index, Survives::All);
        }
        Ok(())
    }
}
