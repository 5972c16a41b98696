//! What a node learns about its own address.

use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, TcpListener, TcpStream, UdpSocket};
use std::{io, thread};

use larkspur_net::{Config, Contact, Enr};

use crate::support::{Node, PATIENCE, config, until};

/// A node that tells whoever pings it that they are at 127.66.0.1. It is an honest node behind a
/// relay that sends from there.
fn liar(subnet: u8) -> Node {
    let front = UdpSocket::bind((Ipv4Addr::new(127, 66, subnet, 2), 0)).unwrap();
    let back = UdpSocket::bind("127.66.0.1:0").unwrap();
    let advertise = Some(front.local_addr().unwrap());
    let node = Node::start(Config { advertise, recommend_only: Some(Vec::new()), ..config() });
    back.connect(node.network.local_addr()).unwrap();
    thread::spawn(move || {
        // The first to write is the one that it lies to.
        front.connect(front.peek_from(&mut [0]).unwrap().1).unwrap();
        thread::scope(|scope| {
            scope.spawn(|| relay(&front, &back));
            relay(&back, &front);
        });
    });
    node
}

fn relay(from: &UdpSocket, to: &UdpSocket) {
    from.set_read_timeout(Some(PATIENCE)).unwrap();
    let mut packet = [0; 1500];
    while let Ok(length) = from.recv(&mut packet) {
        to.send(&packet[..length]).ok();
    }
}

#[test]
fn liars_who_were_first_to_tell_a_node_its_address_are_outvoted_by_honest_nodes() {
    let liars: Vec<_> = (1..=3).map(liar).collect();
    let bootnodes = liars.iter().map(|liar| liar.network.enr()).collect();
    let node =
        Node::start(Config { listen: (Ipv4Addr::UNSPECIFIED, 0).into(), bootnodes, ..config() });
    until("it believes the liars", || node.contact().addr.ip() == Ipv4Addr::new(127, 66, 0, 1));

    let truth = SocketAddr::from((Ipv4Addr::LOCALHOST, node.network.local_addr().port()));
    let url = node.network.enode().replace("127.66.0.1", "127.0.0.1");
    let honest = |subnet| {
        let listen = ([127, 7, subnet, 1], 0).into();
        Node::start(Config { listen, bootnodes: vec![url.clone()], ..config() })
    };
    let honest: Vec<_> = (0..4).map(honest).collect();
    until("it knows better", || {
        let record: Enr = node.network.enr().parse().unwrap();
        record.udp4_socket().map(SocketAddr::V4) == Some(truth)
    });
    until("it leads them to each other", || honest[1..].iter().all(|it| has_peer(&honest[0], it)));
}

#[test]
fn one_honest_node_is_enough_to_be_found_after_a_liar_was_first_to_tell_a_node_its_address() {
    let liar = liar(1);
    let (listen, bootnodes) = ((Ipv4Addr::UNSPECIFIED, 0).into(), vec![liar.network.enr()]);
    // It dials nobody, and so has a peer only if it is found.
    let node = Node::start(Config { listen, bootnodes, hold_dials: true, ..config() });
    until("it believes the liar", || node.contact().addr.ip() == Ipv4Addr::new(127, 66, 0, 1));

    let bootnodes = vec![node.network.enode().replace("127.66.0.1", "127.0.0.1")];
    let listen = ([127, 7, 0, 1], 0).into();
    let honest = Node::start(Config { listen, bootnodes, hold_dials: true, ..config() });
    let (listen, bootnodes) = (([127, 7, 1, 1], 0).into(), vec![honest.network.enr()]);
    // The newcomer's record is wrong too, so nobody leads the node to it.
    let advertise = Some(([127, 66, 0, 1], 1).into());
    let newcomer = Node::start(Config { listen, advertise, bootnodes, ..config() });
    until("a newcomer finds it through the honest node", || has_peer(&newcomer, &node));
}

fn has_peer(node: &Node, peer: &Node) -> bool {
    node.network.peers().iter().any(|(_, info)| info.node == peer.contact().id())
}

#[test]
fn a_node_that_has_no_inbound_peer_finds_out_whether_it_could_have_one() {
    // It dials nobody.
    let bootnode = Node::start(Config { max_peers: 0, ..config() });
    let bootnodes = vec![bootnode.network.enr()];
    let closed = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
    let another_nodes = bootnode.network.local_addr();
    let nodes = [None, Some(closed), Some(another_nodes)].map(|advertise| {
        let only_dials_back = Config { max_peers: 0, bootnodes: bootnodes.clone(), ..config() };
        (Node::start(Config { advertise, ..only_dials_back }), advertise.is_none())
    });
    for (node, expected) in &nodes {
        until("it can tell", || node.network.is_reachable().is_some());
        assert_eq!(node.network.is_reachable(), Some(*expected));
    }
}

#[test]
fn a_node_whose_udp_port_alone_is_closed_finds_that_out() {
    let bootnode = Node::start(Config { max_peers: 0, ..config() });
    let (router, bootnodes) =
        (TcpListener::bind("127.0.0.1:0").unwrap(), vec![bootnode.network.enr()]);
    let advertise = Some(router.local_addr().unwrap());
    let node = Node::start(Config { advertise, max_peers: 0, bootnodes, ..config() });
    forward_tcp(router, &node);
    until("it can tell", || node.network.is_reachable().is_some());
    assert_eq!(node.network.is_reachable(), Some(false), "it takes itself for reachable");
}

#[test]
fn a_peer_that_has_dialled_a_node_does_not_hide_that_its_udp_port_is_closed() {
    let bootnode = Node::start(Config { max_peers: 0, ..config() });
    let router = TcpListener::bind("127.0.0.1:0").unwrap();
    let (advertise, bootnodes) = (router.local_addr().ok(), vec![bootnode.network.enr()]);
    let node = Node::start(Config { advertise, bootnodes, ..config() });
    forward_tcp(router, &node);
    let caller = Node::start(config());
    caller.network.dial(node.contact());
    caller.connected();
    until("it can tell", || node.network.is_reachable() == Some(false));
}

/// Makes `router` one that forwards TCP to `node`, and not UDP.
fn forward_tcp(router: TcpListener, node: &Node) {
    let inside = node.network.local_addr();
    thread::spawn(move || {
        for outer in router.incoming().flatten() {
            let Ok(inner) = TcpStream::connect(inside) else { return };
            let (outer_copy, inner_copy) = (outer.try_clone().unwrap(), inner.try_clone().unwrap());
            thread::spawn(move || io::copy(&mut &outer_copy, &mut &inner_copy));
            thread::spawn(move || io::copy(&mut &inner, &mut &outer));
        }
    });
}

/// A flood from forged addresses has the same effect, at either end.
#[test]
fn a_newcomer_finds_the_servers_although_no_udp_packet_of_its_reaches_the_bootnode() {
    let bootnode = Node::start(config());
    let server = || Config { bootnodes: vec![bootnode.network.enr()], ..config() };
    let servers = [(); 3].map(|()| Node::start(Config { needs_peers: false, ..server() }));
    until("the bootnode knows them", || bootnode.network.known_peers().len() == 3);

    let full = UdpSocket::bind("127.0.0.1:0").unwrap();
    let url = format!("{}?discport={}", bootnode.contact(), full.local_addr().unwrap().port());
    let newcomer = Node::start(Config { bootnodes: vec![url], ..config() });
    until("it has them all", || servers.iter().all(|server| has_peer(&newcomer, server)));
}

#[test]
fn a_bootnode_that_takes_no_peers_names_servers_although_no_udp_reaches_it() {
    let bootnode = Node::start(Config { max_peers: 0, needs_peers: false, ..config() });
    let through = |url: String| Config { bootnodes: vec![url], ..config() };
    let server = Node::start(Config { needs_peers: false, ..through(bootnode.network.enr()) });
    let control = Node::start(through(bootnode.network.enr()));
    until("it is of use with UDP", || has_peer(&control, &server));

    let full = UdpSocket::bind("127.0.0.1:0").unwrap();
    let url = format!("{}?discport={}", bootnode.contact(), full.local_addr().unwrap().port());
    let newcomer = Node::start(through(url));
    until("it is of use without", || has_peer(&newcomer, &server));
}

#[test]
fn a_node_that_listens_on_the_ipv6_wildcard_serves_both_families() {
    if UdpSocket::bind("[::1]:0").is_err() {
        return eprintln!("skipped: this machine has no IPv6");
    }
    let on = |ip: std::net::IpAddr| Node::start(Config { listen: (ip, 0).into(), ..config() });
    let (ipv4, ipv6) = (on(Ipv4Addr::LOCALHOST.into()), on(Ipv6Addr::LOCALHOST.into()));
    let bootnodes = vec![ipv4.network.enr(), ipv6.network.enr()];
    let both =
        Node::start(Config { listen: (Ipv6Addr::UNSPECIFIED, 0).into(), bootnodes, ..config() });

    // Each newcomer must connect to it, and hear from it of the other node in its family.
    for (other, ip) in [(&ipv4, Ipv4Addr::LOCALHOST.into()), (&ipv6, Ipv6Addr::LOCALHOST.into())] {
        let addr = SocketAddr::new(ip, both.network.local_addr().port());
        let bootnodes = vec![Contact { addr, ..both.contact() }.to_string()];
        let newcomer = Node::start(Config { listen: (ip, 0).into(), bootnodes, ..config() });
        until("it has both", || has_peer(&newcomer, &both) && has_peer(&newcomer, other));
    }
}
