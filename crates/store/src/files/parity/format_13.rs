//! Reading an entry of format 13, which mends only while all of it is intact. The scrub replaces such parity.
//!
//! ```text
//! heading | each sector's checksum | both parity sectors of each column | XXH3 of all that
//! ```

use twox_hash::XxHash3_64;

use super::stripe::{HEADING_BYTES, Heading, PARITY_SECTORS, Parts, SUM_BYTES};

/// The parity of a lone sector is two copies of it, and is only as long as they need.
fn part_bytes(heading: &Heading) -> usize {
    heading.sector_bytes.min(heading.len.next_multiple_of(2))
}

pub(super) fn entry_bytes(heading: &Heading) -> usize {
    let parity_bytes = heading.columns() * PARITY_SECTORS * part_bytes(heading);
    HEADING_BYTES + heading.sectors() * SUM_BYTES + parity_bytes + size_of::<u64>()
}

/// What the entry at the start of `bytes` has, if it is intact.
pub(super) fn open(heading: &Heading, bytes: &[u8]) -> Option<Parts> {
    let (body, sum) = bytes.get(..entry_bytes(heading))?.split_last_chunk()?;
    if XxHash3_64::oneshot(body).to_le_bytes() != *sum {
        return None;
    }
    let (checksums, stored) = body[HEADING_BYTES..].split_at(heading.sectors() * SUM_BYTES);
    let mut parity = Vec::new();
    for part in stored.chunks(part_bytes(heading)) {
        parity.extend_from_slice(&heading.padded(part));
    }
    Some(Parts { checksums: checksums.to_vec(), parity })
}
