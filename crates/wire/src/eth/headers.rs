//! The Ethereum headers that a node serves. Besu drops a peer that lacks the one which its Status names.

use std::collections::VecDeque;

use alloy_primitives::{B256, Bytes};

use crate::Malformed;
use crate::reader::Reader;

/// As many as the roots that go-ethereum keeps.
const MAX_RECENT: usize = 128;

/// An answer may be shorter than was asked. These answers wait in no fair queue, so they stay near 10 kB.
const MAX_ANSWERED: usize = 16;

/// The header of an Ethereum block.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Header {
    /// Its number.
    pub number: u64,
    /// Its hash.
    pub hash: B256,
    /// Its encoding.
    pub rlp: Bytes,
}

/// The header that our Status names, and the newest ones of one chain.
#[derive(Debug, Default)]
pub struct Headers {
    named: Option<Header>,
    /// Each is the parent of the next.
    recent: VecDeque<Header>,
}

impl Headers {
    /// Sets the header that our Status names.
    pub fn set_named(&mut self, header: Header) {
        self.named = Some(header);
    }

    /// Makes `header` the newest, and forgets those that do not lead to its `parent`.
    pub fn push(&mut self, header: Header, parent: B256) {
        while self.recent.pop_back_if(|newest| newest.hash != parent).is_some() {}
        if self.recent.len() == MAX_RECENT {
            self.recent.pop_front();
        }
        self.recent.push_back(header);
    }

    /// Those that the `query` of a GetBlockHeaders asks for, up to the first that is missing.
    pub(super) fn find(&self, query: &mut Reader) -> Result<Vec<&Header>, Malformed> {
        let mut query = query.list()?;
        let start = query.string()?;
        let limit: u64 = query.item()?;
        let step = query.item::<u64>()?.saturating_add(1);
        let is_descending: bool = query.item()?;

        let all = || self.named.iter().chain(&self.recent);
        let at = |number| all().find(|header| header.number == number);
        let first = match B256::try_from(start) {
            Ok(hash) => all().find(|header| header.hash == hash),
            Err(_) => alloy_primitives::U64::try_from_be_slice(start).and_then(|it| at(it.to())),
        };
        let next = |last: &&Header| match is_descending {
            true => at(last.number.checked_sub(step)?),
            false => at(last.number.checked_add(step)?),
        };
        let count = limit.min(MAX_ANSWERED as u64) as usize;
        Ok(std::iter::successors(first, next).take(count).collect())
    }
}

#[cfg(test)]
mod tests {
    use alloy_rlp::Encodable;
    use larkspur_chain::rlp::put_list;

    use super::super::{GET_HEADERS, answer, build};
    use super::*;

    /// Its encoding is the byte that its hash repeats.
    fn header(number: u64, name: u8) -> Header {
        Header { number, hash: B256::repeat_byte(name), rlp: [name].into() }
    }

    fn ask(held: &Headers, start: impl Encodable, limit: u64, skip: u64, reverse: bool) -> Vec<u8> {
        let request = build(GET_HEADERS, |out| {
            9u8.encode(out);
            put_list(out, |out| {
                start.encode(out);
                limit.encode(out);
                skip.encode(out);
                reverse.encode(out);
            });
        });
        answer(&request, 69, held).unwrap().unwrap().payload[3..].to_vec()
    }

    #[test]
    fn headers_are_found_by_hash_or_number_in_either_direction_up_to_the_first_gap() {
        let mut held = Headers::default();
        held.set_named(header(0, 100));
        for number in 11..=40 {
            held.push(header(number.into(), number), B256::repeat_byte(number - 1));
        }
        assert_eq!(ask(&held, B256::repeat_byte(100), 5, 0, false), [100]);
        assert_eq!(ask(&held, 0u64, 1, 0, false), [100]);
        assert_eq!(ask(&held, 36u64, 9, 1, false), [36, 38, 40]);
        assert_eq!(ask(&held, B256::repeat_byte(13), 9, 0, true), [13, 12, 11]);
        assert_eq!(ask(&held, 20u64, 9, u64::MAX, false), [20]);
        assert_eq!(ask(&held, 11u64, u64::MAX, 0, false), Vec::from_iter(11..27));
        assert_eq!(ask(&held, 10u64, 9, 0, false), [0u8; 0]);

        held.push(header(39, 50), B256::repeat_byte(38));
        assert_eq!(ask(&held, 38u64, 9, 0, false), [38, 50]);
        held.push(header(41, 60), B256::repeat_byte(59));
        assert_eq!(ask(&held, 41u64, 9, 1, true), [60]);
    }
}
