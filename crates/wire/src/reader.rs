//! Reading the items of an RLP list one by one, without copying and without recursion.

use alloy_rlp::{Decodable, EMPTY_STRING_CODE, Header};

use crate::{MAX_MESSAGE_BYTES, Malformed};

/// The items of a list that have not been read yet.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Reader<'a>(&'a [u8]);

impl<'a> Reader<'a> {
    pub(crate) fn new(items: &'a [u8]) -> Self {
        Self(items)
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// What is left, still encoded.
    pub(crate) fn rest(&self) -> &'a [u8] {
        self.0
    }

    #[inline]
    pub(crate) fn item<T: Decodable>(&mut self) -> Result<T, Malformed> {
        Ok(T::decode(&mut self.0)?)
    }

    /// The size that a message says it has unpacked, which has the same limit as any message.
    pub(crate) fn size(&mut self) -> Result<usize, Malformed> {
        let size = self.item()?;
        if size <= MAX_MESSAGE_BYTES { Ok(size) } else { Err(Malformed) }
    }

    #[inline]
    pub(crate) fn string(&mut self) -> Result<&'a [u8], Malformed> {
        Ok(Header::decode_bytes(&mut self.0, false)?)
    }

    #[inline]
    pub(crate) fn list(&mut self) -> Result<Self, Malformed> {
        Ok(Self(Header::decode_bytes(&mut self.0, true)?))
    }

    /// The next list, still encoded and with its header, or nothing in place of an empty string.
    pub(crate) fn encoded_list(&mut self) -> Result<&'a [u8], Malformed> {
        let start = self.0;
        if let [EMPTY_STRING_CODE, rest @ ..] = start {
            self.0 = rest;
            return Ok(&[]);
        }
        self.list()?;
        Ok(&start[..start.len() - self.0.len()])
    }

    /// Reads each item that is left with `read`, and refuses more than `most` of them.
    pub(crate) fn all<T>(
        mut self,
        most: usize,
        read: impl FnMut(&mut Self) -> Result<T, Malformed>,
    ) -> Result<Vec<T>, Malformed> {
        let items = self.take(most, read)?;
        self.finish(items)
    }

    /// Reads the next items with `read`, `most` at most.
    pub(crate) fn take<T>(
        &mut self,
        most: usize,
        mut read: impl FnMut(&mut Self) -> Result<T, Malformed>,
    ) -> Result<Vec<T>, Malformed> {
        let mut items = Vec::new();
        while !self.is_empty() && items.len() < most {
            items.push(read(self)?);
        }
        Ok(items)
    }

    /// Gives `value` back if no item is left.
    #[inline]
    pub(crate) fn finish<T>(self, value: T) -> Result<T, Malformed> {
        if self.is_empty() { Ok(value) } else { Err(Malformed) }
    }
}
