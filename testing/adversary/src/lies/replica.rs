//! What a lab peer really has: a store that follows the chain, and the recent blocks.

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;

use alloy_primitives::{B256, Bytes, keccak256};
use larkspur_chain::{Block, BlockRef, Header, SignedHeader, TrustedHeader, ancestors};
use larkspur_state::Validators;
use larkspur_store::{Reader, Result, Store, View};
use larkspur_trie::{NodeName, Path, Tree};
use larkspur_wire::{Chunks, Credentials, Encoding, Gossip, Request, Response, Tip, WantedChunks};

use super::forger;

/// A whole state and its recent history, which answers as an honest node would.
pub struct Replica {
    store: Store,
    reader: Reader,
    retained: usize,
    recent: VecDeque<(SignedHeader, Bytes)>,
    newest: Option<TrustedHeader>,
    /// The handovers that it has heard of, by the epoch that each ended.
    handovers: BTreeMap<u64, TrustedHeader>,
    /// Every real header that it has heard of.
    heard: BTreeMap<BlockRef, Header>,
    validators: Validators,
}

impl Replica {
    /// Takes over a store, and keeps up to `retained` of the blocks that it is given.
    pub fn new(store: Store, retained: u32, validators: Validators) -> Self {
        let (reader, retained) = (store.reader(), retained as usize);
        Self {
            store,
            reader,
            retained,
            recent: VecDeque::new(),
            newest: None,
            handovers: BTreeMap::new(),
            heard: BTreeMap::new(),
            validators,
        }
    }

    /// The chain's validators, as the scenario gives them.
    pub fn validators(&self) -> &Validators {
        &self.validators
    }

    /// The number of its state, if it has one.
    pub fn number(&self) -> Option<u64> {
        self.store.head().map(|head| head.number)
    }

    /// The number of `root`, if it holds that.
    pub fn number_of(&self, root: &B256) -> Option<u64> {
        self.reader.held().iter().rfind(|header| header.root == *root).map(|header| header.number)
    }

    /// The roots that an honest node with its state would hold.
    pub fn window(&self) -> Option<RangeInclusive<u64>> {
        let newest = self.number()?;
        Some((newest + 1).saturating_sub(self.retained as u64)..=newest)
    }

    /// The header of one of the blocks that it has.
    pub fn header(&self, number: u64) -> Option<&SignedHeader> {
        self.recent.iter().map(|(signed, _)| signed).rfind(|signed| signed.header.number == number)
    }

    /// The newest real header that it has heard of, whether or not it has followed.
    pub fn newest(&self) -> Option<&TrustedHeader> {
        self.newest.as_ref()
    }

    /// The real header of `block`, if it has heard of that.
    pub(super) fn heard(&self, block: BlockRef) -> Option<Header> {
        self.heard.get(&block).copied()
    }

    /// Notes a header.
    pub fn hear(&mut self, header: &TrustedHeader) {
        self.heard.insert(header.block_ref(), **header);
        if header.is_handover() {
            self.handovers.insert(header.epoch, header.clone());
        }
        if self.newest.as_ref().is_none_or(|newest| newest.number < header.number) {
            self.newest = Some(header.clone());
        }
    }

    /// The root that its state would have after `block`.
    pub fn root_after(&self, block: &Block) -> Result<B256> {
        Ok(self.store.prepare(std::slice::from_ref(block))?.root())
    }

    /// Applies the blocks from its own state up to `header`'s, and holds the last root only. When
    /// `forging` it adds a theft, and so leaves the real chain.
    pub fn follow(
        &mut self,
        mut blocks: Vec<Block>,
        header: &TrustedHeader,
        forging: bool,
    ) -> Result<()> {
        let Some(last) = blocks.last_mut() else { return Ok(()) };
        if forging {
            forger::steal(last);
        }
        let bytes = last.encode();
        let prepared = self.store.prepare(&blocks)?;
        let own = Header { root: prepared.root(), ..header.with_block(&bytes) };
        // Under the real hash, so that the store sees the next header build on it, and keeps it.
        let held =
            if forging { TrustedHeader::vouched(own, header.hash()) } else { header.clone() };
        self.store.replace_head(prepared, held)?;
        self.hear(header);
        if blocks.len() > 1 {
            self.recent.clear();
        }
        self.recent.push_back((SignedHeader { header: own, ..header.signed().clone() }, bytes));
        if self.recent.len() > self.retained {
            self.recent.pop_front();
        }
        Ok(())
    }

    /// Takes `header`, whose block is `bytes`, in the place of its newest. `step` leads from its own
    /// state to that header's.
    pub fn replace_head(
        &mut self,
        step: Block,
        header: &TrustedHeader,
        bytes: Bytes,
    ) -> Result<()> {
        let prepared = self.store.prepare(&[step])?;
        self.store.replace_head(prepared, header.clone())?;
        self.heard.insert(header.block_ref(), **header);
        self.newest = Some(header.clone());
        self.recent.retain(|(signed, _)| signed.header.number < header.number);
        self.recent.push_back((header.signed().clone(), bytes));
        Ok(())
    }

    /// The honest answer. What it cannot read, it refuses.
    pub fn answer(&self, request: &Request, encoding: Encoding) -> Response {
        if let Request::GetHandovers { first, bytes } = *request {
            let known = (first..=u64::MAX).map_while(|epoch| self.handovers.get(&epoch));
            return Response::handovers(known, bytes);
        }
        if let Request::GetAncestors { block, bytes } = *request {
            let count = Request::ancestor_count(bytes);
            return Response::Ancestors(ancestors(block, count, |block| self.heard(block)));
        }
        if let Request::GetTip { number, .. } = *request {
            let tip = self.newest().map_or(Tip::Unknown, |newest| Tip::At(newest.block_ref()));
            let credentials = Credentials { born_ms: 1, is_vouched_for: true, can_vote: true };
            return Response::Tip(
                tip,
                Some(credentials),
                self.header(number).cloned().map(Box::new),
            );
        }
        if let Request::GetChunks { wanted, bytes } = request {
            let recent = self.recent.iter().map(|(signed, block)| (&signed.header, block));
            return answer_with_chunks(wanted, *bytes, recent, &self.validators);
        }
        let Request::GetBlocks { first, count, bytes } = *request else {
            let answer = larkspur_serve::answer(&self.reader, request, encoding);
            return answer.unwrap_or_else(|_| Response::refusal(request));
        };
        let wanted = self.recent.iter().skip_while(|(signed, _)| signed.header.number != first);
        Response::blocks(wanted.cloned(), count, bytes)
    }

    /// The node in this place under `root`, if it holds that.
    pub fn name(&self, root: &B256, tree: Tree, path: Path) -> Option<NodeName> {
        let node = self.reader.at(root)?.cursor().node(tree, &path).ok()??;
        Some(NodeName { tree, path, hash: keccak256(node) })
    }

    /// `request`, with the hashes that its nodes and trees have under `root`.
    pub(super) fn renamed(&self, request: &Request, root: &B256) -> Request {
        let rename = |node: NodeName| self.name(root, node.tree, node.path).unwrap_or(node);
        let mut renamed = request.clone();
        match &mut renamed {
            Request::GetPiece { node, .. } => *node = rename(*node),
            Request::GetNodes { nodes, .. } => nodes.iter_mut().for_each(|it| *it = rename(*it)),
            Request::GetTrees { trees, .. } => {
                for (account, hash) in trees {
                    *hash = rename(NodeName::top(Tree::Storage(*account), *hash)).hash;
                }
            }
            _ => {}
        }
        renamed
    }

    /// Its state as it is now.
    pub fn latest(&self) -> View {
        self.reader.working()
    }

    /// The honest account of what it has.
    pub fn holding(&self) -> Gossip {
        Gossip::Holding {
            roots: self.reader.held_numbers(),
            blocks: self.blocks(),
            state_bytes: None,
        }
    }

    /// The claim to have a whole window of roots and blocks up to `number`.
    pub(super) fn boast(&self, number: u64) -> Gossip {
        let window = Some((number + 1).saturating_sub(self.retained as u64)..=number);
        Gossip::Holding { roots: window.clone(), blocks: window, state_bytes: None }
    }

    /// The roots that it holds, oldest first.
    pub(super) fn roots(&self) -> Vec<B256> {
        self.reader.held().iter().map(|header| header.root).collect()
    }

    /// The numbers of the blocks that it has.
    pub(super) fn blocks(&self) -> Option<RangeInclusive<u64>> {
        Some(self.recent.front()?.0.header.number..=self.recent.back()?.0.header.number)
    }

    /// Those blocks, oldest first.
    pub(super) fn recent(&self) -> impl Iterator<Item = &(SignedHeader, Bytes)> {
        self.recent.iter()
    }
}

/// The honest answer in about `bytes` of one who has the `recent` blocks, whose lists `validators` may sign.
pub fn answer_with_chunks<'a>(
    wanted: &WantedChunks,
    bytes: u64,
    mut recent: impl Iterator<Item = (&'a Header, &'a Bytes)>,
    validators: &Validators,
) -> Response {
    let name = (wanted.number, wanted.block_hash);
    match recent.find(|(header, _)| (header.number, header.block_hash) == name) {
        Some((header, block)) => {
            wanted.answer_from(bytes, block, || validators.sign_chunks(header, block))
        }
        None => Response::Chunks(Chunks::default()),
    }
}
