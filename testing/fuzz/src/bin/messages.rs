//! Every message of snap, lark and eth. What decodes is of the class that its first bytes promised,
//! is no larger than it said it would be, encodes to the same again, and is safe to verify.

#![no_main]

use alloy_primitives::B256;
use larkspur_fuzz::Item;
use larkspur_trie::{Diff, Path, Sketch, Span, Target, Tree, verify_accounts, verify_storage};
use larkspur_wire::{Class, Encoding, Gossip, Protocol, Raw, Request, Response};

libfuzzer_sys::fuzz_target!(|payload: Item| {
    let payload = alloy_primitives::Bytes::from(payload.encode());
    for protocol in [Protocol::Snap, Protocol::Lark, Protocol::Eth] {
        for code in 0..protocol.ids(u64::MAX) {
            check(&Raw { protocol, code, payload: payload.clone() });
        }
    }
});

fn check(raw: &Raw) {
    if let Ok(gossip) = Gossip::decode(raw) {
        assert_eq!(raw.class(), Ok(Class::Gossip));
        assert_eq!(gossip.encode(), *raw);
    }
    if let Ok((id, encoding, request)) = Request::decode(raw) {
        assert_eq!(raw.class(), Ok(Class::Request));
        assert_eq!(Request::decode(&request.encode(id, encoding)), Ok((id, encoding, request)));
    }
    if let Ok(response) = Response::decode(raw) {
        let Ok(Class::Response { id }) = raw.class() else { panic!("{:?}", raw.class()) };
        let encoding =
            if raw.protocol == Protocol::Snap { Encoding::Snap } else { Encoding::Packed };
        let proof_bytes = match &response {
            Response::AccountRange { proof, .. } | Response::StorageRanges { proof, .. } => {
                proof.iter().map(|node| node.len()).sum()
            }
            _ => 0,
        };
        assert!(response.bytes() <= raw.unpacked_bytes() + proof_bytes);
        assert_eq!(Response::decode(&response.encode(id, encoding)).as_ref(), Ok(&response));
        assert_proves_nothing(response);
    }
}

/// No reply can fit a root of which nobody knows the tree.
fn assert_proves_nothing(response: Response) {
    const ROOT: B256 = B256::repeat_byte(1);
    match response {
        Response::AccountRange { accounts, inline, slots, proof } => {
            let inline: Vec<_> = inline.iter().map(|tree| (tree.account, tree.slots)).collect();
            assert!(verify_accounts(ROOT, Span::ALL, &accounts, &inline, slots, &proof).is_err());
        }
        Response::StorageRanges { slots, counts, proof } => {
            let trees = [1, 2, 3].map(|account| (B256::repeat_byte(account), ROOT));
            if let Ok(proven) = verify_storage(&trees, Span::ALL, slots, &counts, &proof) {
                assert!(proven.ranges().is_empty());
            }
        }
        Response::TrieDiffs(diffs) => {
            let (tree, path, local) = (Tree::Accounts, Path::ROOT, Sketch::default());
            let target = Target { tree, path, node: ROOT.into(), local };
            for diff in diffs.iter().filter_map(|it| Diff::decode(tree.kind(), path, it).ok()) {
                assert!(target.verify_diff(&diff).is_err());
            }
        }
        Response::ByteCodes(_)
        | Response::TrieNodes(_)
        | Response::Blocks(_)
        | Response::AccessLists(_)
        | Response::Chunks(_)
        | Response::Ancestors(_)
        | Response::Tip(..)
        | Response::Handovers(_) => {}
    }
}
