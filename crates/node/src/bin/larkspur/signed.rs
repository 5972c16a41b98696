//! The record, beside a validator's key, of how far it has signed.
//!
//! No node can always tell that its disk is an old copy, or that another node has confirmed a block. The record needs
//! neither: a key signs no number below the highest that it has signed in the same epoch, and a second block of that
//! number only at a person's word. Another network, and a restarted one, have epochs of their own.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use alloy_primitives::B256;
use anyhow::{Context, Result, bail};
use larkspur_chain::Header;
use rustix::fs::{Access, access};
use serde::{Deserialize, Serialize};

/// The record has so many of the epochs that were last signed in, at 300 bytes each.
const MAX_EPOCHS: usize = 1024;

/// A block that nobody has tried to make for an hour was only a preview. With that old date it would renew no trust.
const MAX_RETRY_PAUSE_MS: u64 = 3_600_000;

/// The highest header that a key has signed in one epoch.
#[derive(Serialize, Deserialize)]
struct Signed {
    genesis: B256,
    handover: B256,
    number: u64,
    hash: B256,
    timestamp_ms: u64,
    /// The hashes of all handovers that it has signed in this epoch. Any of them may have begun the next.
    #[serde(default)]
    handovers: BTreeSet<B256>,
}

impl Signed {
    fn has_epoch_of(&self, header: &Header) -> bool {
        (self.genesis, self.handover) == (header.genesis, header.handover)
    }
}

/// A person's word that blocks which were signed are in no chain.
#[derive(clap::Args)]
pub(crate) struct GivenUp {
    /// Sign the number of the block with this hash again; may be repeated. Give it only if you know
    /// that no node has taken that block
    #[arg(long, value_name = "HASH")]
    instead_of: Vec<B256>,
}

/// The header that was last made, if only its date differs from that of `new`, and otherwise `new`. So a round that has
/// failed can be repeated, and gives the same block. If none of the `keys` can keep a record, the file `note` has that date.
pub(crate) fn as_before(
    new: Header,
    parent: &Header,
    keys: &[PathBuf],
    given_up: &GivenUp,
    note: &Path,
) -> Result<Header> {
    for key in files(keys) {
        if let Some(last) = Record::beside(&key)?.last_in_epoch_of(&new)
            && let Some(before) = redated(new, last.hash, last.timestamp_ms, given_up)
        {
            return Ok(before);
        }
    }
    let can_keep_record = |key: PathBuf| access(key.with_file_name("."), Access::WRITE_OK).is_ok();
    if !files(keys).any(can_keep_record) {
        return Ok(as_noted(new, parent, given_up, note));
    }
    Ok(new)
}

/// The note guards nothing. So a wrong date in it is dropped, and a folder that cannot be written does without it.
fn as_noted(new: Header, parent: &Header, given_up: &GivenUp, note: &Path) -> Header {
    let mut header = new;
    if let Ok((hash, timestamp_ms, tried_ms)) =
        serde_json::from_slice(&fs::read(note).unwrap_or_default())
        && (parent.timestamp_ms..=new.timestamp_ms).contains(&timestamp_ms)
        && new.timestamp_ms.saturating_sub(tried_ms) <= MAX_RETRY_PAUSE_MS
    {
        header = redated(new, hash, timestamp_ms, given_up).unwrap_or(new);
    }
    let noted = serde_json::json!([header.hash(), header.timestamp_ms, new.timestamp_ms]);
    crate::network::replace(note, &noted.to_string()).ok();
    header
}

/// `new` with this date, if that gives this `hash`.
fn redated(new: Header, hash: B256, timestamp_ms: u64, given_up: &GivenUp) -> Option<Header> {
    let before = Header { timestamp_ms, ..new };
    if before.hash() != hash || given_up.instead_of.contains(&hash) {
        return None;
    }
    note!(
        "block {} was made of these changes before, and keeps its date. If that was refused, and no \
         node has taken the block, add --instead-of {hash}",
        new.number
    );
    Some(before)
}

/// Durably records that the `keys` in these files sign `header`. Fails if any has signed past it, or another of its
/// number that has not been `given_up`.
pub(crate) fn record(header: &Header, keys: &[PathBuf], given_up: &GivenUp) -> Result<()> {
    // One key's refusal must not bind the others to a block that nobody has seen.
    for key in files(keys) {
        Record::beside(&key)?.check(header, given_up)?;
    }
    for key in files(keys) {
        // Two commands with one key take turns, where the file system has locks.
        let turn = File::open(&key)?;
        turn.lock().ok();
        let record = Record::beside(&key)?;
        record.check(header, given_up)?;
        record.add(header)?;
    }
    Ok(())
}

/// A key that comes through a pipe has no place for a record.
fn files(keys: &[PathBuf]) -> impl Iterator<Item = PathBuf> {
    keys.iter().filter_map(|key| key.canonicalize().ok()).filter(|key| key.is_file())
}

struct Record<'a> {
    key: &'a Path,
    path: PathBuf,
    /// The one that was last signed in comes first.
    epochs: Vec<Signed>,
}

impl<'a> Record<'a> {
    fn beside(key: &'a Path) -> Result<Self> {
        let mut path = key.as_os_str().to_owned();
        path.push(".signed");
        let path = PathBuf::from(path);
        let epochs = read(&path)
            .with_context(|| format!("cannot read {}; restore or delete it", path.display()))?;
        Ok(Self { key, path, epochs })
    }

    fn last_in_epoch_of(&self, header: &Header) -> Option<&Signed> {
        self.epochs.iter().find(|it| it.has_epoch_of(header))
    }

    fn check(&self, header: &Header, given_up: &GivenUp) -> Result<()> {
        let Some(last) = self.last_in_epoch_of(header) else { return Ok(()) };
        let key = self.key.display();
        let name = self.path.display();
        let next_epochs = self.epochs.iter().filter(|it| last.handovers.contains(&it.handover));
        let highest = next_epochs.map(|it| it.number).fold(last.number, u64::max);
        if header.number < highest {
            bail!(
                "the key in {key} has signed block {highest}, and this is block {}, so it was made from an \
                 old state. Let the node catch up. If you know that no node has taken the later blocks, \
                 delete {name}",
                header.number
            );
        }
        let is_second = header.number == last.number && header.hash() != last.hash;
        if is_second && !given_up.instead_of.contains(&last.hash) {
            bail!(
                "the key in {key} has signed block {highest} already, and some node may have taken that. \
                 Submit that block, which `larkspur block` makes again from the same changes, or let the \
                 node catch up. If you know that no node has taken it, add --instead-of {} ({name} has \
                 the record)",
                last.hash
            );
        }
        Ok(())
    }

    fn add(mut self, header: &Header) -> Result<()> {
        let hash = header.hash();
        let last = self.last_in_epoch_of(header);
        let mut handovers = last.map(|last| last.handovers.clone()).unwrap_or_default();
        if header.is_handover() {
            handovers.insert(hash);
        }
        self.epochs.retain(|it| !it.has_epoch_of(header));
        let Header { genesis, handover, number, timestamp_ms, .. } = *header;
        self.epochs.insert(0, Signed { genesis, handover, number, hash, timestamp_ms, handovers });
        self.epochs.truncate(MAX_EPOCHS);
        let name = self.path.display();
        match crate::network::replace(&self.path, &serde_json::to_string_pretty(&self.epochs)?) {
            Err(error)
                if matches!(
                    error.kind(),
                    ErrorKind::PermissionDenied | ErrorKind::ReadOnlyFilesystem
                ) =>
            {
                note!(
                    "warning: cannot write {name}: {error}. Nothing keeps this key from signing an old number again"
                );
                Ok(())
            }
            written => written.with_context(|| format!("cannot write {name}")),
        }
    }
}

fn read(path: &Path) -> Result<Vec<Signed>> {
    match fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
        bytes => Ok(serde_json::from_slice(&bytes?)?),
    }
}
