use std::collections::{BTreeMap, BTreeSet};

use alloy_primitives::{B256, U256, keccak256};
use larkspur_chain::{AccountState, Block};
use larkspur_store::{Options, Store};
use larkspur_trie::{Account, EMPTY_CODE, EMPTY_ROOT, Leaves};
use proptest::prelude::*;

use super::*;
use crate::Validators;
use crate::spec::{Chain, State, Values};

fn state() -> State {
    State {
        accounts: 2_000,
        contracts: 300,
        slots: 20_000,
        giants: vec![5_000, 700],
        codes: 40,
        ..State::default()
    }
}

/// The streamed state and its codes. It checks the order of the parts on the way.
fn streamed(genesis: &Genesis) -> (Snapshot, BTreeMap<B256, usize>) {
    let (mut accounts, mut codes, mut slots) =
        (Snapshot::new(), BTreeMap::new(), Leaves::default());
    let done = genesis.stream(|part| {
        match part {
            Part::Code(code) => assert!(codes.insert(keccak256(code), code.len()).is_none()),
            Part::Slots(_, run) => run.iter().for_each(|(key, value)| slots.push(*key, value)),
            Part::Account(key, state) => {
                assert!(accounts.last_key_value().is_none_or(|(last, _)| last < key));
                assert!(slots.keys().is_sorted_by(|a, b| a < b));
                accounts.insert(*key, (*state, std::mem::take(&mut slots)));
            }
        }
        Ok::<_, ()>(())
    });
    assert!(done.is_ok());
    (accounts, codes)
}

fn trees(state: &State) -> Vec<Leaves> {
    let accounts = streamed(&Genesis::new(1, state)).0.into_values();
    let mut trees: Vec<_> = accounts.map(|(_, slots)| slots).filter(|s| !s.is_empty()).collect();
    trees.sort_by_key(|tree| std::cmp::Reverse(tree.len()));
    trees
}

/// Applies a block as a node would. Returns how many leaves it added, altered and removed.
fn apply(block: &Block, state: &mut Snapshot) -> [u32; 3] {
    let mut counts = [0; 3];
    let mut count =
        |before: bool, after: bool| counts[usize::from(before) + usize::from(!after)] += 1;
    for change in &block.accounts {
        let old = state.remove(&change.key);
        if old.as_ref().map(|(old, _)| *old) != change.state {
            count(old.is_some(), change.state.is_some());
        }
        let old = old.filter(|_| !change.wipe).map(|(_, slots)| slots).unwrap_or_default();
        let mut slots: BTreeMap<_, _> = old.iter().map(|(key, value)| (*key, value)).collect();
        for (key, value) in change.slots.iter() {
            let before = slots.insert(*key, value);
            assert_ne!(before.unwrap_or_default(), value, "a change changes something");
            count(before.is_some(), !value.is_empty());
        }
        let slots = slots.into_iter().filter(|(_, value)| !value.is_empty()).collect();
        state.extend(change.state.map(|new| (change.key, (new, slots))));
    }
    counts
}

#[test]
fn the_first_state_has_exactly_the_sizes_asked_for() {
    let (accounts, codes) = streamed(&Genesis::new(1, &state()));
    let sizes: Vec<_> = trees(&state()).iter().map(Leaves::len).collect();
    assert_eq!((accounts.len(), sizes.len(), sizes.iter().sum()), (2_000, 300, 20_000));
    assert!(sizes.contains(&5_000) && sizes.contains(&700) && sizes[299] >= 3);
    // The largest of the others has twice the spare slots of the next.
    assert!((sizes[1] - 3).abs_diff(2 * (sizes[2] - 3)) <= 2);

    let used: BTreeSet<_> = accounts.values().map(|(state, _)| state.code_hash).collect();
    assert_eq!(used, codes.keys().copied().chain([EMPTY_CODE]).collect());
    assert_eq!(codes.len(), 40);
    assert!((4_000..6_000).contains(&(codes.values().sum::<usize>() / 40)));
}

#[test]
fn values_are_as_long_as_asked_for() {
    let lengths = |values| -> Vec<usize> {
        trees(&State { values, ..state() })[0].iter().map(|(_, value)| value.len()).collect()
    };
    assert_eq!(BTreeSet::from_iter(lengths(Values::Small)), (1..=4).collect());
    assert_eq!(BTreeSet::from_iter(lengths(Values::Full)), [32].into());
    let mixed = lengths(Values::Mixed);
    for (range, expected) in [(1..=8, 2_500), (20..=20, 1_250), (32..=32, 1_250)] {
        assert!(mixed.iter().filter(|len| range.contains(*len)).count().abs_diff(expected) < 125);
    }
}

#[test]
fn the_share_of_twins_has_the_same_storage_as_another() {
    for (twins, expected) in [(0.0, 0), (0.2, 60)] {
        let trees = trees(&State { twins, ..state() });
        let twins = trees.iter().filter(|a| trees.iter().filter(|b| a == b).count() > 1);
        assert_eq!(twins.count(), expected);
    }
}

#[test]
fn the_share_of_clustered_keys_has_6_to_60_nibbles_in_common_with_another() {
    let giant = &trees(&State { clustered: 0.3, ..state() })[0];
    let shared = |pair: &[B256]| U256::from_be_bytes((pair[0] ^ pair[1]).0).leading_zeros() / 4;
    let clumped: Vec<_> = giant.keys().windows(2).filter(|pair| shared(pair) >= 6).collect();
    assert!(clumped.iter().copied().flatten().collect::<BTreeSet<_>>().len().abs_diff(1_500) < 8);
    let depths: BTreeSet<_> = clumped.into_iter().map(shared).collect();
    assert!(depths.contains(&7) && depths.contains(&59));
}

#[test]
fn a_client_finds_every_leaf_by_its_address_and_position() {
    let mut model =
        Model::new(Genesis::new(1, &State { clustered: 0.1, ..state() }), &Chain::default());
    model.reach(3);
    let (genesis, snapshot) = (model.genesis(), model.snapshot(2));
    assert_eq!(genesis.position(7, 2), Some(B256::with_last_byte(2)));
    for leaf in (1..=3).flat_map(|number| model.changes(number)) {
        let found = snapshot.get(&keccak256(genesis.address(leaf.account())));
        let state = found.map(|(state, _)| *state);
        assert_eq!(model.account(leaf.account(), 2), state);
        let code_hash = state.map_or(EMPTY_CODE, |state| state.code_hash);
        assert_eq!(keccak256(model.code(leaf.account(), 2)), code_hash);
        if let Leaf::Slot(account, slot) = leaf
            && let Some(position) = genesis.position(account, slot)
        {
            let value = found.and_then(|(_, slots)| {
                Some(slots.value(slots.keys().binary_search(&keccak256(position)).ok()?))
            });
            assert_eq!(
                model.slot(account, slot, 2),
                U256::from_be_slice(value.unwrap_or_default())
            );
        }
    }
}

#[test]
fn blocks_insert_and_delete_their_shares_and_a_third_of_their_changes_are_accounts() {
    let chain = Chain { changes_per_root: 300, wipes_per_root: 0.0, ..Chain::default() };
    let mut model = Model::new(Genesis::new(1, &state()), &chain);
    let mut state = model.snapshot(0);
    for _ in 0..20 {
        let block = model.advance();
        let [added, _, removed] = apply(&block, &mut state);
        assert!(added == 45 && (13..=15).contains(&removed), "{added} {removed}");
        assert_eq!(block.accounts.iter().map(|change| change.slots.len()).sum::<usize>(), 200);
    }
}

#[test]
fn a_burst_multiplies_the_changes_of_the_blocks_that_it_covers() {
    let second = std::time::Duration::from_secs(1);
    let burst = Some(spec::Burst { every: 8 * second, lasts: 3 * second, factor: 3.0 });
    let chain = Chain { changes_per_root: 30, burst, wipes_per_root: 0.0, ..Chain::default() };
    let mut model = Model::new(Genesis::new(1, &state()), &chain);
    model.reach(11);
    let changes: Vec<_> = (1..=11).map(|number| model.changes(number).len()).collect();
    assert_eq!(changes, [30, 30, 30, 30, 90, 60, 30, 30, 90, 60, 30]);
}

#[test]
fn inserts_and_deletes_change_places_again_and_again() {
    let (changes_per_root, reverse_every) = (300, Some(3));
    let chain = Chain { changes_per_root, reverse_every, wipes_per_root: 0.0, ..Chain::default() };
    let mut model = Model::new(Genesis::new(1, &state()), &chain);
    let mut state = model.snapshot(0);
    let added = [(); 10].map(|()| apply(&model.advance(), &mut state)[0]);
    assert_eq!(added, [45, 45, 45, 15, 15, 15, 45, 45, 45, 15]);
}

#[test]
fn the_flat_size_is_known_at_every_block_without_going_through_the_state() {
    let flat_bytes = |model: &Model| {
        let (snapshot, mut bytes, mut codes) = (model.snapshot(model.number()), 0, BTreeSet::new());
        for (state, slots) in snapshot.values() {
            let AccountState { nonce, balance, code_hash } = *state;
            let storage_root = if slots.is_empty() { EMPTY_ROOT } else { B256::ZERO };
            bytes += 32 + Account { nonce, balance, storage_root, code_hash }.slim().len();
            bytes += slots.bytes();
        }
        codes.extend((0..40).map(|contract| model.code(contract, model.number())));
        (bytes + codes.iter().map(|code| code.len()).sum::<usize>()) as i64
    };
    let state = State { accounts: 200, contracts: 40, slots: 300, codes: 25, ..State::default() };
    let chain =
        Chain { changes_per_root: 60, deletes: 0.4, wipes_per_root: 1.5, ..Chain::default() };
    let (mut model, mut growth) =
        (Model::new(Genesis::new(1, &state), &chain), FlatGrowth::default());
    let first = flat_bytes(&model);
    for _ in 0..40 {
        model.advance();
        assert_eq!(first + growth.catch_up(&model), flat_bytes(&model));
    }
}

#[test]
fn a_steeper_law_changes_fewer_distinct_leaves() {
    let distinct = [0.0, 1.0, 3.0].map(|hot_skew| {
        let chain = Chain { changes_per_root: 100, hot_skew, inserts: 0.0, ..Chain::default() };
        let mut model = Model::new(Genesis::new(1, &state()), &chain);
        model.reach(30);
        (1..=30).flat_map(|number| model.changes(number)).collect::<BTreeSet<_>>().len()
    });
    assert!(distinct[0] > 2_600 && distinct[1] < 2_100 && distinct[2] < 400, "{distinct:?}");
}

#[test]
fn wipes_hit_giants_too_and_half_come_back_small() {
    let chain = Chain { changes_per_root: 0, wipes_per_root: 300.0, ..Chain::default() };
    let mut model = Model::new(Genesis::new(1, &state()), &chain);
    model.reach(40);
    assert!(model.snapshot(1).values().all(|(_, slots)| slots.is_empty()));
    let blocks: Vec<_> = (2..=40).map(|number| model.block(number)).collect();
    let changes = blocks.iter().flat_map(|block| &block.accounts);
    let back: Vec<_> = changes.filter(|change| change.state.is_some()).collect();
    assert!(back.iter().all(|change| (3..10).contains(&change.slots.len())));
    assert!((120..180).contains(&back.iter().map(|c| c.key).collect::<BTreeSet<_>>().len()));
}

/// Published figures were measured on these states, and machines of one run each work them out.
#[test]
fn a_seed_gives_the_same_state_and_blocks_for_good() {
    let hash = |seed| {
        let state = State { twins: 0.1, clustered: 0.1, ..state() };
        let chain = Chain { changes_per_root: 200, wipes_per_root: 2.0, ..Chain::default() };
        let mut bytes = Vec::new();
        dump::write(Model::new(Genesis::new(seed, &state), &chain), 20, &mut bytes).unwrap();
        keccak256(bytes).to_string()
    };
    assert_eq!(hash(1), "0x44cd9796228ae0f90dfab41d45f885a08fcc5e894a95dfa140297aa76fc071b7");
    assert_ne!(hash(1), hash(2));
}

prop_compose! {
    fn any_state()(
        plain in 0..80u32,
        ordinary in 0..12u32,
        giants in prop::collection::vec(1..200u32, 0..3),
        (min_slots, spare) in (0..5u32, 0..300u32),
        storage_skew in prop::sample::select(vec![0.0, 0.7, 1.0, 50.0]),
        (twins, clustered) in (0.0..=1.0, 0.0..=1.0),
        (codes, code_bytes) in (1..20u32, 1..40u32),
        values in prop::sample::select(vec![Values::Small, Values::Real]),
    ) -> State {
        let contracts = ordinary + giants.len() as u32;
        let slots = giants.iter().sum::<u32>() + ordinary * min_slots + spare * ordinary.min(1);
        let accounts = plain + contracts;
        State {
            accounts, contracts, slots, giants, min_slots, storage_skew, values, codes, code_bytes,
            twins, clustered, token: false, aged_by: 0,
        }
    }
}

prop_compose! {
    fn any_model()(
        seed: u64,
        state in any_state(),
        changes_per_root in 0..150u32,
        hot_skew in prop::sample::select(vec![0.0, 1.0, 9.0]),
        (inserts, deletes) in (0.0..=1.0, 0.0..=1.0),
        wipes_per_root in prop::sample::select(vec![0.0, 0.0, 0.5, 3.0]),
    ) -> Model {
        let deletes = deletes * (1.0 - inserts);
        let chain =
            Chain { changes_per_root, hot_skew, inserts, deletes, wipes_per_root, ..Chain::default() };
        Model::new(Genesis::new(seed, &state), &chain)
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(96))]

    #[test]
    fn the_streamed_state_and_its_blocks_give_what_the_model_says(mut model in any_model()) {
        let (mut state, _) = streamed(model.genesis());
        let slots: usize = state.values().map(|(_, slots)| slots.len()).sum();
        assert_eq!((state.len() + slots) as u64, model.genesis().state().leaves());
        model.reach(20);
        for number in 1..=20 {
            assert_eq!(state, model.snapshot(number - 1));
            let block = Block::decode(&model.block(number).encode()).unwrap();
            for change in block.accounts.iter().filter(|change| !state.contains_key(&change.key)) {
                let hash = change.state.unwrap().code_hash;
                assert!(hash == EMPTY_CODE || block.codes.iter().any(|code| keccak256(code) == hash));
            }
            apply(&block, &mut state);
        }
    }

    #[test]
    fn a_store_that_loads_the_state_and_its_blocks_has_the_roots_of_alloy_trie(mut model in any_model()) {
        let dir = tempfile::tempdir().unwrap();
        let mut store = Store::open(dir.path(), Options::default()).unwrap();
        let first_state = model.genesis().import(&mut store, &|_| {}).unwrap();
        assert_eq!((first_state.root, first_state.leaves), (model.root(0), model.genesis().state().leaves()));
        let blocks: Vec<_> = (0..8).map(|_| model.advance()).collect();
        store.declare(Validators::new(1, &Chain::default()).first(first_state.root)).unwrap();
        assert_eq!(store.prepare(&blocks).unwrap().root(), model.root(8));

        let (accounts, codes) = streamed(model.genesis());
        let view = store.reader().at(&first_state.root).unwrap();
        let flat = |(key, (_, slots)): (&B256, &(_, Leaves))| {
            32 + view.account(key).unwrap().unwrap().slim().len() + slots.bytes()
        };
        assert_eq!(first_state.flat_bytes as usize, accounts.iter().map(flat).chain(codes.into_values()).sum::<usize>());
    }

    #[test]
    fn a_block_changes_exactly_so_many_leaves(seed: u64, state in any_state(), count in 0..300u32) {
        let chain = Chain { changes_per_root: count, wipes_per_root: 0.0, ..Chain::default() };
        let mut model = Model::new(Genesis::new(seed, &state), &chain);
        let mut state = model.snapshot(0);
        for _ in 0..5 {
            assert_eq!(apply(&model.advance(), &mut state).iter().sum::<u32>(), count);
        }
    }
}

#[test]
fn the_blocks_that_age_a_state_change_so_many_leaves_and_neither_add_nor_remove_any() {
    let chain =
        Chain { missed_blocks: 2, changes_per_root: 90, wipes_per_root: 0.0, ..Chain::default() };
    let mut model = Model::new(Genesis::new(1, &State { aged_by: 2_500, ..state() }), &chain);
    let mut state = model.snapshot(0);
    let changes = (0..model.past_blocks()).map(|_| apply(&model.advance(), &mut state));
    let changes: Vec<_> = changes.collect();
    assert_eq!(changes[..3], [[0, 1_000, 0], [0, 1_000, 0], [0, 500, 0]]);
    assert!(changes[3..].iter().map(|counts| counts.iter().sum::<u32>()).eq([90, 90]));
}

#[test]
fn real_values_and_codes_repeat_and_compress_as_mainnets_do() {
    let state = State {
        accounts: 60_000,
        contracts: 50_000,
        slots: 400_000,
        giants: vec![100_000],
        codes: 2_000,
        values: Values::Real,
        ..State::default()
    };
    let packed_share =
        |bytes: Vec<u8>| zstd::bulk::compress(&bytes, 1).unwrap().len() as f64 / bytes.len() as f64;
    let genesis = Genesis::new(1, &state);
    let values: Vec<_> = (0..10_000).map(|slot| genesis.value(0, slot, 0).to_vec()).collect();
    let mean_bytes = values.concat().len() as f64 / 1e4;
    let with_lengths = values.iter().flat_map(|value| [&[value.len() as u8][..], value].concat());
    let codes = (0..50).flat_map(|code| genesis.code(code));
    let shares = [packed_share(with_lengths.collect()), packed_share(codes.collect())];
    println!("{mean_bytes} bytes a value; values and codes pack to {shares:?}");
    assert!((9.0..14.0).contains(&mean_bytes), "{mean_bytes}");
    assert!((0.5..0.7).contains(&shares[0]) && (0.28..0.37).contains(&shares[1]), "{shares:?}");

    let mut users = vec![0; 2_000];
    (0..50_000).for_each(|account| users[genesis.code_of(account).unwrap() as usize] += 1);
    assert!(users.iter().copied().eq((0..2_000).map(|code| genesis.users_of(code))));
    let percents = [1, 10, 100, 1_000].map(|top| users[..top].iter().sum::<u32>() / 500);
    assert_eq!(percents, [8, 49, 83, 95]);
}
