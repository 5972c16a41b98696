//! Whether the chain made the roots that were due. If not, the run had less load than it says.

use super::InjectedFault;
use super::following::calm_spells;
use crate::chain::Entry;
use crate::scenario::{Action, CHAIN};

/// A chain that made less than this share fails the run.
const MIN_ROOTS_SHARE: f64 = 0.95;

/// How the chain fell short between two times, if it did.
///
/// No root is due from a fault that can stop the chain until its first root after that. Nor is the
/// one that it is making when a fault or the end comes.
pub(super) fn shortfall<'a>(
    chain: &[Entry],
    interval_ms: f64,
    (from_ms, until_ms): (u64, u64),
    strikes: impl Iterator<Item = &'a InjectedFault>,
) -> Option<String> {
    let stops = |strike: &&InjectedFault| {
        strike.node == CHAIN
            && !matches!(strike.action, Action::Cut | Action::Partition | Action::Backup)
    };
    let made_by = |at_ms| chain.partition_point(|entry| entry.timestamp_ms <= at_ms);
    let (mut made, mut due) = (0, 0);
    for spell in calm_spells(strikes.filter(stops)) {
        let resumed_ms = match chain.get(made_by(spell.start)) {
            _ if spell.start == 0 => 0,
            Some(entry) => entry.timestamp_ms,
            None => continue,
        };
        let (from_ms, until_ms) = (from_ms.max(resumed_ms), until_ms.min(spell.end));
        if from_ms < until_ms {
            made += made_by(until_ms) - made_by(from_ms);
            due += (((until_ms - from_ms) as f64 / interval_ms) as usize).saturating_sub(1);
        }
    }
    ((made as f64) < MIN_ROOTS_SHARE * due as f64).then(|| {
        format!(
            "the chain made {made} of the {due} roots that were due, so the run had too little load"
        )
    })
}
