//! What every thread but the writer sees of the store.

use std::collections::{BTreeMap, VecDeque};
use std::ops::{Range, RangeInclusive};
use std::path::Path;
use std::sync::Arc;

use alloy_primitives::{B256, Bytes};
use larkspur_chain::{BlockRef, Header, TrustedHeader};
use larkspur_trie::VerifiedNodes;
use parking_lot::RwLock;

use super::OldBlocks;
use super::sharing::{Sharing, Sources};
use super::view::View;
use crate::files::{LogPosition, Name};
use crate::index::{Version, Walk};
use crate::scrub::Extent;
use crate::shared::Shared;
use crate::{
    ChainNotes, DiskUse, Options, Packed, Proofs, Result, SavedBlock, SourceNotes, proof_log,
};

/// Pages that are measured under one lock of the index.
const MEASURED_TOGETHER: usize = 192;

/// A handle for reading, cheap to clone. It never waits for the writer's disk.
#[derive(Clone)]
pub struct Reader {
    pub(super) shared: Arc<Shared>,
    published: Arc<RwLock<Published>>,
    options: Arc<Options>,
}

/// What the writer has made visible.
#[derive(Debug)]
pub(super) struct Published {
    /// Roots that are complete and durable, oldest first.
    pub(super) held: VecDeque<(TrustedHeader, View)>,
    /// The numbers of the roots that were given up for memory or time, and would otherwise still be held. With each is
    /// whether it was skipped after an absence.
    given_up: BTreeMap<u64, bool>,
    /// See [`Reader::note_merged`].
    merged: BTreeMap<u64, B256>,
    /// The local tree as it is, complete or not.
    working: View,
    sharing: Sharing,
    pub(super) disk_use: Option<DiskUse>,
    /// How far the files have been checked, and what share of them that is.
    checked: (LogPosition, f64),
    replayed_share: Option<f64>,
}

/// The room that the parts of a store take on disk, in bytes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Sizes {
    /// Pages as they were last written whole: packed leaves, and their tables.
    pub pages: u64,
    /// The changes to those pages since.
    pub deltas: u64,
    /// Code.
    pub code: u64,
    /// Records that later ones have replaced, and that compaction will free.
    pub garbage: u64,
    /// The snapshot of the index.
    pub index: u64,
    /// Room that is kept for compacting a full disk.
    pub reserve: u64,
}

impl std::fmt::Debug for Reader {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Reader").finish_non_exhaustive()
    }
}

impl Reader {
    pub(crate) fn new(shared: Arc<Shared>, working: View, options: Options) -> Self {
        let published = Published {
            held: VecDeque::new(),
            given_up: BTreeMap::new(),
            merged: BTreeMap::new(),
            sharing: Sharing::default(),
            disk_use: None,
            checked: Default::default(),
            replayed_share: None,
            working,
        };
        Self { shared, published: Arc::new(RwLock::new(published)), options: Arc::new(options) }
    }

    /// Packs `proven` into this store's pages, for [`Store::write_packed`](crate::Store::write_packed). It reads nothing.
    pub fn pack(&self, proven: &larkspur_trie::Proven) -> Packed {
        let mut packed = Packed::new(proven, &self.options);
        // This only improves an estimate, which is not worth a wait for the writer.
        if let Some(index) = self.shared.index.try_read() {
            packed.note_stored_codes(|code| index.codes().contains_key(code));
        }
        packed
    }

    pub(crate) fn publish(&self, working: View) {
        self.published.write().working = working;
    }

    /// Makes the working view readable as `header`'s root, and keeps `retained` roots at most.
    pub(crate) fn hold(&self, header: TrustedHeader, retained: u32) {
        let Published { held, given_up, merged, working, sharing, .. } =
            &mut *self.published.write();
        // A root source's block that is not `header`'s parent has been reorganised away. Whether older
        // ones have is not known here, so readers must ask which of them lead to the head.
        let is_replaced = |old: &TrustedHeader| !header.is_final() && old.contradicts(&header);
        let oldest = header.number.saturating_sub(u64::from(retained).max(1) - 1);
        held.retain(|(old, _)| (oldest..header.number).contains(&old.number) && !is_replaced(old));
        given_up.retain(|number, _| (oldest..header.number).contains(number));
        merged.retain(|number, _| *number >= oldest);
        sharing.expire(oldest);
        held.push_back((header, working.clone()));
    }

    /// Gives up the roots from before `version`, except the newest.
    pub(crate) fn drop_roots_before(&self, version: Version) {
        let Published { held, given_up, sharing, .. } = &mut *self.published.write();
        sharing.drop_views_before(version);
        while held.len() > 1
            && let Some((header, _)) = held.pop_front_if(|(_, view)| view.version() < version)
        {
            given_up.insert(header.number, false);
        }
    }

    /// Counts the roots with these `numbers` as given up, since their blocks are applied together to save time.
    pub fn give_up_roots(&self, numbers: Range<u64>, is_after_absence: bool) {
        let oldest = numbers.end.saturating_sub(self.options.retained_roots.into());
        let in_window = numbers.start.max(oldest)..numbers.end;
        self.published.write().given_up.extend(in_window.map(|number| (number, is_after_absence)));
    }

    /// Notes that the blocks of these `headers` are applied in one write with a later one.
    pub fn note_merged<'a>(&self, headers: impl Iterator<Item = &'a TrustedHeader>) {
        self.published.write().merged.extend(headers.map(|it| (it.number, it.hash())));
    }

    /// How many more roots it would hold if it had the time, the memory, and the room under its bound.
    pub fn roots_given_up(&self) -> usize {
        self.published.read().given_up.len()
    }

    /// How many of those it has given up for lack of memory or room, and not by applying blocks together.
    pub fn roots_without_room(&self) -> usize {
        let Published { given_up, merged, .. } = &*self.published.read();
        given_up.keys().filter(|number| !merged.contains_key(number)).count()
    }

    /// How many of all it has skipped to catch up after an absence, which is no sign of too little of anything.
    pub fn roots_skipped_after_absence(&self) -> usize {
        self.published
            .read()
            .given_up
            .values()
            .filter(|is_after_absence| **is_after_absence)
            .count()
    }

    pub(crate) fn drop_held_roots(&self) {
        self.published.write().held.clear();
        self.drop_pivot_views();
    }

    pub(crate) fn drop_pivot_views(&self) {
        self.published.write().sharing.drop_views_before(Version::MAX);
    }

    /// Notes that peers may ask for pieces of `pivot`, and that these `nodes` help to find and prove them.
    pub fn share(&self, pivot: u64, nodes: VerifiedNodes) {
        self.published.write().sharing.add(pivot, nodes);
    }

    /// See [`Store::leave_pivots_before`](crate::Store::leave_pivots_before). Returns the newest that is left.
    pub(crate) fn leave_pivots_before(&self, number: u64) -> Option<u64> {
        let Published { working, sharing, .. } = &mut *self.published.write();
        sharing.drop_unless_shared();
        sharing.leave_pivots_before(number, working)
    }

    /// Keeps the working view as one of `pivot`.
    pub(crate) fn restore_pivot_view(&self, pivot: u64) {
        let Published { working, sharing, .. } = &mut *self.published.write();
        sharing.restore(pivot, working);
    }

    /// Adds `proofs` to those that the next opening [finds](crate::Store::saved_proofs), as far as the disk allows.
    pub fn save_proofs(&self, proofs: &Proofs) {
        self.shared.proofs.append(&self.shared.log, proofs, &self.options);
    }

    /// Has those, and the tree at earlier pivots, outlast a power cut. Call it after a [checkpoint](Self::checkpoint).
    pub fn sync_proofs(&self) {
        if self.shared.proofs.bytes() > 0 {
            proof_log::sync(self.shared.log.folder());
        }
    }

    /// Has the local tree kept once more when it next [leaves](crate::Store::leave_pivots_before) the shared `pivot`.
    pub fn return_to_pivot(&self, pivot: u64) {
        self.published.write().sharing.return_to(pivot);
    }

    /// Where a node that is named by its hash may be.
    pub fn sources(&self) -> Sources {
        let Published { held, working, sharing, .. } = &*self.published.read();
        Sources {
            complete: held.iter().rev().map(|(_, view)| view.clone()).collect(),
            partial: [&working.clone().with_orphans()]
                .into_iter()
                .chain(sharing.views())
                .cloned()
                .collect(),
            nodes: sharing.nodes().cloned(),
        }
    }

    /// The [flat size](crate::Store::stored_bytes) of the state of `header`, if its root is held.
    pub fn stored_bytes_at(&self, header: &TrustedHeader) -> Option<u64> {
        let Published { held, .. } = &*self.published.read();
        held.iter().rfind(|(it, _)| it.root == header.root).map(|(_, view)| view.stored_bytes)
    }

    /// The headers of the roots that are held, oldest first.
    pub fn held(&self) -> Vec<TrustedHeader> {
        self.published.read().held.iter().map(|(header, _)| header.clone()).collect()
    }

    /// The versions of those roots.
    pub(crate) fn held_versions(&self) -> Vec<Version> {
        self.published.read().held.iter().map(|(_, view)| view.version()).collect()
    }

    /// The numbers of the newest roots that are held with none missing between.
    pub fn held_numbers(&self) -> Option<RangeInclusive<u64>> {
        let published = self.published.read();
        let mut numbers = published.held.iter().rev().map(|(header, _)| header.number);
        let newest = numbers.next()?;
        let older = numbers.zip((0..newest).rev()).take_while(|(held, next)| held == next).count();
        Some(newest - older as u64..=newest)
    }

    /// The state at `root`, if that is held.
    pub fn at(&self, root: &B256) -> Option<View> {
        let published = self.published.read();
        published
            .held
            .iter()
            .rfind(|(header, _)| header.root == *root)
            .map(|(_, view)| view.clone())
    }

    /// The newest root that is held.
    pub fn latest(&self) -> Option<(TrustedHeader, View)> {
        self.published.read().held.back().cloned()
    }

    /// The local tree as it is now, for healing to compare. It may be no root of the network's.
    pub fn working(&self) -> View {
        self.published.read().working.clone()
    }

    /// The code with this hash. Code that a [`View`] names is there for as long as that is kept.
    pub fn code(&self, hash: &B256) -> Result<Option<Bytes>> {
        self.shared.code(hash)
    }

    /// How much [`code`](Self::code) would read: a little more than the code's size. This reads nothing.
    pub fn code_record_bytes(&self, hash: &B256) -> Option<usize> {
        self.shared.index.read().codes().get(hash).map(|record| record.bytes() as usize)
    }

    /// The [`code`](Self::code) for each of `hashes`, and faster if they are small.
    pub fn codes(&self, hashes: &[B256]) -> impl Iterator<Item = Result<Option<Bytes>>> {
        self.shared.codes(hashes)
    }

    /// Makes every write that has returned durable. The writer may go on meanwhile.
    pub fn checkpoint(&self) -> Result<()> {
        self.shared.log.sync()
    }

    /// Durably keeps `blocks`, which are all that wait to be applied. Only new ones are written.
    pub fn save_blocks(&self, blocks: &[SavedBlock]) -> Result<()> {
        self.shared.blocks.save_waiting(blocks)
    }

    /// What [`Self::save_blocks`] was last given, or until then all saved blocks after the base.
    pub fn waiting_blocks(&self) -> Result<Vec<SavedBlock>> {
        self.shared.blocks.waiting()
    }

    /// Durably keeps `notes`, in place of any before.
    pub fn save_chain_notes(&self, notes: ChainNotes) -> Result<()> {
        self.shared.blocks.save_notes(notes)
    }

    /// Those notes. This waits for a save that is under way.
    pub fn chain_notes(&self) -> ChainNotes {
        self.shared.blocks.notes()
    }

    /// What is durably known of the root source. This never waits for the disk.
    pub fn source_notes(&self) -> SourceNotes {
        self.shared.blocks.source_notes()
    }

    /// Makes a `change` to that durably, or not at all. One that changes nothing does not wait for the disk.
    pub fn change_source_notes(&self, change: impl Fn(&mut SourceNotes)) -> Result<()> {
        self.shared.blocks.change_source_notes(change)
    }

    /// Keeps `headers` in the header log, durably as far as the disk allows. Each displaces any other of its number.
    pub fn save_headers(&self, headers: &[Header]) {
        self.shared.headers.put(headers);
        self.shared.headers.sync();
    }

    /// Makes the headers of the blocks that have been applied durable in the header log, as far as the disk allows.
    pub fn sync_header_log(&self) {
        self.shared.headers.sync();
    }

    /// Lets the header log drop whole files of headers that are dated before `unix_ms`, and lie well below `base`.
    pub fn expire_headers(&self, unix_ms: u64, base: BlockRef) {
        self.shared.headers.expire(unix_ms, base);
    }

    /// The blocks that are kept for peers.
    pub fn old_blocks(&self) -> OldBlocks {
        OldBlocks::new(&self.shared, &self.published)
    }

    /// Adds to those all but the newest 48 MiB, which an opening leaves unread. It goes at sixteen times the pace of
    /// [`Self::scrub`], and gives up if `go_on` returns false.
    pub fn load_old_blocks(&self, go_on: impl Fn() -> bool) -> Result<()> {
        self.shared.blocks.load_older(&go_on)
    }

    /// Reads every page and code of every root, so that damage is found before they are needed.
    /// `go_on` is asked before each megabyte or so, and may wait. If it returns false, so does this.
    pub fn scrub(&self, go_on: impl Fn() -> bool) -> Result<bool> {
        self.shared.scrub(go_on)
    }

    /// Reads what the next opening will, at the pace of [`Self::scrub`], and returns the names of the
    /// files in which that would meet damage. The store then makes sure that it does not, with its next
    /// steps of maintenance. It must be open for writing.
    pub fn rehearse_opening(&self, go_on: impl Fn() -> bool) -> Result<Vec<String>> {
        crate::scrub::rehearse_opening(&self.shared.log, &go_on)
    }

    /// The names of the files that have been ended and have no parity yet, newest first.
    pub fn files_without_parity(&self) -> Result<Vec<String>> {
        Ok(self.shared.log.files_without_parity()?.iter().map(ToString::to_string).collect())
    }

    /// Gives those files parity, at sixteen times the pace of [`Self::scrub`]. The store must be open for writing.
    pub fn make_parity(&self, go_on: impl Fn() -> bool) -> Result<()> {
        crate::scrub::make_parity(&self.shared, &go_on)
    }

    /// Compares every file with its parity at the pace of [`Self::scrub`], and puts right whichever of the two is
    /// wrong. The store must be open for writing.
    pub fn scrub_parity(&self, go_on: impl Fn() -> bool) -> Result<()> {
        crate::scrub::scrub_parity(&self.shared, &go_on)
    }

    /// Reads the block log and the undo log from the device, and writes back what only the page cache has. Returns the
    /// names of the files that have lost records.
    pub fn scrub_side_logs(&self, go_on: impl Fn() -> bool) -> Result<Vec<String>> {
        crate::scrub::scrub_side_logs(&self.shared.log, &go_on)
    }

    /// Reads the newest 256 MiB of the log and every file without parity, as fast as the disk allows. That is what a
    /// start after a crash needs. One that has been stopped, or has found damage, goes on from there when it is called
    /// again in the same opening.
    pub fn check_files(&self, go_on: impl Fn() -> bool) -> Result<bool> {
        let (from, _) = self.published.read().checked;
        self.shared.check(&Extent::after_crash(&self.shared.log)?, from, |at, share| {
            self.published.write().checked = (at, share);
            go_on()
        })
    }

    /// Like [`Self::scrub`], as fast as the disk allows.
    pub fn check_all_files(&self, go_on: impl Fn() -> bool) -> Result<bool> {
        self.shared.check(&Extent::whole(&self.shared.log)?, LogPosition::default(), |_, _| go_on())
    }

    /// How far [`Self::check_files`] has come, from 0 to 1.
    pub fn checked_share(&self) -> f64 {
        self.published.read().checked.1
    }

    /// How far a [replay](crate::Store::replay) has come, from 0 to 1, while one is under way.
    pub fn replayed_share(&self) -> Option<f64> {
        self.published.read().replayed_share
    }

    pub(crate) fn set_replayed_share(&self, share: Option<f64>) {
        self.published.write().replayed_share = share;
    }

    /// Whether nobody else has a reader or a view. The writer has one reference itself.
    pub(crate) fn is_only_one(&self) -> bool {
        let published = self.published.read();
        let views = published.held.len() + published.sharing.views().count() + 1;
        Arc::strong_count(&self.shared) == views + 2
    }

    /// Makes a store in the new folder `dir` that shares this one's files by hard links.
    pub fn clone_to(&self, dir: &Path) -> Result<()> {
        self.shared.clone_to(dir)
    }

    pub(crate) fn set_disk_use(&self, disk_use: DiskUse) {
        self.published.write().disk_use = Some(disk_use);
    }

    /// The size of its files and the bound on that, as of the last step of maintenance.
    pub fn disk_use(&self) -> Option<DiskUse> {
        self.published.read().disk_use
    }

    /// The room that it takes on disk. This goes through the whole index.
    pub fn sizes(&self) -> Result<Sizes> {
        let Shared { log, index, .. } = &*self.shared;
        let mut walk = Walk::all();
        let size =
            |name| -> Result<u64> { Ok(log.folder().open(name)?.map_or(Ok(0), |it| it.size())?) };
        let mut sizes = Sizes {
            index: size(Name::Snapshot)?,
            reserve: size(Name::Reserve)?,
            ..Sizes::default()
        };
        while !walk.is_done() {
            for page in walk.next_pages(&index.read(), MEASURED_TOGETHER) {
                sizes.pages += page.stored.base().bytes();
                sizes.deltas += page.stored.delta().map_or(0, |delta| delta.bytes());
            }
        }
        sizes.code = index.read().codes().values().map(|code| code.bytes()).sum();
        let files = log.files().values().map(|file| file.size()).sum::<std::io::Result<u64>>()?;
        sizes.garbage = files.saturating_sub(sizes.pages + sizes.deltas + sizes.code);
        Ok(sizes)
    }
}
