//! Packed headers, as a peer sends them and as the header log has them on the disk.
//!
//! What unpacks packs to the same again. Whatever is done to a file of the log, the store opens and takes more headers,
//! and gives only the true headers of the hash that it is asked for.

#![no_main]

use std::path::Path;

use alloy_primitives::B256;
use arbitrary::Arbitrary;
use larkspur_chain::{Header, pack_headers, unpack_headers};
use larkspur_fuzz::{Edit, edited};
use larkspur_simfs::SimFs;
use larkspur_store::Options;
use twox_hash::XxHash3_64;

/// Two pages, of which the first spills into the second file.
const HEADERS: usize = 70;

#[derive(Arbitrary, Debug)]
enum Input {
    Reply(Vec<Edit>),
    File(Vec<Edit>),
    /// Edits the packed headers of the second page, and gives it a valid checksum.
    Page(Vec<Edit>),
}

fn chain() -> Vec<Header> {
    let next = |parent: &Header| {
        let next_validators = B256::repeat_byte(u8::from(parent.number.is_multiple_of(5)));
        Some(Header { next_validators, ..parent.child(parent.number, parent.hash(), &[]) })
    };
    std::iter::successors(Some(Header::default()), next).take(HEADERS).collect()
}

fn packed(headers: &[Header]) -> Vec<u8> {
    let mut bytes = Vec::new();
    pack_headers(headers, &mut bytes);
    bytes
}

libfuzzer_sys::fuzz_target!(|input: Input| {
    let chain = chain();
    match input {
        Input::Reply(edits) => {
            if let Some(headers) = unpack_headers(&edited(&packed(&chain[..8]), &edits), HEADERS) {
                assert_eq!(unpack_headers(&packed(&headers), HEADERS), Some(headers));
            }
        }
        Input::File(edits) => check_log(&chain, |file| edited(&file, &edits)),
        Input::Page(edits) => check_log(&chain, |mut file| {
            let headers = edited(&packed(&chain[50..]), &edits);
            let checksum = XxHash3_64::oneshot(&headers);
            let length = (headers.len() as u16).to_le_bytes();
            let page = [&checksum.to_le_bytes()[..], &length, &headers].concat();
            file[4096..][..page.len()].copy_from_slice(&page);
            file
        }),
    }
});

fn check_log(chain: &[Header], harm: impl FnOnce(Vec<u8>) -> Vec<u8>) {
    let disk = SimFs::default();
    disk.open_store(Options::default()).unwrap().reader().save_headers(chain);
    let path = Path::new(SimFs::STORE).join("headers.00000000");
    disk.replace(&path, Some(harm(disk.read(&path))));

    let store = disk.open_store(Options::default()).unwrap();
    let read = |last: usize| {
        store.reader().old_blocks().headers(chain[last].block_ref(), HEADERS, |_| None)
    };
    for last in [49, HEADERS - 1] {
        assert!(chain[..=last].ends_with(&read(last)));
    }
    store.reader().save_headers(chain);
    assert_eq!(read(HEADERS - 1), chain);
}
