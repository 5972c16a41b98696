//! Measures what serving costs: `cargo run --release --example serving_cost -- STORE [FLAGS]`.
//!
//! It asks a closed store for its whole state as a joiner would, in each encoding, and then makes
//! the costliest requests that there are. The times are those of one thread.
//!
//! `--age` first **changes the store**, so that its pages have deltas as they do after days of
//! following. The root from before is then measured too, at which every one of those is undone.
//! `--packed` leaves out snap/1. `--compress` compresses the values of packed ranges, and cannot go with `--check`.
//! `--check` compares each answer with one made of plain lists, and prints a digest
//! by which two versions can be compared.

use std::error::Error;
use std::time::{Duration, Instant};

use alloy_primitives::{B256, U256, keccak256};
use larkspur_chain::{AccountChange, AccountState, Block, Header, TrustedHeader};
use larkspur_serve::{RecentPieces, answer, answer_within, cost};
use larkspur_store::{Options, Reader, Store, View};
use larkspur_trie::{Account, EMPTY_ROOT, Leaves, Path, Span, Tree};
use larkspur_wire::{Encoding, MAX_ITEMS, Request, Response};

type Result<T> = std::result::Result<T, Box<dyn Error>>;

/// The node's own.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// What a joiner on a fast link asks for at a time.
const BYTES: u64 = 512 << 10;

/// Aging changes one leaf in this many, which about half fills each page's delta.
const AGED_ONE_IN: u8 = 16;

struct Meter {
    reader: Reader,
    root: B256,
    encoding: Encoding,
    /// For reading the store, for encoding, and for the asker's decoding.
    times: [Duration; 3],
    sent: usize,
    leaves: usize,
    /// Of all that was sent, with `--check`.
    digest: B256,
}

fn has_flag(flag: &str) -> bool {
    std::env::args().any(|arg| arg == flag)
}

fn main() -> Result<()> {
    let dir = std::env::args().nth(1).ok_or("name the folder of a store")?;
    let mut store = Store::open(dir, Options::default())?;
    let head = store.head().ok_or("the store is not whole")?;
    store.declare(head)?;
    if has_flag("--age") {
        age(&mut store)?;
    }
    let meter = |root, encoding| {
        let (reader, times) = (store.reader(), Default::default());
        Meter { reader, root, encoding, times, sent: 0, leaves: 0, digest: B256::ZERO }
    };
    let held = store.reader().held();
    for header in [&held[0], &held[held.len() - 1]].into_iter().take(held.len()) {
        for encoding in [Encoding::Snap, Encoding::Packed] {
            if encoding == Encoding::Snap && has_flag("--packed") {
                continue;
            }
            let mut meter = meter(header.root, encoding);
            meter.download()?;
            let (number, leaves) = (header.number, meter.leaves as f64);
            let [read, encode, decode] = meter.times.map(|time| time.as_nanos() as f64 / leaves);
            println!(
                "root {number}, {encoding:?}: {leaves} leaves of {:.2} bytes; {read:.1} ns to read, \
                 {encode:.1} to encode, {decode:.1} to decode",
                meter.sent as f64 / leaves,
            );
            if has_flag("--check") {
                println!("the digest of all that was sent is {}", meter.digest);
            }
        }
    }
    for (name, request) in costliest(store.root()) {
        let mut meter = meter(store.root(), Encoding::Packed);
        let response = meter.ask(&request)?;
        let time = meter.times[0] + meter.times[1];
        println!("{name}: {time:.1?}, charged {}", cost(&request, &response.into(), time));
    }
    Ok(())
}

/// Applies sixteen blocks, each of which changes leaves under one child of the root.
fn age(store: &mut Store) -> Result<()> {
    for nibble in 0..16 {
        let (parent, view) = store.reader().latest().ok_or("no root is held")?;
        let accounts = changes(&view, Path::ROOT.child(nibble).span())?;
        let prepared = store.prepare(&[Block { accounts, codes: Vec::new() }])?;
        let (number, root) = (parent.number + 1, prepared.root());
        let header = Header { number, parent: parent.hash(), root, ..*parent };
        store.commit(prepared, TrustedHeader::vouched(header, header.hash()))?;
    }
    Ok(())
}

fn changes(view: &View, span: Span) -> Result<Vec<AccountChange>> {
    let (mut cursor, mut changes) = (view.cursor(), Vec::new());
    let mut accounts = Leaves::default();
    cursor.scan_span(Tree::Accounts, span, |key, slim| {
        accounts.push(*key, slim);
        true
    })?;
    for (&key, slim) in accounts.iter() {
        let is_chosen = |leaf: &B256| (leaf[31] ^ key[30]).is_multiple_of(AGED_ONE_IN);
        let mut slots = Leaves::default();
        cursor.scan_span(Tree::Storage(key), Span::ALL, |slot, value| {
            if is_chosen(slot) {
                slots.push(*slot, &vec![value[0] / 2 + 1; value.len()]);
            }
            true
        })?;
        if is_chosen(&key) || !slots.is_empty() {
            let Account { nonce, balance, code_hash, .. } = Account::from_slim(slim)?;
            let state = Some(AccountState { nonce, balance: balance ^ U256::ONE, code_hash });
            changes.push(AccountChange { key, wipe: false, state, slots });
        }
    }
    Ok(changes)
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
        let response = answer_within(
            &self.reader,
            &RecentPieces::default(),
            request,
            self.encoding,
            Duration::MAX,
        )?;
        let read = Instant::now();
        let compresses = self.encoding == Encoding::Packed && has_flag("--compress");
        let response = if compresses { response.compressed() } else { response };
        let raw = response.encode(1, self.encoding);
        self.sent += raw.payload.len();
        let encoded = Instant::now();
        let response = Response::decode(&raw)?;
        self.times[0] += read - start;
        self.times[1] += encoded - read;
        self.times[2] += encoded.elapsed();
        if has_flag("--check") {
            let plain = answer(&self.reader, request, self.encoding)?;
            assert!(plain == response && plain.encode(1, self.encoding) == raw, "{request:?}");
            self.digest = keccak256([&self.digest[..], &raw.payload].concat());
        }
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
