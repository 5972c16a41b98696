//! A small state with known values, and the chain that it belongs to.

use std::path::Path;
use std::sync::LazyLock;
use std::time::{Duration, UNIX_EPOCH};

use alloy_primitives::{Address, B256, U256, keccak256};
use larkspur_chain::{
    AccountChange, AccountState, Block, Genesis, Header, Network, SecretKey, SignedHeader,
    TrustedHeader, address_of,
};
use larkspur_store::{Options, Store};
use larkspur_trie::{EMPTY_CODE, Leaves};

/// Has a balance that grows by one with each block.
pub(crate) const USER: Address = Address::repeat_byte(0x11);
/// Has [`CODE`], and its number plus one in each of its first 200 slots.
pub(crate) const CONTRACT: Address = Address::repeat_byte(0x22);
pub(crate) const CODE: &[u8] = b"\x60\x00";

pub(crate) fn validator() -> SecretKey {
    "01".repeat(32).parse().unwrap()
}

/// Its roots stay fresh for longer than any test runs.
pub(crate) fn network() -> Network {
    let text = format!(
        "id = 7\nroot_interval = '1h'\nretained_roots = 2\nvalidators = ['{}']",
        address_of(&validator())
    );
    Network { genesis: Some(Genesis::new(7, 0, B256::ZERO)), ..Network::parse(&text).unwrap() }
}

/// A store in `dir` that is whole at block 0.
pub(crate) fn genesis(dir: &Path) -> Store {
    std::fs::create_dir_all(dir).unwrap();
    let options = Options { network: 7, retained_roots: 2, ..Options::default() };
    let mut store = Store::open(dir, options).unwrap();
    let mut slots: Vec<_> = (0..200).map(|n| (keccak256(B256::with_last_byte(n)), n + 1)).collect();
    let mut addresses: Vec<_> = (0..=255).map(Address::repeat_byte).collect();
    slots.sort();
    addresses.sort_by_key(|address| keccak256(address));

    let mut import = store.import();
    import.code(CODE).unwrap();
    for address in addresses {
        let mut code_hash = EMPTY_CODE;
        if address == CONTRACT {
            code_hash = keccak256(CODE);
            for (key, value) in &slots {
                import.slot(keccak256(address), *key, &[*value]).unwrap();
            }
        }
        import.account(keccak256(address), 3, U256::from(100), code_hash).unwrap();
    }
    let root = import.finish().unwrap();
    store.declare(sign(Header { root, timestamp_ms: started_ms(), ..Header::default() })).unwrap();
    store
}

/// Applies the next block to `store`, and returns it.
pub(crate) fn advance(store: &mut Store) -> (TrustedHeader, Block) {
    advance_at(store, started_ms())
}

/// The same, for a block that was made at `timestamp_ms`.
pub(crate) fn advance_at(store: &mut Store, timestamp_ms: u64) -> (TrustedHeader, Block) {
    let number = store.head().unwrap().number + 1;
    let state = AccountState { nonce: 3, balance: U256::from(100 + number), code_hash: EMPTY_CODE };
    let change = AccountChange {
        key: keccak256(USER),
        wipe: false,
        state: Some(state),
        slots: Leaves::default(),
    };
    let block = Block { accounts: vec![change], codes: Vec::new() };
    (apply(store, &block, timestamp_ms), block)
}

/// Applies `block` to `store`, and returns its header.
pub(crate) fn apply(store: &mut Store, block: &Block, timestamp_ms: u64) -> TrustedHeader {
    let parent = store.head().unwrap();
    let prepared = store.prepare(std::slice::from_ref(block)).unwrap();
    let header = sign(parent.child(timestamp_ms, prepared.root(), &block.encode()));
    store.commit(prepared, header.clone()).unwrap();
    header
}

/// The timestamp of all headers by default, so that every store made here is of the same chain.
fn started_ms() -> u64 {
    static STARTED: LazyLock<Duration> = LazyLock::new(|| UNIX_EPOCH.elapsed().unwrap());
    STARTED.as_millis() as u64
}

fn sign(header: Header) -> TrustedHeader {
    let header = Header { network: 7, genesis: network().genesis_hash(), ..header };
    network().trust(SignedHeader::sign(header, &[validator()])).unwrap()
}
