//! Healing one tree into another, by diffs and by trie nodes.

use std::collections::BTreeMap;

use alloy_primitives::{B256, Bytes, keccak256};
use larkspur_trie::{
    Diff, EMPTY_ROOT, Entry, Fingerprints, Forgery, HealedSpan, Kind, Leaves, NodeSet, Path,
    Proven, ProvenDiff, Span, Target, Tree,
};
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::Index;

use crate::oracle::Oracle;
use crate::properties::{keys, trees};
use crate::{deep, hashed_tree, key, tree_of};

/// A tree, and an older one that lacks some of its leaves or subtrees, has others, or other values.
fn pairs() -> impl Strategy<Value = (Oracle, Oracle)> {
    let edits = vec((0..5u8, any::<Index>(), any::<Index>(), keys()), 1..30);
    (trees(), edits).prop_map(|(new, edits)| {
        let mut old = BTreeMap::from_iter(new.leaves.clone());
        for (edit, at, other, fresh) in edits {
            let (key, value) = (at.get(&new.leaves).0, other.get(&new.leaves).1.clone());
            match edit {
                0 => drop(old.remove(&key)),
                1 => drop(old.insert(fresh, value)),
                2 => old.retain(|other, _| !Path::new(&key, 1 + at.index(62)).covers(other)),
                _ => drop(old.insert(key, value)),
            }
        }
        (Oracle::new(new.tree, old), new)
    })
}

fn by_nodes(new: &Oracle, target: &Target) -> ProvenDiff {
    let items = new.nodes_at(&target.paths());
    let mut nodes = NodeSet::new(&items, items.len()).unwrap();
    let proven = target.verify_nodes(target.paths(), &mut nodes).unwrap().unwrap();
    nodes.finish().unwrap();
    proven
}

/// Falls back on nodes after a collision, for which the honest peer must not be blamed.
fn by_diff(new: &Oracle, target: &Target, salt: u8) -> ProvenDiff {
    let diff = new.diff(target, salt);
    target.verify_diff(&diff).unwrap().unwrap_or_else(|| {
        assert!(!new.refutes(target, &diff, salt));
        by_nodes(new, target)
    })
}

/// Heals `old` into `new`, and returns how many round trips that took.
fn heal(old: &Oracle, new: &Oracle, fetch: impl Fn(&Target) -> ProvenDiff) -> usize {
    let (mut leaves, mut round_trips) = (BTreeMap::from_iter(old.leaves.clone()), 0);
    let mut level = vec![Path::ROOT];
    while !level.is_empty() {
        round_trips += 1;
        for path in std::mem::take(&mut level) {
            let proven = fetch(&new.target(path, old));
            new.assert_true_diff(&proven);
            level.extend(proven.missing.iter().map(|(path, _)| *path));
            for healed in proven.healed {
                leaves.retain(|key, _| !healed.place().1.contains(key));
                leaves.extend(healed.leaves().iter().map(|(key, value)| (*key, value.to_vec())));
            }
        }
    }
    assert_eq!(Vec::from_iter(leaves), new.leaves);
    round_trips
}

/// `tree` with another value under `key`.
fn changed(tree: &Oracle, key: B256, value: &[u8]) -> Oracle {
    Oracle::slots(tree.leaves.iter().cloned().chain([(key, value.to_vec())]))
}

/// A tree of 500 leaves as a target at its root, for one who has an old value in one of them.
fn one_change() -> (Oracle, Target) {
    let old = hashed_tree(500);
    let new = changed(&old, old.leaves[0].0, &[2]);
    let target = new.target(Path::ROOT, &old);
    (new, target)
}

proptest! {
    #[test]
    fn honest_diffs_and_nodes_turn_any_tree_into_any_other((old, new) in pairs(), salt: u8) {
        heal(&old, &new, |target| by_diff(&new, target, salt));
        heal(&old, &new, |target| by_nodes(&new, target));
    }

    #[test]
    fn a_diff_that_the_server_cut_short_is_still_true((old, new) in pairs(), reads in 0..4) {
        heal(&old, &new, |target| {
            let mut left = reads;
            let may_read = || { left -= 1; left >= 0 };
            let diff = target.fingerprints(0).answer(&mut &new, new.tree, 0, may_read).unwrap();
            target.verify_diff(&diff).unwrap().unwrap_or_else(|| by_nodes(&new, target))
        });
    }

    #[test]
    fn a_diff_with_a_flipped_bit_is_true_all_the_same_or_is_shown_to_be_a_lie(
        (old, new) in pairs(),
        flips in vec(any::<Index>(), 32),
    ) {
        let (target, kind) = (new.target(Path::ROOT, &old), new.tree.kind());
        let honest = new.diff(&target, 0);
        // Beside a real collision, a lie may go unnoticed.
        prop_assume!(target.verify_diff(&honest).unwrap().is_some());
        for flip in flips {
            let mut bytes = honest.encode(kind, Path::ROOT);
            let bit = flip.index(bytes.len() * 8);
            bytes[bit / 8] ^= 1 << (bit % 8);
            let Ok(diff) = Diff::decode(kind, Path::ROOT, &bytes) else { continue };
            match target.verify_diff(&diff) {
                Ok(Some(proven)) => new.assert_true_diff(&proven),
                Ok(None) => prop_assert!(new.refutes(&target, &diff, 0)),
                Err(_) => prop_assert!(diff != honest),
            }
        }
    }
}

#[test]
fn a_fingerprint_that_matches_by_chance_proves_nothing_and_blames_nobody() {
    let old = hashed_tree(500);
    let first = Path::new(&old.leaves[0].0, 1);
    let salt_of = |new: &Oracle| {
        let [ours, theirs] = [&old, new].map(|tree| keccak256(&tree.nodes[&first]));
        (0..32).find(|salt| ours[*salt] == theirs[*salt])
    };
    let mut candidates = (2..=255).map(|value| changed(&old, old.leaves[0].0, &[value]));
    let new = candidates.find(|new| salt_of(new).is_some()).unwrap();
    let (target, salt) = (new.target(Path::ROOT, &old), salt_of(&new).unwrap() as u8);
    let diff = new.diff(&target, salt);
    assert!(diff.0.iter().all(|(_, entry)| *entry == Entry::Same));
    assert!(target.verify_diff(&diff).unwrap().is_none());
    assert!(!new.refutes(&target, &diff, salt));
    assert!(new.refutes(&target, &diff, salt + 1));

    // Another peer cannot make it look like a lie by giving the hash of the node that collides.
    let mut framing = diff.clone();
    framing.0[0].1 = Entry::Hash(keccak256(&new.nodes[&first]));
    assert!(!target.refutes(&diff, salt, &target.verify_diff(&framing).unwrap().unwrap()));
}

#[test]
fn each_way_of_lying_in_a_diff_is_refuted_by_the_true_node() {
    let (new, target) = one_change();
    let invented = Leaves::from_iter([(new.leaves[0].0, [2])]);
    type Lie<'a> = &'a dyn Fn(&mut Vec<(Path, Entry)>);
    let lies: [(&str, Lie<'_>); 4] = [
        ("a change is hidden", &|diff| diff[0].1 = Entry::Same),
        ("a hash is wrong", &|diff| diff[0].1 = Entry::Hash(B256::ZERO)),
        ("leaves are left out", &|diff| diff[0].1 = Entry::Leaves(invented.clone())),
        ("a subtree is left out", &|diff| drop(diff.pop())),
    ];
    for (what, lie) in lies {
        let mut diff = new.diff(&target, 0);
        lie(&mut diff.0);
        assert!(target.verify_diff(&diff).unwrap().is_none(), "{what}");
        assert!(new.refutes(&target, &diff, 0), "{what}");
    }
}

#[test]
fn a_diff_that_no_collision_explains_is_a_forgery_at_once() {
    let (new, target) = one_change();
    let (first, key) = (Path::ROOT.child(0), new.leaves[0].0);
    let leaf = |path, key, value: &[u8]| (path, Entry::Leaves(Leaves::from_iter([(key, value)])));
    for (entries, forgery) in [
        (vec![(Path::ROOT, Entry::Hash(new.root))], Forgery::Incomplete),
        (vec![(first.child(0), Entry::Same)], Forgery::Surplus),
        (vec![(first, Entry::Same), leaf(Path::new(&key, 2), key, &[1])], Forgery::Disorder),
        (vec![leaf(Path::ROOT.child(1), key, &[1])], Forgery::Disorder),
        (vec![leaf(first, key, &[])], Forgery::Malformed),
        (vec![(first, Entry::Leaves(Leaves::default()))], Forgery::Malformed),
        (vec![leaf(first, key, &[1])], Forgery::Mismatch),
    ] {
        assert_eq!(target.verify_diff(&Diff(entries)).err(), Some(forgery));
    }
}

#[test]
fn a_true_diff_that_spells_out_what_the_sketch_covers_is_refused() {
    let (new, target) = one_change();
    let (changed, same) = (Path::ROOT.child(0), Path::ROOT.child(15));
    let hash = |path: Path| (path, Entry::Hash(keccak256(&new.nodes[&path])));
    let leaves = |tree: &Oracle, path: Path| {
        let under = tree.leaves.iter().filter(|(key, _)| path.covers(key));
        (path, Entry::Leaves(under.cloned().collect()))
    };
    let children = (0..16).map(|nibble| same.child(nibble)).filter(|it| new.nodes.contains_key(it));
    for padding in [vec![hash(same)], children.map(hash).collect(), vec![leaves(&new, changed)]] {
        let mut diff = new.diff(&target, 0);
        diff.0.retain(|(path, _)| !path.leads_to(&padding[0].0));
        diff.0.extend(padding);
        diff.0.sort_by_key(|(path, _)| *path);
        assert_eq!(target.verify_diff(&diff).err(), Some(Forgery::Surplus));
    }

    let old = tree_of([key("1"), key("2")]);
    let new = tree_of([key("1"), key("3")]);
    let both = Diff([1, 3].map(|nibble| leaves(&new, Path::ROOT.child(nibble))).into());
    assert_eq!(new.target(Path::ROOT, &old).verify_diff(&both).err(), Some(Forgery::Surplus));
}

#[test]
fn a_trie_node_is_accepted_only_where_its_hash_is_wanted() {
    let tree = hashed_tree(500);
    let [here, there] = [1, 2].map(|nibble| tree.nodes[&Path::ROOT.child(nibble)].clone());
    let target = tree.target(Path::ROOT.child(1), &tree_of([]));
    let found = |items: &[Bytes]| {
        let mut nodes = NodeSet::new(items, 1)?;
        let proven = target.verify_nodes(target.paths(), &mut nodes)?;
        nodes.finish().map(|_| proven.is_some())
    };
    assert_eq!(found(std::slice::from_ref(&here)), Ok(true));
    assert_eq!(found(&[Bytes::new()]), Ok(false));
    assert_eq!(found(&[there]), Err(Forgery::Mismatch));
    assert_eq!(found(&[here.slice(1..)]), Err(Forgery::Mismatch));
    assert_eq!(found(&[here.clone(), here]), Err(Forgery::Surplus));
}

#[test]
fn a_leaf_at_the_end_of_a_long_narrow_path_is_healed_in_few_round_trips() {
    // Each key leaves the path to the last one two nibbles further down, so it has 63 nodes.
    let leaving = (0..32).map(|depth| deep(&"0".repeat(2 * depth + 1)));
    let old = Oracle::slots(leaving.chain([deep("")]).map(|key| (key, vec![1; 32])));
    let new = changed(&old, deep(""), &[2; 32]);
    assert!(heal(&old, &new, |target| by_diff(&new, target, 0)) <= 3);
    assert!(heal(&old, &new, |target| by_nodes(&new, target)) <= 10);
}

#[test]
fn fingerprints_and_diffs_that_would_take_much_memory_do_not_decode() {
    // A full branch with the given tags, whose inner children are full branches of parts.
    let full = |tags: &[u8], below: &[u8]| [&[0xff, 0xff], tags, &below.repeat(16)].concat();
    let sixteen = full(&[0xff; 2], &[7]);
    assert!(Fingerprints::decode(&[&[0], &sixteen[..]].concat()).is_ok());
    assert!(Fingerprints::decode(&[&[0], &full(&[0; 2], &sixteen)[..]].concat()).is_err());
    let deeper = |below: Vec<u8>| full(&[0; 4], &below);
    let same = deeper(deeper(full(&[0x55; 4], &[])));
    assert_eq!(Diff::decode(Kind::Slot, Path::ROOT, &same).unwrap().0.len(), 4096);
    assert!(Diff::decode(Kind::Slot, Path::ROOT, &deeper(same)).is_err());
    // An extension of no nibbles, again and again.
    assert!(Diff::decode(Kind::Slot, Path::ROOT, &[0; 400_000]).is_err());
}

#[test]
fn a_server_that_may_read_no_more_answers_with_hashes() {
    let new = hashed_tree(20);
    let old = Oracle::slots(new.leaves.iter().map(|(key, _)| (*key, vec![2])));
    let sent = new.target(Path::ROOT, &old).fingerprints(0);
    let has_leaves = |may_read: bool| {
        let diff = sent.answer(&mut &new, new.tree, 0, || may_read).unwrap();
        diff.0.iter().any(|(_, entry)| matches!(entry, Entry::Leaves(_)))
    };
    assert!(has_leaves(true) && !has_leaves(false));
}

#[test]
fn a_node_that_was_proven_earlier_answers_only_for_the_same_path_and_hash() {
    let (new, target) = one_change();
    let proven = by_nodes(&new, &target);
    assert_eq!(target.recall(&proven.known).unwrap().missing, proven.missing);
    assert!(proven.known.bytes() > 16 * 32);

    let other_hash = Target { node: hashed_tree(500).root.into(), ..target.clone() };
    let other_path = Target { path: Path::ROOT.child(0), ..target };
    assert!(other_hash.recall(&proven.known).is_none());
    assert!(other_path.recall(&proven.known).is_none());
}

#[test]
fn only_the_empty_root_proves_that_a_tree_has_no_leaves() {
    let tree = hashed_tree(1);
    assert!(HealedSpan::empty_tree(tree.tree, tree.root).is_none());
    let healed = HealedSpan::empty_tree(tree.tree, EMPTY_ROOT).unwrap();
    assert!(healed.place() == (tree.tree, Span::ALL) && healed.leaves().is_empty());
}

#[test]
fn healed_spans_that_overlap_are_written_once_but_only_within_one_tree() {
    let trees = [1, 2].map(|byte| Tree::Storage(B256::repeat_byte(byte)));
    let spans = [0, 1, 0].map(|at| HealedSpan::empty_tree(trees[at], EMPTY_ROOT).unwrap());
    let proven = Proven::from_healed(spans.into());
    assert!(proven.ranges().iter().map(|range| range.tree).eq(trees));
}

#[test]
fn each_path_whose_node_no_hash_leads_to_excuses_one_stray_node_and_no_more() {
    let tree = hashed_tree(500);
    let target = tree.target(Path::ROOT, &tree_of([]));
    // The peer's nodes at these paths are real, but their parents were not asked for.
    let deep = Vec::from_iter(tree.nodes.keys().filter(|path| path.depth() == 2).take(2).copied());
    let items = tree.nodes_at(&[Path::ROOT, deep[0], deep[1]]);
    let finish = |asked: &[Path]| {
        let mut nodes = NodeSet::new(&items, items.len()).unwrap();
        target.verify_nodes([&[Path::ROOT], asked].concat(), &mut nodes).unwrap();
        nodes.finish()
    };
    assert_eq!(finish(&deep), Ok(items[0].len()));
    assert_eq!(finish(&deep[..1]), Err(Forgery::Mismatch));
}

#[test]
fn trie_nodes_heal_an_embedded_node_that_differs_at_once_and_no_other() {
    let old = tree_of([deep("1"), deep("2"), deep("3")]);
    let new = changed(&old, deep("2"), &[2]);
    let proven = by_nodes(&new, &new.target(Path::new(&deep("1"), 63), &old));
    let healed = proven.healed.iter().flat_map(|healed| healed.leaves().keys());
    assert!(proven.missing.is_empty() && healed.eq([&deep("2")]));
}
