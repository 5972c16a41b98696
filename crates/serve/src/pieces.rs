//! Answers to the requests that name what they want by its hash.
//!
//! A piece has only what the [`Finder`] has found under that hash, and ends where that does. So it can be short,
//! but never wrong, and a node that has only part of the state may send it.

use alloy_primitives::map::B256Set;
use alloy_primitives::{B256, Bytes};
use larkspur_store::{Error, Reader, Scanned, Scans};
use larkspur_trie::{Account, NodeName, Span, SplitKey, Tree, prove_piece};
use larkspur_wire::{Answer, Encoding, Request, Response};

use crate::RecentPieces;
use crate::budget::{Budget, MAX_LOOKUPS};
use crate::finder::{Candidate, Finder, Part, Walk};
use crate::owed::without_owed_storage;
use crate::ranges::{Accounts, End, MAX_INLINE_PAGE_BYTES, SlotRun};
use crate::sink::Sink;

/// Any other request is refused.
pub(crate) fn answer<S: Sink>(
    reader: &Reader,
    recent: &RecentPieces,
    request: &Request,
    encoding: Encoding,
    mut budget: Budget,
) -> Result<Answer, Error> {
    let sources = reader.sources();
    let finder = &mut Finder::new(&sources);
    let budget = &mut budget;
    let found = match request {
        Request::GetPiece { node, span, .. } => {
            piece::<S>(reader, finder, recent, node, *span, encoding, budget)?
        }
        Request::GetTrees { trees, .. } => {
            let accounts = Vec::from_iter(trees.iter().take(MAX_LOOKUPS).map(|tree| tree.0));
            let scans = Scans::Storage(&accounts, Span::ALL);
            budget.read_ahead(|bytes, go_on| reader.read_scans_ahead(scans, bytes, go_on));
            let whole = |&(account, root): &(B256, B256)| {
                (account, NodeName::top(Tree::Storage(account), root), Span::ALL)
            };
            storage::<S>(finder, trees.iter().map(whole), budget)?.map(|piece| piece.answer)
        }
        Request::GetNodes { nodes: names, keys, .. } => {
            Some(nodes(finder, names, keys, budget)?.into())
        }
        _ => None,
    };
    Ok(found.unwrap_or_else(|| Response::refusal(request).into()))
}

/// An answer, and the last key that it speaks for.
struct Piece {
    answer: Answer,
    end: B256,
}

fn piece<S: Sink>(
    reader: &Reader,
    finder: &mut Finder<'_>,
    recent: &RecentPieces,
    node: &NodeName,
    span: Span,
    encoding: Encoding,
    budget: &mut Budget,
) -> Result<Option<Answer>, Error> {
    if span.first > span.last || !node.path.span().encloses(&span) {
        return Ok(None);
    }
    let is_packed = encoding == Encoding::Packed;
    if is_packed && let Some(answer) = recent.get(node, span, budget.bytes_left()) {
        // A node that is no longer held is refused, as a root is.
        return Ok(finder.node(node)?.map(|_| answer));
    }
    let scans = match &node.tree {
        Tree::Accounts => Scans::Accounts(span, if is_packed { MAX_INLINE_PAGE_BYTES } else { 0 }),
        Tree::Storage(account) => Scans::Storage(std::slice::from_ref(account), span),
    };
    budget.read_ahead(|bytes, go_on| reader.read_scans_ahead(scans, bytes, go_on));
    let piece = match node.tree {
        Tree::Accounts => accounts::<S>(finder, node, span, encoding, budget)?,
        Tree::Storage(account) => storage::<S>(finder, [(account, *node, span)], budget)?,
    };
    let Some(Piece { answer, end }) = piece else { return Ok(None) };
    Ok(Some(if is_packed && end == span.last { recent.keep(node, span, answer) } else { answer }))
}

/// The leaves of a piece, as they are gathered.
trait Gather {
    /// Adds the leaves that `view` has in `span`, until it is full.
    fn add_stored(&mut self, view: &mut Candidate<'_>, span: Span) -> Result<Scanned, Error>;
    fn add_leaf(&mut self, key: B256, value: &[u8]) -> Result<(), Error>;
    fn is_full(&self) -> bool;
}

/// Gathers the first leaves of `span` under `top`, and returns their proof and the last key that it
/// speaks for. `None` if nothing can be proven.
fn gather(
    finder: &mut Finder<'_>,
    top: &NodeName,
    span: Span,
    leaves: &mut impl Gather,
) -> Result<Option<(Vec<Bytes>, B256)>, Error> {
    let mut walk = Walk::new(top, span);
    let mut last = None;
    let end = loop {
        let is_full = (leaves.is_full() || finder.is_spent()) && last.is_some();
        match finder.next(&mut walk)? {
            Part::End => break Some(span.last),
            Part::Unknown(key) => break last.and(span.before(&key)).map(|it| it.last),
            _ if is_full => break last,
            Part::Leaf(key, value) => {
                leaves.add_leaf(key, &value)?;
                last = Some(key);
            }
            Part::Stored(view, part) => {
                let scanned = leaves.add_stored(view, part)?;
                last = scanned.last.or(last);
                if !scanned.took_all {
                    break last;
                }
            }
        }
    };
    let Some(end) = end else { return Ok(None) };
    let proof = prove_piece(top, span, last.as_ref(), end, |name| finder.node(name))?;
    Ok(proof.map(|proof| (proof, end)))
}

fn accounts<S: Sink>(
    finder: &mut Finder<'_>,
    top: &NodeName,
    span: Span,
    encoding: Encoding,
    budget: &mut Budget,
) -> Result<Option<Piece>, Error> {
    let reply = Accounts::<S>::new(encoding, budget);
    let mut piece = AccountPiece { reply, doubtful: Vec::new(), budget };
    let Some((proof, end)) = gather(finder, top, span, &mut piece)? else { return Ok(None) };
    let answer = without_owed_storage(piece.reply.with_proof(proof), &piece.doubtful);
    Ok(Some(Piece { answer, end }))
}

struct AccountPiece<'a, S> {
    reply: Accounts<S>,
    /// For each tree that travels along, the root that its account names, unless its view is complete.
    doubtful: Vec<Option<B256>>,
    budget: &'a mut Budget,
}

impl<S: Sink> Gather for AccountPiece<'_, S> {
    fn add_stored(&mut self, view: &mut Candidate<'_>, span: Span) -> Result<Scanned, Error> {
        let mut storage = view.view.cursor();
        let is_complete = view.is_complete;
        let mut failure = None;
        let mut took_all = true;
        let end = SplitKey::from(&span.last);
        let scanned = view.cursor().scan_accounts(
            self.budget.reach(span),
            #[inline(always)]
            |key, value, beside| {
                if end.precedes(key) {
                    return false;
                }
                if self.is_full() && self.reply.count > 0 {
                    took_all = false;
                    return false;
                }
                if let Err(error) =
                    self.reply.add((key, value, beside), Some(&mut storage), self.budget)
                {
                    failure = Some(error);
                    return false;
                }
                if self.doubtful.len() < self.reply.inline.len() {
                    self.doubtful.push((!is_complete).then(|| Account::links(value.as_slice()).0));
                }
                true
            },
        )?;
        failure.map_or(Ok(Scanned { took_all, ..scanned }), Err)
    }

    fn add_leaf(&mut self, key: B256, value: &[u8]) -> Result<(), Error> {
        self.reply.add(((&key).into(), value.into(), None), None, self.budget)
    }

    fn is_full(&self) -> bool {
        self.budget.is_spent()
    }
}

/// The `wanted` spans, each of an account's storage and under a node. One that is lacking has no slots.
/// The first that needs a proof is the last.
fn storage<S: Sink>(
    finder: &mut Finder<'_>,
    wanted: impl IntoIterator<Item = (B256, NodeName, Span)>,
    budget: &mut Budget,
) -> Result<Option<Piece>, Error> {
    let mut sink = S::with_capacity(None, budget.bytes_left_in_tree());
    let mut counts = Vec::new();
    let mut proof = Vec::new();
    let mut end = None;
    for (index, (account, top, span)) in wanted.into_iter().enumerate() {
        let mut run = SlotRun::new(&mut sink, account, budget.bytes_left_in_tree(), budget);
        if let Some((nodes, last)) = gather(finder, &top, span, &mut run)? {
            budget.add(sink.run_size().1);
            counts.resize(index, 0);
            counts.push(sink.end_run() as u32);
            proof = nodes;
            end = Some(last);
        } else {
            sink.clear_run();
        }
        budget.looked_up();
        if !proof.is_empty() || budget.is_spent() || finder.is_spent() {
            break;
        }
    }
    Ok(end.map(|end| Piece { answer: sink.into_storage(counts, proof), end }))
}

impl<S: Sink> Gather for SlotRun<'_, S> {
    fn add_stored(&mut self, view: &mut Candidate<'_>, span: Span) -> Result<Scanned, Error> {
        self.add(view.cursor(), span, End::InSpan)
    }

    fn add_leaf(&mut self, key: B256, value: &[u8]) -> Result<(), Error> {
        self.push(&key, value);
        Ok(())
    }

    fn is_full(&self) -> bool {
        self.is_full()
    }
}

/// Each of `names` that can be found, and the nodes below it on the way to `keys`.
fn nodes(
    finder: &mut Finder<'_>,
    names: &[NodeName],
    keys: &[B256],
    budget: &mut Budget,
) -> Result<Response, Error> {
    let mut nodes = Vec::new();
    let mut sent = B256Set::default();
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
