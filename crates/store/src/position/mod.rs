//! Where a store stands. Every commit has this value, and only [`Position::after`] changes it.
//!
//! ```text
//!            ┌─ a write ─▶ Moving ─ no room, or damage ─▶ Partial
//! Complete ──┤               │ roll back
//!            └─ roll back ─▶ Returning ─ the next opening ─▶ Complete
//! ```
//!
//! A `Moving` store that runs short of room becomes `Pinned`, and goes on from there in the same ways.
//! A `Partial` store that has to write a validator's unchecked blocks becomes `Tentative`, so that they can be rolled back.
//! A declaration makes any of them `Complete`, and is all that moves the base on. Damage makes any of them `Partial`.
//! A repair makes that `Pinned` if it finds the root under a damaged heal whole.

mod encoding;
mod format_10;

use alloy_primitives::B256;
use alloy_rlp::{RlpDecodable, RlpEncodable};
use larkspur_chain::{Header, TrustedHeader};

use crate::files;

/// Where a store stands. Its *base* is the last header that it was declared complete at.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Position {
    /// It has exactly the state of this base.
    Complete(TrustedHeader),
    /// It is on its way to a later root. Its writes are provisional, and all of this base is on the disk under them.
    Moving(TrustedHeader, Progress),
    /// The same, but the next opening rolls those writes back.
    Returning(TrustedHeader),
    /// It is on its way to a later root by final writes, which can be compacted. The files of this base are not,
    /// up to this place in the log.
    Pinned(TrustedHeader, Progress, u64),
    /// It has no complete root on the disk.
    Partial {
        /// There is none during a join.
        base: Option<TrustedHeader>,
        /// What it has written since.
        progress: Progress,
        /// Whether damage has cost records, which the blocks after the base need not bring back.
        has_lost_records: bool,
    },
    /// It has no complete root either, and its last writes can be rolled back. They have blocks that may be wrong.
    Tentative {
        /// The header that those blocks go on from.
        base: TrustedHeader,
        /// What it has written since.
        progress: Progress,
        /// Whether the next opening rolls the provisional writes back.
        is_returning: bool,
        /// Where the log ended before those blocks, if that state is pinned and their writes are final.
        pinned_end: Option<u64>,
    },
}

/// How far the writes since the base have gone.
#[derive(Clone, Debug, Default, PartialEq, Eq, RlpEncodable, RlpDecodable)]
#[rlp(trailing)]
pub struct Progress {
    /// The number of the latest root that they are known to have been on their way to, or zero.
    pub highest_target: u64,
    /// The last of the blocks after the base that have been written for lack of room to wait.
    pub written_to: Option<TrustedHeader>,
    /// The first block that has not been applied to a download, if that is being rolled forward.
    pub next_block: Option<NextBlock>,
    /// How far a replay has come, if nothing else has been written since.
    pub replayed: Option<Box<Replayed>>,
}

/// The place in a [replay](crate::Store::replay) before which all changes have been written.
#[derive(Clone, Debug, PartialEq, Eq, RlpEncodable, RlpDecodable)]
#[rlp(trailing)]
pub struct Replayed {
    /// The hash of the header of its last block.
    pub last: B256,
    /// The key of the next account.
    pub account: B256,
    /// That of its next slot, or zero if the account has not been begun.
    pub slot: B256,
    /// The root that its blocks give, once that has been found to be their header's. Until then it is on trial.
    pub root: Option<B256>,
}

/// The first block that a store lacks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, RlpEncodable, RlpDecodable)]
pub struct NextBlock {
    /// Its number.
    pub number: u64,
    /// Its epoch, which tells a restarted node whether it still trusts those who signed it.
    pub epoch: u64,
}

impl NextBlock {
    /// The block after `header`'s.
    pub fn after(header: &Header) -> Self {
        Self { number: header.number.saturating_add(1), epoch: header.next_epoch() }
    }
}

/// All that can change a position.
#[derive(Debug)]
pub(crate) enum Step {
    /// The store is complete at this header.
    Declare(TrustedHeader),
    /// A write that is not known to leave it complete.
    Write { keeps_base: bool, progress: Progress },
    /// The base is [pinned](crate::files::BaseMark) at this place in the log, and the writes since become final.
    Pin(files::LogPosition),
    /// This earlier state, whose log ends at this place, is whole. It becomes the base of a heal to the present one.
    PinEarlier(TrustedHeader, files::LogPosition),
    /// The writes from now on are provisional, in a store whose base is gone.
    BeginTentative,
    /// The provisional writes, and any that follow, are not to outlast this opening.
    RollBack,
    /// Those writes become final, so that what they have replaced can be compacted.
    GiveUpBase,
    /// Records are dropped, or a commit that made writes final cannot be read.
    Damage { has_lost_records: bool },
    /// Final writes have left it with exactly the state of its base, or have not.
    Compare { is_at_base: bool },
}

impl Default for Position {
    fn default() -> Self {
        Self::Partial { base: None, progress: Progress::default(), has_lost_records: false }
    }
}

impl Position {
    /// Where `step` leads from here. It panics rather than break a promise about what is on the disk.
    pub(crate) fn after(&self, step: Step) -> Self {
        let partial = |progress, has_lost_records| Self::Partial {
            base: self.base().cloned(),
            progress: self.progress().then(progress),
            has_lost_records: has_lost_records || self.has_lost_records(),
        };
        let tentative = |base: &TrustedHeader, progress, is_returning, pinned_end| {
            Self::Tentative { base: base.clone(), progress, is_returning, pinned_end }
        };
        match (self, step) {
            (_, Step::Declare(header)) => Self::Complete(header),
            (_, Step::Damage { has_lost_records }) => {
                partial(Progress::default(), has_lost_records)
            }
            (
                Self::Complete(base) | Self::Moving(base, _),
                Step::Write { keeps_base: true, progress },
            ) => Self::Moving(base.clone(), self.progress().then(progress)),
            (Self::Complete(base) | Self::Moving(base, _), Step::Pin(end)) => {
                Self::Pinned(base.clone(), self.progress(), end.to_word())
            }
            (Self::Partial { base: Some(healed), .. }, Step::PinEarlier(base, end)) => {
                Self::Pinned(base, Progress::toward(healed.number), end.to_word())
            }
            (Self::Pinned(base, _, end), Step::Write { keeps_base: true, progress }) => {
                Self::Pinned(base.clone(), self.progress().then(progress), *end)
            }
            (
                Self::Complete(base) | Self::Moving(base, _) | Self::Pinned(base, ..),
                Step::RollBack,
            )
            | (Self::Returning(base), Step::RollBack | Step::Write { keeps_base: true, .. }) => {
                Self::Returning(base.clone())
            }
            (
                Self::Partial { base: Some(base), progress, has_lost_records: false }
                | Self::Moving(base, progress),
                Step::BeginTentative,
            ) => tentative(base, progress.clone(), false, None),
            (
                Self::Tentative { base, is_returning, pinned_end, .. },
                Step::Write { progress, .. },
            ) => tentative(base, self.progress().then(progress), *is_returning, *pinned_end),
            (Self::Tentative { base, .. }, Step::RollBack) => {
                tentative(base, self.progress(), true, None)
            }
            (Self::Tentative { base, is_returning: false, .. }, Step::Pin(end)) => {
                tentative(base, self.progress(), false, Some(end.to_word()))
            }
            (_, step @ (Step::Pin(_) | Step::PinEarlier(..) | Step::BeginTentative))
            | (Self::Returning(_), step @ (Step::Write { .. } | Step::GiveUpBase))
            | (
                Self::Partial { .. },
                step @ (Step::Write { keeps_base: true, .. } | Step::RollBack),
            ) => {
                panic!("{step:?} is no way on from {self:?}")
            }
            (_, Step::Write { keeps_base: false, progress }) => partial(progress, false),
            (_, Step::GiveUpBase) | (Self::Complete(_), Step::Compare { is_at_base: false }) => {
                partial(Progress::default(), false)
            }
            (Self::Partial { base: Some(base), .. }, Step::Compare { is_at_base: true }) => {
                Self::Complete(base.clone())
            }
            (_, Step::Compare { .. }) => self.clone(),
        }
    }

    /// The last header that was declared. It outlasts damage, and a heal that was never finished.
    pub fn base(&self) -> Option<&TrustedHeader> {
        match self {
            Self::Complete(base)
            | Self::Moving(base, _)
            | Self::Returning(base)
            | Self::Pinned(base, ..)
            | Self::Tentative { base, .. } => Some(base),
            Self::Partial { base, .. } => base.as_ref(),
        }
    }

    /// The base, if the store has exactly its state.
    pub fn head(&self) -> Option<&TrustedHeader> {
        if let Self::Complete(base) = self { Some(base) } else { None }
    }

    /// Whether all of the base's state is on the disk, if perhaps under provisional writes.
    pub fn has_base(&self) -> bool {
        !matches!(self, Self::Partial { .. } | Self::Tentative { .. })
    }

    /// Whether damage has cost records that only a peer may be able to bring back.
    pub fn has_lost_records(&self) -> bool {
        matches!(self, Self::Partial { has_lost_records: true, .. })
    }

    /// How far the writes since the base have gone, unless they are to be rolled back.
    pub fn progress(&self) -> Progress {
        match self {
            Self::Moving(_, progress)
            | Self::Pinned(_, progress, _)
            | Self::Partial { progress, .. }
            | Self::Tentative { progress, .. } => progress.clone(),
            Self::Complete(_) | Self::Returning(_) => Progress::default(),
        }
    }

    /// Whether nothing that the last writes have replaced may leave the disk, since they may be rolled back.
    pub(crate) fn is_provisional(&self) -> bool {
        matches!(
            self,
            Self::Moving(..) | Self::Returning(_) | Self::Tentative { pinned_end: None, .. }
        )
    }

    /// Where the log ended at a base that is pinned.
    pub(crate) fn pinned_end(&self) -> Option<files::LogPosition> {
        if let Self::Pinned(.., end) | Self::Tentative { pinned_end: Some(end), .. } = self {
            Some(files::LogPosition::from_word(*end))
        } else {
            None
        }
    }

    /// Whether its last writes are those of a replay whose root has not been compared yet.
    pub(crate) fn is_on_trial(&self) -> bool {
        let Self::Moving(_, progress) = self else { return false };
        progress.replayed.as_ref().is_some_and(|replayed| replayed.root.is_none())
    }

    pub(crate) fn is_returning(&self) -> bool {
        matches!(self, Self::Returning(_) | Self::Tentative { is_returning: true, .. })
    }

    pub(crate) fn is_tentative(&self) -> bool {
        matches!(self, Self::Tentative { .. })
    }
}

impl Progress {
    /// That of leaves from the root with this number.
    pub(crate) fn toward(highest_target: u64) -> Self {
        Self { highest_target, ..Self::default() }
    }

    fn then(self, later: Self) -> Self {
        Self {
            highest_target: self.highest_target.max(later.highest_target),
            // The blocks after the base overwrite what later ones have rolled forward.
            next_block: later.next_block.or(self.next_block.filter(|_| later.written_to.is_none())),
            written_to: later.written_to.or(self.written_to),
            replayed: later.replayed,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn header(number: u64) -> TrustedHeader {
        let header = Header { number, ..Header::default() };
        TrustedHeader::vouched(header, header.hash())
    }

    fn write(keeps_base: bool, target: u64) -> Step {
        Step::Write { keeps_base, progress: Progress::toward(target) }
    }

    #[test]
    fn a_heal_keeps_its_base_and_its_highest_target_until_a_declaration() {
        let mut position = Position::Complete(header(3));
        let damage = Step::Damage { has_lost_records: true };
        for step in [write(true, 9), write(true, 7), Step::GiveUpBase, damage, write(false, 8)] {
            position = alloy_rlp::decode_exact(alloy_rlp::encode(position.after(step))).unwrap();
            assert_eq!(position.base(), Some(&header(3)));
            assert_eq!(position.progress().highest_target, 9);
        }
        assert!(position.has_lost_records());
        assert_eq!(position.after(Step::Declare(header(9))).progress(), Progress::default());
    }

    #[test]
    #[should_panic(expected = "no way on")]
    fn writes_that_are_to_be_rolled_back_cannot_become_final() {
        Position::Complete(header(3)).after(Step::RollBack).after(Step::GiveUpBase);
    }

    #[test]
    #[should_panic(expected = "no way on")]
    fn a_store_cannot_return_to_a_base_that_it_has_given_up() {
        Position::Complete(header(3)).after(write(false, 4)).after(Step::RollBack);
    }
}
