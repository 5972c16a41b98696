//! A store with a known state, and a client that asks it over the wire.

use std::collections::BTreeMap;

use alloy_primitives::{B256, Bytes, U256, keccak256};
use larkspur_chain::{AccountChange, AccountState, Block, Header, TrustedHeader};
use larkspur_serve::answer;
use larkspur_store::{Options, Reader, Store};
use larkspur_trie::{
    EMPTY_CODE, Kind, Leaves, Path, Proven, Sketch, Span, Tree, verify_accounts, verify_storage,
};
use larkspur_wire::{Encoding, Request, Response};
use tempfile::TempDir;

pub(crate) const ENCODINGS: [Encoding; 2] = [Encoding::Snap, Encoding::Packed];
pub(crate) const ROOMY: u64 = u64::MAX;
pub(crate) const RETAINED_ROOTS: u64 = 4;
pub(crate) const CODES: [&[u8]; 2] = [&[0x60; 100], &[0x61; 200]];

/// Every slot has a value of 8 bytes.
pub(crate) const SLOT_BYTES: u64 = 40;

pub(crate) struct World {
    store: Store,
    /// The accounts' keys, ascending.
    pub keys: Vec<B256>,
    pub storage: BTreeMap<B256, Leaves>,
    dir: TempDir,
}

impl World {
    /// A state with one account for each of `sizes`, in the order of keys, with that many slots.
    pub(crate) fn new(sizes: &[u64]) -> Self {
        let dir = tempfile::tempdir().unwrap();
        let retained_roots = RETAINED_ROOTS as u32;
        let options = Options { network: 1, retained_roots, ..Options::default() };
        let mut store = Store::open(dir.path(), options).unwrap();
        let keys = hashed_keys(sizes.len() as u64);
        let storage: BTreeMap<_, _> = keys.iter().zip(sizes).map(slots_of).collect();

        let mut import = store.import();
        CODES.iter().for_each(|code| import.code(code).unwrap());
        for (key, slots) in &storage {
            slots.iter().for_each(|(slot, value)| import.slot(*key, *slot, value).unwrap());
            let code_hash = if slots.is_empty() { EMPTY_CODE } else { keccak256(CODES[0]) };
            import.account(*key, 1, U256::ONE, code_hash).unwrap();
        }
        let root = import.finish().unwrap();
        store.declare(header(0, B256::ZERO, root)).unwrap();
        Self { store, keys, storage, dir }
    }

    pub(crate) fn root(&self) -> B256 {
        self.store.root()
    }

    pub(crate) fn reader(&self) -> Reader {
        self.store.reader()
    }

    /// Applies a block that gives every account its number as nonce, and a first slot of that
    /// value.
    pub(crate) fn advance(&mut self) -> Block {
        self.set_slot(B256::ZERO)
    }

    /// The same, for the slot with this key.
    pub(crate) fn set_slot(&mut self, slot: B256) -> Block {
        let number = self.store.head().unwrap().number + 1;
        let state = AccountState { nonce: number, balance: U256::ONE, code_hash: EMPTY_CODE };
        let slots = Leaves::from_iter([(slot, [number as u8])]);
        let change =
            |&key| AccountChange { key, wipe: false, state: Some(state), slots: slots.clone() };
        let block = Block { accounts: self.keys.iter().map(change).collect(), codes: Vec::new() };
        self.apply(block.clone());
        block
    }

    /// Applies a block that brings `codes`.
    pub(crate) fn deploy(&mut self, codes: Vec<Bytes>) {
        let account = |code| {
            let state = AccountState { nonce: 1, balance: U256::ONE, code_hash: keccak256(code) };
            AccountChange { key: state.code_hash, state: Some(state), ..AccountChange::default() }
        };
        self.apply(Block { accounts: codes.iter().map(account).collect(), codes });
    }

    /// Flips a bit wherever its files have `bytes`, and removes the parity that would mend that.
    pub(crate) fn damage(&self, bytes: &[u8]) {
        for entry in std::fs::read_dir(self.dir.path()).unwrap() {
            let path = entry.unwrap().path();
            if path.extension().is_some_and(|it| it == "log") {
                let mut file = std::fs::read(&path).unwrap();
                if let Some(at) = file.windows(bytes.len()).position(|it| it == bytes) {
                    file[at] ^= 1;
                    std::fs::write(path, file).unwrap();
                }
            } else if path.to_string_lossy().contains(".log.parity") {
                std::fs::remove_file(path).unwrap();
            }
        }
    }

    pub(crate) fn apply(&mut self, block: Block) {
        let parent = self.store.head().unwrap();
        let prepared = self.store.prepare(&[block]).unwrap();
        let header = header(parent.number + 1, parent.hash(), prepared.root());
        self.store.commit(prepared, header).unwrap();
    }

    pub(crate) fn ask(&self, request: &Request, encoding: Encoding) -> Response {
        ask(&self.reader(), request, encoding)
    }

    /// Asks for storage in both encodings, which must agree, and verifies the answer.
    /// Returns its counts, and whether it had a proof.
    pub(crate) fn storage(&self, accounts: &[B256], span: Span, bytes: u64) -> (Vec<u32>, bool) {
        let request = Request::GetStorageRanges {
            root: self.root(),
            accounts: accounts.to_vec(),
            span,
            bytes,
            known: 0,
        };
        let [snap, packed] = ENCODINGS.map(|encoding| self.ask(&request, encoding));
        assert_eq!(snap, packed);
        let Response::StorageRanges { slots, counts, proof } = snap else { panic!("{snap:?}") };
        let none = Leaves::default();
        let root = |key| larkspur_trie::root(Kind::Slot, self.storage.get(key).unwrap_or(&none));
        let trees: Vec<_> = accounts.iter().map(|key| (*key, root(key))).collect();
        verify_storage(&trees, span, slots, &counts, &proof).unwrap();
        (counts, !proof.is_empty())
    }

    pub(crate) fn nodes_or_codes(&self, request: &Request) -> Vec<Vec<u8>> {
        match self.ask(request, Encoding::Snap) {
            Response::ByteCodes(blobs) | Response::TrieNodes(blobs) => {
                blobs.into_iter().map(Vec::from).collect()
            }
            other => panic!("{other:?}"),
        }
    }
}

pub(crate) fn ask(reader: &Reader, request: &Request, encoding: Encoding) -> Response {
    let (id, encoding, request) = Request::decode(&request.encode(1, encoding)).unwrap();
    let response = answer(reader, &request, encoding).unwrap();
    Response::decode(&response.encode(id, encoding)).unwrap()
}

/// Asks `times` over for the diff of the account tree from an empty one.
pub(crate) fn all_leaves(root: B256, times: usize, bytes: u64) -> Request {
    let nothing = Sketch::default().fingerprints(Path::ROOT, 0).encode();
    let sketches = vec![(Tree::Accounts, nothing.into()); times];
    Request::GetTrieDiffs { root, salt: 0, sketches, bytes }
}

/// Verifies an answer with accounts.
pub(crate) fn verified(root: B256, span: Span, response: Response) -> Proven {
    let Response::AccountRange { accounts, inline, slots, proof } = response else { panic!() };
    assert!(!proof.is_empty());
    let inline: Vec<_> = inline.iter().map(|tree| (tree.account, tree.slots)).collect();
    verify_accounts(root, span, &accounts, &inline, slots, &proof).unwrap()
}

pub(crate) fn header(number: u64, parent: B256, root: B256) -> TrustedHeader {
    let header = Header { network: 1, number, parent, root, ..Header::default() };
    TrustedHeader::vouched(header, header.hash())
}

pub(crate) fn hashed_keys(count: u64) -> Vec<B256> {
    let mut keys: Vec<_> = (0..count).map(|number| keccak256(number.to_be_bytes())).collect();
    keys.sort();
    keys
}

fn slots_of((account, count): (&B256, &u64)) -> (B256, Leaves) {
    let value = [&[1], &account[..7]].concat();
    (*account, hashed_keys(*count).into_iter().map(|key| (key, &value)).collect())
}
