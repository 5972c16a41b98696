//! The simulated validators: how they change, and what they sign that they should not.

use std::time::Duration;

use larkspur_adversary::lies::Misbehaviour;
use larkspur_adversary::{SeededRng, spread};
use larkspur_chain::{Header, TrustedHeader};
use rand::Rng;
use rand::seq::IteratorRandom;

use crate::chain::Chain;
use crate::millis;
use crate::setup::Setup;
use crate::timeline::Timeline;

/// What a seed decides about the validators.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Signers {
    pub(crate) count: u32,
    /// After how many roots they hand over, and for how long a set is trusted.
    pub(crate) handovers: Option<(u32, Duration)>,
    /// Whether they sign the lists of blocks' chunks.
    pub(crate) sign_chunks: bool,
    /// Whether they sign headers with impossible times: stray ones, which bad peers pass on, and
    /// now and then a real handover.
    pub(crate) misdate: bool,
    /// The stray ones are by the validators of up to this many roots ago.
    pub(crate) late_roots: usize,
    /// The share of their headers that take the place of the one before.
    pub(crate) equivocations: f64,
    /// The share of their headers before which they go back two or three blocks.
    pub(crate) rollbacks: f64,
}

impl Signers {
    /// One validator who never changes. Signatures would otherwise take most of a run's time.
    pub(crate) const ONE: Self = Self {
        count: 1,
        handovers: None,
        sign_chunks: true,
        misdate: false,
        late_roots: 0,
        equivocations: 0.0,
        rollbacks: 0.0,
    };

    pub(super) fn draw(rng: &mut SeededRng) -> Self {
        let mut signers = Self::ONE;
        match rng.random_range(0..8) {
            0 | 1 => signers.add_handovers(rng),
            2 => signers.misdate = true,
            _ => {}
        }
        signers
    }

    /// The trust period is as short as a fault may last, so that some joiners outstay it.
    pub(crate) fn add_handovers(&mut self, rng: &mut SeededRng) {
        // Of four, the forger has one key.
        self.count = if rng.random() { 4 } else { 1 };
        self.handovers = Some((spread(1..12, rng), millis(8_000..80_000, rng)));
    }
}

/// A header that real keys signed, and that no node may follow.
pub(crate) fn abuse_keys(
    setup: &Setup,
    chain: &Chain,
    time: &mut Timeline,
) -> Option<(Misbehaviour, TrustedHeader)> {
    let (now_ms, rng) = (time.now_ms(), time.rng());
    let Signers { handovers, misdate, late_roots, .. } = setup.signers;
    if misdate && (handovers.is_none() || rng.random()) {
        return Some(("headers with impossible times", misdated(chain, late_roots, now_ms, rng)));
    }
    // A node whose clock is slow is right to trust them for that much longer.
    let period_ms = (handovers?.1 + setup.clock_error()).as_millis() as u64;
    let has_expired = |header: &TrustedHeader| now_ms >= chain.made_ms(header) + period_ms;
    let end = chain.headers.iter().filter(|it| it.is_handover() && has_expired(it)).choose(rng)?;
    let header = Header { timestamp_ms: now_ms, root: rng.random::<[u8; 32]>().into(), ..**end };
    Some(("histories by retired validators", chain.validators().sign(header)))
}

/// A header that is dated far ahead. It is by the signers of a recent one, for any number from that on.
fn misdated(chain: &Chain, late_roots: usize, now_ms: u64, rng: &mut SeededRng) -> TrustedHeader {
    let late_roots = if late_roots > 0 { rng.random_range(0..=late_roots) } else { 0 };
    let real = &chain.headers[chain.headers.len().saturating_sub(late_roots + 1)];
    let header = Header {
        number: real.number + u64::from(spread(1..2_000, rng)) - 1,
        timestamp_ms: far_ahead(now_ms, rng),
        root: rng.random::<[u8; 32]>().into(),
        ..**real
    };
    chain.validators().sign_in_epoch(header, false)
}

/// A time that no run reaches.
pub(crate) fn far_ahead(now_ms: u64, rng: &mut SeededRng) -> u64 {
    if rng.random() { u64::MAX } else { now_ms + 3_600_000 }
}
