//! What code costs: shared, unnamed or very small.

use alloy_primitives::{Bytes, keccak256};
use larkspur_chain::Block;
use larkspur_simfs::SimFs;
use larkspur_store::{Options, Store};

use crate::layout::{commit_block, key, with_code};
use crate::world::options;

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
fn codes_that_nothing_names_are_kept_by_the_memory_that_they_take_and_not_by_the_size_of_the_store() {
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
