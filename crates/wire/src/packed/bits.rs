//! Strings of bits, filled from the lowest bit of the first byte up.
//!
//! Both directions work on eight bytes at a time and have no branch that depends on the data, since
//! they run a few times for every leaf of a join.

use crate::Malformed;

/// The most bits that are written or read at once: a word, less the byte that may be partly used.
const MAX_WIDTH: u32 = 56;

#[derive(Debug, Default)]
pub(super) struct BitWriter {
    bytes: Vec<u8>,
    /// The bits of the last, unfinished byte, and how many they are.
    pending: u64,
    pending_width: u32,
}

impl BitWriter {
    pub(super) fn with_capacity(bytes: usize) -> Self {
        Self { bytes: Vec::with_capacity(bytes), ..Self::default() }
    }

    /// Appends the low `width` bits of `value`.
    #[inline]
    pub(super) fn put(&mut self, value: u64, width: u32) {
        debug_assert!(width <= MAX_WIDTH);
        let word = self.pending | (value & mask(width)) << self.pending_width;
        let width = self.pending_width + width;
        let end = self.bytes.len() + width as usize / 8;
        self.bytes.extend_from_slice(&word.to_le_bytes());
        self.bytes.truncate(end);
        (self.pending, self.pending_width) = (word >> (width & !7), width % 8);
    }

    #[inline]
    pub(super) fn put_flag(&mut self, flag: bool) {
        self.put(flag.into(), 1);
    }

    /// Appends `count` zeros and a one.
    #[inline]
    pub(super) fn put_unary(&mut self, mut count: u64) {
        while count >= MAX_WIDTH.into() {
            self.put(0, MAX_WIDTH);
            count -= u64::from(MAX_WIDTH);
        }
        self.put(1 << count, count as u32 + 1);
    }

    /// Appends `value` in a Rice code: all but its low `width` bits in unary, and then those.
    #[inline(always)]
    pub(super) fn put_rice(&mut self, value: u64, width: u32) {
        let high = value >> width;
        if high + u64::from(width) < MAX_WIDTH.into() {
            self.put((value << 1 | 1) << high, high as u32 + 1 + width);
        } else {
            self.put_unary(high);
            self.put(value, width);
        }
    }

    /// Appends the Elias gamma code of `number + 1`, in which small numbers take few bits.
    #[inline]
    pub(super) fn put_number(&mut self, number: u32) {
        let code = u64::from(number) + 1;
        self.put_unary(code.ilog2().into());
        self.put(code, code.ilog2());
    }

    pub(super) fn finish(mut self) -> Vec<u8> {
        self.put(0, 7);
        self.bytes
    }
}

/// Past the end of its string it reads zeros, and [`BitReader::finish`] then fails.
#[derive(Debug)]
pub(super) struct BitReader<'a> {
    bytes: &'a [u8],
    /// How many bits have been read.
    position: usize,
}

impl<'a> BitReader<'a> {
    pub(super) fn new(bytes: &'a [u8]) -> Self {
        Self { bytes, position: 0 }
    }

    /// The next [`MAX_WIDTH`] bits.
    #[inline]
    fn peek(&self) -> u64 {
        let rest = self.bytes.get(self.position / 8..).unwrap_or_default();
        let word = match rest.first_chunk() {
            Some(word) => u64::from_le_bytes(*word),
            None => rest.iter().rfold(0, |word, byte| word << 8 | u64::from(*byte)),
        };
        word >> (self.position % 8) & mask(MAX_WIDTH)
    }

    #[inline]
    pub(super) fn take(&mut self, width: u32) -> u64 {
        debug_assert!(width <= MAX_WIDTH);
        let value = self.peek() & mask(width);
        self.position += width as usize;
        value
    }

    #[inline]
    pub(super) fn flag(&mut self) -> bool {
        self.take(1) == 1
    }

    /// Counts the zeros before the next one, and refuses more than `most`.
    #[inline]
    pub(super) fn unary(&mut self, most: u64) -> Result<u64, Malformed> {
        let start = self.position;
        while self.peek() == 0 {
            self.position += MAX_WIDTH as usize;
            if self.position / 8 >= self.bytes.len() {
                return Err(Malformed);
            }
        }
        self.position += self.peek().trailing_zeros() as usize + 1;
        let count = (self.position - start - 1) as u64;
        if count <= most { Ok(count) } else { Err(Malformed) }
    }

    /// Reads what [`BitWriter::put_number`] wrote, and refuses more than `most`.
    #[inline(always)]
    pub(super) fn number(&mut self, most: u32) -> Result<u32, Malformed> {
        let width = self.unary(u32::BITS.into())? as u32;
        let number = (1 << width | self.take(width)) - 1;
        if number <= most.into() { Ok(number as u32) } else { Err(Malformed) }
    }

    /// Checks that all that is left is the zeros that fill the last byte.
    pub(super) fn finish(self) -> Result<(), Malformed> {
        let is_used_up = self.position.div_ceil(8) == self.bytes.len() && self.peek() == 0;
        if is_used_up { Ok(()) } else { Err(Malformed) }
    }
}

#[inline]
fn mask(width: u32) -> u64 {
    (1 << width) - 1
}
