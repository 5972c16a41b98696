//! What a backup keeps of an Ethereum block beyond its header: its whole transactions, and its fees.
//!
//! A pinned backup proves its block with the first, and anvil passes calls for the second
//! on. So `backup` asks the running node, which asks its root source, and `pin` reads them back.
//! Each file is JSON after its Keccak-256.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;

use alloy_primitives::keccak256;
use anyhow::{Result, ensure};
use larkspur::http::{Extras, SavedFees};
use larkspur::{DataDir, Forks, sync_name};
use larkspur_chain::TrustedHeader;
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};

use crate::client::Client;

const TRANSACTIONS: &str = "transactions";
const FEES: &str = "fees";

/// Saves those of `head` from `from`, which is a backup that has them or the folder of a running node. The state is
/// what matters, so a failure is only warned of.
pub(crate) fn save(head: &TrustedHeader, from: &DataDir, backup: &DataDir) {
    let Some(json) = head.source_json() else { return };
    let warn = |what: &str, why: anyhow::Error| {
        let name = backup.path().display();
        writeln!(io::stderr(), "warning: {name} is without its block's {what}: {why:#}").ok();
    };
    if let Err(why) = save_transactions(head, &json, from, backup) {
        warn("transactions, which a fork of it needs", why);
    }
    if let Err(why) = save_fees(head, from, backup) {
        warn("fees, which a fork's clients ask for", why);
    }
}

/// Those that were saved, but for transactions or fees that are missing or damaged.
pub(crate) fn load(backup: &DataDir, chain_id: u64) -> io::Result<Extras> {
    Ok(Extras {
        transactions: read(&backup.path().join(TRANSACTIONS)).unwrap_or_default(),
        fees: read(&backup.path().join(FEES)),
        forks: Forks::read(backup, chain_id)?,
    })
}

fn save_transactions(
    head: &TrustedHeader,
    source_json: &[u8],
    from: &DataDir,
    backup: &DataDir,
) -> Result<()> {
    let header = serde_json::from_slice::<Value>(source_json)?;
    let Some(first) = header["transactions"].get(0) else { return Ok(()) };
    // A node may have gone on from that backup since.
    let is_of_head = |saved: &Value| {
        let block = &saved[0]["blockHash"];
        saved[0]["hash"] == *first && (block.is_null() || *block == json!(head.hash()))
    };
    if let Some(saved) = read(&from.path().join(TRANSACTIONS)).filter(is_of_head) {
        return write(&backup.path().join(TRANSACTIONS), &saved);
    }
    let node = Client::of_folder(from.path())?;
    let block = node.call("eth_getBlockByHash", json!([head.hash(), true]))?;
    ensure!(block["transactions"].is_array(), "the node no longer has that block");
    write(&backup.path().join(TRANSACTIONS), &block["transactions"])
}

fn save_fees(head: &TrustedHeader, from: &DataDir, backup: &DataDir) -> Result<()> {
    let is_of_head = |saved: &SavedFees| saved.block == head.hash();
    if let Some(saved) = read(&from.path().join(FEES)).filter(is_of_head) {
        return write(&backup.path().join(FEES), &saved);
    }
    let node = Client::of_folder(from.path())?;
    let mut fees = SavedFees { block: head.hash(), is_checked: true, ..SavedFees::default() };
    // One call may name only a hundred percentiles.
    for percentiles in [Vec::from_iter(0..100), vec![100]] {
        let history = node.call("eth_feeHistory", json!(["0x1", head.hash(), percentiles]))?;
        let tips = history["reward"][0].as_array().cloned().unwrap_or_default();
        ensure!(tips.len() == percentiles.len(), "the root source gives no tips");
        fees.tips.extend(tips);
        fees.history = serde_json::from_value(history)?;
    }
    fees.history.remove("reward");
    write(&backup.path().join(FEES), &fees)
}

fn write(path: &Path, value: &impl Serialize) -> Result<()> {
    let text = serde_json::to_vec(value)?;
    let mut file = File::create_new(path)?;
    file.write_all(&[keccak256(&text).as_slice(), &text].concat())?;
    file.sync_all()?;
    Ok(sync_name(path)?)
}

fn read<T: DeserializeOwned>(path: &Path) -> Option<T> {
    let bytes = fs::read(path).ok()?;
    let (checksum, text) = bytes.split_first_chunk::<32>()?;
    if keccak256(text) != *checksum {
        return None;
    }
    serde_json::from_slice(text).ok()
}
