//! What the lab and the shim agree on: the environment, and a file of switches and counters.
//!
//! Both compile this file. The panel outlives the node, so its counters add up over restarts.

/// Names the folder whose disk is bad.
pub(crate) const DATA_VARIABLE: &str = "LARKSPUR_SHIM_DATA";

/// Names the panel's file.
pub(crate) const PANEL_VARIABLE: &str = "LARKSPUR_SHIM_PANEL";

/// Names the ledger's folder. Without it no ledger is kept.
pub(crate) const LEDGER_VARIABLE: &str = "LARKSPUR_SHIM_LEDGER";

/// Has the address of the lab's exit, and then the first and last port of its doors, with spaces between them.
/// Every node gets it, so its name is none that a node would take for a misspelt setting.
pub(crate) const EXIT_VARIABLE: &str = "LAB_SHIM_EXIT";

/// The panel's 64-bit words, in order. The lab writes the switches and the shim the counters.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Word {
    /// Switch: writes and syncs block.
    Stalled,
    /// Switch: whatever needs room fails.
    Full,
    /// Switch: the most bytes written in a second, or zero for no limit.
    Rate,
    WrittenBytes,
    Syncs,
    StalledCalls,
    RefusedCalls,
    ThrottledMicros,
}

/// How many words the panel has.
pub(crate) const WORDS: usize = Word::ThrottledMicros as usize + 1;
