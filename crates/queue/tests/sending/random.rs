//! Any order of events that a node can make, with acknowledgements that make no sense.

use std::net::Ipv4Addr;
use std::time::Duration;

use larkspur_queue::{Ack, Class, Grant, SendQueue};
use larkspur_wire::Host;

const PEERS: u64 = 12;

struct Random(u64);

impl Random {
    fn below(&mut self, end: u64) -> u64 {
        self.0 = self.0.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
        (self.0 >> 24) % end
    }

    /// A number of up to so many `bits`, with each length as likely.
    fn size(&mut self, bits: u64) -> u64 {
        let end = 1 << self.below(bits + 1);
        self.below(end)
    }
}

#[derive(Clone, Copy, Default)]
struct Socket {
    wanted_bytes: usize,
    unwritten_bytes: usize,
}

/// Returns whether a rate was ever found.
fn run(seed: u64) -> bool {
    let mut random = Random(seed);
    let cap = [None, None, None, Some(1), Some(100_000), Some(u64::MAX)][seed as usize % 6];
    let mut queue = SendQueue::new(cap);
    let mut sockets = [None::<Socket>; PEERS as usize];
    let (mut now, mut has_found_rate) = (Duration::ZERO, false);
    for _ in 0..3_000 {
        let is_paused = random.below(500) == 0;
        now += Duration::from_micros(random.size(if is_paused { 36 } else { 17 }));
        let peer = random.below(PEERS);
        let slot = &mut sockets[peer as usize];
        match (slot.as_mut(), random.below(40)) {
            (None, _) => {
                let address = Ipv4Addr::new(9, random.size(1) as u8, 0, random.size(1) as u8);
                queue.handle_connected(peer, Host::of(address.into()), random.below(2) == 0);
                *slot = Some(Socket::default());
            }
            (Some(_), 0) => {
                queue.handle_disconnected(peer);
                *slot = None;
            }
            (Some(_), 1) => queue.handle_verified(peer, now),
            (Some(socket), 2..10) if socket.unwritten_bytes > 0 => {
                queue
                    .handle_blocked(peer, 1 + random.below(socket.unwritten_bytes as u64) as usize);
                *socket = Socket::default();
            }
            (Some(socket), _) if socket.wanted_bytes == 0 => {
                let class = [Class::Control, Class::Block, Class::State][random.below(3) as usize];
                *socket = Socket { wanted_bytes: 1 + random.size(23) as usize, unwritten_bytes: 0 };
                queue.handle_ready(peer, class, socket.wanted_bytes, now);
            }
            (Some(socket), _) => socket.unwritten_bytes = 0,
        }
        queue.handle_timeout(now, |_| Ack {
            unacked_bytes: random.size(24),
            min_rtt: Duration::from_micros(random.size(if seed.is_multiple_of(5) {
                32
            } else {
                12
            })),
        });
        while let Some(Grant { peer, bytes }) = queue.poll_grant(now) {
            let socket = sockets[peer as usize].as_mut().unwrap();
            assert!((1..=socket.wanted_bytes).contains(&bytes), "seed {seed}");
            socket.wanted_bytes -= bytes;
            socket.unwritten_bytes += bytes;
        }
        let is_wanted = sockets.iter().flatten().any(|it| it.wanted_bytes > 0);
        match queue.poll_timeout() {
            Some(at) => assert!(at > now, "seed {seed} spins"),
            None => assert!(!is_wanted, "seed {seed} hangs"),
        }
        has_found_rate |= queue.rate().is_some();
    }
    has_found_rate
}

#[test]
fn no_order_of_events_makes_the_queue_panic_spin_or_forget_a_writer() {
    assert!((0..300).filter(|seed| run(*seed)).count() > 100);
}
