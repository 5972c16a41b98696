//! The bytes of fingerprints and of diffs.
//!
//! Both are lists of disjoint paths under one node, and both spell those paths as the trie that
//! they form, so that a part costs a few bits besides what is said of it. Whatever decodes is
//! ascending and disjoint.

use alloy_primitives::B256;

use super::{Diff, Entry, Fingerprints, children, only};
use crate::{Kind, Leaves, Malformed, Packer, Path, Unpacker};

/// The most parts that fingerprints may have: twice as many as ours do.
const MAX_FINGERPRINTS: usize = 64;

/// The most entries that a diff may have. One can take two bits on the wire and a hundred bytes in
/// memory, so this bounds what decoding a diff can cost.
const MAX_ENTRIES: usize = 8192;

/// In place of a branch's mask, it says that a path follows.
const EXTENSION: u16 = 0;

/// The tag of a child that has parts below it. Other tags say what kind of part the child is.
const INNER: u8 = 0;
const FINGERPRINT: u8 = 1;
const SAME: u8 = 1;
const HASH: u8 = 2;
const LEAVES: u8 = 3;

/// What an encoded list holds for one path: a fingerprint, or an entry of a diff.
trait Part: Sized {
    /// The size of a tag.
    const TAG_BITS: usize;
    /// The most parts that are decoded.
    const MOST: usize;

    fn tag(&self) -> u8;
    fn put(&self, kind: Kind, out: &mut Vec<u8>);
    fn take(tag: u8, kind: Kind, input: &mut &[u8]) -> Result<Self, Malformed>;
}

impl Fingerprints {
    /// Their path, and then their parts if there are any.
    pub fn encode(&self) -> Vec<u8> {
        let mut out = Vec::with_capacity(8 + 2 * self.parts.len());
        put_path(&self.path, &Path::ROOT, &mut out);
        put_parts(&self.parts, self.path, Kind::Slot, &mut out);
        out
    }

    /// Decodes only their path.
    pub fn path_in(mut input: &[u8]) -> Result<Path, Malformed> {
        take_path(&Path::ROOT, &mut input)
    }

    /// Decodes all of `input`.
    pub fn decode(mut input: &[u8]) -> Result<Self, Malformed> {
        let path = take_path(&Path::ROOT, &mut input)?;
        Ok(Self { path, parts: take_parts(path, Kind::Slot, input)? })
    }
}

impl Diff {
    /// Encodes the diff of the node at `path`, in a tree of `kind`. An empty diff has no bytes.
    pub fn encode(&self, kind: Kind, path: Path) -> Vec<u8> {
        let mut out = Vec::new();
        put_parts(&self.0, path, kind, &mut out);
        out
    }

    /// Decodes all of `input`. It checks the paths only, not the leaves that are said to be there.
    pub fn decode(kind: Kind, path: Path, input: &[u8]) -> Result<Self, Malformed> {
        take_parts(path, kind, input).map(Self)
    }
}

impl Part for u8 {
    const TAG_BITS: usize = 1;
    const MOST: usize = MAX_FINGERPRINTS;

    fn tag(&self) -> u8 {
        FINGERPRINT
    }

    fn put(&self, _: Kind, out: &mut Vec<u8>) {
        out.push(*self);
    }

    fn take(tag: u8, _: Kind, input: &mut &[u8]) -> Result<Self, Malformed> {
        if tag == FINGERPRINT { take_byte(input) } else { Err(Malformed) }
    }
}

impl Part for Entry {
    const TAG_BITS: usize = 2;
    const MOST: usize = MAX_ENTRIES;

    fn tag(&self) -> u8 {
        match self {
            Self::Same => SAME,
            Self::Hash(_) => HASH,
            Self::Leaves(_) => LEAVES,
        }
    }

    fn put(&self, kind: Kind, out: &mut Vec<u8>) {
        match self {
            Self::Same => {}
            Self::Hash(hash) => out.extend(hash),
            Self::Leaves(leaves) => {
                out.push(u8::try_from(leaves.len()).expect("an entry has at most 255 leaves"));
                let mut packer = Packer::new(kind);
                leaves.iter().for_each(|(key, value)| packer.pack(key, value.into(), out));
            }
        }
    }

    fn take(tag: u8, kind: Kind, input: &mut &[u8]) -> Result<Self, Malformed> {
        match tag {
            SAME => Ok(Self::Same),
            HASH => Ok(Self::Hash(B256::from_slice(take_bytes(32, input)?))),
            LEAVES => {
                let mut unpacker = Unpacker::default();
                let mut leaves = Leaves::default();
                for _ in 0..take_byte(input)? {
                    let (key, value) = unpacker.unpack(kind, input)?;
                    leaves.push_value(key, value);
                }
                Ok(Self::Leaves(leaves))
            }
            _ => Err(Malformed),
        }
    }
}

fn put_parts<T: Part>(parts: &[(Path, T)], path: Path, kind: Kind, out: &mut Vec<u8>) {
    let tag = |(child, parts): &(Path, &[(Path, T)])| only(parts, child).map_or(INNER, T::tag);
    // A part at the top itself is written as an extension of no nibbles.
    let children: Vec<_> = match only(parts, &path) {
        Some(_) => vec![(path, parts)],
        None => children(parts, path).collect(),
    };
    match &children[..] {
        [] => {}
        [child] => {
            out.extend(EXTENSION.to_be_bytes());
            put_path(&child.0, &path, out);
            out.push(tag(child));
        }
        _ => {
            let bit = |(child, _): &(Path, _)| 1u16 << child.nibble(path.depth());
            out.extend(children.iter().map(bit).sum::<u16>().to_be_bytes());
            let tags = children.iter().rfold(0u32, |tags, it| tags << T::TAG_BITS | tag(it) as u32);
            out.extend(&tags.to_le_bytes()[..(children.len() * T::TAG_BITS).div_ceil(8)]);
        }
    }
    for (child, parts) in children {
        match only(parts, &child) {
            Some(part) => part.put(kind, out),
            None => put_parts(parts, child, kind, out),
        }
    }
}

fn take_parts<T: Part>(
    path: Path,
    kind: Kind,
    mut input: &[u8],
) -> Result<Vec<(Path, T)>, Malformed> {
    // Most are of one branch.
    let mut parts = Vec::with_capacity(16);
    if !input.is_empty() {
        take_node(path, kind, &mut input, &mut parts)?;
    }
    if input.is_empty() { Ok(parts) } else { Err(Malformed) }
}

/// Each recursive call has a longer path, so the depth is at most 64.
fn take_node<T: Part>(
    path: Path,
    kind: Kind,
    input: &mut &[u8],
    parts: &mut Vec<(Path, T)>,
) -> Result<(), Malformed> {
    let mut take_child = |child: Path, tag: u8, input: &mut &[u8]| {
        if parts.len() == T::MOST || (tag == INNER && child == path) {
            return Err(Malformed);
        }
        if tag == INNER {
            return take_node(child, kind, input, parts);
        }
        parts.push((child, T::take(tag, kind, input)?));
        Ok(())
    };
    let mask = u16::from_be_bytes([take_byte(input)?, take_byte(input)?]);
    if mask == EXTENSION {
        let child = take_path(&path, input)?;
        return take_child(child, take_byte(input)?, input);
    }
    if path.depth() == 64 {
        return Err(Malformed);
    }
    let tags = take_bytes((mask.count_ones() as usize * T::TAG_BITS).div_ceil(8), input)?;
    for (index, nibble) in (0..16).filter(|nibble| mask >> nibble & 1 == 1).enumerate() {
        let bit = index * T::TAG_BITS;
        take_child(
            path.child(nibble),
            tags[bit / 8] >> (bit % 8) & ((1 << T::TAG_BITS) - 1),
            input,
        )?;
    }
    Ok(())
}

/// Writes a path's depth, and those of its bytes that are not wholly its ancestor's.
fn put_path(path: &Path, ancestor: &Path, out: &mut Vec<u8>) {
    out.push(path.depth() as u8);
    out.extend(&path.first_key()[ancestor.depth() / 2..path.depth().div_ceil(2)]);
}

fn take_path(ancestor: &Path, input: &mut &[u8]) -> Result<Path, Malformed> {
    let depth = usize::from(take_byte(input)?);
    let mut key = *ancestor.first_key();
    let own = key.0.get_mut(ancestor.depth() / 2..depth.div_ceil(2)).ok_or(Malformed)?;
    own.copy_from_slice(take_bytes(own.len(), input)?);
    let path = Path::new(&key, depth);
    if ancestor.leads_to(&path) { Ok(path) } else { Err(Malformed) }
}

fn take_bytes<'a>(count: usize, input: &mut &'a [u8]) -> Result<&'a [u8], Malformed> {
    input.split_off(..count).ok_or(Malformed)
}

fn take_byte(input: &mut &[u8]) -> Result<u8, Malformed> {
    input.split_off_first().copied().ok_or(Malformed)
}
