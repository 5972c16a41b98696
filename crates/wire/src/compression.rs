//! Zstandard, for code and for the values of slots.
//!
//! A frame is unpacked in one call, straight into a buffer of the size that its message states. So the decoder has no
//! window of its own, whatever the frame asks for, and takes a fixed 160 kB beside that buffer.

use crate::Malformed;

pub(crate) fn compress(plain: &[u8], level: i32) -> Vec<u8> {
    zstd::bulk::compress(plain, level).expect("any bytes can be compressed")
}

/// Unpacks `compressed`, which must come to exactly `size` bytes.
pub(crate) fn decompress(compressed: &[u8], size: usize) -> Result<Vec<u8>, Malformed> {
    let plain = zstd::bulk::decompress(compressed, size).map_err(|_| Malformed)?;
    if plain.len() == size { Ok(plain) } else { Err(Malformed) }
}
