//! The first state in the order of its keys, in bounded memory.
//!
//! Keys are hashes, so putting leaves in order means sorting them. A large tree is sorted as eight
//! bytes a leaf, the start of its key and its number, and its keys are then hashed again a batch at
//! a time. Batches are made on all cores while the caller takes in the last ones. A small state is
//! made on the caller's thread alone.

use alloy_primitives::B256;
use larkspur_chain::AccountState;
use larkspur_trie::Leaves;
use rayon::prelude::*;

use super::Genesis;

/// The leaves in a batch: enough to hide the cost of handing it over, few enough to stay in cache.
const BATCH: usize = if cfg!(test) { 64 } else { 4_096 };

/// A storage tree up to this size is made whole with its account, which hashes its keys only once.
/// It takes 14 MB, and only the few largest trees of a state are larger.
const WHOLE_TREE: u32 = 64 * BATCH as u32;

/// A piece of the first state.
#[derive(Clone, Copy, Debug)]
pub enum Part<'a> {
    /// A code. All codes come first, each once.
    Code(&'a [u8]),
    /// A run of the slots of the next account, whose key this has.
    Slots(&'a B256, &'a Leaves),
    /// An account and its key, after all its slots.
    Account(&'a B256, &'a AccountState),
}

impl Genesis {
    /// Hands the whole state to `take`, in ascending keys, and stops at its first error.
    pub fn stream<E>(&self, mut take: impl FnMut(Part<'_>) -> Result<(), E>) -> Result<(), E> {
        (0..self.codes()).try_for_each(|code| take(Part::Code(&self.code(code))))?;
        let make = |accounts: Vec<(B256, u32)>| -> Vec<_> {
            let make = |(key, account)| {
                let state = self.account(account, 0, self.code_of(account));
                (key, account, state, self.whole_tree(account))
            };
            accounts.into_iter().map(make).collect()
        };
        let keys = |accounts: &[u32]| self.account_keys(accounts);
        in_order(self.state.accounts, keys, make, |accounts| {
            accounts.iter().try_for_each(|(key, account, state, tree)| {
                match tree {
                    Some(slots) if slots.is_empty() => {}
                    Some(slots) => take(Part::Slots(key, slots))?,
                    None => in_order(
                        self.slots_of(*account),
                        |slots| self.slot_keys(*account, slots),
                        |slots| self.first_values(*account, slots),
                        |slots| take(Part::Slots(key, &slots)),
                    )?,
                }
                take(Part::Account(key, state))
            })
        })
    }

    /// All slots of an account, unless they are too many to hold.
    fn whole_tree(&self, account: u32) -> Option<Leaves> {
        match self.slots_of(account) {
            0 => Some(Leaves::default()),
            size @ ..=WHOLE_TREE => {
                let slots = sorted((0..size).collect(), |slots| self.slot_keys(account, slots));
                Some(self.first_values(account, slots))
            }
            _ => None,
        }
    }

    fn first_values(&self, account: u32, slots: Vec<(B256, u32)>) -> Leaves {
        let mut leaves = Leaves::with_capacity(slots.len() * 48);
        for (key, slot) in slots {
            leaves.push(key, &self.value(account, slot, 0));
        }
        leaves
    }
}

/// Numbered leaves with their keys, in ascending keys.
pub(super) fn sorted(numbers: Vec<u32>, keys: impl Fn(&[u32]) -> Vec<B256>) -> Vec<(B256, u32)> {
    let mut leaves: Vec<_> = keys(&numbers).into_iter().zip(numbers).collect();
    leaves.sort_unstable_by(|(a, _), (b, _)| start_of(a).cmp(&start_of(b)).then_with(|| a.cmp(b)));
    leaves
}

fn start_of(key: &B256) -> u32 {
    u32::from_be_bytes([key[0], key[1], key[2], key[3]])
}

/// Cuts the leaves numbered up to `count` into batches of ascending keys, and hands what `make`
/// makes of each to `take`, in order.
fn in_order<T: Send, E>(
    count: u32,
    keys: impl Fn(&[u32]) -> Vec<B256> + Sync,
    make: impl Fn(Vec<(B256, u32)>) -> T + Sync,
    mut take: impl FnMut(T) -> Result<(), E>,
) -> Result<(), E> {
    if count as usize <= BATCH {
        return take(make(sorted((0..count).collect(), keys)));
    }
    let mut order: Vec<(u32, u32)> = (0..count).map(|number| (0, number)).collect();
    let numbers = |batch: &[(u32, u32)]| batch.iter().map(|leaf| leaf.1).collect::<Vec<_>>();
    order.par_chunks_mut(BATCH).for_each(|batch| {
        let keys = keys(&numbers(batch));
        batch.iter_mut().zip(keys).for_each(|(leaf, key)| leaf.0 = start_of(&key));
    });
    order.par_sort_unstable_by_key(|leaf| leaf.0);

    // Keys that start alike are not in order yet, so a batch never ends between them.
    let mut batches = Vec::new();
    let mut rest = order.as_slice();
    while let Some((last, _)) = rest.get(BATCH).or(rest.last()) {
        let batch;
        (batch, rest) = rest.split_at(rest.partition_point(|leaf| leaf.0 <= *last));
        batches.push(batch);
    }

    let mut ready = Vec::new();
    for window in batches.chunks(2 * rayon::current_num_threads()) {
        let last = std::mem::take(&mut ready);
        rayon::in_place_scope(|scope| {
            let made = window.par_iter().map(|batch| make(sorted(numbers(batch), &keys)));
            scope.spawn(|_| made.collect_into_vec(&mut ready));
            last.into_iter().try_for_each(&mut take)
        })?;
    }
    ready.into_iter().try_for_each(take)
}
