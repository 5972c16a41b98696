//! The `laggard`: true news, as late as its victim will bear.
//!
//! It never falls behind what the victim has from others, so nothing gives it away while an honest
//! peer is left. Once none is, it passes on one root for every two that are made.

use larkspur_wire::Gossip;

use super::Replica;

/// A node that hears of nothing for three roots looks for other peers, whatever else it checks.
const ROOTS_PER_STEP: u64 = 2;

/// How far a laggard has let one victim come.
#[derive(Debug, Default)]
pub struct Lag {
    /// The newest root that the victim says it holds. It says none until it has synced.
    victim_at: Option<u64>,
    /// The newest that it has been told of, or has from others, and the chain's newest at that time.
    told: u64,
    told_at: u64,
}

impl Lag {
    /// Takes in what the victim says.
    pub fn on_gossip(&mut self, gossip: &Gossip) {
        if let Gossip::Holding { roots, .. } = gossip {
            self.victim_at = roots.as_ref().map(|roots| *roots.end());
        }
    }

    /// Whether the victim has yet to sync.
    pub fn is_joining(&self) -> bool {
        self.victim_at.is_none()
    }

    /// What the victim is told now.
    pub fn announce(&mut self, replica: &Replica) -> Vec<Gossip> {
        let Some(blocks) = replica.blocks() else { return vec![replica.holding()] };
        let (oldest, newest) = blocks.into_inner();
        let is_step_due = newest >= self.told_at + ROOTS_PER_STEP;
        // The victim must still find the block when it asks for it.
        let told = (self.told + u64::from(is_step_due)).max(oldest + 1);
        let told = told.max(self.victim_at.unwrap_or(newest)).min(newest);
        if told > self.told {
            (self.told, self.told_at) = (told, newest);
        }
        let header = replica.header(told).cloned();
        let roots = replica.window().map(|window| *window.start().min(&told)..=told);
        vec![
            Gossip::Headers(header.into_iter().collect()),
            Gossip::Holding { roots, blocks: Some(oldest..=told), state_bytes: None },
        ]
    }
}
