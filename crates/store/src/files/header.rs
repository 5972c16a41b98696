//! The header with which every file starts.

use std::sync::Arc;

use twox_hash::XxHash3_64;

use super::folder::{Folder, Name};
use super::parity::Parity;
use super::record::{self, FRAME_BYTES, LogPosition, RecordKind};
use super::retry::read_either_way;
use super::system::File;
use crate::error::unless_damaged;
use crate::{Error, Result};

/// The format of the files that are written. It goes up with every change that an older version would misread.
/// That version refuses a folder if any header in it is of a later format, and an opening renews the mark first.
pub const FORMAT: u64 = 14;

/// The oldest that is read. A file of the log keeps its format for life, since a backup may share it.
pub(super) const OLDEST_FORMAT: u64 = 10;

/// The first format whose files get parity as they are written.
const PARITY_FORMAT: u64 = 13;

pub(super) const MAGIC: u64 = u64::from_le_bytes(*b"larkspur");

/// Six words: the magic, the format, the salt, the network, the position and a checksum. Later
/// formats must keep the first two and the last, so that any version can report a format that it cannot read.
pub(crate) const HEADER_BYTES: u32 = 48;

/// What a file says of its store and of its own place in it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Header {
    /// That of this file alone.
    pub format: u64,
    /// The store's secret, which goes into the checksum of every record.
    pub salt: u64,
    pub network: u64,
    /// In a file of the log, where the log ended before it. In a snapshot, where replay must start.
    /// In the mark, how far the log is durable.
    pub position: LogPosition,
}

impl Header {
    pub(crate) fn write(&self, file: &dyn File) -> Result<()> {
        Ok(file.write_at(&self.encode(), 0)?)
    }

    /// Whether its file was written with parity.
    pub(super) fn has_parity(&self) -> bool {
        self.format >= PARITY_FORMAT
    }

    pub(crate) fn encode(&self) -> Vec<u8> {
        let words = [MAGIC, self.format, self.salt, self.network, self.position.to_word()];
        let mut bytes = words.map(u64::to_le_bytes).concat();
        bytes.extend(XxHash3_64::oneshot(&bytes).to_le_bytes());
        bytes
    }

    /// Whether the file `name` can have it, in a store with this `salt` if that is known.
    pub(super) fn fits(&self, name: Name, salt: Option<u64>) -> bool {
        let is_in_place = match name {
            Name::Log(number) => number.checked_sub(1) == Some(self.position.file),
            _ => true,
        };
        is_in_place && salt.is_none_or(|salt| salt == self.salt)
    }

    /// Whether the start of a record follows it in `file`, which shows that the first sector is that of the file `name`.
    /// The header alone does not: a mark's may name the same position.
    pub(super) fn has_first_record(&self, name: Name, file: &dyn File) -> bool {
        let number = if let Name::Log(number) = name { number } else { 0 };
        let start = LogPosition { file: number, offset: HEADER_BYTES };
        let mut bytes = [0; FRAME_BYTES + 1];
        read_either_way(file, &mut bytes, HEADER_BYTES.into()).is_ok()
            && record::framed_length(self.salt, start, &bytes).is_some()
            && RecordKind::from_byte(bytes[FRAME_BYTES]).is_some_and(RecordKind::is_of_state)
    }

    /// Reads a file's header. It is `None` if it is torn or damaged.
    pub(crate) fn read(folder: &Folder, file: &Arc<dyn File>) -> Result<Option<Self>> {
        Self::read_expecting(folder, file, None)
    }

    /// The same in a store that should have this `salt`. A disk can give the first sector of another file, so parity is
    /// also asked about a header that does not fit, or that no record follows. That header is returned if parity has no other.
    pub(crate) fn read_expecting(
        folder: &Folder,
        file: &Arc<dyn File>,
        salt: Option<u64>,
    ) -> Result<Option<Self>> {
        let mut bytes = [0; HEADER_BYTES as usize];
        if unless_damaged(folder.read(file, &mut bytes, 0))?.is_none() {
            return Ok(None);
        }
        let is_own = |header: Self| {
            let name = file.parity().map(Parity::name);
            name.is_none_or(|name| {
                header.fits(name, salt) && header.has_first_record(name, &**file)
            })
        };
        let found = Self::decode(&bytes)?;
        if !found.is_some_and(is_own) {
            // Parity is used only if its own copy of the header is intact. A torn first write is not for it to mend.
            let is_other = |mended: &[u8]| found.is_none_or(|found| found.encode() != mended);
            folder.mend(file, (&mut bytes, 0), 0..HEADER_BYTES as usize, is_other)?;
        }
        Self::decode(&bytes)
    }

    pub(super) fn decode(bytes: &[u8; HEADER_BYTES as usize]) -> Result<Option<Self>> {
        let words: [[u8; 8]; 6] = std::array::from_fn(|word| bytes.as_chunks().0[word]);
        let [magic, format, salt, network, position, checksum] = words.map(u64::from_le_bytes);
        if magic != MAGIC || checksum != XxHash3_64::oneshot(words[..5].as_flattened()) {
            return Ok(None);
        }
        if !(OLDEST_FORMAT..=FORMAT).contains(&format) {
            return Err(Error::OtherFormat {
                found: format,
                oldest: OLDEST_FORMAT,
                expected: FORMAT,
            });
        }
        Ok(Some(Self { format, salt, network, position: LogPosition::from_word(position) }))
    }
}
