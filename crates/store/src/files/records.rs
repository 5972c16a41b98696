//! Records that are to be written together, and what they become once their place is known.
//!
//! A record's checksum is computed where it is made, while it is in that core's cache. From then on
//! only its frame is touched, until it is copied for the device.

use std::ops::Range;

use alloy_primitives::Bytes as Buffer;
use twox_hash::XxHash3_64;

use super::record::{FRAME_BYTES, LogPosition, RecordKind, seal_frame, unsealed_frame};

/// Records that are to be written together.
#[derive(Debug, Default)]
pub(crate) struct Records {
    /// Those that were made on other threads stay in their own buffers, which spares a copy.
    earlier: Vec<Part>,
    earlier_bytes: usize,
    last: Vec<u8>,
}

/// Records that a write takes without copying them. A write may be planned several times.
#[derive(Debug, Default)]
pub(crate) struct SharedRecords(Buffer);

/// One of those: where it is among them, and a copy of its frame.
#[derive(Debug)]
pub(crate) struct SharedRecord {
    at: Range<usize>,
    frame: [u8; FRAME_BYTES],
}

impl SharedRecords {
    pub(crate) fn body(&self, record: &SharedRecord) -> &[u8] {
        &self.0[record.at.clone()][FRAME_BYTES + 1..]
    }

    /// The last `len` bytes of a record.
    pub(crate) fn end_of(&self, record: &SharedRecord, len: usize) -> Buffer {
        self.0.slice(record.at.end - len..record.at.end)
    }
}

/// Some bytes of an append.
#[derive(Clone, Debug)]
pub struct Part(Bytes);

#[derive(Clone, Debug)]
enum Bytes {
    Own(Vec<u8>),
    /// Whole records of a shared buffer. Their frames are kept apart, each with its offset from `at.start`.
    Shared {
        buffer: Buffer,
        at: Range<usize>,
        frames: Vec<(usize, [u8; FRAME_BYTES])>,
    },
}

impl From<Vec<u8>> for Part {
    fn from(bytes: Vec<u8>) -> Self {
        Self(Bytes::Own(bytes))
    }
}

impl Part {
    pub(super) fn len(&self) -> usize {
        match &self.0 {
            Bytes::Own(bytes) => bytes.len(),
            Bytes::Shared { at, .. } => at.len(),
        }
    }

    /// Fills `out` with its bytes from `start` on.
    pub(super) fn copy_to(&self, start: usize, out: &mut [u8]) {
        let end = start + out.len();
        match &self.0 {
            Bytes::Own(bytes) => out.copy_from_slice(&bytes[start..end]),
            Bytes::Shared { buffer, at, frames } => {
                out.copy_from_slice(&buffer[at.clone()][start..end]);
                let first = frames.partition_point(|(offset, _)| offset + FRAME_BYTES <= start);
                for (offset, frame) in
                    frames[first..].iter().take_while(|(offset, _)| *offset < end)
                {
                    let from = start.max(*offset);
                    let to = end.min(offset + FRAME_BYTES);
                    out[from - start..to - start]
                        .copy_from_slice(&frame[from - offset..to - offset]);
                }
            }
        }
    }

    /// Its bytes.
    pub fn into_vec(self) -> Vec<u8> {
        if let Bytes::Own(bytes) = self.0 {
            return bytes;
        }
        let mut bytes = vec![0; self.len()];
        self.copy_to(0, &mut bytes);
        bytes
    }

    /// The whole records `within` it.
    fn slice(&self, within: Range<usize>) -> Self {
        match &self.0 {
            Bytes::Own(bytes) => bytes[within].to_vec().into(),
            Bytes::Shared { buffer, at, frames } => {
                let before = |end| frames.partition_point(|(offset, _)| *offset < end);
                let frames = frames[before(within.start)..before(within.end)].iter();
                Self(Bytes::Shared {
                    buffer: buffer.clone(),
                    at: at.start + within.start..at.start + within.end,
                    frames: frames.map(|(offset, frame)| (offset - within.start, *frame)).collect(),
                })
            }
        }
    }

    fn seal(&mut self, salt: u64, start: LogPosition) {
        match &mut self.0 {
            Bytes::Own(bytes) => {
                let mut offset = 0;
                while let Some(frame) = bytes[offset..].first_chunk_mut() {
                    offset += seal_frame(salt, start.after(offset as u64), frame);
                }
            }
            Bytes::Shared { frames, .. } => {
                for (offset, frame) in frames {
                    seal_frame(salt, start.after(*offset as u64), frame);
                }
            }
        }
    }
}

/// Each delta of the `parts` that have been sealed for `start`, with its place. No delta is shared.
pub(super) fn deltas_in(
    parts: &[Part],
    mut start: LogPosition,
) -> impl Iterator<Item = (LogPosition, &[u8])> {
    let records = parts.iter().flat_map(move |part| {
        let mut at = start;
        start = start.after(part.len() as u64);
        let mut rest = if let Bytes::Own(bytes) = &part.0 { &bytes[..] } else { &[] };
        std::iter::from_fn(move || {
            let len = u32::from_le_bytes(*rest.first_chunk()?);
            let record = (at, rest.split_off(..len as usize)?);
            at = at.after(len.into());
            Some(record)
        })
    });
    records.filter(|(_, record)| record[FRAME_BYTES] == RecordKind::Delta as u8)
}

impl Records {
    /// Adds a record whose body `fill` appends, and returns its place in the batch.
    pub(crate) fn push(
        &mut self,
        kind: RecordKind,
        fill: impl FnOnce(&mut Vec<u8>),
    ) -> Range<usize> {
        let start = self.last.len();
        self.last.extend_from_slice(&[0; FRAME_BYTES]);
        self.last.push(kind as u8);
        fill(&mut self.last);
        let len = self.last.len() - start;
        let (frame, payload) = self.last[start..].split_at_mut(FRAME_BYTES);
        frame.copy_from_slice(&unsealed_frame(len, XxHash3_64::oneshot(payload)));
        self.earlier_bytes + start..self.len()
    }

    /// What will name the record that has been pushed `at` this place, once all are [shared](Self::share).
    pub(crate) fn to_share(&self, at: Range<usize>) -> SharedRecord {
        SharedRecord { frame: *self.last[at.start..].first_chunk().expect("it is a record"), at }
    }

    /// Gives up its records, all of which it must have made itself.
    pub(crate) fn share(self) -> SharedRecords {
        assert!(self.earlier.is_empty());
        SharedRecords(self.last.into())
    }

    /// Adds one of `shared` without reading it, and returns its place in the batch.
    pub(crate) fn push_shared(
        &mut self,
        shared: &SharedRecords,
        record: &SharedRecord,
    ) -> Range<usize> {
        let start = self.len();
        if let Some(Part(Bytes::Shared { buffer, at, frames })) = self.earlier.last_mut()
            && self.last.is_empty()
            && buffer.as_ptr() == shared.0.as_ptr()
            && at.end == record.at.start
        {
            frames.push((at.len(), record.frame));
            at.end = record.at.end;
            self.earlier_bytes += record.at.len();
        } else {
            let frames = vec![(0, record.frame)];
            self.push_part(Part(Bytes::Shared {
                buffer: shared.0.clone(),
                at: record.at.clone(),
                frames,
            }));
        }
        start..self.len()
    }

    fn push_part(&mut self, part: Part) {
        self.earlier_bytes = self.len() + part.len();
        if !self.last.is_empty() {
            self.earlier.push(std::mem::take(&mut self.last).into());
        }
        if part.len() > 0 {
            self.earlier.push(part);
        }
    }

    fn into_parts(self) -> impl Iterator<Item = Part> {
        self.earlier.into_iter().chain([self.last.into()])
    }

    /// Puts bytes before the bodies of some records, which must ascend. All that follows moves on by as much.
    pub(crate) fn prepend(&mut self, additions: &[(Range<usize>, Vec<u8>)]) {
        let mut additions = additions.iter().peekable();
        let mut start = 0;
        let mut payload = Vec::new();
        for part in std::mem::take(self).into_parts() {
            let end = start + part.len();
            let mut taken = 0;
            while let Some((record, bytes)) = additions.next_if(|(record, _)| record.start < end) {
                self.push_part(part.slice(taken..record.start - start));
                taken = record.end - start;
                payload.resize(record.len() - FRAME_BYTES, 0);
                part.copy_to(record.start - start + FRAME_BYTES, &mut payload);
                self.reserve(record.len() + bytes.len());
                self.push(RecordKind::from_byte(payload[0]).expect("it is a record"), |out| {
                    out.extend_from_slice(bytes);
                    out.extend_from_slice(&payload[1..]);
                });
            }
            self.push_part(if taken == 0 { part } else { part.slice(taken..part.len()) });
            start = end;
        }
    }

    /// Adds at least so many bytes that say nothing.
    pub(crate) fn pad(&mut self, bytes: usize) {
        if bytes > 0 {
            self.push(RecordKind::Padding, |out| out.resize(out.len() + bytes, 0));
        }
    }

    pub(crate) fn len(&self) -> usize {
        self.earlier_bytes + self.last.len()
    }

    pub(crate) fn reserve(&mut self, bytes: usize) {
        self.last.reserve(bytes);
    }

    pub(crate) fn append(&mut self, other: Self) {
        if self.len() == 0 {
            *self = other;
            return;
        }
        for part in other.into_parts() {
            self.push_part(part);
        }
    }

    /// The bytes to write at `start`, with every checksum filled in.
    pub(crate) fn seal(self, salt: u64, start: LogPosition) -> Vec<u8> {
        let mut parts = self.seal_in_parts(salt, start).into_iter().map(Part::into_vec);
        let mut bytes = parts.next().unwrap_or_default();
        for part in parts {
            bytes.extend(part);
        }
        bytes
    }

    /// The same, in parts that follow each other.
    pub(super) fn seal_in_parts(self, salt: u64, mut start: LogPosition) -> Vec<Part> {
        let mut parts = Vec::from_iter(self.into_parts());
        for part in &mut parts {
            part.seal(salt, start);
            start = start.after(part.len() as u64);
        }
        parts
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shared_records_give_the_same_bytes_as_ones_made_in_place() {
        const AT: LogPosition = LogPosition { file: 3, offset: 48 };
        let push = |records: &mut Records, byte: u8| {
            records.push(RecordKind::Page, |out| out.extend(vec![byte; byte.into()]))
        };
        let mut elsewhere = Records::default();
        let places = Vec::from_iter((0..8).map(|byte| push(&mut elsewhere, byte)));
        let records = Vec::from_iter(places.into_iter().map(|at| elsewhere.to_share(at)));
        let shared = elsewhere.share();

        let [mut plain, mut mixed] = [(); 2].map(|()| Records::default());
        let mut additions = Vec::new();
        for byte in [0, 1, 2, 3, 9, 4, 6, 7] {
            let at = match records.get(usize::from(byte)) {
                Some(record) => mixed.push_shared(&shared, record),
                None => push(&mut mixed, byte),
            };
            assert_eq!(at, push(&mut plain, byte));
            if [1, 9].contains(&byte) {
                additions.push((at, vec![0xff; 3]));
            }
        }
        plain.prepend(&additions);
        mixed.prepend(&additions);
        let expected = plain.seal(7, AT);
        let mut rest = &expected[..];
        for part in mixed.seal_in_parts(7, AT) {
            let expected = rest.split_off(..part.len()).unwrap();
            for cut in 0..part.len() {
                let mut copy = vec![0; part.len()];
                part.copy_to(0, &mut copy[..cut]);
                part.copy_to(cut, &mut copy[cut..]);
                assert_eq!(copy, expected);
            }
        }
        assert!(rest.is_empty());
    }
}
