//! Code by hash, and nodes by path.

use alloy_primitives::{B256, keccak256};
use larkspur_trie::{EMPTY_CODE, Kind, Node, NodeRef, Path, Tree};
use larkspur_wire::Request;

use crate::world::{CODES, ROOMY, World};

fn nodes(world: &World, paths: &[Option<(Tree, Path)>], bytes: u64) -> Vec<Vec<u8>> {
    world.nodes_or_codes(&Request::GetTrieNodes {
        root: world.root(),
        paths: paths.to_vec(),
        bytes,
    })
}

#[test]
fn code_comes_in_order_with_repeats_and_the_empty_code_but_without_the_unknown() {
    let world = World::new(&[1]);
    let [a, b] = CODES.map(keccak256);
    let hashes = vec![B256::ZERO, b, EMPTY_CODE, a, b];
    let codes =
        |bytes| world.nodes_or_codes(&Request::GetByteCodes { hashes: hashes.clone(), bytes });
    assert_eq!(codes(ROOMY), [CODES[1], &[], CODES[0], CODES[1]]);
    assert_eq!(codes(200), [CODES[1], &[], CODES[0]]);
    assert_eq!(codes(0), [CODES[1]]);
}

#[test]
fn every_node_of_a_tree_can_be_had_by_its_path() {
    let world = World::new(&[&[1500], &[0; 499][..]].concat());
    let storage_root = larkspur_trie::root(Kind::Slot, &world.storage[&world.keys[0]]);
    let storage = Tree::Storage(world.keys[0]);
    for (tree, root, leaves) in [(Tree::Accounts, world.root(), 500), (storage, storage_root, 1500)]
    {
        let (mut level, mut found) = (vec![(Path::ROOT, NodeRef::from(root))], 0);
        while !level.is_empty() {
            let paths: Vec<_> = level.iter().map(|(path, _)| Some((tree, *path))).collect();
            let answer = paths.chunks(1024).flat_map(|paths| nodes(&world, paths, ROOMY));
            for ((path, wanted), node) in std::mem::take(&mut level).into_iter().zip(answer) {
                assert_eq!(keccak256(&node), wanted.hash());
                match Node::decode(tree.kind(), path, &node).unwrap() {
                    Node::Inner(children) => level.extend(children),
                    Node::Leaf(..) => found += 1,
                }
            }
        }
        assert_eq!(found, leaves);
    }
}

#[test]
fn an_impossible_path_gets_an_empty_node_in_its_place() {
    let world = World::new(&[0; 300]);
    let under_a_leaf = (10..=64).map(|depth| Path::new(&world.keys[7], depth));
    let mut paths: Vec<_> = under_a_leaf.map(|path| Some((Tree::Accounts, path))).collect();
    let without_storage = Tree::Storage(world.keys[0]);
    paths.extend([None, Some((without_storage, Path::ROOT)), Some((Tree::Accounts, Path::ROOT))]);
    let mut answer = nodes(&world, &paths, ROOMY);
    assert_eq!(answer.len(), paths.len());
    assert_eq!(answer.pop().map(keccak256), Some(world.root()));
    assert!(answer.iter().all(|node| node.is_empty()));
}

#[test]
fn a_path_under_a_missing_account_ends_the_answer() {
    let world = World::new(&[3; 10]);
    let root = Some((Tree::Accounts, Path::ROOT));
    let missing = Some((Tree::Storage(B256::with_last_byte(1)), Path::ROOT));
    assert_eq!(nodes(&world, &[root, missing, root], ROOMY).len(), 1);
    assert_eq!(nodes(&world, &[root, root], 0).len(), 1);
    assert_eq!(nodes(&world, &[], ROOMY).len(), 0);
}
