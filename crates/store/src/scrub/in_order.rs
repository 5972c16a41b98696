//! Reading whole pages and all code in the order of the disk, through the page cache.
//!
//! A page's delta lies far from its base. So the deltas of many pages are read first, in their own order, and wait in memory.

use rayon::prelude::*;

use super::Live;
use super::sweep::{Record, Sweep, rounds};
use crate::files::{Log, LogPosition};
use crate::shared::Shared;
use crate::{Error, Result};

/// The memory for those deltas, and for the list of their pages.
const GROUP_BYTES: u64 = 64 << 20;

/// The rounds that are shared out among the cores at a time.
const ROUNDS_TOGETHER: usize = 32;

/// Fewer pages than this are read before other threads would help.
const SHARED_OUT_PAGES: usize = 4096;

impl Shared {
    /// Runs `work` on each page and code of the newest version, and shows `take` the results, some at a time. `work`
    /// must read from the log that it is given. Returns false as soon as `take` does.
    pub(crate) fn map_in_order<T: Send>(
        &self,
        work: impl Fn(&Log, &Live) -> Result<T> + Sync,
        mut take: impl FnMut(Vec<T>) -> bool,
    ) -> Result<bool> {
        let sweep = Sweep::new(self, 0);
        let is_first = |it: &Record| !matches!(it.of, Live::Held(_)) && it.at == it.of.records().0;
        let mut rest = sweep.records(|_| true).filter(is_first).peekable();
        while rest.peek().is_some() {
            let group = take_group(&mut rest);
            let log = self.with_deltas_of(&group);
            let work_on_round = |round: &Vec<Record>| {
                log.prefetch_in_order(round.iter().map(|record| record.at));
                Vec::from_iter(round.iter().map(|record| match work(&log, &record.of) {
                    // The store's own log has to know where the damage is.
                    Err(Error::Damaged(_)) => work(&self.log, &record.of),
                    done => done,
                }))
            };
            let is_shared_out = group.len() >= SHARED_OUT_PAGES;
            for some in Vec::from_iter(rounds(group.into_iter())).chunks(ROUNDS_TOGETHER) {
                let results: Result<_> = if is_shared_out {
                    some.par_iter().flat_map_iter(work_on_round).collect()
                } else {
                    some.iter().flat_map(work_on_round).collect()
                };
                if !take(results?) {
                    return Ok(false);
                }
            }
        }
        Ok(true)
    }

    /// A log of the same files that has the deltas of `pages` in memory.
    fn with_deltas_of(&self, pages: &[Record]) -> Log {
        let delta_of = |page: &Record| Some(Record { at: page.of.records().1?, ..*page });
        let mut deltas = Vec::from_iter(pages.iter().filter_map(delta_of));
        deltas.sort_unstable_by_key(|delta| delta.at);
        let log = self.log.with_files(self.log.files());
        log.deltas().allow(usize::MAX);
        let rounds = rounds(deltas.into_iter());
        let rounds = Vec::from_iter(rounds.map(|it| Vec::from_iter(it.iter().map(|it| it.at))));
        for some in rounds.chunks(ROUNDS_TOGETHER / 4) {
            log.hold_deltas(&some.concat(), LogPosition::default());
        }
        log
    }
}

fn take_group(records: &mut impl Iterator<Item = Record>) -> Vec<Record> {
    let mut group = Vec::new();
    let mut bytes = 0;
    while bytes < GROUP_BYTES
        && let Some(record) = records.next()
    {
        bytes += 3 * size_of::<Record>() as u64 + record.of.records().1.map_or(0, |it| it.bytes());
        group.push(record);
    }
    group
}
