//! When a root is fresh enough to be called synced.

use std::time::Duration;

use larkspur_chain::Header;

/// The greatest age of a fresh root.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Freshness(pub Duration);

impl Freshness {
    /// Whether `header` is fresh at `now_ms`, in milliseconds since 1970. One from far in the
    /// future is not: our clock is then wrong, and would call stale roots fresh too.
    pub fn admits(self, header: &Header, now_ms: u64) -> bool {
        Duration::from_millis(now_ms.abs_diff(header.timestamp_ms)) <= self.0
    }
}

/// Whether a node has caught up since its store was opened. Until it has, it answers nobody: its
/// disk may be old, and its root fresh only by a hair.
#[derive(Clone, Copy, Debug, Default)]
pub struct CatchUp {
    /// The number of the first fresh header heard of.
    goal: Option<u64>,
    done: bool,
}

impl CatchUp {
    /// Takes in the newest header `heard` of and the newest one `held`, each only if it is fresh.
    /// Once this has returned true it always does.
    pub fn update(&mut self, heard: Option<&Header>, held: Option<&Header>) -> bool {
        // A root source may step back, and the goal with it.
        self.goal = self.goal.into_iter().chain(heard.map(|header| header.number)).min();
        self.done |= self.goal.zip(held).is_some_and(|(goal, held)| held.number >= goal);
        self.done
    }
}
