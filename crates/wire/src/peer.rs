//! How a peer is named and judged: all that the network and the engine have to agree on.

use serde::{Deserialize, Serialize};

/// Names one connection. A node that comes back gets a new one.
pub type PeerId = u64;

/// What we think of a peer. The engine decides it, and the network acts on it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Standing {
    /// It has not been tried. Every connection starts so.
    #[default]
    Unknown,
    /// Its answers verify. While we are hungry it keeps its place, and is redialled if lost.
    Useful,
    /// It refuses, or is too slow. It keeps its place only until another node wants it.
    Useless,
    /// It was caught lying. It is dropped now, and tried again later.
    Liar,
}
