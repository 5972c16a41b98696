//! What code costs: shared, unnamed or very small.

use alloy_primitives::{B256, Bytes, keccak256};
use larkspur_chain::Block;
use larkspur_simfs::{Holds, SimFs, StoreFile};
use larkspur_store::{Error, Options, Store};
use larkspur_trie::{Span, Tree};

use crate::crashes::is_log;
use crate::layout::{commit_block, key, with_code};
use crate::world::{World, options};

/// A block in which each of these accounts gets that code, or loses its code if that is empty.
fn set_codes(store: &mut Store, codes: impl IntoIterator<Item = (u64, Bytes)>) {
    let mut block = Block::default();
    for (account, code) in codes {
        block.accounts.push(with_code(key(account), &code));
        if !code.is_empty() && !block.codes.contains(&code) {
            block.codes.push(code);
        }
    }
    commit_block(store, block);
}

#[test]
fn codes_that_are_read_together_are_those_that_are_read_one_by_one() {
    let mut store = SimFs::default().open_store(options()).unwrap();
    let code = |number: u64| Bytes::from(key(number).repeat(number as usize % 20 + 1));
    set_codes(&mut store, (0..150).map(|number| (number, code(number))));
    let reader = store.reader();
    // In the order of the log, out of it, twice over, and missing.
    let numbers = (0..150).chain((0..200).map(|number| number * 7 % 200)).chain([3, 3]);
    let mut hashes = Vec::from_iter(numbers.map(|number| keccak256(code(number))));
    for _ in 0..2 {
        let alone = Vec::from_iter(hashes.iter().map(|hash| reader.code(hash).unwrap()));
        assert_eq!(alone.iter().flatten().count(), 302);
        assert!(reader.codes(&hashes).map(Result::unwrap).eq(alone));
        hashes.sort();
    }
}

/// Gives 20 accounts a code that others have too, and takes it away, for longer than a flat size is remembered.
fn share_and_let_go(shared_codes: u64) {
    let options = Options { retained_roots: 128, slack_bytes: 200_000, ..options() };
    let mut store = SimFs::default().open_store(options.clone()).unwrap();
    let code = |number: u64| Bytes::from(key(number).repeat(250));
    for number in 0..100 {
        set_codes(&mut store, [(number, code(number))]);
    }
    let limit_bytes = options.disk_limit_bytes(store.stored_bytes());
    for round in 0..560 {
        let next = |account| match round % 2 {
            0 => code((round * 10 + account) % shared_codes),
            _ => Bytes::new(),
        };
        set_codes(&mut store, (1_000..1_020).map(|account| (account, next(account))));
        assert_eq!(store.reader().roots_given_up(), 0, "round {round}");
        let disk_use = store.reader().disk_use().unwrap();
        assert!(round < 9 || disk_use.limit_bytes > limit_bytes * 98 / 100, "round {round}");
    }
}

#[test]
fn accounts_that_let_go_of_shared_code_cost_no_held_root_and_do_not_lower_the_size_limit() {
    share_and_let_go(1);
    share_and_let_go(100);
}

#[test]
fn codes_that_nothing_names_are_kept_by_the_memory_that_they_take_and_not_by_the_size_of_the_store()
{
    let options = Options { retained_roots: 128, history_bytes: 200_000, ..options() };
    let mut store = SimFs::default().open_store(options).unwrap();
    set_codes(&mut store, [(0, Bytes::from(vec![1; 4_000_000]))]);
    let mut hashes = Vec::new();
    for round in 0..50 {
        let codes = Vec::from_iter((0..100).map(|index| Bytes::from(vec![round, index])));
        hashes.extend(codes.iter().map(keccak256));
        commit_block(&mut store, Block { accounts: Vec::new(), codes });
        while store.maintain().unwrap() {}
        let kept = hashes.iter().filter(|hash| store.reader().code(hash).unwrap().is_some());
        assert!(kept.count() <= 1_000, "round {round}");
    }
    store.audit(|_| {}).unwrap();
}

#[test]
fn code_that_is_named_again_at_any_time_before_its_sweep_stays() {
    let (first, other) = (Bytes::from(vec![7; 20_000]), |round| Bytes::from(vec![round; 9_000]));
    for rounds in 0..10 {
        let mut store = SimFs::default().open_store(options()).unwrap();
        set_codes(&mut store, [(0, first.clone())]);
        // Each of these blocks begins another collection.
        for round in 0..rounds {
            set_codes(&mut store, [(0, other(round))]);
        }
        set_codes(&mut store, [(1, first.clone())]);
        for round in 20..30 {
            set_codes(&mut store, [(0, other(round))]);
            let reader = store.reader();
            for header in reader.held() {
                let account = reader.at(&header.root).unwrap().account(&key(0)).unwrap();
                assert!(account.is_none_or(|it| reader.code(&it.code_hash).unwrap().is_some()));
            }
        }
        store.audit(|_| {}).unwrap();
    }
}

/// An account for each of so many codes of `bytes`, in a store that has little slack.
fn with_small_codes(disk: &SimFs, codes: u64, bytes: usize) -> (Store, Options) {
    let options = Options { file_bytes: 16_000, slack_bytes: 200_000, ..Options::default() };
    let mut store = disk.open_store(options.clone()).unwrap();
    for first in (0..codes).step_by(100) {
        let code = |number| Bytes::copy_from_slice(&key(number).repeat(17)[..bytes]);
        set_codes(&mut store, (first..first + 100).map(|number| (number, code(number))));
    }
    (store, options)
}

#[test]
fn a_state_of_small_codes_stays_within_its_size_limit() {
    for (codes, bytes) in [(20_000, 45), (8_000, 150), (4_000, 511), (4_000, 512)] {
        let disk = SimFs::default();
        let (mut store, options) = with_small_codes(&disk, codes, bytes);
        while store.maintain().unwrap() {}
        let limit_bytes = options.disk_limit_bytes(store.stored_bytes());
        assert!(disk.used_bytes() <= limit_bytes, "{bytes}: {:?}", store.reader().sizes());
        drop(store);
        disk.open_store(options).unwrap().audit(|_| {}).unwrap();
    }
}

#[test]
fn an_opening_misses_no_small_code_that_has_rotted_and_a_repair_loses_only_that_one() {
    let sound = SimFs::default();
    let (store, options) = with_small_codes(&sound, 2_000, 45);
    store.close().unwrap();
    let (path, record) = sound
        .files()
        .into_iter()
        .filter(|path| is_log(path))
        .find_map(|path| {
            let mut records = StoreFile::read(&sound, &path).records.into_iter();
            Some((path, records.find(|record| matches!(record.holds(), Holds::Code(_)))?))
        })
        .unwrap();
    let Holds::Code(hash) = record.holds() else { unreachable!() };
    let lacks_only_that = |disk: &SimFs| {
        let store = disk.open_store(options.clone()).unwrap();
        assert_eq!(Vec::from_iter(store.debts().map(|(_, debt)| debt.code)), [Some(hash)]);
    };

    let disk = sound.copy();
    disk.flip_bit(&path, record.at.end - 1);
    assert!(matches!(disk.open_store(options.clone()), Err(Error::Damaged(_))));
    disk.repair_store(options.clone()).unwrap();
    lacks_only_that(&disk);

    // Once it has been mended, the snapshot that still lists it does no harm.
    let mut store = sound.open_store(options.clone()).unwrap();
    sound.flip_bit(&path, record.at.end - 1);
    store.reader().code(&hash).unwrap_err();
    store.mend().unwrap();
    drop(store);
    lacks_only_that(&sound);
}

/// An account that has yet to come may name any code, so none is collected.
#[test]
#[should_panic = "the joiner has passed its size limit"]
fn known_issue_a_joiner_keeps_within_its_size_limit_while_blocks_replace_much_code() {
    const CODE_BYTES: u64 = 60_000;
    let options = Options { page_bytes: 8_000, slack_bytes: 200_000, ..options() };
    let world = World::sized(0, 100, 200);
    let source = world.import(&SimFs::default(), options.clone());
    let limit_bytes = options.disk_limit_bytes(source.stored_bytes() + CODE_BYTES);
    let disk = SimFs::default();
    let mut store = disk.open_store(options).unwrap();
    store.write(&world.range(&source, Tree::Accounts, Span::ALL, 50)).unwrap();
    let mut most_bytes = 0;
    for byte in 1..=10 {
        let code = vec![byte; CODE_BYTES as usize];
        let block =
            Block { accounts: vec![with_code(B256::ZERO, &code)], codes: vec![code.into()] };
        store.roll_forward(&[block], Default::default()).unwrap();
        while store.maintain().unwrap() {}
        most_bytes = most_bytes.max(disk.used_bytes());
    }
    assert!(most_bytes <= limit_bytes + 9 * CODE_BYTES, "it has become worse: {most_bytes}");
    world.finish(&source, &mut store);
    store.declare(world.header()).unwrap();
    while store.maintain().unwrap() {}
    let kept_bytes = store.stored_bytes();
    assert!(kept_bytes < source.stored_bytes() + CODE_BYTES, "it has become worse: {kept_bytes}");
    assert!(most_bytes <= limit_bytes, "the joiner has passed its size limit");
}
