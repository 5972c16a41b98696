//! Answers to the requests that name what they want by its hash.
//!
//! A piece has only what the [`Finder`] has found under that hash, and ends where that does. So it can be short,
//! but never wrong, and a node that has only part of the state may send it.

use alloy_primitives::map::B256Set;
use alloy_primitives::{B256, Bytes};
use larkspur_store::{Error, Sources};
use larkspur_trie::{
    Account, Hasher, Kind, Leaves, NodeName, Parts, Span, Tree, precedes, prove_piece,
};
use larkspur_wire::{Encoding, Request, Response};

use crate::budget::Budget;
use crate::finder::{Candidate, Finder, Part, Walk};
use crate::ranges::Accounts;

/// Any other request is refused.
pub(crate) fn answer(
    sources: &Sources,
    request: &Request,
    encoding: Encoding,
    mut budget: Budget,
) -> Result<Response, Error> {
    let (finder, budget) = (&mut Finder::new(sources), &mut budget);
    let found = match request {
        Request::GetPiece { node, span, .. } => match node.tree {
            _ if span.first > span.last || !node.path.span().encloses(span) => None,
            Tree::Accounts => accounts(finder, node, *span, encoding, budget)?,
            Tree::Storage(account) => storage(finder, [(account, *node, *span)], budget)?,
        },
        Request::GetTrees { trees, .. } => {
            let whole = |&(account, root): &(B256, B256)| {
                (account, NodeName::top(Tree::Storage(account), root), Span::ALL)
            };
            storage(finder, trees.iter().map(whole), budget)?
        }
        Request::GetNodes { nodes: names, keys, .. } => Some(nodes(finder, names, keys, budget)?),
        _ => None,
    };
    Ok(found.unwrap_or_else(|| Response::refusal(request)))
}

/// The leaves of a piece, as they are gathered.
trait Gather {
    /// Adds the leaves that `view` has in `span`. Returns false if it became full first.
    fn add_stored(&mut self, view: &mut Candidate<'_>, span: Span) -> Result<bool, Error>;
    fn add_leaf(&mut self, key: B256, value: &[u8]);
    fn last_key(&self) -> Option<B256>;
    fn is_full(&self) -> bool;
}

/// Gathers the first leaves of `span` under `top`, and returns their proof. `None` if nothing can be proven.
fn gather(
    finder: &mut Finder<'_>,
    top: &NodeName,
    span: Span,
    leaves: &mut impl Gather,
) -> Result<Option<Vec<Bytes>>, Error> {
    let mut walk = Walk::new(top, span);
    let end = loop {
        let is_full = (leaves.is_full() || finder.is_spent()) && leaves.last_key().is_some();
        match finder.next(&mut walk)? {
            Part::End => break Some(span.last),
            Part::Unknown(key) => break leaves.last_key().and(span.before(&key)).map(|it| it.last),
            _ if is_full => break leaves.last_key(),
            Part::Leaf(key, value) => leaves.add_leaf(key, &value),
            Part::Stored(view, part) => {
                if !leaves.add_stored(view, part)? {
                    break leaves.last_key();
                }
            }
        }
    };
    let Some(end) = end else { return Ok(None) };
    prove_piece(top, span, leaves.last_key().as_ref(), end, |name| finder.node(name))
}

fn accounts(
    finder: &mut Finder<'_>,
    top: &NodeName,
    span: Span,
    encoding: Encoding,
    budget: &mut Budget,
) -> Result<Option<Response>, Error> {
    let reply = Accounts::new(encoding, budget);
    let mut piece = AccountPiece { reply, doubtful: Vec::new(), budget };
    let proof = gather(finder, top, span, &mut piece)?;
    Ok(proof.map(|proof| piece.without_owed_storage().with_proof(proof)))
}

struct AccountPiece<'a> {
    reply: Accounts,
    /// For each tree that travels along, the root that its account names, unless its view is complete.
    doubtful: Vec<Option<B256>>,
    budget: &'a mut Budget,
}

impl Gather for AccountPiece<'_> {
    fn add_stored(&mut self, view: &mut Candidate<'_>, span: Span) -> Result<bool, Error> {
        let (mut storage, is_complete) = (view.view.cursor(), view.is_complete);
        let (mut added, mut has_all) = (Ok(()), true);
        view.cursor().scan_accounts(&span.first, |key, value, beside| {
            if precedes(&span.last, key) {
                return false;
            }
            has_all = !self.is_full() || self.reply.accounts.is_empty();
            if has_all {
                added = self.reply.add((key, value, beside), &mut storage, self.budget);
            }
            if self.doubtful.len() < self.reply.inline.len() {
                self.doubtful.push((!is_complete).then(|| Account::links(value.as_slice()).0));
            }
            has_all && added.is_ok()
        })?;
        added.map(|()| has_all)
    }

    fn add_leaf(&mut self, key: B256, value: &[u8]) {
        self.reply.add_alone(&key, value.into(), self.budget);
    }

    fn last_key(&self) -> Option<B256> {
        self.reply.accounts.keys().last().copied()
    }

    fn is_full(&self) -> bool {
        self.budget.is_spent()
    }
}

impl AccountPiece<'_> {
    /// The asker computes an account's storage root from the slots that travel with it. So where those are
    /// still owed, they are left out and the account gets its root back.
    fn without_owed_storage(self) -> Accounts {
        let Self { mut reply, doubtful, .. } = self;
        let (mut hasher, mut trees, mut end) = (Hasher::default(), Vec::new(), 0);
        for (tree, root) in reply.inline.iter().zip(&doubtful) {
            let at = end..end + tree.slots as usize;
            end = at.end;
            if root.is_some() {
                hasher.add(Parts { at: at.clone(), ..Parts::of(Kind::Slot, &reply.slots) }, 0);
            }
            trees.push((*tree, at, *root));
        }
        let hashed = hasher.finish();
        for (index, (.., owed)) in trees.iter_mut().filter(|it| it.2.is_some()).enumerate() {
            owed.take_if(|root| *root == hashed.root(index));
        }
        if trees.iter().all(|(.., owed)| owed.is_none()) {
            return reply;
        }

        let accounts = std::mem::take(&mut reply.accounts);
        let slots = std::mem::take(&mut reply.slots);
        reply.inline.clear();
        let (mut trees, mut rooted) = (trees.into_iter().peekable(), Vec::new());
        for (index, (key, slim)) in accounts.iter().enumerate() {
            match trees.next_if(|(tree, ..)| tree.account as usize == index) {
                Some((_, _, Some(root))) => {
                    Account::with_storage_root(slim, &root, &mut rooted);
                    reply.accounts.push(*key, &rooted);
                }
                Some((tree, at, None)) => {
                    reply.inline.push(tree);
                    slots.slice(at).for_each(|(slot, value)| reply.slots.push(*slot, value));
                    reply.accounts.push(*key, slim);
                }
                None => reply.accounts.push(*key, slim),
            }
        }
        reply
    }
}

/// The `wanted` spans, each of an account's storage and under a node. One that is lacking has no slots.
/// The first that needs a proof is the last.
fn storage(
    finder: &mut Finder<'_>,
    wanted: impl IntoIterator<Item = (B256, NodeName, Span)>,
    budget: &mut Budget,
) -> Result<Option<Response>, Error> {
    let mut slots = Leaves::with_capacity(budget.bytes_left());
    let (mut counts, mut proof) = (Vec::new(), Vec::new());
    for (index, (account, top, span)) in wanted.into_iter().enumerate() {
        let start = slots.len();
        let mut piece = StoragePiece { account, slots: &mut slots, start, budget };
        if let Some(nodes) = gather(finder, &top, span, &mut piece)? {
            counts.resize(index, 0);
            counts.push((slots.len() - start) as u32);
            budget.add(slots.bytes_at(start..slots.len()));
            proof = nodes;
        } else {
            slots.truncate(start);
        }
        budget.looked_up();
        if !proof.is_empty() || budget.is_spent() || finder.is_spent() {
            break;
        }
    }
    Ok((!counts.is_empty()).then_some(Response::StorageRanges { slots, counts, proof }))
}

struct StoragePiece<'a> {
    account: B256,
    slots: &'a mut Leaves,
    /// Where its own slots begin.
    start: usize,
    budget: &'a Budget,
}

impl StoragePiece<'_> {
    /// Whether no slot may follow those before `end`.
    fn is_full_at(slots: &Leaves, start: usize, end: usize, budget: &Budget) -> bool {
        end > start && slots.bytes_at(start..end) > budget.bytes_left_in_tree()
    }
}

impl Gather for StoragePiece<'_> {
    fn add_stored(&mut self, view: &mut Candidate<'_>, span: Span) -> Result<bool, Error> {
        let Self { account, start, budget, .. } = *self;
        let mut has_all = true;
        view.cursor().append_slots(account, &span.first, self.slots, |slots| {
            let inside = start + slots.keys()[start..].partition_point(|key| *key <= span.last);
            let mut end = inside;
            while end > start && Self::is_full_at(slots, start, end - 1, budget) {
                end -= 1;
            }
            let is_past_span = inside < slots.len();
            slots.truncate(end);
            has_all = end == inside && (is_past_span || end == start || !budget.is_late());
            has_all && !is_past_span
        })?;
        Ok(has_all)
    }

    fn add_leaf(&mut self, key: B256, value: &[u8]) {
        self.slots.push(key, value);
    }

    fn last_key(&self) -> Option<B256> {
        self.slots.keys()[self.start..].last().copied()
    }

    fn is_full(&self) -> bool {
        Self::is_full_at(self.slots, self.start, self.slots.len(), self.budget)
    }
}

/// Each of `names` that can be found, and the nodes below it on the way to `keys`.
fn nodes(
    finder: &mut Finder<'_>,
    names: &[NodeName],
    keys: &[B256],
    budget: &mut Budget,
) -> Result<Response, Error> {
    let (mut nodes, mut sent) = (Vec::new(), B256Set::default());
    let mut find = |name: &NodeName| {
        if budget.is_spent() || finder.is_spent() {
            return Ok::<_, Error>(None);
        }
        let found = finder.node(name)?;
        budget.looked_up();
        if let Some(node) = &found
            && sent.insert(name.hash)
        {
            budget.add(node.len());
            nodes.push(node.clone());
        }
        Ok(found)
    };
    for name in names {
        name.descend(&|path| path.covers_any(keys), &mut find)?;
    }
    Ok(Response::TrieNodes(nodes))
}
