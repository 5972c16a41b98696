//! The index by itself, with pages that are on no disk.

use alloy_primitives::B256;
use larkspur_trie::{Path, Tree};

use super::*;
use crate::files::LogPosition;
use crate::pages::Stored;

const TREE: Tree = Tree::Storage(B256::ZERO);

/// A page whose hash and place both follow from `number`.
fn page(number: u8) -> Cell {
    let base = LogPosition { file: number.into(), offset: 0 }.locate(0..100);
    Cell::Page { node: B256::repeat_byte(number).into(), stored: Stored::new(base, None) }
}

fn path(nibbles: &[u8]) -> Path {
    nibbles.iter().fold(Path::ROOT, |path, nibble| path.child(*nibble))
}

fn with_pages(paths: &[&[u8]]) -> Index {
    let mut index = Index::default();
    for (number, nibbles) in (1..).zip(paths) {
        index.set(TREE, &path(nibbles), page(number), Undo::Replace);
    }
    index
}

fn paths(pages: Vec<IndexedPage>) -> Vec<Path> {
    pages.iter().map(|page| page.path).collect()
}

#[test]
fn an_old_version_reverts_the_newest_records_unless_its_page_was_replaced_since() {
    let mut index = with_pages(&[&[]]);
    for (number, undo) in [
        (2, Undo::Revert(b"a")),
        (3, Undo::Revert(b"b")),
        (4, Undo::Replace),
        (5, Undo::Revert(b"c")),
    ] {
        index.begin_version();
        index.set(TREE, &Path::ROOT, page(number), undo);
    }
    let read = |version| {
        let root = index.root_at(TREE, version).unwrap();
        let Cell::Page { node, stored } = root.cells()[0] else { panic!("it is a page") };
        (node.hash()[0], stored.base().start.file, index.reverts(&root, 0).concat())
    };
    assert_eq!(read(4), (5, 5, b"".to_vec()));
    assert_eq!(read(3), (4, 5, b"c".to_vec()));
    assert_eq!(read(2), (3, 3, b"".to_vec()));
    assert_eq!(read(0), (1, 3, b"ba".to_vec()));
}

#[test]
fn the_pages_of_a_cleared_tree_are_held_until_the_last_version_that_has_them_expires() {
    let mut index = with_pages(&[&[1], &[2, 0], &[2, 1]]);
    let mut released = 0;
    index.begin_version();
    index.set(TREE, &Path::ROOT, Cell::Empty, Undo::Replace);
    index.expire(0, |_| released += 1);
    assert!(released == 0 && index.root_at(TREE, 0).is_some() && index.root_at(TREE, 1).is_none());
    index.expire(1, |_| released += 1);
    assert_eq!(released, 3);
    index.held_pages(|_| panic!("none is left"));
}

#[test]
fn a_hidden_tree_stays_hidden_for_the_versions_before_it_was_shown() {
    let mut index = with_pages(&[&[]]);
    index.hide(&[B256::ZERO]);
    index.begin_version();
    index.show(B256::ZERO);
    assert_eq!([0, 1].map(|version| index.root_at(TREE, version).is_some()), [false, true]);
}

#[test]
fn a_walk_misses_no_key_when_pages_are_split_and_merged_around_it() {
    let mut index = with_pages(&[&[1, 0], &[1, 1], &[2], &[3]]);
    let mut walk = Walk::all();
    assert_eq!(paths(walk.next_pages(&index, 1)), [path(&[1, 0])]);
    index.set(TREE, &path(&[1]), page(7), Undo::Replace);
    assert_eq!(paths(walk.next_pages(&index, 1)), [path(&[1])]);
    for nibble in [0, 9] {
        index.set(TREE, &path(&[2, nibble]), page(8), Undo::Replace);
    }
    assert_eq!(paths(walk.next_pages(&index, 9)), [path(&[2, 0]), path(&[2, 9]), path(&[3])]);
    assert!(walk.is_done());
}

#[test]
fn the_highest_branches_that_have_one_page_or_none_are_thin() {
    let mut index = with_pages(&[&[1, 0, 0], &[2, 0], &[3]]);
    index.set(TREE, &path(&[2, 0]), Cell::Empty, Undo::Replace);
    assert!(rehash(&mut index).is_err());
    assert_eq!(thin_branches(&index), [(TREE, path(&[1]), 1), (TREE, path(&[2]), 0)]);
}
