//! The changes that the engine makes to the store, one after another.

use alloy_primitives::{B256, Bytes};
use larkspur_chain::TrustedHeader;
use larkspur_store::{
    Applied, ChainNotes, Debt, DebtChange, NextBlock, Packed, Proofs, Reader, Result, RootCheck,
    SavedBlock, Sender, Store, Submitted, Written, decode_blocks,
};
use larkspur_trie::{HealedSpan, Proven};

use super::LateKeys;
use super::undo::{rewind, undo_heal};
use crate::held::Held;

/// A change that is waiting for the store.
#[derive(Debug)]
pub struct Write {
    pub(crate) change: Change,
    /// The hash of the store's highest header, if a person or the root source has given that up.
    pub(crate) given_up: Option<B256>,
    /// Whether its blocks have been [read ahead](super::ReadAhead).
    pub(crate) is_read_ahead: bool,
}

#[derive(Debug)]
pub(crate) enum Change {
    /// Ranges and code that were verified against the pivot with this number.
    Proven(Vec<Packed>, u64),
    /// Leaves and empty spans that healing has found, and the number of its pivot.
    Healed(Vec<HealedSpan>, u64),
    /// The store gets the state of its newest held root again.
    UndoHeal,
    /// The store goes back to this header, whose root it holds, because the chain has abandoned the later ones.
    Rewind(TrustedHeader),
    /// Nothing changes, but the first debts are reported. If they are doubted, each is first compared with its account.
    ReadDebts { most: usize, are_doubted: bool },
    /// Nothing changes, but what is stored of this earlier pivot stays readable for fellows.
    KeepPivot(u64),
    /// The store is complete at this header's root, which is to be made durable and held.
    Declare(TrustedHeader),
    /// Peers' blocks after the tip, to be applied as one.
    Blocks {
        blocks: Vec<(TrustedHeader, Bytes)>,
        /// Whether the node has yet to catch up, so that no reader expects the roots that this skips.
        is_after_absence: bool,
    },
    /// The same for [`Store::replay`].
    Replay { blocks: Vec<(TrustedHeader, Bytes)>, check: RootCheck, is_after_absence: bool },
    /// Nothing changes, but so many bytes are [left](Store::reserve_for_replay) to blocks that wait.
    Reserve(usize),
    /// Consecutive blocks, for a store that is not complete, and the one after them.
    RollForward(Vec<(TrustedHeader, Bytes)>, NextBlock),
    /// The same for blocks that all but these keys have had.
    RollAgain(Vec<(TrustedHeader, Bytes)>, NextBlock, LateKeys),
    /// The same for [`Store::roll_forward_over_debts`].
    RollOverDebts(Vec<(TrustedHeader, Bytes)>, NextBlock),
    /// A validator's block. It is all or nothing.
    Submitted { block: Bytes, header: TrustedHeader, role: Role },
    /// A validator's block that the store has already checked. It is only saved.
    Confirmed(Bytes, TrustedHeader),
}

/// What a validator's block is to the node, if its root is right.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Role {
    /// The newest that it has confirmed.
    Newest,
    /// One before that. Damage has set the store back.
    Earlier,
}

impl Change {
    /// The peers' blocks that it applies in the usual way.
    pub(crate) fn blocks(&self) -> &[(TrustedHeader, Bytes)] {
        match self {
            Self::Blocks { blocks, .. } | Self::RollForward(blocks, _) => blocks,
            _ => &[],
        }
    }

    /// The size of the blocks that it applies.
    pub(crate) fn block_bytes(&self) -> usize {
        match self {
            Self::Blocks { blocks, .. }
            | Self::Replay { blocks, .. }
            | Self::RollForward(blocks, _)
            | Self::RollAgain(blocks, ..)
            | Self::RollOverDebts(blocks, _) => blocks.iter().map(|(_, block)| block.len()).sum(),
            Self::Submitted { block, .. } => block.len(),
            Self::Proven(..)
            | Self::Healed(..)
            | Self::UndoHeal
            | Self::Rewind(_)
            | Self::ReadDebts { .. }
            | Self::KeepPivot(_)
            | Self::Reserve(_)
            | Self::Declare(_)
            | Self::Confirmed(..) => 0,
        }
    }

    /// The last root that it changes stored leaves for. A range only adds to them.
    fn leads_to(&self) -> Option<u64> {
        match self {
            Self::Healed(_, pivot) => Some(*pivot),
            Self::Blocks { blocks, .. }
            | Self::Replay { blocks, .. }
            | Self::RollForward(blocks, _)
            | Self::RollAgain(blocks, ..)
            | Self::RollOverDebts(blocks, _) => Some(blocks.last()?.0.number),
            _ => None,
        }
    }
}

/// What a [`Write`] did.
#[derive(Debug)]
pub struct WriteResult {
    pub(crate) outcome: Outcome,
    pub(crate) held: Held,
    /// The hash of the submitted block that it was for, if it was for one.
    pub(crate) submitted: Option<B256>,
}

#[derive(Debug)]
pub(crate) enum Outcome {
    /// Leaves or code were stored.
    Stored(Written),
    /// A heal was undone, as far as it could be.
    Undone(Written),
    /// The store is complete and durable at the ancestor, and the debts of a heal that it was in are closed.
    Rewound(Written),
    /// The store has not got all the way back to an ancestor.
    NotRewound(Written),
    /// A validator's block was saved, or room was reserved, and the state is as it was.
    Saved,
    /// The store is complete and durable at its new base.
    Declared,
    Applied(Applied),
}

impl Write {
    pub(crate) fn of(change: Change) -> Self {
        Self { change, given_up: None, is_read_ahead: false }
    }

    /// Whether it applies a validator's block.
    pub fn is_submitted(&self) -> bool {
        matches!(self.change, Change::Submitted { .. } | Change::Confirmed(..))
    }

    /// The size of the blocks that it applies.
    pub fn block_bytes(&self) -> usize {
        self.change.block_bytes()
    }

    /// Whether it ends a heal or a download, whose root can be read as soon as it has run.
    pub fn is_declaration(&self) -> bool {
        matches!(self.change, Change::Declare(_))
    }

    /// Has to come before [`Self::run`], and can take minutes before a heal. Returns false if `go_on` has cut it short.
    pub fn make_room(&self, store: &mut Store, go_on: impl Fn() -> bool) -> Result<bool> {
        if let Some(number) = self.change.leads_to() {
            store.leave_pivots_before(number);
        }
        match self.change {
            Change::Healed(_, pivot) => store.make_room_to_heal_to(pivot, go_on),
            _ => Ok(true),
        }
    }

    /// Makes the change. After an error the store must be opened again.
    pub fn run(self, store: &mut Store) -> Result<WriteResult> {
        Ok(self.run_while(store, || true)?.expect("nothing has ended it"))
    }

    /// The same, but a change that can take minutes asks `go_on` before each step. If that ends it, there is no result,
    /// and the store must be opened again.
    pub fn run_while(
        self,
        store: &mut Store,
        go_on: impl Fn() -> bool,
    ) -> Result<Option<WriteResult>> {
        if !self.is_read_ahead {
            return self.make(store, go_on);
        }
        store.with_parts_of(&decode_blocks(self.change.blocks()), |store| self.make(store, go_on))
    }

    fn make(self, store: &mut Store, go_on: impl Fn() -> bool) -> Result<Option<WriteResult>> {
        store.allow_giving_up(self.given_up);
        let submitted = match &self.change {
            Change::Submitted { header, .. } | Change::Confirmed(_, header) => Some(header.hash()),
            _ => None,
        };
        let outcome = match self.change {
            Change::Proven(proven, pivot) => Outcome::Stored(store.write_packed(pivot, &proven)?),
            Change::Healed(spans, pivot) => {
                Outcome::Stored(store.write_toward(pivot, &[Proven::from_healed(spans)])?)
            }
            Change::UndoHeal => Outcome::Undone(undo_heal(store)?),
            Change::Rewind(ancestor) => rewind(store, ancestor)?,
            Change::KeepPivot(pivot) => {
                store.reader().return_to_pivot(pivot);
                let (root, stored_bytes) = (store.root(), store.stored_bytes());
                Outcome::Stored(Written { root, stored_bytes, debts: Vec::new(), durable: false })
            }
            Change::ReadDebts { most, are_doubted } => {
                if are_doubted {
                    store.check_debts()?;
                }
                Outcome::Stored(first_debts(store, most))
            }
            Change::Declare(header) => {
                store.reserve_for_replay(0, go_on)?;
                store.declare(header)?;
                store.save_applied(&[])?;
                Outcome::Declared
            }
            Change::RollOverDebts(blocks, next_block) => {
                Outcome::Stored(store.roll_forward_over_debts(&decode_blocks(&blocks), next_block)?)
            }
            Change::RollAgain(blocks, next_block, keys) => {
                let blocks = decode_blocks(&blocks);
                let late = keys.changes(&blocks);
                let roll = |store: &mut Store| store.roll_forward(&late, next_block);
                Outcome::Stored(if store.is_cold_download() {
                    store.with_parts_of(&late, roll)?
                } else {
                    roll(store)?
                })
            }
            Change::RollForward(blocks, next_block) => {
                Outcome::Stored(store.roll_forward(&decode_blocks(&blocks), next_block)?)
            }
            Change::Blocks { blocks, is_after_absence } => {
                note_merged(&blocks, is_after_absence, &store.reader());
                Outcome::Applied(follow(&blocks, store)?)
            }
            Change::Replay { blocks, check, is_after_absence } => {
                note_merged(&blocks, is_after_absence, &store.reader());
                let Some(applied) = store.replay(&blocks, check, go_on)? else { return Ok(None) };
                finish(&blocks, None, &applied, store)?;
                Outcome::Applied(applied)
            }
            Change::Reserve(bytes) => {
                store.reserve_for_replay(bytes, go_on)?;
                Outcome::Saved
            }
            Change::Submitted { block, header, role } => {
                let blocks = [(header, block)];
                let applied = store.apply(&blocks, Sender::Validator)?;
                finish(&blocks, Some(role), &applied, store)?;
                Outcome::Applied(applied)
            }
            Change::Confirmed(block, header) => {
                store.save_submitted(&Submitted { header, block })?;
                Outcome::Saved
            }
        };
        Ok(Some(WriteResult { outcome, held: Held::of(store), submitted }))
    }
}

/// The report of a write that has changed nothing, with at `most` so many of the store's debts.
fn first_debts(store: &Store, most: usize) -> Written {
    let unchanged = |(account, debt): (&B256, &Debt)| DebtChange {
        account: *account,
        debt: Some(debt.clone()),
        proven: false,
    };
    Written {
        root: store.root(),
        debts: store.debts().take(most).map(unchanged).collect(),
        stored_bytes: store.stored_bytes(),
        durable: false,
    }
}

/// Tells readers that only the last root of these blocks will be held.
fn note_merged(blocks: &[(TrustedHeader, Bytes)], is_after_absence: bool, reader: &Reader) {
    reader.note_merged(blocks.iter().rev().skip(1).map(|(header, _)| header));
    if let [(first, _), .., (last, _)] = blocks {
        reader.give_up_roots(first.number..last.number, is_after_absence);
    }
}

/// Raises the anchor if `blocks` have taken the store to a new base, and keeps them for peers. They have a `role` if a
/// validator has brought them, and only the newest that the store has checked is recorded as confirmed.
fn finish(
    blocks: &[(TrustedHeader, Bytes)],
    role: Option<Role>,
    applied: &Applied,
    store: &mut Store,
) -> Result<()> {
    match (applied, role, blocks) {
        (Applied::Checked, Some(Role::Newest), [(header, block)]) => {
            store.save_submitted(&Submitted { header: header.clone(), block: block.clone() })
        }
        // Nothing shows that this block is right, so no peer may get it.
        (Applied::Unchecked(_), Some(_), _) => store.save_applied(&[]),
        (Applied::Checked | Applied::Unchecked(_), ..) => {
            store.save_applied(&Vec::from_iter(blocks.iter().map(SavedBlock::of)))
        }
        (Applied::Waiting(_) | Applied::WrongRoot | Applied::NoRoom | Applied::MustReopen, ..) => {
            Ok(())
        }
    }
}

/// Applies peers' blocks, and keeps the last of them for other peers if they are right.
fn follow(mut blocks: &[(TrustedHeader, Bytes)], store: &mut Store) -> Result<Applied> {
    loop {
        let run;
        (run, blocks) = blocks.split_at(store.blocks_to_merge(blocks));
        let applied = store.apply(run, Sender::Peer)?;
        finish(run, None, &applied, store)?;
        if blocks.is_empty() || !matches!(applied, Applied::Checked) {
            return Ok(applied);
        }
    }
}

/// A job that makes every finished write durable, and saves the blocks that wait for an earlier
/// one.
#[derive(Debug)]
pub struct Checkpoint {
    /// The blocks that replace the saved ones. `None` leaves those as they are.
    pub(crate) blocks: Option<Vec<SavedBlock>>,
    /// The same for what is known of the chain.
    pub(crate) notes: Option<Box<ChainNotes>>,
    /// What to add to the saved proofs of a shared download.
    pub(crate) proofs: Option<Box<Proofs>>,
}

impl Checkpoint {
    /// Returns when those writes are durable. After an error the store must be opened again.
    pub fn run(self, reader: &Reader) -> Result<()> {
        if let Some(proofs) = &self.proofs {
            reader.save_proofs(proofs);
        }
        reader.checkpoint()?;
        reader.sync_proofs();
        if let Some(notes) = self.notes {
            reader.save_chain_notes(*notes)?;
        }
        match self.blocks {
            None => Ok(()),
            Some(blocks) => reader.save_blocks(&blocks),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use alloy_primitives::U256;
    use larkspur_chain::{AccountChange, AccountState, Block, Header};
    use larkspur_simfs::{SimFs, StoreFile};
    use larkspur_store::{Error, Options};

    use super::*;

    /// A bit that flips in the store's memory gets to the disk with the next commit or snapshot that has the debt.
    #[test]
    fn a_debt_that_is_wrong_in_the_store_itself_is_damage_once_it_is_doubted() {
        let (account, code) = (B256::repeat_byte(1), B256::repeat_byte(2));
        for flipped in [account, code] {
            let disk = SimFs::default();
            let mut store = disk.open_store(Options::default()).unwrap();
            let empty = Header { root: store.root(), ..Header::default() };
            store.declare(TrustedHeader::vouched(empty, B256::ZERO)).unwrap();
            let state = Some(AccountState { nonce: 0, balance: U256::ZERO, code_hash: code });
            let accounts = vec![AccountChange { key: account, state, ..Default::default() }];
            store
                .roll_forward(&[Block { accounts, codes: Vec::new() }], Default::default())
                .unwrap();
            // This makes the write final, so that the repair saves its debt in a snapshot.
            store.reclaim().unwrap();
            Write::of(Change::ReadDebts { most: 1, are_doubted: true }).run(&mut store).unwrap();
            drop(store);
            disk.repair_store(Options::default()).unwrap();
            let path = Path::new("/state/index");
            let mut file = StoreFile::read(&disk, path);
            let commit = &mut file.records.last_mut().unwrap().payload;
            let at = commit.windows(32).position(|it| it == flipped).unwrap();
            commit[at] ^= 4;
            file.write(&disk, path);

            let mut store = disk.open_store(Options::default()).unwrap();
            let doubted =
                Write::of(Change::ReadDebts { most: 1, are_doubted: true }).run(&mut store);
            assert!(matches!(doubted, Err(Error::Damaged(_))), "{doubted:?}");
            assert!(matches!(store.mend(), Err(Error::Damaged(_))));
            drop(store);
            disk.repair_store(Options::default()).unwrap();
            let store = disk.open_store(Options::default()).unwrap();
            assert!(store.debts().map(|(key, debt)| (*key, debt.code)).eq([(account, Some(code))]));
        }
    }
}
