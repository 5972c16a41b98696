//! Which rules and which fork id a node goes by, whatever a source's backends describe.

use alloy_consensus::Header;
use alloy_primitives::{B256, FixedBytes};
use larkspur_chain::Network;
use larkspur_evm::Fork;
use larkspur_gateway::{Description, ForkList, NoRules};
use serde_json::{Value, json};

fn network(id: u64, rest: &str) -> Network {
    Network::parse(&format!("id = {id}\nroot_interval = '12s'\nretained_roots = 128\n{rest}"))
        .unwrap()
}

/// An answer to `eth_config` for a fork at this `time` that looks like Shanghai, and has a made-up id.
fn config(time: u64) -> Value {
    let precompiles = Value::from_iter((1..=9).map(|it| (it.to_string(), format!("0x{it:040x}"))));
    json!({ "current": { "activationTime": time, "precompiles": precompiles, "forkId": "0x66666666" } })
}

fn shanghai_at(timestamp: u64) -> Header {
    Header {
        timestamp,
        base_fee_per_gas: Some(7),
        withdrawals_root: Some(B256::ZERO),
        ..Header::default()
    }
}

const SHANGHAI: &str = "[[forks]]\nname = 'shanghai'\ntime = 10";

#[test]
fn a_fork_that_shows_only_its_time_stops_calls_with_or_without_a_list() {
    for (listed, refusal) in [(SHANGHAI, NoRules::Contradicted(0)), ("", NoRules::Unknown)] {
        let mut forks = ForkList::new(network(7, listed).forks);
        for time in [10, 50, 10] {
            forks.describe(&config(time), 7);
        }
        let fork_at = |time| {
            let header = shanghai_at(time);
            forks.rules(7, (&header, header.hash_slow()), time, None).map(|it| it.fork)
        };
        assert_eq!([49, 50].map(fork_at), [Ok(Fork::Shanghai), Err(refusal)]);
    }
}

#[test]
fn a_header_with_an_unknown_field_is_of_no_listed_fork() {
    let forks = ForkList::new(network(7, SHANGHAI).forks);
    assert_eq!(forks.rules(7, (&shanghai_at(20), B256::ZERO), 20, None), Err(NoRules::Unknown));
}

fn fork_id(network: &Network, config: Value, time: u64) -> (FixedBytes<4>, u64) {
    let chain = Description { config, ..Description::of(network) }.chain_at(network, time).unwrap();
    (chain.fork_hash, chain.fork_next)
}

fn hash(number: u32) -> FixedBytes<4> {
    number.to_be_bytes().into()
}

/// The ids are those of the Prague fork, and the times those of Prague and Osaka.
#[test]
fn the_fork_id_of_a_public_network_is_the_schedules_until_the_source_has_a_fork_that_it_lacks() {
    for (id, prague, osaka, right) in [
        (1, 1_746_612_311, 1_764_798_551, 0xc376_cf8b),
        (11_155_111, 1_741_159_776, 1_760_427_360, 0xed88_b5fd),
        (560_048, 1_742_999_832, 1_761_677_592, 0x0929_e24e),
    ] {
        let network = network(id, "");
        for described in [Value::Null, config(prague), config(0)] {
            assert_eq!(fork_id(&network, described, prague), (hash(right), osaka));
        }
        assert_eq!(fork_id(&network, config(prague + 1), prague + 1), (hash(0x6666_6666), 0));
    }
}

#[test]
fn the_fork_id_of_a_network_file_moves_on_with_its_listed_forks() {
    let eth = format!(
        "[eth]\ngenesis = '{}'\nfork_hash = '0x9f3d2254'\nfork_next = 1746612311",
        B256::ZERO
    );
    let prague = "[[forks]]\nname = 'prague'\ntime = 1746612311";
    let listed = network(7, &[&eth, SHANGHAI, prague].join("\n"));
    assert_eq!(fork_id(&listed, config(10), 20), (hash(0x9f3d_2254), 1_746_612_311));
    assert_eq!(fork_id(&listed, config(10), 1_746_612_311), (hash(0xc376_cf8b), 0));
    // Nothing shows how old the id of a file without a list is.
    assert_eq!(fork_id(&network(7, &eth), config(10), 20), (hash(0x6666_6666), 0));
}

#[test]
fn a_late_backends_description_of_a_fork_does_not_replace_another_of_the_same_time() {
    let mut other = config(10);
    other["current"]["precompiles"]["own"] = json!(format!("0x{:040x}", 0x64));
    for listed in [SHANGHAI, ""] {
        let mut forks = ForkList::new(network(7, listed).forks);
        forks.describe(&other, 7);
        forks.describe(&config(10), 7);
        let header = shanghai_at(20);
        assert!(forks.rules(7, (&header, header.hash_slow()), 20, None).is_err(), "{listed}");
    }
}

#[test]
fn a_listed_fork_that_keeps_the_rules_of_the_one_before_does_not_contradict_that_ones_description()
{
    let listed = [SHANGHAI, &SHANGHAI.replace("10", "50")].join("\n");
    let mut forks = ForkList::new(network(7, &listed).forks);
    for time in [10, 50] {
        forks.describe(&config(time), 7);
    }
    let header = shanghai_at(60);
    let rules = forks.rules(7, (&header, header.hash_slow()), 60, None);
    assert_eq!(rules.map(|it| it.fork), Ok(Fork::Shanghai));
}

#[test]
fn an_evm_that_was_seen_to_differ_is_remembered_until_it_agrees_or_the_list_is_changed() {
    let mut forks = ForkList::default();
    for (time, agrees) in [(50, false), (40, true), (60, false)] {
        forks.note_comparison(time, agrees);
    }
    let mut saved =
        ForkList::from_record(&forks.to_record(7).unwrap(), 7).unwrap().under(Vec::new());
    assert_eq!([49, 50].map(|time| saved.has_other_evm_at(time)), [false, true]);
    assert!(!saved.clone().under(network(7, SHANGHAI).forks).has_other_evm_at(50));
    saved.note_comparison(70, true);
    assert!(!saved.has_other_evm_at(70));
}

fn with_next(mut answer: Value, time: u64) -> Value {
    answer["next"] = config(time)["current"].take();
    answer
}

#[test]
fn a_listed_fork_that_the_source_has_put_off_stops_calls_from_its_listed_time() {
    let later = format!("{}\nblob_max = 99", SHANGHAI.replace("10", "50"));
    let mut forks = ForkList::new(network(7, &[SHANGHAI, &later].join("\n")).forks);
    let has_rules = |forks: &ForkList, time| {
        let header = shanghai_at(time);
        forks.rules(7, (&header, header.hash_slow()), time, None).is_ok()
    };
    // A backend that names no next fork may only have missed it.
    forks.describe(&config(10), 7);
    assert!(has_rules(&forks, 50));
    forks.describe(&with_next(config(10), 90), 7);
    assert_eq!([49, 50, 89].map(|time| has_rules(&forks, time)), [true, false, false]);
}

#[test]
fn a_time_override_may_not_pass_a_described_fork_that_the_list_lacks() {
    let mut forks = ForkList::new(network(7, SHANGHAI).forks);
    forks.describe(&with_next(config(10), 90), 7);
    let header = shanghai_at(20);
    let refusal = |time| forks.rules(7, (&header, header.hash_slow()), time, None).err();
    assert_eq!([89, 90].map(refusal), [None, Some(NoRules::TimeInOtherFork)]);
}
