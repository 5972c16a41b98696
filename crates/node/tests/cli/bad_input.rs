//! Bad input gets one clear message and a failing exit status, and harms nothing on disk.

use std::fs;
use std::net::{TcpListener, UdpSocket};

use larkspur_chain::Network;

use crate::RUN;
use crate::harness::{Place, files};

#[test]
fn a_wrong_flag_or_value_is_named_with_what_is_allowed() {
    let place = Place::new();
    for (flags, words) in [
        ("--max-peer 3", ["--max-peer", "--max-peers"]),
        ("--max-peers 0", ["--max-peers", "1..=65535"]),
        ("--download-rate fast", ["--download-rate", "100Mbit"]),
        ("--memory 1MB", ["--memory", "at least 256"]),
        ("--checkpoint-interval 0s", ["--checkpoint-interval", "250ms"]),
        ("--listen example.org", ["--listen", "IP address and a port"]),
        ("--peer enode://nonsense", ["--peer", "enode://"]),
        ("--root-source http://a.test:85450", ["--root-source", "https://"]),
        ("--root-source ws://a.test", ["--root-source", "https://"]),
        ("--root-source http://a.test --root-source b.test", ["--root-source", "https://"]),
        ("LARKSPUR_MEMORY=lots", ["LARKSPUR_MEMORY", "512MiB"]),
        ("LARKSPUR_MAX_PEER=3", ["LARKSPUR_MAX_PEER ", "LARKSPUR_MAX_PEERS"]),
        ("LARKSPUR_MEMROY=1GiB", ["LARKSPUR_MEMROY", "LARKSPUR_MEMORY"]),
        ("LARKSPUR_LOG_JSON=maybe", ["LARKSPUR_LOG_JSON", "boolean"]),
    ] {
        place.refuses(&format!("{RUN} {flags}"), 2, &words);
    }
    assert!(!place.path("data").exists());
}

#[test]
fn a_wrong_key_or_value_in_the_settings_file_is_named_with_what_is_allowed() {
    let place = Place::new();
    let line = format!("{RUN} --config settings.toml");
    place.refuses(&line, 2, &["settings.toml", "No such file"]);
    for (text, words) in [
        ("peers = 3", ["unknown key `peers`", "max-peers"]),
        ("max-peers = -1", ["`max-peers`", "1..=65535"]),
        ("log-level = 'loud'", ["`log-level`", "debug"]),
        ("listen = ['127.0.0.1:1']", ["`listen`", "one string"]),
        ("root-source = ['http://a.test', 'b.test']", ["--root-source", "https://"]),
        ("\nmemory: 1GiB", ["settings.toml", "line 2"]),
    ] {
        place.write("settings.toml", text);
        place.refuses(&line, 2, &words);
    }
    assert!(!place.path("data").exists());
}

#[test]
fn a_broken_network_file_is_refused_before_the_data_folder_is_made() {
    let place = Place::new();
    for (text, word) in [
        ("", "it is empty"),
        ("retained_roots = 8", "missing field `id`"),
        ("id = 7\nroot_interval = '2s'\nretained_roots = 0", "retained_roots"),
        ("id = 7\nroot_interval = '2s'\nretained_roots = 8\nbootnode = []", "bootnodes"),
        ("id = 7\nroot_interval = '2s'\nretained_roots = 8\nbootnodes = ['enr:no']", "enr:no"),
        ("id = 7\nroot_interval = '2s'\nretained_roots = 8\nvalidators = ['0x1']", "validators"),
    ] {
        place.write("network.toml", text);
        place.refuses(RUN, 1, &["network.toml", word]);
    }
    assert!(!place.path("data").exists());
}

#[test]
fn a_port_in_use_is_named() {
    let place = Place::new();
    let (tcp, udp) = (TcpListener::bind("127.0.0.1:0"), UdpSocket::bind("127.0.0.1:0"));
    let taken = [tcp.as_ref().unwrap().local_addr(), udp.as_ref().unwrap().local_addr()];
    let [tcp, udp] = taken.map(|addr| addr.unwrap().to_string());
    for (flag, addr) in [("--http", &tcp), ("--listen", &tcp), ("--listen", &udp)] {
        place.refuses(&format!("{RUN} {flag} {addr}"), 1, &[addr, "in use"]);
        assert!(!place.path("data").exists());
    }
}

#[test]
fn a_data_folder_that_another_node_has_open_is_left_to_it() {
    let place = Place::new();
    let node = place.start(RUN);
    node.wait_for("no_peers");
    place.refuses(RUN, 1, &["data", "locked"]);
    place.refuses("verify --datadir data", 1, &["no complete root"]);
    node.wait_for("no_peers");
    node.stop();
}

#[test]
fn a_data_folder_of_another_network_is_refused_and_still_serves_its_own() {
    let place = Place::new();
    drop(crate::common::genesis(&place.path("data/state")));
    place.write("other.toml", "id = 8\nroot_interval = '2s'\nretained_roots = 8\n");
    place.refuses(&format!("{RUN} --network other.toml"), 1, &["network 7"]);
    assert!(!place.path("data/node.key").exists());
    place.start(RUN).wait_for("no_peers");
}

#[test]
fn a_data_folder_without_state_remembers_no_network() {
    let place = Place::new();
    place.write("wrong.toml", "id = 8\nroot_interval = '2s'\nretained_roots = 8\n");
    place.start(&format!("{RUN} --network wrong.toml")).stop();
    place.start(RUN).stop();
    place.write("genesis.json", r#"{ "alloc": {} }"#);
    let init = "init --network wrong.toml --datadir data genesis.json";
    place.output(init);
    // Even an empty genesis is a state.
    place.refuses(init, 1, &["already has a state"]);
    place.refuses(RUN, 1, &["network 8"]);
}

#[test]
fn the_advertised_address_may_be_a_name_and_may_lack_a_port() {
    let place = Place::new();
    for (flag, host, port) in [
        ("192.0.2.7", "192.0.2.7", None),
        ("localhost", "127.0.0.1", None),
        ("localhost:4000", "127.0.0.1", Some("4000")),
    ] {
        let node = place.start(&format!("{RUN} --advertise {flag}"));
        let listen = node.status()["listen"].as_str().unwrap().to_owned();
        let port = port.unwrap_or(listen.rsplit_once(':').unwrap().1);
        assert!(node.enode().ends_with(&format!("@{host}:{port}")), "{}", node.enode());
    }
    for wrong in ["192.0.2.700", "localhost:port"] {
        place.refuses(&format!("{RUN} --advertise {wrong}"), 2, &["--advertise", "host name"]);
    }
}

#[test]
fn a_data_folder_of_the_first_format_is_refused_with_advice_and_not_touched() {
    let place = Place::new();
    std::fs::create_dir_all(place.path("data/state")).unwrap();
    place.write("data/state/CURRENT", "MANIFEST-000005\n");
    place.write("data/state/000004.log", "a write-ahead log of RocksDB");
    let before = files(&place.path("data/state"));
    for line in [RUN, "verify --datadir data", RUN] {
        place.refuses(line, 1, &["data", "format 1", "delete"]);
    }
    assert_eq!(files(&place.path("data/state")), before);
}

#[test]
fn a_node_keeps_its_identity_when_the_sector_of_its_key_is_lost() {
    let place = Place::new();
    place.start(RUN).stop();
    let key = fs::read(place.path("data/node.key")).unwrap();
    fs::write(place.path("data/node.key"), [0; 64]).unwrap();
    place.start(RUN).stop();
    assert_eq!(fs::read(place.path("data/node.key")).unwrap(), key);
}

#[test]
fn a_broken_key_is_refused_and_nothing_is_touched() {
    let place = Place::new();
    place.start(RUN).stop();
    place.write("data/node.key", "not a key");
    let before = files(&place.path("data"));
    place.refuses(RUN, 1, &["node.key", "64 hex digits"]);
    assert!(files(&place.path("data")) == before);
}

#[test]
fn commands_that_look_at_a_store_do_not_make_one() {
    let place = Place::new();
    for command in ["verify", "db stats", "backup --to copy"] {
        place.refuses(&format!("{command} --datadir data"), 1, &["no store in data"]);
    }
    assert!(!place.path("data").exists() && !place.path("copy").exists());
}

#[test]
fn status_says_when_no_node_answers() {
    Place::new().refuses("status --http 127.0.0.1:1", 1, &["127.0.0.1:1", "--http"]);
}

#[test]
fn a_network_that_is_reset_gets_a_new_genesis_and_refuses_the_data_folders_of_the_old() {
    let (place, init) = (Place::new(), "init --network network.toml state.json --datadir");
    let without_genesis = Network { genesis: None, ..crate::common::network() }.to_toml();
    place.write("network.toml", &without_genesis);
    place.write("state.json", r#"{"alloc": {}}"#);
    place.refuses(RUN, 1, &["[genesis]", "larkspur init"]);
    let first = place.output(&format!("{init} data"));
    assert_eq!(place.output(&format!("{init} twin")), first);
    place.refuses(&format!("{init} other --timestamp-ms 1"), 1, &["not the genesis"]);
    place.start(RUN).stop();

    let restarted = Network::parse(&without_genesis).unwrap();
    let validators = restarted.validators.clone();
    place.write("network.toml", &restarted.restarted(&Default::default(), validators, 1).to_toml());
    place.refuses(&format!("{init} reset"), 1, &["remove", "[epoch]"]);
    place.write("network.toml", &without_genesis);
    assert_ne!(place.output(&format!("{init} reset")), first);
    place.refuses(RUN, 1, &["data", "another genesis"]);
}

#[test]
fn a_genesis_in_the_future_is_refused_since_its_validators_trust_would_never_end() {
    let place = Place::new();
    let validator = place.output("key new a.key");
    let file =
        place.output(&format!("network new --id 9 --trust-period 1day --validator {validator}"));
    place.write("network.toml", &file);
    place.write("genesis.json", r#"{"alloc": {}}"#);
    let microseconds = larkspur_sync::Now::unix_ms() * 1_000;
    let init = "init --network network.toml --datadir data genesis.json";
    place.refuses(
        &format!("{init} --timestamp-ms {microseconds}"),
        1,
        &["--timestamp-ms", "future"],
    );
    place.output(init);
}

#[test]
fn no_block_is_made_that_no_node_could_take() {
    let (place, _node) = crate::validating::network();
    place.write("changes.json", "[]");
    let heir = |number: u32| format!("--next-validator 0x{number:040x} ");
    let block = "block changes.json --datadir data";
    place.refuses(&format!("{block} --key a.key --key a.key"), 1, &["key", "twice"]);
    place.refuses(&format!("{block} {}", heir(1).repeat(2)), 1, &["--next-validator", "twice"]);
    place.refuses(&format!("{block} {}", String::from_iter((0..257).map(heir))), 1, &["256"]);
}
