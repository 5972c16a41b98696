//! Reads that are compared with the model. A wrong answer panics, and a failed read is returned.

use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::thread;

use alloy_primitives::{B256, Bytes, U256, keccak256};
use larkspur_store::{Cursor, Reader, Result, View};
use larkspur_trie::{EMPTY_CODE, Leaves, Path, Tree};
use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand_chacha::ChaCha8Rng;

use super::chain::Truth;
use super::state::State;

/// The leaves of `tree` from the key `first` on.
pub(super) fn scan(cursor: &mut Cursor<'_>, tree: Tree, first: B256) -> Result<Leaves> {
    let mut leaves = Leaves::default();
    cursor.scan(tree, &first, |key, value| {
        leaves.push(*key, value);
        true
    })?;
    Ok(leaves)
}

/// The accounts of a view and the slots of its contracts, whether those exist or not.
pub(super) fn contents(view: &View, truth: &Truth) -> Result<Vec<Leaves>> {
    let trees = truth.contracts.iter().map(|key| Tree::Storage(*key)).chain([Tree::Accounts]);
    trees.map(|tree| scan(&mut view.cursor(), tree, B256::ZERO)).collect()
}

/// Checks one tree of one held root, and sometimes the slots and code of all its accounts.
pub(super) fn check_a_held_root(
    reader: &Reader,
    truth: &Truth,
    rng: &mut ChaCha8Rng,
) -> Result<()> {
    let Some(root) = reader.held().choose(rng).map(|header| header.root) else { return Ok(()) };
    // It may have expired just now.
    let Some(view) = reader.at(&root) else { return Ok(()) };
    let state = truth.states.read().get(&root).cloned().expect("it holds a root of no block");
    let tree = match rng.random_range(0..4) {
        0 => Tree::Accounts,
        1 => Tree::Storage(state.accounts.keys().choose(rng).copied().unwrap_or_default()),
        _ => Tree::Storage(*truth.contracts.choose(rng).unwrap()),
    };
    check_tree(&mut view.cursor(), &state, tree, rng)?;
    check_single_leaves(&view, &state, tree)?;
    if rng.random_ratio(1, 3) { check_accounts(reader, &view, &state) } else { Ok(()) }
}

/// A view finds these in another way than a cursor does. Beside each, it is asked for a key that differs in one bit.
fn check_single_leaves(view: &View, state: &State, tree: Tree) -> Result<()> {
    let all = state.leaves(tree, B256::ZERO);
    let some = all.keys().iter().step_by(all.len() / 6 + 1).chain(all.keys().last());
    for key in some.flat_map(|key| [*key, *key ^ B256::with_last_byte(1)]).chain([B256::ZERO]) {
        let value = all.keys().binary_search(&key).ok().map(|at| all.value(at));
        match tree {
            Tree::Accounts => assert_eq!(view.account(&key)?.map(|it| it.slim()).as_deref(), value),
            Tree::Storage(account) => assert_eq!(
                view.slot(&account, &key)?,
                U256::from_be_slice(value.unwrap_or_default())
            ),
        }
    }
    Ok(())
}

fn check_tree(
    cursor: &mut Cursor<'_>,
    state: &State,
    tree: Tree,
    rng: &mut ChaCha8Rng,
) -> Result<()> {
    let all = state.leaves(tree, B256::ZERO);
    let mut key = all.keys().choose(rng).copied().unwrap_or_default();
    if rng.random() {
        key[rng.random_range(0..32)] ^= 1 << rng.random_range(0..8);
    }
    let value = all.keys().binary_search(&key).ok().map(|at| all.value(at).to_vec());
    assert_eq!(cursor.get(tree, &key)?, value, "{key} of {tree:?}");
    // The writer may now remove the files that the cursor remembers.
    thread::yield_now();
    // The model hashes a whole tree for a proof.
    if all.len() < 50 || rng.random_ratio(1, 10) {
        let proof = state.prove(tree, &[key]).1;
        assert_eq!(cursor.prove(tree, &[key])?, proof, "{key} of {tree:?}");
        assert_eq!(nodes_toward(cursor, tree, &key)?, proof, "the nodes of {key} of {tree:?}");
    }
    let first = if rng.random() { key } else { B256::ZERO };
    assert!(scan(cursor, tree, first)? == state.leaves(tree, first), "a wrong scan of {tree:?}");
    Ok(())
}

/// The nodes on the way to `key` that are not embedded, each asked for by its path.
fn nodes_toward(cursor: &mut Cursor<'_>, tree: Tree, key: &B256) -> Result<Vec<Bytes>> {
    let mut nodes = Vec::new();
    for depth in 0..=64 {
        nodes.extend(cursor.node(tree, &Path::new(key, depth))?.filter(|node| node.len() >= 32));
    }
    Ok(nodes)
}

fn check_accounts(reader: &Reader, view: &View, state: &State) -> Result<()> {
    let (mut inline, mut unpacked) = (Vec::new(), Ok(()));
    let reach = larkspur_store::Reach { span: larkspur_trie::Span::ALL, bytes: usize::MAX };
    view.cursor().scan_accounts(reach, |key, _, slots| {
        if let Some(slots) = slots {
            let mut leaves = Leaves::default();
            unpacked = slots.scan(|slot, value| leaves.push_value(slot.join(), value));
            inline.push((key.join(), leaves));
        }
        unpacked.is_ok()
    })?;
    unpacked?;
    for (key, slots) in inline {
        assert!(slots == state.leaves(Tree::Storage(key), B256::ZERO), "wrong slots beside {key}");
    }
    for hash in state.accounts.values().map(|it| it.0.code_hash).filter(|it| *it != EMPTY_CODE) {
        assert_eq!(reader.code(&hash)?.map(keccak256), Some(hash), "a held root lacks its code");
    }
    Ok(())
}

/// What a reader's thread does: a few checks during each of the writer's steps, which unpark it.
pub(super) fn read_along(
    reader: &Reader,
    truth: &Truth,
    is_over: &AtomicBool,
    mut rng: ChaCha8Rng,
) -> Result<()> {
    while !is_over.load(SeqCst) {
        (0..2).try_for_each(|_| check_a_held_root(reader, truth, &mut rng))?;
        if rng.random_ratio(1, 10) {
            reader.scrub(|| true)?;
        }
        thread::park();
    }
    Ok(())
}
