//! What other threads may know of the chain: those that serve peers, verify replies and answer reads.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use alloy_primitives::{B256, Bytes};
use larkspur_chain::{BlockRef, Distrust, Header, SignedHeader, TrustedHeader, ValidatorHistory};
use larkspur_store::{OldBlocks, Reader, Skip, View};
use larkspur_wire::{Chunks, Raw, Request, Response, Tip};
use parking_lot::RwLock;

use super::blocks::Blocks;
use super::chunks::SavedChunks;
use super::gate::{Barred, LastStep, Purpose};
use super::links::Lines;
use super::questions::Tips;
use super::standing::Standing;
use super::{Equivocations, Freshness, Headers, ServedChunks};

/// Five pages of the header log.
const HEADERS_READ_TOGETHER: usize = 250;

/// All that is known of the chain besides its blocks, at one moment.
#[derive(Clone, Debug)]
pub(super) struct Snapshot {
    pub headers: Headers,
    pub validators: ValidatorHistory,
    pub equivocations: Equivocations,
    pub standing: Standing,
    pub lines: Lines,
    /// The store's own headers, and the links over the root source's blocks that it has skipped.
    pub stored: OldBlocks,
    pub skips: Vec<Skip>,
    pub unix_ms: u64,
    /// Present while the store is open.
    pub last_step: Option<LastStep>,
}

impl Snapshot {
    pub(super) fn new(headers: Headers, validators: ValidatorHistory) -> Self {
        Self {
            headers,
            validators,
            equivocations: Equivocations::default(),
            standing: Standing::default(),
            lines: Lines::default(),
            stored: OldBlocks::default(),
            skips: Vec::new(),
            unix_ms: 0,
            last_step: None,
        }
    }
}

/// A handle to the engine's knowledge of the chain. It is cheap to clone, and never waits for a step.
#[derive(Clone, Debug)]
pub struct ChainReader {
    blocks: Blocks,
    chunks: ServedChunks,
    saved_chunks: SavedChunks,
    freshness: Freshness,
    snapshot: Arc<RwLock<Snapshot>>,
    tips: Arc<RwLock<Tips>>,
    /// Whether a header has been wanted for signing since the engine last looked.
    is_vote_wanted: Arc<AtomicBool>,
}

impl ChainReader {
    pub(super) fn new(blocks: Blocks, freshness: Freshness, snapshot: Snapshot) -> Self {
        let snapshot = Arc::new(RwLock::new(snapshot));
        Self {
            blocks,
            chunks: ServedChunks::default(),
            saved_chunks: SavedChunks::default(),
            freshness,
            snapshot,
            tips: Arc::default(),
            is_vote_wanted: Arc::default(),
        }
    }

    pub(crate) fn chunks(&self) -> &ServedChunks {
        &self.chunks
    }

    pub(crate) fn saved_chunks(&self) -> &SavedChunks {
        &self.saved_chunks
    }

    /// The verified chunks of each block that is not whole yet, with its list. The caller should save them.
    pub fn unfinished_blocks(&self) -> Vec<Chunks> {
        self.chunks.unfinished()
    }

    /// Takes in what an earlier run has saved of one such block. It is verified again.
    pub fn restore_chunks(&self, chunks: Chunks) {
        self.saved_chunks.insert(chunks);
    }

    /// Whether the chunks that were restored for block `number` still wait for it to be wanted.
    pub fn has_restored_chunks(&self, number: u64) -> bool {
        self.saved_chunks.contains(number)
    }

    pub(super) fn publish(&self, snapshot: Snapshot) {
        *self.snapshot.write() = snapshot;
    }

    pub(crate) fn take_is_vote_wanted(&self) -> bool {
        self.is_vote_wanted.swap(false, Relaxed)
    }

    pub(super) fn publish_tips(&self, tips: Tips) {
        *self.tips.write() = tips;
    }

    pub(super) fn publish_time(&self, unix_ms: u64) {
        self.snapshot.write().unix_ms = unix_ms;
    }

    pub(super) fn publish_step(&self, step: Option<LastStep>) {
        self.snapshot.write().last_step = step;
    }

    /// The newest block of `store` and its state, if the gate allows them to be used for `purpose` at `unix_ms`.
    ///
    /// Call this for each use, with the time of that use. A process that has just woken from a pause is refused before
    /// its engine has had a step in which to notice. A read also needs the engine's [`Ready`](crate::Ready).
    pub fn head_for(
        &self,
        purpose: Purpose,
        store: &Reader,
        unix_ms: u64,
    ) -> Result<(TrustedHeader, View), Barred> {
        if purpose == Purpose::Sign {
            self.is_vote_wanted.store(true, Relaxed);
        }
        let latest = store.latest();
        let known = self.snapshot.read();
        // An earlier root is held only in memory. The disk has the newest, so no other will do.
        let Some((head, view)) = latest else {
            let is_halted = known.validators.equivocation().is_some();
            return Err(if is_halted { Barred::Halted } else { Barred::NoState });
        };
        known.facts(&head, self.freshness, unix_ms).allow(purpose)?;
        Ok((head, view))
    }

    /// The answer to a request for blocks, chunks, access lists, handovers, ancestors or the tip. Other requests are the store's to answer.
    pub fn answer(&self, request: &Request) -> Option<Response> {
        match *request {
            Request::GetBlocks { first, .. } if *request == Request::header(first) => {
                let header = self.header_to_show(first);
                Some(Response::Blocks(Vec::from_iter(header.map(|it| (it, Bytes::new())))))
            }
            Request::GetBlocks { first, count, bytes } => {
                Some(self.blocks.answer(first, count, bytes))
            }
            Request::GetChunks { ref wanted, bytes } => {
                Some(self.chunks.answer(wanted, bytes, &self.blocks))
            }
            Request::GetAccessLists { ref hashes, bytes } => {
                Some(self.blocks.answer_with_lists(hashes, bytes))
            }
            Request::GetHandovers { first, bytes } => {
                Some(Response::handovers(self.validators().handovers_from(first).iter(), bytes))
            }
            Request::GetTip { number, .. } => {
                let tips = *self.tips.read();
                let tip = tips.for_block(number);
                let has_reached = matches!(tip, Tip::At(tip) if tip.number >= number);
                let header = if has_reached { self.header_to_show(number) } else { None };
                Some(Response::Tip(tip, tips.credentials, header.map(Box::new)))
            }
            Request::GetAncestors { block, bytes } => {
                // The disk is read under no lock.
                let known = self.snapshot.read().clone();
                Some(Response::Ancestors(
                    known.headers_up_to(block, Request::ancestor_count(bytes)),
                ))
            }
            _ => None,
        }
    }

    /// The signed header that this node takes for the chain's at `number`, whether or not it has the block.
    fn header_to_show(&self, number: u64) -> Option<SignedHeader> {
        if let Some((header, _)) = self.blocks.served(number) {
            return Some(header);
        }
        let known = self.snapshot.read();
        let base = known.standing.base.as_ref().map(|(base, _)| base);
        let header = base.filter(|base| base.number == number).or(known.headers.get(number))?;
        let child = number.checked_add(1).and_then(|next| known.headers.get(next));
        let has_lost = child.is_some_and(|child| child.parent != header.hash());
        (header.is_signed() && !has_lost).then(|| header.signed().clone())
    }

    /// Whether the answer to `request` would have blocks from the disk. It must then hold up no new block.
    pub fn asks_for_old_blocks(&self, request: &Raw) -> bool {
        if !request.asks_for_blocks() {
            return false;
        }
        match Request::decode(request) {
            Ok((.., Request::GetBlocks { first, count, .. })) => {
                self.blocks.reads_disk(first, count)
            }
            Ok((.., Request::GetChunks { wanted, .. })) => {
                self.chunks.reads_disk(&wanted, &self.blocks)
            }
            _ => false,
        }
    }

    /// The number of the newest trusted header, for a node that is `synced` at a header or at none.
    ///
    /// A submitted block can be read a moment before the engine takes in its header. Until then the
    /// engine's head is older, or is a misdated header that the fresh one is about to displace.
    pub fn head_number(&self, synced: Option<&TrustedHeader>, unix_ms: u64) -> Option<u64> {
        let known = self.snapshot.read();
        let head =
            if synced.is_some() { known.headers.fresh_head(unix_ms) } else { known.heard_head() };
        head.into_iter().chain(synced).map(|header| header.number).max()
    }

    /// The newest trusted header that somebody else has shown us.
    pub fn heard_head(&self) -> Option<TrustedHeader> {
        self.snapshot.read().heard_head().cloned()
    }

    /// The hash of the newest trusted header.
    pub fn head_hash(&self) -> Option<B256> {
        self.snapshot.read().headers.newest().map(TrustedHeader::hash)
    }

    /// The number of the trusted header with this hash, if that is within the window.
    pub fn number_of(&self, hash: B256) -> Option<u64> {
        let snapshot = self.snapshot.read();
        snapshot.headers.window().rfind(|header| header.hash() == hash).map(|header| header.number)
    }

    /// The trusted header with this hash, if that is within the window.
    pub fn header(&self, hash: B256) -> Option<TrustedHeader> {
        self.snapshot.read().headers.window().rfind(|header| header.hash() == hash).cloned()
    }

    /// The oldest header from number `least` on that the store needs, to go on by blocks from where it was opened.
    pub fn resumes_from(&self, least: u64) -> Option<u64> {
        let opened_at = self.snapshot.read().standing.opened_at;
        opened_at.into_iter().flatten().filter(|number| *number >= least).min()
    }

    /// Whether the node has a proof of two chains.
    pub fn is_halted(&self) -> bool {
        self.snapshot.read().validators.equivocation().is_some()
    }

    /// The sets of validators that are known.
    pub fn validators(&self) -> ValidatorHistory {
        self.snapshot.read().validators.clone()
    }

    /// The same, and the engine's wall clock at its last step.
    pub(crate) fn validators_with_time(&self) -> (ValidatorHistory, u64) {
        let snapshot = self.snapshot.read();
        (snapshot.validators.clone(), snapshot.unix_ms)
    }

    /// By how much a fresh header's time may differ from our clock.
    pub fn freshness(&self) -> Freshness {
        self.freshness
    }

    /// `signed` as it has been verified before, if it has, with the very same signatures.
    pub(crate) fn known_header(&self, signed: &SignedHeader) -> Option<TrustedHeader> {
        let snapshot = self.snapshot.read();
        let known = snapshot.headers.get(signed.header.number)?;
        (known.is_signed() && known.signed() == signed).then(|| known.clone())
    }

    pub(super) fn has_header(&self, number: u64) -> bool {
        self.snapshot.read().headers.get(number).is_some() || self.blocks.awaited(number).is_some()
    }

    /// The size of block `number`, if its header is known. That of an access list is known only once it is here.
    pub(super) fn block_bytes(&self, number: u64) -> Option<usize> {
        let snapshot = self.snapshot.read();
        let Some(header) = snapshot.headers.get(number) else {
            return self.blocks.awaited(number).map(|header| header.block_bytes as usize);
        };
        if header.has_access_list() {
            return self.blocks.bytes(number);
        }
        Some(header.block_bytes as usize)
    }

    /// The headers with these `numbers`, as far as they have access lists.
    pub(super) fn headers_with_lists(&self, numbers: Range<u64>) -> Vec<TrustedHeader> {
        let headers = &self.snapshot.read().headers;
        numbers.map_while(|number| headers.with_list(number).cloned()).collect()
    }

    /// The equivocating headers that the validators have signed.
    pub fn equivocations(&self) -> Equivocations {
        self.snapshot.read().equivocations.clone()
    }

    /// What keeps the node from trusting any root at `unix_ms`, if anything does.
    pub fn distrust(&self, unix_ms: u64) -> Option<Distrust> {
        let snapshot = self.snapshot.read();
        let live = || snapshot.validators.fresh_conflict(unix_ms, self.freshness.0).cloned();
        snapshot.validators.distrust(unix_ms).or_else(|| live().map(Distrust::Equivocated))
    }

    /// The hash that parent hashes lead to from `head` at `number`, if all links between the two are known.
    pub fn hash_at(&self, number: u64, head: &TrustedHeader) -> Option<B256> {
        self.snapshot.read().hash_at(number, head)
    }

    /// The other header that the base's chain has for the number of `header`, from the block log.
    pub(crate) fn saved_in_place_of(&self, header: &TrustedHeader) -> Option<TrustedHeader> {
        let known = self.snapshot.read();
        let (base, _) = known.standing.base.clone()?;
        known.hash_at(header.number, &base).filter(|own| *own != header.hash())?;
        let stored = known.stored.clone();
        drop(known);
        let saved = stored.read(header.number, &base)?;
        let (validators, unix_ms) = self.validators_with_time();
        validators.verify(saved.signed, unix_ms).ok()
    }

    /// See [`OldBlocks::has_checked`]. This reads the disk.
    pub(crate) fn has_checked(&self, header: &Header) -> bool {
        let stored = self.snapshot.read().stored.clone();
        stored.has_checked(header)
    }

    /// The highest number that the store has been at, if it may have applied the block of `header` on the way.
    pub fn passed(&self, header: &Header) -> Option<u64> {
        let known = self.snapshot.read();
        let floor = known.floor();
        let mut declared = known.standing.declared();
        let own = declared.find_map(|(declared, _)| known.hash_at(header.number, declared));
        (header.number <= floor && own.is_none_or(|own| own == header.hash())).then_some(floor)
    }

    /// Those of the `held` headers that parent hashes lead to from `head`. Both lists are oldest
    /// first. A signed header is not enough: the validators may have signed two for its number.
    pub fn ancestors(
        &self,
        head: &TrustedHeader,
        mut held: Vec<TrustedHeader>,
    ) -> Vec<TrustedHeader> {
        let snapshot = self.snapshot.read();
        let mut ancestors = Vec::new();
        for (number, hash) in snapshot.line(head).skip(1) {
            while let Some(header) = held.pop_if(|header| header.number >= number) {
                if header.hash() == hash {
                    ancestors.push(header);
                }
            }
            if held.is_empty() {
                break;
            }
        }
        ancestors.reverse();
        ancestors
    }

    /// The headers of the window that parent hashes lead to from `head`, newest first.
    pub fn heard_ancestors(&self, head: &TrustedHeader) -> Vec<TrustedHeader> {
        let known = self.snapshot.read();
        let oldest = known.headers.oldest_number();
        let line = known.line(head).skip(1).take_while(|(number, _)| *number >= oldest);
        line.filter_map(|(number, hash)| known.headers.get(number).filter(|it| it.hash() == hash))
            .cloned()
            .collect()
    }

    /// The header of `block`, if the node has it, and those of some of its ancestors, newest first. This may read the
    /// header log, whose headers have no signatures.
    pub fn headers_down_from(&self, block: BlockRef) -> Vec<TrustedHeader> {
        let known = self.snapshot.read().clone();
        let in_memory = |block: BlockRef| {
            let is_named = |header: &TrustedHeader| header.hash() == block.hash;
            let heard = known.headers.get(block.number).cloned().filter(is_named);
            heard.or_else(|| known.stored.held_header(block.number).filter(is_named))
        };
        if let Some(newest) = in_memory(block) {
            return std::iter::successors(Some(newest), |it| in_memory(it.parent_ref()?)).collect();
        }
        let logged = known.headers_up_to(block, HEADERS_READ_TOGETHER).into_iter().rev();
        logged.map(|header| TrustedHeader::vouched(header, header.hash())).collect()
    }

    /// The lowest number of the window.
    pub fn window_start(&self) -> u64 {
        self.snapshot.read().headers.oldest_number()
    }

    /// Whether the chain has left `header` behind. The store may still hold its root, but nothing
    /// may be read from it.
    pub fn is_abandoned(&self, header: &TrustedHeader) -> bool {
        self.snapshot.read().is_abandoned(header)
    }

    /// Whether the store's newest root may be read: the network file or the root source vouches for
    /// it, the chain has not left it behind, and no later block has been confirmed.
    pub fn may_read(&self, header: &TrustedHeader) -> bool {
        self.snapshot.read().may_read(header)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use larkspur_chain::{Network, SecretKey, address_of};

    use super::*;

    fn key() -> SecretKey {
        SecretKey::from_secret_bytes([1; 32]).unwrap()
    }

    fn network() -> Network {
        let network = Network::parse("id = 0\nroot_interval = '1s'\nretained_roots = 8").unwrap();
        Network { validators: vec![address_of(&key())], ..network }
    }

    fn signed(header: Header) -> TrustedHeader {
        network().trust(SignedHeader::sign(header, &[key()])).unwrap()
    }

    /// Headers 0 to 5. All are fresh at time zero.
    fn chain() -> Vec<TrustedHeader> {
        let next = |parent: &Header| Some(parent.child(0, B256::ZERO, &[]));
        std::iter::successors(Some(Header::default()), next).take(6).map(signed).collect()
    }

    fn reader(heard: &[TrustedHeader]) -> ChainReader {
        let freshness = Freshness(Duration::from_secs(8));
        let mut headers = Headers::new(8, freshness);
        for header in heard {
            headers.insert_signed(header.clone(), 0);
        }
        let validators = ValidatorHistory::new(Arc::new(network()));
        let snapshot = Snapshot::new(headers, validators);
        ChainReader::new(Blocks::default(), freshness, snapshot)
    }

    #[test]
    fn a_held_header_is_an_ancestor_only_if_parent_hashes_lead_to_it() {
        let chain = chain();
        let pick = |numbers: &[usize]| Vec::from_iter(numbers.iter().map(|at| chain[*at].clone()));
        let held = pick(&[0, 1, 3, 4, 5]);
        assert_eq!(reader(&chain).ancestors(&chain[4], held.clone()), pick(&[0, 1, 3]));
        // Nothing bridges the gap at header 2.
        assert_eq!(reader(&[]).ancestors(&chain[4], held.clone()), pick(&[3]));
        let other = [signed(Header { root: B256::repeat_byte(1), ..*chain[2] })];
        assert_eq!(reader(&other).ancestors(&chain[4], held), pick(&[3]));
        assert_eq!(reader(&chain).ancestors(&chain[3], other.into()), []);
    }

    #[test]
    fn a_header_of_validators_who_do_not_follow_from_the_file_is_never_read() {
        let chain = chain();
        let reader = reader(&chain[..4]);
        assert!(chain.iter().all(|header| !reader.is_abandoned(header)));
        // A later epoch may be one that is not known yet. It is kept, and is not read.
        let header = Header { number: 4, epoch: 1, ..Header::default() };
        let unknown = TrustedHeader::vouched(header, header.hash());
        assert!(!reader.is_abandoned(&unknown) && !reader.may_read(&unknown));
    }

    #[test]
    fn a_known_header_is_not_checked_again_only_if_it_has_the_same_signatures() {
        let chain = chain();
        let reader = reader(&chain);
        assert_eq!(reader.known_header(chain[1].signed()).as_ref(), Some(&chain[1]));
        assert_eq!(reader.known_header(&SignedHeader::sign(*chain[1], &[])), None);
    }
}
