//! Repairing a damaged store, by loading every leaf that can still be read into a new one.
//!
//! No hash is carried over, so the new store keeps the invariant whatever the damage was, and what
//! was lost is simply what differs from the network's root: healing finds it.

use std::cell::Cell;

use alloy_primitives::B256;
use larkspur_trie::{Account, EMPTY_ROOT, Span, Tree};

use crate::meta::Meta;
use crate::{Column, Cursor, Disk, Error, Result, Store, View};

/// Debts are kept in memory, so the accounts after this many are left behind. It is twice what a
/// download can have open.
const MAX_DEBTS: usize = 200_000;

/// The first step over damage, as a share of all keys: about one page of ten billion leaves.
const FIRST_STEP: f64 = 1e-8;

/// Each step that lands in damage again is this many times longer, so 15 cross the whole tree.
const STEP_GROWTH: f64 = 4.0;

impl Store {
    /// Fills this empty store with all that can be read from a damaged one.
    /// Gives up, and returns false, as soon as `go_on` does.
    pub fn salvage(&mut self, damaged: &dyn Disk, go_on: impl Fn() -> bool) -> Result<bool> {
        let (view, debts) = (View::of(damaged.snapshot()), Cell::new(0));
        let (mut accounts, mut slots) = (view.cursor(), view.cursor());
        let mut import = self.import();
        let mut codes = view.snapshot.iter(Column::Code);
        around_damage(|rest, reached| {
            codes.seek(&rest.first.0)?;
            while let Some((hash, code)) = codes.item().filter(|_| go_on()) {
                import.code(code)?;
                *reached = B256::try_from(hash).ok();
                codes.next()?;
            }
            Ok(())
        })?;
        let has_room = || go_on() && debts.get() < MAX_DEBTS;
        copy(&mut accounts, Tree::Accounts, &has_room, |key, slim| {
            let account = Account::from_slim(slim)?;
            if account.storage_root != EMPTY_ROOT {
                let slot = |slot: &B256, value: &[u8]| import.slot(*key, *slot, value);
                copy(&mut slots, Tree::Storage(*key), &go_on, slot)?;
            }
            debts.set(import.debts());
            import.push(*key, account, true)
        })?;
        import.finish()?;
        if let Ok(Some(old)) = Meta::load(&*view.snapshot) {
            self.meta.gaps = old.gaps;
            self.reader.disk.write_durably(vec![self.meta.put()])?;
        }
        Ok(go_on())
    }
}

/// Gives `keep` every leaf of a tree that can be read.
fn copy(
    cursor: &mut Cursor<'_>,
    tree: Tree,
    go_on: &impl Fn() -> bool,
    mut keep: impl FnMut(&B256, &[u8]) -> Result<()>,
) -> Result<()> {
    around_damage(|rest, reached| {
        let mut kept = Ok(());
        cursor.scan_span(tree, rest, |key, value| {
            (kept, *reached) = (keep(key, value), Some(*key));
            kept.is_ok() && go_on()
        })?;
        kept
    })
}

/// Has `read` go through all keys. Where it meets damage, it is started again after the key that it
/// reached, by steps that grow until one clears the damage.
fn around_damage(mut read: impl FnMut(Span, &mut Option<B256>) -> Result<()>) -> Result<()> {
    let (mut rest, mut step) = (Some(Span::ALL), FIRST_STEP);
    while let Some(span) = rest {
        let mut reached = None;
        match read(span, &mut reached) {
            Err(Error::Damaged(_)) => {}
            done => return done,
        }
        step = if reached.is_some() { FIRST_STEP } else { step * STEP_GROWTH };
        rest = reached.map_or(Some(span), |key| span.after(&key));
        rest = rest.and_then(|rest| rest.after(&rest.cut(step).last));
    }
    Ok(())
}
