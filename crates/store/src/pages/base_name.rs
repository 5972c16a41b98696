//! Reading a base without its delta, or a delta without its base.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use super::record::Heading;
use super::table::{tag, take_tag};
use crate::Result;
use crate::files::{Location, Log, RecordKind};

/// A digest of what a base and each of its deltas say alike: the tree, the path and the base's tag.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct BaseName(u64);

impl BaseName {
    /// Reads and checksums one record of a page, and returns what that begins with.
    pub(crate) fn read(
        log: &Log,
        (at, kind): (Location, RecordKind),
        buffer: &mut Vec<u8>,
    ) -> Result<(Heading, Self)> {
        let len = at.bytes() as usize;
        buffer.resize(len.max(buffer.len()), 0);
        let body = log.read(at, kind, &mut buffer[..len])?;
        let mut body = &buffer[body];
        let heading = Heading::take(&mut body)?;
        let tag = if kind == RecordKind::Page { tag(&heading.node) } else { take_tag(&mut body)? };
        let hasher = BuildHasherDefault::<DefaultHasher>::default();
        Ok((heading, Self(hasher.hash_one((heading.tree, heading.path, tag)))))
    }
}
