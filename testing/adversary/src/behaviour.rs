//! The behaviours that a scenario can give a peer or a joiner.

use std::fmt;
use std::str::FromStr;

use serde::de::IntoDeserializer;
use serde::{Deserialize, Serialize};

/// What a peer does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Behaviour {
    /// The unmodified node.
    Honest,
    /// Right answers, each after seconds.
    Slow,
    /// Right answers at once, but the fewest leaves or nodes that the protocol allows.
    Trickle,
    /// Accepts requests and never answers.
    Silent,
    /// Drops the connection at random, also in the middle of a message, and comes back.
    Flaky,
    /// Stopped following the chain at the start, and still announces the newest root.
    Stale,
    /// Says that it lacks every root.
    Refuser,
    /// Alters a value, key, proof node, trie node or code blob.
    Corrupt,
    /// Leaves out, adds, repeats or reorders leaves under real proofs, or ends a range early.
    Gappy,
    /// Gives the true bytes in another structure: split, merged, nested, or as another kind of node.
    Reshaper,
    /// Tries many such structures on the node's own hasher, and lies only when one has the true hash.
    Grinder,
    /// Answers from a different real root than the one asked for.
    WrongRoot,
    /// Announces headers and blocks that were never signed, and serves a state that fits them.
    Forger,
    /// Sends malformed, oversized, nested, highly compressed, duplicate and unsolicited messages.
    Garbage,
    /// Fast and honest for nineteen answers in twenty; the twentieth is any of the above.
    Sly,
    /// Fast and honest until the joiner is nearly done, then sits on every request.
    Hoarder,
    /// Serves nothing, and floods honest peers with the costliest requests there are.
    Leech,
    /// Never sends a wrong byte, and works with its group to hold up what all else waits for.
    Gang,
    /// Takes every place that it can on every node, and answers rightly at 1 kB a second.
    Sybil,
    /// A sybil that also fills its connections with messages that break no rule.
    Noisy,
    /// Sends every node forged headers and the largest messages, under ever new identities.
    Flood,
    /// Serves a join as well as it can so as to be kept, and then passes each root on as late as it can.
    Laggard,
    /// Never earns a ban, and sends all the useless bytes that it can.
    Waster,
    /// A joiner that takes all that it can, from the servers first, and passes nothing on.
    Freeloader,
    /// A joiner that says that it has everything, and then refuses or stalls.
    Boaster,
    /// A joiner that serves rightly until it is relied on, and then alters what it serves.
    Poisoner,
}

impl Behaviour {
    /// Whether it is that of a bad joiner, and not of a peer.
    pub fn is_of_bad_joiner(self) -> bool {
        matches!(self, Self::Freeloader | Self::Boaster | Self::Poisoner)
    }
}

impl fmt::Display for Behaviour {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}

impl FromStr for Behaviour {
    type Err = serde::de::value::Error;

    fn from_str(name: &str) -> Result<Self, Self::Err> {
        Self::deserialize(name.into_deserializer())
    }
}
