//! Keccak-256 with the vector instructions of x86, where that beats the `keccak` crate.
//!
//! This is the only unsafe code that touches data. It needs `unsafe` to call functions compiled for
//! instructions that were detected at run time, and to move bytes into vectors without copying them
//! first. The parent module tests it against the portable way, on every length.
#![allow(unsafe_code)]

mod avx2;
mod avx512;
mod sliced;

use alloy_primitives::B256;

use super::{LANES, Padded};

/// The constant of each round, from the shift register that FIPS 202 defines them by.
const ROUND_CONSTANTS: [i64; 24] = {
    let (mut constants, mut register, mut step) = ([0; 24], 1u8, 0);
    while step < 24 * 7 {
        constants[step / 7] |= ((register & 1) as i64) << ((1 << (step % 7)) - 1);
        register = (register << 1) ^ ((register >> 7) * 0x71);
        step += 1;
    }
    constants
};

/// Hashes the messages if this processor can, and otherwise hands them back.
pub(super) fn try_each<'a, I: Iterator<Item = &'a [u8]>>(
    messages: I,
    hashes: &mut [B256],
) -> Result<(), I> {
    if !has_avx512() {
        return Err(messages);
    }
    // SAFETY: the processor has both sets of instructions that `each` is compiled for.
    unsafe { avx512::each(messages, hashes) };
    Ok(())
}

/// Hashes the messages with AVX-512, and returns true, if this processor has it.
#[inline]
pub(super) fn try_padded_avx512(
    messages: &Padded<'_>,
    count: usize,
    blocks: usize,
    hashes: &mut [B256; LANES],
) -> bool {
    if !has_avx512() {
        return false;
    }
    let groups = messages.as_chunks().0.iter().zip(hashes.as_chunks_mut().0);
    for (messages, hashes) in groups.take(count.div_ceil(avx512::LANES)) {
        // SAFETY: the processor has the instructions that `padded` is compiled for.
        unsafe { avx512::padded(messages, blocks, hashes) };
    }
    true
}

/// The same with AVX2.
#[inline]
pub(super) fn try_padded_avx2(
    messages: &Padded<'_>,
    count: usize,
    blocks: usize,
    hashes: &mut [B256; LANES],
) -> bool {
    if !is_x86_feature_detected!("avx2") {
        return false;
    }
    let lanes = count.next_multiple_of(4);
    // SAFETY: the processor has the instructions that both are compiled for.
    unsafe {
        if lanes == LANES {
            sliced::padded(messages, blocks, hashes);
        } else {
            avx2::padded(&messages[..lanes], blocks, hashes);
        }
    }
    true
}

#[inline]
fn has_avx512() -> bool {
    is_x86_feature_detected!("avx512f") && is_x86_feature_detected!("avx512bw")
}

/// Calls a macro with these arguments, and then the words that pi puts in each row, and by how much rho rotates each.
macro_rules! with_rows {
    ($callback:ident, $($arguments:tt)*) => {
        $callback! {
            $($arguments)*,
            [0 by 0, 6 by 44, 12 by 43, 18 by 21, 24 by 14],
            [3 by 28, 9 by 20, 10 by 3, 16 by 45, 22 by 61],
            [1 by 1, 7 by 6, 13 by 25, 19 by 8, 20 by 18],
            [4 by 27, 5 by 36, 11 by 10, 17 by 15, 23 by 56],
            [2 by 62, 8 by 55, 14 by 39, 15 by 41, 21 by 2]
        }
    };
}
use with_rows;

/// The state after a round of Keccak-f[1600], as FIPS 202 gives it, but without the round's constant.
/// Words are indexed by `x + 5 * y`. It is spelled out, without a loop or a closure, because
/// the compiler does not always unroll or inline those, and it then takes up to three times as long.
macro_rules! round {
    ($a:ident, $xor3:ident, $rotate:ident, $chi:ident) => {{
        let parity = round!(@parity $a, $xor3, 0 1 2 3 4);
        let turned = round!(@turned parity, $rotate, 0 1 2 3 4);
        let rows = with_rows!(round, @rows $a, parity, turned, $xor3, $rotate, $chi);
        *rows.as_flattened().as_array().expect("five rows of five")
    }};
    (@parity $a:ident, $xor3:ident, $($x:literal)*) => {
        [$($xor3!($xor3!($a[$x], $a[$x + 5], $a[$x + 10]), $a[$x + 15], $a[$x + 20])),*]
    };
    (@turned $parity:ident, $rotate:ident, $($x:literal)*) => {
        [$($rotate!($parity[$x], 1)),*]
    };
    (@rows $a:ident, $parity:ident, $turned:ident, $xor3:ident, $rotate:ident, $chi:ident,
        $([$($from:literal by $bits:literal),*]),*) => {
        [$({
            let [a, b, c, d, e] = [$({
                let theta = $xor3!($parity[($from + 4) % 5], $turned[($from + 1) % 5], $a[$from]);
                $rotate!(theta, $bits)
            }),*];
            [$chi!(a, b, c), $chi!(b, c, d), $chi!(c, d, e), $chi!(d, e, a), $chi!(e, a, b)]
        }),*]
    };
}
use round;
