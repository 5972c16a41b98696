//! How much of our downlink a peer's requests may take.
//!
//! A peer earns the bytes of its requests by taking our answers. Requests that are not earned share one
//! small cap, and their connection is not read until they are paid for. A node that is itself waiting for
//! late blocks treats all requests so, since a peer can always ask for enough to earn its flood.

use std::collections::HashSet;
use std::time::Duration;

use larkspur_wire::{PeerId, Request, Response};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::cap::Meter;

/// The bytes a second for all requests that are not earned: a twentieth of a link of 20 Mbit/s.
pub(crate) const UNEARNED_RATE: u64 = 128_000;

/// Each byte that we send earns this many. A heal's requests are usually a third as large as its answers.
const EARNED_PER_BYTE: u64 = 2;

/// What a code's hash takes in a request.
const HASH_BYTES: u64 = 33;

/// So many connections have a [bonus](CodeBonus). A flood on many more would crowd our servers off a slow link.
const BONUS_PLACES: usize = 4;

/// For how long a place is kept after its last use, also by a connection that has ended.
const BONUS_STAY: Duration = Duration::from_secs(30);

/// For how long there is no bonus after we have needed the downlink. A flood would else begin again as
/// soon as we had caught up.
const BONUS_PAUSE: Duration = Duration::from_secs(600);

/// What a new connection has, for the top of a heal, where requests are larger than answers. It comes out of
/// what its subnet is let off.
const FIRST_BYTES: u64 = 128 << 10;

/// What can be saved up: as much as may wait to be served.
const MAX_SAVED_BYTES: u64 = 2 << 20;

/// What answers with code count for beyond their own bytes. Codes that are alike compress to far less than
/// their hashes, so each counts for enough to earn its hash.
///
/// That costs a flood next to nothing. So only a few connections have it, and none for a while after we have
/// needed the downlink.
pub(crate) struct CodeBonus {
    /// Who has each place, and until when.
    places: Mutex<[(Option<PeerId>, Instant); BONUS_PLACES]>,
}

impl CodeBonus {
    pub(crate) fn new() -> Self {
        Self { places: Mutex::new([(None, Instant::now()); BONUS_PLACES]) }
    }

    /// The bytes that `response` to `peer` counts for beyond its own. There are none if the request names a
    /// code twice, which no joiner does and any state would let a flood do.
    pub(crate) fn take(&self, peer: PeerId, request: &Request, response: &Response) -> u64 {
        let (Request::GetByteCodes { hashes, .. }, Response::ByteCodes(codes)) =
            (request, response)
        else {
            return 0;
        };
        if codes.is_empty() || hashes.iter().collect::<HashSet<_>>().len() < hashes.len() {
            return 0;
        }
        let mut places = self.places.lock();
        let now = Instant::now();
        let own = places.iter().position(|(holder, _)| *holder == Some(peer));
        let Some(at) = own.or_else(|| places.iter().position(|(_, until)| *until <= now)) else {
            return 0;
        };
        places[at] = (Some(peer), now + BONUS_STAY);
        codes.len() as u64 * HASH_BYTES.div_ceil(EARNED_PER_BYTE)
    }

    /// Notes that we need the downlink ourselves.
    pub(crate) fn suspend(&self) {
        self.places.lock().fill((None, Instant::now() + BONUS_PAUSE));
    }
}

/// What one connection may still send in requests without waiting.
pub(crate) struct RequestAllowance {
    unearned: Meter,
    saved_bytes: u64,
    first_bytes: u64,
    /// How much had been sent to the peer at its last request.
    sent_bytes: u64,
}

impl RequestAllowance {
    pub(crate) fn new(unearned: Meter) -> Self {
        Self { unearned, saved_bytes: 0, first_bytes: FIRST_BYTES, sent_bytes: 0 }
    }

    /// Pays for a request of `bytes` from a peer that has been sent `sent_bytes` in all, with its
    /// [bonus](CodeBonus), if need be by waiting. Its savings do not count while we `need_downlink` ourselves.
    pub(crate) async fn pay(&mut self, bytes: usize, sent_bytes: u64, need_downlink: bool) {
        let earned = (sent_bytes - self.sent_bytes) * EARNED_PER_BYTE;
        self.sent_bytes = sent_bytes;
        self.saved_bytes = (self.saved_bytes + earned).min(MAX_SAVED_BYTES);
        let covered = if need_downlink { 0 } else { self.saved_bytes.min(bytes as u64) };
        self.saved_bytes -= covered;
        let first = if need_downlink { 0 } else { self.first_bytes.min(bytes as u64 - covered) };
        let free = self.unearned.take_free(first);
        self.first_bytes -= free;
        self.unearned.pay(bytes - (covered + free) as usize).await;
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use alloy_primitives::{B256, Bytes, keccak256};
    use larkspur_wire::{Encoding, Host};
    use tokio::time::sleep;

    use super::*;
    use crate::limits::Cap;

    /// The seconds that 10 MB of requests take, if each has an answer of `answer_bytes`.
    async fn seconds(answer_bytes: u64, need_downlink: bool) -> u64 {
        let meter = Cap::new(Some(UNEARNED_RATE)).meter(Host::of([10, 0, 0, 1].into()));
        let (mut allowance, start) = (RequestAllowance::new(meter), Instant::now());
        for answers in 0..1000 {
            allowance.pay(10_000, answers * answer_bytes, need_downlink).await;
        }
        start.elapsed().as_secs()
    }

    #[tokio::test(start_paused = true)]
    async fn requests_wait_only_if_their_answers_are_small_or_we_need_the_downlink() {
        assert_eq!(seconds(5000, false).await, 0);
        assert_eq!(seconds(0, false).await, 77);
        assert_eq!(seconds(5000, true).await, 78);
    }

    #[tokio::test(start_paused = true)]
    async fn a_host_gains_nothing_by_spreading_its_requests_over_new_connections() {
        let (cap, start) = (Cap::new(Some(UNEARNED_RATE)), Instant::now());
        for _ in 0..100 {
            let meter = cap.meter(Host::of([10, 0, 0, 1].into()));
            RequestAllowance::new(meter).pay(100_000, 0, false).await;
        }
        assert!(start.elapsed().as_secs() >= 60, "10 MB that nothing had earned were read at once");
    }

    fn small_codes(bytes: usize) -> (Vec<B256>, Vec<Bytes>) {
        let code = |n: u16| [&vec![7; bytes - 2][..], &n.to_be_bytes()].concat().into();
        let codes: Vec<Bytes> = (0..1000).map(code).collect();
        (codes.iter().map(keccak256).collect(), codes)
    }

    /// The seconds that 300 requests for `hashes` take, which are 10 MB, if each is answered with `codes`.
    async fn seconds_for_codes(bonus: &CodeBonus, hashes: &[B256], codes: &[Bytes]) -> u64 {
        let request = Request::GetByteCodes { hashes: hashes.to_vec(), bytes: 1 << 20 };
        let response = Response::ByteCodes(codes.to_vec());
        let request_bytes = request.encode(1, Encoding::Packed).payload.len();
        let answer_bytes = response.encode(1, Encoding::Packed).payload.len() as u64;
        let meter = Cap::new(Some(UNEARNED_RATE)).meter(Host::of([10, 0, 0, 1].into()));
        let (mut allowance, start) = (RequestAllowance::new(meter), Instant::now());
        let mut sent_bytes = 0;
        for _ in 0..300 {
            allowance.pay(request_bytes, sent_bytes, false).await;
            sent_bytes += answer_bytes + bonus.take(0, &request, &response);
        }
        start.elapsed().as_secs()
    }

    #[tokio::test(start_paused = true)]
    async fn small_codes_earn_their_hashes_unless_they_are_repeated_or_missing() {
        for (hashes, codes) in [2, 45].map(small_codes) {
            let bonus = CodeBonus::new();
            assert_eq!(seconds_for_codes(&bonus, &hashes, &codes).await, 0);
            assert!(seconds_for_codes(&bonus, &hashes, &codes[..1]).await >= 75);
            let same = vec![codes[0].clone(); 1000];
            assert!(seconds_for_codes(&bonus, &[hashes[0]; 1000], &same).await >= 75);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_few_connections_have_the_bonus_and_none_after_we_have_needed_the_downlink() {
        let (bonus, (hashes, codes)) = (CodeBonus::new(), small_codes(2));
        let request = Request::GetByteCodes { hashes, bytes: 1 << 20 };
        let response = Response::ByteCodes(codes);
        let lucky = |peers: Range<PeerId>| {
            Vec::from_iter(peers.filter(|peer| bonus.take(*peer, &request, &response) > 0))
        };
        assert_eq!(lucky(0..20), [0, 1, 2, 3]);
        sleep(BONUS_STAY / 2).await;
        assert_eq!(lucky(2..20), [2, 3]);
        sleep(BONUS_STAY / 2).await;
        assert_eq!(lucky(4..20), [4, 5]);
        bonus.suspend();
        sleep(BONUS_PAUSE / 2).await;
        assert!(lucky(0..20).is_empty());
        sleep(BONUS_PAUSE / 2).await;
        assert_eq!(lucky(10..20), [10, 11, 12, 13]);
    }
}
