//! The block log: recent blocks, and the [`Anchor`], in append-only files beside the log of pages.
//!
//! It is the second witness of where the store has been. If the end of the other log is lost, this one says
//! how far the node had got, and has the blocks that lead there. It also has blocks for peers that were
//! away, and those that wait for an earlier one. Whether a block waits or has been applied
//! is not recorded: that is where it stands to the base.
//!
//! Each append is one write and one sync, and ends with the floor, so the last sound record of that is all
//! that an opening needs. A block goes when its file makes way for a newer one, unless it is still to be applied.
//! Damage costs only the records that it touches, and is no error: the state depends on none of them. What clients
//! rely on has [a second copy](vows).

mod ancestors;
mod anchor;
mod contents;
mod files;
mod format_10;
mod notes;
mod older;
mod parts;
mod vows;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeBounds;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use alloy_primitives::B256;
use alloy_rlp::Encodable;
use larkspur_chain::{SignedHeader, TrustedHeader};
use parking_lot::Mutex;

use self::ancestors::Ancestors;
pub(crate) use self::anchor::Anchor;
pub use self::contents::SavedBlock;
use self::contents::{Contents, Ending, Entry, Kind, Place};
use self::files::{Files, read_block};
pub use self::notes::{ChainNotes, Highest, Origin, Skip, SourceNotes, Tagged, WitnessStore};
use self::parts::Checksums;
pub use self::parts::OpenBlock;
use self::vows::Vows;
use crate::files::{Folder, Header, Log, LogPosition, Name, Records, record_bytes};
use crate::{Error, Options, Result};

/// A store's block log. Any thread may use it.
pub(crate) struct BlockLog {
    /// Held across calls to the disk.
    state: Mutex<State>,
    /// The size of its files, which maintenance reads without waiting for a checkpoint.
    bytes: AtomicU64,
    /// What it may take beyond its part of the slack.
    extra_bytes: AtomicU64,
    /// The least that this is, for blocks that wait for a replay. They are in memory too.
    replay_bytes: AtomicU64,
    least_budget_bytes: u64,
    ancestors: Mutex<Ancestors>,
    /// Those that are durable, which clients read without waiting for the disk.
    source_notes: Mutex<SourceNotes>,
    retained_blocks: u64,
    folder: Folder,
}

struct State {
    files: Files,
    contents: Contents,
    /// Those for the next ending.
    notes: Option<ChainNotes>,
    source_notes: Option<SourceNotes>,
    /// As their file has them.
    vows: Vows,
    budget_bytes: u64,
}

impl BlockLog {
    /// That of the store whose files begin with `identity`. It is empty until it is [loaded](Self::load).
    pub(crate) fn new(folder: &Folder, identity: Header, options: &Options) -> Self {
        let budget_bytes = options.block_log_bytes();
        let files = Files::new(folder, identity, budget_bytes);
        let state = State {
            files,
            contents: Contents::default(),
            notes: None,
            source_notes: None,
            vows: Vows::default(),
            budget_bytes,
        };
        Self {
            state: Mutex::new(state),
            bytes: AtomicU64::new(0),
            extra_bytes: AtomicU64::new(0),
            replay_bytes: AtomicU64::new(0),
            least_budget_bytes: budget_bytes,
            ancestors: Mutex::default(),
            source_notes: Mutex::default(),
            retained_blocks: options.retained_blocks,
            folder: folder.clone(),
        }
    }

    /// Reads its files, for the store of `log`, which is known to have `declared` this header after it had left so many
    /// chains. It raises the floor that far, and returns false if the disk is too full to save that.
    pub(crate) fn load(&self, log: &Log, declared: Option<(&TrustedHeader, u64)>) -> Result<bool> {
        self.load_for(log, declared, None)
    }

    /// The same, but if the store is complete at a `head`, the [older] files may be left for [`Self::load_older`].
    pub(crate) fn load_for(
        &self,
        log: &Log,
        declared: Option<(&TrustedHeader, u64)>,
        head: Option<&TrustedHeader>,
    ) -> Result<bool> {
        self.change(|state| {
            state.contents = state.load_contents(head)?;
            state.notes = state.contents.ending.notes.clone();
            state.source_notes = state.contents.ending.source_notes.clone();
            state.vows = Vows::read(&self.folder)?;
            state.vows.restore(&mut state.source_notes);
            *self.source_notes.lock() = state.source_notes.clone().unwrap_or_default();
            // Old blocks stay until maintenance knows whether there is still room for them.
            let extra_bytes = state.files.bytes().saturating_sub(self.least_budget_bytes);
            self.extra_bytes.store(extra_bytes, Ordering::Relaxed);
            state.budget_bytes += extra_bytes;
            let imported = format_10::read_into(log.folder(), &mut state.contents)?;
            let mut floor = state.contents.ending.floor.clone();
            // Formats 11 and 12 could keep a confirmed block above the declared one.
            if let Some(confirmed) = floor.confirmed.clone() {
                floor = floor.raised_to(&confirmed);
            }
            floor = state.vows.restore_floor(floor);
            if let Some((base, chains_left)) = declared {
                floor = floor.at_base(base, chains_left);
            }
            state.contents.wait_after(declared.map(|(base, _)| base.number));
            if log.folder().is_read_only() {
                state.contents.ending.floor = floor;
                return Ok(true);
            }
            // A new mark keeps out the version that would miss its files.
            if let Some(blocks) = imported
                && unless_full(log.make_mark())?
                && unless_full(state.append(Kind::Checked, &blocks, &floor))?
            {
                format_10::remove(log.folder())?;
            }
            let is_saved = unless_full(state.save(Kind::Checked, &[], &floor))?;
            if !is_saved {
                state.contents.ending.floor = floor;
            }
            Ok(is_saved)
        })
    }

    pub(crate) fn bytes(&self) -> u64 {
        self.bytes.load(Ordering::Relaxed)
    }

    /// The start and length of each sector that the device failed to read when it was loaded.
    pub(crate) fn unread_sectors(&self) -> Vec<(LogPosition, usize)> {
        self.state.lock().files.unread.clone()
    }

    pub(crate) fn floor(&self) -> Anchor {
        self.state.lock().contents.ending.floor.clone()
    }

    /// Whether the node has confirmed a block to a validator, and so may have the only copy of it. It has, if
    /// a sector that might say so cannot be read.
    pub(crate) fn has_confirmed(&self) -> bool {
        let state = self.state.lock();
        state.contents.ending.floor.has_confirmed || !state.files.unread.is_empty()
    }

    pub(crate) fn notes(&self) -> ChainNotes {
        self.state.lock().contents.ending.notes.clone().unwrap_or_default()
    }

    /// Durably records `notes`. If the disk is full, they go with the next floor.
    pub(crate) fn save_notes(&self, notes: ChainNotes) -> Result<()> {
        self.change(|state| {
            state.notes = Some(notes).filter(|notes| *notes != ChainNotes::default());
            let floor = state.contents.ending.floor.clone();
            unless_full(state.save(Kind::Checked, &[], &floor)).map(drop)
        })
    }

    pub(crate) fn source_notes(&self) -> SourceNotes {
        self.source_notes.lock().clone()
    }

    /// Makes a `change` to them durably, or not at all. A folder that is read-only has it until it is closed.
    pub(crate) fn change_source_notes(&self, change: impl Fn(&mut SourceNotes)) -> Result<()> {
        let changed = || {
            let before = self.source_notes();
            let mut notes = before.clone();
            change(&mut notes);
            (notes != before).then_some(notes)
        };
        if changed().is_none() {
            return Ok(());
        }
        self.change(|state| {
            let Some(notes) = changed() else { return Ok(()) };
            if !self.folder.is_read_only() {
                let saved = Some(notes.clone()).filter(|notes| *notes != SourceNotes::default());
                let before = std::mem::replace(&mut state.source_notes, saved);
                let floor = state.contents.ending.floor.clone();
                if let Err(error) = state.save(Kind::Checked, &[], &floor) {
                    state.source_notes = before;
                    return Err(error);
                }
                // Another caller returns at once when it sees these notes, and tells its client.
                state.renew_vows(&self.folder)?;
            }
            *self.source_notes.lock() = notes;
            Ok(())
        })
    }

    /// Durably records `floor`, with the `blocks` that have led to it if the disk has room for those.
    pub(crate) fn save_floor(&self, blocks: &[SavedBlock], floor: &Anchor) -> Result<()> {
        assert!(self.floor().may_become(floor), "an anchor only advances");
        self.change(|state| match state.save(Kind::Checked, blocks, floor) {
            Err(Error::Full) if !blocks.is_empty() => state.save(Kind::Checked, &[], floor),
            saved => saved,
        })
    }

    /// Durably keeps `blocks`, which are all that wait to be applied. They are the last to make way for others.
    pub(crate) fn save_waiting(&self, blocks: &[SavedBlock]) -> Result<()> {
        self.change(|state| {
            state.contents.waiting = blocks.iter().map(SavedBlock::number).collect();
            state.save(Kind::Checked, blocks, &state.contents.ending.floor.clone())
        })
    }

    /// Durably makes `blocks` the [unchecked](Kind::Unchecked) ones.
    pub(crate) fn save_unchecked(&self, blocks: &[SavedBlock]) -> Result<()> {
        self.change(|state| {
            state.save(Kind::Unchecked, blocks, &state.contents.ending.floor.clone())
        })
    }

    /// Those blocks, up to the first that cannot be read.
    pub(crate) fn unchecked(&self) -> Result<Vec<SavedBlock>> {
        let state = self.state.lock();
        let numbers = &state.contents.ending.unchecked;
        let entries = state.contents.of(Kind::Unchecked);
        let blocks = state.read(numbers.iter().filter_map(|number| entries.get(number)))?;
        let unbroken = blocks.into_iter().zip(numbers).take_while(|(it, at)| it.number() == **at);
        Ok(unbroken.map(|(saved, _)| saved).collect())
    }

    /// The checked blocks with these `numbers` that can be read, ascending. Of more than should be in memory,
    /// they are the newest.
    pub(crate) fn blocks(&self, numbers: impl RangeBounds<u64>) -> Result<Vec<SavedBlock>> {
        let state = self.state.lock();
        let entries = state.contents.of(Kind::Checked).range(numbers).map(|(_, entry)| entry);
        state.read(ends(entries, 0, 2 * self.least_budget_bytes))
    }

    /// The same of those that wait. After an opening, that is all which are past the base. If damage has
    /// left more than should be in memory, only the first and the last are read.
    pub(crate) fn waiting(&self) -> Result<Vec<SavedBlock>> {
        let state = self.state.lock();
        let blocks = state.contents.of(Kind::Checked);
        let waiting = state.contents.waiting.iter().filter_map(|number| blocks.get(number));
        let first_bytes = self.least_budget_bytes + self.replay_bytes();
        state.read(ends(waiting, first_bytes, self.least_budget_bytes))
    }

    pub(crate) fn replay_bytes(&self) -> u64 {
        self.replay_bytes.load(Ordering::Relaxed)
    }

    pub(crate) fn set_replay_bytes(&self, bytes: u64) {
        self.replay_bytes.store(bytes, Ordering::Relaxed);
    }

    /// Sets those, up to `most_bytes`, if more blocks wait than would be [read](Self::waiting) otherwise. If the
    /// replay `has_begun`, they are also set for fewer, so that new blocks do not displace the first.
    pub(crate) fn resume_replay(&self, most_bytes: u64, has_begun: bool) {
        let state = self.state.lock();
        let blocks = state.contents.of(Kind::Checked);
        let waiting = state.contents.waiting.iter().filter_map(|number| blocks.get(number));
        let bytes: u64 = waiting.map(Entry::bytes).sum();
        let least_bytes =
            if has_begun { self.least_budget_bytes / 2 } else { 2 * self.least_budget_bytes };
        if bytes > least_bytes {
            self.set_replay_bytes(bytes.min(most_bytes));
        }
    }

    /// Up to `count` checked blocks that parent hashes lead to from `last`, with its own, oldest first.
    pub(crate) fn blocks_up_to(&self, last: &TrustedHeader, count: u64) -> Result<Vec<SavedBlock>> {
        let first = last.number.saturating_sub(count.saturating_sub(1));
        let mut line = Vec::new();
        let mut hash = last.hash();
        for saved in self.blocks(first..=last.number)?.into_iter().rev() {
            if saved.signed.header.hash() != hash {
                break;
            }
            hash = saved.signed.header.parent;
            line.push(saved);
        }
        line.reverse();
        Ok(line)
    }

    /// The headers of the checked blocks that hand over to other validators, ascending. Of more than should be in memory,
    /// they are the newest.
    pub(crate) fn handovers(&self) -> Result<Vec<SignedHeader>> {
        let state = self.state.lock();
        let mut headers = Vec::new();
        let mut bytes = 0;
        for entry in state.contents.of(Kind::Checked).values().rev().filter(|it| it.is_handover) {
            let Some(saved) = state.read([entry].into_iter())?.pop() else { continue };
            bytes += saved.signed.length() as u64;
            headers.push(saved.signed);
            if bytes >= self.least_budget_bytes {
                break;
            }
        }
        headers.reverse();
        Ok(headers)
    }

    /// The hashes of the checked blocks up to number `last`.
    pub(crate) fn hashes_up_to(&self, last: u64) -> BTreeMap<u64, B256> {
        let state = self.state.lock();
        let entries = state.contents.of(Kind::Checked).range(..=last);
        entries.map(|(number, entry)| (*number, entry.hash)).collect()
    }

    /// The number of the oldest retained block that parent hashes lead to from `child`.
    pub(crate) fn oldest_ancestor(&self, child: &larkspur_chain::Header) -> Option<u64> {
        self.ancestors.lock().oldest(child, self.retained_blocks)
    }

    /// The parent hash of the saved block with this `number` and `hash`.
    pub(crate) fn parent_of(&self, number: u64, hash: B256) -> Option<B256> {
        self.ancestors.lock().parent_of(number, hash)
    }

    /// Block `number`, if it is a retained ancestor of `child` and can be read.
    pub(crate) fn ancestor(
        &self,
        number: u64,
        child: &larkspur_chain::Header,
    ) -> Option<SavedBlock> {
        let (location, salt) = self.ancestors.lock().place(number, child, self.retained_blocks)?;
        read_block(&self.folder, location, salt).ok()?
    }

    /// The same, to be read in parts.
    pub(crate) fn open_ancestor(
        &self,
        number: u64,
        child: &larkspur_chain::Header,
    ) -> Option<OpenBlock> {
        let ancestors = self.ancestors.lock();
        let place @ (location, salt) = ancestors.place(number, child, self.retained_blocks)?;
        let known = ancestors.checksums(number);
        drop(ancestors);
        let checksums = known.or_else(|| {
            let saved = read_block(&self.folder, location, salt).ok()??;
            let checksums = Arc::new(Checksums::of(&saved, location));
            self.ancestors.lock().set_checksums(number, place, checksums.clone());
            Some(checksums)
        })?;
        let file = self.folder.open(Name::BlockLog(location.start.file)).ok()??;
        Some(OpenBlock { folder: self.folder.clone(), file, checksums })
    }

    /// What it takes beyond its part of the slack.
    pub(crate) fn extra_bytes(&self) -> u64 {
        self.bytes().saturating_sub(self.least_budget_bytes)
    }

    /// How much of that it needs for the newest blocks that [can be in memory](Self::blocks). Files go whole,
    /// so that takes up to one more, and none is larger than its part of the slack.
    pub(crate) fn extra_bytes_for_recovery(&self) -> u64 {
        self.extra_bytes().min(2 * self.least_budget_bytes)
    }

    /// Lets its extra be at most `bytes`, and drops the oldest blocks if it is more.
    pub(crate) fn allow_extra(&self, mut bytes: u64) -> Result<()> {
        if self.ancestors.lock().count() > self.retained_blocks {
            bytes = bytes.min(self.extra_bytes());
        }
        let has_fallen = bytes < self.extra_bytes.swap(bytes, Ordering::Relaxed);
        if has_fallen && bytes < self.extra_bytes() {
            self.change(|state| {
                let needed = state.contents.needed_files();
                state.remove(&state.files_to_drop(0) - &needed)
            })?;
        }
        Ok(())
    }

    /// Frees the room of the files that have only blocks for peers.
    pub(crate) fn drop_history(&self) -> Result<()> {
        self.change(State::drop_history)
    }

    fn change<T>(&self, change: impl FnOnce(&mut State) -> Result<T>) -> Result<T> {
        let mut state = self.state.lock();
        let extra_bytes = self.extra_bytes.load(Ordering::Relaxed).max(self.replay_bytes());
        state.budget_bytes = self.least_budget_bytes + extra_bytes;
        let mut changed = change(&mut state);
        if changed.is_ok()
            && !self.folder.is_read_only()
            && let Err(error) = state.renew_vows(&self.folder)
        {
            changed = Err(error);
        }
        if let Some(first) = state.contents.changed_from.take() {
            let salt = |file| state.files.salt(file);
            self.ancestors.lock().update(first, state.contents.of(Kind::Checked), salt);
        }
        self.bytes.store(state.files.bytes() + state.vows.bytes(), Ordering::Relaxed);
        changed
    }
}

/// The first `first_bytes` of `entries`, and the last `last_bytes`.
fn ends<'a>(
    entries: impl Iterator<Item = &'a Entry> + Clone,
    first_bytes: u64,
    last_bytes: u64,
) -> impl Iterator<Item = &'a Entry> {
    let mut before = 0;
    let mut after = entries.clone().map(Entry::bytes).sum::<u64>();
    entries.filter(move |entry| {
        let is_first = before < first_bytes;
        before += entry.bytes();
        after -= entry.bytes();
        is_first || after <= last_bytes
    })
}

/// Whether something was `done`, which a full disk may refuse.
fn unless_full(done: Result<()>) -> Result<bool> {
    match done {
        Err(Error::Full) => Ok(false),
        done => done.map(|()| true),
    }
}

impl State {
    /// Brings their file up to date. If the disk is full, the next change tries again.
    fn renew_vows(&mut self, folder: &Folder) -> Result<()> {
        let vows = self.vows.renewed(&self.contents.ending.floor, self.source_notes.as_ref());
        if vows != self.vows && unless_full(vows.write(folder, self.files.identity))? {
            self.vows = vows;
        }
        Ok(())
    }

    fn read<'a>(&self, entries: impl Iterator<Item = &'a Entry>) -> Result<Vec<SavedBlock>> {
        let read = |entry: &Entry| match &entry.place {
            Place::Logged(location) => self.files.read(*location).transpose(),
            Place::Imported(saved) => Some(Ok((**saved).clone())),
        };
        entries.filter_map(read).collect()
    }

    /// Makes it have `blocks` and `floor`, unless it has.
    fn save(&mut self, kind: Kind, blocks: &[SavedBlock], floor: &Anchor) -> Result<()> {
        let has_blocks = blocks.iter().all(|saved| self.contents.file_of(kind, saved).is_some());
        if has_blocks && self.ending(kind, blocks, floor) == self.contents.ending {
            return Ok(());
        }
        match self.append(kind, blocks, floor) {
            Err(Error::Full) => {
                self.drop_history()?;
                self.append(kind, blocks, floor)
            }
            appended => appended,
        }
    }

    fn ending(&self, kind: Kind, blocks: &[SavedBlock], floor: &Anchor) -> Ending {
        let unchecked = match kind {
            Kind::Checked => self.contents.ending.unchecked.clone(),
            Kind::Unchecked => blocks.iter().map(SavedBlock::number).collect(),
        };
        Ending {
            unchecked,
            floor: floor.clone(),
            notes: self.notes.clone(),
            source_notes: self.source_notes.clone(),
        }
    }

    /// Appends `floor`, after those of `blocks` that are in none of the files that stay.
    fn append(&mut self, kind: Kind, blocks: &[SavedBlock], floor: &Anchor) -> Result<()> {
        let file_of = |saved: &SavedBlock| self.contents.file_of(kind, saved);
        let new = blocks.iter().filter(|it| file_of(it).is_none());
        let new_bytes: u64 = new.map(|saved| record_bytes(saved.length())).sum();
        let ending = self.ending(kind, blocks, floor);
        let encoded = alloy_rlp::encode(&ending);
        let mut leaving = self.files_to_drop(new_bytes + self.files.most_growth_bytes(&encoded));
        if kind == Kind::Checked && blocks.is_empty() {
            // A floor takes next to no room, and the files that have only floors go anyway.
            leaving = &leaving - &self.contents.needed_files();
        }
        let is_missing =
            |saved: &&SavedBlock| file_of(saved).is_none_or(|it| leaving.contains(&it));
        let missing = match kind {
            Kind::Checked => Vec::from_iter(blocks.iter().filter(is_missing)),
            // Each voids those after it.
            Kind::Unchecked => Vec::from_iter(blocks.iter().skip_while(|it| !is_missing(it))),
        };
        let carried = self.to_carry(kind, blocks, floor, &leaving)?;
        let carried = carried.iter().map(|(kind, saved)| (*kind, saved));
        let missing = Vec::from_iter(carried.chain(missing.into_iter().map(|saved| (kind, saved))));

        let mut records = Records::default();
        let mut ranges = Vec::new();
        for (kind, saved) in &missing {
            ranges.push(records.push(kind.record_kind(), |out| saved.encode(out)));
        }
        let last_file = self.files.with_floor();
        let start = self.files.append(records, &encoded)?;

        for ((kind, saved), range) in missing.into_iter().zip(ranges) {
            self.contents.add(kind, saved, Place::Logged(start.locate(range)));
        }
        self.contents.end_with(ending);
        if start.file != last_file {
            let with_blocks = self.contents.files();
            let saves_blocks = floor.declared.as_ref().is_some_and(TrustedHeader::is_signed);
            let may_have_blocks = |number: &u32| {
                with_blocks.contains(number)
                    || self.files.older.contains(number)
                    || (saves_blocks && self.files.may_have_more(*number))
            };
            let files = self.files.sizes().map(|(number, _)| number);
            leaving.extend(files.filter(|number| !may_have_blocks(number)));
        }
        self.remove(leaving)
    }

    /// The other blocks that are still to be applied, and that an append of `blocks` would lose with the `leaving` files.
    fn to_carry(
        &self,
        kind: Kind,
        blocks: &[SavedBlock],
        floor: &Anchor,
        leaving: &BTreeSet<u32>,
    ) -> Result<Vec<(Kind, SavedBlock)>> {
        if leaving.is_empty() {
            return Ok(Vec::new());
        }
        let Contents { waiting, ending, .. } = &self.contents;
        let is_leaving = |entry: &&Entry| entry.file().is_some_and(|file| leaving.contains(&file));
        let declared = floor.declared.as_ref().map(|header| header.number);
        let is_given =
            |number| kind == Kind::Checked && blocks.iter().any(|it| it.number() == number);
        let waiting =
            waiting.iter().filter(|number| Some(**number) > declared && !is_given(**number));
        let waiting = waiting.filter_map(|number| self.contents.of(Kind::Checked).get(number));
        let waiting = self.read(waiting.filter(is_leaving))?;
        let mut carried = Vec::from_iter(waiting.into_iter().map(|saved| (Kind::Checked, saved)));
        if kind != Kind::Unchecked {
            let unchecked = ending
                .unchecked
                .iter()
                .filter_map(|number| self.contents.of(Kind::Unchecked).get(number));
            let unchecked = self.read(unchecked.skip_while(|entry| !is_leaving(entry)))?;
            carried.extend(unchecked.into_iter().map(|saved| (Kind::Unchecked, saved)));
        }
        Ok(carried)
    }

    /// The files that make way for `new_bytes`: the oldest, and one with a needed block only if all others go.
    fn files_to_drop(&self, new_bytes: u64) -> BTreeSet<u32> {
        let mut bytes = self.files.bytes() + new_bytes;
        let mut leaving = BTreeSet::new();
        if bytes <= self.budget_bytes {
            return leaving;
        }
        let needed = self.contents.needed_files();
        let mut files = Vec::from_iter(self.files.sizes());
        files.sort_by_key(|(number, _)| needed.contains(number));
        for (number, file_bytes) in files {
            if bytes > self.budget_bytes {
                bytes -= file_bytes;
                leaving.insert(number);
            }
        }
        leaving
    }

    fn drop_history(&mut self) -> Result<()> {
        let needed = self.contents.needed_files();
        let files = self.files.sizes().map(|(number, _)| number);
        let is_history = |it: &u32| !needed.contains(it) && !self.files.may_have_more(*it);
        self.remove(files.filter(is_history).collect())
    }

    /// Removes these files, but for the one that has the floor.
    fn remove(&mut self, mut files: BTreeSet<u32>) -> Result<()> {
        files.retain(|number| *number < self.files.with_floor());
        for number in files {
            self.contents.forget_file(number);
            self.files.remove(number)?;
        }
        Ok(())
    }
}
