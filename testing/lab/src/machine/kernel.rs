//! The calls of the kernel that have no safe form: namespaces, loop devices and TUN devices.

#![allow(unsafe_code)]

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::path::PathBuf;

use rustix::thread::{UnshareFlags, unshare_unsafe};

use super::about;

const LOOP_CTL_GET_FREE: libc::Ioctl = 0x4c82;
const LOOP_CONFIGURE: libc::Ioctl = 0x4c0a;
const LO_FLAGS_AUTOCLEAR: u32 = 4;
const LO_FLAGS_DIRECT_IO: u32 = 16;

/// Another program may take a free loop device first, but hardly this often.
const LOOP_TRIES: usize = 20;

/// The kernel's `loop_config`, with the fields that stay zero run together.
#[repr(C)]
struct LoopConfig {
    fd: u32,
    block_size: u32,
    before_flags: [u32; 13],
    flags: u32,
    after_flags: [u64; 30],
}

/// Moves the calling thread to a new namespace.
pub(super) fn unshare(namespace: UnshareFlags) -> io::Result<()> {
    assert!(!namespace.contains(UnshareFlags::FILES));
    // SAFETY: all threads still share their descriptors.
    unsafe { unshare_unsafe(namespace) }.map_err(|error| about("a new namespace")(error.into()))
}

/// Opens a device for reading and writing.
pub(super) fn open(path: &str) -> io::Result<File> {
    File::options().read(true).write(true).open(path).map_err(about(path))
}

fn checked(result: libc::c_int) -> io::Result<libc::c_int> {
    if result < 0 { Err(io::Error::last_os_error()) } else { Ok(result) }
}

/// A loop device over `file`, with nothing cached between the two. It detaches itself once it is neither open nor
/// mounted.
pub(super) fn attach_loop(file: &File) -> io::Result<(PathBuf, File)> {
    let control = open("/dev/loop-control")?;
    let config = LoopConfig {
        fd: file.as_raw_fd() as u32,
        block_size: super::image::SECTOR_BYTES as u32,
        before_flags: [0; 13],
        flags: LO_FLAGS_AUTOCLEAR | LO_FLAGS_DIRECT_IO,
        after_flags: [0; 30],
    };
    for _ in 0..LOOP_TRIES {
        // SAFETY: this request takes no argument.
        let number = checked(unsafe { libc::ioctl(control.as_raw_fd(), LOOP_CTL_GET_FREE) })?;
        let path = format!("/dev/loop{number}");
        let device = open(&path)?;
        // SAFETY: this request only reads a `loop_config`, which `config` is.
        match checked(unsafe { libc::ioctl(device.as_raw_fd(), LOOP_CONFIGURE, &raw const config) })
        {
            Err(error) if error.kind() == io::ErrorKind::ResourceBusy => {}
            configured => return configured.map(|_| (path.into(), device)),
        }
    }
    Err(io::Error::other("no loop device stays free"))
}

/// A new network device, whose IP packets are read from the file and written to it. It ends with the file.
pub(crate) fn open_tun(name: &str) -> io::Result<File> {
    let device = open("/dev/net/tun")?;
    // SAFETY: zeros are a valid `ifreq`.
    let mut request: libc::ifreq = unsafe { std::mem::zeroed() };
    for (letter, byte) in request.ifr_name[..libc::IFNAMSIZ - 1].iter_mut().zip(name.bytes()) {
        *letter = byte as libc::c_char;
    }
    request.ifr_ifru.ifru_flags = (libc::IFF_TUN | libc::IFF_NO_PI) as libc::c_short;
    // SAFETY: this request reads and writes an `ifreq`.
    checked(unsafe { libc::ioctl(device.as_raw_fd(), libc::TUNSETIFF, &raw mut request) })?;
    Ok(device)
}
