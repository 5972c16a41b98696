//! The heads that a root source has named, and what another one is beside them.
//!
//! A source is many machines, and a late one names blocks that the chain has passed or abandoned. A real
//! reorganisation ends in a block that was made after those it replaces. So a head takes the place of
//! ours only if it is newer: dated later, or higher within the same second.

use std::collections::VecDeque;

use alloy_primitives::B256;
use larkspur_chain::TrustedHeader;
use larkspur_store::Abandoned;

/// How many windows of abandoned blocks are remembered. Any before those are dated too early to be followed.
const ABANDONED_WINDOWS: usize = 4;

/// How many are saved. Each floor repeats them, and a full disk has little room for that.
const SAVED_BLOCKS: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Sort {
    /// It is our head.
    Same,
    /// The chain has gone on to it, on our branch or on another.
    New,
    /// The chain has passed it, or has abandoned it.
    Late,
    /// It is on a branch that we have not seen and is dated before our head, or we have left it for one that is
    /// not newer. Only the source can say which of the two it has now.
    OlderBranch,
    /// It is below our head and of the same second, and we do not know our own block of that number.
    Unlinked,
}

pub(super) struct Seen {
    /// Our head and its known ancestors, oldest first.
    chain: VecDeque<TrustedHeader>,
    /// The blocks that were once in `chain`, and are not known to lead to its head.
    abandoned: VecDeque<Abandoned>,
    window: usize,
    /// The date of the last block of `chain` that was not misdated. It outlasts that block.
    sound_ms: u64,
}

impl Seen {
    /// What a store shows that has the roots `held`, of which those of `chain` lead to its newest, and has `saved`
    /// what [`Self::to_save`] gave.
    pub(super) fn new(
        chain: Vec<TrustedHeader>,
        held: &[TrustedHeader],
        saved: &[Abandoned],
        window: usize,
    ) -> Self {
        let mut seen =
            Self { chain: chain.into(), abandoned: VecDeque::new(), window, sound_ms: 0 };
        let held = held.iter().map(Abandoned::from).filter(|it| !saved.contains(it));
        seen.abandoned =
            held.chain(saved.iter().copied()).filter(|it| seen.get(it.hash).is_none()).collect();
        seen
    }

    /// The abandoned blocks that would pass for new ones if they were forgotten, beside the `saved` head or ours.
    pub(super) fn to_save(&self, saved: Option<&TrustedHeader>) -> Vec<Abandoned> {
        let ours_ms = saved.or(self.head()).map_or(0, |ours| ours.timestamp_ms);
        let mut blocks =
            self.abandoned.iter().copied().filter(|it| it.timestamp_ms >= ours_ms).collect();
        keep_last(&mut blocks, SAVED_BLOCKS);
        blocks.into()
    }

    pub(super) fn is_abandoned(&self, hash: B256) -> bool {
        self.abandoned.iter().any(|it| it.hash == hash)
    }

    pub(super) fn head(&self) -> Option<&TrustedHeader> {
        self.chain.back()
    }

    /// The header of our chain that has this hash.
    pub(super) fn get(&self, hash: B256) -> Option<&TrustedHeader> {
        self.chain.iter().rfind(|header| header.hash() == hash)
    }

    pub(super) fn sort(&self, head: &TrustedHeader) -> Sort {
        let Some(ours) = self.head() else { return Sort::New };
        if head.hash() == ours.hash() {
            return Sort::Same;
        }
        let age = |it: &TrustedHeader| (it.timestamp_ms, it.number);
        let was_abandoned = self.is_abandoned(head.hash());
        if head.parent == ours.hash() {
            return Sort::New;
        }
        if age(head) > age(ours) {
            return if was_abandoned { Sort::OlderBranch } else { Sort::New };
        }
        if self.is_ancestor(head) || was_abandoned {
            return Sort::Late;
        }
        let is_higher = head.number > ours.number;
        let is_other_branch = self.chain.iter().any(|it| it.contradicts(head));
        if head.timestamp_ms == ours.timestamp_ms {
            if is_other_branch { Sort::New } else { Sort::Unlinked }
        } else if is_higher || (is_other_branch && !self.is_abandoned(head.parent)) {
            Sort::OlderBranch
        } else {
            Sort::Late
        }
    }

    fn is_ancestor(&self, block: &TrustedHeader) -> bool {
        self.chain.iter().any(|it| it.hash_at(block.number) == Some(block.hash()))
    }

    /// Whether nothing speaks against `head` but the dates of blocks that are misdated.
    pub(super) fn is_only_outdated_by(
        &mut self,
        is_misdated: impl Fn(&TrustedHeader) -> bool,
        head: &TrustedHeader,
    ) -> bool {
        if let Some(sound) = self.chain.iter().rfind(|it| !is_misdated(it)) {
            self.sound_ms = sound.timestamp_ms;
        }
        self.head().is_some_and(&is_misdated)
            && !self.is_ancestor(head)
            && !self.is_abandoned(head.hash())
            && self.sound_ms <= head.timestamp_ms
    }

    /// Makes `header` our head. Returns whether it is linked to what was known before.
    pub(super) fn follow(&mut self, header: TrustedHeader) -> bool {
        let parent = self.chain.iter().rposition(|it| it.hash() == header.parent);
        let replaced = self.chain.drain(parent.map_or(0, |at| at + 1)..);
        self.abandoned.extend(replaced.map(|it| Abandoned::from(&it)));
        self.abandoned.retain(|it| it.hash != header.hash());
        self.chain.push_back(header);
        keep_last(&mut self.chain, self.window);
        keep_last(&mut self.abandoned, self.window * ABANDONED_WINDOWS);
        parent.is_some()
    }
}

fn keep_last<T>(items: &mut VecDeque<T>, count: usize) {
    items.drain(..items.len().saturating_sub(count));
}

#[cfg(test)]
mod tests {
    use larkspur_chain::Header;

    use super::*;

    /// The last digit of a name is the block's number.
    fn header(name: u8, parent: u8, second: u64) -> TrustedHeader {
        let header = Header {
            number: (name & 0xf).into(),
            parent: B256::repeat_byte(parent),
            timestamp_ms: second * 1_000,
            ..Header::default()
        };
        TrustedHeader::vouched(header, B256::repeat_byte(name))
    }

    #[test]
    fn each_head_is_sorted_by_its_date_and_by_what_was_seen() {
        let mut seen = Seen::new(Vec::new(), &[], &[], 8);
        for name in 0xa3..=0xa8 {
            seen.follow(header(name, name - 1, (name & 0xf).into()));
        }
        seen.follow(header(0xb5, 0xa4, 20));
        seen.follow(header(0xb6, 0xb5, 21));
        for (name, parent, second, sort) in [
            (0xb6, 0xb5, 21, Sort::Same),
            (0xb7, 0xb6, 21, Sort::New),
            (0xa9, 0xa8, 22, Sort::New),
            (0xc1, 0xa0, 22, Sort::New),
            (0xc5, 0xa4, 21, Sort::New),
            (0xb5, 0xa4, 20, Sort::Late),
            (0xa1, 0xa0, 1, Sort::Late),
            (0xa5, 0xa4, 5, Sort::Late),
            (0xa8, 0xa7, 8, Sort::Late),
            (0xc6, 0xa5, 6, Sort::Late),
            (0xa9, 0xa8, 9, Sort::OlderBranch),
            (0xc5, 0xa4, 19, Sort::OlderBranch),
            (0xc1, 0xa0, 21, Sort::Unlinked),
        ] {
            assert_eq!(seen.sort(&header(name, parent, second)), sort, "{name:x} at {second}");
        }
    }
}
