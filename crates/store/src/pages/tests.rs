//! Pages in memory: edits, the changes between two states, and the packed form.

use std::collections::BTreeMap;

use alloy_primitives::B256;
use larkspur_trie::{Kind, Leaves, Path, Span, Tree, root};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::hashes::PageHashes;
use super::*;

fn leaves_of(page: &Page) -> Leaves {
    let mut leaves = Leaves::default();
    page.copy_leaves(0..page.entries().len(), &mut leaves);
    leaves
}

fn key(rng: &mut ChaCha8Rng) -> B256 {
    B256::repeat_byte(rng.random())
}

#[test]
fn edits_keep_no_stale_hash_and_can_be_reverted() {
    let mut rng = ChaCha8Rng::seed_from_u64(0);
    let mut page = Page::empty(Kind::Slot, Path::ROOT);
    let mut model = BTreeMap::new();
    for _ in 0..500 {
        let a = key(&mut rng);
        let b = key(&mut rng);
        let was = leaves_of(&page);
        let span = Span { first: a.min(b), last: a.max(b) };
        let mut new = BTreeMap::from_iter((0..80).map(|at| (key(&mut rng), vec![1 + at % 3; 9])));
        new.retain(|key, _| span.contains(key));
        model.retain(|key, _| !span.contains(key));
        model.extend(new.clone());
        let leaves = &Leaves::from_iter(new);
        let tree = Tree::Storage(a);
        let at = 0..leaves.len();
        let before = page.edit(&[Edit {
            tree,
            span,
            leaves,
            at,
            subtrees: &[],
            root: None,
            packed: None,
            patch: None,
        }]);
        assert_eq!(leaves_of(&page), Leaves::from_iter(model.clone()));

        let mut revert = Vec::new();
        let mut packed = Vec::new();
        encode_changes(Kind::Slot, page.buffer(), (page.entries(), &before), &mut revert).unwrap();
        page.pack(&Path::ROOT, 0..model.len(), &mut packed);
        let mut copy = Page::of_inline(&packed).unwrap();
        copy.apply(&revert).unwrap();
        assert_eq!(leaves_of(&copy), was);

        if !model.is_empty() {
            let PageHashes { node, subtrees } = page_hashes(&[Section::whole(&page)]).remove(0);
            assert_eq!(node.hash(), root(Kind::Slot, &leaves_of(&page)));
            page.learn(subtrees);
        }
    }
}

#[test]
fn the_changes_to_inline_storage_are_those_that_a_comparison_of_every_slot_finds() {
    let mut rng = ChaCha8Rng::seed_from_u64(0);
    let mut model = BTreeMap::new();
    let mut buffer = vec![1];
    let mut last = Entry {
        key: B256::ZERO,
        value: entry::Extent::before(&[], 1, 1),
        slots: Default::default(),
    };
    for _ in 0..5_000 {
        for _ in 0..rng.random_range(1..4) {
            // Their packed forms are often the same though the keys are not.
            let key = B256::right_padding_from(&[0; 3].map(|_| rng.random_range(0..3)));
            match rng.random_range(0..3) {
                0 => model.insert(key, vec![1; rng.random_range(1..3)]),
                _ => model.remove(&key),
            };
        }
        let mut packed = Vec::new();
        pack_slots(&Path::ROOT, &Leaves::from_iter(model.clone()), 0..model.len(), &mut packed);
        let next = Entry { slots: entry::Extent::append(&packed, &mut buffer), ..last };
        let [from, to] =
            [last, next].map(|it| entry::unpack_inline(&buffer, it.slots.range()).unwrap());
        let mut plain = Vec::new();
        encode_changes(Kind::Slot, &buffer, (&from, &to), &mut plain).unwrap();
        let mut nested = Vec::new();
        encode_changes(Kind::Account, &buffer, (&[last], &[next]), &mut nested).unwrap();
        let nested =
            nested.get(34..).map_or(&[][..], |mut it| crate::codec::take_bytes(&mut it).unwrap());
        assert_eq!(nested, plain);
        last = next;
    }
}

#[test]
fn packed_slots_that_do_not_ascend_or_have_a_leading_zero_are_refused() {
    let decodes = |slots: &[(u8, u8)]| {
        let leaves = Leaves::from_iter(slots.iter().map(|it| (B256::repeat_byte(it.0), [it.1])));
        let mut packed = Vec::new();
        pack_slots(&Path::ROOT, &leaves, 0..leaves.len(), &mut packed);
        Page::of_inline(&packed).is_ok()
    };
    assert!(decodes(&[(1, 1), (2, 1)]));
    assert!(!decodes(&[(2, 1), (1, 1)]) && !decodes(&[(1, 1), (1, 1)]) && !decodes(&[(1, 0)]));
}
