//! The roots of blocks that have no header yet, against those of `alloy-trie`.

use alloy_primitives::{B256, Bytes, keccak256};
use larkspur_chain::{AccountChange, AccountState, Block, TrustedHeader};
use larkspur_simfs::SimFs;
use larkspur_store::{Applied, Error, Store};

use crate::world::{World, apply, assert_consistent, confirm, options, submit};

fn propose(store: &mut Store, blocks: &[Block]) -> Option<B256> {
    store.propose(blocks, blocks.last().unwrap().encode()).unwrap()
}

#[test]
fn a_view_gives_the_root_of_later_blocks_however_far_the_store_has_gone_on() {
    for seed in 0..12 {
        let mut world = World::new(seed);
        let mut store = world.import(&SimFs::default(), options());
        let mut views = Vec::new();
        let mut blocks = Vec::new();
        for round in 0..6 {
            views.push(store.reader().latest().unwrap().1);
            blocks.push(if round == 3 { world.large_block(40, 40, 0xf0) } else { world.block() });
            world.commit(&mut store, blocks[round].clone()).unwrap();
            for (first, view) in views.iter().enumerate() {
                let root = view.root_after(&Vec::from_iter(&blocks[first..]));
                assert_eq!(root, Ok(world.state.root()), "seed {seed}, {first} to {round}");
            }
        }
    }
}

#[test]
fn a_plan_a_walk_of_the_index_and_a_view_give_one_root_for_any_run_of_blocks() {
    for seed in 0..40 {
        let mut world = World::new(seed);
        let mut store = world.import(&SimFs::default(), options());
        for count in [1, 3, 1, 2, 5] {
            let block = |at| {
                if (seed + at) % 7 == 0 { world.large_block(40, 40, 0xf0) } else { world.block() }
            };
            let blocks = Vec::from_iter((0..count).map(block));
            let (_, view) = store.reader().latest().unwrap();
            let roots = [
                store.prepare(&blocks).unwrap().root(),
                store.root_after(&blocks).unwrap().unwrap(),
                view.root_after(&Vec::from_iter(&blocks)).unwrap(),
            ];
            assert_eq!(roots, [world.state.root(); 3], "seed {seed}, {count} blocks");
            apply(&mut store, &blocks, world.header()).unwrap();
        }
    }
}

#[test]
fn a_block_that_does_not_bring_its_new_code_is_followed_and_never_confirmed() {
    let mut store = World::new(4).import(&SimFs::default(), options());
    let code = Bytes::from_static(b"a code that the store has");
    let state = Some(AccountState { code_hash: keccak256(&code), ..AccountState::EMPTY });
    let naming = |byte, codes| {
        let change =
            AccountChange { key: B256::repeat_byte(byte), state, ..AccountChange::default() };
        [Block { accounts: vec![change], codes }]
    };
    let header_of = |store: &Store, blocks: &[Block]| {
        let header = store.head().unwrap().child(
            0,
            store.root_after(blocks).unwrap().unwrap(),
            &blocks[0].encode(),
        );
        TrustedHeader::vouched(header, header.hash())
    };
    // The second block leaves the account's code as it was, and need not bring that.
    for blocks in [naming(1, vec![code]), naming(1, Vec::new())] {
        let header = header_of(&store, &blocks);
        confirm(&mut store, &blocks, header).unwrap();
    }
    let (blocks, head) = (naming(2, Vec::new()), store.head());
    let header = header_of(&store, &blocks);
    let applied = submit(&mut store, &blocks, header.clone());
    assert!(matches!(applied, Ok(Applied::WrongRoot)) && store.head() == head, "{applied:?}");
    apply(&mut store, &blocks, header).unwrap();
}

#[test]
fn a_view_gives_the_root_when_only_the_accounts_under_one_path_are_left() {
    for (seed, kept) in (0..12).zip([0, 1, 2, 5, 20, 60].into_iter().cycle()) {
        let mut world = World::new(seed);
        let store = world.import(&SimFs::default(), options());
        let keys = Vec::from_iter(world.state.accounts.keys().copied());
        let nibble = keys[keys.len() / 2][0] >> 4;
        let under = Vec::from_iter(keys.iter().filter(|key| key[0] >> 4 == nibble).take(kept));
        let deleted = keys.iter().filter(|key| !under.contains(key)).map(|key| (*key, None));
        let block = world.set(&Vec::from_iter(deleted), &[]);
        let (_, view) = store.reader().latest().unwrap();
        assert_eq!(view.root_after(&[&block]), Ok(world.state.root()), "seed {seed}");
    }
}

#[test]
fn a_block_is_committed_rightly_whatever_was_proposed_or_written_since_its_proposal() {
    let mut world = World::new(1);
    let mut store = world.import(&SimFs::default(), options());
    for round in 0..24 {
        let (parent, block) = (store.root(), [world.block()]);
        assert_eq!(propose(&mut store, &block), Some(world.state.root()));
        assert_eq!(store.root(), parent);
        match round % 4 {
            0 => assert_eq!(propose(&mut store, &[Block::default()]), Some(parent)),
            1 => store.reclaim().unwrap(),
            2 => while store.maintain().unwrap() {},
            _ => {}
        }
        confirm(&mut store, &block, world.header()).unwrap();
        assert_consistent(&store);
    }
}

#[test]
fn the_plan_of_a_proposal_does_not_pass_another_block_with_its_root() {
    let mut world = World::new(2);
    let mut store = world.import(&SimFs::default(), options());
    propose(&mut store, &[world.block()]);
    let applied = submit(&mut store, &[Block::default()], world.header());
    assert!(matches!(applied, Ok(Applied::WrongRoot)), "{applied:?}");
}

#[test]
fn a_proposal_whose_keys_descend_is_refused() {
    let mut store = World::new(3).import(&SimFs::default(), options());
    let change = |byte| AccountChange { key: B256::repeat_byte(byte), ..AccountChange::default() };
    let block = Block { accounts: vec![change(2), change(1)], codes: Vec::new() };
    let (_, view) = store.reader().latest().unwrap();
    assert!(matches!(view.root_after(&[&block]), Err(Error::Invalid(_))));
    assert!(matches!(store.propose(&[block], Default::default()), Err(Error::Invalid(_))));
}
