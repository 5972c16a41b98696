//! `larkspur key`: makes validators' keys and their records, and shows the names that a network file knows keys by.

use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::os::unix::fs::{OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use larkspur::{DataDir, admin_token, parse_key, sync_name};
use larkspur_chain::{SecretKey, address_of};
use larkspur_net::NodeUrl;
use larkspur_validator::Record;

use crate::signed::record_path;

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Make a validator's key and its record of what it has signed, and print its address
    New {
        /// The file to make. It is not encrypted, and only its owner can read it
        file: PathBuf,

        /// Where to make the record [default: FILE.signed]
        #[arg(long, value_name = "FILE")]
        record: Option<PathBuf>,
    },
    /// Make the record for a key that never had one, or has lost it, and print the key's address
    Record {
        /// A file with the key, as 64 hex digits
        file: PathBuf,

        /// The highest block that the key has signed, on any network and any machine, or 0 if none.
        /// If this is too low, the key can sign a number twice
        #[arg(long, value_name = "BLOCK")]
        last_signed: u64,

        /// Where to make the record [default: FILE.signed]
        #[arg(long, value_name = "FILE")]
        record: Option<PathBuf>,
    },
    /// Print the address of a validator's key
    Address {
        /// A file with the key, as 64 hex digits
        file: PathBuf,
    },
    /// Print a node's enode URL, for a network file or --peer. The node need not have run yet
    Enode {
        /// The node's data folder. It and the node's key are made if they are missing
        #[arg(long, value_name = "DIR")]
        datadir: PathBuf,

        /// Where others will reach the node
        #[arg(long, value_name = "HOST:PORT")]
        at: String,
    },
    /// Print the bearer token for a node's admin_addPeer, admin_removePeer and larkspur_propose. Keep it secret
    Token {
        /// The node's data folder
        #[arg(long, value_name = "DIR")]
        datadir: PathBuf,
    },
}

pub(crate) fn main(command: &Command) -> Result<()> {
    let name = match command {
        Command::New { file, record } => {
            let key = larkspur_net::random_key();
            create(file, "key", &format!("{}\n", key.display_secret()))?;
            let made = create_record(file, &key, record.as_ref(), 0);
            made.inspect_err(|_| _ = fs::remove_file(file))?
        }
        Command::Record { file, last_signed, record } => {
            create_record(file, &read(file)?, record.as_ref(), *last_signed)?
        }
        Command::Address { file } => address_of(&read(file)?).to_string(),
        Command::Enode { datadir, at } => enode(&DataDir::from(datadir).key()?, at)?,
        Command::Token { datadir } => {
            let key = DataDir::from(datadir).read_key()?;
            admin_token(&key.context("the data folder has no node.key")?).to_string()
        }
    };
    crate::print(name + "\n")
}

/// Reads a validator's key from its file.
pub(crate) fn read(path: &Path) -> Result<SecretKey> {
    let context = || format!("cannot read a key from {}", path.display());
    let text = fs::read_to_string(path).with_context(context)?;
    // A pipe has no permissions that matter.
    if fs::metadata(path).is_ok_and(|file| file.is_file() && file.permissions().mode() & 0o044 != 0)
    {
        note!("warning: other users can read the key in {0}; run chmod 600 {0}", path.display());
    }
    parse_key(&text).with_context(context)
}

/// Returns the key's address.
fn create_record(
    file: &Path,
    key: &SecretKey,
    named: Option<&PathBuf>,
    last: u64,
) -> Result<String> {
    let address = address_of(key);
    create(&record_path(file, named)?, "record", &Record::new(address, last).to_text())?;
    Ok(address.to_string())
}

/// Durably makes a file that only its owner can read. `what` it is goes into the error.
fn create(path: &Path, what: &str, text: &str) -> Result<()> {
    let name = path.display();
    let mut file = match File::options().write(true).create_new(true).mode(0o600).open(path) {
        Err(error) if error.kind() == ErrorKind::AlreadyExists => {
            bail!("{name} exists, and a {what} is never overwritten")
        }
        file => file.with_context(|| format!("cannot make {name}"))?,
    };
    file.write_all(text.as_bytes())
        .and_then(|()| file.sync_all())
        .and_then(|()| sync_name(path))
        .inspect_err(|_| _ = fs::remove_file(path))
        .with_context(|| format!("cannot write {name}"))
}

fn enode(key: &SecretKey, at: &str) -> Result<String> {
    let public = alloy_primitives::hex::encode(&key.public_key().serialize_uncompressed()[1..]);
    let url = format!("enode://{public}@{at}");
    url.parse::<NodeUrl>().context("--at must be a host and a port")?;
    Ok(url)
}
