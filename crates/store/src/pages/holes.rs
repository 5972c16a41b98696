//! Holes: the empty children of a branch of the index, as a page or a delta names them.
//!
//! Compaction removes a clear record with its file, while the page that it hid may stay in an older one. So the
//! newest record under each branch names that branch's holes (`write/holes.rs`). The root needs that record anyway,
//! so a store whose live pages are sound can always tell them from the dead ones.
//!
//! They come before the record's heading, and most records have none.

use larkspur_trie::{Malformed, Path};

use crate::codec::{put_bytes, require, take_bytes};

/// What they start with. A heading starts with the length of an account's key, which is 0 or 32.
const MARKER: u8 = 1;

/// The holes that one record names, from the deepest branch up.
#[derive(Clone, Debug, Default)]
pub(crate) struct Holes(Vec<Fork>);

/// The branch at `depth` on the record's path, which has a child for each bit of `children`. Those from `top`
/// down to it have only the child on that path.
#[derive(Clone, Copy, Debug)]
struct Fork {
    top: u8,
    depth: u8,
    children: u16,
}

impl Holes {
    /// Adds a branch that is above those that it has.
    pub(crate) fn add(&mut self, depth: usize, children: u16) {
        let depth = depth as u8;
        match self.0.last_mut() {
            Some(fork) if fork.top == depth + 1 && children.is_power_of_two() => fork.top = depth,
            _ => self.0.push(Fork { top: depth, depth, children }),
        }
    }

    /// The branches that it names above the page at `page`, each with a bit for every child.
    pub(crate) fn branches(&self, page: &Path) -> impl Iterator<Item = (Path, u16)> {
        self.0.iter().flat_map(move |fork| {
            let depth = usize::from(fork.depth);
            (fork.top.into()..page.depth().min(depth + 1)).map(move |at| {
                let children = if at == depth { fork.children } else { 0 };
                (Path::new(page.first_key(), at), children | 1 << page.nibble(at))
            })
        })
    }

    pub(crate) fn put(&self, out: &mut Vec<u8>) {
        let mut bytes = Vec::new();
        for Fork { top, depth, children } in &self.0 {
            bytes.extend([top, depth]);
            bytes.extend(children.to_le_bytes());
        }
        out.push(MARKER);
        put_bytes(&bytes, out);
    }

    pub(crate) fn take(input: &mut &[u8]) -> Result<Self, Malformed> {
        let (forks, rest) = Self::skip(input)?.as_chunks();
        require(rest.is_empty())?;
        let fork = |&[top, depth, low, high]: &[u8; 4]| Fork {
            top,
            depth,
            children: u16::from_le_bytes([low, high]),
        };
        Ok(Self(forks.iter().map(fork).collect()))
    }

    /// Passes over any that `input` starts with, and returns them undecoded.
    #[inline]
    pub(super) fn skip<'a>(input: &mut &'a [u8]) -> Result<&'a [u8], Malformed> {
        let [MARKER, rest @ ..] = *input else { return Ok(&[]) };
        *input = rest;
        take_bytes(input)
    }
}
