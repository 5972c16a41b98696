//! A second copy of what clients have been told and no peer can tell the node again.
//!
//! The block log's last floor has the same facts, and may be the only sound record of that log. The copy is written
//! after that floor and before any client is told, and only when the facts change. So one bad sector or one lost file costs none of them.

use alloy_rlp::{Encodable, RlpDecodable, RlpEncodable};

use super::{SourceNotes, Tagged};
use crate::Result;
use crate::files::{
    Folder, Found, HEADER_BYTES, Header, LogPosition, Name, RecordKind, Records, Scanner,
    record_bytes,
};

const START: LogPosition = LogPosition { file: 0, offset: HEADER_BYTES };

/// The facts. A store that has none of them has no such file.
#[derive(Clone, Debug, Default, PartialEq, Eq, RlpEncodable, RlpDecodable)]
#[rlp(trailing)]
pub(super) struct Vows {
    /// Whether the node has ever confirmed a block to a validator.
    pub has_confirmed: bool,
    safe: Option<Tagged>,
    finalized: Option<Tagged>,
}

impl Vows {
    pub(super) fn new(has_confirmed: bool, notes: Option<&SourceNotes>) -> Self {
        let safe = notes.and_then(|notes| notes.safe);
        Self { has_confirmed, safe, finalized: notes.and_then(|notes| notes.finalized) }
    }

    /// Those in the file, or none if it is missing or damaged.
    pub(super) fn read(folder: &Folder) -> Result<Self> {
        let Some(file) = folder.open(Name::Vows)? else { return Ok(Self::default()) };
        folder.read_until_sure(|| {
            let Some(header) = Header::read(folder, &file)? else { return Ok(Self::default()) };
            match Scanner::new(folder, &file, header.salt, START, file.size()?).next()? {
                Some(Found::Record(_, RecordKind::Floor, body)) => {
                    Ok(alloy_rlp::decode_exact(body).unwrap_or_default())
                }
                _ => Ok(Self::default()),
            }
        })
    }

    /// Durably replaces the file, which begins with `identity`.
    pub(super) fn write(&self, folder: &Folder, identity: Header) -> Result<()> {
        if *self == Self::default() {
            folder.remove(Name::Vows)?;
            return folder.sync();
        }
        let mut records = Records::default();
        records.push(RecordKind::Floor, |out| self.encode(out));
        let file = folder.create(Name::Vows)?;
        file.write_at(&[&identity.encode()[..], &records.seal(identity.salt, START)].concat(), 0)?;
        file.sync()?;
        folder.sync()
    }

    /// The size of the file.
    pub(super) fn bytes(&self) -> u64 {
        if *self == Self::default() {
            return 0;
        }
        u64::from(HEADER_BYTES) + record_bytes(self.length())
    }

    /// Gives `notes` back the tags that damage has cost them.
    pub(super) fn restore(&self, notes: &mut Option<SourceNotes>) {
        let number = |tag: Option<Tagged>| tag.map(|it| it.number);
        let logged = Self::new(false, notes.as_ref());
        if number(self.finalized) > number(logged.finalized) {
            let notes = notes.get_or_insert_default();
            notes.finalized = self.finalized;
            notes.safe = self.safe;
            notes.descendant = None;
        } else if self.finalized == logged.finalized && number(self.safe) > number(logged.safe) {
            notes.get_or_insert_default().safe = self.safe;
        }
    }
}
