//! Snappy, at no cost where it gains nothing.
//!
//! Most of what we carry is hashes. Such a message is sent as one literal, which is valid snappy,
//! and one that arrives so is used where it lies.

use bytes::Bytes;
use snap::raw::{Decoder, Encoder, decompress_len, max_compress_len};

use super::breach::Breach;

/// How much of a message is compressed on trial: enough for repeated code hashes to show.
const SAMPLE_BYTES: usize = 4096;

/// The tag of a literal whose length, less one, follows in four bytes.
const LONG_LITERAL: u8 = 63 << 2;

/// Appends `payload`, compressed.
pub(super) fn compress(payload: &[u8], out: &mut Vec<u8>) {
    match payload.get(..SAMPLE_BYTES) {
        Some(sample) if !shrinks(sample) => {
            out.extend(literal_head(payload.len()));
            out.extend_from_slice(payload);
        }
        _ => encode(payload, out),
    }
}

/// Undoes [`compress`], or any other snappy encoder, if the result has at most `max_bytes`.
pub(super) fn decompress(data: &Bytes, max_bytes: usize) -> Result<Bytes, Breach> {
    let size = decompress_len(data).map_err(|_| Breach::Malformed)?;
    // Snappy can spell a byte in six, and allowances are charged for the message and not for its spelling.
    if size > max_bytes || data.len() > max_compress_len(size) {
        return Err(Breach::Oversized);
    }
    if size >= SAMPLE_BYTES
        && let Some(literal) = data.strip_prefix(&literal_head(size)[..])
        && literal.len() == size
    {
        return Ok(data.slice_ref(literal));
    }
    Decoder::new().decompress_vec(data).map(Bytes::from).map_err(|_| Breach::Malformed)
}

/// Links are scarcer than processors, so saving one byte in 32 is worth the work.
fn shrinks(sample: &[u8]) -> bool {
    let mut trial = Vec::new();
    encode(sample, &mut trial);
    trial.len() < sample.len() - sample.len() / 32
}

fn encode(payload: &[u8], out: &mut Vec<u8>) {
    let start = out.len();
    out.resize(start + max_compress_len(payload.len()), 0);
    let written = Encoder::new().compress(payload, &mut out[start..]).expect("there is room");
    out.truncate(start + written);
}

/// What stands before `size` bytes to make them snappy: the size as a varint, and a literal's tag.
fn literal_head(size: usize) -> Vec<u8> {
    let mut head = Vec::new();
    let mut rest = size;
    while rest >= 0x80 {
        head.push(rest as u8 | 0x80);
        rest >>= 7;
    }
    head.extend([rest as u8, LONG_LITERAL]);
    head.extend((size as u32 - 1).to_le_bytes());
    head
}

#[cfg(test)]
mod tests {
    use larkspur_wire::MAX_MESSAGE_BYTES;

    use super::*;

    fn compressed(payload: &[u8]) -> Bytes {
        let mut out = Vec::new();
        compress(payload, &mut out);
        out.into()
    }

    #[test]
    fn noise_goes_as_a_literal_that_any_decoder_reads_and_ours_does_not_copy() {
        let noise: Vec<u8> = (0..200_000).map(|_| rand::random()).collect();
        let data = compressed(&noise);
        assert_eq!(Decoder::new().decompress_vec(&data).unwrap(), noise);
        let payload = decompress(&data, MAX_MESSAGE_BYTES).unwrap();
        assert_eq!(payload, noise);
        assert_eq!(payload.as_ptr_range().end, data.as_ptr_range().end);
    }

    #[test]
    fn what_repeats_is_compressed() {
        let data = compressed(&[7; 100_000]);
        assert!(data.len() < 10_000);
        assert_eq!(decompress(&data, MAX_MESSAGE_BYTES).unwrap(), [7; 100_000][..]);
    }

    #[test]
    fn a_message_that_is_spelled_in_more_bytes_than_any_encoder_takes_is_refused() {
        let mut data = vec![100];
        (0..100).for_each(|byte| data.extend([LONG_LITERAL, 0, 0, 0, 0, byte]));
        assert_eq!(Decoder::new().decompress_vec(&data).unwrap(), Vec::from_iter(0..100));
        assert_eq!(decompress(&data.into(), MAX_MESSAGE_BYTES), Err(Breach::Oversized));
    }

    #[test]
    fn a_bomb_is_refused_by_its_declared_size() {
        let bomb = compressed(&vec![0; MAX_MESSAGE_BYTES + 1]);
        assert_eq!(decompress(&bomb.slice(..8), MAX_MESSAGE_BYTES), Err(Breach::Oversized));
    }
}
