//! A byte on the disk changes under hashes that still match.

use larkspur_simfs::SimFs;
use larkspur_store::{Error, Result, Store};
use larkspur_trie::Span;
use larkspur_wire::{Encoding, Request};

use crate::chain::{Chain, GIANT};
use crate::joiner::{Joiner, options};

pub(crate) const PLACES: usize = 24;

/// Flips the byte at the `place`th of evenly spread places in the store's log.
pub(crate) fn rot(disk: &SimFs, place: usize) {
    let mut files = disk.files();
    files.retain(|file| file.extension().is_some_and(|kind| kind == "log"));
    let mut at =
        files.iter().map(|file| disk.read(file).len()).sum::<usize>() * place / PLACES + 100;
    for file in &files {
        let mut bytes = disk.read(file);
        if let Some(byte) = bytes.get_mut(at) {
            *byte ^= 0x10;
            return disk.replace(file, Some(bytes));
        }
        at -= bytes.len();
    }
}

/// Opens the store and checks its files. Meanwhile it serves the truth or nothing.
fn check(disk: &SimFs, chain: &Chain) -> Result<Store> {
    let store = disk.open_store(options())?;
    let scrubbed = store.reader().scrub(|| true);
    let (root, span, bytes) = (chain.head().root, Span::ALL, u64::MAX);
    let giant = Request::GetStorageRanges { root, accounts: vec![GIANT], span, bytes, known: 0 };
    for request in [Request::GetAccountRange { root, span, bytes, known: 0 }, giant] {
        match larkspur_serve::answer(&store.reader(), &request, Encoding::Packed) {
            Ok(response) => assert_eq!(response, chain.answer(&request, Encoding::Packed)),
            Err(error) => {
                assert!(matches!(error, Error::Damaged(_)) && scrubbed.is_err(), "{error}")
            }
        }
    }
    scrubbed.map(|_| store)
}

#[test]
fn damage_is_never_served_and_only_about_what_was_lost_is_fetched_again() {
    let chain = Chain::new();
    let mut cheap_repairs = 0;
    for place in 0..PLACES {
        let mut joiner = Joiner::synced(&chain, Encoding::Packed);
        let (whole, mut damaged) = (joiner.store().stored_bytes() as usize, false);
        joiner.restart(|disk| {
            rot(disk, place);
            check(disk, &chain).unwrap_or_else(|error| {
                damaged = true;
                assert!(matches!(error, Error::Damaged(_)), "{error}");
                disk.repair_store(options()).unwrap();
                disk.open_store(options()).unwrap()
            })
        });
        joiner.assert_invariant(&chain);
        joiner.finish(&chain);
        cheap_repairs += usize::from(damaged && joiner.received() < whole / 10);
    }
    assert!(cheap_repairs >= PLACES / 2, "{cheap_repairs}");
}
