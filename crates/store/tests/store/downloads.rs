//! Ranges of accounts that come with their storage, cut and gathered in any way.

use alloy_primitives::B256;
use larkspur_simfs::SimFs;
use larkspur_store::{Options, Store};
use larkspur_trie::{Account, EMPTY_ROOT, Leaves, Proven, Span, Tree, verify_accounts};
use rand::Rng;
use rand::seq::SliceRandom;

use crate::world::{World, assert_consistent, in_case, options};

/// The accounts in `span`, most of them with their storage, as a lark/1 peer sends them.
fn reply(world: &mut World, source: &Store, span: Span) -> Proven {
    let range = world.range(source, Tree::Accounts, span, usize::MAX);
    let (mut accounts, mut slots, mut inline) = (Leaves::default(), Leaves::default(), Vec::new());
    for (index, (key, slim)) in (0..).zip(range.leaves(Tree::Accounts).iter()) {
        let (storage, mut value) = (world.state.leaves(Tree::Storage(*key)), slim.to_vec());
        if !storage.is_empty() && world.rng.random_ratio(9, 10) {
            Account::with_storage_root(slim, &EMPTY_ROOT, &mut value);
            storage.iter().for_each(|(key, value)| slots.push(*key, value));
            inline.push((index, storage.len() as u32));
        }
        accounts.push(*key, &value);
    }
    let ends = Vec::from_iter([&span.first].into_iter().chain(accounts.keys().last()).copied());
    let view = source.reader().latest().unwrap().1;
    let proof = view.cursor().prove(Tree::Accounts, &ends).unwrap();
    verify_accounts(source.root(), span, &accounts, &inline, slots, &proof).unwrap()
}

#[test]
fn a_download_gives_the_same_state_however_its_replies_are_cut_repeated_and_gathered() {
    for seed in 0..18 {
        in_case(format!("seed {seed}"), || download(seed));
    }
}

fn download(seed: u64) {
    let mut world = World::sized(seed, 1500, [20, 70, 900][seed as usize / 3 % 3]);
    let source = world.import(&SimFs::default(), options());
    let page_bytes = [1500, 5000, 32 << 10][seed as usize % 3];
    let disk = SimFs::default();
    let mut store = disk.open_store(Options { page_bytes, ..options() }).unwrap();

    let mut firsts = Vec::from_iter((0..seed % 4).map(|_| world.span(Tree::Accounts).last));
    firsts.push(B256::ZERO);
    firsts.sort();
    let mut spans = vec![world.span(Tree::Accounts)];
    for (index, first) in firsts.iter().enumerate() {
        spans.push(Span { first: *first, last: *firsts.get(index + 1).unwrap_or(&Span::ALL.last) });
    }
    spans.shuffle(&mut world.rng);
    let mut replies = Vec::from_iter(spans.iter().map(|span| reply(&mut world, &source, *span)));
    replies.push(Proven::from_codes(world.codes[..2].to_vec()));
    replies.shuffle(&mut world.rng);
    for replies in replies.chunks(1 + seed as usize % 2 * 2) {
        store.write_all(replies).unwrap();
        assert_consistent(&store);
    }
    assert!(store.gaps().is_empty());

    store.write(&Proven::from_codes(world.codes.clone())).unwrap();
    for key in Vec::from_iter(store.debts().map(|(key, _)| *key)) {
        store.write(&world.range(&source, Tree::Storage(key), Span::ALL, usize::MAX)).unwrap();
    }
    store.declare(world.header()).unwrap();
    assert_eq!(store.stored_bytes(), source.stored_bytes());
    world.follow(&mut store).unwrap();
    drop(store);
    let store = disk.open_store(options()).unwrap();
    store.audit(|_| {}).unwrap();
    world.state.assert_read_by(&store.reader().working());
}
