//! What the HTTP interface of a running node is given.

use std::sync::Arc;

use larkspur_evm::Fork;

use crate::{Backend, Monitor, RootSources, SourceSettings};

/// The node that is served.
pub struct Site {
    /// The node.
    pub node: Arc<dyn Backend>,
    /// What watches it.
    pub monitor: Arc<Monitor>,
    /// The id of its network.
    pub network: u64,
    /// Its `--memory`, of which requests and answers get a part.
    pub memory_bytes: u64,
    /// Its root sources, if it has any, which are asked for a block's transactions.
    pub root_source: Option<RootSources>,
    /// What its clients may have of those sources.
    pub source_settings: SourceSettings,
    /// Its `--evm-fork`.
    pub evm_fork: Option<Fork>,
}
