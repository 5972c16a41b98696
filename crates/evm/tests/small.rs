//! A small call gives what any call gives, or says that it is not small.

use std::io;
use std::time::{Duration, Instant};

use alloy_primitives::{Address, B256, Bytes, U256, keccak256};
use larkspur_evm::{Call, Code, Failure, Fork, Header, Request, State};
use larkspur_trie::Account;
use serde_json::{from_value, json};

const CONTRACT: Address = Address::repeat_byte(0xc0);
const INNER: Address = Address::with_last_byte(0xaa);

/// Calls [`INNER`] with all the gas, and returns whether that succeeded.
const CALLS_INNER: &str = "0x5f5f5f5f5f60aa5af15f5260205ff3";

/// The account at 0xbb has a megabyte of code, and every slot is 1.
struct OneLargeCode;

impl State for OneLargeCode {
    type Error = io::Error;

    fn account(&self, key: &B256) -> io::Result<Option<Account>> {
        let has_code = *key == keccak256(Address::with_last_byte(0xbb));
        Ok(has_code.then(|| Account { code_hash: *key, ..Account::default() }))
    }

    fn slot(&self, _: &B256, _: &B256) -> io::Result<U256> {
        Ok(U256::ONE)
    }

    fn code(&self, _: &B256) -> io::Result<Code> {
        Ok(Bytes::from(vec![0; 1 << 20]).into())
    }

    fn block_hash(&self, _: u64) -> io::Result<B256> {
        Ok(B256::ZERO)
    }
}

/// How each of the three methods ends, if `outer` runs with `inner` as [`INNER`].
fn endings(outer: &str, inner: &str, is_small: bool) -> [Result<String, String>; 3] {
    let call = || {
        let state = json!({ CONTRACT.to_string(): { "code": outer }, INNER.to_string(): { "code": inner } });
        let request = Request {
            transaction: from_value(json!({ "to": CONTRACT })).unwrap(),
            state: from_value(state).unwrap(),
            ..Request::default()
        };
        let header = Header { gas_limit: 30_000_000, ..Header::default() };
        let deadline = Instant::now() + Duration::from_secs(600);
        let call = Call::new(request, OneLargeCode, &header, 1, Fork::Prague.into(), deadline);
        if is_small { call.unwrap().small().unwrap() } else { call.unwrap() }
    };
    let output = call().output().map(|it| it.to_string());
    let gas = call().estimate_gas().map(|it| it.to_string());
    let list = call().access_list().map(|it| format!("{it:?}"));
    [output, gas, list].map(|ending| ending.map_err(|error| error.to_string()))
}

/// Code that runs `body` so many times.
fn repeating(count: u16, body: &str) -> String {
    format!("0x61{count:04x}5b{body}600190038060035700")
}

#[test]
fn a_small_call_ends_as_it_does_without_those_limits() {
    let returns_its_gas = "0x5a5f5260205ff3";
    let hashes_by_precompile = "0x5f5f5f5f60025afa00";
    let reverts = "0x5f5ffd";
    for code in [returns_its_gas, hashes_by_precompile, reverts, &repeating(50, "805450")] {
        for (outer, inner) in [(code, "0x"), (CALLS_INNER, code)] {
            assert_eq!(endings(outer, inner, true), endings(outer, inner, false), "{code}");
        }
    }
}

#[test]
fn a_call_that_passes_a_limit_of_small_calls_fails_as_a_whole_even_in_an_inner_call() {
    let codes = [
        ("memory", "0x5f6202000052"),
        ("code", "0x60bb3b"),
        ("frames", "0x5f5f5f5f305afa"),
        ("a costly precompile", "0x5f5f5f5f60085afa"),
        ("reads", &repeating(1_500, "805450")),
        ("transient writes", &repeating(4_100, "80805d")),
        ("logs", &repeating(10, "61ffff5fa0")),
    ];
    for (limit, code) in codes {
        for (outer, inner) in [(code, "0x"), (CALLS_INNER, code)] {
            for ending in endings(outer, inner, true) {
                assert_eq!(ending, Err(Failure::NotSmall.to_string()), "{limit}");
            }
            assert!(endings(outer, inner, false)[0].is_ok(), "{limit}");
        }
    }
}

#[test]
fn the_gas_of_a_small_calls_frames_and_runs_adds_up() {
    let not_small = Err(Failure::NotSmall.to_string());
    let two_million_gas = repeating(950, "805450");
    let [output, estimate, _] = endings(CALLS_INNER, &two_million_gas, true);
    assert!(output.is_ok());
    assert_eq!(estimate, not_small);
    let and_then_inner = two_million_gas.strip_suffix("00").unwrap().to_owned() + &CALLS_INNER[2..];
    assert_eq!(endings(&and_then_inner, &two_million_gas, true)[0], not_small);
}

#[test]
fn a_small_estimate_is_the_usual_one_or_none_wherever_its_gas_runs_out() {
    // The inner call burns its gas, so the estimate goes on to look for less that does the same.
    let burns_and_goes_on = "5f5f5f5f5f60aa61c350f100";
    for reads in (0..700).step_by(20) {
        let outer = repeating(reads + 1, "805450").strip_suffix("00").unwrap().to_owned();
        let [small, usual] = [true, false]
            .map(|is_small| endings(&(outer.clone() + burns_and_goes_on), "0xfe", is_small));
        assert!(small[1] == usual[1] || small[1] == Err(Failure::NotSmall.to_string()), "{reads}");
    }
}
