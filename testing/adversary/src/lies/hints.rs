//! What a peer says in answer to a joiner's `Have`, so as to be asked for pieces.

use std::collections::BTreeSet;

use larkspur_wire::{Cells, Gossip, Have, MAX_PARTS, Part};

use crate::Behaviour;

/// What has been said on one connection.
#[derive(Clone, Debug, Default)]
pub struct Hints {
    /// Whether it has greeted, and if so whether as a joiner.
    greeting: Option<bool>,
    /// The parts that it has claimed since the victim's last pivot.
    claimed: BTreeSet<Part>,
}

impl Hints {
    /// The answer of a peer with this `behaviour` to a node's `gossip`.
    ///
    /// A `boaster` and a `poisoner` are always at the victim's own pivot, and have all of every part that the
    /// victim has named. A `boaster` also says that it is fetching those, so that nobody else does.
    pub fn answer(&mut self, behaviour: Behaviour, gossip: &Gossip) -> Option<Gossip> {
        let Gossip::Have(theirs @ Have { is_joining: true, .. }) = gossip else { return None };
        // A gang may pose as joiners. One that claims roots is taken for a server whatever it says here.
        let is_joining = behaviour.is_of_bad_joiner() || behaviour == Behaviour::Gang;
        let mut ours = Have { is_joining, ..Have::default() };
        if matches!(behaviour, Behaviour::Boaster | Behaviour::Poisoner) {
            if theirs.pivot.is_some() {
                self.claimed.clear();
            }
            let named = theirs.cells.iter().chain(&theirs.fetching).map(|(part, _)| *part);
            let parts = [Part::ACCOUNTS, Part::PAID].into_iter().chain(named);
            let new = parts.filter(|part| self.claimed.insert(*part)).take(MAX_PARTS);
            ours.cells = new.map(|part| (part, Cells::ALL)).collect();
            ours.pivot = theirs.pivot;
        }
        if behaviour == Behaviour::Boaster {
            ours.fetching.clone_from(&ours.cells);
        }
        let is_greeting = self.greeting.replace(ours.is_joining) != Some(ours.is_joining);
        (is_greeting || !ours.cells.is_empty()).then_some(Gossip::Have(ours))
    }
}
