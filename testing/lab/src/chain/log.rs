//! The chain's log: one line of JSON for each root, written before anyone hears of it.
//!
//! It is what the checker holds nodes against, and what the chain resumes from.

use std::fs::File;
use std::io::{self, ErrorKind, Read, Seek, SeekFrom, Write};
use std::path::{Path, PathBuf};

use alloy_primitives::B256;
use larkspur_chain::TrustedHeader;
use serde::{Deserialize, Serialize};

/// One root of the chain.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    /// Its header's number.
    pub number: u64,
    /// The root.
    pub root: B256,
    /// Its header's hash.
    pub hash: B256,
    /// When it was made, in milliseconds since 1970.
    pub timestamp_ms: u64,
    /// By how much the state's flat size exceeds the first state's.
    pub growth_bytes: i64,
}

impl Entry {
    pub(crate) fn new(header: &TrustedHeader, growth_bytes: i64) -> Self {
        let (number, root, timestamp_ms) = (header.number, header.root, header.timestamp_ms);
        Self { number, root, hash: header.hash(), timestamp_ms, growth_bytes }
    }
}

/// The log as far as it has been read. Entry `n` is header `n`.
#[derive(Debug)]
pub struct Log {
    path: PathBuf,
    /// Where the last whole line that was read ends.
    read_bytes: u64,
    entries: Vec<Entry>,
}

impl Log {
    /// Reads the log. One that does not exist yet is empty.
    pub fn open(path: impl AsRef<Path>) -> io::Result<Self> {
        let mut log = Self { path: path.as_ref().into(), read_bytes: 0, entries: Vec::new() };
        log.refresh()?;
        Ok(log)
    }

    /// Reads the whole lines that have been added since.
    pub fn refresh(&mut self) -> io::Result<()> {
        let mut file = match File::open(&self.path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
            opened => opened?,
        };
        let mut text = String::new();
        file.seek(SeekFrom::Start(self.read_bytes))?;
        file.read_to_string(&mut text)?;
        for line in text.split_inclusive('\n').filter(|line| line.ends_with('\n')) {
            self.entries.push(serde_json::from_str(line)?);
            self.read_bytes += line.len() as u64;
        }
        Ok(())
    }

    /// The roots so far, from number zero.
    pub fn entries(&self) -> &[Entry] {
        &self.entries
    }

    /// Adds the next root, over any line that a crash left half written.
    pub fn append(&mut self, entry: Entry) -> io::Result<()> {
        let mut line = serde_json::to_vec(&entry)?;
        line.push(b'\n');
        let mut file = File::options().create(true).append(true).open(&self.path)?;
        file.set_len(self.read_bytes)?;
        file.write_all(&line)?;
        // After a real power cut, a forgotten root would be signed again with another time.
        file.sync_data()?;
        self.refresh()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_half_written_line_is_not_read_and_is_written_over() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("log");
        let entry = |number| Entry {
            number,
            root: B256::ZERO,
            hash: B256::ZERO,
            timestamp_ms: 7,
            growth_bytes: 0,
        };
        let mut reader = Log::open(&path).unwrap();
        Log::open(&path).unwrap().append(entry(0)).unwrap();
        File::options().append(true).open(&path).unwrap().write_all(b"{\"num").unwrap();
        reader.refresh().unwrap();
        assert_eq!(reader.entries(), [entry(0)]);

        Log::open(&path).unwrap().append(entry(1)).unwrap();
        reader.refresh().unwrap();
        assert_eq!(reader.entries(), [entry(0), entry(1)]);
    }
}
