//! No record, no signature: keys are read together with their [`Record`]s, and are given out only once those durably
//! have the header that is to be signed.
//!
//! A record is locked from before it is read until it has been replaced, so commands that share one take turns.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Read};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use alloy_primitives::B256;
use anyhow::{Context, Result, anyhow, bail, ensure};
use larkspur_chain::{Header, SecretKey, address_of};
use larkspur_validator::{Consent, Record};
use rustix::fs::{Access, access};

/// The keys to sign with, and what a person allows them.
#[derive(clap::Args)]
#[group(id = "signing")]
pub(crate) struct Args {
    /// A file with a validator's key to sign with, as 64 hex digits; may be repeated
    #[arg(long = "key", value_name = "FILE")]
    pub keys: Vec<PathBuf>,

    /// The key's record, for a key that comes through a pipe or from a read-only folder. Give one
    /// for each --key, in the same order [default: KEY.signed]
    #[arg(long = "record", value_name = "FILE")]
    records: Vec<PathBuf>,

    /// Sign the number of the block with this hash again; may be repeated. Give it only if you know
    /// that no node has taken that block. Neither block may be a handover
    #[arg(long, value_name = "HASH")]
    pub instead_of: Vec<B256>,

    /// Give up the block with this hash and sign an earlier number, as after `larkspur network
    /// restart`; may be repeated
    #[arg(long, value_name = "HASH")]
    sign_below: Vec<B256>,
}

/// Keys that have been read, with the real paths of their records.
pub(crate) struct Signers<'a> {
    keys: Vec<(SecretKey, PathBuf)>,
    are_records_named: bool,
    consent: Consent<'a>,
}

impl Args {
    pub(crate) fn read(&self) -> Result<Signers<'_>> {
        ensure!(
            self.records.is_empty() || self.records.len() == self.keys.len(),
            "give one --record for each --key, in the same order"
        );
        let mut keys: Vec<(SecretKey, PathBuf)> = Vec::new();
        for (index, file) in self.keys.iter().enumerate() {
            let key = crate::key::read(file)?;
            let path = record_path(file, self.records.get(index))?;
            let path = path.canonicalize().map_err(|error| unusable(&path, error))?;
            ensure!(keys.iter().all(|it| it.0 != key), "one validator's key is given twice");
            ensure!(keys.iter().all(|it| it.1 != path), "{} is given for two keys", path.display());
            keys.push((key, path));
        }
        let consent = Consent { instead_of: &self.instead_of, sign_below: &self.sign_below };
        Ok(Signers { keys, are_records_named: !self.records.is_empty(), consent })
    }
}

/// Where the record of the `key` is: at the `named` place, or else beside the file that any links lead to.
pub(crate) fn record_path(key: &Path, named: Option<&PathBuf>) -> Result<PathBuf> {
    let file = key.canonicalize().ok().filter(|key| key.is_file());
    let beside = file.map(|file| file.with_added_extension("signed"));
    let Some(named) = named else {
        return beside.with_context(|| {
            format!("{} is no file, so name the key's record with --record", key.display())
        });
    };
    // A record that cannot be replaced allows no signature, and so is no second one.
    if let Some(beside) = beside.and_then(|it| it.canonicalize().ok())
        && access(beside.with_file_name("."), Access::WRITE_OK).is_ok()
        && named.canonicalize().ok().as_ref() != Some(&beside)
    {
        bail!("the key has a record in {}, and must not have two; move it", beside.display());
    }
    Ok(named.clone())
}

fn unusable(record: &Path, error: io::Error) -> anyhow::Error {
    let name = record.display();
    if error.kind() != ErrorKind::NotFound {
        return anyhow!(
            "cannot use the key's record {name}: {error}; --record names another place"
        );
    }
    anyhow!(
        "the key's record {name} is missing, and a key signs nothing without it. Bring it from where the \
         key last signed, or name it with --record. If the key never had one, or it is lost, run \
         `larkspur key record`"
    )
}

impl Signers<'_> {
    /// The hash and date of the last header that each key has signed in the epoch of `header`.
    pub(crate) fn last_in_epoch_of(&self, header: &Header) -> Result<Vec<(B256, u64)>> {
        let mut last = Vec::new();
        for (key, path) in &self.keys {
            last.extend(self.open(path, key)?.1.last_in_epoch_of(header));
        }
        Ok(last)
    }

    /// Durably records that the keys sign `header`, and returns them. It fails if any must not.
    pub(crate) fn record(self, header: &Header) -> Result<Vec<SecretKey>> {
        // All commands lock in one order.
        let mut in_order = Vec::from_iter(&self.keys);
        in_order.sort_by_key(|(_, path)| path);
        // One key's refusal must not bind the others to a block that nobody has seen.
        let mut allowed = Vec::new();
        for (key, path) in in_order {
            let (lock, mut record) = self.open(path, key)?;
            let added = record.add(header, self.consent);
            added.map_err(|why| anyhow!("the key of {} {why}", path.display()))?;
            allowed.push((lock, record, path));
        }
        // Even a record that had this header is written again: the command that wrote it may have died before its sync.
        for (_lock, record, path) in &allowed {
            crate::network::replace(path, &record.to_text()).map_err(|it| unusable(path, it))?;
        }
        Ok(self.keys.iter().map(|(key, _)| *key).collect())
    }

    /// The record of `key` at `path`, and the lock on it.
    fn open(&self, path: &Path, key: &SecretKey) -> Result<(File, Record)> {
        let (lock, text) = lock_and_read(path).map_err(|error| unusable(path, error))?;
        let parse = if self.are_records_named { Record::parse } else { Record::parse_beside };
        let record = parse(&text, address_of(key)).map_err(|why| {
        anyhow!(
            "cannot use the key's record {}: {why}. Never restore an older one. If the right one is lost, \
             move this file away and run `larkspur key record`",
            path.display()
        )
    })?;
        Ok((lock, record))
    }
}

fn lock_and_read(path: &Path) -> io::Result<(File, Vec<u8>)> {
    loop {
        let mut file = File::options().read(true).write(true).open(path)?;
        file.lock()?;
        let (locked, named) = (file.metadata()?, fs::metadata(path)?);
        // The command that had the lock before may have replaced the file.
        if (locked.dev(), locked.ino()) != (named.dev(), named.ino()) {
            continue;
        }
        if !named.is_file() || named.nlink() > 1 {
            let why = "it must be a file with no second hard link, which would keep an old number";
            return Err(io::Error::other(why));
        }
        let mut text = Vec::new();
        file.read_to_end(&mut text)?;
        return Ok((file, text));
    }
}
