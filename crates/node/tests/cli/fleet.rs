//! What an operator needs to add nodes: a choice of peers, and keys that are secrets.

use std::fs::{self, Permissions};
use std::net::UdpSocket;
use std::os::unix::fs::{MetadataExt, PermissionsExt, chown, symlink};
use std::process::Command;

use serde_json::{Value, json};

use crate::harness::{Place, Running, skip};
use crate::reasons::{says, synced_peer};
use crate::{RUN, common};

fn admin(node: &Running, token: &str, method: &str, peer: &str) -> Value {
    let call = json!({ "jsonrpc": "2.0", "id": 1, "method": method, "params": [peer] });
    let agent = ureq::Agent::from(ureq::Agent::config_builder().proxy(None).build());
    let post = agent.post(format!("http://{}/", node.http));
    let post = post.header("Authorization", format!("Bearer {}", token.trim()));
    post.send_json(call).unwrap().body_mut().read_json().unwrap()
}

fn advises(status: &Value, words: &str) {
    assert!(status["advice"].as_str().unwrap().contains(words), "{status}");
}

#[test]
fn only_the_holder_of_the_nodes_key_adds_and_removes_peers() {
    let place = Place::new();
    let (_peer, enode) = synced_peer(&place);
    let node = place.start(&format!("{RUN} --nodiscover"));
    let [token, foreign] =
        ["data", "peer"].map(|it| place.output(&format!("key token --datadir {it}")));
    let assert_refused = |method| {
        for reply in [node.call(method, json!([enode])), admin(&node, &foreign, method, &enode)] {
            assert!(reply["error"]["message"].as_str().unwrap().contains("larkspur key token"));
        }
    };
    assert_refused("admin_addPeer");
    assert_eq!(admin(&node, &token, "admin_addPeer", "enode://1@a")["error"]["code"], -32602);
    assert_eq!(admin(&node, &token, "admin_addPeer", &enode)["result"], true);
    node.wait_for_block(1);

    assert_refused("admin_removePeer");
    assert_eq!(admin(&node, &token, "admin_removePeer", &enode)["result"], true);
    node.wait_until("the peer has gone", |status| status["peers"] == json!([]));
}

#[test]
fn nodes_that_name_only_one_synced_node_find_each_other() {
    let place = Place::new();
    let (_peer, enode) = synced_peer(&place);
    for node in ["a", "b"]
        .map(|it| place.start(&format!("{RUN} --datadir {it} LARKSPUR_PEER={enode}")))
        .iter()
    {
        node.wait_until("it has both", |status| status["peers"].as_array().unwrap().len() == 2);
    }
}

#[test]
fn a_node_without_discovery_needs_no_udp_port_and_says_so_in_its_url() {
    let place = Place::new();
    let node = place.start(&format!("{RUN} --nodiscover"));
    assert!(node.enode().ends_with("?discport=0"));
    let info = node.call("admin_nodeInfo", json!([]));
    assert_eq!(info["result"]["ports"]["discovery"], 0);
    let listen = info["result"]["listenAddr"].as_str().unwrap();
    // The system may have given that UDP port to another test.
    let udp = UdpSocket::bind(listen);
    node.stop();
    place.start(&format!("{RUN} --nodiscover --listen {listen}")).wait_for("no_peers");
    drop(udp);
}

#[test]
fn a_peer_outside_the_allowed_subnets_is_named_as_that() {
    let place = Place::new();
    let (_peer, enode) = synced_peer(&place);
    place.refuses(&format!("{RUN} --netrestrict 10.0.0.1"), 2, &["10.0.0.0/8"]);
    let node = place.start(&format!("{RUN} --netrestrict 127.9.0.0/16,fd00::/8 --peer {enode}"));
    advises(&says(&node, "no_peers", "outside --netrestrict"), "--netrestrict");
    let token = place.output("key token --datadir data");
    let error = admin(&node, &token, "admin_addPeer", &enode)["error"].take();
    assert!(error["message"].to_string().contains("outside --netrestrict"), "{error}");
}

#[test]
fn a_clone_that_names_the_original_is_told_to_delete_its_key() {
    let place = Place::new();
    let (_peer, enode) = synced_peer(&place);
    fs::create_dir(place.path("data")).unwrap();
    fs::copy(place.path("peer/node.key"), place.path("data/node.key")).unwrap();
    let node = place.start(&format!("{RUN} --peer {enode}"));
    advises(&says(&node, "no_peers", "this node's own key"), "delete its node.key");
}

#[test]
fn a_clone_that_a_common_peer_drops_for_its_twin_is_told_to_delete_its_key() {
    let place = Place::new();
    let (_peer, enode) = synced_peer(&place);
    let first = place.start(&format!("{RUN} --nodiscover --peer {enode}"));
    fs::create_dir(place.path("clone")).unwrap();
    fs::copy(place.path("data/node.key"), place.path("clone/node.key")).unwrap();
    // Neither can sync, so each keeps saying what it waits for.
    first.stop();
    let network = larkspur_chain::Network {
        root_interval: std::time::Duration::from_millis(1),
        ..crate::common::network()
    };
    place.write("other.toml", &network.to_toml());
    let twins = ["data", "clone"].map(|it| {
        place.start(&format!(
            "{RUN} --network other.toml --datadir {it} --nodiscover --peer {enode}"
        ))
    });
    advises(&says(&twins[0], "dropped_by_peers", "already connected"), "delete its node.key");
}

#[test]
#[should_panic = "neither twin names the key"]
fn known_issue_synced_nodes_that_share_a_key_warn_of_that() {
    let place = Place::new();
    let (peer, enode) = synced_peer(&place);
    let start = |it| place.start(&format!("{RUN} --datadir {it} --nodiscover --peer {enode}"));
    let first = start("data");
    first.wait_for_block(1);
    fs::create_dir(place.path("clone")).unwrap();
    fs::copy(place.path("data/node.key"), place.path("clone/node.key")).unwrap();
    let twins = [first, start("clone")];
    twins[1].wait_for_block(1);

    // The peer keeps one twin at a time, so each block comes to one of the two only by pushing the other off.
    let mut validator = common::genesis(&place.path("later"));
    common::advance(&mut validator);
    for number in 2..=3 {
        let (header, block) = common::advance(&mut validator);
        peer.submit(header.signed(), &block.encode());
        for twin in &twins {
            twin.wait_for_block(number);
        }
    }
    let names_key = |twin: &Running| {
        twin.status()["advice"].to_string().contains("node.key") || twin.log().contains("own key")
    };
    assert!(twins.iter().any(names_key), "neither twin names the key");
}

#[test]
fn a_node_starts_with_a_key_that_links_to_a_secret_and_leaves_its_mode_alone() {
    let place = Place::new();
    let key = larkspur_net::random_key();
    let expected =
        larkspur_net::Contact::new(key.public_key(), ([127, 0, 0, 1], 0).into()).to_string();
    fs::create_dir(place.path("data")).unwrap();
    symlink("../secret", place.path("data/node.key")).unwrap();
    for (mode, before, after) in [(0o444, "", "\n"), (0o440, "\u{feff}0x", "\r\n")] {
        fs::remove_file(place.path("secret")).ok();
        place.write("secret", &format!("{before}{}{after}", key.display_secret()));
        fs::set_permissions(place.path("secret"), Permissions::from_mode(mode)).unwrap();
        let node = place.start(RUN);
        assert!(node.enode().starts_with(expected.trim_end_matches('0')));
        assert!(node.log().contains("other users may read"));
        assert_eq!(fs::metadata(place.path("secret")).unwrap().mode() & 0o777, mode);
    }
}

#[test]
fn a_node_starts_with_a_key_that_is_mounted_read_only() {
    if !Command::new("unshare")
        .args(["--map-root-user", "--mount", "true"])
        .status()
        .unwrap()
        .success()
    {
        return skip("a mount namespace");
    }
    let place = Place::new();
    let enode = place.output("key enode --datadir data --at 127.0.0.1:1");
    fs::set_permissions(place.path("data/node.key"), Permissions::from_mode(0o444)).unwrap();
    let script = format!("mount -o bind,ro data/node.key data/node.key && exec \"$0\" {RUN}");
    let mut command = Command::new("unshare");
    command.args([
        "--map-root-user",
        "--mount",
        "sh",
        "-c",
        &script,
        env!("CARGO_BIN_EXE_larkspur"),
    ]);
    command.current_dir(place.path(""));
    assert!(place.start_unheard(command).enode().starts_with(enode.trim_end_matches("1\n")));
}

#[test]
fn a_command_on_another_users_folder_gives_the_line_to_run() {
    let place = Place::new();
    crate::common::genesis(&place.path("data/state"));
    for (user, name) in [(1, "daemon"), (54_321, "'#54321'")] {
        if chown(place.path("data/state"), Some(user), None).is_err() {
            return skip("root");
        }
        let sudo = format!("sudo -u {name} ");
        place.refuses("verify --datadir data", 1, &[&sudo, "larkspur verify --datadir data\n"]);
    }
}

#[test]
fn progress_is_shown_only_for_a_join_that_is_under_way() {
    let place = Place::new();
    let (peer, enode) = synced_peer(&place);
    let node = place.start(&format!("{RUN} --peer {enode}"));
    node.wait_for_block(1);
    assert!(place.output("status --datadir data").contains("peers       1; 0 lies"));
    let pace = || fs::read_to_string(place.path("data/pace.json")).unwrap_or_default();
    node.wait_until("its pace is saved", |_| pace().contains("0.999"));
    node.stop();
    peer.stop();

    let network = larkspur_chain::Network {
        root_interval: std::time::Duration::from_millis(1),
        ..crate::common::network()
    };
    place.write("other.toml", &network.to_toml());
    let node = place.start(&format!("{RUN} --network other.toml"));
    node.wait_for_log("not synced, at block 1: no peers");
    assert!(!node.log().contains("99.9%"), "{}", node.log());
    node.stop();

    fs::remove_dir_all(place.path("data/state")).unwrap();
    let node = place.start(RUN);
    node.wait_for_log("0.0%, no estimate: no peers");
    assert!(!node.log().contains("0.999"), "{}", node.log());
}
