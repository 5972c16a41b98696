//! Blocks that give only the fields that change, as Ethereum's access lists do.

use std::borrow::Cow;
use std::collections::BTreeMap;

use alloy_primitives::{B256, Bytes, U256, keccak256};
use larkspur_chain::{
    AccountChange, AccountEdit, AccountPatch, AccountState, AccountUpdate, Block, BlockChanges,
};
use larkspur_simfs::SimFs;
use larkspur_store::Store;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::layout::{change, commit, commit_block, key, next_header};
use crate::world::{assert_consistent, options};

/// A block, without the fields that it leaves as they were.
struct Patches(Block, Vec<AccountPatch>);

impl BlockChanges for Patches {
    fn account_count(&self) -> usize {
        self.0.account_count()
    }

    fn key(&self, at: usize) -> &B256 {
        self.0.key(at)
    }

    fn account(&self, at: usize) -> AccountEdit<'_> {
        let slots = Cow::Borrowed(&self.0.accounts[at].slots);
        AccountEdit { update: AccountUpdate::Patch(self.1[at]), wipe: false, slots }
    }

    fn codes(&self) -> &[Bytes] {
        self.0.codes()
    }
}

/// As on Ethereum, only an account that has a nonce gets code or slots, and a nonce never falls.
fn random_block(accounts: &mut BTreeMap<B256, AccountState>, rng: &mut ChaCha8Rng) -> Patches {
    let mut block = Patches(Block::default(), Vec::new());
    for (account, state) in accounts {
        let mut patch = AccountPatch::default();
        let mut slots = 0..0;
        match rng.random_range(0..12) {
            0 | 1 => patch.balance = Some(U256::ZERO),
            2 | 3 => patch.balance = Some(U256::from(rng.random::<u64>())),
            4 if account[31] % 2 == 0 => patch.nonce = Some(state.nonce + 1),
            5 if state.nonce > 0 => {
                let code = Bytes::from(vec![rng.random(); rng.random_range(0..3) * 20]);
                patch.code_hash = Some(keccak256(&code));
                if !code.is_empty() {
                    block.0.codes.push(code);
                }
            }
            6 | 7 if state.nonce > 0 => slots = 0..rng.random_range(1..60),
            _ => continue,
        }
        state.nonce = patch.nonce.unwrap_or(state.nonce);
        state.balance = patch.balance.unwrap_or(state.balance);
        state.code_hash = patch.code_hash.unwrap_or(state.code_hash);
        let value = vec![rng.random_range(1..=255); rng.random_range(0..3) * 16];
        let state = Some(*state).filter(|state| *state != AccountState::EMPTY);
        block.0.accounts.push(AccountChange { state, ..change(*account, slots.map(key), &value) });
        block.1.push(patch);
    }
    block
}

fn empty_store() -> Store {
    let mut store = SimFs::default().open_store(options()).unwrap();
    store.declare(next_header(&store, store.root())).unwrap();
    store
}

#[test]
fn patches_give_the_state_that_whole_accounts_do_however_many_blocks_are_merged() {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    let mut accounts = BTreeMap::from_iter((0..200).map(|at| (key(at), AccountState::EMPTY)));
    let mut whole = empty_store();
    let mut patched = empty_store();
    for count in [1, 1, 2, 1, 5, 3, 1, 8] {
        let blocks = Vec::from_iter((0..count).map(|_| random_block(&mut accounts, &mut rng)));
        for Patches(block, _) in &blocks {
            commit_block(&mut whole, block.clone());
        }
        // A crash may have them applied twice.
        for _ in 0..2 {
            assert_eq!(patched.root_after(&blocks), Ok(Some(whole.root())));
            patched.roll_forward(&blocks, Default::default()).unwrap();
            assert!(patched.is_complete_at(whole.root()));
        }
        patched.declare(next_header(&patched, whole.root())).unwrap();
        assert_consistent(&patched);
    }
}

#[test]
fn an_account_with_only_storage_keeps_it_when_paid_and_loses_it_when_left_empty() {
    let only_storage = |balance| {
        let state = Some(AccountState { balance, ..AccountState::EMPTY });
        AccountChange { state, ..change(key(1), (0..500).map(key), &[7]) }
    };
    let with_balance = |balance| {
        let block = Block { accounts: vec![change(key(1), [], &[])], codes: Vec::new() };
        [Patches(block, vec![AccountPatch { balance: Some(balance), ..Default::default() }])]
    };
    let mut paid = empty_store();
    commit(&mut paid, [only_storage(U256::ONE)]);
    let mut store = empty_store();
    commit(&mut store, [only_storage(U256::ZERO)]);

    assert_eq!(store.root_after(&with_balance(U256::ONE)), Ok(Some(paid.root())));
    store.roll_forward(&with_balance(U256::ONE), Default::default()).unwrap();
    assert_eq!((store.root(), store.stored_bytes()), (paid.root(), paid.stored_bytes()));
    store.roll_forward(&with_balance(U256::ZERO), Default::default()).unwrap();
    assert_eq!((store.root(), store.stored_bytes()), (empty_store().root(), 0));
}
