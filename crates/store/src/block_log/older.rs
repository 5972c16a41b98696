//! Leaving the older files of the block log until the node is running.
//!
//! A large store keeps gigabytes of blocks for peers that were away, and a start must not wait for those. A store that is
//! complete at its floor needs only its newest blocks. Any other reads them all at once.

use larkspur_chain::TrustedHeader;

use super::contents::{Contents, Kind};
use super::{BlockLog, State};
use crate::Result;
use crate::files::{Found, HEADER_BYTES, LogPosition, Name, Scanner};

/// What an opening reads. That is all that recovery can use, and half a second of a cloud volume.
const NEWEST_BYTES: u64 = 48 << 20;

/// What is read of the rest between two calls of `go_on`.
const ROUND_BYTES: u64 = 16 << 20;

impl State {
    /// Reads the newest files of a store that is complete at `head`, or all if those leave any doubt.
    pub(super) fn load_contents(&mut self, head: Option<&TrustedHeader>) -> Result<Contents> {
        let newest_bytes = NEWEST_BYTES.max(3 * self.budget_bytes);
        let Some(head) = head else { return self.files.load(None) };
        let contents = self.files.load(Some(newest_bytes))?;
        let ending = &contents.ending;
        // The floor follows a block's commit, so a crash may leave it a little behind.
        let is_at_floor = ending.floor.declared.as_ref().is_some_and(|it| it.number <= head.number);
        // If many blocks wait, more may lie before them.
        let waiting = contents.of(Kind::Checked).iter().filter(|(at, _)| **at > head.number);
        let waiting_bytes: u64 = waiting.map(|(_, entry)| entry.bytes()).sum();
        let is_enough = is_at_floor
            && waiting_bytes <= self.budget_bytes
            && ending.unchecked.is_empty()
            && self.files.unread.is_empty();
        if is_enough || self.files.older.is_empty() { Ok(contents) } else { self.files.load(None) }
    }
}

impl BlockLog {
    /// Reads the files that the opening has left. It holds no lock meanwhile, and gives up if `go_on` returns false.
    pub(crate) fn load_older(&self, go_on: &dyn Fn() -> bool) -> Result<()> {
        let state = self.state.lock();
        let numbers = state.files.older.clone();
        let salt = state.files.identity.salt;
        drop(state);
        if numbers.is_empty() {
            return Ok(());
        }
        let mut older = Contents::default();
        let mut round_bytes = 0;
        for number in numbers {
            let Some(file) = self.folder.open(Name::BlockLog(number))? else { continue };
            let bytes = file.size()?.min(u32::MAX.into());
            self.folder.read_until_sure(|| {
                let start = LogPosition { file: number, offset: HEADER_BYTES };
                let mut scanner = Scanner::new(&self.folder, &file, salt, start, bytes);
                while let Some(found) = scanner.next()? {
                    if let Found::Record(location, kind, body) = found {
                        older.replay(location, kind, body);
                    }
                }
                Ok(())
            })?;
            file.drop_cache()?;
            round_bytes += bytes;
            if round_bytes >= ROUND_BYTES {
                round_bytes = 0;
                if !go_on() {
                    return Ok(());
                }
            }
        }
        self.change(|state| {
            state.contents.add_older(older, &std::mem::take(&mut state.files.older));
            Ok(())
        })
    }
}
