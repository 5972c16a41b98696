//! Zstandard, for code and for the values of slots.
//!
//! A frame is unpacked in one call, straight into a buffer of the size that its message states. So the decoder has no
//! window of its own, whatever the frame asks for, and takes a fixed 160 kB beside that buffer.

use crate::Malformed;

/// At this level compressing a byte of code costs a server about what it does to serve a byte of a range.
const LEVEL: i32 = 1;

/// Fewer bytes have too few repeats to pay for a frame's header and for a compressor's tables.
const MIN_BYTES: usize = 256;

/// This much is compressed on trial: about 400 slots' values, which is enough for their repeats to show.
const SAMPLE_BYTES: usize = 4 << 10;

/// Compressing is worth the work if it saves one byte in this many.
const WORTHWHILE_DIVISOR: usize = 16;

pub(crate) fn compress(plain: &[u8]) -> Vec<u8> {
    zstd::bulk::compress(plain, LEVEL).expect("any bytes can be compressed")
}

/// `plain` compressed, unless that saves too little. Long noise costs only the trial of a sample.
pub(crate) fn compress_if_worthwhile(plain: &[u8]) -> Option<Vec<u8>> {
    let shrink = |plain: &[u8]| {
        Some(compress(plain)).filter(|it| it.len() < plain.len() - plain.len() / WORTHWHILE_DIVISOR)
    };
    if plain.len() < MIN_BYTES {
        return None;
    }
    if plain.len() > 2 * SAMPLE_BYTES {
        shrink(&plain[plain.len() / 2..][..SAMPLE_BYTES])?;
    }
    shrink(plain)
}

/// Unpacks `compressed`, which must come to exactly `size` bytes.
pub(crate) fn decompress(compressed: &[u8], size: usize) -> Result<Vec<u8>, Malformed> {
    let plain = zstd::bulk::decompress(compressed, size).map_err(|_| Malformed)?;
    if plain.len() == size { Ok(plain) } else { Err(Malformed) }
}
