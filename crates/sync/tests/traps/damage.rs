//! A byte on the disk changes under hashes that still match.

use std::fs;
use std::path::Path;

use larkspur_store::{Error, Options, Result, Rocks, Store};
use larkspur_trie::Span;
use larkspur_wire::{Encoding, Request};

use crate::chain::{Chain, GIANT};
use crate::joiner::{Joiner, open};

const PLACES: usize = 24;

/// Flips the byte at the `place`th of evenly spread places in the store's tables and blobs.
fn rot(dir: &Path, place: usize) {
    let mut files: Vec<_> = fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path()).collect();
    files.retain(|file| file.extension().is_some_and(|kind| kind == "sst" || kind == "blob"));
    files.sort();
    let size = |file| fs::metadata(file).unwrap().len() as usize;
    let mut at = files.iter().map(size).sum::<usize>() * place / PLACES + 100;
    for file in &files {
        let mut bytes = fs::read(file).unwrap();
        if let Some(byte) = bytes.get_mut(at) {
            *byte ^= 0x10;
            return fs::write(file, bytes).unwrap();
        }
        at -= bytes.len();
    }
}

/// Opens the store and checks its files. Meanwhile it serves the truth or nothing.
fn check(dir: &Path, chain: &Chain) -> Result<Store> {
    let store = open(dir)?;
    let scrubbed = store.reader().scrub(|| true);
    let (root, span, bytes) = (chain.head().root, Span::ALL, u64::MAX);
    let giant = Request::GetStorageRanges { root, accounts: vec![GIANT], span, bytes };
    for request in [Request::GetAccountRange { root, span, bytes }, giant] {
        match larkspur_serve::answer(&store.reader(), &request, Encoding::Packed) {
            Ok(response) => assert_eq!(response, chain.answer(&request, Encoding::Packed)),
            Err(error) => {
                assert!(matches!(error, Error::Damaged(_)) && scrubbed.is_err(), "{error}")
            }
        }
    }
    scrubbed.map(|_| store)
}

fn salvage(dir: &Path) -> Store {
    let mut store = open(&dir.join("salvaged")).unwrap();
    match Rocks::open(dir, Options::default().cache_bytes) {
        Ok(damaged) => assert!(store.salvage(&damaged, || true).unwrap()),
        Err(error) => assert!(matches!(error, Error::Damaged(_)), "{error}"),
    }
    store
}

#[test]
fn damage_is_never_served_and_only_about_what_was_lost_is_fetched_again() {
    let chain = Chain::new();
    let mut cheap_repairs = 0;
    for place in 0..PLACES {
        let mut joiner = Joiner::synced(&chain, Encoding::Packed);
        let (whole, mut damaged) = (joiner.store().stored_bytes() as usize, false);
        joiner.restart(|dir| {
            rot(dir, place);
            check(dir, &chain).unwrap_or_else(|error| {
                damaged = true;
                assert!(matches!(error, Error::Damaged(_)), "{error}");
                salvage(dir)
            })
        });
        joiner.assert_invariant(&chain);
        joiner.finish(&chain);
        cheap_repairs += usize::from(damaged && joiner.received() < whole / 2);
    }
    assert!(cheap_repairs >= PLACES / 2, "{cheap_repairs}");
}
