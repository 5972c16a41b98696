//! Finding peers.

use std::collections::HashSet;
use std::net::{Ipv4Addr, SocketAddr, TcpListener, UdpSocket};
use std::time::{Duration, Instant};

use aes::cipher::{KeyIvInit, StreamCipher};
use alloy_rlp::{Header, PayloadView};
use discv5::{ConfigBuilder, Discv5, IpMode, Key, ListenConfig, NodeContact};
use enr::{CombinedKey, EnrPublicKey};
use larkspur_net::{Config, Contact, Enr, Reputation, random_key, record};
use larkspur_wire::eth;

use crate::support::{Node, PATIENCE, config, until};

/// Servers that have found each other, the first being the bootnode.
fn servers(count: usize) -> Vec<Node> {
    let mut nodes = vec![Node::start(Config { needs_peers: false, ..config() })];
    let bootnodes = vec![nodes[0].network.enr()];
    let server =
        |_| Node::start(Config { needs_peers: false, bootnodes: bootnodes.clone(), ..config() });
    nodes.extend((1..count).map(server));
    until("all have peers", || nodes.iter().all(|node| !node.network.peers().is_empty()));
    nodes
}

#[test]
fn a_joiner_finds_every_server_from_one_bootnode_and_again_after_a_restart() {
    let servers = servers(30);
    let mut joiner = Config { bootnodes: vec![servers[0].network.enr()], ..config() };
    for _ in 0..2 {
        let node = Node::start(joiner.clone());
        until("it has every server", || node.network.peers().len() == servers.len());
        joiner.listen = node.network.local_addr();
    }
}

#[test]
fn one_acquaintance_leads_back_to_the_network_when_the_bootnode_is_gone() {
    let mut servers = servers(8);
    let bootnodes = vec![servers[0].network.enr()];
    let first = Node::start(Config { bootnodes: bootnodes.clone(), ..config() });
    until("it knows every server", || first.network.known_peers().len() == servers.len());
    let survivor = first.network.known_peers().into_iter().find(|it| *it != bootnodes[0]);
    drop((first, servers.remove(0)));

    let known_peers = vec!["enr:damaged".to_owned(), survivor.unwrap()];
    let second = Node::start(Config { bootnodes, known_peers, ..config() });
    until("it has the others", || second.network.peers().len() == servers.len());
}

#[test]
fn a_joiner_with_three_slots_swaps_useless_peers_until_it_has_seen_every_server() {
    let servers = servers(10);
    let bootnodes = vec![servers[0].network.enr()];
    let joiner = Node::start(Config { bootnodes, max_peers: 3, ..config() });
    let mut seen = HashSet::new();
    until("it has seen them all", || {
        let peers = joiner.network.peers();
        peers.iter().for_each(|(peer, _)| joiner.network.report_peer(*peer, Reputation::Useless));
        seen.extend(peers.iter().map(|(_, info)| info.node));
        seen.len() == servers.len()
    });
}

#[test]
fn a_node_recommends_the_nodes_that_it_is_told_to() {
    let hidden = Node::start(config());
    let recommend_only = Some(vec![hidden.network.enr()]);
    let bootnode = Node::start(Config { recommend_only, max_peers: 0, ..config() });
    let joiner = Node::start(Config { bootnodes: vec![bootnode.network.enr()], ..config() });
    assert_eq!(joiner.connected().1.node, hidden.contact().id());
}

#[test]
fn a_record_names_the_advertised_address_and_says_when_the_node_has_synced() {
    let (key, addr) = (random_key(), "127.1.2.3:4".parse().unwrap());
    let node = Node::start(Config { key, advertise: Some(addr), ..config() });
    let current = || node.network.enr().parse::<Enr>().unwrap();
    assert_eq!(node.contact().addr, addr);
    assert!(current().seq() > record(&key, addr).seq());
    assert!(current().get_decodable("lark") == Some(Ok(false)));
    node.network.set_needs_peers(false);
    until("it says so", || current().get_decodable("lark") == Some(Ok(true)));
}

fn at(ip: [u8; 4]) -> Config {
    Config { listen: (ip, 0).into(), needs_peers: false, ..config() }
}

/// Opens a discovery session with `node` from `ip`, under a record that `describe` fills in, given
/// the address that it is really sent from.
async fn introduce(
    node: &Node,
    ip: [u8; 4],
    describe: impl FnOnce(&mut enr::Builder<CombinedKey>, SocketAddr),
) -> Discv5 {
    let socket = tokio::net::UdpSocket::bind((Ipv4Addr::from(ip), 0)).await.unwrap();
    let (key, mut record) = (CombinedKey::generate_secp256k1(), Enr::builder());
    describe(&mut record, socket.local_addr().unwrap());
    let sockets = ListenConfig::FromSockets { ipv4: Some(socket.into()), ipv6: None };
    let settings =
        ConfigBuilder::new(sockets).request_timeout(PATIENCE).disable_enr_update().build();
    let mut stranger = Discv5::new(record.build(&key).unwrap(), key, settings).unwrap();
    stranger.start().await.unwrap();
    stranger.send_ping(node.network.enr().parse().unwrap()).await.unwrap();
    stranger
}

/// A port on `ip` at which we can see whether anyone has connected.
fn trap(ip: [u8; 4]) -> (TcpListener, SocketAddr) {
    let listener = TcpListener::bind((Ipv4Addr::from(ip), 0)).unwrap();
    listener.set_nonblocking(true).unwrap();
    let addr = listener.local_addr().unwrap();
    (listener, addr)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_stranger_cannot_have_us_dial_an_address_that_is_not_its_own() {
    let node = Node::start(config());
    let ((victim, victim_addr), (own, own_addr)) = (trap([127, 0, 0, 1]), trap([127, 0, 9, 1]));
    introduce(&node, [127, 0, 9, 1], |record, _| {
        record.ip(victim_addr.ip()).tcp4(victim_addr.port());
    })
    .await;
    introduce(&node, [127, 0, 9, 1], |record, udp| {
        record.ip(udp.ip()).udp4(udp.port()).tcp4(own_addr.port());
    })
    .await;
    // By its second try at the later record, it has long since decided on the first.
    (0..2).for_each(|_| until("the true address is dialled", || own.accept().is_ok()));
    assert!(victim.accept().is_err());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_node_is_asked_in_vain_to_dial_back_an_address_other_than_the_askers() {
    let node = Node::start(config());
    let stranger = introduce(&node, [127, 0, 9, 1], |_, _| {}).await;
    let key = stranger.local_enr().public_key().encode_uncompressed();
    let (victim, addr) = trap([127, 0, 0, 1]);
    let url = format!("enode://{}@{addr}", alloy_primitives::hex::encode(key));
    let witness =
        NodeContact::try_from_enr(node.network.enr().parse().unwrap(), IpMode::Ip4).unwrap();
    let response = stranger.talk_req(witness, b"lark-dial-back".into(), url.into()).await;
    assert_eq!(response.unwrap(), alloy_rlp::encode(false));
    assert!(victim.accept().is_err());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn identities_that_filled_a_bootnodes_table_from_three_addresses_hide_no_server() {
    let bootnode = Node::start(Config { max_peers: 0, ..at([127, 1, 0, 1]) });
    let mut sybils = Vec::new();
    for n in 0..300 {
        let describe = |record: &mut enr::Builder<_>, udp: SocketAddr| {
            record.ip(udp.ip()).udp4(udp.port());
        };
        sybils.push(introduce(&bootnode, [127, 2, (n % 3) as u8, 1], describe).await);
    }
    let bootnodes = vec![bootnode.network.enr()];
    // They list nobody and dial nobody, so the bootnode is the only way to them.
    let server = |subnet| {
        let (bootnodes, recommend_only) = (bootnodes.clone(), Some(Vec::new()));
        Node::start(Config { bootnodes, recommend_only, max_peers: 0, ..at([127, 3, subnet, 1]) })
    };
    let servers: Vec<_> = (0..4).map(server).collect();
    let asker = introduce(&bootnode, [127, 4, 0, 1], |_, _| {}).await;
    let (bootnode, start) = (bootnodes[0].parse::<Enr>().unwrap(), Instant::now());
    for server in &servers {
        let id = server.network.enr().parse::<Enr>().unwrap().node_id();
        let distance = Key::from(id).log2_distance(&Key::from(bootnode.node_id())).unwrap();
        let ask = || asker.find_node_designated_peer(bootnode.clone(), vec![distance]);
        while !ask().await.unwrap().iter().any(|record| record.node_id() == id) {
            assert!(start.elapsed() < PATIENCE, "a server is never listed");
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_bootnode_names_a_caller_as_a_fellow_until_it_has_synced_and_then_on_a_page() {
    let bootnode = Node::start(Config { max_peers: 0, ..at([127, 1, 0, 1]) });
    let bootnodes = vec![bootnode.network.enr()];
    let caller = Node::start(Config { bootnodes, needs_peers: true, ..at([127, 3, 0, 1]) });
    let asker = introduce(&bootnode, [127, 2, 0, 1], |_, _| {}).await;
    let record = bootnode.network.enr().parse::<Enr>().unwrap();
    let contact = NodeContact::try_from_enr(record, IpMode::Ip4).unwrap();
    let names_caller = async |protocol: &str, body: Vec<u64>| {
        let answer = asker.talk_req(contact.clone(), protocol.into(), alloy_rlp::encode(body));
        let records: Vec<Enr> = alloy_rlp::decode_exact(answer.await.unwrap()).unwrap();
        records.iter().any(|it| caller.contact().id() == it.node_id().raw())
    };
    for has_synced in [false, true] {
        let start = Instant::now();
        while names_caller("lark-fellows", vec![7, 0]).await == has_synced
            || names_caller("lark-sample", vec![7, 0, 1]).await != has_synced
        {
            assert!(start.elapsed() < PATIENCE, "it is not named as what it is");
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
        caller.network.set_needs_peers(false);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_request_for_a_sample_is_answered_with_seven_nodes_in_one_packet() {
    let node = Node::start(Config { max_peers: 0, ..at([127, 1, 0, 1]) });
    let describe = |record: &mut enr::Builder<_>, udp: SocketAddr| {
        record.ip(udp.ip()).udp4(udp.port());
    };
    let mut others = Vec::new();
    for subnet in 0..12 {
        others.push(introduce(&node, [127, 2, subnet, 1], describe).await);
    }
    let record = node.network.enr().parse::<Enr>().unwrap();
    let contact = NodeContact::try_from_enr(record, IpMode::Ip4).unwrap();
    let ask = |body: Vec<u8>| others[0].talk_req(contact.clone(), b"lark-sample".into(), body);
    assert!(ask(vec![0xff]).await.unwrap().is_empty());

    let answer = ask(alloy_rlp::encode(vec![7_u64, 0])).await.unwrap();
    let records = Header::decode_raw(&mut &answer[..]).unwrap();
    assert!(matches!(records, PayloadView::List(records) if records.len() == 7));
}

#[test]
fn a_bootnode_may_be_an_enode_url_with_an_ip_address_or_a_host_name() {
    let servers = servers(4);
    for host in ["127.0.0.1", "localhost"] {
        let url = servers[0].network.enode().replace("127.0.0.1", host);
        let joiner = Node::start(Config { bootnodes: vec![url], ..config() });
        until("it has every server", || joiner.network.peers().len() >= servers.len());
    }
}

#[test]
fn a_static_peer_may_be_a_host_name_or_a_record() {
    let peer = Node::start(config());
    for url in [peer.network.enode().replace("127.0.0.1", "localhost"), peer.network.enr()] {
        // This name is too long to be looked up, which must not hold up the other peer.
        let unknown = Node::start(config()).network.enode().replace("127.0.0.1", &"x".repeat(300));
        let node = Node::start(Config { static_peers: vec![unknown, url], ..config() });
        assert_eq!(node.connected().1.node, peer.contact().id());
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_node_on_an_ethereum_chain_says_so_and_dials_only_nodes_of_that_chain() {
    let node = Node::start(config());
    let (genesis, fork_hash) = Default::default();
    let status = eth::Status {
        network: 1,
        genesis,
        fork_hash,
        fork_next: 0,
        earliest: 0,
        latest: 0,
        latest_hash: genesis,
    };
    let follow = |fork_hash: [u8; 4]| {
        node.network.set_eth(eth::Status { fork_hash, ..status });
        until("its record names the chain", || {
            let record: Enr = node.network.enr().parse().unwrap();
            record.get_raw_rlp("eth") == Some(&eth_entry(fork_hash))
        });
    };
    follow([1; 4]);
    let (mut traps, mut strangers) = (Vec::new(), Vec::new());
    for entry in [None, Some([2; 4]), Some([1; 4])] {
        let (listener, tcp) = trap([127, 0, 0, 1]);
        let describe = |record: &mut enr::Builder<_>, udp: SocketAddr| {
            record.ip(udp.ip()).udp4(udp.port()).tcp4(tcp.port());
            entry.map(|hash| record.add_value_rlp("eth", eth_entry(hash).into()));
        };
        strangers.push(introduce(&node, [127, 0, 0, 1], describe).await);
        traps.push(listener);
    }
    (0..2).for_each(|_| until("it dials its own chain", || traps[2].accept().is_ok()));
    assert!(traps[0].accept().is_err() && traps[1].accept().is_err());

    follow([2; 4]);
    until("after a fork it dials the node that it had passed over", || traps[1].accept().is_ok());
}

/// `[[fork_hash, 0]]` in RLP.
fn eth_entry(fork_hash: [u8; 4]) -> Vec<u8> {
    [&[0xc7, 0xc6, 0x84], &fork_hash[..], &[0x80]].concat()
}

/// A discv5 packet for `node` from a new id, which `node` can only answer with a challenge.
fn first_packet_of_a_stranger(node: &Contact) -> Vec<u8> {
    let (iv, nonce, sender): ([u8; 16], [u8; 12], [u8; 32]) = rand::random();
    let mut header = [b"discv5\x00\x01\x00", &nonce[..], &[0, 32], &sender].concat();
    let mask = ctr::Ctr128BE::<aes::Aes128>::new_from_slices(&node.id()[..16], &iv);
    mask.unwrap().apply_keystream(&mut header);
    [&iv[..], &header, &[0; 44]].concat()
}

#[cfg(target_os = "linux")]
#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn an_address_that_floods_discovery_is_ignored_and_its_neighbour_is_not() {
    let node = Node::start(config());
    let (contact, flooder) = (node.contact(), UdpSocket::bind("127.5.0.1:0").unwrap());
    flooder.connect(contact.addr).unwrap();
    flooder.set_nonblocking(true).unwrap();
    let is_challenged = || std::iter::from_fn(|| flooder.recv(&mut [0]).ok()).count() > 0;
    let (start, mut last_challenge) = (Instant::now(), Instant::now());
    while last_challenge.elapsed() < Duration::from_secs(2) {
        assert!(start.elapsed() < PATIENCE, "it still answers the flood");
        (0..100).for_each(|_| _ = flooder.send(&first_packet_of_a_stranger(&contact)));
        if is_challenged() {
            last_challenge = Instant::now();
        }
    }
    // The node reads packets in order, so it has seen this one by the time that it answers the next.
    flooder.send(&first_packet_of_a_stranger(&contact)).unwrap();
    introduce(&node, [127, 5, 0, 2], |_, _| {}).await;
    assert!(!is_challenged());
}
