//! Calls in which revm by itself would not give go-ethereum's result, and estimates of calls that burn gas.

use std::convert::Infallible;
use std::time::{Duration, Instant};

use alloy_primitives::{Address, B256, Bytes, U256};
use larkspur_evm::{
    Call, Code, Error, Fork, Header, Request, Rules, State, is_probes_result, probe,
};
use larkspur_trie::Account;
use serde_json::{Value, from_value, json};

const OUTER: &str = "0x00000000000000000000000000000000000000c0";
const INNER: &str = "0x00000000000000000000000000000000000000aa";
const OTHER: &str = "0x00000000000000000000000000000000000000bb";
const IDENTITY: &str = "0x0000000000000000000000000000000000000004";

/// Returns the top of the stack.
const RETURN: &str = "5f5260205ff3";

struct Empty;

impl State for Empty {
    type Error = Infallible;

    fn account(&self, _: &B256) -> Result<Option<Account>, Infallible> {
        Ok(None)
    }

    fn slot(&self, _: &B256, _: &B256) -> Result<U256, Infallible> {
        Ok(U256::ZERO)
    }

    fn code(&self, _: &B256) -> Result<Code, Infallible> {
        Ok(Bytes::new().into())
    }

    fn block_hash(&self, number: u64) -> Result<B256, Infallible> {
        Ok(U256::from(number).into())
    }
}

/// `params` has the transaction, and may have the two overrides.
fn call(fork: Fork, params: Value) -> Result<Call<Empty>, Error<Infallible>> {
    let part = |index: usize| params.get(index).cloned().unwrap_or(json!({}));
    let request = Request {
        transaction: from_value(part(0)).unwrap(),
        state: from_value(part(1)).unwrap(),
        block: from_value(part(2)).unwrap(),
    };
    let header = Header { number: 9, gas_limit: 60_000_000, ..Header::default() };
    Call::new(request, Empty, &header, 1, fork.into(), Instant::now() + Duration::from_secs(600))
}

fn word(fork: Fork, state: Value) -> Result<U256, Error<Infallible>> {
    Ok(U256::from_be_slice(&call(fork, json!([{ "to": OUTER }, state]))?.output()?))
}

fn estimate(state: &Value) -> u64 {
    call(Fork::Osaka, json!([{ "to": OUTER }, state])).unwrap().estimate_gas().unwrap()
}

fn output_with(gas: u64, state: &Value) -> Option<Bytes> {
    let transaction = json!({ "to": OUTER, "gas": format!("{gas:#x}") });
    call(Fork::Osaka, json!([transaction, state])).unwrap().output().ok()
}

#[test]
fn from_osaka_on_a_transaction_has_at_most_six_blobs() {
    let is_taken = |fork, blobs| {
        let hashes = vec![B256::right_padding_from(&[1]); blobs];
        let params = json!([{ "to": OUTER, "blobVersionedHashes": hashes }]);
        call(fork, params).and_then(Call::estimate_gas).is_ok()
    };
    assert!(is_taken(Fork::Prague, 7) && is_taken(Fork::Osaka, 6));
    assert!(!is_taken(Fork::Osaka, 7) && !is_taken(Fork::Amsterdam, 7));
}

#[test]
fn a_payment_wraps_the_greatest_balance_and_a_revert_takes_that_back() {
    // It pays three wei, and adds the recipient's balance to what that returns.
    let pays = format!("0x60205f5f5f600360aa5af15060aa315f5101{RETURN}");
    let returns_balance = format!("0x47{RETURN}");
    for (code, expected) in
        [("0x", U256::from(2)), (&returns_balance, U256::from(4)), ("0x5f5ffd", U256::MAX)]
    {
        let state = json!({
            OUTER: { "code": pays, "balance": "0x9" },
            INNER: { "code": code, "balance": U256::MAX },
        });
        assert_eq!(word(Fork::Osaka, state).unwrap(), expected, "{code}");
    }
}

#[test]
fn an_endowment_that_overflows_fails_the_whole_call() {
    let created = OUTER.parse::<Address>().unwrap().create(0).to_string();
    let state = json!({
        OUTER: { "code": format!("0x5f5f6003f031{RETURN}"), "balance": "0x9" },
        created: { "balance": U256::MAX },
    });
    assert!(word(Fork::Osaka, state).unwrap_err().to_string().contains("overflows"));
}

#[test]
fn code_is_a_delegation_only_from_prague_on() {
    let state = json!({
        OUTER: { "code": format!("0xef0100{}", &INNER[2..]) },
        INNER: { "code": format!("0x602a{RETURN}") },
    });
    assert_eq!(word(Fork::Prague, state.clone()).unwrap(), U256::from(42));
    assert_eq!(word(Fork::Cancun, state).unwrap_err().to_string(), "invalid opcode");
}

#[test]
fn the_forks_precompiles_are_warm_wherever_an_override_moves_them() {
    for (address, gas) in [("04", 107), ("aa", 2_607)] {
        let state = json!({
            OUTER: { "code": format!("0x5a60{address}31505a9003{RETURN}") },
            IDENTITY: { "movePrecompileToAddress": INNER },
        });
        assert_eq!(word(Fork::Osaka, state).unwrap(), U256::from(gas));
    }
}

#[test]
fn an_estimate_or_an_access_list_moves_and_removes_no_precompile() {
    let with = |account: Value| {
        call(Fork::Osaka, json!([{ "to": IDENTITY }, { IDENTITY: account }])).unwrap()
    };
    assert_eq!(with(json!({ "balance": "0x1" })).access_list().unwrap().gas_used, 21_015);
    assert!(with(json!({ "balance": "0x1" })).estimate_gas().unwrap() >= 21_015);
    assert!(with(json!({ "movePrecompileToAddress": INNER })).access_list().is_err());
    assert!(with(json!({ "movePrecompileToAddress": INNER })).estimate_gas().is_err());
}

#[test]
fn a_block_override_that_cannot_be_honoured_is_refused() {
    for block in [
        json!({ "blobBaseFee": U256::ONE << 128 }),
        json!({ "baseFeePerGas": U256::ONE << 64 }),
        json!({ "number": U256::ONE << 64 }),
        json!({ "beaconRoot": B256::ZERO }),
        json!({ "withdrawals": [] }),
    ] {
        assert!(call(Fork::Osaka, json!([{}, {}, block])).is_err(), "{block}");
    }
}

#[test]
fn a_deployer_whose_nonce_cannot_grow_is_refused() {
    let params = json!([{ "from": OUTER }, { OUTER: { "nonce": "0xffffffffffffffff" } }]);
    assert!(call(Fork::Osaka, params).and_then(Call::output).is_err());
}

#[test]
fn an_override_that_sets_nothing_makes_no_account() {
    let authorization = json!({
        "chainId": "0x1", "address": INNER, "nonce": "0x0", "yParity": "0x0", "r": "0x1", "s": "0x1",
    });
    let signed: alloy_eips::eip7702::SignedAuthorization =
        from_value(authorization.clone()).unwrap();
    let authority = signed.recover_authority().unwrap().to_string();
    let [plain, overridden] = [json!({}), json!({ authority: {} })].map(|state| {
        let params = json!([{ "to": OUTER, "authorizationList": [authorization] }, state]);
        call(Fork::Amsterdam, params).unwrap().estimate_gas().unwrap()
    });
    assert_eq!(overridden, plain);
}

#[test]
fn an_estimate_leaves_out_the_gas_that_a_failing_inner_call_burns() {
    for burns in ["0xfe", "0x5f5f55", "0x5f63ffffffff52"] {
        let state = json!({ OUTER: { "code": "0x5f5f5f5f60aa5afa00" }, INNER: { "code": burns } });
        let gas = estimate(&state);
        assert!(output_with(gas, &state).is_some());
        assert!(
            output_with(gas * 984 / 1_000, &state).is_none(),
            "less gas will do for {burns}: {gas}"
        );
    }
}

#[test]
fn such_an_estimate_still_has_the_gas_for_the_inner_calls_that_can_succeed() {
    let state = json!({
        OUTER: { "code": format!("0x5f5f5f5f60aa5afa5f5f5f5f5f60bb5af1{RETURN}") },
        INNER: { "code": "0xfe" },
        OTHER: { "code": "0x60015f55" },
    });
    assert_eq!(U256::from_be_slice(&output_with(estimate(&state), &state).unwrap()), U256::ONE);
}

#[test]
fn such_an_estimate_cuts_no_work_short_that_shows_only_in_a_value() {
    // A probe of 5,000 gas fails. Then it counts to 20,000, or until less than 60,000 gas is left.
    let counts = "0x5f5f5f5f60aa611388fa505f5b60010180614e201161ea605a1116600c57";
    // It stores the count, logs it, or pays it to the sender.
    for shows in ["5f55", "5f5fa1", "5f5f5f5f84335af1"] {
        let code = format!("{counts}{shows}00");
        let state =
            json!({ OUTER: { "code": code, "balance": "0xffff" }, INNER: { "code": "0xfe" } });
        assert!(estimate(&state) > 20_000 * 40, "{shows}: {}", estimate(&state));
    }
}

#[test]
fn the_fee_does_not_count_as_an_effect_of_burnt_gas() {
    let state = json!({
        OUTER: { "code": "0x5f5f5f5f60aa5afa00" },
        INNER: { "code": "0xfe" },
        OTHER: { "balance": "0xffffffffff" },
    });
    let params = json!([{ "from": OTHER, "to": OUTER, "gasPrice": "0x9" }, state]);
    assert!(call(Fork::Osaka, params).unwrap().estimate_gas().unwrap() < 25_000);
}

#[test]
fn an_estimate_under_another_number_sees_only_the_parents_hash() {
    // It fails unless the hash of block `asked` is `hash`.
    for (number, asked, hash) in [(10, 9, 8), (10, 8, 0), (5, 4, 8), (5, 3, 0), (9, 7, 7)] {
        let state =
            json!({ OUTER: { "code": format!("0x60{asked:02x}4060{hash:02x}14600a57fe5b") } });
        let params = json!([{ "to": OUTER }, state, { "number": U256::from(number) }]);
        assert!(call(Fork::Osaka, params).unwrap().estimate_gas().is_ok(), "{asked} at {number}");
    }
}

#[test]
fn the_probe_has_another_result_under_each_fork() {
    use Fork::{Amsterdam, Cancun, Osaka, Paris, Prague, Shanghai};
    let forks = [Paris, Shanghai, Cancun, Prague, Osaka, Amsterdam];
    for (listed, is_assumed) in forks.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let probe = probe(Rules { is_assumed, ..listed.into() });
        let result = |fork| call(fork, json!([probe])).unwrap().output().unwrap();
        assert!(is_probes_result(&result(listed)));
        // A fork that only adds precompiles shows nothing where the node refuses calls to those anyway.
        let is_other =
            |fork: &Fork| *fork != listed && !(is_assumed && (listed, *fork) == (Cancun, Prague));
        for other in forks.into_iter().filter(is_other) {
            assert_ne!(result(listed), result(other), "{listed:?} and {other:?}");
        }
    }
}
