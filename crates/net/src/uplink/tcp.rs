//! Asks the kernel how far the bytes of a socket have got, and tells it how many to hold and how fast to send them.

use std::time::Duration;

use larkspur_queue::Ack;
use tokio::net::TcpStream;

/// A socket holds what it sends in this time, within these bounds. Filling it up costs a wake-up.
const UNSENT_TIME: Duration = Duration::from_millis(10);
const MIN_UNSENT_BYTES: u32 = 32 << 10;
const MAX_UNSENT_BYTES: u32 = 1 << 20;

/// The kernel takes no more from us while it has this much that it has not sent. The rest waits in the outbox, where
/// urgent messages can overtake it.
#[derive(Default)]
pub(super) struct UnsentLimit {
    bytes: u32,
}

impl UnsentLimit {
    /// Sets it for a `stream` that delivers `rate` bytes a second.
    pub(super) fn fit(&mut self, stream: &TcpStream, rate: f64) {
        let bytes = (rate * UNSENT_TIME.as_secs_f64()) as u32;
        let bytes = 1 << bytes.clamp(MIN_UNSENT_BYTES, MAX_UNSENT_BYTES).ilog2();
        if std::mem::replace(&mut self.bytes, bytes) != bytes {
            limit_unsent(stream, bytes);
        }
    }
}

/// Only latency suffers on a kernel that lacks this option.
#[cfg(target_os = "linux")]
fn limit_unsent(stream: &TcpStream, bytes: u32) {
    socket2::SockRef::from(stream).set_tcp_notsent_lowat(bytes).ok();
}

#[cfg(not(target_os = "linux"))]
fn limit_unsent(_: &TcpStream, _: u32) {}

/// Has a far connection send by BBR. Reno and CUBIC take every lost packet for a full link, so at 200 ms and 1% loss
/// they carry a 25th as much. A near connection gains nothing, and BBR's pacing would cost it processor time.
/// Any other congestion control is the operator's choice, and stays (journal/bbr-on-far-paths.md).
#[cfg(target_os = "linux")]
pub(super) fn choose_congestion_control(stream: &TcpStream) {
    static WARNING: std::sync::Once = std::sync::Once::new();

    let socket = socket2::SockRef::from(stream);
    let Some(info) = info(stream) else { return };
    if needs_bbr(info.min_rtt, &socket.tcp_congestion().unwrap_or_default())
        && let Err(error) = socket.set_tcp_congestion(b"bbr")
    {
        WARNING.call_once(|| {
            tracing::warn!(
                %error,
                "this machine does not allow BBR, so far peers get little from this node if their path loses \
                 packets. Run `modprobe tcp_bbr` as root"
            );
        });
    }
}

#[cfg(not(target_os = "linux"))]
pub(super) fn choose_congestion_control(_: &TcpStream) {}

/// The kernel pads the name of the `present` congestion control with zeros.
#[cfg(target_os = "linux")]
fn needs_bbr(round_trip: Duration, present: &[u8]) -> bool {
    let name = present.split(|byte| *byte == 0).next();
    round_trip > larkspur_queue::NEAR_RTT && matches!(name, Some(b"reno" | b"cubic"))
}

/// The part of Linux's `tcp_info` that we use.
struct Info {
    acked_bytes: u64,
    /// Bytes that have arrived behind a lost packet.
    sacked_bytes: u64,
    min_rtt: Duration,
}

/// Reads the acknowledgements of one socket.
pub(super) struct AckReader {
    /// A SYN counts as a byte.
    acked_at_first: u64,
}

impl AckReader {
    /// Nothing must have been written to `stream` yet.
    pub(super) fn new(stream: &TcpStream) -> Self {
        Self { acked_at_first: info(stream).map_or(0, |it| it.acked_bytes) }
    }

    /// How many bytes have arrived without a gap.
    pub(super) fn arrived_bytes(&self, stream: &TcpStream) -> Option<u64> {
        Some(info(stream)?.acked_bytes.saturating_sub(self.acked_at_first))
    }

    /// What has become of the `granted_bytes` so far. If the system does not say, all count as delivered,
    /// and so no rate is ever imposed.
    pub(super) fn read(&mut self, stream: &TcpStream, granted_bytes: u64) -> Ack {
        let Some(info) = info(stream) else { return Ack::default() };
        let arrived_bytes =
            info.acked_bytes.saturating_sub(self.acked_at_first) + info.sacked_bytes;
        Ack { unacked_bytes: granted_bytes.saturating_sub(arrived_bytes), min_rtt: info.min_rtt }
    }
}

#[cfg(target_os = "linux")]
#[allow(unsafe_code)]
fn info(stream: &TcpStream) -> Option<Info> {
    use std::os::fd::AsRawFd;

    // SAFETY: all its fields are integers. Those that an old kernel lacks stay zero.
    let mut info: libc::tcp_info = unsafe { std::mem::zeroed() };
    let mut size = size_of_val(&info) as libc::socklen_t;
    let socket = stream.as_raw_fd();
    let out = (&raw mut info).cast();
    // SAFETY: the descriptor is open, and the kernel writes at most `size` bytes to `out`. Neither socket2
    // nor rustix offers this option.
    let result =
        unsafe { libc::getsockopt(socket, libc::IPPROTO_TCP, libc::TCP_INFO, out, &raw mut size) };
    (result == 0).then(|| Info {
        acked_bytes: info.tcpi_bytes_acked,
        sacked_bytes: u64::from(info.tcpi_sacked) * u64::from(info.tcpi_snd_mss),
        min_rtt: Duration::from_micros(info.tcpi_min_rtt.into()),
    })
}

#[cfg(not(target_os = "linux"))]
fn info(_: &TcpStream) -> Option<Info> {
    None
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn only_a_far_connection_under_reno_or_cubic_is_given_bbr() {
        let (near, far) = (Duration::from_micros(300), Duration::from_millis(20));
        for present in [&b"reno"[..], b"cubic\0\0\0\0\0\0\0\0\0\0\0"] {
            assert!(needs_bbr(far, present) && !needs_bbr(near, present));
        }
        for present in [&b"bbr\0"[..], b"bbr2\0", b"dctcp\0", b""] {
            assert!(!needs_bbr(far, present));
        }
    }
}
