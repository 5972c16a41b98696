//! The one way to sign with a validator's key: no record, no signature.
//!
//! [`Signers`] take a header as it is to be signed, note that very header durably in each key's [`Record`], and only then
//! sign. They never give a key out. A record is locked from before it is read until it has been replaced, so programs
//! that share one take turns.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Read};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use alloy_primitives::{Address, B256};
use larkspur_chain::{ChunkList, Chunking, Header, SecretKey, SignedHeader, address_of};
pub use larkspur_validator::Consent;
use larkspur_validator::{BadBlockFile, BadRecord, BlockFile, Record, Refusal, check_header};

use crate::durable::replace_operators_file;

/// Why nothing was signed.
#[derive(Debug, thiserror::Error)]
pub enum SignError {
    /// The header or the block is not fit to be signed.
    #[error(transparent)]
    Input(#[from] BadBlockFile),
    /// The key with this record must not sign that header.
    #[error("the key of {0} {1}")]
    Refused(PathBuf, Refusal),
    /// There is no record at this path.
    #[error(
        "the key's record {0} is missing, and a key signs nothing without it. Bring it from where the \
         key last signed, or name it with --record. If the key never had one, or it is lost, run \
         `larkspur key record`"
    )]
    NoRecord(PathBuf),
    /// The record at this path is damaged, or is another key's.
    #[error(
        "cannot use the key's record {0}: {1}. Never restore an older one. If the right one is lost, \
         move this file away and run `larkspur key record`"
    )]
    BadRecord(PathBuf, BadRecord),
    /// The record at this path cannot be locked, read, replaced or synced.
    #[error(
        "cannot use the key's record {0}: {1}; move it to a writable folder, and name it with --record"
    )]
    Io(PathBuf, io::Error),
    /// A key or a record has been added twice.
    #[error("one validator's key or record is given twice")]
    Repeated,
}

impl SignError {
    fn of_record(path: &Path, error: io::Error) -> Self {
        match error.kind() {
            ErrorKind::NotFound => Self::NoRecord(path.to_owned()),
            _ => Self::Io(path.to_owned(), error),
        }
    }
}

/// Validators' keys, each with its record.
#[derive(Default)]
pub struct Signers(Vec<Signer>);

struct Signer {
    key: SecretKey,
    /// The real path.
    record: PathBuf,
    /// Whether the record was found beside the key's file. One of release 0.3.0 counts only there.
    is_beside: bool,
}

impl Signers {
    /// Adds a `key` whose record is the file at `record`, which `larkspur key new` or `larkspur key record` has made.
    pub fn add(&mut self, key: SecretKey, record: impl AsRef<Path>) -> Result<(), SignError> {
        self.push(key, record.as_ref(), false)
    }

    /// The same for a `record` that nobody has named, and that lies beside the key's file.
    pub fn add_found(&mut self, key: SecretKey, record: &Path) -> Result<(), SignError> {
        self.push(key, record, true)
    }

    fn push(&mut self, key: SecretKey, path: &Path, is_beside: bool) -> Result<(), SignError> {
        let record = path.canonicalize().map_err(|error| SignError::of_record(path, error))?;
        if self.0.iter().any(|it| it.key == key || it.record == record) {
            return Err(SignError::Repeated);
        }
        self.0.push(Signer { key, record, is_beside });
        Ok(())
    }

    /// The validators' addresses.
    pub fn addresses(&self) -> Vec<Address> {
        self.0.iter().map(|signer| address_of(&signer.key)).collect()
    }

    /// The hash and date of the last header that each key has signed in the epoch of `header`.
    pub fn last_in_epoch_of(&self, header: &Header) -> Result<Vec<(B256, u64)>, SignError> {
        let mut last = Vec::new();
        for signer in &self.0 {
            last.extend(signer.open()?.1.last_in_epoch_of(header));
        }
        Ok(last)
    }

    /// Adds the signatures of all keys to `header`, or fails if any key must not sign it.
    pub fn sign(
        &self,
        mut header: SignedHeader,
        consent: Consent<'_>,
    ) -> Result<SignedHeader, SignError> {
        check_header(&header)?;
        self.record(&header.header, consent)?;
        // Signing is deterministic, and a header that one validator has signed twice is not trusted.
        let ours = SignedHeader::sign(header.header, &self.keys()).signatures;
        header.signatures.retain(|signature| !ours.contains(signature));
        header.signatures.extend(ours);
        Ok(header)
    }

    /// The same for the header in `file`. The keys also sign the chunks of a large block.
    pub fn sign_block(
        &self,
        mut file: BlockFile,
        consent: Consent<'_>,
    ) -> Result<BlockFile, SignError> {
        let signed = self.sign(file.checked_header()?, consent)?;
        file.header = alloy_rlp::encode(&signed).into();
        if Chunking::of(&signed.header).is_used() {
            for signature in ChunkList::sign(&signed.header, &file.block, &self.keys()).signatures {
                if !file.chunk_signatures.contains(&signature) {
                    file.chunk_signatures.push(signature);
                }
            }
        }
        Ok(file)
    }

    fn keys(&self) -> Vec<SecretKey> {
        self.0.iter().map(|signer| signer.key).collect()
    }

    /// Durably records that the keys sign `header`.
    fn record(&self, header: &Header, consent: Consent<'_>) -> Result<(), SignError> {
        // All programs lock in one order.
        let mut in_order = Vec::from_iter(&self.0);
        in_order.sort_by_key(|signer| &signer.record);
        // One key's refusal must not bind the others to a block that nobody has seen.
        let mut allowed = Vec::new();
        for signer in in_order {
            let (lock, mut record) = signer.open()?;
            let added = record.add(header, consent);
            added.map_err(|why| SignError::Refused(signer.record.clone(), why))?;
            allowed.push((lock, record, &signer.record));
        }
        // Even a record that had this header is written again: the program that wrote it may have died before its sync.
        for (_lock, record, path) in &allowed {
            replace_operators_file(path, &record.to_text())
                .map_err(|error| SignError::of_record(path, error))?;
        }
        Ok(())
    }
}

impl Signer {
    /// Its record, and the lock on that.
    fn open(&self) -> Result<(File, Record), SignError> {
        let path = &self.record;
        let (lock, text) =
            lock_and_read(path).map_err(|error| SignError::of_record(path, error))?;
        let parse = if self.is_beside { Record::parse_beside } else { Record::parse };
        let record = parse(&text, address_of(&self.key));
        Ok((lock, record.map_err(|why| SignError::BadRecord(path.clone(), why))?))
    }
}

fn lock_and_read(path: &Path) -> io::Result<(File, Vec<u8>)> {
    loop {
        let mut file = File::options().read(true).write(true).open(path)?;
        file.lock()?;
        let (locked, named) = (file.metadata()?, fs::metadata(path)?);
        // The program that had the lock before may have replaced the file.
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
