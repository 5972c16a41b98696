//! Asking whether a device works at all, while some of its reads fail.
//!
//! Many reads succeed without the device: of what is cached, of a hole, of a small file that the file system keeps
//! with its metadata, and of compressed bytes, which go through the cache whatever the reader asks. A probe reads
//! none of those.

use std::sync::Arc;

use alloy_primitives::keccak256;

use super::device::OnDevice;
use super::folder::{Folder, Name, Side};
use super::system::{File, SECTOR_BYTES};
use crate::Result;

/// A device that fails reads at random must not pass. One that is likely to fail the same read several times over
/// is most unlikely to answer this many in a row.
const READS: usize = 16;

/// Enough to tell a record from a hole.
const READ_BYTES: usize = 64;

/// A place in a file that only the device can give.
pub(super) struct Probe {
    file: Arc<dyn File>,
    offset: u64,
}

impl Probe {
    /// Whether the device answers every one of several reads.
    pub(super) fn passes(&self) -> bool {
        (0..READS).all(|_| self.reads())
    }

    fn reads(&self) -> bool {
        let mut bytes = [0; READ_BYTES];
        self.file.drop_cache().is_ok()
            && OnDevice::of(&self.file).read_at(&mut bytes, self.offset).is_ok()
            && bytes != [0; READ_BYTES]
    }
}

impl Folder {
    /// A probe of its device, unless nothing there can be written or read. A new file is best: it lies on no bad
    /// sector, and its cache is nobody's only sound copy.
    pub(super) fn probe(&self) -> Result<Option<Probe>> {
        if !self.is_read_only
            && let Ok(probe) = self.write_probe()
        {
            return Ok(Some(probe));
        }
        self.find_probe()
    }

    fn write_probe(&self) -> Result<Probe> {
        let incompressible = (0u32..).flat_map(|count| keccak256(count.to_be_bytes()).0);
        let file = self.create(Name::Probe)?;
        self.remove(Name::Probe)?;
        file.write_at(&Vec::from_iter(incompressible.take(2 * SECTOR_BYTES)), 0)?;
        file.sync()?;
        Ok(Probe { file, offset: SECTOR_BYTES as u64 })
    }

    fn find_probe(&self) -> Result<Option<Probe>> {
        let logs = self.log_numbers()?.into_iter().map(Name::Log);
        for name in logs.chain(self.index_numbers()?.into_iter().map(|it| Name::Index(it, Side::A)))
        {
            let Some(file) = self.open(name)? else { continue };
            let size = file.size()?;
            if size <= SECTOR_BYTES as u64 {
                continue;
            }
            for offset in [0, size - READ_BYTES as u64] {
                let probe = Probe { file: file.clone(), offset };
                if probe.reads() {
                    return Ok(Some(probe));
                }
            }
        }
        Ok(None)
    }
}
