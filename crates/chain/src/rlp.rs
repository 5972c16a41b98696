//! Writing RLP whose length is not known beforehand, in one pass over the data.

use alloy_rlp::Header;

/// Appends a list of whatever `items` appends.
pub fn put_list(out: &mut Vec<u8>, items: impl FnOnce(&mut Vec<u8>)) {
    // The header's length depends on the content's, so it is guessed, and the content is moved if
    // the guess was wrong. A caller with much to write has reserved room for it, so the guess
    // assumes that the capacity will be filled. Then only short contents are ever moved.
    let start = out.len();
    let guess = Header { list: true, payload_length: out.capacity() - start }.length();
    out.resize(start + guess, 0);
    items(out);
    let mut header = [0; 9];
    let mut unused = &mut header[..];
    Header { list: true, payload_length: out.len() - start - guess }.encode(&mut unused);
    let len = 9 - unused.len();
    out.splice(start..start + guess, header[..len].iter().copied());
}
