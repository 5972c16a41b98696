//! Real TCP: carries the packets of the connections that have a node with `loss` at either end.
//!
//! Routes send those packets into a TUN device. Each is lost, or queued and delayed by the links on its way, and then
//! handed back to the kernel with its addresses changed as a door would change them. So the nodes' own sockets are
//! the two ends, with whatever congestion control and buffers they choose.

use std::collections::{BTreeMap, HashMap};
use std::fs::File;
use std::io::{self, Read, Write};
use std::net::{IpAddr, SocketAddr};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::thread;
use std::time::{Duration, Instant};

use super::pace::Leg;
use super::route::Routes;
use crate::machine::{self, kernel};

const DEVICE: &str = "links";
const PACKET_BYTES: usize = 1500;
/// A link that is this far behind drops what comes, as a router with a full queue does.
const QUEUE_TIME: Duration = Duration::from_millis(100);
/// The ports that a node sees its callers at. They lie above those that the kernel hands out, so that a route can
/// tell the answers to them from all other packets.
const CALLER_PORTS: RangeInclusive<u16> = 61_000..=65_534;
/// The shortest sleep. Packets that fall due within it are delivered together, which saves waking for each.
const BATCH_TIME: Duration = Duration::from_micros(200);

/// The source and destination of a packet.
type Ends = [SocketAddr; 2];

/// A packet with its new addresses.
struct Parcel {
    packet: Vec<u8>,
    payload_bytes: usize,
    leg: Arc<Leg>,
}

pub(super) fn start(routes: &Arc<Routes>) -> io::Result<()> {
    let device = kernel::open_tun(DEVICE)?;
    divert(routes)?;
    let (post, parcels) = channel();
    let (out, routes) = (device.try_clone()?, routes.clone());
    thread::Builder::new().name("packets-out".into()).spawn(move || deliver(out, &parcels))?;
    thread::Builder::new().name("packets-in".into()).spawn(move || take(device, routes, &post))?;
    Ok(())
}

/// Routes into the device every TCP packet from a node with `loss` to a door, every one to the door of such a node,
/// and the answers to them.
fn divert(routes: &Routes) -> io::Result<()> {
    for (name, value) in [("route_localnet", "1"), ("accept_local", "1"), ("rp_filter", "0")] {
        for device in ["all", DEVICE] {
            std::fs::write(format!("/proc/sys/net/ipv4/conf/{device}/{name}"), value)?;
        }
    }
    let ports = |ports: RangeInclusive<u16>| format!("dport {}-{}", ports.start(), ports.end());
    let mut selectors = vec![ports(CALLER_PORTS)];
    for node in (0..routes.nodes()).filter(|node| routes.shapes[*node].loss.is_some()) {
        let (own, door) = (routes.addresses.private_ip(node), routes.addresses.door(node));
        selectors.push(format!("from {own} {}", ports(routes.addresses.door_ports())));
        selectors.push(format!("to {} dport {}", door.ip(), door.port()));
    }
    let mut script = format!(
        "link set {DEVICE} mtu {PACKET_BYTES} txqueuelen 20000 up\n\
         route add default dev {DEVICE} src 127.0.0.1 table 1\n\
         rule add pref 2 lookup local\n\
         rule del pref 0\n"
    );
    for selector in selectors {
        script += &format!("rule add pref 1 iif lo ipproto tcp {selector} lookup 1\n");
    }
    machine::run("ip", ["-batch", "-"], &script)
}

/// The connections, as a NAT router knows them.
struct Connections {
    routes: Arc<Routes>,
    doors: HashMap<SocketAddr, usize>,
    /// What the ends of a packet become, and its way.
    known: HashMap<Ends, (Ends, Arc<Leg>)>,
    /// The port that each public address last had at each node.
    last_ports: HashMap<(IpAddr, usize), u16>,
}

impl Connections {
    /// Takes note of a packet that comes to a door for the first time.
    fn open(&mut self, [caller, door]: Ends) -> Option<()> {
        let (routes, to) = (&self.routes, *self.doors.get(&door)?);
        let envelope = routes.at_door(caller.ip(), to);
        let (leg, _) = routes.route(envelope)?;
        if routes.shapes[to].is_behind_nat {
            // Nothing listens at its door, so the kernel refuses the call.
            self.known.insert([caller, door], ([caller, door], Arc::new(leg)));
            return Some(());
        }
        let public = envelope.from.map_or(caller.ip(), |from| routes.addresses.public_ip(from));
        let port = self.last_ports.entry((public, to)).or_insert(*CALLER_PORTS.end());
        *port = if port == CALLER_PORTS.end() { *CALLER_PORTS.start() } else { *port + 1 };
        let (seen, node) = (SocketAddr::new(public, *port), routes.addresses.listen(to));
        let back = ([door, caller], Arc::new(leg.reversed()));
        // A port is used again after thousands of others, and its last connection is then forgotten.
        if let Some(([old_door, old_caller], _)) = self.known.insert([node, seen], back) {
            self.known.remove(&[old_caller, old_door]);
        }
        self.known.insert([caller, door], ([seen, node], Arc::new(leg)));
        Some(())
    }

    /// The packet as it will arrive, and when, unless it is lost.
    fn send(&mut self, packet: &mut [u8]) -> Option<(Instant, Parcel)> {
        let (ends, payload_bytes) = parse(packet)?;
        if !self.known.contains_key(&ends) {
            self.open(ends)?;
        }
        let (new_ends, leg) = self.known.get(&ends)?;
        if leg.is_cut() || (payload_bytes > 0 && leg.backlog() > QUEUE_TIME) || leg.loses_packet() {
            return None;
        }
        readdress(packet, *new_ends)?;
        let arrival = (leg.book(payload_bytes) + leg.delay).into_std();
        Some((arrival, Parcel { packet: packet.to_vec(), payload_bytes, leg: leg.clone() }))
    }
}

fn take(mut device: File, routes: Arc<Routes>, post: &Sender<(Instant, Parcel)>) {
    machine::keep_time();
    let doors = (0..routes.nodes()).map(|node| (routes.addresses.door(node), node)).collect();
    let mut connections =
        Connections { routes, doors, known: HashMap::new(), last_ports: HashMap::new() };
    let mut packet = [0; PACKET_BYTES];
    while let Ok(len) = device.read(&mut packet) {
        if let Some(parcel) = connections.send(&mut packet[..len]) {
            post.send(parcel).ok();
        }
    }
}

fn deliver(mut device: File, parcels: &Receiver<(Instant, Parcel)>) {
    machine::keep_time();
    // The links' queues and delays bound this. The count keeps packets that are due together in order.
    let (mut under_way, mut count) = (BTreeMap::new(), 0u64);
    loop {
        let first = if under_way.is_empty() { parcels.recv().ok() } else { None };
        if under_way.is_empty() && first.is_none() {
            return;
        }
        for (arrival, parcel) in first.into_iter().chain(parcels.try_iter()) {
            count += 1;
            under_way.insert((arrival, count), parcel);
        }
        let now = Instant::now();
        while let Some(due) = under_way.first_entry().filter(|next| next.key().0 <= now) {
            let Parcel { packet, payload_bytes, leg } = due.remove();
            if !leg.is_cut() && device.write(&packet).is_ok() {
                leg.delivered(payload_bytes);
            }
        }
        thread::sleep(BATCH_TIME.saturating_sub(now.elapsed()));
    }
}

// Where things are in a TCP packet of IPv4. The kernel sends no IP options.
const IP_CHECKSUM: usize = 10;
const ADDRESSES: usize = 12;
const PORTS: usize = 20;
const TCP_HEADER_WORDS: usize = 32;
const TCP_CHECKSUM: usize = 36;

/// The ends of a TCP packet, and the size of its payload.
fn parse(packet: &[u8]) -> Option<(Ends, usize)> {
    let [0x45, _, _, _, _, _, _, _, _, 6, ..] = packet else { return None };
    let header_bytes = PORTS + 4 * usize::from(packet.get(TCP_HEADER_WORDS)? >> 4);
    let payload_bytes = packet.len().checked_sub(header_bytes.max(TCP_CHECKSUM + 2))?;
    let end = |n: usize| {
        let ip: [u8; 4] = std::array::from_fn(|at| packet[ADDRESSES + 4 * n + at]);
        SocketAddr::new(ip.into(), word(packet, PORTS + 2 * n))
    };
    Some(([end(0), end(1)], payload_bytes))
}

fn word(packet: &[u8], at: usize) -> u16 {
    u16::from_be_bytes([packet[at], packet[at + 1]])
}

/// Gives a packet other ends, and corrects its checksums by the difference, as in RFC 1624.
fn readdress(packet: &mut [u8], ends: Ends) -> Option<()> {
    let [SocketAddr::V4(from), SocketAddr::V4(to)] = ends else { return None };
    let mut new = [0; PORTS + 4];
    new[ADDRESSES..PORTS].copy_from_slice([from, to].map(|it| it.ip().octets()).as_flattened());
    new[PORTS..].copy_from_slice([from, to].map(|it| it.port().to_be_bytes()).as_flattened());
    for (checksum, covers_until) in [(IP_CHECKSUM, PORTS), (TCP_CHECKSUM, new.len())] {
        let mut sum = u32::from(!word(packet, checksum));
        for at in (ADDRESSES..covers_until).step_by(2) {
            sum += u32::from(!word(packet, at)) + u32::from(word(&new, at));
        }
        while sum > 0xffff {
            sum = (sum & 0xffff) + (sum >> 16);
        }
        packet[checksum..checksum + 2].copy_from_slice(&(!(sum as u16)).to_be_bytes());
    }
    packet[ADDRESSES..new.len()].copy_from_slice(&new[ADDRESSES..]);
    Some(())
}
