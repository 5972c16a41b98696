//! Measures what lark/1 saves on real code, which the lab's random code cannot show:
//! `cargo run --release --example code_compression < CODES`, with one code on a line, in hex.

use std::error::Error;
use std::time::Instant;

use alloy_primitives::Bytes;
use larkspur_wire::{Encoding, Response};

/// The replies that a joiner asks for on a slow link and on a fast one.
const REPLY_BYTES: [usize; 2] = [64_000, 512_000];

fn main() -> Result<(), Box<dyn Error>> {
    let mut codes = Vec::<Bytes>::new();
    for line in std::io::stdin().lines() {
        codes.push(line?.parse()?);
    }
    let total: usize = codes.iter().map(|code| code.len()).sum();
    if total == 0 {
        return Err("there is no code on the standard input".into());
    }
    for reply_bytes in REPLY_BYTES {
        let replies = codes.chunks((codes.len() * reply_bytes).div_ceil(total));
        let start = Instant::now();
        let encode =
            |codes: &[Bytes]| Response::ByteCodes(codes.into()).encode(1, Encoding::Packed);
        let sent: Vec<_> = replies.map(encode).collect();
        let sent_at = Instant::now();
        sent.iter().try_for_each(|raw| Response::decode(raw).map(drop))?;
        let [encoding, decoding] =
            [sent_at - start, sent_at.elapsed()].map(|time| time.as_nanos() as f64 / total as f64);
        let share = sent.iter().map(|raw| raw.payload.len()).sum::<usize>() as f64 / total as f64;
        println!(
            "replies of {reply_bytes} bytes: {share:.3} of the code's size; \
             {encoding:.1} ns a byte to encode, {decoding:.1} to decode"
        );
    }
    Ok(())
}
