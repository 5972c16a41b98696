//! Measures how a node uses its uplink, over the kernel's TCP. `scripts/uplink` runs the usual cases.
//!
//! Joiners download state from one server without end. Beside them, one peer times gossip, and four take turns
//! to time a new block. All run in a network namespace of their own.

mod modem;
mod nodes;

use std::io::{self, Read};
use std::net::{SocketAddr, TcpListener};
use std::process::Command;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use clap::Parser;
use larkspur_lab::link::{Addresses, Layout, Links, Public, Shape};
use larkspur_net::{Config, Contact};
use socket2::{Domain, Socket, Type};

use crate::modem::{HEADER_BYTES, Modem, own_ip, public_ip};
use crate::nodes::Peer;

const PORT: u16 = 30303;
const FOLLOWERS: usize = 4;

/// The server and the peers that time something come first.
const FIRST_JOINER: usize = 2 + FOLLOWERS;

/// The round trip of the peers that time something.
const RTT: Duration = Duration::from_millis(50);

/// A block has what the link carries in this time.
const BLOCK_SECONDS: f64 = 0.4;

static CROSS_BYTES: AtomicU64 = AtomicU64::new(0);

#[derive(Clone, Parser)]
struct Case {
    /// The uplink's rate.
    #[arg(long, default_value_t = 15.0)]
    mbit: f64,
    /// The modem's buffer.
    #[arg(long, default_value_t = 500)]
    buffer_ms: u64,
    /// Packets that are lost on the way.
    #[arg(long, default_value_t = 0.0)]
    loss_percent: f64,
    #[arg(long, default_value_t = 9)]
    joiners: usize,
    /// The joiners have each of these round trips in turn.
    #[arg(long, value_delimiter = ',', default_value = "50,20,100,150")]
    rtt_ms: Vec<u64>,
    /// The largest packet. One thread carries about a gigabit a second in packets of the usual size.
    #[arg(long, default_value_t = 1500)]
    mtu: usize,
    /// Let the buffers of TCP grow to this size, in place of the kernel's default.
    #[arg(long)]
    tcp_buffer_mib: Option<usize>,
    /// So many of the joiners read only a quarter of an equal share.
    #[arg(long, default_value_t = 0)]
    slow: usize,
    /// Put all joiners but the first in one subnet.
    #[arg(long, conflicts_with = "cross")]
    crowd: bool,
    /// Halve the rate for the middle third of the measured time.
    #[arg(long, conflicts_with = "relay")]
    halve: bool,
    /// Let another program upload through the same modem.
    #[arg(long, conflicts_with = "relay")]
    cross: bool,
    /// Use the lab's relay in place of the modem.
    #[arg(long)]
    relay: bool,
    /// TCP's congestion control.
    #[arg(long, default_value = "cubic")]
    tcp: String,
    #[arg(long, default_value = "6s", value_parser = humantime::parse_duration)]
    warm_up: Duration,
    #[arg(long, default_value = "18s", value_parser = humantime::parse_duration)]
    time: Duration,
    /// Run this in place of the made-up nodes. A server listens on 10.1.1.0, and a joiner on 10.1.7.6 dials 10.129.1.0.
    #[arg(last = true, conflicts_with = "relay")]
    command: Vec<String>,
}

impl Case {
    fn rate(&self) -> f64 {
        self.mbit * 1e6 / 8.0
    }

    fn payload_rate(&self) -> f64 {
        self.rate() * (self.mtu - HEADER_BYTES) as f64 / self.mtu as f64
    }

    /// Returns where each node listens, where the others reach the first, and any relay.
    fn start_link(&self) -> Result<(Vec<SocketAddr>, SocketAddr, Option<Links>)> {
        let mut rtts = vec![Duration::ZERO];
        rtts.extend([RTT; 1 + FOLLOWERS]);
        let joiners = self.rtt_ms.iter().cycle().take(self.joiners);
        rtts.extend(joiners.map(|ms| Duration::from_millis(*ms)));
        let nodes = 0..rtts.len();
        let subnet = |node: usize| if self.crowd { node.min(FIRST_JOINER + 1) } else { node };
        if self.relay {
            let shape = |&rtt| Shape { rtt, ..Shape::default() };
            let (mut shapes, addresses) =
                (Vec::from_iter(rtts.iter().map(shape)), Addresses::new(rand::random()));
            let addresses = addresses.with_public(nodes.clone().map(subnet).map(Public::Of));
            shapes[0].uplink = Some(self.payload_rate() as u64);
            let links =
                Links::start(Layout { addresses: addresses.clone(), ..Layout::of(&shapes) })?;
            let listens = nodes.map(|node| addresses.listen(node)).collect();
            return Ok((listens, addresses.door(0), Some(links)));
        }
        let (rate, halve) = (self.rate(), self.halve);
        let middle = self.warm_up + self.time / 3..self.warm_up + self.time * 2 / 3;
        let rate = move |at| if halve && middle.contains(&at) { rate / 2.0 } else { rate };
        let (buffer, loss_share) =
            (Duration::from_millis(self.buffer_ms), self.loss_percent / 100.0);
        Modem { rate: Box::new(rate), buffer, loss_share, packet_bytes: self.mtu, rtts }
            .start(&self.tcp)?;
        let listens = nodes.map(|node| (own_ip(subnet(node), node), PORT).into()).collect();
        Ok((listens, (public_ip(0), PORT).into(), None))
    }
}

fn main() -> Result<()> {
    let case = Case::parse();
    modem::isolate()?;
    if let Some(mib) = case.tcp_buffer_mib {
        modem::allow_tcp_buffers(mib << 20)?;
    }
    let (listens, door, _relay) = case.start_link()?;
    if let [program, arguments @ ..] = &case.command[..] {
        ensure!(Command::new(program).args(arguments).status()?.success(), "{program} failed");
        return Ok(());
    }
    let server = Contact { addr: door, ..nodes::serve(listens[0])? };
    let slow_rate = (case.rate() / 4.0 / case.joiners as f64) as u64;
    let connect = |node| {
        let download_rate = (node >= listens.len() - case.slow).then_some(slow_rate);
        let config = Config { download_rate, ..nodes::config(listens[node]) };
        thread::spawn(move || Peer::connect(config, server))
    };
    let mut peers = Vec::new();
    for connecting in Vec::from_iter((1..listens.len()).map(connect)) {
        peers.push(connecting.join().expect("connecting does not panic")?);
    }

    let joiners = peers.split_off(1 + FOLLOWERS);
    let all =
        Vec::from_iter(peers.iter().chain(&joiners).map(|it| (it.network.clone(), it.server)));
    let received = || all.iter().map(|(network, server)| network.received(*server)).sum::<u64>();
    let of_rival = || match all.get(FIRST_JOINER - 1) {
        Some((network, server)) if case.crowd => network.received(*server),
        _ => CROSS_BYTES.load(Relaxed),
    };
    // Together they keep half a second of the link asked for.
    let sharers = if case.crowd { 2 } else { case.joiners };
    let window_bytes = (case.rate() / 2.0 / sharers as f64) as u64;
    for joiner in joiners {
        thread::spawn(move || joiner.download(window_bytes));
    }
    if case.cross {
        start_cross_traffic()?;
    }
    thread::sleep(case.warm_up);

    let (began, before, rival_before) = (Instant::now(), received(), of_rival());
    let (gossiper, until) = (peers.remove(0), began + case.time);
    let block_bytes = ((case.rate() * BLOCK_SECONDS) as u64).min(nodes::MAX_BLOCK_BYTES);
    let gossip = sample(until, Duration::from_millis(30), move |_| gossiper.time_gossip());
    let blocks = sample(until, Duration::from_millis(1300), move |number| {
        peers[number % FOLLOWERS].time_block(number as u64 + 1, block_bytes)
    });
    thread::sleep(case.time);
    let percent = |bytes: u64, time: Duration| {
        100.0 * bytes as f64 / (case.payload_rate() * time.as_secs_f64())
    };
    let time = if case.halve { case.time * 5 / 6 } else { case.time };
    let used = percent(received() - before, time);
    let rival = percent(of_rival() - rival_before, time);
    let [gossip, blocks] = [gossip, blocks].map(|it| it.join().expect("timing does not panic"));
    let at_first = percent(before, case.warm_up);
    println!("{at_first:.0} | {used:.0} | {rival:.0} | {gossip} | {blocks}");
    Ok(())
}

/// Gives the median and the 95th percentile of what `time` takes beyond the round trip, in milliseconds.
fn sample(
    until: Instant,
    pause: Duration,
    time: impl Fn(usize) -> Duration + Send + 'static,
) -> thread::JoinHandle<String> {
    thread::spawn(move || {
        let mut times = Vec::new();
        while Instant::now() < until {
            times.push(time(times.len()).saturating_sub(RTT).as_millis());
            thread::sleep(pause);
        }
        times.sort_unstable();
        format!("{} / {}", times[times.len() / 2], times[times.len() * 95 / 100])
    })
}

fn start_cross_traffic() -> Result<()> {
    let listener = TcpListener::bind((own_ip(1, 1), PORT + 1))?;
    let mut sender = Socket::new(Domain::IPV4, Type::STREAM, None)?;
    sender.bind(&SocketAddr::new(own_ip(0, 0), 0).into())?;
    sender.connect(&SocketAddr::new(public_ip(1), PORT + 1).into())?;
    let (mut receiver, _) = listener.accept()?;
    thread::spawn(move || io::copy(&mut io::repeat(0), &mut sender));
    thread::spawn(move || {
        let mut buffer = vec![0; 1 << 16];
        while let Ok(bytes @ 1..) = receiver.read(&mut buffer) {
            CROSS_BYTES.fetch_add(bytes as u64, Relaxed);
        }
    });
    Ok(())
}
