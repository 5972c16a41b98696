//! A validator that makes its blocks from its node's folder, while that node is stopped, cut off or given an old disk.

use std::fs;

use alloy_primitives::hex;
use larkspur_chain::SignedHeader;
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::RUN;
use crate::handovers::{extend, write_edited};
use crate::harness::{PLAIN_PEER, Place, Running, wait_until};
use crate::validating::{KEPT, SUBMIT, make_block, network, set_balance};

const BLOCK: &str = "block changes.json --datadir data";

/// Gives the stopped node the store of the backup in `copy`.
fn restore(place: &Place) {
    place.output("backup --datadir copy --to spare");
    fs::remove_dir_all(place.path("data/state")).unwrap();
    fs::rename(place.path("spare/state"), place.path("data/state")).unwrap();
    fs::remove_dir_all(place.path("spare")).unwrap();
}

/// Has the next block differ from the last that was made, and not only in its date.
fn change_the_changes(place: &Place) {
    place.write("changes.json", &json!([{ "address": KEPT, "balance": 77 }]).to_string());
}

/// The command that runs the node with a peer which never answers, and that peer's socket.
fn run_with_a_silent_peer(place: &Place) -> (String, std::net::TcpListener) {
    let silent = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let at = silent.local_addr().unwrap();
    let peer = place.output(&format!("key enode --datadir gone --at {at}"));
    (format!("{RUN} --peer {peer}"), silent)
}

fn start_and_stop(place: &Place, line: &str) {
    let node = place.start(line);
    node.wait_until("it has started", |status| status["reason_code"] != "starting");
    node.stop();
}

/// It keeps no state, and forgets what its keys have signed. So only its node can keep it from signing a number again.
struct Validator<'a> {
    place: &'a Place,
    /// How many blocks have been confirmed to it. Each sets a balance to its place among them.
    confirmed: u64,
}

impl Validator<'_> {
    /// Makes a block and submits it. Returns whether that was confirmed.
    fn try_block(&mut self) -> bool {
        self.place.forget_what_was_signed();
        let number = self.confirmed + 1;
        self.place
            .write("changes.json", &json!([{ "address": KEPT, "balance": number }]).to_string());
        let made =
            self.place.command(&format!("{BLOCK} --key a.key --key b.key")).output().unwrap();
        if !made.status.success() {
            return false;
        }
        let said = String::from_utf8_lossy(&made.stderr);
        assert!(said.contains(&format!("made block {number} ")), "{number} was next: {said}");
        fs::write(self.place.path("block.json"), made.stdout).unwrap();
        wait_until("it is confirmed", || {
            self.place.command(SUBMIT).output().unwrap().status.success()
        });
        self.confirmed = number;
        true
    }

    /// Goes on until all `nodes` answer from its newest block.
    fn go_on(&mut self, nodes: [&Running; 2]) {
        let balance = |node: &Running| node.call("eth_getBalance", json!([KEPT]))["result"].clone();
        wait_until("the chain goes on", || {
            self.try_block()
                && nodes.into_iter().all(|node| {
                    node.wait_until("it has the block", |it| it["number"] == self.confirmed);
                    let read = balance(node);
                    assert!(read.is_null() || read == format!("{:#x}", self.confirmed), "{read}");
                    !read.is_null()
                })
        });
        assert!(nodes.iter().all(|node| node.status()["equivocations"] == 0));
    }
}

#[test]
fn no_number_is_signed_twice_under_old_disks_pauses_restarts_and_a_chain_that_stands_still() {
    go_through_old_disks_pauses_and_restarts("--peer ");
}

#[test]
fn no_number_is_signed_twice_under_those_faults_when_the_peers_url_leads_into_discovery() {
    go_through_old_disks_pauses_and_restarts(PLAIN_PEER);
}

/// The node's peer is named by its URL after `flag`.
fn go_through_old_disks_pauses_and_restarts(flag: &str) {
    let (place, node) = network();
    let mut validator = Validator { place: &place, confirmed: 0 };
    wait_until("block 1", || validator.try_block());
    node.stop();
    write_edited(&place, "network.toml", |network| {
        network.root_interval = std::time::Duration::from_millis(400);
    });
    place.output("backup --datadir data --to copy");
    place.output("backup --datadir data --to other");
    let start_peer = || place.start(&format!("{RUN} --datadir other"));
    let mut peer = start_peer();
    let mut node = place.start(&format!("{RUN} {flag}{}", peer.enode()));
    validator.go_on([&node, &peer]);

    for (has_old_disk, stands_still, pauses_peer) in
        [(true, true, true), (true, false, false), (false, true, false), (true, true, false)]
    {
        drop(node);
        if has_old_disk {
            restore(&place);
        }
        assert!(!validator.try_block(), "the node is not running");
        if stands_still {
            peer.wait_until("its root is stale", |status| status["state"] == "syncing");
            drop(peer);
            peer = start_peer();
        }
        let run = format!("{RUN} {flag}{}", peer.enode());
        if pauses_peer {
            peer.signal(Signal::STOP);
        }
        node = place.start(&run);
        if pauses_peer {
            assert!(!validator.try_block(), "the node has not heard from its peer");
            peer.signal(Signal::CONT);
        }
        validator.go_on([&node, &peer]);
    }
}

#[test]
fn a_node_whose_peers_are_gone_goes_on_at_its_operators_word_and_its_own_name_is_no_peer() {
    let (place, node) = network();
    set_balance(&place, "data", KEPT, 10);
    node.stop();
    let silent = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let at = silent.local_addr().unwrap();
    let enode = |name| place.output(&format!("key enode --datadir {name} --at {at}"));
    let node = place.start(&format!("{RUN} --peer {}", enode("data")));
    set_balance(&place, "data", KEPT, 20);
    node.stop();

    let run = format!("{RUN} --peer {}", enode("gone"));
    let node = place.start(&run);
    place.refuses(BLOCK, 1, &["larkspur go-on", "--from 2"]);
    assert_eq!(node.status()["voting"], "no_witness");
    place.refuses(&place.go_on_line("data", 1), 1, &["is at block 2"]);
    place.go_on("data", 2);
    node.wait_until("it says so", |status| status["voting"] == "operators_word");
    set_balance(&place, "data", KEPT, 30);
    node.wait_for_block(3);
}

#[test]
fn the_operators_word_ends_with_a_pause_and_with_a_new_network_file() {
    let (place, node) = network();
    change_the_changes(&place);
    node.stop();
    let (run, _silent) = run_with_a_silent_peer(&place);
    let node = place.start(&run);
    let word = place.go_on_line("data", 0);
    place.output(&word);
    place.output(BLOCK);

    // The refusal takes longer than a pause must last.
    node.signal(Signal::STOP);
    wait_until("it is paused", || !place.command(BLOCK).output().unwrap().status.success());
    node.signal(Signal::CONT);
    node.wait_until("it has noticed", |status| status["voting"] == "no_witness");
    place.refuses(&word, 1, &["has been used"]);

    place.go_on("data", 0);
    let starts = node.log().matches("node record").count();
    write_edited(&place, "network.toml", |network| network.root_interval *= 2);
    node.signal(Signal::HUP);
    wait_until("the new node runs", || node.log().matches("node record").count() > starts);
    place.refuses(BLOCK, 1, &["has not heard"]);
}

#[test]
fn reaching_the_http_port_is_not_enough_to_give_the_operators_word() {
    let (place, node) = network();
    change_the_changes(&place);
    node.stop();
    let (run, _silent) = run_with_a_silent_peer(&place);
    let node = place.start(&run);
    let ticket = node.call("larkspur_goOnTicket", json!([]))["result"].clone();
    let ticket = serde_json::from_value(ticket).unwrap();
    let word = larkspur::OperatorsWord::sign(0, ticket, &larkspur_net::random_key());
    for params in [json!([word]), json!([0]), json!([])] {
        assert_eq!(node.call("larkspur_goOn", params)["error"]["code"], -32602);
    }
    place.refuses(BLOCK, 1, &["has not heard"]);
}

#[test]
fn a_unit_that_still_has_the_flag_for_the_operators_word_is_told_of_the_command() {
    let place = Place::new();
    place.write("old.toml", "go-on-from = 1");
    for setting in ["--go-on-from 1", "LARKSPUR_GO_ON_FROM=1", "--config old.toml"] {
        place.refuses(&format!("{RUN} {setting}"), 2, &["larkspur go-on"]);
    }
}

#[test]
fn no_block_is_made_from_a_node_that_was_paused_while_its_peer_went_on_and_stopped() {
    let (place, peer) = network();
    set_balance(&place, "data", KEPT, 10);
    let node = place.start(&format!("{RUN} --datadir own --peer {}", peer.enode()));
    node.wait_for_block(1);
    for it in [&node, &peer] {
        it.wait_until("it lists the other", |status| status["peers"] != json!([]));
    }
    node.signal(Signal::STOP);
    peer.wait_until("it has dropped the node", |status| status["peers"] == json!([]));
    set_balance(&place, "data", KEPT, 20);
    peer.stop();
    place.refuses("block changes.json --datadir own", 1, &["was paused"]);
    node.signal(Signal::CONT);
    node.wait_until("it has noticed", |status| status["peers"] == json!([]));
    place.refuses("block changes.json --datadir own", 1, &["larkspur go-on", "--from 1"]);
}

#[test]
fn a_follower_takes_over_from_its_only_peer_at_its_operators_word_however_that_peer_ended() {
    for is_stopped in [true, false] {
        let (place, peer) = network();
        set_balance(&place, "data", KEPT, 10);
        let node = place.start(&format!("{RUN} --datadir own --peer {}", peer.enode()));
        node.wait_for_block(1);
        node.wait_until("it lists its peer", |status| status["peers"] != json!([]));
        if is_stopped {
            peer.stop()
        } else {
            drop(peer)
        }
        node.wait_until("it has noticed", |status| status["peers"] == json!([]));
        place.refuses("block changes.json --datadir own", 1, &["larkspur go-on"]);
        place.go_on("own", 1);
        set_balance(&place, "own", KEPT, 20);
    }
}

#[test]
fn a_key_signs_no_earlier_number_from_the_old_disk_of_a_node_that_has_nobody_to_ask() {
    let (place, node) = network();
    set_balance(&place, "data", KEPT, 10);
    place.output("backup --datadir data --to copy");
    set_balance(&place, "data", KEPT, 20);
    set_balance(&place, "data", KEPT, 30);
    node.stop();
    restore(&place);

    place.refuses(&format!("{BLOCK} --key a.key"), 1, &["has signed block 3", "a.key.signed"]);
    make_block(&place, &json!([]), "");
    place.refuses("sign block.json --key b.key", 1, &["has signed block 3", "b.key.signed"]);
    place.output("network restart --network network.toml --datadir data --to network.toml");
    let first = format!("{BLOCK} --network network.toml --key a.key --key b.key");
    place.output(&place.with_consent(&first, "--sign-below"));
}

#[test]
fn a_handover_of_several_chunks_is_taken() {
    let (place, node) = network();
    let heir = place.output("key new c.key");
    let storage = Value::from_iter((1..3_000).map(|slot| (format!("{slot:#x}"), slot)));
    let flags = format!("--key a.key --key b.key --next-validator {heir}");
    make_block(&place, &json!([{ "address": KEPT, "storage": storage }]), &flags);
    place.output(SUBMIT);
    node.wait_for_block(1);
}

#[test]
fn a_confirmed_block_is_not_called_refused_under_a_later_network_file() {
    let (place, node) = network();
    extend(&place, "data", "ab", Some("c"));
    fs::rename(place.path("block.json"), place.path("handover.json")).unwrap();
    extend(&place, "data", "c", None);
    node.wait_for_block(2);
    place.output("network current --datadir data --to network.toml");
    node.stop();
    let _node = place.start(RUN);
    place.refuses("submit handover.json --datadir data", 3, &["already at block 2"]);
}

#[test]
fn the_last_number_is_not_signed_again_from_a_disk_one_block_old_with_nobody_to_ask() {
    let (place, node) = network();
    place.output("backup --datadir data --to copy");
    set_balance(&place, "data", KEPT, 10);
    node.stop();
    restore(&place);
    change_the_changes(&place);
    let again = format!("{BLOCK} --key a.key --key b.key");
    place.refuses(&again, 1, &["has signed block 1", "a.key.signed"]);
    let node = place.start(RUN);
    place.refuses(&again, 1, &["has signed block 1", "a.key.signed"]);

    place.output(SUBMIT);
    set_balance(&place, "data", KEPT, 20);
    node.wait_for_block(2);
}

#[test]
fn a_block_that_its_node_never_got_is_made_again_from_the_same_changes_after_a_crash() {
    let (place, node) = network();
    make_block(&place, &json!([{ "address": KEPT, "balance": 10 }]), "--key a.key");
    let first = place.output("sign block.json --key b.key");
    drop(node);
    let node = place.start(RUN);
    set_balance(&place, "data", KEPT, 10);
    assert_eq!(fs::read_to_string(place.path("block.json")).unwrap(), first);
    node.wait_for_block(1);
}

#[test]
fn no_block_is_made_from_the_backup_of_a_node_that_has_peers_until_it_has_heard_from_them() {
    let (place, peer) = network();
    set_balance(&place, "data", KEPT, 10);
    let node = place.start(&format!("{RUN} --datadir own --peer {}", peer.enode()));
    node.wait_for_block(1);
    place.output("backup --datadir own --to copy");
    place.output("backup --datadir copy --to restored");
    place.refuses("block changes.json --datadir restored", 1, &["its peers may have gone past"]);
}

#[test]
fn a_number_that_was_signed_from_one_node_is_not_signed_again_from_another_that_has_heard_a_peer() {
    let (place, peer) = network();
    set_balance(&place, "data", KEPT, 10);
    let node = place.start(&format!("{RUN} --datadir own --peer {}", peer.enode()));
    node.wait_for_block(1);
    make_block(&place, &json!([]), "--key a.key");
    change_the_changes(&place);
    place.refuses("block changes.json --datadir own --key a.key", 1, &["has signed block 2"]);
    place.output("sign block.json --key b.key");
    place.refuses("block changes.json --datadir own --key b.key", 1, &["has signed block 2"]);
}

#[test]
fn a_key_signs_no_rival_of_its_handover_nor_a_block_on_top_of_such_a_rival() {
    let (place, _node) = network();
    place.output("backup --datadir data --to other");
    place.write("changes.json", "[]");
    let _other = place.start(&format!("{RUN} --datadir other"));
    extend(&place, "other", "ab", None);
    place.forget_what_was_signed();

    let heir = place.output("key address a.key");
    make_block(&place, &json!([]), &format!("--key a.key --key b.key --next-validator {heir}"));
    let record: Value =
        serde_json::from_slice(&fs::read(place.path("a.key.signed")).unwrap()).unwrap();
    let hash = record["record"]["epochs"][0]["hash"].as_str().unwrap();
    let rival = format!("{BLOCK} --key a.key --instead-of {hash} --sign-below {hash}");
    place.refuses(&rival, 1, &["has signed block 1", "is a handover"]);
    place.output(SUBMIT);
    extend(&place, "data", "a", None);
    place.refuses("block changes.json --datadir other --key a.key", 1, &["is a handover"]);
}

#[test]
fn sign_signs_a_number_again_only_in_place_of_a_block_that_is_named() {
    let (place, _node) = network();
    make_block(&place, &json!([]), "");
    for _ in 0..2 {
        place.output("sign block.json --key a.key");
    }
    make_block(&place, &json!([{ "address": KEPT, "balance": 1 }]), "");
    let again = place.with_consent("sign block.json --key a.key", "--instead-of");
    place.output(&again);

    make_block(&place, &json!([{ "address": KEPT, "balance": 2 }]), "");
    place.refuses(&again, 1, &["has signed block 1"]);
}

#[test]
fn a_second_block_is_not_signed_from_the_same_store_since_another_node_may_have_the_first() {
    let (place, _node) = network();
    make_block(&place, &json!([]), "--key b.key");
    change_the_changes(&place);
    place.refuses(&format!("{BLOCK} --key a.key --key b.key"), 1, &["has signed block 1"]);
    // A refusal binds none of the other keys.
    place.output("sign block.json --key a.key");
}

#[test]
fn no_block_is_made_from_the_folder_of_a_released_version_until_this_one_has_run_there() {
    let (place, node) = network();
    set_balance(&place, "data", KEPT, 10);
    node.stop();
    fs::remove_file(place.path("data/vote.larkspur-lock")).unwrap();
    place.refuses(BLOCK, 1, &["its peers may have gone past"]);
    place.output("backup --datadir data --to before");
    place.refuses("block changes.json --datadir before", 1, &["its peers may have gone past"]);
    start_and_stop(&place, RUN);
    place.output(BLOCK);
    place.output("backup --datadir data --to after");
    place.output("block changes.json --datadir after");
}

#[test]
fn a_backup_from_which_the_network_was_restarted_confirms_nothing_until_it_has_heard_its_peer() {
    let (place, node) = network();
    set_balance(&place, "data", KEPT, 10);
    node.stop();
    place.output("network restart --network network.toml --datadir data --to network.toml");
    make_block(&place, &json!([]), "--network network.toml --key a.key --key b.key");
    let (run, _silent) = run_with_a_silent_peer(&place);
    let _node = place.start(&run);
    place.refuses(SUBMIT, 1, &["larkspur go-on", "--from 1"]);
}

#[test]
fn the_operators_word_does_not_count_again_after_the_whole_folder_is_rolled_back() {
    let (place, node) = network();
    node.stop();
    place.output("backup --datadir data --to copy");
    let (run, _silent) = run_with_a_silent_peer(&place);
    let node = place.start(&run);
    let word = place.go_on_line("data", 0);
    place.output(&word);
    set_balance(&place, "data", KEPT, 10);
    drop(node);
    restore(&place);
    let _node = place.start(&run);
    place.refuses(&word, 1, &["from before a restart"]);
    change_the_changes(&place);
    place.refuses(BLOCK, 1, &["has not heard"]);
}

#[test]
fn sign_does_not_follow_a_proposer_that_has_lost_its_record() {
    let (place, node) = network();
    place.output("backup --datadir data --to copy");
    make_block(&place, &json!([]), "--key a.key");
    place.write("block.json", &place.output("sign block.json --key b.key"));
    place.output(SUBMIT);
    node.stop();
    restore(&place);
    change_the_changes(&place);
    place.refuses(&format!("{BLOCK} --key a.key"), 1, &["has signed block 1"]);
    fs::remove_file(place.path("a.key.signed")).unwrap();
    place.refuses(&format!("{BLOCK} --key a.key"), 1, &["a.key.signed", "missing"]);
    place.output("key record a.key --last-signed 0");
    make_block(&place, &json!([]), "--key a.key");
    place.refuses("sign block.json --key b.key", 1, &["has signed block 1"]);
}

#[test]
fn a_node_that_names_no_peer_is_not_said_to_wait_for_one() {
    let (place, node) = network();
    set_balance(&place, "data", KEPT, 10);
    node.signal(Signal::STOP);
    wait_until("it is paused", || !place.command(BLOCK).output().unwrap().status.success());
    place.refuses(BLOCK, 1, &["was paused", "larkspur status"]);
}

#[test]
fn a_failed_round_is_repeated_without_a_person_though_its_proposer_has_no_record() {
    let (place, _node) = network();
    for _ in 0..2 {
        make_block(&place, &json!([]), "");
        place.output("sign block.json --key a.key");
    }
}

/// A signer cannot know that no node has the first block.
#[test]
fn a_failed_round_is_replaced_by_other_changes_only_at_a_persons_word() {
    let (place, _node) = network();
    make_block(&place, &json!([]), "--key a.key");
    change_the_changes(&place);
    place.output(&place.with_consent(&format!("{BLOCK} --key a.key"), "--instead-of"));
}

#[test]
fn a_signer_whose_clock_was_ahead_for_one_round_goes_on_without_a_person() {
    let (place, node) = network();
    make_block(&place, &json!([]), "");
    let file: Value = serde_json::from_slice(&fs::read(place.path("block.json")).unwrap()).unwrap();
    let rlp = hex::decode(file["header"].as_str().unwrap()).unwrap();
    let mut early: SignedHeader = alloy_rlp::decode_exact(rlp).unwrap();
    early.header.timestamp_ms += 86_400_000;
    place.output(&format!("sign {} --key a.key", hex::encode_prefixed(alloy_rlp::encode(early))));

    let round = format!("{BLOCK} --key a.key --key b.key");
    place.write("block.json", &place.output(&round));
    place.output(SUBMIT);
    change_the_changes(&place);
    place.write("block.json", &place.output(&round));
    place.output(SUBMIT);
    node.wait_for_block(2);
}

#[test]
fn an_old_preview_gives_its_date_to_no_block() {
    let (place, _node) = network();
    make_block(&place, &json!([]), "");
    let preview = place.output(BLOCK);
    let name = "data/last-block.larkspur-date";
    let mut note: Value = serde_json::from_slice(&fs::read(place.path(name)).unwrap()).unwrap();
    note[2] = json!(0);
    place.write(name, &note.to_string());
    assert_ne!(place.output(BLOCK), preview);
}

#[test]
fn a_node_that_is_far_behind_and_has_no_peer_takes_the_missing_blocks_from_one_submit() {
    let (place, node) = network();
    place.output("backup --datadir data --to copy");
    let files = Vec::from_iter((1..=70).map(|number| format!("{number}.json")));
    for (wei, file) in (1..).zip(&files) {
        set_balance(&place, "data", KEPT, wei);
        fs::rename(place.path("block.json"), place.path(file)).unwrap();
    }
    node.stop();
    let behind = place.start(&format!("{RUN} --datadir copy"));
    place.refuses("submit 70.json --datadir copy", 1, &["its parent is missing"]);
    place.refuses("submit 1.json --datadir copy", 1, &["this node is behind"]);
    place.refuses("submit 1.json genesis.json --datadir copy", 1, &["genesis.json"]);
    let backwards = Vec::from_iter(files.into_iter().rev()).join(" ");
    let said = place.output(&format!("submit {backwards} --datadir copy"));
    assert_eq!(said.matches("the node took block").count(), 70);
    behind.wait_for_block(70);
}

#[test]
fn a_node_that_names_no_peer_does_not_vote_from_its_backup_until_a_peer_that_it_remembers_has_answered()
 {
    let (place, node) = network();
    set_balance(&place, "data", KEPT, 10);
    let follower = place.start(&format!("{RUN} --datadir own {PLAIN_PEER}{}", node.enode()));
    wait_until("the node remembers its follower", || place.path("data/peers.txt").exists());
    place.output("backup --datadir data --to copy");
    let stream = place.command("backup --datadir data --to -").output().unwrap().stdout;
    fs::write(place.path("stream.tar"), stream).unwrap();
    place.output("restore --from stream.tar --datadir streamed");
    set_balance(&place, "data", KEPT, 20);
    follower.wait_for_block(2);
    node.stop();

    follower.signal(Signal::STOP);
    for datadir in ["copy", "streamed"] {
        place.refuses(&format!("block changes.json --datadir {datadir}"), 1, &["peer"]);
    }
    let restored = place.start(&format!("{RUN} --datadir copy"));
    restored.wait_until("it waits for its follower", |status| status["voting"] == "no_witness");
    place.refuses("block changes.json --datadir copy", 1, &["larkspur go-on"]);
    follower.signal(Signal::CONT);
    restored.wait_for_block(2);
    restored.wait_until("it needs no peer any more", |status| status["voting"] == "alone");
    follower.stop();
    set_balance(&place, "copy", KEPT, 30);
}

#[test]
fn a_node_that_names_no_peer_and_whose_visitor_has_left_goes_on_alone_under_a_new_network_file() {
    let (place, node) = network();
    set_balance(&place, "data", KEPT, 10);
    let visitor = place.start(&format!("{RUN} --datadir own {PLAIN_PEER}{}", node.enode()));
    wait_until("the node remembers its visitor", || place.path("data/peers.txt").exists());
    visitor.stop();

    let starts = node.log().matches("node record").count();
    write_edited(&place, "network.toml", |network| network.root_interval *= 2);
    node.signal(Signal::HUP);
    wait_until("the new node runs", || node.log().matches("node record").count() > starts);
    node.wait_until("it needs no peer", |status| status["voting"] == "alone");
    set_balance(&place, "data", KEPT, 20);
}
