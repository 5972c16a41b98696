//! The first look at a store's folder: locking it, making it durable, and finding out whose files these are.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::folder::{Folder, Name, Side};
use super::header::{FORMAT, HEADER_BYTES, Header};
use super::log::{Ends, Log};
use super::record::LogPosition;
use super::system::{File, Lock};
use crate::{Error, Result};

/// A folder that is being opened.
pub(crate) struct Survey {
    pub folder: Folder,
    lock: Arc<Lock>,
    /// The salt and the network of the store.
    pub identity: Header,
    /// The files of the log of pages, and those of their headers that are intact.
    pub files: BTreeMap<u32, Arc<dyn File>>,
    pub headers: BTreeMap<u32, Header>,
}

impl Survey {
    /// Makes the folder if it may write. All that is read from its files afterwards is then durable.
    /// Fails if the store is not of `network`, unless that is zero.
    pub(crate) fn of(folder: &Folder, network: u64) -> Result<Self> {
        if !folder.is_read_only() {
            folder.make()?;
        }
        let lock = Arc::new(folder.lock(folder.is_read_only())?);
        Self::under(lock, folder, network)
    }

    /// The same folder as it is now.
    pub(crate) fn again(self) -> Result<Self> {
        Self::under(self.lock, &self.folder, self.identity.network)
    }

    fn under(lock: Arc<Lock>, folder: &Folder, network: u64) -> Result<Self> {
        let mut files = BTreeMap::new();
        for number in folder.log_numbers()? {
            files.extend(folder.open(Name::Log(number))?.map(|file| (number, file)));
        }
        if !folder.is_read_only() {
            make_durable(folder)?;
        }
        let mut all = folder.read_until_sure(|| read_headers(folder))?;
        let new = || Header {
            format: FORMAT,
            salt: folder.random(),
            network,
            position: LogPosition::default(),
        };
        let identity = most_common(&all).unwrap_or_else(new);
        if network != 0 && identity.network != network {
            return Err(Error::OtherNetwork { found: identity.network, expected: network });
        }
        all.retain(|(_, header)| header.salt == identity.salt);
        let of_log = |(name, header)| {
            if let Name::Log(number) = name { Some((number, header)) } else { None }
        };
        let headers = all.into_iter().filter_map(of_log).collect();
        Ok(Self { folder: folder.clone(), lock, identity, files, headers })
    }

    /// Where the last file of pages ends.
    pub(crate) fn last_end(&self) -> Result<LogPosition> {
        let Some((&file, last)) = self.files.last_key_value() else {
            return Ok(LogPosition::default());
        };
        Ok(LogPosition { file, offset: u32::try_from(last.size()?).unwrap_or(u32::MAX) })
    }

    /// How many bytes of records the two logs have after these ends.
    pub(crate) fn bytes_after(
        &self,
        pages_end: LogPosition,
        index_end: LogPosition,
    ) -> Result<u64> {
        let mut bytes = 0;
        for name in self.folder.names()? {
            let (number, end) = match name {
                Name::Log(number) => (number, pages_end),
                Name::Index(number, _) => (number, index_end),
                _ => continue,
            };
            if number >= end.file
                && let Some(file) = self.folder.open(name)?
            {
                let start = if number == end.file { end.offset } else { HEADER_BYTES };
                bytes += file.size()?.saturating_sub(start.into());
            }
        }
        Ok(bytes)
    }

    /// The log, which goes on from `ends`. Its mark is at `marked`, which is later than those after a rollback.
    pub(crate) fn log(&self, ends: Ends, marked: LogPosition) -> Log {
        let files =
            self.files.range(..=ends.pages.file).map(|(number, file)| (*number, file.clone()));
        let lock = Box::new(self.lock.clone());
        Log::new(self.folder.clone(), lock, files.collect(), self.identity, ends, marked)
    }
}

/// The folder may be a copy that nobody has synced. After a kill, its last writes are only in the page cache.
fn make_durable(folder: &Folder) -> Result<()> {
    folder.sync_files()?;
    folder.sync()?;
    // If an earlier sync failed, Linux has kept its bytes in the cache and calls them clean. They are not on the
    // disk, though this sync has succeeded. Only the last files can have such bytes.
    let logs = folder.log_numbers()?.into_iter().rev().take(2).map(Name::Log);
    let index = folder.index_numbers()?.into_iter().rev().take(2);
    let index = index.flat_map(|number| Side::BOTH.map(|side| Name::Index(number, side)));
    for name in logs.chain(index).chain(Side::BOTH.map(Name::Mark)).chain([Name::ReleasedMark]) {
        let Some(file) = folder.open(name)? else { continue };
        match file.sync().map_err(Error::from) {
            Ok(()) | Err(Error::Full) => file.drop_cache()?,
            Err(error) => return Err(error),
        }
    }
    Ok(())
}

/// The intact headers of the files that say whose store it is. Fails if any is of a format that we do not read.
fn read_headers(folder: &Folder) -> Result<Vec<(Name, Header)>> {
    let names = folder.names()?;
    let mut headers = Vec::new();
    let mut read = |is_wanted: fn(&Name) -> bool| -> Result<bool> {
        for name in names.iter().copied().filter(is_wanted) {
            let header = if name.is_mark() {
                folder.mark_copies(name)?.pop()
            } else {
                folder.open(name)?.map_or(Ok(None), |file| Header::read(folder, &file))?
            };
            headers.extend(header.map(|header| (name, header)));
        }
        Ok(!headers.is_empty())
    };
    let has_any = read(|name| {
        name.is_mark() || matches!(name, Name::Log(_) | Name::Index(..) | Name::Snapshot)
    })?;
    // Under a new salt, files that are only away could never be read again.
    if !has_any && names.iter().any(|name| matches!(name, Name::Log(_))) {
        read(|name| matches!(name, Name::BlockLog(_)))?;
    }
    Ok(headers)
}

/// A header of the store that most of them are of. A stray file of another store is then only damage.
fn most_common(headers: &[(Name, Header)]) -> Option<Header> {
    let mut counts = BTreeMap::new();
    for (_, header) in headers {
        counts.entry((header.salt, header.network)).or_insert((0, *header)).0 += 1;
    }
    counts.into_values().max_by_key(|(count, _)| *count).map(|(_, header)| header)
}
