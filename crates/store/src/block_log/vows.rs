//! A second copy of what clients have been told or a person has decided, and no peer can tell the node again.
//!
//! The block log's last floor has the same facts, and may be the only sound record of that log. The copy is written
//! after that floor and before any client is told, and only when the facts change. So one bad sector or one lost file costs none of them.
//! A new copy replaces the old one in one step, so a crash leaves two copies of all that was told.

use alloy_rlp::{Encodable, RlpDecodable, RlpEncodable};

use super::{Anchor, SourceNotes, Tagged};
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
    /// The anchor with which the node began its present chain, if a person has had it leave another.
    new_chain: Option<Anchor>,
}

impl Vows {
    /// These, with what the block log's last `floor` and `notes` add.
    pub(super) fn renewed(&self, floor: &Anchor, notes: Option<&SourceNotes>) -> Self {
        let has_left_another = floor.chains_left > self.chains_left();
        Self {
            has_confirmed: self.has_confirmed || floor.has_confirmed,
            safe: notes.and_then(|notes| notes.safe),
            finalized: notes.and_then(|notes| notes.finalized),
            new_chain: if has_left_another { Some(floor.clone()) } else { self.new_chain.clone() },
        }
    }

    fn chains_left(&self) -> u64 {
        self.new_chain.as_ref().map_or(0, |anchor| anchor.chains_left)
    }

    /// The block log's last `floor`, with what damage has cost it. That may be a floor from before the node's present chain.
    pub(super) fn restore_floor(&self, mut floor: Anchor) -> Anchor {
        if let Some(first) = &self.new_chain {
            if first.chains_left > floor.chains_left {
                floor = first.clone();
            }
            // Format 13 put the first header of a new chain in the place of the last confirmed block, checked or not.
            if first.is_inherited && floor.is_inherited && floor.confirmed == first.declared {
                floor.confirmed = None;
            }
        }
        floor.has_confirmed |= self.has_confirmed;
        floor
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
        let bytes = [&identity.encode()[..], &records.seal(identity.salt, START)].concat();
        let replace = || {
            let file = folder.create(Name::VowsDraft)?;
            file.write_at(&bytes, 0)?;
            file.sync()?;
            folder.rename(Name::VowsDraft, Name::Vows)
        };
        replace().inspect_err(|_| drop(folder.remove(Name::VowsDraft)))?;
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
        let logged = notes.clone().unwrap_or_default();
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
