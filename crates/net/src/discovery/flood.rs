//! Keeps a flood of UDP packets from taking our memory, or shutting others out of discovery.
//!
//! The `discv5` crate reads the socket by itself, and remembers a challenge of about a kilobyte for
//! every packet from a stranger. Its own rate limiter exempts any address that it has challenged. So
//! we limit it from outside, in two steps:
//!
//! 1. Its tasks are polled only so often, and one poll moves a bounded number of packets. That bounds
//!    memory whoever sends, and leaves the surplus waiting in the kernel.
//! 2. If packets keep waiting there, we look whose they are, and have the kernel drop those of the
//!    heaviest senders for a while. That makes room for everyone else's.

use std::collections::HashMap;
use std::future::poll_fn;
use std::net::IpAddr;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::ready;
use std::time::Duration;

use larkspur_wire::{Host, Subnet};
use tokio::net::UdpSocket;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until};
use tracing::warn;

use super::socket_filter::{self, Prefix};

/// On average a task is polled at most this often. The crate's queues hold 30 packets, so that is
/// some 10,000 packets a second, several times what a core can do handshakes for.
const POLL_INTERVAL: Duration = Duration::from_millis(3);

/// This many polls may come without a pause, so ordinary traffic is never delayed.
const BURST_POLLS: u32 = 300;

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

/// Runs the tasks of the `discv5` crate, at a limited pace.
#[derive(Clone)]
pub(super) struct PacedExecutor {
    /// Signalled whenever a task has to wait.
    overload: watch::Sender<()>,
}

impl PacedExecutor {
    /// Also starts to guard `sockets`.
    pub(super) fn start<'a>(sockets: impl Iterator<Item = &'a Arc<UdpSocket>>) -> Self {
        let overload = watch::Sender::new(());
        for socket in sockets {
            tokio::spawn(block_heavy_senders(socket.clone(), overload.subscribe()));
        }
        Self { overload }
    }
}

impl discv5::Executor for PacedExecutor {
    fn spawn(&self, mut task: Pin<Box<dyn Future<Output = ()> + Send>>) {
        let overload = self.overload.clone();
        tokio::spawn(async move {
            // When the polls so far would have ended if they had come at the average pace.
            let mut paid_until = Instant::now();
            let mut pause = pin!(sleep_until(paid_until));
            let poll = poll_fn(|cx| {
                let now = Instant::now();
                let excess = (paid_until - now).saturating_sub(BURST_POLLS * POLL_INTERVAL);
                if !excess.is_zero() {
                    overload.send_replace(());
                    pause.as_mut().reset(now + excess);
                    ready!(pause.as_mut().poll(cx));
                }
                paid_until = paid_until.max(now) + POLL_INTERVAL;
                task.as_mut().poll(cx)
            });
            poll.await;
        });
    }
}

async fn block_heavy_senders(socket: Arc<UdpSocket>, mut overload: watch::Receiver<()>) {
    let mut blocked: Vec<(Prefix, Instant)> = Vec::new();
    loop {
        let next_release = blocked.first().map(|(_, until)| *until);
        tokio::select! {
            Ok(()) = overload.changed() => {
                let until = Instant::now() + BLOCK_TIME;
                for prefix in heavy_senders(&sample(&socket).await) {
                    warn!("ignoring discovery packets from {prefix} for a minute: it sends too many");
                    blocked.push((prefix, until));
                }
                blocked.drain(..blocked.len().saturating_sub(MAX_BLOCKED));
            }
            () = sleep_until(next_release.unwrap_or_else(Instant::now)), if next_release.is_some() => {}
            else => return,
        }
        blocked.retain(|(_, until)| Instant::now() < *until);
        if let Err(error) =
            socket_filter::drop_from(&socket, blocked.iter().map(|(prefix, _)| *prefix))
        {
            return warn!(%error, "cannot filter discovery packets by their sender");
        }
    }
}

/// The sender of the first waiting packet, for each time that one was waiting.
async fn sample(socket: &UdpSocket) -> Vec<IpAddr> {
    let mut senders = Vec::new();
    for _ in 0..SAMPLES {
        senders.extend(socket.try_peek_sender().map(|addr| addr.ip()));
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

    #[test]
    fn one_flooding_host_is_blocked_without_its_neighbours_and_a_flooding_subnet_as_a_whole() {
        let bystanders = || (0..100).map(|n| [10, 0, n / 5, n]);
        let host = std::iter::repeat_n([10, 0, 0, 200], 200);
        assert_eq!(blocked(bystanders().chain(host)), ["10.0.0.200/32"]);
        assert_eq!(blocked(bystanders().chain((0..200).map(|n| [10, 1, 0, n]))), ["10.1.0.0/24"]);
    }

    #[test]
    fn a_short_backlog_blocks_nobody_even_if_it_is_all_from_one_address() {
        assert!(blocked(std::iter::repeat_n([10, 0, 0, 1], SAMPLES / 2)).is_empty());
    }
}
