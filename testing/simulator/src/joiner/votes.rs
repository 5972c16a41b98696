//! No answer, no vote, as judged from the messages on a joiner's links.
//!
//! A joiner that names peers may confirm a block that no peer has shown it only if a named peer was asked after that
//! block came, and has named the hash of the block or of its parent.

use std::collections::{BTreeMap, BTreeSet};

use alloy_primitives::B256;
use larkspur_chain::{BlockRef, SignedHeader, TrustedHeader};
use larkspur_sync::PeerId;
use larkspur_wire::{Class, Gossip, Raw, Request, Response, Tip};

#[derive(Default)]
pub(super) struct Votes {
    /// By the hash of each submitted block that has had no answer.
    unanswered: BTreeMap<B256, Unanswered>,
    answered: BTreeSet<B256>,
    /// The highest number of a header that any peer has sent.
    highest_shown: u64,
}

struct Unanswered {
    header: TrustedHeader,
    /// The questions about its number that have been sent since it was submitted.
    questions: Vec<(PeerId, u64)>,
}

impl Votes {
    pub(super) fn on_submitted(&mut self, header: &TrustedHeader) {
        let block = Unanswered { header: header.clone(), questions: Vec::new() };
        self.unanswered.entry(header.hash()).or_insert(block);
    }

    pub(super) fn on_sent(&mut self, link: PeerId, raw: &Raw) {
        if self.unanswered.is_empty() {
            return;
        }
        let Ok((id, _, Request::GetTip { number, .. })) = Request::decode(raw) else { return };
        for block in self.unanswered.values_mut().filter(|it| it.header.number == number) {
            block.questions.push((link, id));
        }
    }

    pub(super) fn on_message(&mut self, link: PeerId, is_named: bool, raw: &Raw) {
        if let Ok(Gossip::Headers(headers)) = Gossip::decode(raw) {
            headers.iter().for_each(|signed| self.on_shown(signed));
        }
        let Ok(Class::Response { id }) = raw.class() else { return };
        match Response::decode(raw) {
            Ok(Response::Blocks(blocks)) => blocks.iter().for_each(|(it, _)| self.on_shown(it)),
            Ok(Response::Handovers(headers)) => headers.iter().for_each(|it| self.on_shown(it)),
            Ok(Response::Tip(tip, _, header)) => {
                if let Some(header) = header {
                    self.on_shown(&header);
                }
                if let (Tip::At(tip), true) = (tip, is_named) {
                    self.on_tip((link, id), tip);
                }
            }
            _ => {}
        }
    }

    fn on_shown(&mut self, signed: &SignedHeader) {
        self.highest_shown = self.highest_shown.max(signed.header.number);
    }

    fn on_tip(&mut self, question: (PeerId, u64), tip: BlockRef) {
        for (hash, Unanswered { header, questions }) in &self.unanswered {
            let has_it = tip.hash == *hash || tip.number > header.number;
            if questions.contains(&question) && (tip.hash == header.parent || has_it) {
                self.answered.insert(*hash);
            }
        }
        self.unanswered.retain(|hash, _| !self.answered.contains(hash));
    }

    pub(super) fn is_answered(&self, header: &TrustedHeader) -> bool {
        self.answered.contains(&header.hash())
    }

    /// Whether the block of `header` may be confirmed.
    pub(super) fn allow(&self, header: &TrustedHeader) -> bool {
        self.is_answered(header) || header.number <= self.highest_shown
    }
}
