//! Sends a node's dials of programs that the lab did not start through the lab's exit.
//!
//! Such a program has no door, so the node would reach it past its own link. The connection goes to the exit
//! instead, and begins with the port and the IPv4 address that the node asked for.

use std::ffi::{c_int, c_void};
use std::net::SocketAddrV4;
use std::ops::RangeInclusive;
use std::sync::LazyLock;

use crate::calls::{RTLD_NEXT, dlsym};
use crate::panel::EXIT_VARIABLE;

const AF_INET: u16 = 2;
const MSG_NOSIGNAL: c_int = 0x4000;
const POLLOUT: i16 = 4;
const SOCK_STREAM: c_int = 1;
const SOL_SOCKET: c_int = 1;
const SO_TYPE: c_int = 3;

/// On loopback a connection is made within the call, unless the exit's queue is full.
const EXIT_WAIT_MS: c_int = 3_000;

/// A `sockaddr_in`.
#[repr(C)]
#[derive(Clone, Copy)]
struct Address {
    family: u16,
    port: [u8; 2],
    ip: [u8; 4],
    zero: [u8; 8],
}

/// A `pollfd`: a descriptor, the events to wait for, and those that came.
#[repr(C)]
struct Awaited(c_int, i16, i16);

unsafe extern "C" {
    fn getsockopt(fd: c_int, level: c_int, name: c_int, value: *mut c_int, len: *mut u32) -> c_int;
    fn getsockname(fd: c_int, address: *mut Address, len: *mut u32) -> c_int;
    fn poll(awaited: *mut Awaited, count: usize, timeout_ms: c_int) -> c_int;
    fn send(fd: c_int, bytes: *const u8, len: usize, flags: c_int) -> isize;
}

type Connect = unsafe extern "C" fn(c_int, *const Address, u32) -> c_int;

// SAFETY: the C library has a function of this name and signature.
static REAL: LazyLock<Connect> = LazyLock::new(|| unsafe {
    std::mem::transmute::<*mut c_void, Connect>(dlsym(RTLD_NEXT, c"connect".as_ptr()))
});

/// The exit, and the ports of the doors.
static LAB: LazyLock<Option<(SocketAddrV4, RangeInclusive<u16>)>> = LazyLock::new(|| {
    let text = std::env::var(EXIT_VARIABLE).ok()?;
    let mut words = text.split(' ');
    Some((words.next()?.parse().ok()?, words.next()?.parse().ok()?..=words.next()?.parse().ok()?))
});

/// The exit, if a dial of `wanted` has to go through it: that of a peer, from the node's own address, to no door.
fn exit_for(fd: c_int, wanted: &Address) -> Option<Address> {
    let (exit, door_ports) = LAB.as_ref().filter(|_| wanted.family == AF_INET)?;
    let (mut kind, mut own) = (0, *wanted);
    let [mut kind_len, mut own_len] =
        [size_of::<c_int>(), size_of::<Address>()].map(|it| it as u32);
    // SAFETY: each value has room for as many bytes as its length says.
    unsafe {
        getsockopt(fd, SOL_SOCKET, SO_TYPE, &raw mut kind, &raw mut kind_len);
        getsockname(fd, &raw mut own, &raw mut own_len);
    }
    // The lab leaves 127.0.0.0/16 to other programs.
    let is_labs = |address: &Address| matches!(address.ip, [127, 1..=255, ..]);
    let is_door = is_labs(wanted) && door_ports.contains(&u16::from_be_bytes(wanted.port));
    let exit = Address { port: exit.port().to_be_bytes(), ip: exit.ip().octets(), ..*wanted };
    (kind == SOCK_STREAM && is_labs(&own) && !is_door).then_some(exit)
}

#[unsafe(no_mangle)]
unsafe extern "C" fn connect(fd: c_int, address: *const Address, len: u32) -> c_int {
    // SAFETY: the caller keeps the contract of `connect`, so `address` has `len` bytes. The other pointers are to
    // values of this function.
    unsafe {
        let wanted = (len as usize >= size_of::<Address>()).then(|| address.read_unaligned());
        let Some((wanted, exit)) = wanted.and_then(|it| Some((it, exit_for(fd, &it)?))) else {
            return REAL(fd, address, len);
        };
        REAL(fd, &raw const exit, size_of::<Address>() as u32);
        poll(&mut Awaited(fd, POLLOUT, 0), 1, EXIT_WAIT_MS);
        let asked = [&wanted.port[..], &wanted.ip].concat();
        if send(fd, asked.as_ptr(), asked.len(), MSG_NOSIGNAL) < 0 { -1 } else { 0 }
    }
}
