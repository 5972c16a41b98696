//! Where a store stands. Every manifest has this value, and only [`Position::after`] changes it.
//!
//! A store is complete at its *base*, or has worked on since. It may then *keep* one earlier checkpoint, whose files
//! stay on the disk. A declaration makes it complete, and is all that moves the base on.

use alloy_rlp::{BufMut, Decodable, Encodable, RlpDecodable, RlpEncodable};
use larkspur_chain::{Header, TrustedHeader};

/// Where a store stands. Its *base* is the last header that it was declared complete at.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Position {
    /// There is none during a join.
    base: Option<TrustedHeader>,
    progress: Progress,
    /// Whether damage has cost records, which the blocks after the base need not bring back.
    has_lost_records: bool,
    stand: Stand,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Stand {
    /// It has exactly the state of its base.
    Complete,
    /// It has no complete root on the disk.
    #[default]
    Partial,
    Keeps(Kept, Phase),
}

/// What a kept checkpoint is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Kept {
    /// The base, under a heal or a block in pieces.
    Base,
    /// A partial state, under a validator's blocks that may be wrong.
    BeforeUnchecked,
    /// The base, of which some records cannot be read.
    Damaged,
}

/// What becomes of the writes since a kept checkpoint.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Phase {
    /// Nothing is compacted or cleaned. So an opening can hold the kept root, and make those writes again over it.
    Provisional,
    /// Their own files are compacted.
    Pinned,
    /// The next opening rolls them back.
    Returning,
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
    /// Compaction goes on beside the kept checkpoint.
    Pin,
    /// The present state is kept, in a store whose base is gone.
    BeginTentative,
    /// The writes since the kept checkpoint, and any that follow, are not to outlast this opening.
    RollBack,
    /// The kept checkpoint is given up, so that its files can be compacted.
    GiveUp,
    /// Records are dropped.
    Damage { has_lost_records: bool },
    /// The store has exactly the state of its base, or has not.
    Compare { is_at_base: bool },
}

impl Position {
    pub(crate) fn new(
        base: Option<TrustedHeader>,
        progress: Progress,
        has_lost_records: bool,
        stand: Stand,
    ) -> Self {
        Self { base, progress, has_lost_records, stand }
    }

    /// Where `step` leads from here. It panics rather than break a promise about what is on the disk.
    pub(crate) fn after(&self, step: Step) -> Self {
        use Stand::{Complete, Keeps, Partial};

        let mut next = self.clone();
        next.stand = match (self.stand, &step) {
            (_, Step::Declare(header)) => return Self::complete(header),
            (Partial | Keeps(Kept::Damaged, _), Step::Compare { is_at_base: true }) => {
                return Self::complete(self.base().expect("it is at its base"));
            }
            (Complete, Step::Compare { is_at_base: false }) => Partial,
            (stand, Step::Compare { .. }) => stand,

            (Complete, Step::RollBack) => Keeps(Kept::Base, Phase::Returning),
            (Keeps(kept @ (Kept::Base | Kept::BeforeUnchecked), _), Step::RollBack) => {
                Keeps(kept, Phase::Returning)
            }
            (Keeps(kept, Phase::Provisional), Step::Pin) => Keeps(kept, Phase::Pinned),
            (Partial, Step::BeginTentative) => Keeps(Kept::BeforeUnchecked, Phase::Provisional),

            (Complete, Step::Write { keeps_base: true, .. }) => {
                Keeps(Kept::Base, Phase::Provisional)
            }
            (stand @ Keeps(Kept::Base, _), Step::Write { keeps_base: true, .. })
            | (stand @ Keeps(Kept::BeforeUnchecked | Kept::Damaged, _), Step::Write { .. }) => {
                stand
            }
            (Complete | Keeps(Kept::Damaged, _), Step::Damage { .. }) => {
                Keeps(Kept::Damaged, Phase::Pinned)
            }
            (Partial, Step::Damage { .. }) => Partial,
            (stand, Step::Write { keeps_base: false, .. } | Step::GiveUp)
                if !matches!(stand, Keeps(_, Phase::Returning)) =>
            {
                Partial
            }
            _ => panic!("{step:?} is no way on from {self:?}"),
        };
        match step {
            Step::Write { progress, .. } => next.progress = next.progress.then(progress),
            Step::Damage { has_lost_records } => next.has_lost_records |= has_lost_records,
            _ => {}
        }
        if next.stand == Keeps(Kept::Base, Phase::Returning) {
            next.progress = Progress::default();
        }
        next
    }

    /// The same, with no way back to the checkpoint that it keeps.
    pub(crate) fn without_kept(self) -> Self {
        Self { stand: if self.kept().is_some() { Stand::Partial } else { self.stand }, ..self }
    }

    fn complete(base: &TrustedHeader) -> Self {
        Self { base: Some(base.clone()), stand: Stand::Complete, ..Self::default() }
    }

    /// The last header that was declared. It outlasts damage, and a heal that was never finished.
    pub fn base(&self) -> Option<&TrustedHeader> {
        self.base.as_ref()
    }

    /// The base, if the store has exactly its state.
    pub fn head(&self) -> Option<&TrustedHeader> {
        self.base().filter(|_| self.stand == Stand::Complete)
    }

    /// Whether all of the base's state is on the disk, if perhaps under later writes.
    pub fn has_base(&self) -> bool {
        matches!(self.stand, Stand::Complete | Stand::Keeps(Kept::Base, _))
    }

    /// Whether damage has cost records that only a peer may be able to bring back.
    pub fn has_lost_records(&self) -> bool {
        self.has_lost_records
    }

    /// How far the writes since the base have gone, unless they are to be rolled back.
    pub fn progress(&self) -> Progress {
        self.progress.clone()
    }

    pub(crate) fn kept(&self) -> Option<Kept> {
        if let Stand::Keeps(kept, _) = self.stand { Some(kept) } else { None }
    }

    /// Whether nothing that the last writes have replaced may leave the disk.
    pub(crate) fn is_provisional(&self) -> bool {
        matches!(self.stand, Stand::Keeps(_, Phase::Provisional | Phase::Returning))
    }

    /// Whether it keeps an earlier state, and compacts the writes since.
    pub fn is_pinned(&self) -> bool {
        matches!(self.stand, Stand::Keeps(_, Phase::Pinned))
    }

    pub(crate) fn is_returning(&self) -> bool {
        matches!(self.stand, Stand::Keeps(_, Phase::Returning))
    }

    pub(crate) fn is_tentative(&self) -> bool {
        self.kept() == Some(Kept::BeforeUnchecked)
    }

    /// Whether it keeps a base whose missing records may come back.
    pub(crate) fn is_set_back(&self) -> bool {
        self.kept() == Some(Kept::Damaged)
    }
}

/// Each stand that there is. Its place here is its number on the disk.
const STANDS: [Stand; 9] = [
    Stand::Partial,
    Stand::Complete,
    Stand::Keeps(Kept::Base, Phase::Provisional),
    Stand::Keeps(Kept::Base, Phase::Pinned),
    Stand::Keeps(Kept::Base, Phase::Returning),
    Stand::Keeps(Kept::BeforeUnchecked, Phase::Provisional),
    Stand::Keeps(Kept::BeforeUnchecked, Phase::Pinned),
    Stand::Keeps(Kept::BeforeUnchecked, Phase::Returning),
    Stand::Keeps(Kept::Damaged, Phase::Pinned),
];

/// A position on the disk.
#[derive(RlpEncodable, RlpDecodable)]
#[rlp(trailing)]
struct Fields {
    stand: usize,
    has_lost_records: bool,
    progress: Progress,
    base: Option<TrustedHeader>,
}

impl Fields {
    fn of(position: &Position) -> Self {
        let Position { base, progress, has_lost_records, stand } = position.clone();
        let stand = STANDS.iter().position(|it| *it == stand).expect("no step leads to any other");
        Self { stand, has_lost_records, progress, base }
    }
}

impl Encodable for Position {
    fn encode(&self, out: &mut dyn BufMut) {
        Fields::of(self).encode(out);
    }

    fn length(&self) -> usize {
        Fields::of(self).length()
    }
}

impl Decodable for Position {
    fn decode(input: &mut &[u8]) -> alloy_rlp::Result<Self> {
        let Fields { stand, has_lost_records, progress, base } = Fields::decode(input)?;
        let stand = STANDS.get(stand).filter(|stand| base.is_some() || **stand == Stand::Partial);
        let stand = *stand.ok_or(alloy_rlp::Error::Custom("no such position"))?;
        Ok(Self { base, progress, has_lost_records, stand })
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
        let mut position = Position::complete(&header(3));
        let damage = Step::Damage { has_lost_records: true };
        for step in [write(true, 9), write(true, 7), Step::GiveUp, damage, write(false, 8)] {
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
        Position::complete(&header(3)).after(Step::RollBack).after(Step::GiveUp);
    }

    #[test]
    #[should_panic(expected = "no way on")]
    fn a_store_cannot_return_to_a_base_that_it_has_given_up() {
        Position::complete(&header(3)).after(write(false, 4)).after(Step::RollBack);
    }
}
