//! The follower's notes, in the store.

use alloy_primitives::B256;
use larkspur_gateway::{BlockRef, FollowerNotes, Tag, Upstream};
use larkspur_store::{Reader, SourceNotes, Tagged};
use tracing::warn;

use crate::TagError;
use crate::driver::shared::Shared;

/// The saved notes, without their tags if the operator has named the floor's hash as `forgotten`.
pub(super) fn load(reader: &Reader, forgotten: Option<B256>) -> FollowerNotes {
    let saved = reader.source_notes();
    let block = |it: Option<Tagged>| it.map(|Tagged { number, hash }| BlockRef { number, hash });
    // Format 12 has the newest head in either place.
    let heads = [saved.newest, reader.chain_notes().new_branch].into_iter().flatten();
    let newest = heads.max_by_key(|it| (it.timestamp_ms, it.number));
    if let Some(floor) = saved.finalized.filter(|it| Some(it.hash) == forgotten) {
        warn!("block {} no longer counts as finalized (--forget-finalized)", floor.number);
        return FollowerNotes { newest, ..FollowerNotes::default() };
    }
    FollowerNotes {
        safe: block(saved.safe),
        finalized: block(saved.finalized),
        descendant: block(saved.descendant),
        newest,
    }
}

/// Makes the follower's notes durable, if they have changed.
pub(in crate::driver) fn save_notes(shared: &Shared) -> Result<(), TagError> {
    let follower = shared.follower.get().ok_or(TagError::Starting)?;
    let reader = shared.store.reader().ok_or(TagError::Starting)?;
    // This runs under the store's lock, so a slow save never puts older notes over newer ones.
    let change = |saved: &mut SourceNotes| {
        let notes = follower.lock().notes(shared.uptime());
        let tagged =
            |it: Option<BlockRef>| it.map(|BlockRef { number, hash }| Tagged { number, hash });
        *saved = SourceNotes {
            abandoned: Vec::new(),
            safe: tagged(notes.safe),
            finalized: tagged(notes.finalized),
            newest: notes.newest,
            descendant: tagged(notes.descendant),
        };
    };
    Ok(reader.change_source_notes(change)?)
}

/// See [`Backend::tagged_block`](crate::Backend::tagged_block).
pub(in crate::driver) fn tagged_block(
    shared: &Shared,
    tag: Tag,
    upstream: &dyn Upstream,
) -> Result<Option<BlockRef>, TagError> {
    let follower = shared.follower.get().ok_or(TagError::Starting)?;
    let block = larkspur_gateway::tagged_block(tag, follower, upstream)?;
    save_notes(shared)?;
    Ok(block)
}
