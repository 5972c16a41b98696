//! The pages and deltas of formats 10 to 12. They stay in the log, and get today's shape whenever they are read.
//!
//! | record | after the heading, which is today's |
//! |---|---|
//! | base | for each section: its path, its node unless it is the whole page, and its packed leaves |
//! | delta | the base's tag, a byte, the sections that differ, and the changes |
//!
//! Such a delta could split sections, which today's cannot. So only its changes are taken, and the next write
//! to its page hashes the sections that they fall into.

use larkspur_trie::{Kind, Malformed, Packer, Path, Subtree, Unpacker, head};

use crate::codec::{require, take_byte, take_bytes, take_node, take_path};

/// A section of a base.
pub(crate) struct Section<'a> {
    pub subtree: Subtree,
    /// Its first key is packed after the section's path, where today's is packed after the page's.
    leaves: &'a [u8],
}

impl Section<'_> {
    /// Appends its leaves to `out`, as a page at `page` has them today.
    pub(crate) fn repack(
        &self,
        kind: Kind,
        page: &Path,
        out: &mut Vec<u8>,
    ) -> Result<(), Malformed> {
        let rest = self.repack_first(kind, page, out)?;
        out.extend_from_slice(rest);
        Ok(())
    }

    /// The same for its first leaf alone. Returns all that follows, which is packed as it is today.
    pub(crate) fn repack_first(
        &self,
        kind: Kind,
        page: &Path,
        out: &mut Vec<u8>,
    ) -> Result<&[u8], Malformed> {
        let mut rest = self.leaves;
        let mut unpacker = Unpacker::after(head(self.subtree.path.first_key()));
        let (key, value) = unpacker.unpack(kind, &mut rest)?;
        require(page.covers(&key))?;
        Packer::under(kind, page, &key).pack(&key, value, out);
        Ok(rest)
    }
}

/// The sections of the base of `page`, from what follows its heading.
pub(crate) fn sections<'a>(
    page: &Subtree,
    mut rest: &'a [u8],
) -> Result<Vec<Section<'a>>, Malformed> {
    let mut sections = Vec::with_capacity(16);
    while !rest.is_empty() {
        let path = take_path(&mut rest, &page.path)?;
        let node = if path == page.path { page.node } else { take_node(&mut rest)? };
        sections.push(Section { subtree: Subtree { path, node }, leaves: take_bytes(&mut rest)? });
    }
    require(!sections.is_empty())?;
    Ok(sections)
}

/// The changes of a delta, from what follows its tag.
pub(crate) fn changes(mut rest: &[u8]) -> Result<&[u8], Malformed> {
    require(take_byte(&mut rest)? <= 1)?;
    take_bytes(&mut rest)?;
    Ok(rest)
}
