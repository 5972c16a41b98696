//! Reading parts of records, for a caller that has checksums of its own.
//!
//! Nothing here reports an error. A caller whose check fails reads the whole record, which parity may mend, and
//! any damage is found in the usual way.

use std::sync::Arc;

use super::log::Log;
use super::map::copy_all;
use super::record::{self, FRAME_BYTES, Location, RecordKind};
use super::system::File;

impl Log {
    /// The bytes of `parts`, one after another. Those that cannot be read are zeros.
    /// If it `may_map` their files, it reads them all in one call.
    pub(crate) fn read_parts(&self, parts: &[Location], may_map: bool) -> Vec<u8> {
        let files = self.files_of(parts);
        if may_map && let Some(buffer) = copy_from_maps(parts, &files) {
            return buffer;
        }
        let mut buffer = vec![0; parts.iter().map(|part| part.bytes() as usize).sum()];
        let mut rest = &mut buffer[..];
        for (part, file) in parts.iter().zip(files) {
            let bytes;
            (bytes, rest) = rest.split_at_mut(part.bytes() as usize);
            if file.is_none_or(|file| file.read_at(bytes, part.start.offset.into()).is_err()) {
                bytes.fill(0);
            }
        }
        buffer
    }

    /// The start of the body of `record`, if `front` is the start of that record, and it is of this very `kind`.
    /// The body has been checked only if `front` is the whole record.
    pub(crate) fn open_front<'a>(
        &self,
        record: Location,
        kind: RecordKind,
        front: &'a [u8],
    ) -> Option<&'a [u8]> {
        let is_sound = if front.len() as u64 == record.bytes() {
            record::open(self.salt(), record.start, front).is_some()
        } else {
            record::framed_length(self.salt(), record.start, front) == Some(record.len.get())
        };
        let (found, body) = front.get(FRAME_BYTES..)?.split_first()?;
        (is_sound && *found == kind as u8).then_some(body)
    }
}

fn copy_from_maps(parts: &[Location], files: &[Option<Arc<dyn File>>]) -> Option<Vec<u8>> {
    let mut mapped = Vec::with_capacity(parts.len());
    for (part, file) in parts.iter().zip(files) {
        mapped.push(file.as_ref()?.mapped(part.start.offset.into()..part.end())?);
    }
    copy_all(&mapped)
}
