//! The flags that name validators' keys and their records. [`Signers`] does the signing.

use std::path::{Path, PathBuf};

use alloy_primitives::B256;
use anyhow::{Context, Result, bail, ensure};
use larkspur::signing::{Consent, Signers};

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

impl Args {
    pub(crate) fn read(&self) -> Result<Signers> {
        ensure!(
            self.records.is_empty() || self.records.len() == self.keys.len(),
            "give one --record for each --key, in the same order"
        );
        let mut signers = Signers::default();
        for (index, file) in self.keys.iter().enumerate() {
            let key = crate::key::read(file)?;
            let named = self.records.get(index);
            let record = record_path(file, named)?;
            match named {
                Some(_) => signers.add(key, &record)?,
                None => signers.add_found(key, &record)?,
            }
        }
        Ok(signers)
    }

    pub(crate) fn consent(&self) -> Consent<'_> {
        Consent { instead_of: &self.instead_of, sign_below: &self.sign_below }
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
    // Even a record in a read-only folder counts, since that folder may be writable another time.
    if let Some(beside) = beside.and_then(|it| it.canonicalize().ok())
        && named.canonicalize().ok().as_ref() != Some(&beside)
    {
        bail!(
            "the key has a record in {}, and must not have two; move it, or delete it if the other is in use",
            beside.display()
        );
    }
    Ok(named.clone())
}
