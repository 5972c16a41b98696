//! What the root source said of a backup's block, beyond its header.

use alloy_primitives::B256;
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value, json};

use crate::Forks;

/// Any part may be missing. Or it may be of another block, if a node has run on the backup since.
#[derive(Default)]
pub struct Extras {
    /// The block's whole transactions.
    pub transactions: Vec<Value>,
    /// Its fees.
    pub fees: Option<SavedFees>,
    /// The forks that its node knew of.
    pub forks: Forks,
}

/// A node's `eth_feeHistory` of one block.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct SavedFees {
    /// The hash of that block.
    pub block: B256,
    /// Whether the node had proved it, or trusted its source. Releases up to 0.3.0 saved any source's word.
    #[serde(default)]
    pub is_checked: bool,
    /// The answer, without its tips.
    pub history: Map<String, Value>,
    /// The tip at each whole percentile, from 0 to 100.
    pub tips: Vec<Value>,
}

impl SavedFees {
    /// What the source would answer for these `percentiles`, if all of them were saved.
    pub(super) fn history_at(&self, percentiles: &[f64]) -> Option<Value> {
        let mut tips = Vec::new();
        for &percentile in percentiles {
            if percentile < 0.0 || percentile.fract() != 0.0 {
                return None;
            }
            tips.push(self.tips.get(percentile as usize)?);
        }
        let mut history = self.history.clone();
        if !tips.is_empty() {
            history.insert("reward".into(), json!([tips]));
        }
        Some(history.into())
    }
}
