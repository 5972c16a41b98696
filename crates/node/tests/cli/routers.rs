//! Nodes behind home routers are found and reached. Each router is a network namespace, with a mock of its services.

use std::collections::BTreeMap;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{Ipv4Addr, TcpListener, UdpSocket};
use std::thread;

use larkspur_chain::Network;
use larkspur_net::Enr;
use serde_json::Value;

use crate::common;
use crate::harness::{Place, skip};
use crate::namespaces::{Bridge, Machine};

const ROUTER: Ipv4Addr = Ipv4Addr::new(192, 168, 1, 1);
const OUTSIDE: Ipv4Addr = Ipv4Addr::new(203, 0, 113, 2);
/// Where a UPnP search reaches every device.
const EVERYONE: Ipv4Addr = Ipv4Addr::new(239, 255, 255, 250);

/// Starts a node with `flags` behind a router that gives each outgoing flow a random port, and then does `its_part`.
/// The node must come to announce `outside_port`, and a newcomer must find it there.
fn assert_is_reached(flags: &str, outside_port: u16, its_part: fn(&Machine)) {
    let Some(bridge) = Bridge::new() else { return skip("root, for network namespaces") };
    let place = Place::new();
    let start = |machine: &Machine, datadir: &str, flags: &str| {
        machine.enter(|| {
            place.start(&format!("run --network network.toml --datadir {datadir} {flags}"))
        })
    };
    let url = place.output(&format!("key enode --datadir first --at {}:30303", Bridge::ip(1)));
    let bootnodes = vec![url.trim().to_owned()];
    place.write("network.toml", &Network { bootnodes, ..common::network() }.to_toml());

    let (router, home) = bridge.home(2, "masquerade fully-random");
    let router = thread::spawn(move || {
        router.enter(|| its_part(&router));
        router
    });
    let first = bridge.machine(1);
    let _bootnode = start(&first, "first", "");
    let node = start(&home, "home", flags);
    let is_open = |status: &Value| {
        let record: Enr = status["enr"].as_str().unwrap().parse().unwrap();
        let announced = (record.ip4(), record.tcp4(), record.udp4());
        announced == (Some(OUTSIDE), Some(outside_port), Some(outside_port))
            && status["reachable"] == true
    };
    home.enter(|| node.wait_until("its open port", is_open));
    let _router = router.join().unwrap();

    // Nobody can dial the newcomer, so it is the one that must find the other.
    let (_other_router, other_home) = bridge.home(3, "masquerade");
    let _newcomer = start(&other_home, "newcomer", "");
    let has_newcomer = |status: &Value| status["peers"].to_string().contains(&Bridge::ip(3));
    home.enter(|| node.wait_until("the newcomer's call", has_newcomer));
}

#[test]
fn a_forwarded_port_is_kept_behind_a_router_that_changes_ports() {
    assert_is_reached("", 30303, |router| {
        router.forward("tcp", 30303, 30303);
        router.forward("udp", 30303, 30303);
    });
}

#[test]
fn a_router_opens_a_port_of_its_own_choice_by_nat_pmp() {
    assert_is_reached("--map-port", 40404, |router| {
        for (protocol, inside) in serve_nat_pmp(OUTSIDE, 1200) {
            router.forward(protocol, 40404, inside);
        }
    });
}

#[test]
fn a_router_opens_the_port_by_upnp() {
    assert_is_reached("--map-port", 30303, |router| serve_upnp(router, &hear_searches(EVERYONE)));
}

#[test]
fn a_router_that_lists_an_idle_line_first_opens_the_port_on_the_other() {
    assert_is_reached("--map-port", 30303, |router| {
        serve_upnp_with(router, &hear_searches(EVERYONE), &[("IP", "idle"), ("PPP", "control")]);
    });
}

#[test]
fn upnp_is_tried_if_nat_pmp_gives_no_address() {
    assert_is_reached("--map-port", 30303, |router| {
        let searches = hear_searches(EVERYONE);
        serve_nat_pmp(Ipv4Addr::UNSPECIFIED, 1200);
        serve_upnp(router, &searches);
    });
}

#[test]
fn a_device_that_replies_to_the_search_first_and_then_hangs_does_not_hide_the_router() {
    assert_is_reached("--map-port", 30303, |router| {
        let (of_everyone, of_the_router) = (hear_searches(EVERYONE), hear_searches(ROUTER));
        let _never_answers = TcpListener::bind((ROUTER, 5001)).unwrap();
        reply_to_search(&of_everyone, &[5001, 5000]);
        serve_upnp(router, &of_the_router);
    });
}

/// Names the `outside` address, and leases port 40404 for so many `seconds`. Returns each protocol's inside port.
fn serve_nat_pmp(outside: Ipv4Addr, seconds: u32) -> BTreeMap<&'static str, u16> {
    let socket = UdpSocket::bind((ROUTER, 5351)).unwrap();
    let mut asked = BTreeMap::new();
    while asked.len() < 2 {
        let mut request = [0; 12];
        let (_, from) = socket.recv_from(&mut request).unwrap();
        let operation = request[1];
        // The version, the operation, success, and the seconds since the router started.
        let mut answer = vec![0, 128 + operation, 0, 0, 0, 0, 0, 1];
        if operation == 0 {
            answer.extend(outside.octets());
        } else {
            let inside = u16::from_be_bytes([request[4], request[5]]);
            asked.insert(if operation == 1 { "udp" } else { "tcp" }, inside);
            answer.extend(inside.to_be_bytes());
            answer.extend(40404_u16.to_be_bytes());
            answer.extend(seconds.to_be_bytes());
        }
        socket.send_to(&answer, from).unwrap();
    }
    asked
}

/// A socket that gets the UPnP searches that are sent to this address.
fn hear_searches(to: Ipv4Addr) -> UdpSocket {
    let socket = UdpSocket::bind((to, 1900)).unwrap();
    socket.join_multicast_v4(&EVERYONE, &ROUTER).unwrap();
    socket
}

/// Replies to one search, as the devices whose descriptions are at these `ports`.
fn reply_to_search(searches: &UdpSocket, ports: &[u16]) {
    let (_, from) = searches.recv_from(&mut [0; 1500]).unwrap();
    for port in ports {
        let found = format!("HTTP/1.1 200 OK\r\nLOCATION: http://{ROUTER}:{port}/device\r\n\r\n");
        searches.send_to(found.as_bytes(), from).unwrap();
    }
}

fn serve_upnp(router: &Machine, searches: &UdpSocket) {
    serve_upnp_with(router, searches, &[("IP", "/control")]);
}

/// The router has these `services`, each with its kind and its control URL.
fn serve_upnp_with(router: &Machine, searches: &UdpSocket, services: &[(&str, &str)]) {
    let web = TcpListener::bind((ROUTER, 5000)).unwrap();
    reply_to_search(searches, &[5000]);
    // Two mappings and the address.
    let mut commands = 3;
    while commands > 0 {
        let (mut stream, _) = web.accept().unwrap();
        let request = read_request(&stream);
        commands -= usize::from(request.starts_with("POST /control"));
        let body = answer_upnp(router, &request, services);
        write!(stream, "HTTP/1.1 200 OK\r\nContent-Length: {}\r\n\r\n{body}", body.len()).unwrap();
    }
}

fn read_request(stream: impl Read) -> String {
    let (mut stream, mut request) = (BufReader::new(stream), String::new());
    while stream.read_line(&mut request).unwrap() > 2 {}
    let length = |line: &str| line.to_lowercase().strip_prefix("content-length: ")?.parse().ok();
    let length = request.lines().find_map(length).unwrap_or(0);
    stream.take(length).read_to_string(&mut request).unwrap();
    request
}

fn answer_upnp(router: &Machine, request: &str, services: &[(&str, &str)]) -> String {
    let field = |name| request.split(&format!("<{name}>")).nth(1)?.split('<').next();
    if request.starts_with("GET /device") {
        let service = |(kind, url): &(&str, &str)| {
            let kind = format!("urn:schemas-upnp-org:service:WAN{kind}Connection:1");
            let fields = [("serviceType", &*kind), ("SCPDURL", "/actions"), ("controlURL", url)];
            nested("service", &fields.map(|(name, text)| nested(name, text)).concat())
        };
        nested("root device serviceList", &String::from_iter(services.iter().map(service)))
    } else if request.starts_with("GET /actions") {
        let names = ["NewExternalPort", "NewProtocol", "NewInternalPort", "NewInternalClient"];
        let argument =
            |name| nested("argument", &(nested("name", name) + &nested("direction", "in")));
        let arguments = nested("argumentList", &names.map(argument).concat());
        nested("scpd actionList action", &(nested("name", "AddPortMapping") + &arguments))
    } else if request.starts_with("POST /idle") && field("NewProtocol").is_some() {
        nested("Envelope Body AddPortMappingResponse", "")
    } else if request.starts_with("POST /idle") {
        nested("Envelope Body GetExternalIPAddressResponse NewExternalIPAddress", "0.0.0.0")
    } else if let Some(protocol) = field("NewProtocol") {
        assert_eq!(field("NewInternalClient"), Some("192.168.1.2"));
        let port = |name| field(name).unwrap().parse().unwrap();
        router.forward(&protocol.to_lowercase(), port("NewExternalPort"), port("NewInternalPort"));
        nested("Envelope Body AddPortMappingResponse", "")
    } else {
        nested(
            "Envelope Body GetExternalIPAddressResponse NewExternalIPAddress",
            &OUTSIDE.to_string(),
        )
    }
}

/// `text` within these XML elements, the outermost first.
fn nested(elements: &str, text: &str) -> String {
    elements.rsplit(' ').fold(text.to_owned(), |inner, name| format!("<{name}>{inner}</{name}>"))
}
