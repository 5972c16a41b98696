//! Asks the kernel how far the bytes of a socket have got.

use std::time::Duration;

use larkspur_queue::Ack;
use tokio::net::TcpStream;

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
    let (socket, out) = (stream.as_raw_fd(), (&raw mut info).cast());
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
