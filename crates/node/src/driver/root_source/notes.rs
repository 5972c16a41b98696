//! The follower's notes, in the store.

use alloy_primitives::B256;
use larkspur_chain::TrustedHeader;
use larkspur_gateway::{BlockRef, FollowerNotes, Run, Tag, Upstream};
use larkspur_store::{Reader, SourceNotes, Tagged};
use tracing::warn;

use crate::TagError;
use crate::driver::shared::Shared;

/// Later formats have saved a descendant by the time that the head is so far above the floor.
const STALE_FLOOR: u64 = 64;

/// The saved notes, without their tags if the operator has named the floor's hash as `forgotten`.
pub(super) fn load(
    reader: &Reader,
    held: &[TrustedHeader],
    forgotten: Option<B256>,
) -> FollowerNotes {
    let saved = reader.source_notes();
    let block = |it: Option<Tagged>| it.map(|Tagged { number, hash }| BlockRef { number, hash });
    // Format 12 has the newest head in either place.
    let heads = [saved.newest, reader.chain_notes().new_branch].into_iter().flatten();
    let newest = heads.max_by_key(|it| (it.timestamp_ms, it.number));
    if let Some(floor) = saved.finalized.filter(|it| Some(it.hash) == forgotten) {
        warn!("block {} no longer counts as finalized (--forget-finalized)", floor.number);
        return FollowerNotes { newest, ..FollowerNotes::default() };
    }
    // Format 12 saved no descendant. Its node has followed the source from the floor to its held roots.
    let above_floor = |it: &&TrustedHeader| {
        saved.finalized.is_some_and(|floor| floor.number + STALE_FLOOR < it.number)
    };
    let followed =
        held.first().filter(above_floor).map(|it| BlockRef { number: it.number, hash: it.hash() });
    let walked = block(saved.walked_from).zip(block(saved.walked_to));
    FollowerNotes {
        walked: walked.map(|(upper, lower)| Run { upper, lower }),
        safe: block(saved.safe),
        finalized: block(saved.finalized),
        descendant: block(saved.descendant).or(followed),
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
            walked_from: tagged(notes.walked.map(|run| run.upper)),
            walked_to: tagged(notes.walked.map(|run| run.lower)),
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
