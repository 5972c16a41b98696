//! The store's files: the log, the index log and the mark, edited and then given valid checksums.
//!
//! Opening, reading and auditing them, and planning a block, end in an answer or in an error, and never in a panic.
//! Whatever is damaged can be repaired, and the store then takes a block.

#![no_main]

use std::path::PathBuf;
use std::sync::LazyLock;

use alloy_primitives::{B256, Bytes, U256, keccak256};
use arbitrary::Arbitrary;
use larkspur_chain::{AccountChange, AccountState, Block, Header, TrustedHeader};
use larkspur_fuzz::{Edit, edited};
use larkspur_simfs::{SimFs, StoreFile};
use larkspur_store::{Error, Options, Result, Store};
use larkspur_trie::Tree;

#[derive(Arbitrary, Debug)]
enum Forgery {
    /// Edits a record and keeps its length, so that the index still finds it and those after it.
    InPlace {
        record: u16,
        edits: Vec<Edit>,
    },
    /// Edits a record, and moves those after it.
    Resized {
        record: u16,
        edits: Vec<Edit>,
    },
    /// Adds an edited copy of a record to the last write of the log, or to its own file.
    Replayed {
        record: u16,
        edits: Vec<Edit>,
    },
    /// Gives the header another position.
    Position {
        file: u32,
        offset: u32,
    },
    /// Flips bits in a word of the header.
    Header {
        word: u8,
        bits: u64,
    },
    Remove,
}

fn options() -> Options {
    Options { retained_roots: 2, page_bytes: 1600, file_bytes: 6000, ..Options::default() }
}

fn key(number: u8) -> B256 {
    keccak256([number])
}

/// A block that changes every so many accounts. Two have pages of storage, and some have it inline.
fn block(round: u8, step: usize) -> Block {
    let code = Bytes::from(vec![round % 2; 9]);
    let change = |number: u8| {
        let count = [60, 20].get(usize::from(number)).copied().unwrap_or(number % 7 / 3);
        let mut slots =
            Vec::from_iter((round..count).step_by(step).map(|it| (key(it), [round + 1])));
        slots.sort();
        let state =
            AccountState { nonce: round.into(), balance: U256::ONE, code_hash: keccak256(&code) };
        let state = Some(state).filter(|_| number != 30 + round);
        AccountChange { key: key(number), wipe: false, state, slots: slots.into_iter().collect() }
    };
    let mut accounts = Vec::from_iter((0..40).step_by(step).map(change));
    accounts.sort_by_key(|change| change.key);
    Block { accounts, codes: vec![code] }
}

/// A store that has followed for a while, and one that has gone on to owe code.
static SOUND: LazyLock<[SimFs; 2]> = LazyLock::new(|| {
    let disk = SimFs::default();
    let mut store = disk.open_store(options()).unwrap();
    store.import().finish().unwrap();
    for round in 0..8 {
        let root = store
            .roll_forward(&[block(round, 1 + usize::from(round) * 2)], Default::default())
            .unwrap()
            .root;
        let header = Header { number: round.into(), root, ..Header::default() };
        store.declare(TrustedHeader::vouched(header, key(round))).unwrap();
    }
    assert!(!disk.index_log_files().is_empty());
    let whole = disk.copy();
    let mut owing = block(9, 13);
    owing.accounts[0].state.iter_mut().for_each(|state| state.code_hash = B256::ZERO);
    store.roll_forward(&[owing], Default::default()).unwrap();
    [whole, disk.copy()]
});

fn forge(sound: &SimFs, forgeries: &[(u8, Forgery)]) -> SimFs {
    let (disk, mut paths) = (sound.copy(), sound.files());
    paths.retain(|path| !path.ends_with("reserve") && path.extension().is_none_or(|it| it != "b"));
    let mut files = Vec::from_iter(paths.iter().map(|path| Some(StoreFile::read(sound, path))));
    let is_log = |path: &PathBuf| path.extension().is_some_and(|it| it == "log");
    let last_log = paths.iter().rposition(is_log).unwrap();
    for (which, forgery) in forgeries.iter().take(4) {
        let which = usize::from(*which) % files.len();
        let Some(StoreFile { header, records }) = &mut files[which] else { continue };
        let count = records.len().max(1);
        match forgery {
            Forgery::InPlace { record, edits } | Forgery::Resized { record, edits } => {
                let Some(record) = records.get_mut(usize::from(*record) % count) else { continue };
                record.payload = edited(&record.payload, edits);
                if matches!(forgery, Forgery::InPlace { .. }) {
                    record.payload.resize(record.at.len() - 16, 0);
                }
            }
            Forgery::Replayed { record, edits } => {
                let Some(mut copy) = records.get(usize::from(*record) % count).cloned() else {
                    continue;
                };
                copy.payload = edited(&copy.payload, edits);
                let to = if is_log(&paths[which]) { last_log } else { which };
                let Some(StoreFile { records, .. }) = &mut files[to] else { continue };
                let commit = records.last().cloned();
                records.insert(records.len() - usize::from(to != last_log), copy);
                records.extend(commit.filter(|_| to == last_log));
            }
            Forgery::Position { file, offset } => {
                header[4] = u64::from(*file) << 32 | u64::from(*offset)
            }
            Forgery::Header { word, bits } => header[usize::from(*word) % 5] ^= bits,
            Forgery::Remove => files[which] = None,
        }
    }
    for (file, path) in files.iter().zip(&paths) {
        for path in [Some(path.clone()), SimFs::other_copy(path)].iter().flatten() {
            match file {
                Some(file) => file.write(&disk, path),
                None => disk.replace(path, None),
            }
        }
    }
    disk
}

/// Opens the store, and decodes all that it has.
fn read(disk: &SimFs) -> Result<Store> {
    let store = disk.open_store(options())?;
    // A block and a proof hash what they find, and may come before any check.
    store.prepare(&[block(10, 3)])?;
    let view = store.reader().working();
    view.cursor().prove(Tree::Accounts, &[key(0), key(99)])?;
    store.reader().scrub(|| true)?;
    store.reader().sizes()?;
    for tree in [Tree::Accounts].into_iter().chain((0..40).map(|it| Tree::Storage(key(it)))) {
        view.cursor().scan(tree, &B256::ZERO, |_, _| true)?;
    }
    Ok(store)
}

fn mend_and_use(disk: &SimFs) -> Result<()> {
    let mut store = match read(disk).and_then(|store| store.audit(|_| {}).map(|_| store)) {
        Err(Error::Damaged(_) | Error::Incomplete(_)) => {
            disk.repair_store(options()).and_then(|_| read(disk))?
        }
        audited => audited?,
    };
    let root = store.roll_forward(&[block(10, 3)], Default::default())?.root;
    store.reclaim()?;
    store.close()?;
    assert_eq!(read(disk)?.root(), root);
    Ok(())
}

libfuzzer_sys::fuzz_target!(|input: (bool, Vec<(u8, Forgery)>)| {
    match mend_and_use(&forge(&SOUND[usize::from(input.0)], &input.1)) {
        Ok(()) | Err(Error::OtherFormat { .. }) => {}
        Err(Error::Io(message)) if message.contains("run out of file numbers") => {}
        Err(error) => panic!("{error}"),
    }
});
