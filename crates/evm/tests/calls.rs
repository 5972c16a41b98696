//! The bounds on a call, and the choice of its rules. `testing/interop` compares results with go-ethereum's.

use std::io;
use std::time::{Duration, Instant};

use alloy_primitives::{Address, B256, Bytes, U256};
use larkspur_evm::{Call, Code, Error, Failure, Fork, ForkConfig, Header, Request, Rules, State};
use larkspur_trie::Account;
use serde_json::{Value, from_value, json};

const CONTRACT: Address = Address::repeat_byte(0xc0);
const INNER: Address = Address::with_last_byte(0xaa);

/// Calls [`INNER`] with all the gas, and succeeds whatever becomes of that.
const CALLS_INNER: &str = "0x5f5f5f5f5f60aa5af100";

const PATIENCE: Duration = Duration::from_secs(600);

/// Every account has a megabyte of code of its own, and no slot can be read.
struct Broken;

impl State for Broken {
    type Error = io::Error;

    fn account(&self, key: &B256) -> io::Result<Option<Account>> {
        Ok(Some(Account { code_hash: *key, ..Account::default() }))
    }

    fn slot(&self, _: &B256, _: &B256) -> io::Result<U256> {
        Err(io::Error::other("a bad sector"))
    }

    fn code(&self, _: &B256) -> io::Result<Code> {
        Ok(Bytes::from(vec![0; 1 << 20]).into())
    }

    fn block_hash(&self, _: u64) -> io::Result<B256> {
        Err(io::Error::other("a hash that is not held"))
    }
}

/// A call in which `code` runs as [`INNER`].
fn call(code: &str, time: Duration) -> Call<Broken> {
    let state = json!({ CONTRACT.to_string(): { "code": CALLS_INNER }, INNER.to_string(): { "code": code } });
    let request = Request {
        transaction: from_value(json!({ "to": CONTRACT })).unwrap(),
        state: from_value(state).unwrap(),
        ..Request::default()
    };
    let header = Header { number: 9, gas_limit: 200_000_000, ..Header::default() };
    Call::new(request, Broken, &header, 1, Fork::Prague.into(), Instant::now() + time).unwrap()
}

/// A call of `code` at a block with a difficulty, as BNB Smart Chain has, under a fork that the operator has named.
fn call_on_other_chain(code: &str, block: Value) -> Call<Broken> {
    let no_code = json!({ "code": "0x" });
    let state = json!({
        CONTRACT.to_string(): { "code": code },
        Address::with_last_byte(0x64).to_string(): no_code,
        Address::left_padding_from(&[0xde, 0xad]).to_string(): no_code,
        Address::with_last_byte(0x65).to_string(): { "code": "0xfe" },
    });
    let request = Request {
        transaction: from_value(json!({ "to": CONTRACT })).unwrap(),
        state: from_value(state).unwrap(),
        block: from_value(block).unwrap(),
    };
    let header = Header {
        difficulty: U256::from(2),
        mix_hash: B256::repeat_byte(7),
        gas_limit: 1 << 25,
        ..Header::default()
    };
    let rules = Rules::chosen(Fork::Cancun, None);
    Call::new(request, Broken, &header, 56, rules, Instant::now() + PATIENCE).unwrap()
}

#[test]
fn a_chain_with_a_difficulty_gives_that_and_not_its_mix_hash() {
    let difficulty = |block| {
        U256::from_be_slice(&call_on_other_chain("0x445f5260205ff3", block).output().unwrap())
    };
    assert_eq!(difficulty(json!({})), U256::from(2));
    assert_eq!(difficulty(json!({ "difficulty": "0x5" })), U256::from(5));
}

#[test]
fn under_an_assumed_fork_a_call_to_what_may_be_the_chains_own_precompile_fails_the_whole_call() {
    let calling =
        |to: u16| call_on_other_chain(&format!("0x5f5f5f5f5f61{to:04x}5af100"), json!({}));
    for to in [0x64, 0x65] {
        let expected = Failure::UnknownPrecompile(Address::with_last_byte(to));
        let to = u16::from(to);
        for error in [
            calling(to).output().unwrap_err(),
            calling(to).estimate_gas().unwrap_err(),
            calling(to).access_list().unwrap_err(),
        ] {
            assert!(matches!(&error, Error::Call(it) if *it == expected), "{error}");
        }
    }
    // One of Ethereum's own precompiles, the address for burning, and a system contract.
    for to in [0x04, 0xdead, 0x1000] {
        calling(to).output().unwrap();
    }
}

/// How each of the three methods fails.
fn failures(code: &str) -> [Error<io::Error>; 3] {
    [
        call(code, PATIENCE).output().unwrap_err(),
        call(code, PATIENCE).estimate_gas().unwrap_err(),
        call(code, PATIENCE).access_list().unwrap_err(),
    ]
}

#[test]
fn a_read_that_fails_in_an_inner_call_fails_the_whole_call() {
    for (code, complaint) in [("0x5f54", "a bad sector"), ("0x600840", "a hash that is not held")] {
        for error in failures(code) {
            assert!(matches!(&error, Error::State(why) if why.to_string() == complaint), "{error}");
        }
    }
}

#[test]
fn an_inner_call_that_passes_a_limit_on_memory_fails_the_whole_call() {
    let transient_writes = "0x5b5a5a5d5f56";
    let codes_of_many_accounts = "0x5b5a3b505f56";
    let two_megabytes_a_frame = "0x5f62200000525f5f5f5f5f305af1";
    let logs = "0x5b5f5fa05f56";
    for code in [transient_writes, codes_of_many_accounts, two_megabytes_a_frame, logs] {
        for error in failures(code) {
            assert!(matches!(error, Error::Call(Failure::Memory)), "{code}: {error}");
        }
    }
}

#[test]
fn an_inner_call_that_asks_for_more_memory_than_gas_buys_fails_alone() {
    let store_at_64_mib = "0x5f630400000052";
    assert!(call(store_at_64_mib, PATIENCE).output().unwrap().is_empty());
}

#[test]
fn a_loop_that_reads_nothing_ends_at_the_deadline() {
    /// The deadline passes during the last read that the call makes.
    struct Slow(Instant);
    impl State for Slow {
        type Error = io::Error;

        fn account(&self, key: &B256) -> io::Result<Option<Account>> {
            let is_contract = *key == alloy_primitives::keccak256(CONTRACT);
            Ok(is_contract.then(|| Account { code_hash: *key, ..Account::default() }))
        }

        fn slot(&self, account: &B256, key: &B256) -> io::Result<U256> {
            Broken.slot(account, key)
        }

        fn code(&self, _: &B256) -> io::Result<Code> {
            std::thread::sleep(self.0.saturating_duration_since(Instant::now()));
            Ok(Bytes::from([0x5b, 0x5f, 0x56]).into())
        }

        fn block_hash(&self, number: u64) -> io::Result<B256> {
            Broken.block_hash(number)
        }
    }
    let deadline = Instant::now() + Duration::from_millis(200);
    let request = Request {
        transaction: from_value(json!({ "to": CONTRACT })).unwrap(),
        ..Request::default()
    };
    let call =
        Call::new(request, Slow(deadline), &Header::default(), 1, Fork::Osaka.into(), deadline);
    assert!(matches!(call.unwrap().output(), Err(Error::Call(Failure::Timeout))));
}

/// A header with the fields of Prague and Osaka.
fn header(timestamp: u64) -> Header {
    Header {
        timestamp,
        base_fee_per_gas: Some(7),
        withdrawals_root: Some(B256::ZERO),
        excess_blob_gas: Some(0),
        requests_hash: Some(B256::ZERO),
        ..Header::default()
    }
}

/// Prague's precompiles, and `more`.
fn config(time: u64, more: &[u64], contracts: Value) -> ForkConfig {
    let precompiles = (1..=17).chain(more.iter().copied());
    let precompiles = precompiles.map(|at| (at.to_string(), json!(format!("{at:#042x}"))));
    from_value(json!({
        "activationTime": time,
        "blobSchedule": { "baseFeeUpdateFraction": 5 },
        "precompiles": Value::from_iter(precompiles),
        "systemContracts": contracts,
    }))
    .unwrap()
}

#[test]
fn a_fork_is_known_by_its_header_and_precompiles_and_any_other_has_no_rules() {
    let rules = |chain, config| Rules::from_config(chain, &config, &header(0));
    let known = |fork| Some(Rules { blob_fraction: 5, ..Rules::from(fork) });
    assert_eq!(rules(7, config(0, &[], json!({}))), known(Fork::Prague));
    assert_eq!(rules(7, config(u64::MAX, &[0x100], json!(null))), known(Fork::Osaka));
    assert_eq!(rules(7, config(0, &[0x64], json!({}))), None);
    assert_eq!(rules(7, config(0, &[0x100], json!({ "NEW_ADDRESS": INNER }))), None);
    assert_eq!(rules(1, config(u64::MAX, &[0x100], json!({}))), None);
}

#[test]
fn a_public_networks_schedule_counts_only_for_a_header_that_fits_it() {
    let fork = |chain, header| Rules::from_schedule(chain, &header).map(|rules| rules.fork);
    let amsterdam = 1_800_974_423;
    let with_list = Header { block_access_list_hash: Some(B256::ZERO), ..header(amsterdam) };
    assert_eq!(fork(1, header(amsterdam - 1)), Some(Fork::Osaka));
    assert_eq!(fork(1, with_list), Some(Fork::Amsterdam));
    assert_eq!(fork(1, header(amsterdam)), None);
    assert_eq!(fork(7, header(amsterdam - 1)), None);
}
