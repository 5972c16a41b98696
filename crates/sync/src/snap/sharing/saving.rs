//! The part of a shared download that outlasts the process: its pivots, the blocks between them, and its verified nodes.

use std::collections::BTreeMap;

use larkspur_chain::{SignedHeader, TrustedHeader};
use larkspur_store::{EarlierPivot, Proofs, SavedBlock};

use crate::snap::SnapSync;
use crate::task::Pivot;

impl SnapSync {
    pub(crate) fn has_unsaved_proofs(&self) -> bool {
        let sharing = &self.sharing;
        sharing.nodes.has_unsaved()
            || sharing.rolled.last().is_some_and(|(last, _)| last.number >= sharing.first_unsaved)
    }

    /// What is new since the last call. The header is the `pivot`'s.
    pub(crate) fn take_unsaved_proofs(&mut self, pivot: SignedHeader) -> Proofs {
        let sharing = &mut self.sharing;
        let unsaved = sharing.rolled.iter().filter(|(it, _)| it.number >= sharing.first_unsaved);
        let blocks = Vec::from_iter(unsaved.map(SavedBlock::of));
        if let Some(last) = blocks.last() {
            sharing.first_unsaved = last.number().saturating_add(1);
        }
        let earlier =
            sharing.earlier.iter().map(|&Pivot { number, root }| EarlierPivot { number, root });
        Proofs { pivot, earlier: earlier.collect(), blocks, nodes: sharing.nodes.take_unsaved() }
    }

    /// Takes in all that an earlier run has saved. Its `pivot` must have just become ours.
    pub(crate) fn restore_proofs(&mut self, pivot: Pivot, proofs: Proofs) {
        let sharing = &mut self.sharing;
        sharing.nodes.restore(proofs.nodes);
        let earlier =
            proofs.earlier.iter().map(|&EarlierPivot { number, root }| Pivot { number, root });
        sharing.earlier = earlier.collect();
        let mut rolled = BTreeMap::new();
        for SavedBlock { signed, block } in proofs.blocks {
            let hash = signed.header.hash();
            rolled.insert(signed.header.number, (TrustedHeader::of_own_disk(signed, hash), block));
        }
        sharing.rolled = rolled.into_values().filter(|(it, _)| it.number <= pivot.number).collect();
        sharing.first_unsaved =
            sharing.rolled.last().map_or(0, |(it, _)| it.number.saturating_add(1));
        sharing.keep_earlier(sharing.earlier.len());
        sharing.trim_rolled();
        // Ranges of any of those pivots may have come after the blocks.
        sharing.roll_all_again_from(0);
        self.debts.assume_codes_at(pivot);
    }
}
