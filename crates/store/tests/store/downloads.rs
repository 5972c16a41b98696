//! Ranges of accounts that come with their storage, cut and gathered in any way.

use alloy_primitives::{B256, keccak256};
use larkspur_simfs::{SimFs, StoreFile};
use larkspur_store::{Options, Store};
use larkspur_trie::{Account, EMPTY_ROOT, Leaves, Proven, Span, Tree, verify_accounts};
use rand::Rng;
use rand::seq::SliceRandom;

use crate::crashes::{CRASHES, crashed};
use crate::world::{Summary, World, assert_consistent, in_case, open_checked, options};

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

/// A state whose keys are hashes, so that no branch has tiny pages.
fn hashed_world(seed: u64, accounts: usize, large_slots: usize) -> World {
    let mut world = World::sized(seed, accounts, large_slots);
    for (key, (account, slots)) in std::mem::take(&mut world.state.accounts) {
        let slots = slots.into_iter().map(|(key, value)| (keccak256(key), value)).collect();
        world.state.accounts.insert(keccak256(key), (account, slots));
    }
    world
}

/// What an empty store says after `replies`, and the records of its pages.
fn written(replies: &[Proven], page_bytes: usize, is_packed: bool) -> (Summary, Vec<Vec<u8>>) {
    const PAGE: u8 = larkspur_simfs::Record::PAGE;
    let disk = SimFs::default();
    let mut store = disk.open_store(Options { page_bytes, ..options() }).unwrap();
    let written = if is_packed { store.write_all(replies) } else { store.write_toward(0, replies) };
    written.unwrap();
    assert_consistent(&store);
    let logs = disk.files().into_iter().filter(|path| path.extension() == Some("log".as_ref()));
    let records = logs.flat_map(|path| StoreFile::read(&disk, &path).records);
    let mut pages = Vec::from_iter(records.map(|it| it.payload).filter(|it| it[0] == PAGE));
    pages.sort();
    (Summary::of(&store), pages)
}

#[test]
fn pages_that_are_packed_beforehand_are_those_that_the_writer_would_make() {
    let mut world = hashed_world(1, 2500, 1000);
    let source = world.import(&SimFs::default(), options());
    let large = world.state.accounts.iter().filter(|(_, (_, slots))| slots.len() > 100);
    let trees = large.map(|(key, _)| Tree::Storage(*key)).chain([Tree::Accounts]);
    let apart = Vec::from_iter(trees.map(|tree| world.range(&source, tree, Span::ALL, usize::MAX)));
    let with_inline = [reply(&mut world, &source, Span::ALL)];
    for page_bytes in [24 << 10, 32 << 10, 64 << 10] {
        let [packed, plain] = [true, false].map(|is_packed| written(&apart, page_bytes, is_packed));
        assert!(packed.1.len() > 16 && packed == plain, "with pages of {page_bytes} bytes");

        // The writer spells a short length of inline storage in one byte, and the packer in two.
        let [packed, plain] = [true, false].map(|is_packed| {
            let (summary, pages) = written(&with_inline, page_bytes, is_packed);
            (summary, Vec::from_iter(pages.iter().map(|page| page[..36].to_vec())))
        });
        assert!(packed == plain, "with inline storage, and pages of {page_bytes} bytes");
    }
}

#[test]
fn a_crash_among_writes_that_bypass_the_cache_leaves_the_checkpoint_or_a_later_write_whole() {
    let mut world = hashed_world(2, 4, 0);
    world.large_block(12_000, 0, 0);
    let tree = Tree::Storage(B256::repeat_byte(7));
    let source = world.import(&SimFs::default(), options());
    let disk = SimFs::default();
    let mut store = disk.open_store(Options { file_bytes: 20_000, ..options() }).unwrap();
    store.write(&world.range(&source, Tree::Accounts, Span::ALL, usize::MAX)).unwrap();
    store.reader().checkpoint().unwrap();

    let mut allowed = vec![Summary::of(&store)];
    let mut rest = Some(Span::ALL);
    while let Some(span) = rest {
        let range = world.range(&source, tree, span, 3_000);
        assert!(range.bytes() > 192 * options().page_bytes, "it would go through the cache");
        rest = span.after(&range.ranges()[0].span.last);
        let has_checkpoint = allowed.len() == 2;
        let ((), moments) = disk.record(|| {
            store.write(&range).unwrap();
            if has_checkpoint {
                store.reader().checkpoint().unwrap();
            }
        });
        allowed.push(Summary::of(&store));
        for (at, moment) in moments.iter().enumerate() {
            for way in 0..CRASHES.len() {
                let opened = open_checked(&crashed(moment, way, at)).unwrap();
                assert!(allowed.contains(&Summary::of(&opened)), "crash {way} at change {at}");
            }
        }
        if has_checkpoint {
            allowed.drain(..2);
        }
    }
    assert_consistent(&store);
}

#[test]
fn a_large_tree_that_is_owed_is_written_without_reading_anything() {
    let world = hashed_world(3, 100, 2000);
    let source = world.import(&SimFs::default(), options());
    let disk = SimFs::default();
    let mut store = disk.open_store(Options::default()).unwrap();
    store.write(&world.range(&source, Tree::Accounts, Span::ALL, usize::MAX)).unwrap();
    let (key, _) = world.state.accounts.iter().find(|(_, (_, slots))| slots.len() > 100).unwrap();
    let reads = disk.reads();
    store.write(&world.range(&source, Tree::Storage(*key), Span::ALL, usize::MAX)).unwrap();
    assert_eq!(disk.reads(), reads);
    assert!(store.debts().all(|(account, debt)| account != key || !debt.owes_storage()));
    assert_consistent(&store);
}
