//! The hashes of the chain that ends at our head, and which of its blocks were given as `safe` and `finalized`.

use std::collections::VecDeque;

use alloy_primitives::B256;
use larkspur_chain::TrustedHeader;

use super::FollowerNotes;
use super::fetch::Head;

/// The most hashes that are kept: 4 MiB, or 18 days of mainnet. A tag that is deeper cannot be linked.
pub(super) const MAX_HASHES: usize = 1 << 17;

/// The saved descendant of the floor moves by so many blocks, and is at least as far below the head. So it is seldom
/// saved and seldom abandoned, and a restart finds it among the held roots.
const DESCENDANT_STEP: u64 = 32;

/// A block's number and hash.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[expect(missing_docs, reason = "they are names")]
pub struct BlockRef {
    pub number: u64,
    pub hash: B256,
}

impl BlockRef {
    pub(super) fn of(header: &TrustedHeader) -> Self {
        Self { number: header.number, hash: header.hash() }
    }

    pub(super) fn parent_of(header: &TrustedHeader) -> Option<Self> {
        Some(Self { number: header.number.checked_sub(1)?, hash: header.parent })
    }
}

/// Our chain by its hashes. Its head descends from the floor.
pub struct Canonical {
    pub(super) chain_id: u64,
    /// Those of consecutive blocks, the head's first.
    hashes: VecDeque<B256>,
    head_number: u64,
    /// Whether the head's fields give its hash, as each ancestor's then must.
    pub(super) is_hashed: bool,
    pub(super) safe: Option<BlockRef>,
    finalized: Option<BlockRef>,
    descendant: Option<BlockRef>,
    /// Counts the reorganisations and the moves of the floor. What was linked before one must be linked again.
    pub(super) revision: u64,
}

impl Canonical {
    pub(super) fn new(chain_id: u64, notes: &FollowerNotes) -> Self {
        Self {
            chain_id,
            hashes: VecDeque::new(),
            head_number: 0,
            is_hashed: false,
            safe: notes.safe,
            finalized: notes.finalized,
            descendant: notes.descendant.filter(|_| notes.finalized.is_some()),
            revision: 0,
        }
    }

    /// The chain that ends at `head` for ever, as a backup's does.
    pub fn ending_at(head: &TrustedHeader) -> Self {
        let mut chain = Self::new(head.network, &FollowerNotes::default());
        chain.move_head(&Head::of_store(head), &[head.hash()]);
        chain.extend_with(std::slice::from_ref(head));
        chain
    }

    pub(super) fn notes(&self) -> FollowerNotes {
        let Self { safe, finalized, descendant, .. } = *self;
        FollowerNotes { safe, finalized, descendant, newest: None, walked: None }
    }

    pub(super) fn floor(&self) -> Option<BlockRef> {
        self.finalized
    }

    /// Makes one of our blocks the floor, if it is higher.
    pub(super) fn raise_floor(&mut self, block: BlockRef) {
        if self.finalized.is_none_or(|floor| floor.number < block.number) {
            self.finalized = Some(block);
            self.descendant = None;
            self.move_descendant();
            self.revision += 1;
        }
    }

    /// Whether `block`, which is above the floor, is known to descend from it.
    pub(super) fn descends_from_floor(&self, block: BlockRef) -> bool {
        self.has(block) || self.descendant == Some(block)
    }

    pub(super) fn at(&self, number: u64) -> Option<BlockRef> {
        let depth = usize::try_from(self.head_number.checked_sub(number)?).ok()?;
        Some(BlockRef { number, hash: *self.hashes.get(depth)? })
    }

    pub(super) fn has(&self, block: BlockRef) -> bool {
        self.at(block.number) == Some(block)
    }

    /// Whether we know another block of the same number.
    pub(super) fn contradicts(&self, block: BlockRef) -> bool {
        self.at(block.number).is_some_and(|ours| ours != block)
    }

    pub(super) fn head(&self) -> Option<BlockRef> {
        self.at(self.head_number)
    }

    pub(super) fn lowest(&self) -> Option<BlockRef> {
        self.at(self.head_number - (self.hashes.len() as u64).checked_sub(1)?)
    }

    /// Moves to `head`, whose hash and whose ancestors' are `hashes`, newest first.
    pub(super) fn move_head(&mut self, head: &Head, hashes: &[B256]) {
        let number = head.header.number;
        let blocks = (0..=number).rev().zip(hashes);
        let joint =
            blocks.map(|(number, &hash)| BlockRef { number, hash }).find(|it| self.has(*it));
        if joint != self.head() {
            self.revision += 1;
        }
        let (left, new) = match joint {
            Some(it) => ((self.head_number - it.number) as usize, (number - it.number) as usize),
            None => (self.hashes.len(), hashes.len()),
        };
        self.hashes.drain(..left);
        for hash in hashes[..new].iter().rev() {
            self.hashes.push_front(*hash);
        }
        self.hashes.truncate(MAX_HASHES);
        self.head_number = number;
        self.is_hashed = head.is_hashed;
        self.move_descendant();
    }

    /// Goes further down, as far as these checked `headers` lead. Returns whether they led anywhere.
    pub(super) fn extend_with(&mut self, headers: &[TrustedHeader]) -> bool {
        let before = self.hashes.len();
        while self.hashes.len() < MAX_HASHES
            && let Some(lowest) = self.lowest().filter(|it| it.number > 0)
            && let Some(header) = headers.iter().find(|it| BlockRef::of(it) == lowest)
        {
            self.hashes.push_back(header.parent);
        }
        self.hashes.len() > before
    }

    fn move_descendant(&mut self) {
        let Some(floor) = self.finalized else { return };
        let number = (self.head_number / DESCENDANT_STEP).saturating_sub(1) * DESCENDANT_STEP;
        if let Some(block) = self.at(number).filter(|it| it.number > floor.number) {
            self.descendant = Some(block);
        }
    }
}

impl AsMut<Self> for Canonical {
    fn as_mut(&mut self) -> &mut Self {
        self
    }
}
