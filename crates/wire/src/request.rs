//! What one node asks of another.

use alloy_primitives::{B256, Bytes};
use alloy_rlp::Encodable;
use larkspur_chain::rlp::put_list;
use larkspur_chain::{BlockRef, PACKED_HEADER_BYTES};
use larkspur_trie::{NodeName, Path, Span, Tree};

use crate::raw::{Code, Subject};
use crate::reader::Reader;
use crate::{
    Encoding, MAX_MESSAGE_BYTES, MAX_UNASKED_BYTES, Malformed, Protocol, Raw, WantedChunks, pieces,
};

/// The most accounts, hashes or paths that are read from a request, and so the most trees, codes,
/// nodes, diffs or blocks in a reply. This many trees of one slot fill a reply of the usual size.
///
/// Any answer may stop early, so a longer request is cut, not refused.
pub const MAX_ITEMS: usize = 16_384;

/// A code or block larger than this is sent only to a request whose soft limit is at least its size.
/// So no answer can be much larger than was asked for. The EVM's largest code has 24 KiB.
pub const LARGE_ITEM_BYTES: usize = 64 << 10;

/// More than the deepest proof (68 kB) and one account with its storage (17 kB), and more than
/// a block that is not [large](LARGE_ITEM_BYTES) with its header (23 kB).
const OVERSHOOT_BYTES: usize = 96 << 10;

/// How far the diffs in an answer may pass its limit: room for a whole subtree of 64 accounts. A false
/// diff cannot always be told from chance, so whatever is allowed here can be wasted without a lie.
pub const DIFF_OVERSHOOT_BYTES: usize = 12 << 10;

/// More than a handover between two of the largest sets of validators (23 kB).
const MAX_HANDOVER_BYTES: usize = 24 << 10;

/// The most headers in an answer to [`Request::GetAncestors`]: 760 kB.
pub const MAX_ANCESTORS: usize = 10_000;

/// The most access lists that are read from a request, as in go-ethereum.
pub(crate) const MAX_ACCESS_LISTS: usize = 1024;

/// The most that the soft limit of a request for blocks or access lists counts for, as for the requests of snap/1.
pub(crate) const MAX_SOFT_BYTES: u64 = 2 << 20;

/// A question. In each, `bytes` is a soft limit on the answer, which ends soon after passing it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Request {
    /// A range of accounts.
    GetAccountRange {
        /// The state to read.
        root: B256,
        /// The answer starts here, and ends with the first leaf at or past the end.
        span: Span,
        /// The soft limit.
        bytes: u64,
        /// How many nodes on the path to the span's first key, counted from the root, the asker has
        /// already. The proof may leave them out. Only [`Encoding::Packed`] carries this.
        known: u8,
    },
    /// A range of one storage tree, or many whole ones.
    GetStorageRanges {
        /// The state to read.
        root: B256,
        /// The keys of the trees' accounts.
        accounts: Vec<B256>,
        /// What is wanted of the first tree. The others are wanted whole.
        span: Span,
        /// The soft limit.
        bytes: u64,
        /// As for accounts, of the first tree.
        known: u8,
    },
    /// Code.
    GetByteCodes {
        /// The hash of each.
        hashes: Vec<B256>,
        /// The soft limit.
        bytes: u64,
    },
    /// Trie nodes.
    GetTrieNodes {
        /// The state to read.
        root: B256,
        /// The place of each. `None` is a path that no tree can have, which snap/1 answers like any
        /// other that leads to no node.
        paths: Vec<Option<(Tree, Path)>>,
        /// The soft limit.
        bytes: u64,
    },
    /// How subtrees differ from the asker's.
    GetTrieDiffs {
        /// The state to read.
        root: B256,
        /// Which byte of a hash is its fingerprint.
        salt: u8,
        /// The tree of each subtree, and its encoded [`Fingerprints`](larkspur_trie::Fingerprints).
        sketches: Vec<(Tree, Bytes)>,
        /// The soft limit.
        bytes: u64,
    },
    /// A range under a node, by lark/2. The answer is accounts or storage, with a proof from that node down.
    GetPiece {
        /// The node.
        node: NodeName,
        /// What is wanted. It lies under the node's path.
        span: Span,
        /// The soft limit.
        bytes: u64,
    },
    /// Storage trees, by lark/2. The answer skips those that the server lacks.
    GetTrees {
        /// The key of each one's account, ascending, and its root.
        trees: Vec<(B256, B256)>,
        /// The soft limit.
        bytes: u64,
    },
    /// Trie nodes by their hashes, by lark/2. The answer leaves out those that the server lacks.
    GetNodes {
        /// The nodes.
        nodes: Vec<NodeName>,
        /// Ascending keys. The nodes on the way from each named node to these are wanted too.
        keys: Vec<B256>,
        /// The soft limit.
        bytes: u64,
    },
    /// How subtrees that are named by their hashes differ from the asker's, by lark/3. The answer ends before the
    /// first that the server lacks.
    GetNamedDiffs {
        /// Which byte of a hash is its fingerprint.
        salt: u8,
        /// As in [`Self::GetTrieDiffs`].
        sketches: Vec<(Tree, Bytes)>,
        /// The hash that is wanted at the path of each sketch.
        hashes: Vec<B256>,
        /// The soft limit.
        bytes: u64,
    },
    /// What the server's own copy of a tree has, whole or not, by lark/2. The answer has an encoded
    /// [`Outline`](larkspur_trie::Outline) in place of each trie node.
    GetOutlines {
        /// The tree.
        tree: Tree,
        /// The paths whose children are wanted.
        paths: Vec<Path>,
        /// The soft limit.
        bytes: u64,
    },
    /// Consecutive blocks with their headers.
    GetBlocks {
        /// The number of the first.
        first: u64,
        /// How many at most.
        count: u32,
        /// The soft limit.
        bytes: u64,
    },
    /// Chunks of one block, by lark/2.
    GetChunks {
        /// Which.
        wanted: WantedChunks,
        /// The soft limit.
        bytes: u64,
    },
    /// Consecutive handovers: the headers by which each set of validators appointed the next.
    GetHandovers {
        /// The epoch that the first one ended.
        first: u64,
        /// The soft limit.
        bytes: u64,
    },
    /// The header of a block and those before it, without signatures, by lark/3.
    GetAncestors {
        /// The newest block whose header is wanted.
        block: BlockRef,
        /// The soft limit. It says [how many](Request::ancestor_count) are wanted.
        bytes: u64,
    },
    /// Where the peer's chain ends, by lark/4.
    GetTip {
        /// The number of the block that the asker would vote for.
        number: u64,
        /// The soft limit, which has no effect.
        bytes: u64,
    },
    /// The access lists of Ethereum blocks, by eth/71 or snap/2. See [`Request::access_lists`].
    GetAccessLists {
        /// The hash of each block.
        hashes: Vec<B256>,
        /// The soft limit. eth/71 does not carry it.
        bytes: u64,
    },
}

impl Request {
    /// A request for the access lists of the blocks with these `hashes`.
    pub fn access_lists(hashes: Vec<B256>) -> Self {
        Self::GetAccessLists { hashes, bytes: MAX_SOFT_BYTES }
    }

    /// A request for the header with this `number`. Released versions send it only if they have its block, and a small
    /// block with it.
    pub fn header(number: u64) -> Self {
        Self::GetBlocks { first: number, count: 1, bytes: 0 }
    }

    /// How many headers a request for ancestors in `bytes` asks for.
    pub fn ancestor_count(bytes: u64) -> usize {
        (bytes / PACKED_HEADER_BYTES as u64).clamp(1, MAX_ANCESTORS as u64) as usize
    }

    /// The state that it reads, if it names one.
    pub fn root(&self) -> Option<B256> {
        match self {
            Self::GetAccountRange { root, .. }
            | Self::GetStorageRanges { root, .. }
            | Self::GetTrieNodes { root, .. }
            | Self::GetTrieDiffs { root, .. } => Some(*root),
            Self::GetByteCodes { .. }
            | Self::GetBlocks { .. }
            | Self::GetChunks { .. }
            | Self::GetPiece { .. }
            | Self::GetTrees { .. }
            | Self::GetNodes { .. }
            | Self::GetNamedDiffs { .. }
            | Self::GetOutlines { .. }
            | Self::GetHandovers { .. }
            | Self::GetAncestors { .. }
            | Self::GetTip { .. }
            | Self::GetAccessLists { .. } => None,
        }
    }

    /// Whether it names leaves or trie nodes by a hash. A node that is still joining may answer those.
    pub fn is_for_pieces(&self) -> bool {
        matches!(
            self,
            Self::GetPiece { .. }
                | Self::GetTrees { .. }
                | Self::GetNodes { .. }
                | Self::GetNamedDiffs { .. }
        )
    }

    /// Whether it is one of those that are answered with leaves.
    pub fn is_for_leaves_by_hash(&self) -> bool {
        matches!(self, Self::GetPiece { .. } | Self::GetTrees { .. })
    }

    /// The soft limit on its answer.
    pub fn bytes(&self) -> u64 {
        let (Self::GetAccountRange { bytes, .. }
        | Self::GetStorageRanges { bytes, .. }
        | Self::GetByteCodes { bytes, .. }
        | Self::GetTrieNodes { bytes, .. }
        | Self::GetTrieDiffs { bytes, .. }
        | Self::GetBlocks { bytes, .. }
        | Self::GetChunks { bytes, .. }
        | Self::GetPiece { bytes, .. }
        | Self::GetTrees { bytes, .. }
        | Self::GetNodes { bytes, .. }
        | Self::GetNamedDiffs { bytes, .. }
        | Self::GetOutlines { bytes, .. }
        | Self::GetHandovers { bytes, .. }
        | Self::GetAncestors { bytes, .. }
        | Self::GetTip { bytes, .. }
        | Self::GetAccessLists { bytes, .. }) = self;
        *bytes
    }

    /// The size, sent or unpacked, beyond which an answer cannot be honest: twice the soft limit, which
    /// leaves room for the encoding, and the proof or the one item that may pass the limit.
    pub fn max_reply_bytes(&self) -> usize {
        let limit = usize::try_from(self.bytes()).unwrap_or(usize::MAX).min(MAX_MESSAGE_BYTES);
        let most = match self {
            // Their limit is on the bytes as they are sent, to which only lengths and the id are added.
            Self::GetTrieDiffs { sketches, .. } | Self::GetNamedDiffs { sketches, .. } => {
                limit + DIFF_OVERSHOOT_BYTES + 4 * (sketches.len() + 8)
            }
            Self::GetHandovers { .. } | Self::GetTip { .. } => 2 * limit + MAX_HANDOVER_BYTES,
            // A header after a restart of the network is sent whole, in under 250 bytes.
            Self::GetAncestors { bytes, .. } => 250 * (Self::ancestor_count(*bytes) + 1),
            // A list cannot be cut, and no header says how large it is.
            Self::GetAccessLists { .. } => MAX_MESSAGE_BYTES,
            _ => 2 * limit + OVERSHOOT_BYTES,
        };
        most.min(MAX_MESSAGE_BYTES)
    }

    /// The size beyond which an answer is refused, if it was asked for in `encoding`. go-ethereum
    /// sends any code that it has begun, however little was asked for.
    pub fn max_accepted_bytes(&self, encoding: Encoding) -> usize {
        match (self, encoding) {
            (Self::GetByteCodes { .. }, Encoding::Snap) => MAX_MESSAGE_BYTES,
            _ => self.max_reply_bytes(),
        }
    }

    /// Whether its answer in `encoding` may have an item of megabytes, which cannot be cut to fit.
    pub fn may_have_large_answer(&self, encoding: Encoding) -> bool {
        match self {
            Self::GetByteCodes { hashes, .. } => hashes.len() == 1 || encoding == Encoding::Snap,
            Self::GetBlocks { .. } | Self::GetAccessLists { .. } => true,
            _ => false,
        }
    }

    /// Lowers the soft limit on the reply to `most`, if it is higher. A request for one code
    /// or one block keeps its limit, which says how large that may be.
    pub fn limit(&mut self, most: u64) {
        if matches!(self, Self::GetByteCodes { hashes, .. } if hashes.len() == 1)
            || matches!(self, Self::GetBlocks { count: 1, .. })
        {
            return;
        }
        self.set_bytes(most.min(self.bytes()));
    }

    /// Replaces the soft limit on the reply.
    pub fn set_bytes(&mut self, limit: u64) {
        let (Self::GetAccountRange { bytes, .. }
        | Self::GetStorageRanges { bytes, .. }
        | Self::GetByteCodes { bytes, .. }
        | Self::GetTrieNodes { bytes, .. }
        | Self::GetTrieDiffs { bytes, .. }
        | Self::GetBlocks { bytes, .. }
        | Self::GetChunks { bytes, .. }
        | Self::GetPiece { bytes, .. }
        | Self::GetTrees { bytes, .. }
        | Self::GetNodes { bytes, .. }
        | Self::GetNamedDiffs { bytes, .. }
        | Self::GetOutlines { bytes, .. }
        | Self::GetHandovers { bytes, .. }
        | Self::GetAncestors { bytes, .. }
        | Self::GetTip { bytes, .. }
        | Self::GetAccessLists { bytes, .. }) = self;
        *bytes = limit;
    }

    /// Encodes as much of it as fits in [`MAX_UNASKED_BYTES`]. The last items are left out, which to the
    /// asker is the same as an answer that stops early.
    pub fn encode_to_fit(mut self, id: u64, encoding: Encoding) -> Raw {
        loop {
            let raw = self.encode(id, encoding);
            if raw.payload.len() <= MAX_UNASKED_BYTES {
                return raw;
            }
            self.shorten(raw.payload.len());
        }
    }

    /// Drops the share of its items by which `encoded_bytes` are too many, and at least one.
    fn shorten(&mut self, encoded_bytes: usize) {
        let kept = |count: usize| count * MAX_UNASKED_BYTES / encoded_bytes;
        match self {
            Self::GetStorageRanges { accounts: hashes, .. }
            | Self::GetByteCodes { hashes, .. }
            | Self::GetAccessLists { hashes, .. } => hashes.truncate(kept(hashes.len())),
            Self::GetTrieNodes { paths, .. } => paths.truncate(kept(paths.len())),
            Self::GetTrieDiffs { sketches, .. } => sketches.truncate(kept(sketches.len())),
            Self::GetNamedDiffs { sketches, hashes, .. } => {
                sketches.truncate(kept(sketches.len()));
                hashes.truncate(sketches.len());
            }
            Self::GetTrees { trees, .. } => trees.truncate(kept(trees.len())),
            Self::GetNodes { nodes, keys, .. } if keys.is_empty() => {
                nodes.truncate(kept(nodes.len()));
            }
            Self::GetNodes { keys, .. } => keys.truncate(kept(keys.len())),
            Self::GetOutlines { paths, .. } => paths.truncate(kept(paths.len())),
            Self::GetAccountRange { .. }
            | Self::GetPiece { .. }
            | Self::GetBlocks { .. }
            | Self::GetChunks { .. }
            | Self::GetAncestors { .. }
            | Self::GetTip { .. }
            | Self::GetHandovers { .. } => unreachable!("a request without a list is short"),
        }
    }

    /// Encodes all of it, under an `id` that the reply will repeat.
    pub fn encode(&self, id: u64, encoding: Encoding) -> Raw {
        let subject = match self {
            Self::GetAccountRange { .. } => Subject::Accounts(encoding),
            Self::GetStorageRanges { .. } => Subject::Storage(encoding),
            Self::GetByteCodes { .. } => Subject::Codes(encoding),
            Self::GetTrieNodes { .. } => Subject::Nodes,
            Self::GetTrieDiffs { .. } => Subject::Diffs,
            Self::GetBlocks { .. } => Subject::Blocks,
            Self::GetChunks { .. } => Subject::Chunks,
            Self::GetPiece { .. } => Subject::Piece,
            Self::GetTrees { .. } => Subject::Trees,
            Self::GetNodes { .. } => Subject::NamedNodes,
            Self::GetNamedDiffs { .. } => Subject::NamedDiffs,
            Self::GetOutlines { .. } => Subject::Outlines,
            Self::GetHandovers { .. } => Subject::Handovers,
            Self::GetAncestors { .. } => Subject::Ancestors,
            Self::GetTip { .. } => Subject::Tip,
            Self::GetAccessLists { .. } => Subject::AccessLists(encoding),
        };
        Raw::build(Code::Request(subject), 0, |out| {
            id.encode(out);
            if let Some(root) = self.root() {
                root.encode(out);
            }
            match self {
                Self::GetAccountRange { span, .. } => {
                    span.first.encode(out);
                    span.last.encode(out);
                }
                Self::GetStorageRanges { accounts, span, .. } => {
                    accounts.encode(out);
                    put_bound(&span.first, &Span::ALL.first, out);
                    put_bound(&span.last, &Span::ALL.last, out);
                }
                Self::GetByteCodes { hashes, .. } => hashes.encode(out),
                Self::GetTrieNodes { paths, .. } => put_list(out, |out| put_path_sets(paths, out)),
                Self::GetTrieDiffs { salt, sketches, .. } => {
                    salt.encode(out);
                    put_list(out, |out| put_sketch_sets(sketches, out));
                }
                Self::GetPiece { node, span, .. } => {
                    pieces::put_name(node, out);
                    span.first.encode(out);
                    span.last.encode(out);
                }
                Self::GetTrees { trees, .. } => {
                    put_list(out, |out| trees.iter().for_each(|it| pieces::put_root(it, out)));
                }
                Self::GetNodes { nodes, keys, .. } => {
                    put_list(out, |out| nodes.iter().for_each(|it| pieces::put_name(it, out)));
                    keys.encode(out);
                }
                Self::GetNamedDiffs { salt, sketches, hashes, .. } => {
                    salt.encode(out);
                    put_list(out, |out| put_sketch_sets(sketches, out));
                    hashes.encode(out);
                }
                Self::GetOutlines { tree, paths, .. } => {
                    pieces::put_tree(*tree, out);
                    put_list(out, |out| {
                        paths.iter().for_each(|it| it.to_compact().as_slice().encode(out))
                    });
                }
                Self::GetChunks { wanted, .. } => wanted.encode(out),
                Self::GetHandovers { first, .. } => first.encode(out),
                Self::GetTip { number, .. } => number.encode(out),
                Self::GetAncestors { block, .. } => {
                    block.number.encode(out);
                    block.hash.encode(out);
                }
                Self::GetAccessLists { hashes, .. } if encoding == Encoding::Snap => {
                    hashes.encode(out)
                }
                Self::GetAccessLists { hashes, .. } => return hashes.encode(out),
                Self::GetBlocks { first, count, .. } => {
                    first.encode(out);
                    count.encode(out);
                }
            }
            self.bytes().encode(out);
            if let Self::GetAccountRange { known, .. } | Self::GetStorageRanges { known, .. } = self
                && encoding == Encoding::Packed
                && *known > 0
            {
                known.encode(out);
            }
        })
    }

    /// Decodes a message of [`Class::Request`](crate::Class::Request) into its id, the encoding
    /// that its answer must have, and the request. A span may end before it starts.
    pub fn decode(raw: &Raw) -> Result<(u64, Encoding, Self), Malformed> {
        let (Code::Request(subject), mut fields) = raw.open()? else { return Err(Malformed) };
        let id = fields.item()?;
        let request = match subject {
            Subject::Accounts(encoding) => Self::GetAccountRange {
                root: fields.item()?,
                span: Span { first: fields.item()?, last: fields.item()? },
                bytes: fields.item()?,
                known: known(&mut fields, encoding)?,
            },
            Subject::Storage(encoding) => Self::GetStorageRanges {
                root: fields.item()?,
                accounts: fields.list()?.take(MAX_ITEMS, Reader::item)?,
                span: Span {
                    first: bound(fields.string()?, Span::ALL.first)?,
                    last: bound(fields.string()?, Span::ALL.last)?,
                },
                bytes: fields.item()?,
                known: known(&mut fields, encoding)?,
            },
            Subject::Codes(_) => Self::GetByteCodes {
                hashes: fields.list()?.take(MAX_ITEMS, Reader::item)?,
                bytes: fields.item()?,
            },
            Subject::Nodes => Self::GetTrieNodes {
                root: fields.item()?,
                paths: path_sets(fields.list()?)?,
                bytes: fields.item()?,
            },
            Subject::Diffs => Self::GetTrieDiffs {
                root: fields.item()?,
                salt: fields.item()?,
                sketches: sketch_sets(fields.list()?, &raw.payload)?,
                bytes: fields.item()?,
            },
            Subject::Piece => Self::GetPiece {
                node: pieces::name(&mut fields)?,
                span: Span { first: fields.item()?, last: fields.item()? },
                bytes: fields.item()?,
            },
            Subject::Trees => Self::GetTrees {
                trees: fields.list()?.take(MAX_ITEMS, pieces::root)?,
                bytes: fields.item()?,
            },
            Subject::NamedNodes => Self::GetNodes {
                nodes: fields.list()?.take(MAX_ITEMS, pieces::name)?,
                keys: fields.list()?.take(MAX_ITEMS, Reader::item)?,
                bytes: fields.item()?,
            },
            Subject::NamedDiffs => Self::GetNamedDiffs {
                salt: fields.item()?,
                sketches: sketch_sets(fields.list()?, &raw.payload)?,
                hashes: fields.list()?.take(MAX_ITEMS, Reader::item)?,
                bytes: fields.item()?,
            },
            Subject::Outlines => Self::GetOutlines {
                tree: pieces::tree(&mut fields)?,
                paths: fields.list()?.take(MAX_ITEMS, pieces::path)?,
                bytes: fields.item()?,
            },
            Subject::Chunks => Self::GetChunks { wanted: fields.item()?, bytes: fields.item()? },
            Subject::Handovers => {
                Self::GetHandovers { first: fields.item()?, bytes: fields.item()? }
            }
            Subject::Tip => Self::GetTip { number: fields.item()?, bytes: fields.item()? },
            Subject::Ancestors => Self::GetAncestors {
                block: BlockRef { number: fields.item()?, hash: fields.item()? },
                bytes: fields.item()?,
            },
            Subject::AccessLists(encoding) => Self::GetAccessLists {
                hashes: fields.list()?.take(MAX_ACCESS_LISTS, Reader::item)?,
                bytes: if encoding == Encoding::Snap { fields.item()? } else { MAX_SOFT_BYTES },
            },
            Subject::Blocks => Self::GetBlocks {
                first: fields.item()?,
                count: fields.item()?,
                bytes: fields.item()?,
            },
        };
        let encoding =
            if raw.protocol == Protocol::Snap { Encoding::Snap } else { Encoding::Packed };
        fields.finish((id, encoding, request))
    }
}

/// The last field of a packed request for a range, which is left out if it is zero.
fn known(fields: &mut Reader, encoding: Encoding) -> Result<u8, Malformed> {
    if encoding == Encoding::Snap || fields.is_empty() { Ok(0) } else { fields.item() }
}

/// An end of a storage span is left empty when it is the tree's own.
fn put_bound(key: &B256, default: &B256, out: &mut Vec<u8>) {
    let key = if key == default { &[] } else { key.as_slice() };
    key.encode(out);
}

fn bound(bytes: &[u8], default: B256) -> Result<B256, Malformed> {
    if bytes.is_empty() { Ok(default) } else { padded(bytes) }
}

/// Where snap/1 has a string for a key, other clients read a short one as a number.
fn padded(key: &[u8]) -> Result<B256, Malformed> {
    if key.len() <= 32 { Ok(B256::left_padding_from(key)) } else { Err(Malformed) }
}

/// A set is one path of the account tree, or an account's key and paths of its storage.
fn put_path_sets(paths: &[Option<(Tree, Path)>], out: &mut Vec<u8>) {
    /// 66 nibbles, which is longer than any key.
    const IMPOSSIBLE: [u8; 34] = [0; 34];
    let one_set = |a: &Option<_>, b: &Option<_>| match (a, b) {
        (Some((Tree::Storage(a), _)), Some((Tree::Storage(b), _))) => a == b,
        _ => false,
    };
    for set in paths.chunk_by(one_set) {
        put_list(out, |out| {
            if let Some((Tree::Storage(account), _)) = set[0] {
                account.encode(out);
            }
            for place in set {
                match place {
                    Some((_, path)) => path.to_compact().as_slice().encode(out),
                    None => IMPOSSIBLE.encode(out),
                }
            }
        });
    }
}

fn path_sets(mut sets: Reader) -> Result<Vec<Option<(Tree, Path)>>, Malformed> {
    let mut paths = Vec::new();
    while !sets.is_empty() && paths.len() < MAX_ITEMS {
        let mut set = sets.list()?;
        let first = set.string()?;
        if set.is_empty() {
            paths.push(place(Tree::Accounts, first));
        } else {
            let tree = Tree::Storage(padded(first)?);
            paths.extend(set.take(MAX_ITEMS - paths.len(), |set| Ok(place(tree, set.string()?)))?);
        }
    }
    Ok(paths)
}

fn place(tree: Tree, compact: &[u8]) -> Option<(Tree, Path)> {
    if compact.is_empty() {
        return Some((tree, Path::ROOT));
    }
    // A path flagged as a leaf's names a value, not a node.
    let (path, leaf) = Path::ROOT.join_compact(compact).ok()?;
    (!leaf).then_some((tree, path))
}

/// A set is the key of an account, which is empty for the account tree, and sketches of that tree.
fn put_sketch_sets(sketches: &[(Tree, Bytes)], out: &mut Vec<u8>) {
    for set in sketches.chunk_by(|a, b| a.0 == b.0) {
        put_list(out, |out| {
            pieces::put_tree(set[0].0, out);
            set.iter().for_each(|(_, sketch)| sketch.encode(out));
        });
    }
}

fn sketch_sets(mut sets: Reader, payload: &Bytes) -> Result<Vec<(Tree, Bytes)>, Malformed> {
    let mut sketches = Vec::new();
    while !sets.is_empty() && sketches.len() < MAX_ITEMS {
        let mut set = sets.list()?;
        let tree = pieces::tree(&mut set)?;
        let sketch = |set: &mut Reader| Ok((tree, payload.slice_ref(set.string()?)));
        sketches.extend(set.take(MAX_ITEMS - sketches.len(), sketch)?);
    }
    Ok(sketches)
}
