//! What the engine says and does so that nodes which serve no root can fetch from each other by hash.

use super::Engine;
use crate::event::{Action, Job};
use crate::jobs::ReadSketches;
use crate::rebuilder::Step;

impl Engine {
    /// Tells peers that we answer by hash, once the files are checked.
    pub(super) fn announce_stored(&mut self) {
        let Some(syncer) = self.syncer.as_ref().filter(|it| it.serves_by_hash()) else { return };
        let is_for_all = syncer.base().is_some() && syncer.served_roots().is_none();
        let roots = syncer.stored_roots(&self.chain).filter(|_| is_for_all);
        let messages = self.announcer.announce_stored(roots, is_for_all, self.clock.now());
        self.actions.extend(messages.into_iter().map(|(peer, raw)| Action::Send(peer, raw)));
    }

    /// Rebuilds the nodes of a heal by hash that no peer has.
    pub(super) fn rebuild_nodes(&mut self) {
        let Some(syncer) = &mut self.syncer else { return };
        let now = self.clock.now();
        let heal = syncer.snap().is_by_hash().then(|| syncer.snap().heal());
        for step in self.rebuilder.advance(heal, &mut self.peers, now) {
            match step {
                Step::Ask(peer, raw) => self.actions.push(Action::Send(peer, raw)),
                Step::Read(id, name, paths) => {
                    let job = ReadSketches::of_outlines(id, name.tree, paths);
                    self.actions.push(Action::Run(Job::Sketch(job.for_opening(self.openings))));
                }
                Step::Found(name, nodes) => {
                    tracing::info!(
                        "a trie node that no peer has was rebuilt from several copies of the state"
                    );
                    self.requests.nodes().insert(&nodes);
                    syncer.on_rebuilt(&name);
                }
            }
        }
    }
}
