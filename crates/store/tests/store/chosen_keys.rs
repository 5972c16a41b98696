//! States whose keys were chosen to take the most room, in pages of the real size.

use alloy_primitives::B256;
use larkspur_chain::AccountChange;
use larkspur_simfs::{SimFs, StoreFile};
use larkspur_store::{Options, Store};
use larkspur_trie::{Span, Tree, shared_nibbles, verify_range};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::crashes::is_log;
use crate::layout::{change, commit, key};
use crate::world::in_case;

/// About the flat size of each state.
const FLAT_BYTES: usize = 6 << 20;

/// The slack is so small that it hides next to nothing.
fn options() -> Options {
    Options { retained_roots: 2, file_bytes: 64_000, slack_bytes: 400_000, ..Options::default() }
}

/// The key of `number`, with its first nibbles replaced by `path`.
fn under(path: &[u8], number: u64) -> B256 {
    let mut key = key(number);
    for (depth, nibble) in path.iter().enumerate() {
        let shift = if depth % 2 == 0 { 4 } else { 0 };
        key[depth / 2] = key[depth / 2] & !(0xf << shift) | nibble << shift;
    }
    key
}

/// Fifteen lone keys beside each of the last `depths` nibbles of `path`, which are zeros.
fn beside(path: &[u8], depths: usize) -> Vec<B256> {
    let lone = |(depth, nibble)| under(&[&path[..depth], &[nibble]].concat(), 0);
    let depths = path.len() - depths..path.len();
    depths.flat_map(|depth| (1..16).map(move |nibble| (depth, nibble))).map(lone).collect()
}

/// `count` keys under `path`, evenly spread.
fn spread(path: &[u8], count: u64) -> Vec<B256> {
    let nibbles = |at: u64| (0..4).map(move |place| (at >> (4 * place) & 0xf) as u8);
    (0..count)
        .map(|at| under(&Vec::from_iter(path.iter().copied().chain(nibbles(at))), at))
        .collect()
}

/// Makes contracts that get each of `steps` in a block of its own, and checks the size of that store
/// and of one that downloads it.
fn assert_fits(steps: &[Vec<B256>]) {
    let disk = SimFs::default();
    let mut source = disk.open_store(options()).unwrap();
    let slots: usize = steps.iter().map(Vec::len).sum();
    let contracts = Vec::from_iter((0..(FLAT_BYTES / 33 / slots) as u64).map(key));
    for step in steps {
        for contracts in contracts.chunks(1 + 5_000 / step.len()) {
            commit(&mut source, contracts.iter().map(|it| change(*it, step.clone(), &[1])));
        }
    }
    assert_is_within_limit(&disk, &mut source);

    let disk = SimFs::default();
    let mut store = disk.open_store(options()).unwrap();
    let view = source.reader().working();
    for tree in [Tree::Accounts].into_iter().chain(contracts.into_iter().map(Tree::Storage)) {
        let root = tree
            .account()
            .map_or(source.root(), |it| view.account(&it).unwrap().unwrap().storage_root);
        let mut leaves = larkspur_trie::Leaves::default();
        view.cursor()
            .scan_span(tree, Span::ALL, |key, value| {
                leaves.push(*key, value);
                true
            })
            .unwrap();
        store.write(&verify_range(tree, root, Span::ALL, leaves, &[]).unwrap()).unwrap();
    }
    store.declare(source.head().unwrap()).unwrap();
    assert_is_within_limit(&disk, &mut store);
}

fn assert_is_within_limit(disk: &SimFs, store: &mut Store) {
    while store.maintain().unwrap() {}
    let (bytes, flat_bytes) = (disk.used_bytes(), store.stored_bytes());
    assert!(bytes <= options().disk_limit_bytes(flat_bytes), "{bytes} for {flat_bytes}");
    store.audit(|_| {}).unwrap();
}

#[test]
fn lone_slots_that_come_to_lie_beside_the_path_to_full_pages_fit_the_size_limit() {
    for (depth, full) in [(4, 1_100), (20, 4_100), (58, 4_100), (58, 33_000)] {
        let path = vec![0; depth];
        assert_fits(&[spread(&path, full), beside(&path, depth)]);
    }
}

#[test]
fn a_page_of_lone_slots_fits_the_size_limit() {
    for depth in [10, 58] {
        let path = vec![0; depth];
        assert_fits(&[[spread(&path, 33), beside(&path, 10)].concat()]);
    }
}

#[test]
fn pages_that_have_just_too_many_slots_for_one_small_subtree_fit_the_size_limit() {
    for count in [33 * 16, 33 * 256] {
        assert_fits(&[spread(&[], count)]);
    }
}

#[test]
fn lone_slots_beside_pages_with_as_many_hashes_as_they_may_keep_fit_the_size_limit() {
    for (depth, depths, full) in [(2, 1, 2_400), (5, 4, 12_000), (58, 58, 60_000)] {
        let path = vec![0; depth];
        assert_fits(&[spread(&path, full), beside(&path, depths)]);
    }
}

#[test]
fn pages_with_as_many_coarse_subtrees_as_they_can_have_fit_the_size_limit() {
    for (depth, paths) in [(3, 2), (7, 5), (12, 2), (30, 7)] {
        let mut steps = [beside(&vec![0; depth], depth), Vec::new()];
        for nibble in 0..paths {
            let mut path = [0; 60];
            path[depth] = nibble;
            steps[1].extend(beside(&path, 59 - depth));
            steps[1].extend(spread(&path, 3_980));
        }
        assert_fits(&steps);
    }
}

#[test]
fn large_pages_give_the_roots_and_proofs_of_small_ones_whatever_is_changed() {
    for seed in 0..6 {
        in_case(format!("seed {seed}"), || change_large_pages(seed));
    }
}

/// Brings `store` to the head of `source`, by ranges around the accounts and slots with `keys`.
fn heal([store, source]: &mut [Store; 2], keys: &[B256]) {
    let contract = B256::repeat_byte(0xff);
    let around = |key: &B256| Span { first: *key, last: *key | B256::with_last_byte(0xff) };
    let accounts = keys.iter().chain([&contract]).map(|key| (Tree::Accounts, around(key)));
    let inline = keys.iter().map(|key| (Tree::Storage(*key), Span::ALL));
    let slots = keys.iter().map(|key| (Tree::Storage(contract), around(key)));
    let view = source.reader().working();
    for (tree, span) in accounts.chain(inline).chain(slots) {
        let root = match tree.account().map(|key| view.account(&key).unwrap()) {
            None => source.root(),
            Some(None) => continue,
            Some(Some(account)) => account.storage_root,
        };
        let mut leaves = larkspur_trie::Leaves::default();
        let keep = |key: &B256, value: &[u8]| {
            leaves.push(*key, value);
            *key < span.last
        };
        view.cursor().scan(tree, &span.first, keep).unwrap();
        let ends = Vec::from_iter([&span.first].into_iter().chain(leaves.keys().last()).copied());
        let proof = view.cursor().prove(tree, &ends).unwrap();
        store.write(&verify_range(tree, root, span, leaves, &proof).unwrap()).unwrap();
    }
    store.declare(source.head().unwrap()).unwrap();
}

/// Makes the same changes in two stores, to accounts and to the slots of one. Only the first has large pages.
fn change_large_pages(seed: u64) {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let disk = SimFs::default();
    let small = || Options { page_bytes: 4_000, ..Options::default() };
    let twin = SimFs::default().open_store(Options::default()).unwrap();
    let mut stores = [disk.open_store(small()).unwrap(), twin];
    let path = vec![0; 24 + 7 * seed as usize];
    let mut all = [spread(&path, 600), beside(&path[..17], 8), beside(&path, 2)].concat();
    // Each of these is the last beside a branch, which goes with it.
    all.extend((17..path.len() - 2).map(|depth| under(&[&path[..depth], &[1]].concat(), 0)));
    // A page that is there already takes all of a write.
    for store in &mut stores {
        commit(store, [change(B256::repeat_byte(0xff), [all[0]], &[1])]);
    }
    let mut keys = all.clone();
    let mut value = vec![1; 32];
    for round in 0..150 {
        keys.sort();
        keys.dedup();
        let account = |key: &B256| match value.is_empty() {
            true => AccountChange { state: None, ..change(*key, [], &[]) },
            false => change(*key, [B256::with_last_byte(round % 3)], &value),
        };
        let root_before = stores[0].root();
        let heals = round % 5 == 2;
        for store in &mut stores[usize::from(heals)..] {
            let contract = change(B256::repeat_byte(0xff), keys.clone(), &value);
            commit(store, keys.iter().map(account).chain([contract]));
        }
        if heals {
            heal(&mut stores, &keys);
        }
        assert_eq!(stores[0].root(), stores[1].root(), "round {round}");
        assert_eq!(stores[0].stored_bytes(), stores[1].stored_bytes(), "round {round}");
        if round == 0 {
            let logs = disk.files().into_iter().filter(|path| is_log(path));
            let records = logs.flat_map(|path| StoreFile::read(&disk, &path).records);
            assert!(records.filter(|it| it.at.len() > 8 * small().page_bytes).count() >= 2);
        }
        if round % 10 == 9 {
            for tree in [Tree::Accounts, Tree::Storage(B256::repeat_byte(0xff))] {
                for root in [stores[0].root(), root_before] {
                    let [Some(ours), Some(twins)] =
                        stores.each_ref().map(|it| it.reader().at(&root))
                    else {
                        panic!("round {round} has lost a root");
                    };
                    let proof = ours.cursor().prove(tree, &keys).unwrap();
                    assert_eq!(proof, twins.cursor().prove(tree, &keys).unwrap());
                }
            }
            stores[0].audit(|_| {}).unwrap();
        }
        // With the usual size the same pages are not large, and get the bases and deltas of any other.
        if seed % 2 == 1 && round % 25 >= 23 {
            let [first, twin] = stores;
            drop(first);
            let options = if round % 25 == 23 { Options::default() } else { small() };
            stores = [disk.open_store(options).unwrap(), twin];
        }

        value = if rng.random() { Vec::new() } else { vec![1 + round] };
        keys.clear();
        for _ in 0..rng.random_range(1..4) {
            let among = if rng.random_bool(0.3) { 0 } else { 700 };
            let mut key = all[rng.random_range(among..all.len())];
            if rng.random_bool(0.3) {
                key[rng.random_range(0..32)] ^= 1 << rng.random_range(0..8);
                all.push(key);
            }
            keys.push(key);
        }
        if rng.random_bool(0.1) {
            // All that lie beside one nibble of the path.
            let depth = path.len() - rng.random_range(1..=3);
            keys.extend(all.iter().filter(|key| shared_nibbles(key, &B256::ZERO) == depth));
        }
    }
}

#[test]
#[should_panic(expected = "a change has to read a page of")]
fn known_issue_no_choice_of_keys_makes_a_page_larger_than_hashed_keys_can() {
    let disk = SimFs::default();
    let mut store = disk.open_store(Options::default()).unwrap();
    let path = [0; 58];
    for slots in [spread(&path, 30_000), beside(&path, 58)] {
        commit(&mut store, [change(key(0), slots, &[1])]);
    }
    let logs = disk.files().into_iter().filter(|path| is_log(path));
    let records = logs.flat_map(|path| StoreFile::read(&disk, &path).records);
    let bytes = records.map(|record| record.at.len()).max().unwrap();
    assert!(bytes <= 860_000, "it has become worse: {bytes} bytes");
    assert!(bytes <= 256 << 10, "a change has to read a page of {bytes} bytes");
}
