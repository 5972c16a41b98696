//! Which roots a store holds, seen only through its public interface: none that is incomplete, and
//! none that a later header shows to have been abandoned.

use std::path::Path;

use alloy_primitives::{B256, Bytes, U256, keccak256};
use larkspur_chain::{AccountChange, AccountState, Block, Header, TrustedHeader};
use larkspur_store::{Error, Options, Store};
use larkspur_trie::EMPTY_CODE;

const ACCOUNT: B256 = B256::repeat_byte(1);

fn open(dir: &Path) -> Store {
    Store::open(dir, Options { network: 1, ..Options::default() }).unwrap()
}

/// A header as a root source gives it, whose hash is that of its `name`.
fn header(name: &str, parent: &str, number: u64, root: B256) -> TrustedHeader {
    let header = Header { number, root, parent: keccak256(parent), ..Header::default() };
    TrustedHeader::vouched(header, keccak256(name))
}

/// A store with one account, which holds that state as block `A0`.
fn genesis(dir: &Path) -> Store {
    let mut store = open(dir);
    let mut import = store.import();
    import.account(ACCOUNT, 0, U256::ZERO, EMPTY_CODE).unwrap();
    let root = import.finish().unwrap();
    store.declare(header("A0", "", 0, root)).unwrap();
    store
}

/// A block that sets the account's nonce and code hash.
fn block(nonce: u64, code_hash: B256, codes: &[Bytes]) -> Block {
    let state = Some(AccountState { nonce, balance: U256::ZERO, code_hash });
    let change = AccountChange { key: ACCOUNT, state, ..AccountChange::default() };
    Block { accounts: vec![change], codes: codes.to_vec() }
}

/// Commits `block` under the header `name`, and returns its root and how the commit went.
fn commit(
    store: &mut Store,
    (name, parent, number): (&str, &str, u64),
    block: Block,
) -> (B256, Result<(), Error>) {
    let prepared = store.prepare(&[block]).unwrap();
    let root = prepared.root();
    (root, store.replace_head(prepared, header(name, parent, number, root)))
}

fn holds(store: &Store, root: B256) -> bool {
    let listed = store.reader().held().iter().any(|header| header.root == root);
    assert_eq!(listed, store.reader().at(&root).is_some());
    listed
}

#[test]
fn no_root_stays_held_that_the_new_head_replaces_or_does_not_name_as_its_parent() {
    // The chain is A0 to A3, and branch B leaves it after A1. The source moves to a block that is
    // below the old head, beside it, and just above it. Of blocks further back the store cannot tell.
    for (new_head, unknown) in [(("B2", "A1", 2), 0), (("B3", "B2", 3), 0), (("B4", "B3", 4), 1)] {
        let dir = tempfile::tempdir().unwrap();
        let mut store = genesis(dir.path());
        let [_, abandoned @ ..] = [("A1", "A0", 1), ("A2", "A1", 2), ("A3", "A2", 3)]
            .map(|name| commit(&mut store, name, block(name.2, EMPTY_CODE, &[])).0);
        assert!(abandoned.iter().all(|root| holds(&store, *root)));

        let (new_root, committed) = commit(&mut store, new_head, block(99, EMPTY_CODE, &[]));
        committed.unwrap();
        for _ in ["as it is", "after a restart"] {
            assert!(holds(&store, new_root));
            assert!(
                !abandoned[unknown..].iter().any(|root| holds(&store, *root)),
                "after {new_head:?}"
            );
            drop(store);
            store = open(dir.path());
        }
    }
}

#[test]
fn a_block_that_names_code_which_nobody_has_given_is_not_committed() {
    let dir = tempfile::tempdir().unwrap();
    let mut store = genesis(dir.path());
    let (code, other) = (Bytes::from_static(b"\x60\x01"), Bytes::from_static(b"\x60\x02"));
    let (hash, head) = (keccak256(&code), store.head());

    for codes in [&[][..], std::slice::from_ref(&other)] {
        let (root, committed) = commit(&mut store, ("A1", "A0", 1), block(1, hash, codes));
        assert!(matches!(committed, Err(Error::Incomplete(_))), "{committed:?}");
        assert!(!holds(&store, root) && store.head() == head);
    }

    commit(&mut store, ("A1", "A0", 1), block(1, hash, std::slice::from_ref(&code))).1.unwrap();
    drop(store);
    let mut store = open(dir.path());
    // Code that the store has need not come again, but what came with a refused block is not had.
    commit(&mut store, ("A2", "A1", 2), block(2, hash, &[])).1.unwrap();
    assert_eq!(store.reader().code(&hash).unwrap(), Some(code));
    let (_, committed) = commit(&mut store, ("A3", "A2", 3), block(3, keccak256(&other), &[]));
    assert_eq!(committed.is_ok(), store.reader().code(&keccak256(&other)).unwrap().is_some());
}

#[test]
fn a_root_that_the_store_does_not_have_is_neither_committed_nor_declared() {
    let dir = tempfile::tempdir().unwrap();
    let mut store = genesis(dir.path());
    let (head, wrong) = (store.head(), header("A1", "A0", 1, B256::repeat_byte(9)));

    let prepared = store.prepare(&[block(1, EMPTY_CODE, &[])]).unwrap();
    assert!(matches!(store.commit(prepared, wrong.clone()), Err(Error::Incomplete(_))));
    assert!(matches!(store.declare(wrong.clone()), Err(Error::Incomplete(_))));
    assert!(!holds(&store, wrong.root) && store.head() == head);
}

#[test]
fn a_state_with_the_right_root_is_not_declared_while_it_owes_code() {
    let dir = tempfile::tempdir().unwrap();
    let mut store = genesis(dir.path());
    let root = store
        .roll_forward(&[block(1, keccak256("missing"), &[])], Default::default())
        .unwrap()
        .root;
    assert!(matches!(store.declare(header("A1", "A0", 1, root)), Err(Error::Incomplete(_))));
    assert!(!holds(&store, root));
}

#[test]
fn a_block_that_was_prepared_before_another_was_committed_is_refused() {
    let dir = tempfile::tempdir().unwrap();
    let mut store = genesis(dir.path());
    let outdated = store.prepare(&[block(1, EMPTY_CODE, &[])]).unwrap();
    let root = outdated.root();
    commit(&mut store, ("A1", "A0", 1), block(2, EMPTY_CODE, &[])).1.unwrap();
    assert!(matches!(
        store.commit(outdated, header("A2", "A1", 2, root)),
        Err(Error::Incomplete(_))
    ));
    assert!(!holds(&store, root));
}

#[test]
fn the_roots_from_before_a_large_deletion_outlast_restarts() {
    let dir = tempfile::tempdir().unwrap();
    let options =
        Options { network: 1, slack_bytes: 1 << 20, file_bytes: 32 << 10, ..Options::default() };
    drop(genesis(dir.path()));
    let mut store = Store::open(dir.path(), options.clone()).unwrap();
    let extend = |store: &mut Store, number: u64, block| {
        commit(store, (&format!("A{number}"), &format!("A{}", number - 1), number), block)
            .1
            .unwrap();
    };
    let mut keys = Vec::from_iter((0..20_000_u32).map(|number| keccak256(number.to_be_bytes())));
    keys.sort();
    for (number, keys) in (1..).zip(keys.chunks(500)) {
        let mut block = block(1, EMPTY_CODE, &[]);
        block.accounts[0].slots = keys.iter().map(|key| (*key, [1; 32])).collect();
        extend(&mut store, number, block);
    }
    let root = store.root();
    let accounts = vec![AccountChange { key: ACCOUNT, ..AccountChange::default() }];
    extend(&mut store, 41, Block { accounts, codes: Vec::new() });
    for restarts in 0..3 {
        while store.maintain().unwrap() {}
        assert!(holds(&store, root), "after {restarts} restarts");
        store.close().unwrap();
        store = Store::open(dir.path(), options.clone()).unwrap();
    }
}
