//! Which chunks are asked of whom, and what becomes of the replies.
//!
//! 1. **The rarest chunks go first**, and the peer that takes the largest requests is asked first.
//! 2. **A request is late** after a few times what most peers need. Its peer is then asked for nothing more
//!    until it answers, and its chunks go to a random peer, if possible one that we dialled.
//! 3. **A peer whose request brought nothing is doubted.** It is asked only for what no other offers, and
//!    nobody waits for it.
//! 4. **Peers that have no chunks are asked for the whole block**, by the scheduler, unless chunks are coming
//!    fast enough. All peers are, if chunks that could not be checked did not give the block.
//! 5. **Without a signed list, nodes see to it that they finish at different times.** Only a whole block is passed on
//!    then, so if all shared its first holders equally, every other uplink would be idle. Each node draws which
//!    block it finishes first, and how far it gives way to others at a crowded peer.
//! 6. **A node holds back only while its next block is spreading.** Slow replies may come from a starved processor, and
//!    not from a crowd. If no further peer has got that block for two root intervals, it gives way to nobody, and asks
//!    for as much as is not late.
//! 7. **Old large blocks come in chunks too, oldest first,** so that a late reply costs no second copy of a block. But a
//!    released peer refuses those that it has only on its disk. They are then asked for whole.
//! 8. **Nodes that trade a block's chunks draw between it and the next,** by how many each lacks. Otherwise all would
//!    ask its first holder for the same last few, and leave that no time for the next block.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use alloy_primitives::{Bytes, keccak256};
use larkspur_chain::{Chunking, MAX_CHUNKS, TrustedHeader};
use larkspur_wire::{
    ChunkSet, Chunks, Encoding, LARGE_ITEM_BYTES, MAX_CHUNKED_BLOCKS, PeerId, Raw, Request,
    Response, WantedChunks,
};
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::assembly::Assembly;
use super::supplier::{OpenRequest, Supplier};
use crate::chain::Chain;
use crate::config::{Config, LATE_ROOTS};
use crate::peers::{Peer, Peers, quantile};

/// The scheduler's ids count from one, and never get here.
const FIRST_ID: u64 = 1 << 48;

/// A request is late after this many times the usual time, and this much more.
const LATE_FACTOR: u32 = 4;
const LATE_SLACK: Duration = Duration::from_millis(150);

/// Up to this, a peer's own usual time counts however fast the others are: it may be across an ocean.
/// One that has sent nothing is taken to need this long.
const FAR_REPLY_TIME: Duration = Duration::from_millis(200);

/// A block's list is asked of this many peers at a time, since one may lack it or keep it back.
const LISTS_AT_ONCE: usize = 2;

/// A request has at least this much for each peer that has the whole block, up to that much. The more have it, the
/// fewer askers share each. Slow replies are then a sign of full processors, which small requests would fill further.
const BYTES_PER_HOLDER: usize = 2 << 10;
const MAX_LEAST_BYTES: usize = 32 << 10;

/// Only so many blocks change places, so that the next one is not put off for long.
const REORDERED_BLOCKS: u64 = 8;

/// For how many root intervals a peer is doubted, unless it delivers.
const DOUBT_ROOTS: u32 = 4;

/// The first chunk is waited for one part in this many of a root interval, and the rest for one interval,
/// before the whole block is asked for as well.
const FIRST_CHUNK_DIVISOR: u32 = 4;

/// The blocks that are being fetched in chunks, and the requests for them.
#[derive(Debug)]
pub(crate) struct ChunkFetcher {
    root_interval: Duration,
    /// By number. The blocks that are wanted at one time are bounded in size.
    assemblies: BTreeMap<u64, Assembly>,
    /// The peers that answer `GetChunks`.
    suppliers: BTreeMap<PeerId, Supplier>,
    /// Whether the last large block came in chunks, so that those of the next are worth waiting for.
    expects_chunks: bool,
    /// The blocks before this one are old.
    first_recent: u64,
    /// What that was when a peer last refused chunks of an old block.
    whole_before: u64,
    last_id: u64,
    rng: ChaCha8Rng,
}

/// What a reply has brought.
#[derive(Debug, Default)]
pub(crate) struct Received {
    /// The size of the chunks that had not come before.
    pub new_bytes: usize,
    /// The block that they complete.
    pub block: Option<(TrustedHeader, Bytes)>,
    /// The peers that it shows to have lied.
    pub liars: BTreeSet<PeerId>,
}

/// A peer that offers chunks of one block.
struct Holder {
    id: PeerId,
    offered: ChunkSet,
    dialled: bool,
}

impl ChunkFetcher {
    pub(crate) fn new(config: &Config) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(config.seed);
        rng.set_stream(1);
        Self {
            root_interval: config.network.root_interval,
            assemblies: BTreeMap::new(),
            suppliers: BTreeMap::new(),
            expects_chunks: false,
            first_recent: 0,
            whole_before: 0,
            last_id: FIRST_ID,
            rng,
        }
    }

    /// Notes that `peer` answers requests for chunks.
    pub(crate) fn add_peer(&mut self, peer: PeerId) {
        self.suppliers.entry(peer).or_default();
    }

    pub(crate) fn remove_peer(&mut self, peer: PeerId) {
        self.suppliers.remove(&peer);
        for assembly in self.assemblies.values_mut() {
            assembly.without_list.remove(&peer);
            assembly.refusers.remove(&peer);
        }
    }

    /// The number of the first block that is being put together.
    pub(crate) fn first_number(&self) -> Option<u64> {
        self.assemblies.keys().next().copied()
    }

    /// The chunks of block `number` that are worth announcing. Once all the rest are on their way, the block is
    /// about to be announced whole.
    pub(crate) fn to_announce(&self, number: u64) -> ChunkSet {
        let assembly = self.assemblies.get(&number).filter(|_| !self.has_asked_for_all(number));
        assembly.map_or(ChunkSet::NONE, Assembly::checked)
    }

    /// Whether block `number` is being put together, and all that it lacks is on its way.
    pub(crate) fn has_asked_for_all(&self, number: u64) -> bool {
        let unasked = |it: &Assembly| it.lacking() - coming(number, self.suppliers.values());
        self.assemblies.get(&number).is_some_and(|it| unasked(it).is_empty())
    }

    /// Whether `peer` has been sent request `id`, and has not answered it.
    pub(crate) fn awaits(&self, peer: PeerId, id: u64) -> bool {
        self.suppliers.get(&peer).is_some_and(|it| it.open.iter().any(|request| request.id == id))
    }

    /// Takes in the reply to a request that it [awaits](Self::awaits). Also returns the number of its block.
    pub(crate) fn on_reply(
        &mut self,
        (from, peer): (PeerId, &mut Peer),
        id: u64,
        raw: &Raw,
        chain: &Chain,
        now: Duration,
    ) -> (u64, Received) {
        let suppliers = self.suppliers.len();
        let holds_back = self.holds_back(now);
        let supplier = self.suppliers.get_mut(&from).expect("the reply is awaited");
        let request = supplier.open.extract_if(.., |it| it.id == id).next().expect("it is awaited");
        let number = request.wanted.number;
        if raw.is_busy() {
            supplier.on_busy(now);
            return (number, Received::default());
        }
        let assembly = self.assemblies.get_mut(&number);
        let assembly = assembly.filter(|it| it.header.block_hash == request.wanted.block_hash);
        let mut received = Received::default();
        match Response::decode(raw) {
            Ok(Response::Chunks(reply)) if reply == Chunks::default() => {
                if let Some(assembly) = assembly {
                    assembly.refusers.insert(from);
                }
                if number < self.first_recent {
                    self.whole_before = self.first_recent;
                    return (number, received);
                }
                peer.conduct_mut().on_failure(request.sent_at, now);
            }
            Ok(Response::Chunks(reply)) if answers(&reply, &request) => {
                let harmless = if holds_back || request.is_late {
                    Duration::ZERO
                } else {
                    self.root_interval / LATE_FACTOR
                };
                supplier.on_reply(&request, reply.bytes(), harmless, now);
                if let Some(assembly) = assembly {
                    received = take_in(reply, (from, &request), assembly, chain);
                    let is_unsigned = !assembly.has_list() && assembly.without_list.contains(&from);
                    if holds_back && is_unsigned && 2 * assembly.holders < suppliers {
                        let lot = assembly.lot * (1.0 - assembly.progress());
                        supplier.give_way(&request, lot, self.root_interval, now);
                    }
                }
            }
            _ => _ = received.liars.insert(from),
        }
        if received.liars.contains(&from) {
            received.new_bytes = 0;
        }
        if received.new_bytes > 0 {
            supplier.doubted_until = Duration::ZERO;
            peer.on_chunks(received.new_bytes, request.sent_at, now);
        } else {
            supplier.on_failure(now + self.root_interval * DOUBT_ROOTS);
        }
        if received.block.is_some() {
            self.assemblies.remove(&number);
            self.expects_chunks = true;
        }
        received.liars.iter().for_each(|liar| self.on_lie(*liar));
        (number, received)
    }

    /// Rule 6.
    fn holds_back(&self, now: Duration) -> bool {
        let next = self.assemblies.values().next();
        next.is_none_or(|it| now < it.spread_at + self.root_interval * LATE_ROOTS)
    }

    /// It is asked no more while it is being disconnected.
    fn on_lie(&mut self, liar: PeerId) {
        for assembly in self.assemblies.values_mut() {
            assembly.distrust(liar);
            assembly.refusers.insert(liar);
        }
    }

    /// Begins on the large blocks among those that are `wanted`, and gives up on all others. Returns the peers
    /// whose chunks are refuted by blocks that have come whole.
    pub(crate) fn want(
        &mut self,
        wanted: Range<u64>,
        chain: &Chain,
        now: Duration,
    ) -> BTreeSet<PeerId> {
        let headers = chain.headers();
        let blocks = chain.blocks();
        let end = headers.newest().map_or(0, |newest| newest.number.saturating_add(1));
        self.first_recent = end.saturating_sub(MAX_CHUNKED_BLOCKS as u64);
        // A network that restarts goes back to lower numbers.
        self.whole_before = self.whole_before.min(self.first_recent);
        let is_over = |number: &u64, assembly: &mut Assembly| {
            !wanted.contains(number)
                || blocks.contains(*number)
                || (*number < self.whole_before && assembly.progress() == 0.0)
                || (*number >= headers.oldest_number() && !headers.contains(&assembly.header))
        };
        let mut liars = BTreeSet::new();
        for (number, assembly) in self.assemblies.extract_if(.., is_over) {
            chain.reader().chunks().remove_chunks(number);
            if let Some(block) = blocks.with_hash(number, assembly.header.block_hash) {
                liars.extend(assembly.refuted_by(&block));
                self.expects_chunks = false;
            }
        }
        liars.iter().for_each(|liar| self.on_lie(*liar));
        if !self.suppliers.is_empty() {
            let is_worth_chunks = |it: &TrustedHeader| {
                Chunking::of(it).is_used()
                    && (it.number >= self.first_recent
                        || it.block_bytes as usize > LARGE_ITEM_BYTES)
            };
            let numbers = wanted.start.max(self.whole_before)..wanted.end;
            for number in numbers {
                if self.assemblies.contains_key(&number) || blocks.contains(number) {
                    continue;
                }
                let header = match number < headers.oldest_number() {
                    true => blocks.awaited(number),
                    false => headers.get(number).cloned(),
                };
                if let Some(header) = header.filter(is_worth_chunks) {
                    let lot = if number < self.first_recent { 0.0 } else { self.rng.random() };
                    self.assemblies.insert(number, Assembly::new(header, lot, now));
                }
            }
        }
        liars
    }

    /// Gives the blocks that have been begun what an earlier run has saved of them.
    pub(crate) fn resume(&mut self, chain: &Chain) {
        let saved = chain.reader().saved_chunks();
        for (number, assembly) in &mut self.assemblies {
            if let Some(chunks) = saved.take(*number) {
                assembly.resume(chunks, chain);
            }
        }
        saved.review(chain);
    }

    /// The requests to send now. Also tells `peers` which blocks they must not be asked for whole.
    pub(crate) fn dispatch(&mut self, peers: &mut Peers, now: Duration) -> Vec<(PeerId, Raw)> {
        let mut requests = Vec::new();
        if !self.assemblies.is_empty() {
            self.review_requests(peers, now);
        }
        for (number, assembly) in &mut self.assemblies {
            let holders =
                self.suppliers.keys().filter(|id| peers[**id].holdings().has_block(*number));
            let holders = holders.count();
            if holders > assembly.holders {
                assembly.spread_at = now;
            }
            assembly.holders = holders;
        }
        for number in self.order(peers) {
            self.ask_for_block(number, peers, now, &mut requests);
        }
        for (id, peer) in peers.iter_mut() {
            let mut offered =
                self.assemblies.values().filter(|it| peer.holdings().has_block(it.header.number));
            let first = offered.find(|assembly| !self.may_ask_whole(id, assembly, now));
            let first = first.map(|assembly| assembly.header.number);
            peer.holdings_mut().set_chunked_from(first);
        }
        requests
    }

    /// The numbers of the blocks, in the order in which they are asked for: oldest first, except by rules 5 and 8.
    fn order(&mut self, peers: &Peers) -> Vec<u64> {
        let mut order = Vec::from_iter(self.assemblies.values());
        if let [next, after, ..] = order[..]
            && self.is_traded(next, peers)
        {
            let of_after = after.lacking().len();
            if of_after > 0 && self.rng.random_range(0..of_after + next.lacking().len()) < of_after
            {
                order.swap(0, 1);
            }
        }
        let are_unsigned = order.iter().all(|it| !it.has_list())
            && order.iter().any(|it| !it.without_list.is_empty());
        if let Some(first) = self.first_number().filter(|_| are_unsigned) {
            let near = order.partition_point(|it| it.header.number - first < REORDERED_BLOCKS);
            order[..near].sort_by(|a, b| {
                b.progress().total_cmp(&a.progress()).then(a.lot.total_cmp(&b.lot))
            });
        }
        order.iter().map(|assembly| assembly.header.number).collect()
    }

    /// Whether most of the peers that offer chunks of a block have only some of them.
    fn is_traded(&self, assembly: &Assembly, peers: &Peers) -> bool {
        let has_some =
            |id: &&PeerId| !peers[**id].holdings().chunks_of(&assembly.header).is_empty();
        assembly.has_list() && 2 * assembly.holders < self.suppliers.keys().filter(has_some).count()
    }

    /// Rule 4.
    fn may_ask_whole(&self, peer: PeerId, assembly: &Assembly, now: Duration) -> bool {
        if assembly.is_full() {
            return true;
        }
        if self.suppliers.contains_key(&peer) && !assembly.refusers.contains(&peer) {
            return false;
        }
        let allowed = self.root_interval / FIRST_CHUNK_DIVISOR
            + self.root_interval.mul_f64(assembly.progress());
        let expects_chunks = self.expects_chunks || !assembly.asked.is_empty();
        !expects_chunks || now >= assembly.began_at + allowed
    }

    /// Rule 2. Peers that have not been measured count too, since a gang can see to it that only its own are.
    fn review_requests(&mut self, peers: &mut Peers, now: Duration) {
        let time = |(id, supplier): (&PeerId, &Supplier)| {
            let peer = peers.get(*id).filter(|peer| peer.connection().dialled)?;
            Some((supplier.reply_time().unwrap_or(FAR_REPLY_TIME), peers.weight(peer)))
        };
        let usual = quantile(self.suppliers.iter().filter_map(time).collect(), 0.5);
        let usual = usual.unwrap_or(FAR_REPLY_TIME).min(self.root_interval / LATE_FACTOR);
        for (id, supplier) in &mut self.suppliers {
            let own = supplier.reply_time().unwrap_or_default().min(FAR_REPLY_TIME);
            let allowed = usual.max(own) * LATE_FACTOR + LATE_SLACK;
            for request in &mut supplier.open {
                request.is_late = now > request.sent_at + allowed;
            }
            while let Some(sent_at) = supplier.open.first().map(|oldest| oldest.sent_at)
                && peers[*id].arrival().has_timed_out(sent_at + allowed, now)
            {
                supplier.open.remove(0);
                supplier.on_failure(now + self.root_interval * DOUBT_ROOTS);
                peers[*id].conduct_mut().on_failure(sent_at, now);
                peers[*id].conduct_mut().on_abandoned();
            }
            supplier.restart_if_idle(now);
        }
    }

    fn ask_for_block(
        &mut self,
        number: u64,
        peers: &Peers,
        now: Duration,
        requests: &mut Vec<(PeerId, Raw)>,
    ) {
        let assembly = &self.assemblies[&number];
        let coming = |is_doubted: bool| {
            coming(number, self.suppliers.values().filter(|it| it.is_doubted(now) == is_doubted))
        };
        let free = assembly.lacking() - coming(false);
        if free.is_empty() {
            return;
        }
        let holder = |id: &PeerId| {
            let peer = peers.get(*id).filter(|_| !assembly.refusers.contains(id))?;
            let offered = peer.holdings().chunks_of(&assembly.header) & free;
            (!offered.is_empty()).then_some(Holder {
                id: *id,
                offered,
                dialled: peer.connection().dialled,
            })
        };
        let (mut doubted, mut trusted): (Vec<_>, Vec<_>) = self
            .suppliers
            .keys()
            .filter_map(holder)
            .partition(|it| self.suppliers[&it.id].is_doubted(now));
        let is_on_time =
            |holder: &&Holder| self.suppliers[&holder.id].open.iter().all(|it| !it.is_late);
        let mut copies = [0; MAX_CHUNKS];
        for index in trusted.iter().filter(is_on_time).flat_map(|holder| holder.offered.iter()) {
            copies[index] += 1;
        }
        let unoffered = (free - coming(true)).iter().filter(|index| copies[*index] == 0).collect();
        let retried = free & assembly.asked;

        trusted.shuffle(&mut self.rng);
        trusted.sort_by_key(|holder| !holder.dialled);
        self.ask_in_order(number, retried, &trusted, &copies, now, requests);
        trusted.sort_by_key(|holder| Reverse(self.suppliers[&holder.id].room_bytes(now)));
        self.ask_in_order(number, free - retried, &trusted, &copies, now, requests);
        doubted.shuffle(&mut self.rng);
        doubted.sort_by_key(|holder| !holder.dialled);
        self.ask_in_order(number, unoffered, &doubted, &copies, now, requests);
    }

    /// Asks each of `holders` in turn for the rarest of the `free` chunks, until none has room for more.
    fn ask_in_order(
        &mut self,
        number: u64,
        mut free: ChunkSet,
        holders: &[Holder],
        copies: &[u32; MAX_CHUNKS],
        now: Duration,
        requests: &mut Vec<(PeerId, Raw)>,
    ) {
        let chunk_bytes = self.assemblies[&number].chunking().chunk_bytes();
        let least_bytes = least_request_bytes(&self.assemblies[&number]);
        let mut before = ChunkSet::NONE;
        while std::mem::replace(&mut before, free) != free {
            for holder in holders {
                let mut indices = Vec::from_iter((holder.offered & free).iter());
                let room_bytes = self.suppliers[&holder.id].room_bytes(now);
                let Some(room_bytes) = room_bytes.filter(|_| !indices.is_empty()) else { continue };
                indices.shuffle(&mut self.rng);
                indices.sort_by_key(|index| copies[*index]);
                let count = (room_bytes.max(least_bytes) / chunk_bytes).max(1);
                let indices = indices.into_iter().take(count).collect();
                free = free - indices;
                requests.push((holder.id, self.request(holder.id, number, indices, now)));
            }
        }
    }

    fn request(&mut self, to: PeerId, number: u64, indices: ChunkSet, now: Duration) -> Raw {
        let assembly = self.assemblies.get_mut(&number).expect("the block is being fetched");
        let open = self.suppliers.values().filter(|it| !it.is_doubted(now)).flat_map(|it| &it.open);
        let lists =
            open.filter(|it| it.wanted.number == number && it.wanted.with_list && !it.is_late);
        let with_list = !assembly.has_list()
            && !assembly.without_list.contains(&to)
            && lists.count() < LISTS_AT_ONCE;
        let wanted =
            WantedChunks { number, block_hash: assembly.header.block_hash, indices, with_list };
        assembly.asked = assembly.asked | indices;
        self.last_id += 1;
        let request = OpenRequest {
            id: self.last_id,
            wanted,
            chunking: assembly.chunking(),
            sent_at: now,
            is_late: false,
        };
        self.suppliers.entry(to).or_default().on_request(request);
        Request::GetChunks { wanted, bytes: request.bytes() as u64 }
            .encode(request.id, Encoding::Packed)
    }
}

/// Without a list, requests stay small enough for rule 5.
fn least_request_bytes(assembly: &Assembly) -> usize {
    if assembly.has_list() { (assembly.holders * BYTES_PER_HOLDER).min(MAX_LEAST_BYTES) } else { 0 }
}

/// The chunks of block `number` that `suppliers` have been asked for, and are not late with.
fn coming<'a>(number: u64, suppliers: impl Iterator<Item = &'a Supplier>) -> ChunkSet {
    let open = suppliers.flat_map(|supplier| &supplier.open);
    let awaited = open.filter(|request| request.wanted.number == number && !request.is_late);
    awaited.fold(ChunkSet::NONE, |all, request| all | request.wanted.indices)
}

/// Whether `reply` has something, only what was asked for, and each chunk in its size.
fn answers(reply: &Chunks, OpenRequest { wanted, chunking, .. }: &OpenRequest) -> bool {
    let mut chunks = reply.indices.iter().zip(&reply.chunks);
    reply.number == wanted.number
        && !reply.indices.is_empty()
        && (reply.indices - wanted.indices).is_empty()
        && (wanted.with_list || reply.list.is_none())
        && chunks.all(|(index, chunk)| chunk.len() == chunking.range(index).len())
}

/// Whether `reply` has a chunk that its own list does not name.
fn contradicts_its_list(reply: &Chunks) -> bool {
    let Some(list) = &reply.list else { return false };
    let mut chunks = reply.indices.iter().zip(&reply.chunks);
    chunks.any(|(index, chunk)| list.hashes.get(index) != Some(&keccak256(chunk)))
}

/// Adds the `reply` of a peer to one of our requests to its `assembly`.
fn take_in(
    reply: Chunks,
    (from, request): (PeerId, &OpenRequest),
    assembly: &mut Assembly,
    chain: &Chain,
) -> Received {
    let served = chain.reader().chunks();
    if request.wanted.with_list && !assembly.has_list() {
        let signed = reply.list.clone().zip(chain.signers(&assembly.header));
        match signed.map(|(list, validators)| list.verify(&assembly.header, validators)) {
            Some(Ok(list)) => assembly.set_list(list, served),
            Some(Err(_)) if contradicts_its_list(&reply) => {
                return Received { liars: [from].into(), ..Received::default() };
            }
            // The request names the block, and the list may be signed for another header of that.
            Some(Err(_)) | None => _ = assembly.without_list.insert(from),
        }
    }
    let new = reply.indices & assembly.lacking();
    let new_bytes = new.iter().map(|index| assembly.chunking().range(index).len()).sum();
    for (index, chunk) in reply.indices.iter().zip(&reply.chunks) {
        assembly.insert(index, chunk, from);
    }
    if let Some(block) = assembly.block() {
        let block = Some((assembly.header.clone(), block));
        return Received { new_bytes, block, liars: BTreeSet::new() };
    }
    let mut liars = assembly.check(served);
    if assembly.is_full()
        && let Some(sender) = assembly.only_sender().filter(|_| !assembly.has_list())
    {
        liars.insert(sender);
    }
    Received { new_bytes, block: None, liars }
}
