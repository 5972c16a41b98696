//! What goes wrong: calls that fail while the store is open, and harm to its files while it is closed.

use std::path::{Path, PathBuf};

use larkspur_chain::Block;
use larkspur_simfs::{Errno, SimFs, Survives};
use larkspur_store::{Options, Result, Store};
use rand::Rng;
use rand::seq::IndexedRandom;

use super::chain::header;
use super::features::{Harm, pick};
use super::life::Life;
use crate::crashes::is_log;

const SNAPSHOT: &str = "/state/index";
const HEADER_BYTES: usize = 48;
const SECTOR_BYTES: usize = 512;

impl Life {
    /// A number of calls, of any order of magnitude.
    fn some_calls(&mut self) -> u64 {
        let most = pick(&mut self.rng, &[10, 100, 1_000, 10_000]);
        self.rng.random_range(0..most)
    }

    fn plan_outage(&mut self) -> bool {
        let is_planned = self.features.read_outage.hits(&mut self.rng);
        if is_planned {
            let first = self.some_calls();
            let end = first + 1 + self.some_calls();
            self.disk.fail_reads(first..end);
        }
        is_planned
    }

    /// At times runs `work` while reads fail for a while, and returns what it gave if it succeeded.
    pub(super) fn meet_outage<T>(&mut self, work: impl Fn(&SimFs) -> Result<T>) -> Option<T> {
        if !self.plan_outage() {
            return None;
        }
        let result = work(&self.disk);
        self.disk.fail_reads(0..0);
        result.ok()
    }

    /// Plans what fails during the next session, and returns whether anything does.
    pub(super) fn plan_faults(&mut self) -> bool {
        let mut is_faulty = self.plan_outage();
        if self.features.power_cut.hits(&mut self.rng) {
            let changes = self.some_calls();
            self.disk.die_after(changes);
            is_faulty = true;
        }
        if self.features.failing_call.hits(&mut self.rng) {
            let calls = self.some_calls();
            self.disk.fail_after(calls, pick(&mut self.rng, &[Errno::IO, Errno::NOMEM]));
            is_faulty = true;
        }
        if self.features.full_disk.hits(&mut self.rng) {
            let room = self.some_calls() * 100;
            self.may_lack_parity = true;
            self.disk.set_capacity(Some(self.disk.used_bytes() + room));
            is_faulty = true;
        }
        is_faulty
    }

    /// Ends all faults. A disk that was full is compacted first, and one that has died loses its cache.
    pub(super) fn stop(&mut self, was_full: bool) {
        if was_full && let Ok(mut store) = self.disk.open_store(self.features.options.clone()) {
            store.reclaim().ok();
            self.held = store.reader().latest().map(|(header, _)| header.number);
        }
        let has_died = self.disk.is_dead();
        self.disk = self.disk.copy();
        if has_died || self.features.power_cut.hits(&mut self.rng) {
            let ways = [Survives::None, Survives::Some, Survives::Names, Survives::AllButOldest];
            self.disk.cut_power(pick(&mut self.rng, &ways), &mut self.rng);
        }
    }

    pub(super) fn suffer_while_closed(&mut self) {
        if self.features.twin.hits(&mut self.rng) && !self.is_harmed {
            self.take_file_of_twin().unwrap();
        }
        if self.features.harm.hits(&mut self.rng) {
            for _ in 0..pick(&mut self.rng, &[1, 1, 2, 4]) {
                let harm = pick(&mut self.rng, &self.features.harms);
                self.harm(harm);
                self.is_harmed = true;
            }
        }
    }

    pub(super) fn files(&self) -> Vec<PathBuf> {
        let is_ours = |path: &PathBuf| path.starts_with(SimFs::STORE) && !path.ends_with("reserve");
        self.disk.files().into_iter().filter(is_ours).collect()
    }

    fn harm(&mut self, harm: Harm) {
        let (files, disk) = (self.files(), &self.disk);
        let Some(path) = files.choose(&mut self.rng) else { return };
        self.is_block_log_harmed |= SimFs::is_block_log(path);
        self.is_mark_harmed |= path.ends_with("mark") || matches!(harm, Harm::LoseTailAndMark);
        let mut bytes = disk.read(path);
        let Some(last) = bytes.len().checked_sub(1) else { return };
        let at = self.rng.random_range(0..=last);
        let sector = at / SECTOR_BYTES * SECTOR_BYTES..(at | (SECTOR_BYTES - 1)).min(last) + 1;
        match harm {
            Harm::FlipBit => bytes[at] ^= 1 << (at % 8),
            Harm::ZeroSector => bytes[sector].fill(0),
            Harm::Truncate => bytes.truncate(at),
            Harm::BadSector => {
                // The file gets bytes of its own, so that a backup which shares it stays sound.
                disk.replace(path, Some(bytes));
                return disk.make_unreadable(path, sector);
            }
            Harm::LoseFile => return disk.replace(path, None),
            Harm::LoseSnapshot => return disk.replace(Path::new(SNAPSHOT), None),
            Harm::LoseTailAndMark => {
                let last_files = files.iter().rev().filter(|path| is_log(path)).take(1 + at % 3);
                last_files.for_each(|path| disk.replace(path, None));
                return disk.replace(Path::new("/state/mark"), None);
            }
            Harm::SnapshotOfBackup => {
                let older = self.backup.as_ref().map(|dir| Path::new(dir).join("index"));
                if let Some(older) = older.filter(|older| disk.files().contains(older)) {
                    disk.replace(Path::new(SNAPSHOT), Some(disk.read(&older)));
                }
                return;
            }
        }
        disk.replace(path, Some(bytes));
    }

    /// The store and a copy of it follow a few blocks, of which the copy gets one with other values.
    /// Then a file of the copy takes the place of the store's.
    fn take_file_of_twin(&mut self) -> Result<()> {
        let twin_disk = self.disk.copy();
        let options = Options { write_bytes: usize::MAX, ..self.features.options.clone() };
        let mut store = self.disk.open_store(options.clone())?;
        let Some(head) = store.head() else { return Ok(()) };
        let mut twin = twin_disk.open_store(options)?;
        let last = head.number + self.rng.random_range(2..8);
        while self.chain.tip() < last {
            self.chain.grow();
        }
        for (number, block) in (head.number + 1..).zip(self.chain.blocks(head.number, last)) {
            let other =
                if number == head.number + 1 { with_other_values(&block) } else { block.clone() };
            commit(&mut twin, other, number)?;
            commit(&mut store, block, number)?;
        }
        (self.confirmed, self.declared, self.held) = (Some(last), Some(last), Some(last));
        if self.rng.random() {
            store.close().and(twin.close())?;
        }
        let (mut files, theirs) = (self.files(), twin_disk.files());
        files.retain(|path| {
            let ours = self.disk.read(path);
            let is_same = theirs.contains(path) && twin_disk.read(path) == ours;
            is_log(path) && ours.len() > HEADER_BYTES && !is_same
        });
        // With the twin's last write, it would simply be the twin.
        files.pop();
        files.retain(|path| theirs.contains(path));
        if let Some(path) = files.choose(&mut self.rng) {
            self.disk.replace(path, Some(twin_disk.read(path)));
            self.is_harmed = true;
        }
        Ok(())
    }
}

fn commit(store: &mut Store, block: Block, number: u64) -> Result<()> {
    let prepared = store.prepare(&[block])?;
    let header = header(number, prepared.root());
    store.commit(prepared, header)
}

/// A block that writes records of the same sizes.
pub(super) fn with_other_values(block: &Block) -> Block {
    let mut other = block.clone();
    for change in &mut other.accounts {
        let slots = change.slots.iter().map(|(key, value)| (*key, vec![3; value.len()]));
        change.slots = slots.collect();
    }
    other
}
