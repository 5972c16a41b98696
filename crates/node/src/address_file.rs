//! How commands find the node that is running in a data folder.
//!
//! A node keeps a locked file in its data folder, with its HTTP address in the name. The file is empty,
//! so that a node on a full disk can be found too. The lock ends with the process, so the file that
//! is left never leads to another node that has since taken the port.

use std::fs::{self, File};
use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use crate::datadir::ADDRESS_PREFIX;

/// A running node's address in its data folder, until this is dropped.
pub struct AddressFile {
    _locked: File,
}

impl AddressFile {
    /// Where this machine reaches a node that listens on `addr`.
    pub fn reachable(mut addr: SocketAddr) -> SocketAddr {
        match addr.ip() {
            IpAddr::V4(Ipv4Addr::UNSPECIFIED) => addr.set_ip(Ipv4Addr::LOCALHOST.into()),
            IpAddr::V6(Ipv6Addr::UNSPECIFIED) => addr.set_ip(Ipv6Addr::LOCALHOST.into()),
            _ => {}
        }
        addr
    }

    /// The caller must have the data folder to itself.
    pub fn write(datadir: &Path, addr: SocketAddr) -> io::Result<Self> {
        let path = datadir.join(format!("{ADDRESS_PREFIX}{}", Self::reachable(addr)));
        // A disk can be too full even for a new empty file, so the last run's file is renamed.
        if let Some((old, _)) = Self::find(datadir)? {
            fs::rename(old, &path)?;
            // A copy of the folder by hard links would share the lock.
            if path.metadata()?.nlink() > 1 {
                fs::remove_file(&path)?;
            }
        }
        // Another user who could open it could hold its lock.
        let file = File::options().append(true).create(true).mode(0o600).open(path)?;
        file.lock()?;
        Ok(Self { _locked: file })
    }

    /// The address of the node that is running in `datadir`, if one is.
    pub fn read(datadir: &Path) -> io::Result<Option<SocketAddr>> {
        let (path, addr) = match Self::find(datadir) {
            Ok(Some(found)) => found,
            Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
            _ => return Ok(None),
        };
        Ok(File::open(path)?.try_lock_shared().is_err().then_some(addr))
    }

    /// The file in `datadir`, locked or not, and the address in its name.
    fn find(datadir: &Path) -> io::Result<Option<(PathBuf, SocketAddr)>> {
        Ok(fs::read_dir(datadir)?.flatten().find_map(|entry| {
            let addr = entry.file_name().to_str()?.strip_prefix(ADDRESS_PREFIX)?.parse().ok()?;
            Some((entry.path(), addr))
        }))
    }
}
