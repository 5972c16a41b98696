//! Writing RLP whose length is not known beforehand, in one pass over the data.

use alloy_rlp::{EMPTY_STRING_CODE, Header};

/// Appends a list of whatever `items` appends.
pub fn put_list(out: &mut Vec<u8>, items: impl FnOnce(&mut Vec<u8>)) {
    put(out, true, items);
}

/// Appends a string of whatever `content` appends.
pub fn put_string(out: &mut Vec<u8>, content: impl FnOnce(&mut Vec<u8>)) {
    put(out, false, content);
}

fn put(out: &mut Vec<u8>, list: bool, content: impl FnOnce(&mut Vec<u8>)) {
    let start = out.len();
    content(out);
    if !list && matches!(out[start..], [..EMPTY_STRING_CODE]) {
        // Such a byte is its own RLP.
        return;
    }
    let header = Header { list, payload_length: out.len() - start };
    header.encode(out);
    out[start..].rotate_right(header.length());
}
