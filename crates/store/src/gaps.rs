//! The parts of a tree that are still to be downloaded.
//!
//! Gaps only say where to fetch ranges rather than heal. Whether a tree is complete is decided by its hash.

use alloy_primitives::B256;
use alloy_rlp::{BufMut, Decodable, Encodable, Header};
use larkspur_trie::Span;

/// A set of keys, as ascending spans that neither overlap nor touch.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Gaps(Vec<Span>);

impl Gaps {
    /// Every key.
    pub fn all() -> Self {
        Self(vec![Span::ALL])
    }

    /// Its spans.
    pub fn spans(&self) -> &[Span] {
        &self.0
    }

    /// Whether it has no keys.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether it has `key`.
    pub fn contains(&self, key: &B256) -> bool {
        self.0
            .get(self.0.partition_point(|gap| gap.last < *key))
            .is_some_and(|gap| gap.first <= *key)
    }

    /// The share of all keys that it has.
    pub fn share(&self) -> f64 {
        self.0.iter().map(Span::share).sum()
    }

    /// Takes out the keys of `span`.
    pub fn remove(&mut self, span: Span) {
        if span.first > span.last {
            return;
        }
        let from = self.0.partition_point(|gap| gap.last < span.first);
        let to = self.0.partition_point(|gap| gap.first <= span.last);
        if from < to {
            let ends = [self.0[from].before(&span.first), self.0[to - 1].after(&span.last)];
            self.0.splice(from..to, ends.into_iter().flatten());
        }
    }

    /// Adds the keys of `span`.
    pub fn insert(&mut self, mut span: Span) {
        if span.first > span.last {
            return;
        }
        let next_key = |key: &B256| Span::ALL.after(key).map_or(*key, |rest| rest.first);
        let from = self.0.partition_point(|gap| next_key(&gap.last) < span.first);
        let to = self.0.partition_point(|gap| gap.first <= next_key(&span.last));
        if from < to {
            span.first = span.first.min(self.0[from].first);
            span.last = span.last.max(self.0[to - 1].last);
        }
        if self.0.is_empty() {
            // Each debt has gaps, and nearly all have one span.
            self.0.reserve_exact(1);
        }
        self.0.splice(from..to, [span]);
    }

    fn rlp_header(&self) -> Header {
        Header { list: true, payload_length: 2 * self.0.len() * B256::ZERO.length() }
    }
}

impl Encodable for Gaps {
    fn encode(&self, out: &mut dyn BufMut) {
        self.rlp_header().encode(out);
        for gap in &self.0 {
            gap.first.encode(out);
            gap.last.encode(out);
        }
    }

    fn length(&self) -> usize {
        self.rlp_header().length_with_payload()
    }
}

impl Decodable for Gaps {
    fn decode(input: &mut &[u8]) -> alloy_rlp::Result<Self> {
        let ends = Vec::<B256>::decode(input)?;
        Ok(Self(ends.as_chunks().0.iter().map(|&[first, last]| Span { first, last }).collect()))
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};

    use super::*;

    fn key(number: usize) -> B256 {
        B256::with_last_byte(number as u8)
    }

    #[test]
    fn gaps_have_the_keys_that_a_list_of_flags_has_in_as_few_spans_as_can_be() {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(0);
        let (mut gaps, mut flags) = (Gaps::default(), [false; 40]);
        for _ in 0..2_000 {
            let first = rng.random_range(0..40);
            let is_added = rng.random();
            let last = rng.random_range(first..40.min(first + 6));
            let span = Span { first: key(first), last: key(last) };
            if is_added {
                gaps.insert(span)
            } else {
                gaps.remove(span)
            }
            flags[first..=last].fill(is_added);

            assert!((0..40).all(|at| gaps.contains(&key(at)) == flags[at]));
            let runs = flags.chunk_by(|a, b| a == b).filter(|run| run[0]).count();
            assert_eq!(gaps.spans().len(), runs);
            assert_eq!(alloy_rlp::decode_exact(alloy_rlp::encode(&gaps)).as_ref(), Ok(&gaps));
        }
    }
}
