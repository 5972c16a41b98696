//! The changes that the engine makes to the store, one after another.

use std::ops::RangeInclusive;

use alloy_primitives::{B256, Bytes};
use larkspur_chain::{BlockBody, Header, TrustedHeader};
use larkspur_store::{
    Debt, DebtChange, Error, NextBlock, Reader, Result, Store, Submitted, Written, decode_block,
};
use larkspur_trie::{HealedSpan, Proven};

use super::SavedBlock;

/// A change that is waiting for the store.
#[derive(Debug)]
pub struct Write(pub(crate) Change);

#[derive(Debug)]
pub(crate) enum Change {
    /// Ranges and code that were verified against one pivot.
    Proven(Vec<Proven>),
    /// Leaves and empty spans that healing has found, and the number of its pivot.
    Healed(Vec<HealedSpan>, u64),
    /// Nothing changes, but every debt is compared with its account, and reported again.
    ReadDebts,
    /// Nothing changes yet. See [`Store::doubt_tip`].
    DoubtTip,
    /// The store is complete at this header's root, which is to be made durable and held.
    Declare(TrustedHeader),
    /// Consecutive blocks, to be applied as one, and the header of the last.
    Blocks(Vec<SavedBlock>, TrustedHeader),
    /// Consecutive blocks, for a store that is not complete, and the one after them.
    RollForward(Vec<(TrustedHeader, Bytes)>, NextBlock),
    /// The blocks after the tip of a store that a heal left unfinished, and the header of the last.
    Replay(Vec<SavedBlock>, TrustedHeader),
    /// A validator's block. It is all or nothing, if the store has its base.
    Submitted {
        block: Bytes,
        header: TrustedHeader,
        /// Whether no later one has been confirmed. Damage may have taken the store back behind that.
        is_newest: bool,
    },
    /// A validator's block that the store already has. It is only saved.
    Confirmed(Bytes, TrustedHeader),
}

/// What a [`Write`] did.
#[derive(Debug)]
pub struct WriteResult {
    pub(crate) outcome: Outcome,
    pub(crate) held: Held,
}

/// The roots that a store holds: complete, durable and readable.
#[derive(Debug)]
pub(crate) struct Held {
    /// The numbers of the newest ones, with none missing between.
    pub numbers: Option<RangeInclusive<u64>>,
    pub newest: Option<TrustedHeader>,
    /// The size of the state, if the store is complete now.
    pub stored_bytes: Option<u64>,
    /// The last header that it was complete at, and whether it still has all of that state.
    pub base: Option<TrustedHeader>,
    pub has_base: bool,
    /// See [`Store::has_lost_records`].
    pub has_lost_records: bool,
    /// See [`Store::has_unchecked_block`].
    pub has_unchecked_block: bool,
    /// See [`Store::tip`].
    pub tip: Option<TrustedHeader>,
    /// See [`Store::next_block`].
    pub next_block: Option<NextBlock>,
}

impl Held {
    pub(crate) fn of(store: &Store) -> Self {
        let reader = store.reader();
        Self {
            numbers: reader.held_numbers(),
            newest: reader.latest().map(|(header, _)| header),
            stored_bytes: store.head().map(|_| store.stored_bytes()),
            base: store.base(),
            has_base: store.has_base(),
            has_lost_records: store.has_lost_records(),
            has_unchecked_block: store.has_unchecked_block(),
            tip: store.tip(),
            next_block: store.next_block(),
        }
    }
}

#[derive(Debug)]
pub(crate) enum Outcome {
    /// Leaves or code were stored.
    Stored(Written),
    /// A validator's block was saved, and the state is as it was.
    Saved,
    /// The store is complete and durable at this header's root.
    Complete(TrustedHeader),
    /// Blocks were replayed durably. If that made the store complete, the last one's header is declared.
    Replayed { stored: Written, declared: Option<TrustedHeader> },
    /// A validator's block has made the store complete at its header. But the store was not at its parent, so
    /// the root may be the work of a heal.
    Unchecked { stored: Written, declared: TrustedHeader },
    /// Signed blocks did not give their header's root, and were not applied. Healing can still
    /// reach that root. The store is still complete at this header.
    WrongRoot(TrustedHeader),
    /// Blocks that cannot be checked first do not fit on the disk beside the state before them. The store is still
    /// complete at this header.
    NoRoom(TrustedHeader),
    /// Blocks did not get to their header's root. The store is opened again, which takes back all that
    /// is provisional. Unless they are known to be wrong, a heal in their way or the room is the cause.
    TakenBack { base: TrustedHeader, is_wrong: bool },
    /// Blocks were not applied, since they do not follow the store's unchecked one. The store is opened again without that.
    Replaced,
}

impl Write {
    /// Whether it applies a validator's block.
    pub fn is_submitted(&self) -> bool {
        matches!(self.0, Change::Submitted { .. } | Change::Confirmed(..))
    }

    /// The size of the blocks that it applies.
    pub fn block_bytes(&self) -> usize {
        match &self.0 {
            Change::Blocks(blocks, _) | Change::Replay(blocks, _) => {
                blocks.iter().map(|it| it.block.len()).sum()
            }
            Change::RollForward(blocks, _) => blocks.iter().map(|(_, block)| block.len()).sum(),
            Change::Submitted { block, .. } => block.len(),
            Change::Proven(_)
            | Change::Healed(..)
            | Change::ReadDebts
            | Change::DoubtTip
            | Change::Declare(_)
            | Change::Confirmed(..) => 0,
        }
    }

    /// Makes the change. After an error the store must be opened again.
    pub fn run(self, store: &mut Store) -> Result<WriteResult> {
        let outcome = match self.0 {
            Change::Proven(proven) => Outcome::Stored(store.write_all(&proven)?),
            Change::Healed(spans, pivot) => {
                store.make_room_to_heal_to(pivot)?;
                Outcome::Stored(store.write(&Proven::from_healed(spans))?)
            }
            Change::ReadDebts => {
                store.check_debts()?;
                Outcome::Stored(all_debts(store))
            }
            Change::DoubtTip => {
                store.doubt_tip();
                let (root, stored_bytes) = (store.root(), store.stored_bytes());
                Outcome::Stored(Written { root, debts: Vec::new(), stored_bytes, durable: false })
            }
            Change::Declare(header) => {
                store.declare(header.clone())?;
                store.save_applied(&[])?;
                Outcome::Complete(header)
            }
            Change::RollForward(blocks, next_block) => {
                let bodies =
                    blocks.iter().filter_map(|(header, it)| decode_block(header.signed(), it));
                Outcome::Stored(store.roll_forward(&Vec::from_iter(bodies), next_block)?)
            }
            Change::Replay(blocks, _) if replaces_unchecked(&blocks[0].signed.header, store) => {
                store.take_back()?;
                Outcome::Replaced
            }
            Change::Replay(blocks, header) => follow(&blocks, header, store, replay_over_heal)?,
            Change::Blocks(blocks, header) => follow(&blocks, header, store, apply)?,
            Change::Submitted { block, header, is_newest } => {
                submit(block, header, is_newest, store)?
            }
            Change::Confirmed(block, header) => {
                store.save_submitted(&Submitted { header, block })?;
                Outcome::Saved
            }
        };
        Ok(WriteResult { outcome, held: Held::of(store) })
    }
}

/// The report of a write that has changed nothing, with all that the store owes.
fn all_debts(store: &Store) -> Written {
    let unchanged = |(account, debt): (&B256, &Debt)| DebtChange {
        account: *account,
        debt: Some(debt.clone()),
        proven: false,
    };
    Written {
        root: store.root(),
        debts: store.debts().map(unchanged).collect(),
        stored_bytes: store.stored_bytes(),
        durable: false,
    }
}

fn base(store: &Store) -> TrustedHeader {
    store.base().expect("blocks are applied only to a store that has been complete")
}

/// What became of blocks that were to be applied in one write.
enum Commit {
    Done(Outcome),
    /// They need pieces. If that is only for lack of room on the disk, their root has been compared.
    TooLarge {
        is_checked: bool,
    },
}

/// Applies blocks in one write, to a complete store.
fn commit(blocks: &[BlockBody], header: &TrustedHeader, store: &mut Store) -> Result<Commit> {
    let prepared = store.prepare_with_room(blocks);
    let is_checked = prepared.is_ok();
    match prepared.and_then(|prepared| store.commit(prepared, header.clone())) {
        Ok(()) => Ok(Commit::Done(Outcome::Complete(header.clone()))),
        Err(Error::Incomplete(_)) => Ok(Commit::Done(Outcome::WrongRoot(base(store)))),
        Err(Error::TooLarge) => {
            tracing::warn!("block {} changes so much that it is applied in pieces", header.number);
            Ok(Commit::TooLarge { is_checked })
        }
        Err(error) => Err(error),
    }
}

/// Has `apply` write peers' blocks, and keeps the last of them for other peers if they are right.
fn follow(
    blocks: &[SavedBlock],
    header: TrustedHeader,
    store: &mut Store,
    apply: fn(&[BlockBody], TrustedHeader, &mut Store) -> Result<Outcome>,
) -> Result<Outcome> {
    let bodies = Vec::from_iter(blocks.iter().filter_map(|it| decode_block(&it.signed, &it.block)));
    let outcome = apply(&bodies, header.clone(), store)?;
    if is_base(&header, store) {
        store.save_applied(blocks)?;
    }
    Ok(outcome)
}

fn is_base(header: &TrustedHeader, store: &Store) -> bool {
    store.base().is_some_and(|base| base.hash() == header.hash())
}

/// Applies peers' blocks to a complete store. The network has gone on with them, so pieces that fill
/// the disk must be able to take the place of the base. Those whose root may be wrong are on trial
/// instead. If they do not fit, a heal gets there too, and only if the root is real.
fn apply(blocks: &[BlockBody], header: TrustedHeader, store: &mut Store) -> Result<Outcome> {
    match commit(blocks, &header, store)? {
        Commit::Done(outcome) => return Ok(outcome),
        Commit::TooLarge { is_checked: true } => return replay(blocks, header, store),
        Commit::TooLarge { is_checked: false } => {}
    }
    if !store.make_room_to_try(blocks)? {
        return Ok(Outcome::NoRoom(base(store)));
    }
    match store.try_blocks(blocks, header.clone()) {
        Ok(stored) => Ok(Outcome::Replayed { stored, declared: Some(header) }),
        Err(Error::Incomplete(_)) => Ok(Outcome::TakenBack { base: base(store), is_wrong: true }),
        // After a failure it would be tried again, and fill the disk each time.
        Err(Error::Full) if store.must_reopen() => {
            Ok(Outcome::TakenBack { base: base(store), is_wrong: false })
        }
        Err(error) => Err(error),
    }
}

fn replay_over_heal(
    blocks: &[BlockBody],
    header: TrustedHeader,
    store: &mut Store,
) -> Result<Outcome> {
    // Over a complete store these keep the base, whatever they write.
    if store.head().is_some() {
        store.make_room_to_try(blocks)?;
    }
    replay(blocks, header, store)
}

fn replay(blocks: &[BlockBody], header: TrustedHeader, store: &mut Store) -> Result<Outcome> {
    let stored = store.replay(blocks, header.clone())?;
    declare_if_complete(stored, header, store)
}

fn declare_if_complete(
    stored: Written,
    header: TrustedHeader,
    store: &mut Store,
) -> Result<Outcome> {
    if !store.is_complete_at(header.root) {
        return Ok(Outcome::Replayed { stored, declared: None });
    }
    store.declare(header.clone())?;
    Ok(Outcome::Replayed { stored, declared: Some(header) })
}

/// Applies a validator's block, and keeps it for peers if it is right.
fn submit(
    block: Bytes,
    header: TrustedHeader,
    is_newest: bool,
    store: &mut Store,
) -> Result<Outcome> {
    // Over a heal, the root could be the heal's work and not the block's.
    if store.has_base() && store.head().is_none() {
        store.take_back()?;
        return Ok(Outcome::TakenBack { base: base(store), is_wrong: false });
    }
    let blocks = Vec::from_iter(decode_block(header.signed(), &block));
    if !store.has_base() {
        return Ok(match try_without_base(&blocks, &header, store)? {
            Outcome::Replayed { stored, declared: Some(declared) } => {
                Outcome::Unchecked { stored, declared }
            }
            outcome => outcome,
        });
    }
    if !store.make_room_to_keep(&blocks, block.len())? {
        return Ok(Outcome::NoRoom(base(store)));
    }
    let outcome = try_block(&blocks, &header, store)?;
    drop(blocks);
    if is_base(&header, store) {
        if is_newest {
            store.save_submitted(&Submitted { header, block })?;
        } else {
            store.save_applied(&[SavedBlock { signed: header.signed().clone(), block }])?;
        }
    }
    Ok(outcome)
}

fn try_block(blocks: &[BlockBody], header: &TrustedHeader, store: &mut Store) -> Result<Outcome> {
    if let Commit::Done(outcome) = commit(blocks, header, store)? {
        return Ok(outcome);
    }
    if !store.make_room_to_try(blocks)? {
        return Ok(Outcome::NoRoom(base(store)));
    }
    match store.try_blocks(blocks, header.clone()) {
        Ok(stored) => Ok(Outcome::Replayed { stored, declared: Some(header.clone()) }),
        Err(Error::Incomplete(_)) => Ok(Outcome::TakenBack { base: base(store), is_wrong: true }),
        Err(error) => Err(error),
    }
}

/// Applies a block whose root cannot be checked yet. The block before may have had a wrong root too, and
/// the validators may have signed another since. It must then go, or what it changed would stay for good.
fn try_without_base(
    blocks: &[BlockBody],
    header: &TrustedHeader,
    store: &mut Store,
) -> Result<Outcome> {
    let tip = store.tip().map(|tip| tip.hash());
    if store.has_unchecked_block() && tip == Some(header.hash()) {
        return declare_if_complete(all_debts(store), header.clone(), store);
    }
    if replaces_unchecked(header, store) {
        store.take_back()?;
        return Ok(Outcome::Replaced);
    }
    let stored = store.replay_unchecked(blocks, header.clone())?;
    declare_if_complete(stored, header.clone(), store)
}

/// Whether the store has an unchecked block, and the block of `next` is not built on its tip.
fn replaces_unchecked(next: &Header, store: &Store) -> bool {
    store.has_unchecked_block() && store.tip().is_none_or(|tip| tip.hash() != next.parent)
}

/// A job that makes every finished write durable, and saves the blocks that wait for an earlier
/// one.
#[derive(Debug)]
pub struct Checkpoint {
    /// The blocks that replace the saved ones. `None` leaves those as they are.
    pub(crate) blocks: Option<Vec<SavedBlock>>,
}

impl Checkpoint {
    /// Returns when those writes are durable. After an error the store must be opened again.
    pub fn run(self, reader: &Reader) -> Result<()> {
        reader.checkpoint()?;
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
    use larkspur_chain::{AccountChange, AccountState, Block};
    use larkspur_simfs::{SimFs, StoreFile};
    use larkspur_store::Options;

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
            Write(Change::ReadDebts).run(&mut store).unwrap();
            drop(store);
            disk.repair_store(Options::default()).unwrap();
            let path = Path::new("/state/index");
            let mut file = StoreFile::read(&disk, path);
            let commit = &mut file.records.last_mut().unwrap().payload;
            let at = commit.windows(32).position(|it| it == flipped).unwrap();
            commit[at] ^= 4;
            file.write(&disk, path);

            let mut store = disk.open_store(Options::default()).unwrap();
            let doubted = Write(Change::ReadDebts).run(&mut store);
            assert!(matches!(doubted, Err(Error::Damaged(_))), "{doubted:?}");
            assert!(matches!(store.mend(), Err(Error::Damaged(_))));
            drop(store);
            disk.repair_store(Options::default()).unwrap();
            let store = disk.open_store(Options::default()).unwrap();
            assert!(store.debts().map(|(key, debt)| (*key, debt.code)).eq([(account, Some(code))]));
        }
    }
}
