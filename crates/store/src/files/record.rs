//! Records: the checksummed units that the log and the snapshot are made of.
//!
//! A record is a frame of 16 bytes, a byte for its kind, and a body. The frame has the record's
//! length, a check of that length, and a checksum of the rest. Both depend on the store's salt and
//! on where the record lies. So a scan can find the next record after damage, and takes neither a
//! misplaced record nor a look-alike inside a contract's code for a real one.

use std::fmt;
use std::num::NonZeroU32;
use std::ops::Range;

use twox_hash::XxHash3_64;

pub(super) const FRAME_BYTES: usize = 16;

/// A place in the log. Later places are greater.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct LogPosition {
    pub file: u32,
    pub offset: u32,
}

impl LogPosition {
    pub(crate) fn to_word(self) -> u64 {
        u64::from(self.file) << 32 | u64::from(self.offset)
    }

    pub(crate) fn from_word(word: u64) -> Self {
        Self { file: (word >> 32) as u32, offset: word as u32 }
    }

    /// The place `bytes` further on. Only a snapshot has over 4 GiB, and there `file` counts those.
    pub(crate) fn after(self, bytes: u64) -> Self {
        Self::from_word(self.to_word() + bytes)
    }

    /// Where the bytes `range` of a batch lie, if the batch starts here.
    pub(crate) fn locate(self, range: Range<usize>) -> Location {
        let start = Self { offset: self.offset + range.start as u32, ..self };
        Location { start, len: NonZeroU32::new(range.len() as u32).expect("a record has a frame") }
    }
}

impl fmt::Display for LogPosition {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "byte {} of {:08}.log", self.offset, self.file)
    }
}

/// Where a record is, with its frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Location {
    pub start: LogPosition,
    pub len: NonZeroU32,
}

impl Location {
    pub(crate) fn bytes(&self) -> u64 {
        self.len.get().into()
    }

    /// Its size without the frame and the kind.
    pub(crate) fn body_bytes(&self) -> u64 {
        self.bytes().saturating_sub(FRAME_BYTES as u64 + 1)
    }

    /// The offset after its last byte.
    pub(crate) fn end(&self) -> u64 {
        u64::from(self.start.offset) + self.bytes()
    }
}

/// What a record holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum RecordKind {
    /// A page and a delta of formats 10 to 12.
    ReleasedPage = 1,
    ReleasedDelta,
    /// That a path of a tree has no leaves.
    Clear,
    /// A contract's code.
    Code,
    /// The end of a write, and the state of the store after it.
    Commit,
    /// In a snapshot, where some pages are.
    PageLocations,
    /// In a snapshot, where some code is.
    CodeLocations,
    /// A held page and a held delta of formats 10 to 12.
    ReleasedHeldPage,
    ReleasedHeldDelta,
    /// In format 10, which of the records before it are live.
    Inventory,
    /// In a snapshot, where some small codes are.
    SmallCodeLocations,
    /// In the mark, what is known of the last final commit.
    Note,
    /// Nothing. It keeps two things that stand in for each other out of one sector.
    Padding,
    /// In the block log, a signed header and its block.
    Block,
    /// The same, for a validator's block whose root has not been compared.
    UncheckedBlock,
    /// The end of an append to the block log, with the headers that were declared and confirmed.
    Floor,
    /// In the undo log, what it takes to undo one write.
    Undo,
    /// In the proof log, a download's pivots, and the blocks and trie nodes that are new.
    Proofs,
    /// All deletions up to some position. Only a replay without a snapshot needs it.
    Deletions = 32,
    /// All leaves under one path of one tree.
    Page = 48,
    /// All changes to a page since it was written.
    Delta,
    /// A copy of a page, or of a delta, that only earlier versions read. Replay passes over it.
    HeldPage,
    HeldDelta,
}

impl RecordKind {
    /// Whether only the log or a snapshot has records of this kind.
    pub(super) fn is_of_state(self) -> bool {
        use RecordKind::*;
        !matches!(self, Note | Padding | Block | UncheckedBlock | Floor | Undo | Proofs)
    }

    pub(super) fn from_byte(byte: u8) -> Option<Self> {
        use RecordKind::*;
        let all = [
            Page,
            Delta,
            Clear,
            Code,
            Commit,
            PageLocations,
            CodeLocations,
            HeldPage,
            HeldDelta,
            Inventory,
            SmallCodeLocations,
            Note,
            Padding,
            Block,
            UncheckedBlock,
            Floor,
            Undo,
            Proofs,
            Deletions,
            ReleasedPage,
            ReleasedDelta,
            ReleasedHeldPage,
            ReleasedHeldDelta,
        ];
        all.into_iter().find(|kind| *kind as u8 == byte)
    }

    /// The kind that a reader takes it for.
    pub(super) fn read_as(self) -> Self {
        match self {
            Self::HeldPage | Self::ReleasedPage | Self::ReleasedHeldPage => Self::Page,
            Self::HeldDelta | Self::ReleasedDelta | Self::ReleasedHeldDelta => Self::Delta,
            kind => kind,
        }
    }

    /// The kind that a page or a delta has been read as, if it is of formats 10 to 12. `before_body` ends with its kind.
    pub(crate) fn released(before_body: &[u8]) -> Option<Self> {
        let byte = before_body.last().filter(|byte| **byte < Self::Page as u8)?;
        Self::from_byte(*byte).map(Self::read_as)
    }
}

/// The frame of a record of `len` bytes whose payload has `checksum`, before its place is known.
pub(super) fn unsealed_frame(len: usize, checksum: u64) -> [u8; FRAME_BYTES] {
    let len = u32::try_from(len).expect("a record is under 4 GiB");
    let mut frame = [0; FRAME_BYTES];
    frame[..4].copy_from_slice(&len.to_le_bytes());
    frame[8..].copy_from_slice(&checksum.to_le_bytes());
    frame
}

/// Ties such a frame to its store and its place, and returns the length of its record.
pub(super) fn seal_frame(salt: u64, at: LogPosition, frame: &mut [u8; FRAME_BYTES]) -> usize {
    let len = u32::from_le_bytes(frame.as_chunks().0[0]);
    let check = place_check(salt, at, len);
    frame[4..8].copy_from_slice(&(check as u32).to_le_bytes());
    for (byte, mask) in frame[8..].iter_mut().zip(check.to_le_bytes()) {
        *byte ^= mask;
    }
    len as usize
}

/// The size of a record whose body has `body_bytes`.
pub(crate) fn record_bytes(body_bytes: usize) -> u64 {
    (FRAME_BYTES + 1 + body_bytes) as u64
}

/// What ties a record to its store and its place there.
fn place_check(salt: u64, at: LogPosition, len: u32) -> u64 {
    XxHash3_64::oneshot_with_seed(salt ^ at.to_word(), &len.to_le_bytes())
}

/// The length of the record that starts with `bytes`, if one does.
pub(super) fn framed_length(salt: u64, at: LogPosition, bytes: &[u8]) -> Option<u32> {
    let [len, check] = bytes.as_chunks().0.first_chunk()?.map(u32::from_le_bytes);
    (len as usize > FRAME_BYTES && check == place_check(salt, at, len) as u32).then_some(len)
}

/// The kind and body of the record that `bytes` are, if it is intact.
pub(super) fn open(salt: u64, at: LogPosition, bytes: &[u8]) -> Option<(RecordKind, &[u8])> {
    let len = framed_length(salt, at, bytes).filter(|len| *len as usize == bytes.len())?;
    let (frame, payload) = bytes.split_at(FRAME_BYTES);
    let checksum = XxHash3_64::oneshot(payload) ^ place_check(salt, at, len);
    if frame[8..] != checksum.to_le_bytes() {
        return None;
    }
    Some((RecordKind::from_byte(payload[0])?, &payload[1..]))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::files::Records;

    const AT: LogPosition = LogPosition { file: 3, offset: 48 };

    fn one(body: &[u8]) -> Records {
        let mut records = Records::default();
        records.push(RecordKind::Code, |out| out.extend(body));
        records
    }

    #[test]
    fn a_record_opens_only_unchanged_in_its_own_store_and_place() {
        let bytes = one(b"body").seal(7, AT);
        assert_eq!(open(7, AT, &bytes), Some((RecordKind::Code, &b"body"[..])));
        assert_eq!(open(8, AT, &bytes), None);
        assert_eq!(open(7, LogPosition { file: 4, ..AT }, &bytes), None);
        assert_eq!(open(7, LogPosition { offset: 49, ..AT }, &bytes), None);
        for bit in 0..bytes.len() * 8 {
            let mut flipped = bytes.clone();
            flipped[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(open(7, AT, &flipped), None);
            assert_eq!(open(7, AT, &bytes[..bit / 8]), None);
        }
    }

    #[test]
    fn records_from_several_threads_are_sealed_for_where_they_end_up() {
        let mut records = one(b"first");
        records.append(one(b"second"));
        let at = records.push(RecordKind::Commit, |out| out.extend(b"third"));
        let bytes = records.seal(7, AT);
        let third = open(7, AT.locate(at.clone()).start, &bytes[at]);
        assert_eq!(third, Some((RecordKind::Commit, &b"third"[..])));
    }
}
