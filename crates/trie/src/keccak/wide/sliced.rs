//! Keccak-256 of sixteen messages with AVX2, with their bits laid out so that a rotation is one instruction.
//!
//! AVX2 cannot rotate, so with a word in each lane, 83 of a round's 184 operations only stand in for that.
//! Here a word of the state is cut into four *slices*: slice `s` has its bits `s`, `s + 4`, and so on.
//! Half a vector holds one slice of eight messages, with a byte for each of those sixteen bits, and in it a bit
//! for each message. To rotate the word is then to take another slice and turn its bytes, and a round takes 124 operations.

use std::arch::asm;
use std::arch::x86_64::*;
use std::cell::RefCell;
use std::mem::transmute;

use alloy_primitives::B256;

use super::avx2::transpose;
use super::{ROUND_CONSTANTS, with_rows};
use crate::keccak::{LANES, Padded, RATE, block};

const SLICES: usize = 4;

/// After its 25 words, a slice has what theta adds to each of the five columns.
const THETA: usize = 25;

type State = [[__m256i; THETA + 5]; SLICES];

/// One word of all messages.
type Word = [__m256i; SLICES];

// SAFETY: both types are 32 bytes, and every bit pattern is valid in each.
const ZERO: __m256i = unsafe { transmute([0u8; 32]) };

static CONSTANTS: [Word; 24] = {
    let (mut bytes, mut step) = ([[[0u8; 32]; SLICES]; 24], 0);
    while step < 24 * 128 {
        let round = step / 128;
        let bit = step % 128;
        if ROUND_CONSTANTS[round] >> (bit % 64) & 1 == 1 {
            bytes[round][bit % SLICES][bit / SLICES] = u8::MAX;
        }
        step += 1;
    }
    // SAFETY: both types have the same size, and every bit pattern is valid in each.
    unsafe { transmute(bytes) }
};

thread_local! {
    /// Each round reads one of these and writes the other. On the stack they would have to be cleared for each call.
    static STATES: RefCell<[State; 2]> = const { RefCell::new([[[ZERO; _]; _]; _]) };
}

/// See [`super::round`] for why these are macros.
macro_rules! xor {
    ($a:expr) => { $a };
    ($a:expr, $($rest:expr),+) => { _mm256_xor_si256($a, xor!($($rest),+)) };
}

/// One slice of a word that has been rotated by `bits`, from the slice that had those bits before.
macro_rules! rotate {
    ($source:expr, $bits:literal, $slice:literal) => {{
        let source = $source;
        _mm256_alignr_epi8::<{ (16 - ($bits + 3 - $slice) / 4) % 16 }>(source, source)
    }};
}

/// One slice of a row, after theta, rho, pi and chi.
macro_rules! row {
    ($state:ident, $slice:literal, [$($from:literal by $bits:literal),*]) => {{
        let [a, b, c, d, e] = [$({
            let source = &$state[($slice + 64 - $bits) % SLICES];
            // SAFETY: it is a reference. A plain read would be joined with the other four of its column, and spilled.
            let theta = unsafe { std::ptr::read_volatile(&source[THETA + $from % 5]) };
            rotate!(xor!(theta, source[$from]), $bits, $slice)
        }),*];
        [chi(a, b, c), chi(b, c, d), chi(c, d, e), chi(d, e, a), chi(e, a, b)]
    }};
}

#[target_feature(enable = "avx2")]
pub(super) fn padded(messages: &Padded<'_>, blocks: usize, hashes: &mut [B256; LANES]) {
    STATES.with_borrow_mut(|[state, spare]| {
        for index in 0..blocks {
            absorb(state, spare, messages, index);
            for [first, second] in CONSTANTS[..22].as_chunks().0 {
                round(state, spare, first);
                round(spare, state, second);
            }
            round(state, spare, &CONSTANTS[22]);
            if index + 1 < blocks {
                round(spare, state, &CONSTANTS[23]);
            }
        }
        finish(spare, hashes);
    });
}

#[inline]
#[target_feature(enable = "avx2")]
fn chi(a: __m256i, b: __m256i, c: __m256i) -> __m256i {
    xor!(a, _mm256_andnot_si256(b, c))
}

/// A round of Keccak-f[1600]. It adds up the columns for the next as it goes.
#[inline(never)]
#[target_feature(enable = "avx2")]
fn round(from: &State, to: &mut State, constant: &Word) {
    let mut before = [ZERO; 5];
    macro_rules! slice {
        ($slice:literal, $($row:tt),*) => {
            let mut parity = [ZERO; 5];
            let mut at = 0;
            $(for (mut word, parity) in row!(from, $slice, $row).into_iter().zip(&mut parity) {
                if at == 0 {
                    word = xor!(word, constant[$slice]);
                }
                to[$slice][at] = word;
                at += 1;
                *parity = xor!(*parity, word);
                // SAFETY: it has no instruction. It keeps the compiler from putting the sum off, which spills every word.
                unsafe { asm!("/* {} */", inout(ymm_reg) *parity, options(nostack, preserves_flags)) };
            })*
            put_theta(&mut to[$slice], &parity, &before);
            before = parity;
        };
    }
    with_rows!(slice, 0);
    with_rows!(slice, 1);
    with_rows!(slice, 2);
    with_rows!(slice, 3);
    wrap_theta(to, &before);
}

/// Notes what theta adds to a slice, from the `parity` of its columns and that of the slice `before`.
#[inline]
#[target_feature(enable = "avx2")]
fn put_theta(slice: &mut [__m256i], parity: &[__m256i; 5], before: &[__m256i; 5]) {
    for x in 0..5 {
        slice[THETA + x] = xor!(parity[(x + 4) % 5], before[(x + 1) % 5]);
    }
}

/// Completes that for the first slice, from the parity of the `last`.
#[inline]
#[target_feature(enable = "avx2")]
fn wrap_theta(state: &mut State, last: &[__m256i; 5]) {
    for x in 0..5 {
        state[0][THETA + x] = xor!(state[0][THETA + x], rotate!(last[(x + 1) % 5], 1, 0));
    }
}

/// Mixes the block at `index` of each message into the state, which the first replaces.
#[inline(never)]
#[target_feature(enable = "avx2")]
fn absorb(state: &mut State, spare: &mut State, messages: &Padded<'_>, index: usize) {
    for (words, [a, b, c, d]) in spare.iter_mut().zip(messages.as_chunks().0) {
        let [a, b, c, d] = [block(a, index), block(b, index), block(c, index), block(d, index)];
        for at in [0, 2, 4, 6, 8, 10, 12, 14, 15] {
            let [low, high] = swap::<4>(two_words(a, c, at), two_words(b, d, at));
            words[at] = _mm256_unpacklo_epi8(low, high);
            words[at + 1] = _mm256_unpackhi_epi8(low, high);
        }
    }
    for at in 0..RATE / 8 {
        let word = swap_all([spare[0][at], spare[1][at], spare[2][at], spare[3][at]]);
        for (slice, bits) in state.iter_mut().zip(word) {
            slice[at] = if index == 0 { bits } else { xor!(slice[at], bits) };
        }
    }
    let mut before = [ZERO; 5];
    for slice in state.iter_mut() {
        if index == 0 {
            slice[RATE / 8..THETA].fill(ZERO);
        }
        let mut parity = [ZERO; 5];
        for x in 0..5 {
            parity[x] = xor!(slice[x], slice[x + 5], slice[x + 10], slice[x + 15], slice[x + 20]);
        }
        put_theta(slice, &parity, &before);
        before = parity;
    }
    wrap_theta(state, &before);
}

/// The last round, of which only the four words of the hash are needed.
#[inline(never)]
#[target_feature(enable = "avx2")]
fn finish(state: &State, hashes: &mut [B256; LANES]) {
    macro_rules! first_row {
        ($($slice:literal)*, $row:tt $(, $others:tt)*) => { [$(row!(state, $slice, $row)),*] };
    }
    let mut rows = with_rows!(first_row, 0 1 2 3);
    for (row, constant) in rows.iter_mut().zip(CONSTANTS[23]) {
        row[0] = xor!(row[0], constant);
    }
    let evens_first = _mm_setr_epi8(0, 2, 4, 6, 8, 10, 12, 14, 1, 3, 5, 7, 9, 11, 13, 15);
    for at in 0..4 {
        let word = swap_all([rows[0][at], rows[1][at], rows[2][at], rows[3][at]]);
        for (row, bits) in rows.iter_mut().zip(word) {
            row[at] = _mm256_shuffle_epi8(bits, _mm256_broadcastsi128_si256(evens_first));
        }
    }
    for ([a, b, c, d, _], hashes) in rows.into_iter().zip(hashes.as_chunks_mut().0) {
        let [a, b, c, d] = transpose([a, b, c, d]);
        let four = [swap::<4>(a, b), swap::<4>(c, d)];
        // SAFETY: both types are 128 bytes, and every bit pattern is valid in each.
        *hashes = unsafe { transmute::<[[__m256i; 2]; 2], [B256; 4]>(four) };
    }
}

/// The words `at` and after it, of one block in each half.
#[inline]
#[target_feature(enable = "avx2")]
fn two_words(low: &[u8; RATE], high: &[u8; RATE], at: usize) -> __m256i {
    let low = &low[8 * at..][..16];
    let high = &high[8 * at..][..16];
    // SAFETY: each has the sixteen bytes that are read, which need no alignment.
    unsafe { _mm256_loadu2_m128i(high.as_ptr().cast(), low.as_ptr().cast()) }
}

/// Turns a word of four groups of messages into its four slices, and back.
#[inline]
#[target_feature(enable = "avx2")]
fn swap_all([a, b, c, d]: Word) -> Word {
    let [[a, b], [c, d]] = [swap::<1>(a, b), swap::<1>(c, d)];
    let [[a, c], [b, d]] = [swap::<2>(a, c), swap::<2>(b, d)];
    [a, b, c, d]
}

/// In every field of twice `BITS`, exchanges the high half of `a` with the low half of `b`.
#[inline]
#[target_feature(enable = "avx2")]
fn swap<const BITS: i32>(a: __m256i, b: __m256i) -> [__m256i; 2] {
    let low_halves = _mm256_set1_epi8((u8::MAX / ((1 << BITS) + 1)) as i8);
    let differing = _mm256_and_si256(xor!(_mm256_srli_epi64::<BITS>(a), b), low_halves);
    [xor!(a, _mm256_slli_epi64::<BITS>(differing)), xor!(b, differing)]
}
