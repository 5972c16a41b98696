//! Keccak-256 of many messages at once, on as many lanes as the processor has.

mod batch;
mod leaves;
#[cfg(target_arch = "x86_64")]
mod wide;

use alloy_primitives::B256;
use keccak::{Backend, BackendClosure, Keccak, ParState1600, State1600};

pub(crate) use self::batch::{Buffer, NodeBatch, NodeId, Place};
pub(crate) use self::leaves::{Leaf, LeafBuffer, TURN_LEAVES};

/// The bytes that one permutation absorbs.
const RATE: usize = 136;

/// The most messages that any processor hashes at once.
const LANES: usize = 16;

/// Messages that have been padded, all to the same number of blocks. Other bytes may follow those.
type Padded<'a> = [&'a [u8]; LANES];

/// The block at `index` of one of them.
#[inline(always)]
fn block(message: &[u8], index: usize) -> &[u8; RATE] {
    message[index * RATE..index * RATE + RATE].as_array().expect("that is one block")
}

/// The hash of each message.
pub fn keccak_all(messages: &[&[u8]]) -> Vec<B256> {
    let mut hashes = vec![B256::ZERO; messages.len()];
    keccak_each(messages.iter().copied(), &mut hashes);
    hashes
}

/// Writes the hash of each message to the same index of `hashes`.
pub(crate) fn keccak_each<'a>(messages: impl Iterator<Item = &'a [u8]>, hashes: &mut [B256]) {
    #[cfg(target_arch = "x86_64")]
    let Err(messages) = wide::try_each(messages, hashes) else { return };
    portably(messages, hashes);
}

/// The hashes of the first `count` messages. Nothing is decided lane by lane, which makes this the faster way.
#[inline]
fn keccak_padded(messages: &Padded<'_>, count: usize, blocks: usize, hashes: &mut [B256; LANES]) {
    #[cfg(target_arch = "x86_64")]
    if wide::try_padded_avx512(messages, count, blocks, hashes)
        || wide::try_padded_avx2(messages, count, blocks, hashes)
    {
        return;
    }
    padded_portably(&messages[..count], blocks, hashes);
}

#[inline(never)]
fn padded_portably(messages: &[&[u8]], blocks: usize, hashes: &mut [B256; LANES]) {
    Keccak::new().with_backend(InStep { messages, blocks, hashes });
}

struct InStep<'a> {
    messages: &'a [&'a [u8]],
    blocks: usize,
    hashes: &'a mut [B256; LANES],
}

impl BackendClosure for InStep<'_> {
    #[inline(always)]
    fn call_once<B: Backend>(self) {
        let width = ParState1600::<B>::default().len();
        for (messages, hashes) in self.messages.chunks(width).zip(self.hashes.chunks_mut(width)) {
            let mut states = ParState1600::<B>::default();
            for index in 0..self.blocks {
                for (state, message) in states.iter_mut().zip(messages) {
                    absorb(state, block(message, index));
                }
                B::get_par_f1600()(&mut states);
            }
            for (hash, state) in hashes.iter_mut().zip(states.iter()) {
                *hash = squeeze(state);
            }
        }
    }
}

fn portably<'a>(messages: impl Iterator<Item = &'a [u8]>, hashes: &mut [B256]) {
    Keccak::new().with_backend(Lanes { messages, hashes });
}

struct Lanes<'h, I> {
    messages: I,
    hashes: &'h mut [B256],
}

impl<'a, I: Iterator<Item = &'a [u8]>> BackendClosure for Lanes<'_, I> {
    /// Each lane takes the next message as soon as it is free, so lengths need not match.
    #[inline(always)]
    fn call_once<B: Backend>(self) {
        let mut states = ParState1600::<B>::default();
        let mut lanes: Vec<Option<(usize, &[u8])>> = vec![None; states.len()];
        let mut messages = self.messages.enumerate().fuse();
        loop {
            let mut busy = 0;
            for (lane, state) in lanes.iter_mut().zip(states.iter_mut()) {
                if lane.is_none() {
                    *lane = messages.next();
                    *state = [0; 25];
                }
                if let Some((_, rest)) = lane {
                    absorb(state, rest);
                    busy += 1;
                }
            }
            match busy {
                0 => return,
                1 if lanes[0].is_some() => B::get_f1600()(&mut states[0]),
                _ => B::get_par_f1600()(&mut states),
            }
            for (lane, state) in lanes.iter_mut().zip(states.iter()) {
                let Some((index, rest)) = *lane else { continue };
                *lane = rest.get(RATE..).map(|rest| (index, rest));
                if lane.is_none() {
                    self.hashes[index] = squeeze(state);
                }
            }
        }
    }
}

/// Mixes the first block of `rest` into the state, padded if it is the last.
#[inline(always)]
fn absorb(state: &mut State1600, rest: &[u8]) {
    let mut padded = [0; RATE];
    let block = rest.first_chunk().unwrap_or_else(|| {
        padded[..rest.len()].copy_from_slice(rest);
        padded[rest.len()] = 0x01;
        padded[RATE - 1] |= 0x80;
        &padded
    });
    for (word, bytes) in state.iter_mut().zip(block.as_chunks::<8>().0) {
        *word ^= u64::from_le_bytes(*bytes);
    }
}

#[inline(always)]
fn squeeze(state: &State1600) -> B256 {
    B256::from_slice([0, 1, 2, 3].map(|word| state[word].to_le_bytes()).as_flattened())
}

#[cfg(test)]
mod tests {
    use super::{LANES, RATE};

    #[test]
    fn any_number_of_padded_messages_hash_as_they_do_alone() {
        let noise = (0..400u32).flat_map(|at| alloy_primitives::keccak256(at.to_le_bytes()).0);
        let noise = Vec::from_iter(noise);
        for (len, count) in (0..600).flat_map(|len| [(len, LANES), (len, 1 + len % LANES)]) {
            let messages: [_; LANES] =
                std::array::from_fn(|lane| &noise[lane * 701 + len..][..len]);
            let padded = messages.map(|message| {
                let mut message = [message, &[0x01]].concat();
                message.resize(message.len().next_multiple_of(RATE), 0);
                *message.last_mut().unwrap() |= 0x80;
                message
            });
            let padded = padded.each_ref().map(|message| &message[..]);
            let alone = &messages.map(alloy_primitives::keccak256)[..count];
            let blocks = len / RATE + 1;
            let mut hashes = [[Default::default(); LANES]; 3];
            super::keccak_padded(&padded, count, blocks, &mut hashes[0]);
            super::padded_portably(&padded[..count], blocks, &mut hashes[1]);
            assert_eq!([&hashes[0][..count], &hashes[1][..count]], [alone; 2]);
            #[cfg(target_arch = "x86_64")]
            if super::wide::try_padded_avx2(&padded, count, blocks, &mut hashes[2]) {
                assert_eq!(&hashes[2][..count], alone);
            }
        }
    }

    #[test]
    fn messages_of_every_length_hash_as_they_do_alone() {
        let bytes: Vec<u8> = (0..600).map(|at| (at * 7) as u8).collect();
        let messages: Vec<&[u8]> = (0..600).map(|at| &bytes[..at * 271 % 600]).collect();
        let alone: Vec<_> = messages.iter().map(alloy_primitives::keccak256).collect();
        assert_eq!(super::keccak_all(&messages), alone);
        let mut hashes = vec![Default::default(); messages.len()];
        super::portably(messages.into_iter(), &mut hashes);
        assert_eq!(hashes, alone);
    }
}
