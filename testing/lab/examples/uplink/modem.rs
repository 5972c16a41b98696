//! A link that carries IP packets, so that the kernel's TCP meets a real queue, delay and loss.
//!
//! Node `n` has the address 10.1.s.n in subnet `s`, and is known as 10.129.s.n, which is routed into a tun device.
//! Each packet is handed back with the two forms swapped, which leaves its checksums as they are. All that
//! node 0 sends passes one first-in, first-out buffer.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::fs::{self, File};
use std::io::{Read, Write};
use std::net::IpAddr;
use std::os::fd::AsRawFd;
use std::os::unix::fs::OpenOptionsExt;
use std::process::Command;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};

/// The headers of IP and TCP, with timestamps.
pub(crate) const HEADER_BYTES: usize = 52;

/// Where an IPv4 header has its addresses.
const SOURCE: usize = 12;
const DESTINATION: usize = 16;

pub(crate) struct Modem {
    /// Bytes a second, by the time since the start.
    pub rate: Box<dyn Fn(Duration) -> f64 + Send>,
    /// A packet that would wait longer is dropped.
    pub buffer: Duration,
    pub loss_share: f64,
    pub packet_bytes: usize,
    /// Between node 0 and each node.
    pub rtts: Vec<Duration>,
}

pub(crate) fn own_ip(subnet: usize, node: usize) -> IpAddr {
    [10, 1, subnet as u8 + 1, node as u8].into()
}

/// Of a node that has a subnet to itself.
pub(crate) fn public_ip(node: usize) -> IpAddr {
    [10, 129, node as u8 + 1, node as u8].into()
}

/// Moves this process into a new network namespace, which no packet can leave. It must have no other thread yet.
#[allow(unsafe_code)]
pub(crate) fn isolate() -> Result<()> {
    // SAFETY: the call takes no pointer, and leaves all descriptors as they are.
    ensure!(unsafe { libc::unshare(libc::CLONE_NEWNET) } == 0, "a network namespace needs root");
    ip("link set lo up")
}

/// Lets the buffers of TCP grow to `bytes`, in the namespace that [`isolate`] has made.
pub(crate) fn allow_tcp_buffers(bytes: usize) -> Result<()> {
    fs::write("/proc/sys/net/ipv4/tcp_wmem", format!("4096 16384 {bytes}"))?;
    Ok(fs::write("/proc/sys/net/ipv4/tcp_rmem", format!("4096 131072 {bytes}"))?)
}

fn ip(arguments: &str) -> Result<()> {
    ensure!(Command::new("ip").args(arguments.split(' ')).status()?.success(), "ip {arguments}");
    Ok(())
}

#[allow(unsafe_code)]
fn open_tun() -> Result<File> {
    let mut options = File::options();
    let tun = options.read(true).write(true).custom_flags(libc::O_NONBLOCK).open("/dev/net/tun")?;
    // SAFETY: all zeros are a valid `ifreq`. Its empty name has the kernel choose `tun0`.
    let mut request: libc::ifreq = unsafe { std::mem::zeroed() };
    request.ifr_ifru.ifru_flags = (libc::IFF_TUN | libc::IFF_NO_PI) as libc::c_short;
    // SAFETY: the descriptor is open, and this request reads and writes one `ifreq`.
    let result = unsafe { libc::ioctl(tun.as_raw_fd(), libc::TUNSETIFF, &raw mut request) };
    ensure!(result == 0, "cannot make a tun device");
    Ok(tun)
}

impl Modem {
    /// Carries packets until the process ends. Connections through it use the congestion control `tcp`.
    pub(crate) fn start(self, tcp: &str) -> Result<()> {
        let tun = open_tun()?;
        ip(&format!("link set tun0 txqueuelen 20000 mtu {} up", self.packet_bytes))?;
        ip("address add 10.1.0.1/16 dev lo")?;
        ip(&format!("route add 10.129.0.0/16 dev tun0 congctl {tcp}"))?;
        thread::spawn(move || self.carry(tun));
        Ok(())
    }

    fn carry(self, mut tun: File) {
        let began = Instant::now();
        let (mut free_from, mut under_way) = (began, BinaryHeap::new());
        let mut buffer = vec![0; self.packet_bytes];
        loop {
            let read = tun.read(&mut buffer);
            let now = Instant::now();
            let is_ipv4 = buffer[0] >> 4 == 4;
            if let Ok(bytes) = read
                && is_ipv4
            {
                let (from, to) = (buffer[SOURCE + 3], buffer[DESTINATION + 3]);
                let delay = self.rtts[usize::from(from.max(to))] / 2;
                buffer.swap(SOURCE + 1, DESTINATION + 1);
                if from != 0 {
                    under_way.push(Reverse((now + delay, buffer[..bytes].to_vec())));
                } else if free_from <= now + self.buffer && !rand::random_bool(self.loss_share) {
                    let time = Duration::from_secs_f64(bytes as f64 / (self.rate)(now - began));
                    free_from = free_from.max(now) + time;
                    under_way.push(Reverse((free_from + delay, buffer[..bytes].to_vec())));
                }
            }
            while under_way.peek().is_some_and(|Reverse((at, _))| *at <= now) {
                let Reverse((_, packet)) = under_way.pop().expect("one was seen");
                tun.write_all(&packet).expect("the device is up");
            }
            if read.is_err() {
                thread::sleep(Duration::from_micros(200));
            }
        }
    }
}
