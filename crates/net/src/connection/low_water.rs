//! Has the kernel wake the reader of a socket for a large part of a frame, and not for each packet.

use std::time::Duration;

use tokio::net::TcpStream;

/// Fewer bytes than this take fewer wake-ups than the two system calls that would save them.
const MIN_BYTES: usize = 8 << 10;

/// Half of Linux's first receive buffer, so that waiting for it does not close TCP's window.
const MAX_BYTES: usize = 64 << 10;

/// Any byte is a sign of life, so fewer than were awaited are read after this long.
pub(super) const MAX_WAIT: Duration = Duration::from_secs(1);

/// How many bytes a socket must have to count as readable.
pub(super) struct LowWater {
    bytes: usize,
}

impl LowWater {
    pub(super) fn new() -> Self {
        Self { bytes: 1 }
    }

    /// Sets it for a reader that needs `wanted_bytes` more. Returns whether it is above one.
    pub(super) fn expect(&mut self, stream: &TcpStream, wanted_bytes: usize) -> bool {
        let bytes = if wanted_bytes < MIN_BYTES { 1 } else { wanted_bytes.min(MAX_BYTES) };
        if std::mem::replace(&mut self.bytes, bytes) != bytes {
            set(stream, bytes);
        }
        bytes > 1
    }
}

/// A kernel that lacks the option only wakes more often.
#[cfg(target_os = "linux")]
#[allow(unsafe_code)]
fn set(stream: &TcpStream, bytes: usize) {
    use std::os::fd::AsRawFd;

    let bytes = bytes as libc::c_int;
    let (value, size) = ((&raw const bytes).cast(), size_of_val(&bytes) as libc::socklen_t);
    // SAFETY: the descriptor is open, and `value` points to `size` bytes that outlive the call. Neither socket2
    // nor rustix offers this option.
    unsafe {
        libc::setsockopt(stream.as_raw_fd(), libc::SOL_SOCKET, libc::SO_RCVLOWAT, value, size)
    };
}

#[cfg(not(target_os = "linux"))]
fn set(_: &TcpStream, _: usize) {}
