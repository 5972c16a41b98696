//! Has the kernel drop the packets of certain senders before they take room in a socket's queue.

use std::net::IpAddr;
use std::{fmt, io};

use tokio::net::UdpSocket;

/// The addresses whose first `bits` are those of `ip`. For IPv6 that is at least 33 and at most 64.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct Prefix {
    ip: IpAddr,
    bits: u32,
}

impl From<(IpAddr, u32)> for Prefix {
    fn from((ip, bits): (IpAddr, u32)) -> Self {
        Self { ip, bits }
    }
}

impl fmt::Display for Prefix {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}/{}", self.ip, self.bits)
    }
}

/// Replaces the filter of `socket` with one that drops what comes from `senders`, which must be of
/// the socket's address family. It is a classic BPF program, which needs no privileges.
#[cfg(target_os = "linux")]
pub(super) fn drop_from(
    socket: &UdpSocket,
    senders: impl Iterator<Item = Prefix>,
) -> io::Result<()> {
    use socket2::{SockFilter, SockRef};

    // From linux/filter.h: `SKF_NET_OFF`, and the opcodes.
    const IP_HEADER: u32 = (-0x10_0000_i32).cast_unsigned();
    let load_word = |offset| SockFilter::new(0x20, 0, 0, IP_HEADER + offset);
    let keep_bits = |bits: u32| SockFilter::new(0x54, 0, 0, u32::MAX << (32 - bits));
    let skip_unless = |value, instructions| SockFilter::new(0x15, 0, instructions, value);
    let pass_bytes = |bytes| SockFilter::new(0x06, 0, 0, bytes);

    let mut program = Vec::new();
    for Prefix { ip, bits } in senders {
        match ip {
            IpAddr::V4(ip) => {
                program.extend([load_word(12), keep_bits(bits), skip_unless(ip.to_bits(), 1)]);
            }
            IpAddr::V6(ip) => {
                let [first, second] = [96, 64].map(|shift| (ip.to_bits() >> shift) as u32);
                program.extend([load_word(8), skip_unless(first, 4)]);
                program.extend([load_word(12), keep_bits(bits - 32), skip_unless(second, 1)]);
            }
        }
        program.push(pass_bytes(0));
    }
    program.push(pass_bytes(u32::MAX));
    SockRef::from(socket).attach_filter(&program)
}

#[cfg(not(target_os = "linux"))]
pub(super) fn drop_from(_: &UdpSocket, _: impl Iterator<Item = Prefix>) -> io::Result<()> {
    Err(io::ErrorKind::Unsupported.into())
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    /// Whether a packet from `sender` passes a filter of `blocked`.
    async fn passes(sender: &str, blocked: &[(&str, u32)]) -> bool {
        let socket = UdpSocket::bind((sender, 0)).await.unwrap();
        let blocked = blocked.iter().map(|(ip, bits)| (ip.parse().unwrap(), *bits).into());
        drop_from(&socket, blocked).unwrap();
        socket.send_to(b"1", socket.local_addr().unwrap()).await.unwrap();
        drop_from(&socket, std::iter::empty()).unwrap();
        socket.send_to(b"22", socket.local_addr().unwrap()).await.unwrap();
        socket.recv(&mut [0; 2]).await.unwrap() == 1
    }

    #[tokio::test]
    async fn only_packets_from_the_named_prefixes_are_dropped() {
        let blocked = [("127.0.1.1", 32), ("127.0.2.0", 24)];
        for (sender, expected) in
            [("127.0.1.1", false), ("127.0.1.2", true), ("127.0.2.9", false), ("127.0.3.9", true)]
        {
            assert_eq!(passes(sender, &blocked).await, expected, "{sender}");
        }
        if UdpSocket::bind("[::1]:0").await.is_ok() {
            assert!(passes("::1", &[("1::", 48), ("0:0:0:1::", 64)]).await);
            assert!(!passes("::1", &[("1::", 48), ("::", 64)]).await);
        }
    }
}
