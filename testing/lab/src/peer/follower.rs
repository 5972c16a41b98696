//! How a bad peer keeps up with the real chain, and learns from it when to stop being honest.

use std::time::Duration;

use larkspur_adversary::lies::{Liar, Misbehaviour, Replica};
use larkspur_chain::{Network, SignedHeader};
use larkspur_state::Model;

use super::records::Records;
use crate::actor::Error;
use crate::scenario::Behaviour;

/// Counted once, when it stops being honest.
const TURNED: Misbehaviour = "turned bad";

/// A replica that applies the scenario's blocks as it hears of their headers.
pub(super) struct Follower {
    chain: Network,
    model: Model,
    replica: Replica,
    /// What it becomes, and how long after the first block.
    behaviour: Behaviour,
    turns_after: Duration,
    /// When the run's first block was made, in milliseconds since 1970, as far as the headers show.
    epoch_ms: Option<u64>,
}

impl Follower {
    pub(super) fn new(
        chain: Network,
        mut model: Model,
        replica: Replica,
        behaviour: Behaviour,
        turns_after: Duration,
    ) -> Self {
        model.reach(model.past_blocks());
        Self { chain, model, replica, behaviour, turns_after, epoch_ms: None }
    }

    pub(super) fn replica(&self) -> &Replica {
        &self.replica
    }

    /// Gives `liar` its bad behaviour if the time has come, and says whether it did so just now.
    pub(super) fn turn_if_due(&self, liar: &mut Liar, records: &Records) -> bool {
        let age = self.epoch_ms.map_or(0, |epoch| crate::now_ms().saturating_sub(epoch));
        let did_before = records.did_before(TURNED);
        let due = did_before || Duration::from_millis(age) >= self.turns_after;
        let turns = due && liar.behaviour() != self.behaviour;
        if turns {
            liar.turn(self.behaviour);
            if !did_before {
                liar.count(TURNED);
            }
        }
        turns
    }

    /// Moves on to a header if it is a new one of the real chain, and says whether it was.
    pub(super) fn follow(&mut self, signed: SignedHeader, liar: &mut Liar) -> Result<bool, Error> {
        let known = self.replica.newest().map_or(0, |newest| newest.number);
        let news = (signed.header.number > known).then(|| self.replica.validators().trust(signed));
        let Some(Ok(header)) = news else { return Ok(false) };
        let after_first = header.number.saturating_sub(self.model.past_blocks() + 1);
        let since_first = self.chain.root_interval.as_millis() as u64 * after_first;
        self.epoch_ms.get_or_insert(header.timestamp_ms.saturating_sub(since_first));
        self.replica.hear(&header);

        let behaviour = liar.behaviour();
        if let Some(own) = self.replica.number().filter(|_| behaviour != Behaviour::Stale) {
            self.model.reach(header.number);
            let blocks = (own + 1..=header.number).map(|number| self.model.block(number));
            self.replica.follow(blocks.collect(), &header, behaviour == Behaviour::Forger)?;
            liar.count("roots followed");
        }
        Ok(true)
    }
}
