//! The record, beside a validator's key, of how far it has signed.
//!
//! A node that has nobody to ask cannot tell that its disk is an old copy. The record can: a key signs no number
//! below the highest that it has signed in the same epoch. It may have to sign that number again, after a refusal. It does so
//! only from a store that [shows](crate::made) that it never took the first block, after a validator who had signed the
//! first and so has been through this check, or at a person's word. Another
//! network, and a restarted one, have epochs of their own.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use alloy_primitives::{Address, B256};
use anyhow::{Context, Result, bail};
use larkspur_chain::{Header, SignedHeader};
use serde::{Deserialize, Serialize};

use crate::made::Made;

/// The record has so many of the epochs that were last signed in, at 300 bytes each.
const MAX_EPOCHS: usize = 1024;

/// The highest header that a key has signed in one epoch.
#[derive(Serialize, Deserialize)]
struct Signed {
    genesis: B256,
    handover: B256,
    number: u64,
    hash: B256,
    /// The hashes of all handovers that it has signed in this epoch. Any of them may have begun the next.
    #[serde(default)]
    handovers: BTreeSet<B256>,
    /// The path of the store that it was made from, if that could not list it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    unlisted_in: Option<String>,
    /// Whose signature it came with first.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    proposer: Option<Address>,
}

/// A person's word that blocks which were signed are in no chain.
#[derive(clap::Args)]
pub(crate) struct GivenUp {
    /// Sign the number of the block with this hash again; may be repeated. Give it only if you know
    /// that no node has taken that block
    #[arg(long, value_name = "HASH")]
    instead_of: Vec<B256>,
}

/// Durably records that the `keys` in these files sign the header of `signed`, or fails if any has signed past it, or another of its
/// number that may be in the chain.
pub(crate) fn record(
    signed: &SignedHeader,
    keys: &[PathBuf],
    given_up: &GivenUp,
    made: &Made,
) -> Result<()> {
    for key in keys {
        // A key that comes through a pipe has no place for a record.
        if let Some(key) = key.canonicalize().ok().filter(|key| key.is_file()) {
            record_beside(&key, signed, given_up, made)?;
        }
    }
    Ok(())
}

fn record_beside(key: &Path, signed: &SignedHeader, given_up: &GivenUp, made: &Made) -> Result<()> {
    let header = &signed.header;
    // A block that is made from a store comes with nobody else's signature.
    let proposer = signed.signers().flatten().next().filter(|_| made.store.is_none());
    let mut path = key.as_os_str().to_owned();
    path.push(".signed");
    let path = PathBuf::from(path);
    let name = path.display();
    // Two commands with one key take turns, where the file system has locks.
    let turn = File::open(key)?;
    turn.lock().ok();

    let mut epochs =
        read(&path).with_context(|| format!("cannot read {name}; restore or delete it"))?;
    let is_same = |it: &Signed| (it.genesis, it.handover) == (header.genesis, header.handover);
    let hash = header.hash();
    let mut handovers = BTreeSet::new();
    let mut unlisted_in = made.store.clone().filter(|_| !made.hashes.contains(&hash));
    if let Some(last) = epochs.iter().find(|it| is_same(it)) {
        handovers.clone_from(&last.handovers);
        let next_epochs = epochs.iter().filter(|it| handovers.contains(&it.handover));
        let highest = next_epochs.map(|it| it.number).fold(last.number, u64::max);
        if header.number < highest {
            bail!(
                "the key in {} has signed block {highest}, and this is block {}, so it was made from an \
                 old state. Let the node catch up. If you know that no node has taken the later blocks, \
                 delete {name}",
                key.display(),
                header.number
            );
        }
        let may_replace = given_up.instead_of.contains(&last.hash)
            || made.hashes.contains(&last.hash)
            || (proposer.is_some() && proposer == last.proposer)
            || (last.unlisted_in.is_some() && last.unlisted_in == made.store);
        if hash == last.hash {
            unlisted_in.clone_from(&last.unlisted_in);
        } else if header.number == last.number && !may_replace {
            bail!(
                "the key in {} has signed block {highest} already, and nothing shows that no node has \
                 taken that, so this one may be made from an old state. Submit that block, or let the \
                 node catch up. If you know that no node has taken it, add --instead-of {} ({name} has \
                 the record)",
                key.display(),
                last.hash
            );
        }
    }
    if header.is_handover() {
        handovers.insert(hash);
    }
    epochs.retain(|it| !is_same(it));
    let Header { genesis, handover, number, .. } = *header;
    epochs.insert(0, Signed { genesis, handover, number, hash, handovers, unlisted_in, proposer });
    epochs.truncate(MAX_EPOCHS);
    match crate::network::replace(&path, &serde_json::to_string_pretty(&epochs)?) {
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

fn read(path: &Path) -> Result<Vec<Signed>> {
    match fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
        bytes => Ok(serde_json::from_slice(&bytes?)?),
    }
}
