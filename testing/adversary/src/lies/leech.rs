//! The `leech`: requests that cost a server the most, in bytes sent or in pages read for nothing.

use alloy_primitives::B256;
use larkspur_chain::Chunking;
use larkspur_trie::{Account, EMPTY_ROOT, NodeName, Path, Sketch, Span, Tree};
use larkspur_wire::{ChunkSet, Encoding, LARGE_ITEM_BYTES, Raw, Request, Response, WantedChunks};
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};

use super::{Misbehaviour, Replica, SeededRng, pick};

/// Deep enough to lie inside a page of any tree, which the server must then read and hash.
const NODE_DEPTHS: std::ops::Range<usize> = 3..7;

/// How much of the account tree one sample reads: a few contracts' worth.
const SAMPLE_BYTES: u64 = 1024;

/// Real contracts from all over the state, since a request for invented ones is cheap to turn down.
#[derive(Debug)]
pub struct KnownContracts {
    pub(super) contracts: Vec<B256>,
    pub(super) codes: Vec<B256>,
}

fn any_key(rng: &mut SeededRng) -> B256 {
    rng.random::<[u8; 32]>().into()
}

pub(super) fn from_anywhere(rng: &mut SeededRng) -> Span {
    Span { first: any_key(rng), ..Span::ALL }
}

impl KnownContracts {
    /// Samples the newest state for requests of up to `items` accounts, paths or hashes.
    pub fn gather(replica: &Replica, items: usize, seed: u64) -> Self {
        let rng = &mut SeededRng::seed_from_u64(seed);
        let root = replica.roots().pop().unwrap_or_default();
        let sample = |_| {
            let request = Request::GetAccountRange {
                root,
                span: from_anywhere(rng),
                bytes: SAMPLE_BYTES,
                known: 0,
            };
            let Response::AccountRange { accounts, .. } = replica.answer(&request, Encoding::Snap)
            else {
                return None;
            };
            accounts.iter().find_map(|(key, slim)| {
                let (storage_root, code_hash) = Account::links(slim);
                (storage_root != EMPTY_ROOT).then_some((*key, code_hash))
            })
        };
        let (contracts, codes) = (0..items).filter_map(sample).unzip();
        Self { contracts, codes }
    }

    pub(super) fn fire(
        &self,
        replica: &Replica,
        rng: &mut SeededRng,
    ) -> Option<(Misbehaviour, Raw)> {
        // Never the oldest root, which may be gone by the time that the request is served.
        let roots = replica.roots();
        let root = *roots[roots.len() / 4..].choose(rng)?;
        let bytes = u64::MAX;
        let mut contracts = self.contracts.clone();
        contracts.shuffle(rng);
        let (misbehaviour, request) = match rng.random_range(0..7) {
            // Every held root is searched for a hash that none of them has.
            3 if rng.random() => {
                let name = |hash: &B256| {
                    let path = Path::new(hash, rng.random_range(NODE_DEPTHS));
                    NodeName { tree: Tree::Accounts, path, hash: *hash }
                };
                let nodes = contracts.iter().map(name).collect();
                ("floods of unknown hashes", Request::GetNodes { nodes, keys: Vec::new(), bytes })
            }
            0 if rng.random() => {
                let node = NodeName::top(Tree::Accounts, root);
                ("floods of pieces", Request::GetPiece { node, span: from_anywhere(rng), bytes })
            }
            0 => (
                "floods of accounts",
                Request::GetAccountRange { root, span: from_anywhere(rng), bytes, known: 0 },
            ),
            1 => {
                let request = Request::GetStorageRanges {
                    root,
                    accounts: contracts,
                    span: Span::ALL,
                    bytes,
                    known: 0,
                };
                ("floods of scattered trees", request)
            }
            2 => {
                let path = |_| Path::new(&any_key(rng), rng.random_range(NODE_DEPTHS));
                let paths = contracts.iter().map(path).map(|path| Some((Tree::Accounts, path)));
                (
                    "floods of deep nodes",
                    Request::GetTrieNodes { root, paths: paths.collect(), bytes },
                )
            }
            3 => {
                let nowhere = |key: &B256| Some((Tree::Storage(*key), Path::new(key, 63)));
                let paths = contracts.iter().map(nowhere).collect();
                ("floods of absent nodes", Request::GetTrieNodes { root, paths, bytes })
            }
            4 => {
                let known = rng.random();
                let hashes = if known { self.codes.clone() } else { contracts };
                ("floods of code", Request::GetByteCodes { hashes, bytes })
            }
            5 => {
                let path = |_| Path::new(&any_key(rng), rng.random_range(NODE_DEPTHS));
                // An empty sketch has the server read every child of the node.
                let sketch = |path| {
                    (Tree::Accounts, Sketch::default().fingerprints(path, 0).encode().into())
                };
                let sketches = contracts.iter().map(path).map(sketch).collect();
                ("floods of diffs", Request::GetTrieDiffs { root, salt: 0, sketches, bytes })
            }
            _ if replica.validators().change() && rng.random() => {
                ("floods of handovers", Request::GetHandovers { first: 0, bytes })
            }
            _ if let Some(newest) = replica.newest().filter(|_| rng.random_ratio(1, 4)) => {
                ("floods of ancestors", Request::GetAncestors { block: newest.block_ref(), bytes })
            }
            _ if let Some(wanted) = newest_chunks(replica).filter(|_| rng.random()) => {
                ("floods of chunks", Request::GetChunks { wanted, bytes })
            }
            _ => {
                let first =
                    replica.blocks().map_or(1, |blocks| blocks.start().midpoint(*blocks.end()));
                ("floods of blocks", Request::GetBlocks { first, count: u32::MAX, bytes })
            }
        };
        Some((
            misbehaviour,
            request.encode(rng.random(), pick(&[Encoding::Snap, Encoding::Packed], rng)),
        ))
    }
}

/// All of the newest block, with its list, if it is large.
fn newest_chunks(replica: &Replica) -> Option<WantedChunks> {
    let header = replica.newest().filter(|header| header.block_bytes > LARGE_ITEM_BYTES as u64)?;
    let indices = ChunkSet::all(Chunking::of(header));
    Some(WantedChunks {
        number: header.number,
        block_hash: header.block_hash,
        indices,
        with_list: true,
    })
}
