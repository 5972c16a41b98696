//! Strings of bits, filled from the lowest bit of the first byte up.
//!
//! Both directions work on eight bytes at a time and have no branch that depends on the data, since
//! they run a few times for every leaf of a join.

use crate::Malformed;

/// The most bits that are written or read at once: a word, less the byte that may be partly used.
const MAX_WIDTH: u32 = 56;

#[derive(Debug, Default)]
pub(super) struct BitWriter {
    /// All the room that it has, and how many whole bytes of that are written.
    bytes: Vec<u8>,
    len: usize,
    /// The bits of the last, unfinished byte, and how many they are.
    pending: u64,
    pending_width: u32,
}

impl BitWriter {
    pub(super) fn with_capacity(bytes: usize) -> Self {
        Self { bytes: vec![0; bytes], ..Self::default() }
    }

    /// Appends the `width` bits of `value`, which has no others.
    #[inline(always)]
    pub(super) fn put(&mut self, value: u64, width: u32) {
        debug_assert!(width <= MAX_WIDTH && value <= mask(width));
        let word = self.pending | value << self.pending_width;
        let width = self.pending_width + width;
        if self.len + 8 > self.bytes.len() {
            self.grow();
        }
        self.bytes[self.len..self.len + 8].copy_from_slice(&word.to_le_bytes());
        self.len += width as usize / 8;
        self.pending = word >> (width & !7);
        self.pending_width = width % 8;
    }

    #[inline(always)]
    pub(super) fn put_flag(&mut self, flag: bool) {
        self.put(flag.into(), 1);
    }

    /// Appends `count` zeros and a one.
    #[cold]
    fn put_unary(&mut self, mut count: u64) {
        while count >= MAX_WIDTH.into() {
            self.put(0, MAX_WIDTH);
            count -= u64::from(MAX_WIDTH);
        }
        self.put(1 << count, count as u32 + 1);
    }

    /// Appends `high` in unary, and then the `width` bits of `field`, which has no others.
    #[inline(always)]
    pub(super) fn put_unary_and(&mut self, high: u64, field: u64, width: u32) {
        if high + u64::from(width) < MAX_WIDTH.into() {
            self.put((field << 1 | 1) << high, high as u32 + 1 + width);
        } else {
            self.put_unary(high);
            self.put(field, width);
        }
    }

    /// Does that for each `high` and `field` of `codes`. Nearly all leaves take this loop, which is kept
    /// small enough for the registers.
    #[inline(never)]
    pub(super) fn put_all(&mut self, mut codes: impl Iterator<Item = (u64, u64)>, width: u32) {
        while let Some((high, field)) = self.put_while_short(&mut codes, width) {
            self.put_unary_and(high, field, width);
        }
    }

    /// Returns the first code that is too long for one word, or for the room that is left.
    #[inline(always)]
    fn put_while_short(
        &mut self,
        codes: &mut impl Iterator<Item = (u64, u64)>,
        width: u32,
    ) -> Option<(u64, u64)> {
        let all_bytes = self.bytes.len();
        let mut room = &mut self.bytes[self.len..];
        let mut pending = self.pending;
        let mut pending_width = u64::from(self.pending_width);
        let mut left_over = None;
        for (high, field) in codes {
            let end = pending_width + high + u64::from(width + 1);
            if end >= u64::BITS.into() || room.len() < 8 {
                left_over = Some((high, field));
                break;
            }
            let word = pending | (2 * field + 1) << (pending_width + high);
            room[..8].copy_from_slice(&word.to_le_bytes());
            room = &mut room[end as usize / 8..];
            pending = word >> (end & !7);
            pending_width = end % 8;
        }
        self.len = all_bytes - room.len();
        self.pending = pending;
        self.pending_width = pending_width as u32;
        left_over
    }

    /// Appends the Elias gamma code of `number + 1`, in which small numbers take few bits.
    #[inline(always)]
    pub(super) fn put_number(&mut self, number: u32) {
        let code = u64::from(number) + 1;
        self.put_unary_and(code.ilog2().into(), code & mask(code.ilog2()), code.ilog2());
    }

    pub(super) fn finish(mut self) -> Vec<u8> {
        self.put(0, 7);
        self.bytes.truncate(self.len);
        self.bytes
    }

    #[cold]
    fn grow(&mut self) {
        self.bytes.resize(2 * self.bytes.len() + 8, 0);
    }
}

/// Past the end of its string it reads zeros, and [`BitReader::finish`] then fails.
#[derive(Clone, Copy, Debug)]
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
    #[inline(always)]
    fn peek(&self) -> u64 {
        #[cold]
        fn last_word(bytes: &[u8], at: usize) -> u64 {
            bytes.iter().skip(at).rfold(0, |word, byte| word << 8 | u64::from(*byte))
        }
        let at = self.position / 8;
        let word = match self.bytes.get(at..at + 8).and_then(<[u8]>::first_chunk) {
            Some(word) => u64::from_le_bytes(*word),
            None => last_word(self.bytes, at),
        };
        word >> (self.position % 8) & mask(MAX_WIDTH)
    }

    #[inline(always)]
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

    /// Counts the zeros before the next one, and takes the `width` bits after that.
    #[inline(always)]
    pub(super) fn unary_and(&mut self, width: u32) -> Result<(u64, u64), Malformed> {
        let word = self.peek();
        let zeros = word.trailing_zeros();
        if zeros + width < MAX_WIDTH {
            self.position += (zeros + 1 + width) as usize;
            return Ok((zeros.into(), word >> (zeros + 1) & mask(width)));
        }
        Ok((self.unary()?, self.take(width)))
    }

    #[inline(always)]
    fn unary(&mut self) -> Result<u64, Malformed> {
        let start = self.position;
        while self.peek() == 0 {
            self.position += MAX_WIDTH as usize;
            if self.position / 8 >= self.bytes.len() {
                return Err(Malformed);
            }
        }
        self.position += self.peek().trailing_zeros() as usize + 1;
        Ok((self.position - start - 1) as u64)
    }

    /// Reads what [`BitWriter::put_number`] wrote, and refuses more than `most`.
    #[inline(always)]
    pub(super) fn number(&mut self, most: u32) -> Result<u32, Malformed> {
        let width = self.peek().trailing_zeros();
        if width > u32::BITS {
            return Err(Malformed);
        }
        self.position += width as usize + 1;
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
pub(super) fn mask(width: u32) -> u64 {
    (1 << width) - 1
}
