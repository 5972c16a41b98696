//! Keeps a flood of UDP packets from taking our processor, or shutting others out of discovery.
//!
//! 1. Each packet that we did not ask for is charged the time that it took. When the budget is spent
//!    we stop reading, whoever sends, and leave the surplus waiting in the kernel.
//! 2. If packets keep waiting there, we look whose they are, and have the kernel drop those of the
//!    heaviest senders for a while. That makes room for everyone else's.

use std::collections::HashMap;
use std::io;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use larkspur_wire::{Host, Subnet};
use rustix::time::{ClockId, clock_gettime};
use tokio::net::UdpSocket;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until};
use tracing::warn;

use super::socket_filter::{self, Prefix};

/// Such packets have one part in this many of a core.
const CORE_DIVISOR: u32 = 4;

/// So much work may come without a pause: the handshakes and first queries of a crowd of joiners.
const BURST: Duration = Duration::from_secs(1);

/// What a packet costs before we can measure it, in waking up and in the kernel. It also keeps the
/// cheapest packets to some 10,000 a second.
const PACKET_COST: Duration = Duration::from_micros(20);

/// Senders are judged by which of them is first in the kernel's queue, this often and this many times.
/// The two seconds that it takes are longer than the backlog of a crowd that starts at once.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(5);
const SAMPLES: usize = 400;

/// A sender is blocked if it is first in the queue this many times.
const HEAVY_SENDER_SAMPLES: usize = SAMPLES / 32;

/// Long enough that a flood is heard for a small part of the time, and short enough that a node whose
/// address was forged soon gets through again.
const BLOCK_TIME: Duration = Duration::from_secs(60);

/// Keeps the kernel's filter within the memory that a socket's options may take.
const MAX_BLOCKED: usize = 128;

/// The budget for packets that we did not ask for.
pub(super) struct PacketBudget {
    /// When the work so far would have ended, had it been done at the pace that is allowed.
    paid_until: Instant,
    /// Signalled whenever the budget is spent.
    overload: watch::Sender<()>,
}

impl PacketBudget {
    /// Also starts to guard `sockets`.
    pub(super) fn start<'a>(sockets: impl Iterator<Item = &'a Arc<UdpSocket>>) -> Self {
        let overload = watch::Sender::new(());
        for socket in sockets {
            tokio::spawn(block_heavy_senders(socket.clone(), overload.subscribe()));
        }
        Self { paid_until: Instant::now(), overload }
    }

    /// Charges one packet, which took so much `work`.
    pub(super) fn charge(&mut self, work: Duration) {
        self.paid_until = self.paid_until.max(Instant::now()) + (work + PACKET_COST) * CORE_DIVISOR;
    }

    /// Returns when the next packet may be read.
    pub(super) async fn wait(&self) {
        let excess = (self.paid_until - Instant::now()).saturating_sub(BURST * CORE_DIVISOR);
        if !excess.is_zero() {
            self.overload.send_replace(());
            sleep(excess).await;
        }
    }
}

/// The processor time that this thread has had. The time of day would charge a packet for all else that
/// a busy machine did meanwhile.
pub(super) fn thread_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}

async fn block_heavy_senders(socket: Arc<UdpSocket>, mut overload: watch::Receiver<()>) {
    let mut blocked: Vec<(Prefix, Instant)> = Vec::new();
    let mut next_warning = Instant::now();
    loop {
        let next_release = blocked.first().map(|(_, until)| *until);
        tokio::select! {
            Ok(()) = overload.changed() => {
                let until = Instant::now() + BLOCK_TIME;
                let heavy = heavy_senders(&sample(&socket).await);
                // Forged addresses never run out, so a line for each would fill the log.
                if let Some(prefix) = heavy.first() && Instant::now() >= next_warning {
                    warn!("ignoring discovery packets from {prefix} for a minute: it sends too many");
                    next_warning = Instant::now() + BLOCK_TIME;
                }
                blocked.extend(heavy.into_iter().map(|prefix| (prefix, until)));
                blocked.drain(..blocked.len().saturating_sub(MAX_BLOCKED));
            }
            () = sleep_until(next_release.unwrap_or_else(Instant::now)), if next_release.is_some() => {}
            else => return,
        }
        blocked.retain(|(_, until)| Instant::now() < *until);
        if let Err(error) = set_filter(&socket, &mut blocked) {
            return warn!(%error, "cannot filter discovery packets by their sender");
        }
    }
}

/// A kernel may lack the memory for a long filter beside the last one, which would then stay for good.
/// So the oldest senders are released until it fits.
fn set_filter(socket: &UdpSocket, blocked: &mut Vec<(Prefix, Instant)>) -> io::Result<()> {
    loop {
        let set = socket_filter::drop_from(socket, blocked.iter().map(|(prefix, _)| *prefix));
        if set.is_ok() || blocked.is_empty() {
            return set;
        }
        blocked.drain(..blocked.len().div_ceil(2));
    }
}

/// The sender of the first waiting packet, for each time that one was waiting.
async fn sample(socket: &UdpSocket) -> Vec<IpAddr> {
    let mut senders = Vec::new();
    for _ in 0..SAMPLES {
        if let Ok(addr) = socket.try_peek_sender() {
            senders.push(addr.ip());
        }
        sleep(SAMPLE_INTERVAL).await;
    }
    senders
}

/// The hosts that send too much, and the subnets whose other hosts do so together. There are none
/// unless packets were waiting most of the time.
fn heavy_senders(senders: &[IpAddr]) -> Vec<Prefix> {
    if senders.len() <= SAMPLES / 2 {
        return Vec::new();
    }
    let heavy = |prefixes: &mut dyn Iterator<Item = Prefix>| -> Vec<Prefix> {
        let mut counts = HashMap::new();
        prefixes.for_each(|prefix| *counts.entry(prefix).or_insert(0) += 1);
        counts.retain(|_, count| *count >= HEAVY_SENDER_SAMPLES);
        counts.into_keys().collect()
    };
    let hosts = heavy(&mut senders.iter().map(|&ip| Host::of(ip).prefix().into()));
    let others = senders.iter().filter(|&&ip| !hosts.contains(&Host::of(ip).prefix().into()));
    let subnets = heavy(&mut others.map(|&ip| Subnet::of(ip).prefix().into()));
    [hosts, subnets].concat()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn blocked(senders: impl Iterator<Item = [u8; 4]>) -> Vec<String> {
        let senders: Vec<_> = senders.map(IpAddr::from).collect();
        heavy_senders(&senders).iter().map(Prefix::to_string).collect()
    }

    #[tokio::test(start_paused = true)]
    async fn packets_get_a_quarter_of_a_core_however_long_each_takes() {
        for work in [100, 5_000, 50_000].map(Duration::from_micros) {
            let mut pace = PacketBudget::start(std::iter::empty());
            let (overload, began) = (pace.overload.subscribe(), Instant::now());
            let mut worked = Duration::ZERO;
            while began.elapsed() < Duration::from_secs(20) {
                pace.wait().await;
                tokio::time::advance(work).await;
                pace.charge(work);
                worked += work + PACKET_COST;
            }
            // A quarter of twenty seconds, and the burst.
            assert!((5.9..=6.1).contains(&worked.as_secs_f64()), "{worked:?} for {work:?} each");
            assert!(overload.has_changed().unwrap());
        }
    }

    #[test]
    fn one_flooding_host_is_blocked_without_its_neighbours_and_a_flooding_subnet_as_a_whole() {
        let bystanders = || (0..100).map(|n| [10, 0, n / 5, n]);
        let host = std::iter::repeat_n([10, 0, 0, 200], 200);
        assert_eq!(blocked(bystanders().chain(host)), ["10.0.0.200/32"]);
        assert_eq!(blocked(bystanders().chain((0..200).map(|n| [10, 1, 0, n]))), ["10.1.0.0/24"]);
    }

    #[cfg(target_os = "linux")]
    #[tokio::test]
    async fn a_filter_that_is_too_long_for_the_kernel_still_takes_the_place_of_the_last_one() {
        let socket = UdpSocket::bind("127.0.0.1:0").await.unwrap();
        let entry = |ip: [u8; 4]| (Prefix::from((ip.into(), 32)), Instant::now());
        set_filter(&socket, &mut vec![entry([127, 0, 0, 1])]).unwrap();
        set_filter(&socket, &mut vec![entry([127, 0, 0, 2]); 2000]).unwrap();
        socket.send_to(b"1", socket.local_addr().unwrap()).await.unwrap();
        assert!(tokio::time::timeout(BLOCK_TIME, socket.recv(&mut [0])).await.is_ok());
    }

    #[cfg(target_os = "linux")]
    #[tokio::test(start_paused = true)]
    async fn a_flood_from_ever_new_addresses_takes_one_line_of_the_log_a_minute() {
        let (reader, writer) = io::pipe().unwrap();
        let log = tracing::subscriber::set_default(
            tracing_subscriber::fmt().with_writer(Arc::new(writer)).finish(),
        );
        let socket = Arc::new(UdpSocket::bind("127.0.0.1:0").await.unwrap());
        let pace = PacketBudget::start([&socket].into_iter());
        for subnet in 1..=10 {
            let sender = UdpSocket::bind((IpAddr::from([127, 9, subnet, 1]), 0)).await.unwrap();
            sender.send_to(b"1", socket.local_addr().unwrap()).await.unwrap();
            socket.peek_sender().await.unwrap();
            pace.overload.send_replace(());
            sleep(2 * SAMPLE_INTERVAL * SAMPLES as u32).await;
            socket.recv(&mut [0]).await.unwrap();
        }
        drop(log);
        assert_eq!(io::read_to_string(reader).unwrap().matches("ignoring").count(), 1);
    }

    #[test]
    fn a_short_backlog_blocks_nobody_even_if_it_is_all_from_one_address() {
        assert!(blocked(std::iter::repeat_n([10, 0, 0, 1], SAMPLES / 2)).is_empty());
    }
}
