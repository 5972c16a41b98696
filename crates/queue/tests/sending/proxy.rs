//! A sending queue behind a proxy, which acknowledges bytes at once and shares the link by connection.

use std::time::Duration;

use larkspur_queue::{Ack, Class, Grant, SendQueue};
use larkspur_wire::Host;

use crate::link::{Peer, peer};

const RATE: usize = 2_000_000;

/// The proxy takes this much of a connection, and then nothing until only so much is left.
const BUFFER_BYTES: usize = 128 << 10;
const REFILL_BYTES: usize = 32 << 10;

/// What a connection sends in its turn on the link.
const TURN_BYTES: usize = 50;

struct Socket {
    peer: Peer,
    wanted_bytes: usize,
    buffered_bytes: usize,
    is_full: bool,
    /// The size of a block that goes before its next message.
    block_bytes: Option<usize>,
}

struct Proxy {
    queue: SendQueue,
    /// Bytes a second.
    rate: usize,
    now: Duration,
    sockets: Vec<Socket>,
    next: usize,
}

impl Proxy {
    fn new(peers: impl IntoIterator<Item = Peer>) -> Self {
        let mut proxy = Self {
            queue: SendQueue::new(None),
            rate: RATE,
            now: Duration::ZERO,
            sockets: Vec::new(),
            next: 0,
        };
        peers.into_iter().for_each(|peer| proxy.add(peer));
        proxy
    }

    fn add(&mut self, peer: Peer) {
        self.queue.handle_connected(
            self.sockets.len() as u64,
            Host::of(peer.ip.into()),
            peer.dialled,
        );
        self.sockets.push(Socket {
            peer,
            wanted_bytes: 0,
            buffered_bytes: 0,
            is_full: false,
            block_bytes: None,
        });
    }

    /// Returns the percent of the link that the last peer got, and that all got.
    fn run(&mut self, seconds: usize) -> (usize, usize) {
        self.run_watching(self.sockets.len() - 1, seconds)
    }

    /// The same for the `nth` peer.
    fn run_watching(&mut self, nth: usize, seconds: usize) -> (usize, usize) {
        let mut carried = vec![0; self.sockets.len()];
        for _ in 0..seconds * 1000 {
            self.now += Duration::from_millis(1);
            self.queue.handle_timeout(self.now, |_| Ack::default());
            while self.write() {}
            self.transmit(&mut carried);
        }
        let percent = |bytes| 100 * bytes / (self.rate * seconds).max(1);
        (percent(carried[nth]), percent(carried.iter().sum()))
    }

    /// Returns whether anything was granted.
    fn write(&mut self) -> bool {
        for (id, socket) in (0..).zip(&mut self.sockets) {
            if socket.wanted_bytes == 0 && !socket.is_full {
                let class =
                    if socket.block_bytes.is_some() { Class::Block } else { socket.peer.class };
                socket.wanted_bytes =
                    socket.block_bytes.take().unwrap_or(socket.peer.message_bytes);
                self.queue.handle_ready(id, class, socket.wanted_bytes, self.now);
            }
        }
        let Some(Grant { peer, bytes }) = self.queue.poll_grant(self.now) else { return false };
        let socket = &mut self.sockets[peer as usize];
        let taken = bytes.min(BUFFER_BYTES - socket.buffered_bytes);
        socket.wanted_bytes -= bytes;
        socket.buffered_bytes += taken;
        if taken < bytes {
            socket.wanted_bytes = 0;
            socket.is_full = true;
            self.queue.handle_blocked(peer, bytes - taken);
        }
        true
    }

    fn transmit(&mut self, carried: &mut [usize]) {
        let can_send = |it: &Socket| it.buffered_bytes.min(it.peer.read_rate / 1000);
        let mut left = Vec::from_iter(
            self.sockets.iter().map(|it| if it.peer.is_local { 0 } else { can_send(it) }),
        );
        let mut room = (self.rate / 1000).min(left.iter().sum());
        while room > 0 {
            self.next = (self.next + 1) % left.len();
            let bytes = left[self.next].min(TURN_BYTES).min(room);
            left[self.next] -= bytes;
            self.sockets[self.next].buffered_bytes -= bytes;
            carried[self.next] += bytes;
            room -= bytes;
        }
        for socket in &mut self.sockets {
            if socket.peer.is_local {
                assert!(socket.is_full, "a local peer was paced");
                socket.buffered_bytes = 0;
            }
            socket.is_full &= socket.buffered_bytes > REFILL_BYTES;
        }
    }
}

#[test]
fn equals_have_the_whole_link_from_the_first_second_although_they_also_get_small_blocks() {
    let mut proxy = Proxy::new(
        (0..40).map(|n| Peer { message_bytes: 20_000 + 999 * usize::from(n), ..peer(n) }),
    );
    for second in 0..60 {
        proxy.sockets[second % 40].block_bytes = Some(12_000);
        proxy.sockets[(second + 7) % 40].block_bytes = Some(12_000);
        assert_eq!(proxy.run(1).1, 100, "after {second} s");
    }
}

#[test]
fn a_joiner_gets_half_beside_leeches_of_one_address_even_if_a_local_peer_is_far_busier() {
    for locals in [0, 1] {
        let local = vec![Peer { is_local: true, ..peer(2) }; locals];
        let mut proxy = Proxy::new([vec![peer(1); 16], local].concat());
        proxy.run(3);
        proxy.add(peer(0));
        proxy.run(5);
        let (joiner, used) = proxy.run(120);
        assert!(joiner >= 45 && used >= 97, "{joiner}% of {used}% beside {locals}");
    }
}

#[test]
fn blocks_get_three_quarters_beside_nine_leeches() {
    let mut proxy = Proxy::new((1..10).map(peer));
    proxy.run(3);
    proxy.add(Peer { class: Class::Block, ..peer(0) });
    proxy.run(2);
    let (blocks, used) = proxy.run(20);
    assert!((70..=78).contains(&blocks) && used >= 97, "{blocks}% of {used}%");
}

#[test]
fn a_slow_peer_with_the_largest_share_costs_the_others_about_a_tenth_at_most() {
    for read_rate in [0, 10_000, 100_000, 300_000, 1_000_000] {
        let slow = Peer { class: Class::Block, read_rate, ..peer(0) };
        let (_, used) = Proxy::new((1..10).map(peer).chain([slow])).run(120);
        assert!(used >= 87, "{used}% beside {read_rate} bytes a second");
    }
}

#[test]
fn slow_readers_do_not_hold_a_fast_newcomer_to_their_rate() {
    let shares = shares_of_a_newcomer(10, 120);
    assert!(shares.iter().all(|share| *share >= 70), "{shares:?}");
}

#[test]
fn that_newcomer_has_70_percent_in_its_first_half_minute() {
    let shares = shares_of_a_newcomer(10, 30);
    assert!(shares.iter().all(|share| *share >= 70), "{shares:?}");
}

#[test]
fn that_newcomer_has_half_of_the_link_in_its_first_three_seconds() {
    let shares = shares_of_a_newcomer(0, 3);
    assert!(shares.iter().all(|share| *share >= 50), "{shares:?}");
}

/// Its percentage of the link over so many `seconds`, beside each of two groups of slow readers.
fn shares_of_a_newcomer(from_second: usize, seconds: usize) -> [usize; 2] {
    [(40_000, 6), (6000, 1)].map(|(read_rate, subnets)| {
        let slow = (0..6).map(|n| Peer { read_rate, ..peer(1 + n % subnets) });
        let follower = Peer { class: Class::Block, read_rate, ..peer(1) };
        let mut proxy = Proxy::new(slow.chain([follower]));
        proxy.run(60);
        proxy.add(peer(0));
        proxy.run(from_second);
        proxy.run(seconds).0
    })
}

#[test]
fn blocks_keep_most_of_the_link_beside_leeches_that_are_ever_new() {
    let mut proxy =
        Proxy::new([Peer { class: Class::Block, ..peer(0) }].into_iter().chain((1..10).map(peer)));
    proxy.run(5);
    let mut percent = 0;
    for _ in 0..40 {
        proxy.add(peer(1));
        percent += proxy.run_watching(0, 1).0;
    }
    assert!(percent / 40 >= 60, "{}%", percent / 40);
}

#[test]
fn a_throttled_group_gets_the_link_soon_after_that_has_become_faster() {
    let follower = Peer { class: Class::Block, read_rate: 300_000, ..peer(0) };
    let mut proxy = Proxy::new((1..10).map(peer).chain([follower]));
    proxy.run(15);
    proxy.rate = 10 * RATE;
    proxy.run(10);
    let (_, used) = proxy.run(10);
    assert!(used >= 85, "{used}%");
}
