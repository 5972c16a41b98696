//! Keccak-256 on the eight lanes of AVX-512, twice as many as the `keccak` crate uses.

use std::arch::x86_64::*;

use alloy_primitives::B256;

use super::{ROUND_CONSTANTS, round, with_rows};
use crate::keccak::{RATE, block};

pub(super) const LANES: usize = 8;

/// Each word of the state, for all lanes.
type State = [__m512i; 25];

#[target_feature(enable = "avx512f")]
pub(super) fn padded(messages: &[&[u8]; LANES], blocks: usize, hashes: &mut [B256; LANES]) {
    let mut state = [_mm512_setzero_si512(); 25];
    for index in 0..blocks {
        let mut halves = [[_mm512_setzero_si512(); LANES]; 2];
        let mut last = [0; LANES];
        for (lane, message) in messages.iter().enumerate() {
            let block = block(message, index);
            for (half, bytes) in halves.iter_mut().zip(block.as_chunks::<64>().0) {
                // SAFETY: both types are 64 bytes, and every bit pattern is valid in each.
                half[lane] = unsafe { std::mem::transmute::<[u8; 64], __m512i>(*bytes) };
            }
            last[lane] = i64::from_le_bytes(block.as_chunks().0[16]);
        }
        mix_in(&mut state, halves, last);
        permute::<true>(&mut state, index + 1 == blocks);
    }
    *hashes = squeeze(&state);
}

/// The hash in each lane.
#[inline]
#[target_feature(enable = "avx512f")]
fn squeeze(state: &State) -> [B256; LANES] {
    let [a, b, c, d, ..] = *state;
    // SAFETY: both types are 512 bytes, and every bit pattern is valid in each.
    let rows: [[[u8; 32]; 2]; LANES] =
        unsafe { std::mem::transmute(transpose([a, b, c, d, a, b, c, d])) };
    rows.map(|[hash, _]| B256::new(hash))
}

#[target_feature(enable = "avx512f,avx512bw")]
pub(super) fn each<'a>(messages: impl Iterator<Item = &'a [u8]>, hashes: &mut [B256]) {
    let mut messages = messages.enumerate().fuse();
    let mut state = [_mm512_setzero_si512(); 25];
    // An idle lane must point at real memory: a masked load from an unmapped address is very slow.
    static IDLE: [u8; RATE] = [1; RATE];
    let mut lanes: [(usize, &[u8]); LANES] = [(0, &IDLE[..0]); LANES];
    // A bit for each lane whose message has blocks left.
    let mut unfinished = 0u8;
    loop {
        let mut busy = unfinished;
        for (at, lane) in lanes.iter_mut().enumerate().filter(|(at, _)| unfinished >> at & 1 == 0) {
            let Some(message) = messages.next() else { break };
            *lane = message;
            busy |= 1 << at;
        }
        if busy == 0 {
            return;
        }
        for word in &mut state {
            *word = _mm512_maskz_mov_epi64(unfinished, *word);
        }
        absorb(&mut state, &lanes);
        permute::<false>(&mut state, false);
        let finished = squeeze(&state);
        unfinished = 0;
        for (at, (index, rest)) in
            lanes.iter_mut().enumerate().filter(|(at, _)| busy >> at & 1 == 1)
        {
            match rest.get(RATE..) {
                Some(more) => (*rest, unfinished) = (more, unfinished | 1 << at),
                None => hashes[*index] = finished[at],
            }
        }
    }
}

/// Mixes the next block of each lane into the state, padded if it is the last.
#[inline]
#[target_feature(enable = "avx512f,avx512bw")]
fn absorb(state: &mut State, lanes: &[(usize, &[u8]); LANES]) {
    let mut halves = [[_mm512_setzero_si512(); LANES]; 2];
    for (half, rows) in halves.iter_mut().enumerate() {
        for (row, (_, rest)) in rows.iter_mut().zip(lanes) {
            *row = load_padded(rest, half * 64);
        }
    }
    mix_in(state, halves, last_words(lanes));
}

/// Mixes a block of each lane into the state: its first and second 64 bytes, and its last word.
#[inline]
#[target_feature(enable = "avx512f")]
fn mix_in(state: &mut State, halves: [[__m512i; LANES]; 2], last: [i64; LANES]) {
    for (words, rows) in state.chunks_mut(8).zip(halves) {
        for (word, block) in words.iter_mut().zip(transpose(rows)) {
            *word = _mm512_xor_si512(*word, block);
        }
    }
    let [a, b, c, d, e, f, g, h] = last;
    state[16] = _mm512_xor_si512(state[16], _mm512_setr_epi64(a, b, c, d, e, f, g, h));
}

/// The 17th word of each lane's block, in which the padding ends.
#[inline]
fn last_words(lanes: &[(usize, &[u8]); LANES]) -> [i64; LANES] {
    lanes.map(|(_, rest)| match rest.get(128..).map(|tail| (tail, tail.first_chunk())) {
        None => 1 << 63,
        Some((_, Some(word))) => i64::from_le_bytes(*word),
        Some((tail, None)) => {
            tail.iter().rfold(1, |word, byte| word << 8 | i64::from(*byte)) | 1 << 63
        }
    })
}

/// The 64 bytes from `offset` on of `message` followed by a one and then zeros.
#[inline]
#[target_feature(enable = "avx512f,avx512bw")]
fn load_padded(message: &[u8], offset: usize) -> __m512i {
    let (part, end) = match message.get(offset..) {
        Some(part) => (part, 1u64.unbounded_shl(part.len().min(64) as u32)),
        None => return _mm512_setzero_si512(),
    };
    let padding = _mm512_maskz_set1_epi8(end, 1);
    // SAFETY: a masked load touches only the bytes in its mask, here the first 64 of `part` at
    // most.
    unsafe { _mm512_mask_loadu_epi8(padding, end.wrapping_sub(1), part.as_ptr().cast()) }
}

/// Turns eight words of each lane into each word of the eight lanes.
#[inline]
#[target_feature(enable = "avx512f")]
fn transpose([a, b, c, d, e, f, g, h]: [__m512i; 8]) -> [__m512i; 8] {
    let words = |a, b| (_mm512_unpacklo_epi64(a, b), _mm512_unpackhi_epi64(a, b));
    let pairs = |a, b| {
        (_mm512_shuffle_i64x2::<0b10_00_10_00>(a, b), _mm512_shuffle_i64x2::<0b11_01_11_01>(a, b))
    };
    let [(a, b), (c, d), (e, f), (g, h)] = [words(a, b), words(c, d), words(e, f), words(g, h)];
    let [(a, c), (b, d), (e, g), (f, h)] = [pairs(a, c), pairs(b, d), pairs(e, g), pairs(f, h)];
    let [(a, e), (b, f), (c, g), (d, h)] = [pairs(a, e), pairs(b, f), pairs(c, g), pairs(d, h)];
    [a, b, c, d, e, f, g, h]
}

/// Keccak-f[1600]. If it `is_last` for its messages, it computes only the four words of the hash.
/// That needs lanes that are `IN_STEP`. Each caller thereby also has a copy of its own, which is inlined.
#[inline]
#[target_feature(enable = "avx512f")]
fn permute<const IN_STEP: bool>(state: &mut State, is_last: bool) {
    macro_rules! xor3 {
        ($a:expr, $b:expr, $c:expr) => {
            _mm512_ternarylogic_epi64::<0x96>($a, $b, $c)
        };
    }
    macro_rules! chi {
        ($a:expr, $b:expr, $c:expr) => {
            _mm512_ternarylogic_epi64::<0xd2>($a, $b, $c)
        };
    }
    macro_rules! rotate {
        ($word:expr, $bits:literal) => {
            _mm512_rol_epi64::<$bits>($word)
        };
    }
    let [constants @ .., last_constant] = &ROUND_CONSTANTS;
    for constant in constants {
        *state = round!(state, xor3, rotate, chi);
        state[0] = _mm512_xor_si512(state[0], _mm512_set1_epi64(*constant));
    }
    if IN_STEP && is_last {
        let last: State = round!(state, xor3, rotate, chi);
        state[..4].copy_from_slice(&last[..4]);
    } else {
        *state = round!(state, xor3, rotate, chi);
    }
    state[0] = _mm512_xor_si512(state[0], _mm512_set1_epi64(*last_constant));
}
