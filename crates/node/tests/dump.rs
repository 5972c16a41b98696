//! Loading genesis files and dumps, and writing a state back out.

use alloy_primitives::{Address, B256, U256, keccak256};
use alloy_trie::TrieAccount;
use alloy_trie::root::{state_root_unhashed, storage_root_unhashed};
use larkspur::DataDir;
use larkspur::dump::{self, Error};
use larkspur_chain::Network;
use larkspur_store::{Options, Store};

const NETWORK: u64 = 5;
const ONE: Address = Address::repeat_byte(1);
const TWO: Address = Address::repeat_byte(2);

/// Loads `text` into a new data folder, and checks that a failure leaves nothing in it.
fn network() -> Network {
    Network::parse(&format!("id = {NETWORK}\nroot_interval = '2s'\nretained_roots = 8")).unwrap()
}

fn root_of(text: &str) -> Result<B256, Error> {
    let dir = tempfile::tempdir()?;
    let loaded = dump::load(text.as_bytes(), &dir.path().into(), &network(), 0);
    assert_eq!(dir.path().read_dir()?.count(), usize::from(loaded.is_ok()));
    loaded.map(|header| header.root)
}

fn genesis() -> String {
    format!(
        r#"{{"config": {{"chainId": 5}}, "nonce": "0x0000000000000042", "alloc": {{
            "{TWO}": {{"balance": "0x10", "nonce": "0x2", "code": "0x6001",
                       "storage": {{"0x01": "0x0007", "02": "00"}}}},
            "{ONE:x}": {{"balance": "0"}}
        }}}}"#
    )
}

fn expected_root() -> B256 {
    let contract = TrieAccount {
        nonce: 2,
        balance: U256::from(16),
        storage_root: storage_root_unhashed([(B256::with_last_byte(1), U256::from(7))]),
        code_hash: keccak256([0x60, 0x01]),
    };
    state_root_unhashed([(ONE, TrieAccount::default()), (TWO, contract)])
}

#[test]
fn a_genesis_keeps_its_empty_accounts_and_drops_its_zero_slots() {
    assert_eq!(root_of(&genesis()).unwrap(), expected_root());
}

#[test]
fn a_dump_may_name_an_account_after_its_slots_or_by_its_key_alone() {
    let (root, key) = (expected_root(), keccak256(ONE));
    let contract = r#""balance": "16", "nonce": 2, "code": "0x6001", "storage": {"0x01": "07"}"#;
    let empty = format!(r#""balance": "0", "key": "{key}""#);
    let lines = format!(r#"{{"root": "{root}"}} {{{contract}, "address": "{TWO}"}} {{{empty}}}"#);
    let object = format!(
        r#"{{"root": "{root:x}", "accounts": {{"pre({key})": {{{empty}}}, "{TWO}": {{{contract}}}}}}}"#
    );
    assert_eq!([root_of(&lines).unwrap(), root_of(&object).unwrap()], [root; 2]);
}

#[test]
fn an_export_loads_again_and_a_second_load_harms_nothing() {
    let dir = tempfile::tempdir().unwrap();
    let datadir = DataDir::from(dir.path());
    dump::load(genesis().as_bytes(), &datadir, &network(), 0).unwrap();
    let again = dump::load(&br#"{"alloc": {}}"#[..], &datadir, &network(), 0);
    assert!(matches!(again, Err(Error::Occupied)));

    let mut exported = Vec::new();
    let store = Store::open(datadir.state(), Options::default()).unwrap();
    dump::export(&store.reader(), &mut exported).unwrap();
    assert_eq!(root_of(str::from_utf8(&exported).unwrap()).unwrap(), expected_root());
}

#[test]
fn a_genesis_cut_short_anywhere_is_refused() {
    let text = genesis();
    for len in (0..text.len()).step_by(23) {
        assert!(matches!(root_of(&text[..len]), Err(Error::Malformed(_))), "cut at {len}");
    }
}

#[test]
fn a_wrong_file_is_refused_with_what_is_wrong() {
    let account = |fields: &str| format!(r#"{{"address": "{ONE}", "balance": "1"{fields}}}"#);
    let (zero, long) = (B256::ZERO, "11".repeat(33));
    for (text, complaint) in [
        ("[]".into(), "expected a genesis or a state dump at line 1"),
        (r#"{"config": {}}"#.into(), "expected `alloc`"),
        (r#"{"config": {"chainId": 6}, "alloc": {}}"#.into(), "for chain 6"),
        (r#"{"alloc": {"0x12": {"balance": "1"}}}"#.into(), "`0x12` is not an address"),
        (r#"{"accounts": {}, "next": "0x01"}"#.into(), "only one page"),
        (r#"{"balance": "1"}"#.into(), "neither `address` nor `key`"),
        (format!(r#"{{"alloc": {{"{ONE}": {{}}}}}}"#), "no `balance`"),
        (format!(r#"{{"root": "{zero}"}} {}"#, account("")), "cut short"),
        (account("").repeat(2), "listed twice"),
        (account(r#", "Balance": "2""#), "`Balance` is given twice"),
        (account(r#", "storage": {"0x01": "01"}, "storage": {}"#), "`storage` is given twice"),
        (r#"{"config": {"chainId": 6, "chainId": 5}, "alloc": {}}"#.into(), "given twice"),
        (r#"{"chainId": 6, "config": {}, "alloc": {}}"#.into(), "for chain 6"),
        (r#"{"chainId": 6, "config": {"chainId": 5}, "alloc": {}}"#.into(), "two different"),
        (format!(r#"{{"root": "{zero}"}} {{"root": "{}"}}"#, expected_root()), "two different"),
        (account(r#", "storage": {"": "01"}"#), "no digits"),
        (account(r#", "storage": {"0x01": "0x"}"#), "no digits"),
        (account(r#", "nonce": """#), "a whole number"),
        (account(r#", "storage": {"0x01": "01", "0x0001": "02"}"#), "listed twice"),
        (account(r#", "storage": {"0x01": "01", "0x0001": "00"}"#), "listed twice"),
        (account(&format!(r#", "storage": {{"0x01": "{long}"}}"#)), "longer than 32 bytes"),
        (account(&format!(r#", "key": "{zero}""#)), "not the hash of its address"),
        (
            account(&format!(r#", "codeHash": "{zero}", "code": "0x00""#)),
            "not the hash of its code",
        ),
        (account(&format!(r#", "codeHash": "{zero}""#)), "--nocode"),
        (account(&format!(r#", "code": "0x{}""#, "60".repeat((8 << 20) + 1))), "over 8 MiB"),
    ] {
        let error = root_of(&text).unwrap_err().to_string();
        assert!(error.contains(complaint), "{text:.200}: {error}");
    }
}

#[test]
fn a_balance_of_any_length_is_exported_and_loaded_again() {
    let alloc = (1..=77).map(|digits| {
        let balance = U256::from(10).pow(U256::from(digits));
        format!(r#""{}": {{"balance": "{balance:#x}"}}"#, Address::repeat_byte(digits))
    });
    let genesis = format!(r#"{{"alloc": {{{}}}}}"#, Vec::from_iter(alloc).join(","));
    let dir = tempfile::tempdir().unwrap();
    let datadir = DataDir::from(dir.path());
    let root = dump::load(genesis.as_bytes(), &datadir, &network(), 0).unwrap().root;
    let mut exported = Vec::new();
    dump::export(&Store::open_to_read(datadir.state()).unwrap().reader(), &mut exported).unwrap();
    assert_eq!(root_of(str::from_utf8(&exported).unwrap()).unwrap(), root);

    // A genesis has no root that would show a wrong guess.
    let ambiguous = format!(r#"{{"alloc": {{"{ONE}": {{"balance": "{}"}}}}}}"#, "1".repeat(64));
    assert!(root_of(&ambiguous).unwrap_err().to_string().contains("decimal or hex"));
}

#[test]
fn fields_are_read_in_any_case_of_letters_as_go_ethereum_does() {
    let mut text = genesis();
    for (small, other) in [("nonce", "Nonce"), ("code", "CODE"), ("storage", "Storage")] {
        text = text.replace(small, other);
    }
    assert_eq!(root_of(&text).unwrap(), expected_root());
    let other_chain = root_of(r#"{"Config": {"ChainID": 6}, "Alloc": {}}"#);
    assert!(matches!(other_chain, Err(Error::OtherChain { stated: 6, .. })));
}

#[test]
fn an_account_that_is_listed_under_one_address_and_names_another_is_refused() {
    let text = format!(r#"{{"alloc": {{"{ONE}": {{"balance": "1", "address": "{TWO}"}}}}}}"#);
    assert!(root_of(&text).unwrap_err().to_string().contains("not the one that it is under"));
}

#[test]
fn a_field_that_may_change_the_state_and_is_not_understood_is_refused_by_name() {
    let file = |top: &str, account: &str| {
        format!(r#"{{{top} "accounts": {{"{ONE}": {{{account} "balance": "1"}}}}}}"#)
    };
    let root = expected_root();
    for (text, complaint) in [
        (file("", r#""constructor": "0x602a600055","#), "`constructor` may change"),
        (file("", r#""storge": {"0x01": "0x02"},"#), "`storge` may change"),
        (file(r#""params": {"accountStartNonce": "0x100000"},"#, ""), "`params` may change"),
        (file(&format!(r#""genesis": {{"stateRoot": "{root}"}},"#), ""), "`genesis` may change"),
        (file(r#""config": {"accountStartNonce": 7},"#, ""), "`accountStartNonce` may change"),
        (file(r#""alloc": {},"#, ""), "only one list"),
        (file("", &format!(r#""root": "{root}","#)), "--nostorage"),
        (format!(r#"{{"alloc": {{}}, "stateHash": "{root}"}}"#), "kept elsewhere"),
    ] {
        let error = root_of(&text).unwrap_err().to_string();
        assert!(error.contains(complaint), "{text}: {error}");
    }
}

#[test]
fn a_setting_that_is_not_known_to_leave_the_first_state_alone_is_refused_by_name() {
    let mint = format!(r#"{{"blockTimestamp": 0, "initialMint": {{"{ONE}": "0x64"}}}}"#);
    let admins = format!(r#"{{"blockTimestamp": 0, "adminAddresses": ["{ONE}"]}}"#);
    for (name, value) in [
        ("contractNativeMinterConfig", &*mint),
        ("txAllowListConfig", &admins),
        ("warpConfig", "{}"),
        ("bor", r#"{"blockAlloc": {}}"#),
        ("arbitrum", "{}"),
        ("binaryTrieTime", "0"),
        ("enableVerkleAtGenesis", "true"),
        ("someForkTime", "0"),
        ("alloc", "{}"),
    ] {
        let text = genesis().replace(r#""chainId""#, &format!(r#""{name}": {value}, "chainId""#));
        let error = root_of(&text).unwrap_err().to_string();
        assert!(error.contains(&format!("`{name}` may change the state")), "{error}");
    }
}

#[test]
fn notes_header_fields_nulls_and_a_true_state_root_change_nothing() {
    let root = expected_root();
    let top =
        format!(r#""_why": "a test", "gasLimit": "0x1", "other": null, "stateRoot": "{root}","#);
    let text = genesis()
        .replace(r#""alloc""#, &format!(r#"{top} "alloc""#))
        .replace("0x0000000000000042", "0000000000000042")
        .replace(
            r#""chainId""#,
            r#""cancunTime": 0, "clique": {"period": 5}, "verkleTime": null, "chainId""#,
        )
        .replace(r#""code""#, r#""comment": "a token", "privateKey": "11", "code""#);
    assert_eq!(root_of(&text).unwrap(), root);
}

#[test]
fn each_spelling_that_go_ethereum_or_anvil_has_gives_the_root_of_the_plain_one() {
    let root = |fields| root_of(&format!(r#"{{"alloc": {{"{ONE}": {{{fields}}}}}}}"#)).unwrap();
    for (spelled, plain) in [
        (r#""balance": 20000000000000000001"#, r#""balance": "20000000000000000001""#),
        (r#""balance": "0X10""#, r#""balance": "16""#),
        (r#""balance": "01", "storage": null, "code": null, "nonce": null"#, r#""balance": "1""#),
        (r#""balance": 1, "storage": {"0x0": "0x2"}"#, r#""balance": 1, "storage": {"00": "02"}"#),
    ] {
        assert_eq!(root(spelled), root(plain), "{spelled}");
    }
}
