//! The files in which format 10 kept blocks. That format is released, so how they are read must not change.
//!
//! They are removed only once the block log durably has what was in them. What it has already is never
//! replaced, so an import can be begun any number of times.

use alloy_primitives::Bytes;
use alloy_rlp::{Decodable, RlpDecodable};
use larkspur_chain::TrustedHeader;

use super::Anchor;
use super::contents::{Contents, Kind, Place, SavedBlock};
use crate::Result;
use crate::files::{Folder, Name};
use crate::meta::digest;

/// The file `submitted`, before its checksum.
#[derive(RlpDecodable)]
struct Submitted {
    header: TrustedHeader,
    block: Bytes,
}

/// Of two blocks with one number, that in the earlier of these files counts.
fn names() -> impl Iterator<Item = Name> {
    let names = [Name::Submitted, Name::Blocks, Name::SubmittedDraft, Name::BlocksDraft];
    names.into_iter().chain((0..8).map(Name::Applied))
}

/// Adds to `contents` what it lacks of these files. Returns the blocks added, unless there is no such file.
pub(super) fn read_into(
    folder: &Folder,
    contents: &mut Contents,
) -> Result<Option<Vec<SavedBlock>>> {
    let present = folder.names()?;
    let mut added = None;
    for name in names().filter(|name| present.contains(name)) {
        let added = added.get_or_insert_with(Vec::new);
        let bytes = read(folder, name)?;
        let blocks = match name {
            Name::Blocks => alloy_rlp::decode_exact(bytes).unwrap_or_default(),
            // The end of a longer block may follow it.
            Name::Applied(_) => {
                SavedBlock::decode(&mut &bytes[..]).map_or(Vec::new(), |it| vec![it])
            }
            Name::Submitted => {
                let Some(Submitted { header, block }) = submitted(&bytes) else { continue };
                let signed = header.signed().clone();
                if contents.ending.floor.declared.is_none() {
                    contents.ending.floor = Anchor::default().with_confirmed(&header);
                }
                vec![SavedBlock { signed, block }]
            }
            _ => continue,
        };
        for saved in blocks {
            let is_new = !contents.of(Kind::Checked).contains_key(&saved.number());
            if is_new && saved.signed.header.names_block(&saved.block) {
                contents.add(Kind::Checked, &saved, Place::Imported(Box::new(saved.clone())));
                added.push(saved);
            }
        }
    }
    Ok(added)
}

/// Durably removes them.
pub(super) fn remove(folder: &Folder) -> Result<()> {
    names().try_for_each(|name| folder.remove(name))?;
    folder.sync()
}

fn submitted(bytes: &[u8]) -> Option<Submitted> {
    let (body, sum) = bytes.split_last_chunk()?;
    if digest(body).to_le_bytes() != *sum {
        return None;
    }
    alloy_rlp::decode_exact(body).ok()
}

fn read(folder: &Folder, name: Name) -> Result<Vec<u8>> {
    let Some(file) = folder.open(name)? else { return Ok(Vec::new()) };
    let mut bytes = vec![0; file.size()? as usize];
    folder.read_until_sure(|| folder.read_or_zeros(&file, &mut bytes, 0))?;
    Ok(bytes)
}
