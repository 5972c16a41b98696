//! Every message decodes to what was encoded, in both encodings.

use alloy_primitives::{Address, B256, Bytes, U256, keccak256};
use larkspur_chain::{BlockRef, ChunkList, Header, MAX_CHUNKS, Signature, SignedHeader};
use larkspur_trie::{Account, EMPTY_CODE, EMPTY_ROOT, Leaves, NodeName, Path, Span, Tree};
use larkspur_wire::{
    Cells, ChunkSet, Chunks, Class, Credentials, Encoding, Gossip, Have, Inline, Part, Request,
    Response, Tip, WantedChunks,
};
use proptest::collection::vec;
use proptest::option;
use proptest::prelude::*;

/// Keys with any number of leading zeros, so that neighbours share prefixes of every length.
fn keys() -> impl Strategy<Value = B256> + Clone {
    vec(any::<u8>(), 0..=32).prop_map(|tail| B256::left_padding_from(&tail))
}

fn spans() -> impl Strategy<Value = Span> {
    prop_oneof![Just(Span::ALL), (keys(), keys()).prop_map(|(first, last)| Span { first, last })]
}

fn blobs() -> impl Strategy<Value = Vec<Bytes>> {
    vec(vec(any::<u8>(), 0..80).prop_map(Bytes::from), 0..4)
}

fn headers() -> impl Strategy<Value = SignedHeader> {
    (any::<u64>(), keys(), 0..4usize).prop_map(|(number, root, signers)| SignedHeader {
        header: Header { number, root, ..Header::default() },
        signatures: vec![Signature::repeat_byte(7); signers],
        next_validators: vec![Address::from_word(root); number as usize % 3],
    })
}

fn slots() -> impl Strategy<Value = Vec<(B256, Vec<u8>)>> {
    let numbered = (0..1100).prop_map(|number| keccak256(B256::from(U256::from(number))));
    let keys = prop_oneof![keys(), numbered];
    vec((keys, prop_oneof![vec(1..=255u8, 1), vec(1..=255u8, 1..=32)]), 0..6)
}

fn accounts() -> impl Strategy<Value = (B256, Vec<u8>)> {
    let codes = prop_oneof![keys(), (0..3u8).prop_map(B256::repeat_byte)];
    (keys(), any::<u64>(), keys(), option::of(keys()), option::of(codes)).prop_map(
        |(key, nonce, balance, root, code)| {
            let account = Account {
                nonce,
                balance: U256::from_be_bytes(balance.0),
                storage_root: root.unwrap_or(EMPTY_ROOT),
                code_hash: code.unwrap_or(EMPTY_CODE),
            };
            (key, account.slim())
        },
    )
}

fn requests() -> impl Strategy<Value = Request> {
    let storage = (0..2u8).prop_map(|byte| Tree::Storage(B256::repeat_byte(byte)));
    let path = (keys(), 0..=64usize).prop_map(|(key, len)| Path::new(&key, len));
    let paths = vec(option::of((prop_oneof![Just(Tree::Accounts), storage], path)), 0..9);
    (keys(), spans(), vec(keys(), 0..4), paths, any::<u64>(), 0..11).prop_map(
        |(root, span, hashes, paths, bytes, kind)| match kind {
            0 => Request::GetAccountRange { root, span, bytes, known: bytes as u8 % 4 },
            1 => Request::GetStorageRanges {
                root,
                accounts: hashes,
                span,
                bytes,
                known: bytes as u8 % 4,
            },
            2 => Request::GetByteCodes { hashes, bytes },
            3 => Request::GetTrieNodes { root, paths, bytes },
            4 => {
                let sketch = |(tree, path): (Tree, Path)| (tree, path.to_compact().into());
                let sketches = paths.into_iter().flatten().map(sketch).collect();
                if bytes % 2 == 0 {
                    Request::GetTrieDiffs { root, salt: bytes as u8, sketches, bytes }
                } else {
                    Request::GetNamedDiffs { salt: bytes as u8, sketches, hashes, bytes }
                }
            }
            6 => {
                let indices = root.iter().map(|byte| usize::from(*byte)).collect();
                let with_list = bytes % 2 == 0;
                let wanted = WantedChunks { number: !bytes, block_hash: root, indices, with_list };
                Request::GetChunks { wanted, bytes }
            }
            8 => {
                let (tree, path) =
                    paths.into_iter().flatten().next().unwrap_or((Tree::Accounts, Path::ROOT));
                Request::GetPiece { node: NodeName { tree, path, hash: root }, span, bytes }
            }
            9 => Request::GetTrees { trees: hashes.iter().map(|it| (*it, root)).collect(), bytes },
            10 if bytes % 2 == 0 => {
                let paths = paths.into_iter().flatten().map(|(_, path)| path).collect();
                Request::GetOutlines { tree: Tree::Storage(root), paths, bytes }
            }
            10 => {
                let nodes = paths.into_iter().flatten().map(|(tree, path)| NodeName {
                    tree,
                    path,
                    hash: root,
                });
                Request::GetNodes { nodes: nodes.collect(), keys: hashes, bytes }
            }
            5 if bytes % 2 == 0 => {
                Request::GetAncestors { block: BlockRef { number: !bytes, hash: root }, bytes }
            }
            5 if bytes % 4 == 1 => Request::GetTip { number: !bytes, bytes },
            5 => Request::GetHandovers { first: !bytes, bytes },
            _ => Request::GetBlocks { first: !bytes, count: bytes as u32, bytes },
        },
    )
}

fn responses(encoding: Encoding) -> impl Strategy<Value = Response> {
    let accounts = (vec((accounts(), slots()), 0..6), blobs()).prop_map(move |(all, proof)| {
        let (accounts, mut trees): (Vec<_>, Vec<_>) = all.into_iter().unzip();
        trees.retain(|_| encoding == Encoding::Packed);
        let inline = (0..).zip(&trees).filter(|(_, tree)| !tree.is_empty());
        let inline = inline.map(|(account, tree)| Inline { account, slots: tree.len() as u32 });
        Response::AccountRange {
            accounts: Leaves::from_iter(accounts),
            inline: inline.collect(),
            slots: trees.into_iter().flatten().collect(),
            proof,
        }
    });
    let storage =
        (vec(slots(), 0..4), blobs()).prop_map(|(trees, proof)| Response::StorageRanges {
            counts: trees.iter().map(|tree| tree.len() as u32).collect(),
            slots: trees.into_iter().flatten().collect(),
            proof,
        });
    let blocks = (vec(headers(), 0..4), blobs())
        .prop_map(|(headers, blocks)| Response::Blocks(headers.into_iter().zip(blocks).collect()));
    let (codes, nodes) =
        (blobs().prop_map(Response::ByteCodes), blobs().prop_map(Response::TrieNodes));
    let handovers = vec(headers(), 0..4).prop_map(Response::Handovers);
    let ancestors = vec((headers(), any::<bool>()), 0..6).prop_map(|drawn| {
        let mut run: Vec<larkspur_chain::Header> = Vec::new();
        for (signed, is_child) in drawn {
            let child =
                run.last().filter(|_| is_child).map(|it| it.child(1, signed.header.root, &[]));
            run.push(child.unwrap_or(signed.header));
        }
        Response::Ancestors(run)
    });
    let list = (vec(keys(), 0..4), headers())
        .prop_map(|(hashes, signed)| ChunkList { hashes, signatures: signed.signatures });
    let chunks = (any::<u64>(), blobs(), option::of(list)).prop_map(|(number, chunks, list)| {
        let indices = (0..MAX_CHUNKS).rev().step_by(3).take(chunks.len()).collect();
        Response::Chunks(Chunks { number, indices, chunks, list })
    });
    let tip =
        (
            0..4usize,
            any::<u64>(),
            keys(),
            any::<Option<(u64, bool, bool)>>(),
            option::of(headers()),
        )
            .prop_map(|(kind, number, hash, credentials, header)| {
                let at = Tip::At(BlockRef { number, hash });
                let tips = [Tip::Unknown, at, Tip::Restarted(hash), Tip::Empty(hash)];
                let credentials = credentials.map(|(born_ms, is_vouched_for, can_vote)| {
                    Credentials { born_ms, is_vouched_for, can_vote }
                });
                Response::Tip(tips[kind], credentials, header.map(Box::new))
            });
    prop_oneof![
        tip,
        chunks,
        accounts,
        storage,
        codes,
        nodes,
        blobs().prop_map(Response::TrieDiffs),
        ancestors,
        blocks,
        handovers
    ]
}

fn gossip() -> impl Strategy<Value = Gossip> {
    let numbers = || option::of(any::<[u64; 2]>().prop_map(|[a, b]| a.min(b)..=a.max(b)));
    prop_oneof![
        any::<u64>().prop_map(|network| Gossip::Status { network }),
        any::<bool>().prop_map(Gossip::Compress),
        any::<u64>().prop_map(|unix_ms| Gossip::Clock { unix_ms }),
        any::<(bool, Option<u64>, [u8; 32])>().prop_map(|(is_joining, pivot, key)| {
            let part = Part::code(&key.into());
            let cells = vec![(part, Cells::touching(&[Span::only(key.into())]))];
            let fetching = vec![(Part::ACCOUNTS, Cells::ALL)];
            Gossip::Have(Have { is_joining, pivot, cells, whole: vec![part], fetching })
        }),
        vec((any::<u64>(), vec(0..MAX_CHUNKS, 0..9).prop_map(ChunkSet::from_iter)), 0..4)
            .prop_map(Gossip::HaveChunks),
        numbers().prop_map(Gossip::Stored),
        vec(headers(), 0..=16).prop_map(Gossip::Headers),
        (numbers(), numbers(), any::<Option<u64>>()).prop_map(|(roots, blocks, state_bytes)| {
            Gossip::Holding { roots, blocks, state_bytes }
        }),
    ]
}

proptest! {
    #[test]
    fn a_request_decodes_to_what_was_encoded(id: u64, request in requests()) {
        for encoding in [Encoding::Snap, Encoding::Packed] {
            let raw = request.encode(id, encoding);
            prop_assert_eq!(raw.class(), Ok(Class::Request));
            let (decoded_id, reply_encoding, decoded) = Request::decode(&raw).unwrap();
            let mut request = request.clone();
            if let Request::GetAccountRange { known, .. } | Request::GetStorageRanges { known, .. } =
                &mut request
                && encoding == Encoding::Snap
            {
                *known = 0;
            }
            prop_assert_eq!((decoded_id, &decoded), (id, &request));

            let refusal = Response::refusal(&request);
            let reply = refusal.encode(id, reply_encoding);
            prop_assert!(refusal.is_refusal());
            // Pieces come in the same messages as other ranges and nodes.
            if !request.is_for_pieces() && !matches!(request, Request::GetOutlines { .. }) {
                prop_assert_eq!((reply.protocol, reply.code), (raw.protocol, raw.code + 1));
            }
        }
    }

    #[test]
    fn a_response_decodes_to_what_was_encoded(
        id: u64,
        snap in responses(Encoding::Snap),
        packed in responses(Encoding::Packed),
    ) {
        for (response, encoding) in [(snap, Encoding::Snap), (packed, Encoding::Packed)] {
            let raw = response.encode(id, encoding);
            prop_assert_eq!(raw.class(), Ok(Class::Response { id }));
            prop_assert_eq!(Response::decode(&raw), Ok(response));
        }
    }

    #[test]
    fn gossip_decodes_to_what_was_encoded(gossip in gossip()) {
        prop_assert_eq!(gossip.encode().class(), Ok(Class::Gossip));
        prop_assert_eq!(Gossip::decode(&gossip.encode()), Ok(gossip));
    }
}

#[test]
fn every_kind_of_long_request_is_cut_to_what_a_joiner_takes() {
    let (hash, bytes, count) = (B256::repeat_byte(7), 1 << 20, 4_000);
    let (root, tree, path) = (hash, Tree::Storage(hash), Path::new(&hash, 63));
    let name = larkspur_trie::NodeName { tree, path, hash };
    let hashes = vec![hash; count];
    let requests = [
        Request::GetStorageRanges {
            root,
            accounts: hashes.clone(),
            span: Span::ALL,
            bytes,
            known: 0,
        },
        Request::GetByteCodes { hashes: hashes.clone(), bytes },
        Request::GetTrieNodes { root, paths: vec![Some((tree, path)); count], bytes },
        Request::GetTrieDiffs {
            root,
            salt: 0,
            sketches: vec![(tree, vec![1; 99].into()); count],
            bytes,
        },
        Request::GetNamedDiffs {
            salt: 0,
            sketches: vec![(tree, vec![1; 99].into()); count],
            hashes: hashes.clone(),
            bytes,
        },
        Request::GetTrees { trees: vec![(hash, hash); count], bytes },
        Request::GetNodes { nodes: vec![name; count], keys: Vec::new(), bytes },
        Request::GetNodes { nodes: vec![name], keys: hashes.clone(), bytes },
        Request::GetOutlines { tree, paths: vec![path; count], bytes },
        Request::access_lists(hashes),
    ];
    for (kind, request) in requests.into_iter().enumerate() {
        let sent_bytes = request.encode_to_fit(u64::MAX, Encoding::Packed).payload.len();
        assert!((95 << 10..=96 << 10).contains(&sent_bytes), "{sent_bytes} bytes of kind {kind}");
    }
}
