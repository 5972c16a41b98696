//! A random state and chain, kept in plain maps and hashed by `alloy-trie`.

use std::collections::BTreeMap;

use alloy_primitives::{B256, Bytes, U256, keccak256};
use alloy_trie::{HashBuilder, Nibbles, TrieAccount};
use larkspur_chain::{AccountChange, AccountState, Block, Header, TrustedHeader};
use larkspur_simfs::SimFs;
use larkspur_store::{Applied, Debt, Gaps, Options, Sender, Store, View};
use larkspur_trie::{
    Account, EMPTY_CODE, EMPTY_ROOT, Leaves, NodeSet, Proven, Sketch, Span, Target, Tree,
    verify_range,
};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

type Slots = BTreeMap<B256, Vec<u8>>;

#[derive(Clone, Default)]
pub(crate) struct State {
    pub accounts: BTreeMap<B256, (AccountState, Slots)>,
}

impl State {
    pub(crate) fn root(&self) -> B256 {
        accounts_root(&self.leaves(Tree::Accounts))
    }

    pub(crate) fn leaves(&self, tree: Tree) -> Leaves {
        let Tree::Storage(key) = tree else {
            let slim = |(AccountState { nonce, balance, code_hash }, _): &(_, Slots),
                        key: &B256| {
                let storage_root = slots_root(&self.leaves(Tree::Storage(*key)));
                Account { nonce: *nonce, balance: *balance, storage_root, code_hash: *code_hash }
                    .slim()
            };
            return self.accounts.iter().map(|(key, account)| (*key, slim(account, key))).collect();
        };
        let slots = self.accounts.get(&key).into_iter().flat_map(|(_, slots)| slots);
        slots.map(|(key, value)| (*key, value)).collect()
    }

    /// The size of all keys and values.
    pub(crate) fn leaf_bytes(&self) -> u64 {
        let storage = self.accounts.keys().map(|key| Tree::Storage(*key));
        storage.chain([Tree::Accounts]).map(|tree| self.leaves(tree).bytes() as u64).sum()
    }

    pub(crate) fn assert_read_by(&self, view: &View) {
        let storage = self.accounts.keys().map(|key| Tree::Storage(*key));
        for tree in storage.chain([Tree::Accounts]) {
            assert_eq!(read(view, tree), self.leaves(tree), "{tree:?}");
        }
    }
}

fn oracle<'a>(leaves: impl Iterator<Item = (&'a B256, Vec<u8>)>) -> B256 {
    let mut builder = HashBuilder::default();
    leaves.for_each(|(key, value)| builder.add_leaf(Nibbles::unpack(key), &value));
    builder.root()
}

fn slots_root(leaves: &Leaves) -> B256 {
    oracle(leaves.iter().map(|(key, value)| (key, alloy_rlp::encode(value))))
}

fn accounts_root(leaves: &Leaves) -> B256 {
    oracle(leaves.iter().map(|(key, slim)| {
        let Account { nonce, balance, storage_root, code_hash } = Account::from_slim(slim).unwrap();
        (key, alloy_rlp::encode(TrieAccount { nonce, balance, storage_root, code_hash }))
    }))
}

pub(crate) fn read(view: &View, tree: Tree) -> Leaves {
    let mut leaves = Leaves::default();
    let keep = |key: &B256, value: &[u8]| {
        leaves.push(*key, value);
        true
    };
    view.cursor().scan(tree, &B256::ZERO, keep).unwrap();
    leaves
}

/// The invariant: roots are those of the stored leaves, and debts are exactly the mismatches.
pub(crate) fn assert_consistent(store: &Store) {
    let view = store.reader().working();
    let accounts = read(&view, Tree::Accounts);
    assert_eq!(store.root(), accounts_root(&accounts));
    let mut owed = Vec::new();
    for (key, slim) in accounts.iter() {
        let (storage_root, code_hash) = Account::links(slim);
        let local_root = slots_root(&read(&view, Tree::Storage(*key)));
        let has_code =
            code_hash == EMPTY_CODE || store.reader().code(&code_hash).unwrap().is_some();
        if local_root != storage_root || !has_code {
            owed.push((*key, storage_root, local_root, !has_code));
        }
    }
    let debts =
        store.debts().map(|(key, d)| (*key, d.storage_root, d.local_root, d.code.is_some()));
    assert_eq!(debts.collect::<Vec<_>>(), owed);
    store.check_debts().unwrap();
}

/// The oldest of several held roots, which is read through all later ones, has the leaves and code that it names.
pub(crate) fn assert_oldest_root_is_whole(store: &Store) {
    let reader = store.reader();
    let [oldest, _, ..] = &reader.held()[..] else { return };
    let view = reader.at(&oldest.root).unwrap();
    let accounts = read(&view, Tree::Accounts);
    assert_eq!(accounts_root(&accounts), oldest.root);
    for (key, slim) in accounts.iter() {
        let (storage_root, code_hash) = Account::links(slim);
        assert_eq!(slots_root(&read(&view, Tree::Storage(*key))), storage_root);
        assert!(code_hash == EMPTY_CODE || reader.code(&code_hash).unwrap().is_some());
    }
}

/// Those of a store in which even a small state has many pages and files.
pub(crate) fn options() -> Options {
    Options {
        network: 1,
        retained_roots: 6,
        page_bytes: 600,
        file_bytes: 8_000,
        ..Options::default()
    }
}

/// The seeds of the tests that try every fault. `LARKSPUR_SWEEP=50` tries fifty, and not one.
pub(crate) fn sweep_seeds() -> std::ops::Range<u64> {
    0..std::env::var("LARKSPUR_SWEEP").map_or(1, |seeds| seeds.parse().expect("a number of seeds"))
}

/// Runs `check`, and says which case it was if that panics.
pub(crate) fn in_case<T>(case: impl std::fmt::Display, check: impl FnOnce() -> T) -> T {
    let outcome = std::panic::catch_unwind(std::panic::AssertUnwindSafe(check));
    outcome.unwrap_or_else(|_| panic!("that was {case}"))
}

/// Opens the store and reads all of it, as a node does after an unclean stop.
pub(crate) fn open_checked(disk: &SimFs) -> larkspur_store::Result<Store> {
    disk.open_store(options()).and_then(|store| store.reader().scrub(|| true).map(|_| store))
}

/// All that a store says of itself. Given the invariant, that fixes every leaf that it has.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Summary {
    pub root: B256,
    pub debts: Vec<(B256, Debt)>,
    pub gaps: Gaps,
    pub base: Option<TrustedHeader>,
    pub tip: Option<TrustedHeader>,
    stored_bytes: u64,
}

impl Summary {
    pub(crate) fn of(store: &Store) -> Self {
        Self {
            root: store.root(),
            debts: store.debts().map(|(account, debt)| (*account, debt.clone())).collect(),
            gaps: store.gaps().clone(),
            base: store.base(),
            tip: store.tip(),
            stored_bytes: store.stored_bytes(),
        }
    }
}

#[derive(Clone)]
pub(crate) struct World {
    pub rng: ChaCha8Rng,
    pub state: State,
    number: u64,
    pub codes: Vec<Bytes>,
}

impl World {
    pub(crate) fn new(seed: u64) -> Self {
        Self::sized(seed, [3, 150, 700][seed as usize % 3], 900)
    }

    /// A state of so many accounts, the first two of which have `large_slots` slots each.
    pub(crate) fn sized(seed: u64, accounts: usize, large_slots: usize) -> Self {
        let codes = (0..4).map(|byte| Bytes::from(vec![byte; 40])).collect();
        let rng = ChaCha8Rng::seed_from_u64(seed);
        let mut world = Self { rng, state: State::default(), number: 0, codes };
        for _ in 0..accounts {
            let key = world.key(Tree::Accounts);
            let account = world.account();
            world.state.accounts.insert(key, (account, Slots::new()));
            let count = [0, 0, 0, 0, 0, 0, 1, 5][world.rng.random_range(0..8)];
            for _ in 0..if world.state.accounts.len() < 3 { large_slots } else { count } {
                let slot = (world.key(Tree::Storage(key)), world.value());
                world.state.accounts.get_mut(&key).unwrap().1.extend([slot]);
            }
        }
        world
    }

    /// A key that is often close to one that `tree` has, so that deep branches and extensions
    /// occur.
    fn key(&mut self, tree: Tree) -> B256 {
        let mut key = B256::from(self.rng.random::<[u8; 32]>());
        if let Some(near) = self.existing(tree).filter(|_| self.rng.random_ratio(2, 3)) {
            let shared = [1, 2, 5, 20, 31][self.rng.random_range(0..5)];
            key[..shared].copy_from_slice(&near[..shared]);
        }
        key
    }

    fn existing(&mut self, tree: Tree) -> Option<B256> {
        let keys: Vec<_> = match tree {
            Tree::Accounts => self.state.accounts.keys().collect(),
            Tree::Storage(key) => self.state.accounts.get(&key)?.1.keys().collect(),
        };
        (!keys.is_empty()).then(|| *keys[self.rng.random_range(0..keys.len())])
    }

    fn value(&mut self) -> Vec<u8> {
        let len = [1, 1, 4, 32][self.rng.random_range(0..4)];
        (0..len).map(|_| self.rng.random_range(1..=255)).collect()
    }

    fn account(&mut self) -> AccountState {
        let code_hash = self.codes.get(self.rng.random_range(0..12)).map_or(EMPTY_CODE, keccak256);
        let balance = U256::from(self.rng.random::<u64>());
        AccountState { nonce: self.rng.random_range(0..300), balance, code_hash }
    }

    pub(crate) fn span(&mut self, tree: Tree) -> Span {
        let (a, b) = (self.key(tree), self.key(tree));
        Span { first: a.min(b), last: a.max(b) }
    }

    pub(crate) fn header(&self) -> TrustedHeader {
        let hash = |number: u64| B256::left_padding_from(&number.to_be_bytes());
        let (number, root) = (self.number, self.state.root());
        let header =
            Header { number, root, parent: hash(number.wrapping_sub(1)), ..Header::default() };
        TrustedHeader::vouched(header, hash(number))
    }

    pub(crate) fn import(&self, disk: &SimFs, options: Options) -> Store {
        self.import_into(disk.open_store(options).unwrap())
    }

    pub(crate) fn import_into(&self, mut store: Store) -> Store {
        let mut import = store.import();
        for (key, (account, slots)) in &self.state.accounts {
            slots.iter().for_each(|(slot, value)| import.slot(*key, *slot, value).unwrap());
            import.account(*key, account.nonce, account.balance, account.code_hash).unwrap();
        }
        self.codes.iter().for_each(|code| import.code(code).unwrap());
        assert_eq!(import.finish().unwrap(), self.state.root());
        store.declare(self.header()).unwrap();
        store
    }

    /// Makes the next block. Some clear a whole run of slots, so that kept branches collapse.
    pub(crate) fn block(&mut self) -> Block {
        let mut keys: Vec<_> = (0..12).map(|_| self.key(Tree::Accounts)).collect();
        keys.extend((0..12).filter_map(|_| self.existing(Tree::Accounts)));
        let large = self.state.accounts.iter().filter(|(_, (_, slots))| slots.len() > 50);
        keys.extend(large.map(|(key, _)| *key));
        keys.sort();
        keys.dedup();
        self.number += 1;
        let accounts = keys.into_iter().map(|key| self.change(key)).collect();
        Block { accounts, codes: self.codes.clone() }
    }

    /// Makes the next block, in which these accounts are deleted or become as given.
    pub(crate) fn set(
        &mut self,
        accounts: &[(B256, Option<AccountState>)],
        codes: &[Bytes],
    ) -> Block {
        self.number += 1;
        let mut changes = Vec::new();
        for &(key, state) in accounts {
            self.state.accounts.remove(&key);
            self.state.accounts.extend(state.map(|state| (key, (state, Slots::new()))));
            changes.push(AccountChange { key, wipe: true, state, slots: Leaves::default() });
        }
        Block { accounts: changes, codes: codes.to_vec() }
    }

    /// Applies to `store` the block that has just been made.
    pub(crate) fn commit(&self, store: &mut Store, block: Block) -> larkspur_store::Result<()> {
        store.commit(store.prepare(&[block])?, self.header())
    }

    /// Makes the next block, and applies it to `store`.
    pub(crate) fn follow(&mut self, store: &mut Store) -> larkspur_store::Result<()> {
        let block = self.block();
        self.commit(store, block)
    }

    /// A block that adds and changes slots of one account, and deletes those below a first byte.
    pub(crate) fn large_block(&mut self, new: usize, changed: usize, cleared: u8) -> Block {
        let key = B256::repeat_byte(7);
        let (state, mut slots) =
            self.state.accounts.remove(&key).unwrap_or((self.account(), Slots::new()));
        let mut keys: Vec<_> =
            slots.keys().step_by(slots.len() / changed.max(1) + 1).copied().collect();
        keys.extend((0..new).map(|_| B256::from(self.rng.random::<[u8; 32]>())));
        let mut changes: Slots = keys.into_iter().map(|key| (key, self.value())).collect();
        changes.extend(slots.keys().filter(|key| key[0] < cleared).map(|key| (*key, Vec::new())));
        slots.extend(changes.clone());
        slots.retain(|_, value| !value.is_empty());
        self.state.accounts.insert(key, (state, slots));
        self.number += 1;
        let change = AccountChange {
            key,
            wipe: false,
            state: Some(state),
            slots: changes.into_iter().collect(),
        };
        Block { accounts: vec![change], codes: self.codes.clone() }
    }

    fn change(&mut self, key: B256) -> AccountChange {
        let tree = Tree::Storage(key);
        if self.rng.random_ratio(1, 25) {
            self.state.accounts.remove(&key);
            return AccountChange { key, ..AccountChange::default() };
        }
        let (wipe, state) = (self.rng.random_ratio(1, 25), self.account());
        let mut changed = Slots::new();
        for _ in 0..[0, 0, 3, 3, 3, 40][self.rng.random_range(0..6)] {
            changed.extend([(self.key(tree), self.value())]);
            changed.extend(self.existing(tree).map(|key| (key, self.value())));
        }
        let (cleared, clear) = (self.span(tree), self.rng.random_ratio(1, 6));
        let (account, slots) = self.state.accounts.entry(key).or_insert((state, Slots::new()));
        *account = state;
        slots.retain(|_, _| !wipe);
        let gone = slots.keys().filter(|key| clear && cleared.contains(key));
        changed.extend(gone.map(|key| (*key, Vec::new())));
        slots.extend(changed.clone());
        slots.retain(|_, value| !value.is_empty());
        AccountChange { key, wipe, state: Some(state), slots: changed.into_iter().collect() }
    }

    /// The first `most` leaves of `span` at the source's head, proven by it.
    pub(crate) fn range(&self, source: &Store, tree: Tree, span: Span, most: usize) -> Proven {
        let view = source.reader().latest().unwrap().1;
        let mut leaves = Leaves::default();
        let mut cursor = view.cursor();
        let keep = |key: &B256, value: &[u8]| {
            leaves.push(*key, value);
            leaves.len() < most && *key < span.last
        };
        cursor.scan(tree, &span.first, keep).unwrap();
        let ends: Vec<_> = [&span.first].into_iter().chain(leaves.keys().last()).copied().collect();
        let root = match tree {
            Tree::Accounts => source.root(),
            Tree::Storage(key) => view.account(&key).unwrap().unwrap().storage_root,
        };
        verify_range(tree, root, span, leaves, &cursor.prove(tree, &ends).unwrap()).unwrap()
    }

    /// All that healing finds to differ between `store` and the source's head, in one write.
    pub(crate) fn heal(&self, source: &Store, store: &Store) -> Proven {
        let local = store.reader().working();
        let view = source.reader().latest().unwrap().1;
        let (mut cursor, mut facts) = (view.cursor(), Vec::new());
        let storage = self
            .state
            .accounts
            .keys()
            .map(|key| (Tree::Storage(*key), view.account(key).unwrap().unwrap().storage_root));
        let trees = storage.chain([(Tree::Accounts, source.root())]);
        let mut wanted: Vec<_> = trees
            .filter(|(_, root)| *root != EMPTY_ROOT)
            .map(|(tree, root)| (tree, larkspur_trie::Path::ROOT, root.into()))
            .collect();
        while let Some((tree, path, hash)) = wanted.pop() {
            let local = Sketch::read(&mut local.cursor(), tree, path).unwrap();
            let items = [cursor.node(tree, &path).unwrap().unwrap()];
            let mut nodes = NodeSet::new(&items, 1).unwrap();
            let target = Target { tree, path, node: hash, local };
            let diff = target.verify_nodes(vec![path], &mut nodes).unwrap().unwrap();
            wanted.extend(diff.missing.iter().map(|&(path, child)| (tree, path, child)));
            facts.extend(diff.healed);
        }
        Proven::from_healed(facts)
    }

    /// Brings `store` to the source's head with one range for each tree.
    pub(crate) fn finish(&self, source: &Store, store: &mut Store) {
        store.write(&self.range(source, Tree::Accounts, Span::ALL, usize::MAX)).unwrap();
        store.write(&Proven::from_codes(self.codes.clone())).unwrap();
        for key in store.debts().map(|(key, _)| *key).collect::<Vec<_>>() {
            store.write(&self.range(source, Tree::Storage(key), Span::ALL, usize::MAX)).unwrap();
        }
    }
}

/// Hands `store` a validator's blocks, the last of which has `header`.
pub(crate) fn submit(
    store: &mut Store,
    blocks: &[Block],
    header: TrustedHeader,
) -> larkspur_store::Result<Applied> {
    store.apply(&encoded(blocks, &header), Sender::Validator)
}

/// Applies a peer's blocks, which must make `store` complete at `header`.
pub(crate) fn apply(
    store: &mut Store,
    blocks: &[Block],
    header: TrustedHeader,
) -> larkspur_store::Result<()> {
    store.apply(&encoded(blocks, &header), Sender::Peer)?;
    assert_eq!(store.head(), Some(header));
    Ok(())
}

/// Submits blocks that must be confirmed.
pub(crate) fn confirm(
    store: &mut Store,
    blocks: &[Block],
    header: TrustedHeader,
) -> larkspur_store::Result<()> {
    submit(store, blocks, header).map(|it| assert!(matches!(it, Applied::Checked), "{it:?}"))
}

/// Leaves `store` as a failure does that comes after the last piece of a validator's blocks.
pub(crate) fn write_pieces(store: &mut Store, blocks: &[Block]) -> larkspur_store::Result<()> {
    store.roll_back()?;
    store.roll_forward(blocks, Default::default()).map(drop)
}

/// `blocks` with consecutive headers, of which only the last has the right root.
fn encoded(blocks: &[Block], header: &TrustedHeader) -> Vec<(TrustedHeader, Bytes)> {
    let with_header = |(back, block): (usize, &Block)| {
        let earlier = Header { number: header.number - back as u64, ..**header };
        let own = if back == 0 {
            header.clone()
        } else {
            TrustedHeader::vouched(earlier, earlier.hash())
        };
        (own, block.encode())
    };
    blocks.iter().rev().enumerate().rev().map(with_header).collect()
}
