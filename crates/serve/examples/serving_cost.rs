//! Measures what serving costs: `cargo run --release --example serving_cost -- STORE`.
//!
//! It asks a closed store for its whole state as a joiner would, in each encoding, and then makes
//! the costliest requests that there are. The time is that of answering and encoding, on one
//! thread. What the asker then spends on decoding is given apart.

use std::error::Error;
use std::time::{Duration, Instant};

use alloy_primitives::{B256, keccak256};
use larkspur_serve::{answer, cost};
use larkspur_store::{Options, Reader, Store};
use larkspur_trie::{Account, EMPTY_ROOT, Path, Span, Tree};
use larkspur_wire::{Encoding, MAX_ITEMS, Request, Response};

type Result<T> = std::result::Result<T, Box<dyn Error>>;

/// What a joiner on a fast link asks for at a time.
const BYTES: u64 = 512 << 10;

struct Meter {
    reader: Reader,
    root: B256,
    encoding: Encoding,
    time: Duration,
    decoding_time: Duration,
    sent: usize,
    leaves: usize,
}

fn main() -> Result<()> {
    let dir = std::env::args().nth(1).ok_or("name the folder of a store")?;
    let mut store = Store::open(dir, Options::default())?;
    let head = store.head().ok_or("the store is not whole")?;
    store.declare(head.clone())?;
    let meter = |encoding| {
        let (reader, time) = (store.reader(), Duration::ZERO);
        Meter { reader, root: head.root, encoding, time, decoding_time: time, sent: 0, leaves: 0 }
    };
    for encoding in [Encoding::Snap, Encoding::Packed] {
        let mut meter = meter(encoding);
        meter.download()?;
        let [nanos, sent] = [meter.time.as_nanos() as f64, meter.sent as f64];
        let (leaves, count) = (meter.leaves, meter.leaves as f64);
        println!(
            "{encoding:?}: {leaves} leaves, {:.0} ns and {:.2} bytes each; {:.0} ns to decode",
            nanos / count,
            sent / count,
            meter.decoding_time.as_nanos() as f64 / count
        );
    }
    for (name, request) in costliest(head.root) {
        let mut meter = meter(Encoding::Packed);
        let response = meter.ask(&request)?;
        println!("{name}: {:.1?}, charged {}", meter.time, cost(&request, &response, meter.time));
    }
    Ok(())
}

fn costliest(root: B256) -> [(&'static str, Request); 4] {
    let hashes: Vec<_> = (0..MAX_ITEMS).map(|number| keccak256(number.to_be_bytes())).collect();
    let paths = hashes.iter().map(|key| Some((Tree::Accounts, Path::new(key, 20)))).collect();
    let (span, bytes) = (Span::ALL, u64::MAX);
    [
        ("the largest range", Request::GetAccountRange { root, span, bytes, known: 0 }),
        (
            "scattered trees",
            Request::GetStorageRanges { root, accounts: hashes.clone(), span, bytes, known: 0 },
        ),
        ("scattered nodes", Request::GetTrieNodes { root, paths, bytes }),
        ("unknown code", Request::GetByteCodes { hashes, bytes }),
    ]
}

impl Meter {
    fn ask(&mut self, request: &Request) -> Result<Response> {
        let start = Instant::now();
        let response = answer(&self.reader, request, self.encoding)?;
        let raw = response.encode(1, self.encoding);
        self.sent += raw.payload.len();
        let sent_at = Instant::now();
        let response = Response::decode(&raw)?;
        self.time += sent_at - start;
        self.decoding_time += sent_at.elapsed();
        Ok(response)
    }

    fn download(&mut self) -> Result<()> {
        let mut rest = Some(Span::ALL);
        while let Some(span) = rest {
            let response = self.ask(&Request::GetAccountRange {
                root: self.root,
                span,
                bytes: BYTES,
                known: 0,
            })?;
            let Response::AccountRange { accounts, slots, .. } = response else { unreachable!() };
            self.leaves += accounts.len() + slots.len();
            let owed = accounts.iter().filter(|(_, slim)| Account::links(slim).0 != EMPTY_ROOT);
            self.download_storage(&owed.map(|(key, _)| *key).collect::<Vec<_>>())?;
            rest = accounts.keys().last().and_then(|last| span.after(last));
        }
        Ok(())
    }

    fn download_storage(&mut self, mut owed: &[B256]) -> Result<()> {
        let mut span = Span::ALL;
        while !owed.is_empty() {
            let request = Request::GetStorageRanges {
                root: self.root,
                accounts: owed.to_vec(),
                span,
                bytes: BYTES,
                known: 0,
            };
            let Response::StorageRanges { slots, counts, proof } = self.ask(&request)? else {
                unreachable!()
            };
            self.leaves += slots.len();
            let rest = slots
                .keys()
                .last()
                .filter(|_| !proof.is_empty())
                .and_then(|last| Span::ALL.after(last));
            owed = &owed[counts.len() - usize::from(rest.is_some())..];
            span = rest.unwrap_or(Span::ALL);
        }
        Ok(())
    }
}
