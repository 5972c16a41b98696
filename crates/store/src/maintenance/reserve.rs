//! The reserve: an empty file that holds the room in which a full disk can still be compacted.

use crate::files::{Folder, Name};
use crate::write::Writer;
use crate::{Error, Result};

/// How much room is held.
#[derive(Debug)]
pub(super) struct Reserve {
    bytes: u64,
}

impl Reserve {
    pub(super) fn find(folder: &Folder) -> Result<Self> {
        let bytes = folder.open(Name::Reserve)?.map_or(Ok(0), |file| file.size())?;
        Ok(Self { bytes })
    }

    pub(super) fn bytes(&self) -> u64 {
        self.bytes
    }

    /// Holds room for cleaning the index log, and for moving the largest file that no clone shares. That
    /// second part is capped, since the store may be tiny or one huge write may have made the file.
    pub(super) fn keep(&mut self, writer: &Writer, room_bytes: u64) -> Result<()> {
        let space = writer.space();
        let options = writer.options();
        let own = space.files().map(|(_, file)| file).filter(|file| !file.is_shared);
        let largest = own.map(|file| file.bytes).max().unwrap_or(0);
        let most = (space.own_bytes() / 2).min(space.file_bytes(options) + options.slack_bytes / 8);
        let wanted = options.with_parity(largest.min(most)) + writer.cleaning_bytes();
        if wanted < options.file_bytes / 2 && self.bytes < options.file_bytes {
            return Ok(());
        }
        self.resize(writer, wanted, room_bytes)
    }

    /// Holds what is wanted, if the disk has it.
    /// It holds more, so that it need not be made again for a small change, only if the size limit leaves it `room_bytes`.
    fn resize(&mut self, writer: &Writer, wanted: u64, room_bytes: u64) -> Result<()> {
        let most = room_bytes.clamp(wanted, wanted + wanted / 2);
        if (wanted..=most).contains(&self.bytes) {
            return Ok(());
        }
        let folder = writer.shared().log.folder();
        if most == 0 {
            return self.release(folder);
        }
        let slack_bytes = writer.options().slack_bytes;
        // A node whose disk was full waits until the slack is free, so room to grow is not taken from that.
        let spare_bytes =
            folder.free_bytes().unwrap_or(u64::MAX).saturating_sub(wanted + slack_bytes);
        let bytes = most.min(wanted + spare_bytes.min(wanted / 4));
        let allocate = |bytes| {
            let file = folder.create(Name::Reserve)?;
            file.allocate(bytes)?;
            // It is needed most by the repair after a crash, which comes before any write.
            file.sync()?;
            folder.sync()
        };
        // A quota may refuse the room for parity, which a compaction can do without.
        let plain_bytes = bytes - (writer.options().with_parity(bytes) - bytes).min(bytes);
        let allocated = match allocate(bytes) {
            Err(Error::Full) => allocate(plain_bytes).map(|()| plain_bytes),
            allocated => allocated.map(|()| bytes),
        };
        match allocated {
            // What little room there is goes to the next write, or to the compaction after it.
            Err(Error::Full) => self.release(folder),
            allocated => allocated.map(|bytes| self.bytes = bytes),
        }
    }

    pub(super) fn release(&mut self, folder: &Folder) -> Result<()> {
        self.bytes = 0;
        folder.remove(Name::Reserve)
    }
}
