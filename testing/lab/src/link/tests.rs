use std::io::{ErrorKind, Read, Write};
use std::net::{TcpListener, TcpStream, UdpSocket};
use std::time::Instant;

use socket2::{Domain, Socket, Type};

use super::*;

/// Long enough for anything that is going to happen.
const PATIENCE: Duration = Duration::from_secs(20);
/// How long a test watches for something that must not happen.
const QUIET: Duration = Duration::from_millis(300);

fn start(shapes: &[Shape]) -> (Links, Addresses) {
    let layout = Layout::of(shapes);
    (Links::start(layout.clone()).unwrap(), layout.addresses)
}

/// The labs of two machines.
fn start_two(addresses: &Addresses, shapes: &[Shape]) -> [Links; 2] {
    [0, 1].map(|here| {
        let machines = Machines { tunnels: vec![addresses.door(10), addresses.door(11)], here };
        Links::start(Layout { addresses: addresses.clone(), machines, ..Layout::of(shapes) })
            .unwrap()
    })
}

/// Whether a datagram from one node's socket comes to another's.
fn is_heard(
    addresses: &Addresses,
    sockets: &[UdpSocket],
    from: usize,
    to: usize,
    wait: Duration,
) -> bool {
    sockets[from].send_to(b"ping", addresses.door(to)).unwrap();
    sockets[to].set_read_timeout(Some(wait)).unwrap();
    sockets[to].recv(&mut [0; 4]).is_ok()
}

fn dial(addresses: &Addresses, from: usize, to: usize) -> TcpStream {
    let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
    socket.bind(&SocketAddr::new(addresses.private_ip(from), 0).into()).unwrap();
    socket.connect(&addresses.door(to).into()).unwrap();
    socket.into()
}

fn udp(address: SocketAddr) -> UdpSocket {
    let socket = UdpSocket::bind(address).unwrap();
    socket.set_read_timeout(Some(PATIENCE)).unwrap();
    socket
}

fn source_of_next(socket: &UdpSocket) -> SocketAddr {
    socket.recv_from(&mut [0; 16]).unwrap().1
}

/// The bytes that the last node gets from each of the others, all at once, and the time that took.
fn copy_from_all(shapes: &[Shape]) -> (Vec<u64>, f64) {
    let (links, _) = start(shapes);
    let sink = shapes.len() - 1;
    (0..sink).for_each(|source| links.offer_copies(source, PATIENCE).unwrap());
    let began = Instant::now();
    let copies: Vec<_> =
        (0..sink).map(|source| links.start_copy(source, sink, Duration::from_secs(2))).collect();
    let bytes = copies
        .into_iter()
        .map(|copy| links.runtime.block_on(copy).unwrap().unwrap().bytes)
        .collect();
    (bytes, began.elapsed().as_secs_f64())
}

#[test]
fn no_link_carries_more_than_its_rate_and_a_full_one_is_shared_evenly() {
    let up = |rate, rtt_ms| Shape {
        uplink: Some(rate),
        rtt: Duration::from_millis(rtt_ms),
        ..Shape::default()
    };
    let sink = Shape { downlink: Some(2_000_000), ..Shape::default() };
    let (bytes, seconds) =
        copy_from_all(&[up(100_000, 0), up(5_000_000, 40), up(50_000_000, 0), sink]);
    assert!(bytes.iter().sum::<u64>() as f64 <= 2_000_000.0 * seconds, "{bytes:?} in {seconds}");
    assert!(bytes[0] as f64 <= 100_000.0 * seconds, "{bytes:?} in {seconds}");
    assert!(bytes[1].abs_diff(bytes[2]) < bytes[2] / 4, "{bytes:?}");
}

#[test]
fn an_answer_takes_the_round_trip_and_the_node_sees_who_dialled() {
    let rtt = Duration::from_millis(100);
    let (links, addresses) = start(&[Shape::default(), Shape { rtt, ..Shape::default() }]);
    let listener = TcpListener::bind(addresses.listen(1)).unwrap();
    let mut near = dial(&addresses, 0, 1);
    let (mut far, source) = listener.accept().unwrap();
    assert_eq!(source.ip(), addresses.public_ip(0));

    let began = Instant::now();
    near.write_all(b"ping").unwrap();
    far.read_exact(&mut [0; 4]).unwrap();
    far.write_all(b"last words").unwrap();
    drop(far);
    assert_eq!(io::read_to_string(near).unwrap(), "last words");
    assert!(began.elapsed() >= rtt);
    assert_eq!(links.bytes_in(0), 10);
}

#[test]
fn a_reader_that_stops_stops_the_sender() {
    let (_links, addresses) =
        start(&[Shape { uplink: Some(10_000_000), ..Shape::default() }, Shape::default()]);
    let _listener = TcpListener::bind(addresses.listen(1)).unwrap();
    let mut sender = dial(&addresses, 0, 1);
    sender.set_write_timeout(Some(QUIET)).unwrap();
    let blocked = (0..1_000).any(|_| sender.write_all(&[0; 8 << 10]).is_err());
    assert!(blocked, "8 MB went into buffers");
}

#[test]
fn a_cut_node_hears_nothing_not_even_a_close_until_it_is_restored() {
    let (links, addresses) = start(&[Shape::default(); 2]);
    let listener = TcpListener::bind(addresses.listen(1)).unwrap();
    let (near_udp, far_udp) = (udp(addresses.listen(0)), udp(addresses.listen(1)));
    let mut near = dial(&addresses, 0, 1);
    let (mut far, _) = listener.accept().unwrap();

    links.cut(1, true);
    near.write_all(b"late").unwrap();
    drop(near);
    let _hanging = dial(&addresses, 0, 1);
    near_udp.send_to(b"lost", addresses.door(1)).unwrap();
    far.set_read_timeout(Some(QUIET)).unwrap();
    far_udp.set_read_timeout(Some(QUIET)).unwrap();
    assert_eq!(far.read(&mut [0; 4]).unwrap_err().kind(), ErrorKind::WouldBlock);
    assert_eq!(far_udp.recv(&mut [0; 4]).unwrap_err().kind(), ErrorKind::WouldBlock);
    listener.set_nonblocking(true).unwrap();
    assert_eq!(listener.accept().unwrap_err().kind(), ErrorKind::WouldBlock);

    links.cut(1, false);
    far.set_read_timeout(Some(PATIENCE)).unwrap();
    assert_eq!(io::read_to_string(far).unwrap(), "late");
}

#[test]
fn datagrams_come_from_the_senders_door_and_outsiders_get_their_replies() {
    let (_links, addresses) = start(&[Shape::default(); 2]);
    let (near, far) = (udp(addresses.listen(0)), udp(addresses.listen(1)));
    near.send_to(b"ping", addresses.door(1)).unwrap();
    assert_eq!(source_of_next(&far), addresses.door(0));

    let outsider = udp(([127, 0, 0, 1], 0).into());
    outsider.send_to(b"ping", addresses.door(1)).unwrap();
    far.send_to(b"pong", source_of_next(&far)).unwrap();
    assert_eq!(source_of_next(&outsider), addresses.door(1));
}

#[test]
fn a_node_that_tries_anothers_port_from_a_second_socket_gets_the_answer_there() {
    let (_links, addresses) = start(&[Shape::default(); 2]);
    let (probe, far) = (udp((addresses.listen(0).ip(), 0).into()), udp(addresses.listen(1)));
    probe.send_to(b"ping", addresses.door(1)).unwrap();
    far.send_to(b"pong", source_of_next(&far)).unwrap();
    assert_eq!(source_of_next(&probe), addresses.door(1));
}

#[test]
fn traffic_between_machines_passes_both_links() {
    let addresses = Addresses::new(rand::random());
    let shapes =
        [Shape::default(), Shape { downlink: Some(1_000_000), machine: 1, ..Shape::default() }];
    let labs = start_two(&addresses, &shapes);

    let (near, far) = (udp(addresses.listen(0)), udp(addresses.listen(1)));
    near.send_to(b"ping", addresses.door(1)).unwrap();
    assert_eq!(source_of_next(&far), addresses.door(0));

    labs[0].offer_copies(0, PATIENCE).unwrap();
    let began = Instant::now();
    let copy = labs[1].copy(&[0], 1, Duration::from_secs(1)).unwrap();
    assert!(copy.bytes as f64 <= 1_000_000.0 * began.elapsed().as_secs_f64());
    assert!(labs[1].bytes_in(1) >= copy.bytes);
}

#[test]
fn nodes_that_share_an_address_are_seen_there_from_any_machine_and_keep_their_own_links() {
    let addresses =
        Addresses::new(rand::random()).with_public([0, 0, 0, 3].map(Public::Of).into_iter());
    let shapes = [0, 0, 1, 0].map(|machine| Shape { machine, ..Shape::default() });
    let labs = start_two(&addresses, &shapes);
    let listeners = [0, 1, 2, 3].map(|node| TcpListener::bind(addresses.listen(node)).unwrap());
    let sockets = [0, 1, 2, 3].map(|node| udp(addresses.listen(node)));

    for (from, to) in [(0, 3), (1, 3), (2, 3), (3, 1), (3, 2), (1, 2)] {
        let public = addresses.private_ip(if from == 3 { 3 } else { 0 });
        let _near = dial(&addresses, from, to);
        assert_eq!(listeners[to].accept().unwrap().1.ip(), public);
        sockets[from].send_to(b"ping", addresses.door(to)).unwrap();
        let source = source_of_next(&sockets[to]);
        assert_eq!((source, source.ip()), (addresses.door(from), public));
    }
    assert_eq!([0, 1].map(|node| labs[0].bytes_out(node)), [4, 8]);
}

#[test]
fn a_second_lab_cannot_take_the_same_addresses() {
    let (_links, addresses) = start(&[Shape::default()]);
    let second = Links::start(Layout { addresses, ..Layout::of(&[Shape::default()]) });
    assert_eq!(second.err().map(|error| error.kind()), Some(ErrorKind::AddrInUse));
}

#[test]
fn a_sites_nodes_share_one_link_to_others_and_have_no_limit_or_delay_among_themselves() {
    let inside = Shape { site: Some(0), ..Shape::default() };
    let remote = Shape { uplink: Some(1), rtt: 2 * PATIENCE, ..inside };
    let sites = vec![SiteLink { downlink: Some(500_000), uplink: None }];
    let layout = Layout { sites, ..Layout::of(&[Shape::default(), inside, inside, remote]) };
    let links = Links::start(layout).unwrap();
    [0, 3].into_iter().for_each(|source| links.offer_copies(source, PATIENCE).unwrap());

    assert!(links.copy(&[3], 1, QUIET).unwrap().bytes > 1_000);
    assert_eq!(links.take_site_bytes(0), [0, 0]);

    let began = Instant::now();
    let copies = [1, 2].map(|sink| links.start_copy(0, sink, Duration::from_secs(1)));
    let bytes = copies.map(|copy| links.runtime.block_on(copy).unwrap().unwrap().bytes);
    let [entered, _] = links.take_site_bytes(0);
    assert!(bytes[0] + bytes[1] <= entered, "{bytes:?} of {entered}");
    assert!(entered as f64 <= 500_000.0 * began.elapsed().as_secs_f64(), "{entered}");
}

#[test]
fn a_node_behind_nat_dials_and_hears_replies_and_cannot_be_reached_otherwise() {
    let open = Shape::default();
    let (_links, addresses) = start(&[Shape { is_behind_nat: true, ..open }, open, open]);
    let listeners = [0, 1].map(|node| TcpListener::bind(addresses.listen(node)).unwrap());
    assert!(TcpStream::connect(addresses.door(0)).is_err());
    let _near = dial(&addresses, 0, 1);
    listeners[1].accept().unwrap();

    let sockets = [0, 1, 2].map(|node| udp(addresses.listen(node)));
    assert!(is_heard(&addresses, &sockets, 0, 1, PATIENCE));
    assert!(is_heard(&addresses, &sockets, 1, 0, PATIENCE));
    assert!(!is_heard(&addresses, &sockets, 2, 0, QUIET));
}

#[test]
fn the_nodes_of_a_partition_reach_only_each_other_on_any_machine_until_it_ends() {
    let addresses = Addresses::new(rand::random());
    let labs =
        start_two(&addresses, &[0, 1, 1].map(|machine| Shape { machine, ..Shape::default() }));
    let sockets = [0, 1, 2].map(|node| udp(addresses.listen(node)));
    let listener = TcpListener::bind(addresses.listen(2)).unwrap();
    let mut near = dial(&addresses, 0, 2);
    let (mut far, _) = listener.accept().unwrap();

    (0..2).for_each(|node| labs[node].partition(node, &[0, 1]));
    near.write_all(b"late").unwrap();
    drop(near);
    assert!(is_heard(&addresses, &sockets, 0, 1, PATIENCE));
    for (from, to) in [(0, 2), (2, 0), (2, 1)] {
        assert!(!is_heard(&addresses, &sockets, from, to, QUIET), "{from} to {to}");
    }
    far.set_read_timeout(Some(QUIET)).unwrap();
    assert_eq!(far.read(&mut [0; 4]).unwrap_err().kind(), ErrorKind::WouldBlock);

    (0..2).for_each(|node| labs[node].rejoin(node));
    far.set_read_timeout(Some(PATIENCE)).unwrap();
    assert_eq!(io::read_to_string(far).unwrap(), "late");
}

#[test]
fn relays_that_each_have_some_of_the_doors_keep_to_one_rate_together() {
    let sink = Shape { downlink: Some(1_000_000), ..Shape::default() };
    let layout = Layout::of(&[Shape::default(), Shape::default(), sink]);
    let links = Links::open(layout.clone()).unwrap();
    for index in 0..2 {
        let table = Table::open(&layout, Some(&links.routes.table.path())).unwrap();
        let routes = Arc::new(Routes::new(layout.clone(), table));
        links.runtime.block_on(async { streams::start(&routes, index, 2) }).unwrap();
        links.offer_copies(index, PATIENCE).unwrap();
    }
    let began = Instant::now();
    let copy = links.copy(&[0, 1], 2, Duration::from_secs(1)).unwrap();
    assert!(copy.bytes <= links.bytes_in(2));
    assert!(links.bytes_in(2) as f64 <= 1_000_000.0 * began.elapsed().as_secs_f64());
}
