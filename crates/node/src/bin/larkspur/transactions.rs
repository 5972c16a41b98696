//! The transactions of a backup's block, which a store keeps only the hashes of.
//!
//! Hardhat asks for them before it forks a pinned backup. So `backup` asks the running node, which
//! asks its root source, and `pin` reads them back. The file is their JSON after its Keccak-256.

use std::fs::{self, File};
use std::io::Write;
use std::path::PathBuf;

use alloy_primitives::keccak256;
use anyhow::{Result, ensure};
use larkspur::{DataDir, sync_name};
use larkspur_chain::TrustedHeader;
use serde_json::{Value, json};

use crate::client::Client;

fn path(backup: &DataDir) -> PathBuf {
    backup.path().join("transactions")
}

/// Saves those of `head`, if it has any, from the node that runs in `from`.
pub(crate) fn save(head: &TrustedHeader, from: &DataDir, backup: &DataDir) -> Result<()> {
    let Some(json) = head.source_json() else { return Ok(()) };
    if serde_json::from_slice::<Value>(json)?["transactions"].get(0).is_none() {
        return Ok(());
    }
    let node = Client::of_folder(from.path())?;
    let block = node.call("eth_getBlockByHash", json!([head.hash(), true]))?;
    ensure!(block["transactions"].is_array(), "the node no longer has that block");
    let text = block["transactions"].to_string();
    let mut file = File::create_new(path(backup))?;
    file.write_all(&[keccak256(&text).as_slice(), text.as_bytes()].concat())?;
    file.sync_all()?;
    Ok(sync_name(&path(backup))?)
}

/// Those that were saved, unless the file is missing or damaged.
pub(crate) fn load(backup: &DataDir) -> Option<Vec<Value>> {
    let bytes = fs::read(path(backup)).ok()?;
    let (checksum, text) = bytes.split_first_chunk::<32>()?;
    if keccak256(text) != *checksum {
        return None;
    }
    serde_json::from_slice(text).ok()
}
