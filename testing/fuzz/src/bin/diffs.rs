//! Healing by diffs. It builds two trees with `alloy-trie`, and tampers with the bytes of a sketch
//! of one and of the other's answer. An honest diff must never be called a lie, whatever is
//! accepted must be true, and any sketch that decodes must get a diff that decodes.

#![no_main]

#[path = "../../../../crates/trie/tests/verifier/oracle.rs"]
#[allow(dead_code, reason = "each fuzzer uses a part of it")]
mod oracle;

use arbitrary::Arbitrary;
use larkspur_fuzz::{Edit, Key, Value, edited};
use larkspur_trie::{Diff, Fingerprints, NodeSet, Target, Tree};

use oracle::Oracle;

#[derive(Arbitrary, Debug)]
struct Input {
    of_accounts: bool,
    salt: u8,
    /// Which node of the new tree is asked for.
    node: u8,
    edits: Vec<Edit>,
    /// Each key, with its value in the old tree and in the new.
    leaves: Vec<(Key, Option<Value>, Change)>,
}

#[derive(Arbitrary, Clone, Copy, Debug)]
enum Change {
    None,
    To(Option<Value>),
}

libfuzzer_sys::fuzz_target!(|input: Input| {
    let tree = if input.of_accounts { Tree::Accounts } else { Tree::Storage(Default::default()) };
    let [old, new] = [false, true].map(|is_new| {
        let leaf = |&(key, old, change): &(Key, Option<Value>, Change)| match change {
            Change::To(new) if is_new => Some((key.full(), new?.full(tree.kind()))),
            _ => Some((key.full(), old?.full(tree.kind()))),
        };
        Oracle::new(tree, input.leaves.iter().filter_map(leaf))
    });
    let Some(path) = new.nodes.keys().cycle().nth(input.node.into()) else { return };
    let (target, salt) = (new.target(*path, &old), input.salt);

    let honest = new.diff(&target, salt);
    match target.verify_diff(&honest).expect("an honest diff is no forgery") {
        Some(proven) => new.assert_true_diff(&proven),
        None => assert!(!new.refutes(&target, &honest, salt)),
    }
    let collides = matches!(target.verify_diff(&honest), Ok(None));
    check_nodes(&new, &target);

    let forged = edited(&honest.encode(tree.kind(), *path), &input.edits);
    if let Ok(diff) = Diff::decode(tree.kind(), *path, &forged) {
        match target.verify_diff(&diff) {
            Ok(Some(proven)) => new.assert_true_diff(&proven),
            Ok(None) => assert!(collides || new.refutes(&target, &diff, salt)),
            Err(_) => {}
        }
    }

    let sketch = edited(&target.fingerprints(salt).encode(), &input.edits);
    if let Ok(theirs) = Fingerprints::decode(&sketch) {
        let diff = theirs.answer(&mut &new, tree, salt, || true).unwrap();
        let encoded = diff.encode(tree.kind(), theirs.path());
        assert_eq!(Diff::decode(tree.kind(), theirs.path(), &encoded), Ok(diff));
    }
});

/// The nodes that a snap/1 peer is asked for verify, also those that were a wrong guess.
fn check_nodes(new: &Oracle, target: &Target) {
    let items = new.nodes_at(&target.paths());
    let mut nodes = NodeSet::new(&items, items.len()).unwrap();
    new.assert_true_diff(&target.verify_nodes(target.paths(), &mut nodes).unwrap().unwrap());
    nodes.finish().unwrap();
}
