//! Repairing a closed store. It is for one that does not open, that has a checkpoint to go back to, or whose damage is too wide to [mend](super::mend).
//!
//! 1. Go back to the kept checkpoint, unless that would cost a heal and gain nothing.
//! 2. Read every page and code, once.
//! 3. Go on [without](super::loss) those that are bad. The next opening applies the saved blocks, and peers give the rest.
//!
//! It changes nothing of the state before its one manifest.

use std::collections::BTreeSet;

use alloy_primitives::keccak256;

use super::audit::{Contents, check_page};
use super::debts::interrupted;
use super::loss::{Extent, Loss};
use super::open::Newest;
use super::report::Repair;
use crate::error::unless_damaged;
use crate::files::{Folder, Log, Name, Side, Survey};
use crate::index::{IndexedPage, Walk};
use crate::index_log::{Checkpoint, State};
use crate::pages::RawPage;
use crate::position::Progress;
use crate::shared::{Missing, Shared};
use crate::write::{UndoLog, Writer};
use crate::{Error, Options, Result, released};

/// A repair may always drop this much, which is two of the smallest files.
pub(crate) const LITTLE_BYTES: u64 = 8 << 20;

/// Beyond that it drops at most a sixteenth of the log, which is about four files.
const MUCH_DIVISOR: u64 = 16;

/// Repairs the store in `folder`, which must not be open.
pub(crate) fn repair(
    folder: &Folder,
    options: Options,
    go_on: &dyn Fn() -> bool,
) -> Result<Repair> {
    let mut survey = Survey::of(folder, options.network)?;
    let mut damage = Vec::new();
    if released::is_in(folder)? {
        damage = released::upgrade(&survey, &options, true)?;
        survey = survey.again()?;
    }
    let newest = Newest::find(&survey, &options)?;
    let mut unreadable = BTreeSet::new();
    let (log, mut state) = folder.read_until_sure(|| {
        unreadable.clone_from(&newest.unreadable);
        choose_state(&survey, &newest, &mut unreadable)
    })?;
    let went_back_to = state.manifest.meta.position.base().map(|base| base.number);
    let went_back_to = went_back_to.filter(|_| state.end != newest.checkpoint.end);
    let is_index_damaged = !state.damage.is_empty();
    let has_other_codes = state.code_damage().is_some() || state.manifest.needs_repair;
    let unread_codes = state.unread_codes.clone();
    damage.extend(newest.damage().into_iter().chain(state.code_damage()));
    damage.append(&mut state.damage);

    let mut writer = Writer::new(options, log, state)?;
    let lost_floor = newest.manifest.meta.lost_floor.clone();
    if !damage.is_empty() || !unreadable.is_empty() || lost_floor.is_some() {
        writer.shared().blocks.load(&writer.shared().log, None)?;
        refuse_to_guess(&writer, &unreadable)?;
        writer.keep_lost_floor(lost_floor);
    }
    // A page may have been wrong when it was written, which only its hashes show. They take most of
    // the time, so they are left out if other damage explains why a repair is wanted.
    let rehashes = damage.is_empty() && writer.space().check().is_ok();
    let (mut loss, sound_bytes) = folder.read_until_sure(|| find_loss(&writer, rehashes, go_on))?;
    if has_other_codes {
        loss.missing.extend(unread_codes);
    }
    refuse_to_drop_much(&writer.shared().log, &loss)?;
    let repair =
        Repair { has_read_all: true, log_damage: damage, went_back_to, ..Repair::of(&loss) };

    // The pages that only earlier roots read have not been checked.
    UndoLog::remove_from(folder)?;
    folder.remove(Name::Reserve)?;
    writer.shared().log.protect_last_file()?;
    loss.apply(
        &mut writer,
        &Extent::All { go_on, sound_bytes, is_index_damaged, has_other_codes },
    )?;
    Ok(repair)
}

/// The state from which the store goes on, and its log. No file of pages is given up for it yet. The files
/// of the index log that the device has kept from it are added to `unreadable`.
fn choose_state(
    survey: &Survey,
    newest: &Newest,
    unreadable: &mut BTreeSet<u32>,
) -> Result<(Log, State)> {
    let pages_end = survey.last_end()?.max(newest.checkpoint.pages_end);
    let mut load = |checkpoint: Checkpoint| -> Result<(Log, State)> {
        let log = newest.log(survey, checkpoint, pages_end)?;
        let mut state = State::load(&log, checkpoint, Side::A)?;
        unreadable.append(&mut state.unreadable);
        // A file of a twin store is intact, so only the root shows which copy is ours.
        if !state.damage.is_empty() {
            let second = State::load(&log, checkpoint, Side::B)?;
            if second.damage.is_empty() {
                state = State { damage: state.damage, ..second };
            }
        }
        // Its own manifest may be lost, and the last that is left be one from the middle of a heal.
        if checkpoint != newest.checkpoint {
            forget_kept(&mut state);
        }
        Ok((log, state))
    };
    let position = &newest.manifest.meta.position;
    let Some(kept) = newest.manifest.kept else { return load(newest.checkpoint) };
    if position.is_set_back() && position.progress() != Progress::default() {
        let (log, own) = load(newest.checkpoint)?;
        let missing = Missing { records: own.missing.iter().copied().collect(), has_healed: true };
        if !missing.is_back(&log)? && own.damage.is_empty() && load(kept)?.1.damage.is_empty() {
            return Ok((log, own));
        }
    }
    let earlier = load(kept)?;
    if !earlier.1.damage.is_empty() && !position.is_returning() {
        let (log, mut own) = load(newest.checkpoint)?;
        if own.damage.is_empty() {
            forget_kept(&mut own);
            return Ok((log, own));
        }
    }
    Ok(earlier)
}

fn forget_kept(State { manifest, .. }: &mut State) {
    manifest.meta.position = manifest.meta.position.clone().without_kept();
    manifest.kept = None;
}

/// Reads every page and code. Returns what is bad, and the size of the leaves and code that are not.
fn find_loss(writer: &Writer, rehashes: bool, go_on: &dyn Fn() -> bool) -> Result<(Loss, u64)> {
    let shared = writer.shared();
    let check = |page: &IndexedPage, raw: Result<RawPage>| {
        let contents = raw.and_then(|raw| {
            if rehashes { check_page(page, raw) } else { Contents::of(&raw.decode()?) }
        });
        Ok(unless_damaged(contents)?.ok_or(*page))
    };
    let mut pages = Vec::new();
    let mut sound_bytes = 0;
    let mut walk = Walk::all();
    while !walk.is_done() {
        if !go_on() {
            return Err(interrupted());
        }
        for checked in shared.map_pages(&mut walk, check)? {
            match checked {
                Ok(contents) => sound_bytes += contents.bytes,
                Err(page) => pages.push(page),
            }
        }
    }
    let mut codes = Vec::new();
    for hash in shared.code_hashes() {
        match unless_damaged(shared.code(&hash))?.flatten().filter(|code| keccak256(code) == hash) {
            Some(code) => sound_bytes += code.len() as u64,
            None => {
                codes.extend(shared.index.read().codes().get(&hash).map(|record| (hash, *record)))
            }
        }
    }
    Ok((Loss::new(writer, pages, codes)?, sound_bytes))
}

/// The most that a repair drops of a log of `log_bytes`.
pub(super) fn most_dropped_bytes(log_bytes: u64) -> u64 {
    LITTLE_BYTES.max(log_bytes / MUCH_DIVISOR)
}

/// Without the `unreadable` files of the index log, any part of the state may be lost. They may come back, so only a
/// store goes on that has little to lose, and nothing that its peers may lack.
fn refuse_to_guess(writer: &Writer, unreadable: &BTreeSet<u32>) -> Result<()> {
    let Shared { log, blocks, .. } = &**writer.shared();
    if unreadable.is_empty() || (log.bytes()? <= LITTLE_BYTES && !blocks.has_confirmed()) {
        return Ok(());
    }
    let names = unreadable
        .iter()
        .flat_map(|file| Side::BOTH.map(|side| Name::Index(*file, side).to_string()));
    Err(Error::Io(format!(
        "a part of the store's index can be read in neither copy; nothing has been dropped. Check the disk, or \
         delete these files to fetch again what they name: {}",
        Vec::from_iter(names).join(" ")
    )))
}

/// When much that is there cannot be read, the fault is more likely in the machine or in this
/// program than in the files.
fn refuse_to_drop_much(log: &Log, loss: &Loss) -> Result<()> {
    let all = log.bytes()?;
    let mut bytes = 0;
    let mut files = BTreeSet::new();
    for record in loss.records().chain(loss.missing.iter().copied()).collect::<BTreeSet<_>>() {
        if record.end() <= log.file(record.start.file).map_or(Ok(0), |file| file.size())? {
            bytes += record.bytes();
            files.insert(Name::Log(record.start.file).to_string());
        }
    }
    if bytes <= most_dropped_bytes(all) {
        return Ok(());
    }
    Err(Error::Io(format!(
        "{bytes} of the store's {all} bytes cannot be read, which is too much to repair; nothing has \
         been dropped. Check the disk and the memory, or delete these files to fetch their contents \
         again: {}",
        Vec::from_iter(files).join(" ")
    )))
}
