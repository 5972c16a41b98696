//! Each set of validators signs for the next, and is trusted only for a while after it retires.

mod dates;
mod handovers;
mod network_files;
mod own_headers;

use std::sync::Arc;
use std::time::Duration;

use alloy_primitives::B256;
use larkspur_chain::{
    Distrust, Equivocation, Header, Network, SecretKey, SignedHeader, TrustedHeader, Untrusted,
    ValidatorHistory, Verdict, address_of,
};

/// The trust period. In these tests header `n` is made at time `n`, and one key is a whole set.
const PERIOD_MS: u64 = 100;

const DRIFT: Duration = Duration::from_millis(8);

fn key(byte: u8) -> SecretKey {
    SecretKey::from_secret_bytes([byte; 32]).unwrap()
}

fn network() -> Network {
    let text = "id = 0\nroot_interval = '1ms'\nretained_roots = 8\ntrust_period = '100ms'";
    Network { validators: vec![address_of(&key(1))], ..Network::parse(text).unwrap() }
}

/// Header `number`, some time after `before`. With `next` it hands over to that key.
fn header(before: Header, number: u64, signer: u8, next: Option<u8>) -> SignedHeader {
    let header = Header { number, ..before.child(number, B256::ZERO, &[]) };
    let next = next.iter().map(|byte| address_of(&key(*byte))).collect();
    SignedHeader::unsigned(header, next).signed_by(&[key(signer)])
}

/// Key 1 hands over to key 2 at header 10, which hands over to key 3 at 50, which signs 60.
fn chain() -> [SignedHeader; 3] {
    let first = header(Header::default(), 10, 1, Some(2));
    let second = header(first.header, 50, 2, Some(3));
    let head = header(second.header, 60, 3, None);
    [first, second, head]
}

fn take(history: &mut ValidatorHistory, signed: &SignedHeader, now_ms: u64) {
    history.record(&history.verify(signed.clone(), now_ms).unwrap(), now_ms, DRIFT);
}

fn history(network: Network, headers: &[SignedHeader]) -> ValidatorHistory {
    let mut history = ValidatorHistory::new(Arc::new(network));
    headers.iter().for_each(|signed| take(&mut history, signed, 60));
    history
}

fn restored(history: &ValidatorHistory, network: Network) -> ValidatorHistory {
    ValidatorHistory::restore(Arc::new(network), &history.to_record()).unwrap().0
}

/// The same header with another time, signed by key 1.
fn dated(signed: &SignedHeader, timestamp_ms: u64) -> SignedHeader {
    let header = Header { timestamp_ms, ..signed.header };
    SignedHeader::unsigned(header, signed.next_validators.clone()).signed_by(&[key(1)])
}

/// `signed` as a store gives it back, whoever has signed it.
fn on_disk(signed: &SignedHeader, signer: u8) -> TrustedHeader {
    let Header { epoch: number, handover, .. } = signed.header;
    let epoch =
        Some(larkspur_chain::Epoch { number, handover, timestamp_ms: 0, restarted_from: None });
    let file = Network { validators: vec![address_of(&key(signer))], epoch, ..network() };
    file.trust(signed.clone()).unwrap()
}
