//! A root source's JSON of a block, as it is kept in memory for a whole window.
//!
//! Nearly all of a large block's is the hashes of its transactions, so those are kept as bytes. The text comes back
//! exactly as it was given, and its RLP is that of the text.

use std::borrow::Cow;

use alloy_primitives::{B256, hex};
use alloy_rlp::{BufMut, Decodable, Encodable};

const LIST_OPENING: &[u8] = br#""transactions":["#;

/// What stands around the digits of each hash but the last.
const HASH_OPENING: &[u8] = br#""0x"#;
const HASH_CLOSING: &[u8] = br#"","#;
const HASH_TEXT_BYTES: usize = HASH_OPENING.len() + 64 + HASH_CLOSING.len();

#[derive(Debug, PartialEq, Eq)]
pub(crate) struct SourceJson {
    /// The text without `hashes`, which belong `at` this offset.
    rest: Box<[u8]>,
    at: usize,
    hashes: Box<[B256]>,
}

impl SourceJson {
    pub(crate) fn new(text: &[u8]) -> Self {
        let list = text.windows(LIST_OPENING.len()).position(|it| it == LIST_OPENING);
        let at = list.map_or(text.len(), |start| start + LIST_OPENING.len());
        let hashes = Vec::from_iter(text[at..].chunks(HASH_TEXT_BYTES).map_while(hash_in));
        let rest = [&text[..at], &text[at + hashes.len() * HASH_TEXT_BYTES..]].concat();
        // A copy has none of the room that the list has grown by.
        Self { rest: rest.into(), at, hashes: hashes[..].into() }
    }

    pub(crate) fn text(&self) -> Cow<'_, [u8]> {
        if self.hashes.is_empty() {
            return Cow::Borrowed(&self.rest);
        }
        let mut text = Vec::with_capacity(self.rest.len() + self.hashes.len() * HASH_TEXT_BYTES);
        let mut digits = hex::Buffer::<32>::new();
        text.extend(&self.rest[..self.at]);
        for hash in &self.hashes {
            text.extend(HASH_OPENING);
            text.extend(digits.format(&hash.0).as_bytes());
            text.extend(HASH_CLOSING);
        }
        text.extend(&self.rest[self.at..]);
        Cow::Owned(text)
    }
}

fn hash_in(text: &[u8]) -> Option<B256> {
    let digits = text.strip_prefix(HASH_OPENING)?.strip_suffix(HASH_CLOSING)?;
    let hash = hex::decode_to_array(digits).ok()?;
    (hex::Buffer::<32>::new().format(&hash).as_bytes() == digits).then_some(B256::new(hash))
}

impl Encodable for SourceJson {
    fn encode(&self, out: &mut dyn BufMut) {
        self.text()[..].encode(out);
    }

    fn length(&self) -> usize {
        self.text()[..].length()
    }
}

impl Decodable for SourceJson {
    fn decode(rlp: &mut &[u8]) -> alloy_rlp::Result<Self> {
        alloy_rlp::Header::decode_bytes(rlp, false).map(Self::new)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_text_comes_back_as_it_was_and_has_the_rlp_of_its_bytes() {
        let [lower, upper] = ["ab", "AB"].map(|digits| format!(r#""0x{}""#, digits.repeat(32)));
        let block = format!(r#"{{"transactions":[{lower},{lower},{upper},{lower}],"uncles":[]}}"#);
        assert_eq!(SourceJson::new(block.as_bytes()).hashes.len(), 2);
        for end in 0..=block.len() {
            let text = &block.as_bytes()[..end];
            let json = SourceJson::new(text);
            assert_eq!(json.text(), text);
            assert_eq!(alloy_rlp::encode(&json), alloy_rlp::encode(text));
            assert_eq!(alloy_rlp::decode_exact(alloy_rlp::encode(text)), Ok(json));
        }
    }
}
