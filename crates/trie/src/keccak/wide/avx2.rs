//! Keccak-256 on the four lanes of AVX2. The `keccak` crate has the same permutation, but keeps each
//! state apart, and moving them into the lanes and out again adds a fifth to its time.
//! It is for when there are too few messages for `sliced`.

use std::arch::x86_64::*;
use std::mem::transmute;

use alloy_primitives::B256;

use super::{ROUND_CONSTANTS, round, with_rows};
use crate::keccak::{LANES, RATE, block};

/// Each word of the state, for all lanes.
type State = [__m256i; 25];

#[target_feature(enable = "avx2")]
pub(super) fn padded(messages: &[&[u8]], blocks: usize, hashes: &mut [B256; LANES]) {
    for ([a, b, c, d], hashes) in messages.as_chunks::<4>().0.iter().zip(hashes.as_chunks_mut().0) {
        let mut state = [_mm256_setzero_si256(); 25];
        for index in 0..blocks {
            absorb(
                &mut state,
                [block(a, index), block(b, index), block(c, index), block(d, index)],
            );
            permute(&mut state, index + 1 == blocks);
        }
        let [a, b, c, d, ..] = state;
        // SAFETY: both types are 128 bytes, and every bit pattern is valid in each.
        *hashes = unsafe { transmute::<[__m256i; 4], [B256; 4]>(transpose([a, b, c, d])) };
    }
}

/// Mixes a block of each lane into the state.
#[inline]
#[target_feature(enable = "avx2")]
fn absorb(state: &mut State, blocks: [&[u8; RATE]; 4]) {
    for (index, words) in state[..16].chunks_mut(4).enumerate() {
        // SAFETY: both types are 32 bytes, and every bit pattern is valid in each.
        let row = |lane: usize| unsafe {
            transmute::<[u8; 32], __m256i>(blocks[lane].as_chunks().0[index])
        };
        for (word, block) in words.iter_mut().zip(transpose([row(0), row(1), row(2), row(3)])) {
            *word = _mm256_xor_si256(*word, block);
        }
    }
    let [a, b, c, d] = blocks.map(|block| i64::from_le_bytes(block.as_chunks().0[16]));
    state[16] = _mm256_xor_si256(state[16], _mm256_setr_epi64x(a, b, c, d));
}

/// Turns four words of each lane into each word of the four lanes, and back.
#[inline]
#[target_feature(enable = "avx2")]
pub(super) fn transpose([a, b, c, d]: [__m256i; 4]) -> [__m256i; 4] {
    let even = [_mm256_unpacklo_epi64(a, b), _mm256_unpacklo_epi64(c, d)];
    let odd = [_mm256_unpackhi_epi64(a, b), _mm256_unpackhi_epi64(c, d)];
    let low = |[ab, cd]: [__m256i; 2]| _mm256_permute2x128_si256::<0x20>(ab, cd);
    let high = |[ab, cd]: [__m256i; 2]| _mm256_permute2x128_si256::<0x31>(ab, cd);
    [low(even), low(odd), high(even), high(odd)]
}

/// Keccak-f[1600]. If it `is_last` for its messages, it computes only the four words of the hash.
#[inline]
#[target_feature(enable = "avx2")]
fn permute(state: &mut State, is_last: bool) {
    macro_rules! xor3 {
        ($a:expr, $b:expr, $c:expr) => {
            _mm256_xor_si256(_mm256_xor_si256($a, $b), $c)
        };
    }
    macro_rules! chi {
        ($a:expr, $b:expr, $c:expr) => {
            _mm256_xor_si256($a, _mm256_andnot_si256($b, $c))
        };
    }
    macro_rules! rotate {
        ($word:expr, $bits:literal) => {
            _mm256_or_si256(
                _mm256_slli_epi64::<$bits>($word),
                _mm256_srli_epi64::<{ 64 - $bits }>($word),
            )
        };
    }
    let [constants @ .., last_constant] = &ROUND_CONSTANTS;
    for constant in constants {
        *state = round!(state, xor3, rotate, chi);
        state[0] = _mm256_xor_si256(state[0], _mm256_set1_epi64x(*constant));
    }
    if is_last {
        let last: State = round!(state, xor3, rotate, chi);
        state[..4].copy_from_slice(&last[..4]);
    } else {
        *state = round!(state, xor3, rotate, chi);
    }
    state[0] = _mm256_xor_si256(state[0], _mm256_set1_epi64x(*last_constant));
}
