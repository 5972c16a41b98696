//! What differs between two held states, a page at a time.
//!
//! It is found by comparing their tries, and not taken from a block. So it is exact, and it is the same
//! whether the node applied a block or an access list, or healed.

use std::collections::BTreeMap;

use alloy_primitives::{B256, Bytes, U64};
use larkspur_chain::TrustedHeader;
use larkspur_store::{Cursor, View};
use larkspur_trie::{Account, EMPTY_ROOT, Node, NodeRef, Path, ReadTrie, Tree};
use serde_json::{Value, json};

use super::error::Error;
use super::params::{BlockId, Params};
use super::reads::account_json;
use super::source::StateSource;

/// The accounts and slots of one page, which then has under a megabyte.
const PAGE_LEAVES: usize = 2_048;

/// Subtrees with no more leaves than this are compared leaf by leaf.
const FEW_LEAVES: usize = 32;

/// Where a page starts: at an account, and at a slot of that.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) struct Start {
    account: B256,
    slot: B256,
}

pub(super) fn get(source: &dyn StateSource, params: &mut Params) -> Result<Value, Error> {
    let to = params.block()?;
    let from = params.optional_block()?;
    let start = match params.short_bytes("start", size_of::<Start>())?.as_chunks() {
        ([], []) => Start::default(),
        ([account, slot], []) => Start { account: B256::new(*account), slot: B256::new(*slot) },
        _ => return Err(Error::Params("the start must be the `next` of an earlier page".into())),
    };
    Ok(page(source, from, to, start)?.0)
}

/// One page of what turns the state at `from`, or else at the parent, into that at `to`; and where the next starts.
pub(super) fn page(
    source: &dyn StateSource,
    from: Option<BlockId>,
    to: BlockId,
    start: Start,
) -> Result<(Value, Option<Start>), Error> {
    let (to, new) = source.open(to)?;
    let (from, old) = source.open_to_compare(from.unwrap_or(BlockId::parent_of(&to)))?;
    let (accounts, next) = changed_accounts(&old, &new, start)?;
    let mut page = ends(Some(&from), &to);
    page["accounts"] = accounts.into();
    page["next"] = json!(next.map(|next| Bytes::from([next.account, next.slot].concat())));
    Ok((page, next))
}

/// What a subscriber gets in place of changes that cannot be told.
pub(super) fn gap(from: Option<&TrustedHeader>, to: &TrustedHeader) -> Value {
    let mut gap = ends(from, to);
    gap["gap"] = true.into();
    gap
}

fn ends(from: Option<&TrustedHeader>, to: &TrustedHeader) -> Value {
    let name = |it: &TrustedHeader| json!({ "number": U64::from(it.number), "hash": it.hash(), "stateRoot": it.root });
    json!({ "from": from.map(name), "to": name(to) })
}

fn changed_accounts(
    old: &View,
    new: &View,
    start: Start,
) -> larkspur_store::Result<(Vec<Value>, Option<Start>)> {
    let mut cursors = [old.cursor(), new.cursor()];
    let mut accounts = Differences::new(Tree::Accounts, start.account);
    let mut page = Vec::new();
    let mut leaves = 0;
    while let Some((key, [before, after])) = accounts.next(&mut cursors)? {
        if leaves + 1 >= PAGE_LEAVES {
            return Ok((page, Some(Start { account: key, slot: B256::ZERO })));
        }
        leaves += 1;
        let decode = |slim: Option<Vec<u8>>| slim.map(|slim| Account::from_slim(&slim)).transpose();
        let old_root = decode(before)?.map_or(EMPTY_ROOT, |account| account.storage_root);
        let account = decode(after)?;
        let mut storage = BTreeMap::new();
        let mut next = None;
        // An account that is gone takes its slots with it, however many those are.
        if account.is_some_and(|account| account.storage_root != old_root) {
            let first = if key == start.account { start.slot } else { B256::ZERO };
            let mut slots = Differences::new(Tree::Storage(key), first);
            while let Some((slot, [_, value])) = slots.next(&mut cursors)? {
                if leaves == PAGE_LEAVES {
                    next = Some(Start { account: key, slot });
                    break;
                }
                leaves += 1;
                storage.insert(slot, B256::left_padding_from(&value.unwrap_or_default()));
            }
        }
        page.push(json!({ "key": key, "account": account.map(account_json), "storage": storage }));
        if next.is_some() {
            return Ok((page, next));
        }
    }
    Ok((page, None))
}

type Children = Vec<(Path, NodeRef)>;

/// A leaf's value before and after.
type Values = [Option<Vec<u8>>; 2];

/// The leaves of one tree that differ, in order from the key `first` on.
struct Differences {
    tree: Tree,
    first: B256,
    /// The subtrees that are still to compare, the next one last.
    paths: Vec<Path>,
    found: BTreeMap<B256, Values>,
}

impl Differences {
    fn new(tree: Tree, first: B256) -> Self {
        Self { tree, first, paths: vec![Path::ROOT], found: BTreeMap::new() }
    }

    fn next(
        &mut self,
        cursors: &mut [Cursor; 2],
    ) -> larkspur_store::Result<Option<(B256, Values)>> {
        while self.found.is_empty()
            && let Some(path) = self.paths.pop()
        {
            if path.span().last >= self.first {
                self.compare(cursors, path)?;
            }
        }
        Ok(self.found.pop_first())
    }

    fn compare(&mut self, [old, new]: &mut [Cursor; 2], path: Path) -> larkspur_store::Result<()> {
        if let Some(before) = old.leaves_under(self.tree, &path, FEW_LEAVES)?
            && let Some(after) = new.leaves_under(self.tree, &path, FEW_LEAVES)?
        {
            for (side, leaves) in [before, after].iter().enumerate() {
                for (key, value) in leaves.iter() {
                    self.found.entry(*key).or_default()[side] = Some(value.to_vec());
                }
            }
            self.found.retain(|key, [before, after]| *key >= self.first && before != after);
            return Ok(());
        }
        let before = self.children(old, path)?;
        let after = self.children(new, path)?;
        for nibble in (0..16).rev() {
            let child = path.child(nibble);
            let under =
                |children: &Children| children.iter().copied().find(|(at, _)| child.leads_to(at));
            if before.as_ref().zip(after.as_ref()).is_none_or(|(old, new)| under(old) != under(new))
            {
                self.paths.push(child);
            }
        }
        Ok(())
    }

    /// The children of the node at `path`, if there is one and it is no leaf.
    fn children(
        &self,
        cursor: &mut Cursor,
        path: Path,
    ) -> larkspur_store::Result<Option<Children>> {
        let Some(node) = cursor.top_node(self.tree, &path)? else { return Ok(None) };
        Ok(match Node::decode(self.tree.kind(), path, &node)? {
            Node::Inner(children) => Some(children),
            Node::Leaf(..) => None,
        })
    }
}
