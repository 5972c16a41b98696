//! Measures what a byte costs to receive and to send, in standard frames and in those of lark/1.
//!
//!     cargo run --release -p larkspur-net --example frames
//!
//! Two nodes talk over loopback. The cost is the processor time of each one's threads, the kernel's
//! share included, so it needs Linux.

use std::collections::BTreeSet;
use std::error::Error;
use std::fs;
use std::path::PathBuf;
use std::sync::mpsc::{Receiver, channel};
use std::time::Instant;

use larkspur_net::{Config, Event, NetworkHandle, random_key};
use larkspur_wire::{Encoding, Request, Response};

type Result<T> = std::result::Result<T, Box<dyn Error>>;

const TOTAL_BYTES: usize = 2 << 30;

/// The replies in flight, as a joiner would keep them.
const WINDOW: usize = 4;

struct Node {
    network: NetworkHandle,
    events: Receiver<Event>,
    threads: Vec<PathBuf>,
}

impl Node {
    fn start(lark: bool) -> Result<Self> {
        let (before, (sender, events)) = (threads()?, channel());
        let config = Config { lark, ..Config::new(random_key(), 1, "127.0.0.1:0".parse()?) };
        let network = NetworkHandle::start(config, move |event| _ = sender.send(event))?;
        Ok(Self { network, events, threads: threads()?.difference(&before).cloned().collect() })
    }

    fn ns_a_byte(&self) -> Result<f64> {
        let mut ns = 0.0;
        for thread in &self.threads {
            let stat = fs::read_to_string(thread.join("schedstat"))?;
            ns += stat.split(' ').next().unwrap_or_default().parse::<f64>()?;
        }
        Ok(ns / TOTAL_BYTES as f64)
    }
}

fn threads() -> Result<BTreeSet<PathBuf>> {
    fs::read_dir("/proc/self/task")?.map(|entry| Ok(entry?.path())).collect()
}

fn measure(lark: bool, reply_bytes: usize) -> Result<()> {
    let (server, joiner) = (Node::start(lark)?, Node::start(lark)?);
    joiner.network.dial(server.network.enode().parse()?);
    let Event::Connected { peer, .. } = server.events.recv()? else { Err("no peer")? };
    let Event::Connected { peer: to_server, .. } = joiner.events.recv()? else { Err("no peer")? };

    let mut noise = vec![0; reply_bytes];
    rand::fill(&mut noise[..]);
    let reply = Response::ByteCodes(vec![noise.into()]).encode(1, Encoding::Snap);
    let request = Request::GetByteCodes { hashes: Vec::new(), bytes: 0 }.encode(1, Encoding::Snap);
    let (replies, start) = (TOTAL_BYTES / reply_bytes, Instant::now());
    for turn in 0..replies + WINDOW {
        if turn >= WINDOW {
            joiner.events.recv()?;
        }
        if turn < replies {
            // Replies that nobody asked for would be slowed down.
            joiner.network.send(to_server, request.clone());
            server.events.recv()?;
            server.network.send(peer, reply.clone());
        }
    }
    println!(
        "{:8} {:4} KiB replies: receive {:.2} ns a byte, send {:.2}, {:4.0} MB/s",
        if lark { "lark/1" } else { "standard" },
        reply_bytes >> 10,
        joiner.ns_a_byte()?,
        server.ns_a_byte()?,
        TOTAL_BYTES as f64 / 1e6 / start.elapsed().as_secs_f64(),
    );
    Ok(())
}

fn main() -> Result<()> {
    for reply_bytes in [64 << 10, 512 << 10] {
        measure(false, reply_bytes)?;
        measure(true, reply_bytes)?;
    }
    Ok(())
}
