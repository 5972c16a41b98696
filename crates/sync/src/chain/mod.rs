//! What is known of the chain: its validators, its recent headers and blocks, and the gossip that
//! spreads them.

mod blocks;
mod catch_up;
mod chunks;
mod claims;
mod equivocations;
mod fetcher;
mod freshness;
mod gate;
mod gossip;
mod headers;
mod links;
mod moves;
mod notes;
mod old_news;
mod origins;
mod own;
mod proofs;
mod questions;
mod reader;
mod standing;
mod witnesses;

use std::time::Duration;

use alloy_primitives::{Address, B256, Bytes};
use larkspur_chain::{
    Equivocation, Header, Relation, SignedHeader, TrustedHeader, Untrusted, ValidatorHistory,
    Verdict,
};
use larkspur_store::{NextBlock, SavedBlock};
use larkspur_wire::PeerId;

pub(crate) use self::blocks::Blocks;
pub use self::catch_up::CatchUp;
use self::catch_up::Hearing;
use self::chunks::ServedChunks;
pub(crate) use self::chunks::{ChunkFetcher, Received};
use self::claims::Claims;
pub use self::equivocations::Equivocations;
pub(crate) use self::fetcher::{CROWDED_RATE, Fetcher};
pub use self::freshness::Freshness;
pub use self::gate::{Barred, Facts, Purpose};
pub(crate) use self::gossip::{Announcer, Offer, proof_message};
pub(crate) use self::headers::Headers;
pub(crate) use self::links::DENSE_BLOCKS;
use self::links::LinkFetcher;
use self::notes::SavedNotes;
pub use self::old_news::OldNews;
pub use self::questions::Voting;
pub use self::reader::ChainReader;
use self::reader::Snapshot;
use self::standing::Standing;
pub(crate) use self::witnesses::Question;
use self::witnesses::Witnesses;
use crate::clock::Clock;
use crate::config::Config;

/// What a peer sent when it was asked for handovers.
#[derive(Debug)]
pub(crate) enum Handovers {
    /// These, each signed by the validators that the one before appointed. A refusal has none.
    Verified(Vec<TrustedHeader>),
    /// The first is by validators that our chain did not appoint.
    Diverged,
}

/// Whether a header was announced as new, or fetched by us. Only an announced one can displace the
/// head. Otherwise, if our clock were slow, some old header that we fetched would look fresh, and
/// all the real ones after it would look impossible.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Source {
    News,
    Past,
}

/// The validators, and the trusted headers and blocks within one window of the newest.
#[derive(Debug)]
pub(crate) struct Chain {
    known: Snapshot,
    blocks: Blocks,
    reader: ChainReader,
    freshness: Freshness,
    claims: Claims,
    links: LinkFetcher,
    hearing: Hearing,
    witnesses: Witnesses,
    saved_notes: SavedNotes,
    /// The newest block that the node has confirmed to a validator.
    confirmed: Option<(TrustedHeader, Bytes)>,
    /// Whether it has ever confirmed one, even in a chain that has been given up.
    has_confirmed: bool,
    /// Whether the next heal may cross a gap in the links.
    is_crossing: bool,
    /// The hash of an anchor that the network file does not vouch for, once a trusted header has conflicted with it.
    bypassed_anchor: Option<B256>,
    /// The blocks that the store needs next: the one after its base, and the next to roll forward
    /// with.
    resumed_blocks: Vec<NextBlock>,
    /// The blocks that it had saved, until they are checked.
    saved_blocks: Vec<SavedBlock>,
    /// The same beside a base that is given up, newest first. Only parent hashes can tell which chain each is of.
    unlinked_blocks: Vec<SavedBlock>,
    /// Equivocations that peers have yet to be sent.
    unannounced: Vec<Equivocation>,
}

impl Chain {
    pub(crate) fn new(config: &Config, mut validators: ValidatorHistory) -> Self {
        // A halted node believes no header, and peers show theirs before its store is open.
        let own_side = validators.equivocation().map(|proof| &proof.first);
        if own_side
            .is_some_and(|it| !it.is_handover() && config.give_up_blocks.contains(&it.hash()))
        {
            validators.forget_two_chains();
        }
        let blocks = Blocks::default();
        let freshness = Freshness(config.max_age());
        let headers = Headers::new(config.network.retained_roots, freshness);
        let mut equivocations = Equivocations::default();
        if let Some(equivocation) = validators.equivocation() {
            equivocations.add(equivocation);
        }
        let standing = Standing {
            follows_source: config.network.validators.is_empty(),
            given_up: config.give_up_blocks.clone(),
            ..Standing::default()
        };
        let known = Snapshot { equivocations, standing, ..Snapshot::new(headers, validators) };
        let witnesses = Witnesses::new(config);
        Self {
            reader: ChainReader::new(blocks.clone(), freshness, known.clone()),
            known,
            blocks,
            freshness,
            claims: Claims::default(),
            links: LinkFetcher::default(),
            hearing: Hearing::new(config, &witnesses),
            witnesses,
            saved_notes: SavedNotes::default(),
            confirmed: None,
            has_confirmed: false,
            is_crossing: false,
            bypassed_anchor: None,
            resumed_blocks: Vec::new(),
            saved_blocks: Vec::new(),
            unlinked_blocks: Vec::new(),
            unannounced: Vec::new(),
        }
    }

    pub(crate) fn reader(&self) -> &ChainReader {
        &self.reader
    }

    /// The validators who have signed `header`, if they are still trusted.
    fn signers(&self, header: &Header) -> Option<&[Address]> {
        self.known.validators.signers(header, self.known.unix_ms).ok()
    }

    pub(crate) fn headers(&self) -> &Headers {
        &self.known.headers
    }

    pub(crate) fn blocks(&self) -> &Blocks {
        &self.blocks
    }

    /// How old the newest header is by its own timestamp. When it arrived is up to our peers.
    pub(crate) fn head_age(&self) -> Duration {
        let signed_at_ms = self.heard_head().map_or(0, |head| head.timestamp_ms);
        Duration::from_millis(self.known.unix_ms.saturating_sub(signed_at_ms))
    }

    /// How many peers have sent a header whose validators we do not know.
    pub(crate) fn claims(&self) -> usize {
        self.claims.len()
    }

    /// See [`ChainReader::is_abandoned`].
    pub(crate) fn is_abandoned(&self, header: &TrustedHeader) -> bool {
        self.known.is_abandoned(header)
    }

    /// See [`ChainReader::may_read`].
    pub(crate) fn may_read(&self, header: &TrustedHeader) -> bool {
        self.known.may_read(header)
    }

    /// Whether `header` is the last that the store was complete at.
    pub(crate) fn is_base(&self, header: &TrustedHeader) -> bool {
        self.known.is_base(header)
    }

    /// The least number that the store may be taken to.
    pub(crate) fn floor(&self) -> u64 {
        self.known.floor()
    }

    /// See [`Headers::is_impossible`].
    pub(super) fn is_impossible(&self, header: &Header) -> bool {
        self.headers().is_impossible(header, self.known.unix_ms)
    }

    /// Whether `header` is dated later than any fresh one can be.
    pub(crate) fn is_from_future(&self, header: &Header) -> bool {
        self.freshness.is_from_future(header, self.known.unix_ms)
    }

    /// Whether `header` is a handover from the future in the place of a block that we have. It is a proof once its date has come.
    fn is_early_rival(&self, header: &Header) -> bool {
        let validators = &self.known.validators;
        header.is_handover()
            && self.is_from_future(header)
            && (validators.conflicts_with_a_handover(header)
                || (header.epoch == validators.newest_epoch()
                    && header.number <= self.floor()
                    && self
                        .known
                        .anchor()
                        .is_some_and(|anchor| anchor.epoch == header.epoch && **anchor != *header)))
    }

    /// Whether the signers of `header` are those who were to sign after `parent`.
    pub(crate) fn is_by_successors(&self, header: &Header, parent: &Header) -> bool {
        self.known.validators.is_by_successors(header, parent)
    }

    /// Whether [`Self::insert`] would refuse `header` for what is known of its validators. This changes nothing.
    pub(crate) fn would_distrust(&self, header: &TrustedHeader) -> bool {
        !self.known.validators.clone().record(header, self.known.unix_ms, self.freshness.0)
            && !self.is_linked_below_heirs(header)
    }

    /// The epoch of block `number`, or an earlier one if the headers before it are not all known.
    pub(crate) fn least_epoch(&self, number: u64) -> u64 {
        let of_header = match self.headers().at_or_before(number) {
            Some(header) if header.number == number => Some(header.epoch),
            header => header.map(|header| header.next_epoch()),
        };
        let resumed = self.resumed_blocks.iter().filter(|block| block.number <= number);
        resumed.map(|block| block.epoch).chain(of_header).max().unwrap_or(0)
    }

    /// Whether block `number` could be checked if a peer sent it. A root source's header has at most
    /// an access list. And a node that was away may have a newer network file by now, or find that the
    /// trust period of its next block's validators is over.
    pub(crate) fn can_check_block(&self, number: u64) -> bool {
        let oldest_epoch = self.known.validators.oldest_trusted_epoch(self.known.unix_ms);
        let is_trusted = self.headers().newest().is_some_and(TrustedHeader::is_signed)
            && oldest_epoch.is_some_and(|oldest| oldest <= self.least_epoch(number));
        is_trusted || self.headers().with_list(number).is_some()
    }

    pub(crate) fn set_time(&mut self, clock: &Clock) {
        self.known.unix_ms = clock.unix_ms();
        self.witnesses.set_time(clock);
        self.reader.publish_time(self.known.unix_ms);
        self.count_saved_conflict();
    }

    pub(crate) fn remove_peer(&mut self, peer: PeerId) {
        self.stop_asking_for_links(peer);
        self.claims.remove(peer);
        self.witnesses.remove(peer);
        self.hearing.have_offered.remove(&peer);
    }

    pub(crate) fn witnesses(&self) -> &Witnesses {
        &self.witnesses
    }

    pub(crate) fn witnesses_mut(&mut self) -> &mut Witnesses {
        &mut self.witnesses
    }

    /// Takes in a header that `peer` announced. An error means that it lied.
    pub(crate) fn on_announced(
        &mut self,
        peer: PeerId,
        signed: SignedHeader,
    ) -> Result<(), Untrusted> {
        self.on_heard(&signed.header);
        self.note_if_early(peer, &signed);
        let Snapshot { headers, validators, equivocations, unix_ms, .. } = &self.known;
        let header = &signed.header;
        let is_news = headers.is_news(header, *unix_ms) || self.may_show_two_chains(header);
        if !is_news || self.is_early_rival(header) || equivocations.contains(header) {
            return Ok(());
        }
        match validators.verify(signed.clone(), *unix_ms) {
            Ok(header) => {
                self.on_news(peer, &header);
                self.insert(header);
            }
            Err(Untrusted::UnknownValidators(_)) => self.claims.insert(peer, signed),
            Err(untrusted) if untrusted.is_lie() => return Err(untrusted),
            Err(_) => {}
        }
        Ok(())
    }

    /// Takes in a header that a peer, a validator or the root source offers as new.
    pub(crate) fn insert(&mut self, header: TrustedHeader) {
        self.insert_header(header, Source::News);
    }

    /// Takes in a header that we asked for or have applied, and its block unless that is empty.
    pub(crate) fn insert_block(&mut self, header: TrustedHeader, block: Bytes) {
        let is_trusted = self.insert_header(header.clone(), Source::Past);
        if block.is_empty() {
            self.blocks.insert_awaited(header);
        } else if is_trusted {
            self.blocks.insert(header, block);
        } else if let Some(end) = self.known.validators.handovers_from(header.epoch).first() {
            self.want_link(header.block_ref(), end.block_ref());
        }
    }

    /// Takes in the access list of `header`, unless the chain has left that since it was asked for.
    pub(crate) fn insert_list(&mut self, header: TrustedHeader, list: Bytes) {
        if self.headers().contains(&header) {
            self.blocks.insert(header, list);
        }
    }

    /// Returns whether the header is trusted, and may be in the chain.
    fn insert_header(&mut self, header: TrustedHeader, source: Source) -> bool {
        if self.is_early_rival(&header) {
            return false;
        }
        let unix_ms = self.known.unix_ms;
        self.on_heard(&header);
        let is_sound = !header.is_signed() || self.admit(&header);
        if is_sound && header.is_signed() {
            self.note_link(&header);
        }
        if !header.is_signed() {
            self.known.headers.insert_vouched(header);
            if let Some(oldest) = self.headers().window().next() {
                self.blocks.retire_list_before(oldest);
            }
            self.blocks.retain(|header| self.headers().contains(header));
        } else if is_sound {
            if source == Source::News {
                self.known.headers.drop_impossible(&header, self.floor(), unix_ms);
                self.blocks.retain(|old| {
                    old.number != header.number
                        || old.hash() == header.hash()
                        || !self.would_stop_reads(old)
                });
            }
            let parent = self.blocks.parent_of(&header);
            self.known.headers.insert_signed(header, unix_ms);
            // The parent may have come second of two headers for its number.
            if let Some(parent) = parent {
                self.known.headers.insert_signed(parent, unix_ms);
            }
            self.blocks.retain(|header| !self.has_lost(header) && !self.is_impossible(header));
        }
        self.reader.publish(self.known.clone());
        is_sound
    }

    /// Notes what a signed header shows of the validators and of a second chain, and returns whether it may be kept.
    fn admit(&mut self, header: &TrustedHeader) -> bool {
        // A handover of a second chain must not appoint anybody.
        if self.signers(header).is_some()
            && !self.known.validators.conflicts_with_a_handover(header)
        {
            self.check_against_anchor(header);
        }
        let epoch = self.known.validators.newest_epoch();
        let is_trusted = self.known.validators.record(header, self.known.unix_ms, self.freshness.0)
            || self.is_linked_below_heirs(header);
        if self.known.validators.newest_epoch() > epoch {
            self.check_against_handovers();
            self.review_base();
        } else if matches!(self.known.standing.base, Some((_, Verdict::Unknown))) {
            self.review_base();
        }
        match self.known.validators.equivocation().cloned() {
            Some(equivocation) => self.on_equivocation(equivocation),
            None if is_trusted => {
                self.check_for_equivocation(header);
                self.note_if_top(header);
            }
            None => {}
        }
        is_trusted && !self.is_impossible(header) && !self.is_off_chain(header)
    }

    /// Whether parent hashes lead to `header` from the handover that ended its epoch. It is then in the chain, even if a
    /// misdated handover makes it seem that its validators had retired by its time.
    fn is_linked_below_heirs(&self, header: &TrustedHeader) -> bool {
        let end = self.known.validators.handovers_from(header.epoch).first();
        self.signers(header).is_some()
            && end.is_some_and(|end| {
                self.known.relate_to(header.block_ref(), end, end.hash()) == Relation::Ancestor
            })
    }

    fn check_for_equivocation(&mut self, header: &TrustedHeader) {
        let numbers =
            [Some(header.number), header.number.checked_sub(1), header.number.checked_add(1)];
        let near = numbers.into_iter().flatten().filter_map(|number| self.headers().get(number));
        let is_conflicting = |known: &&TrustedHeader| {
            // After two headers for one number, the child of one contradicts the other. That is no
            // new equivocation.
            let is_news =
                known.number == header.number || !self.known.equivocations.contains(known);
            known.is_signed() && known.contradicts(header) && is_news
        };
        let base = self.vouched_base();
        if let Some(first) = near.chain(&base).find(is_conflicting).cloned() {
            self.on_equivocation(Equivocation { first, second: header.clone() });
        }
    }

    /// The epoch from which `peer` should be asked for handovers, if it should.
    pub(crate) fn handovers_wanted(&self, peer: PeerId) -> Option<u64> {
        let Snapshot { validators, unix_ms, .. } = &self.known;
        let trusted = validators.oldest_trusted_epoch(*unix_ms)?..=validators.newest_epoch();
        self.claims.first_wanted(peer, &trusted)
    }

    /// Takes in `peer`'s answer about the handovers from epoch `first`.
    pub(crate) fn on_handovers(&mut self, peer: PeerId, first: u64, answer: &Handovers) {
        if let Handovers::Verified(handovers) = answer {
            for handover in handovers {
                self.insert_header(handover.clone(), Source::Past);
            }
        }
        if self.handovers_wanted(peer) == Some(first) {
            self.claims.narrow(peer, first, answer);
        }
    }

    /// Checks the claims whose validators have become known. Returns the peers that lied.
    pub(crate) fn review_claims(&mut self) -> Vec<(PeerId, Untrusted)> {
        let mut liars = Vec::new();
        for peer in self.claims.peers() {
            let Snapshot { validators, unix_ms, .. } = &self.known;
            let is_unknown = |signed: &SignedHeader| {
                matches!(
                    validators.signers(&signed.header, *unix_ms),
                    Err(Untrusted::UnknownValidators(_))
                )
            };
            if let Some(signed) = self.claims.header(peer).filter(|it| !is_unknown(it)).cloned() {
                let proof = self.claims.take_proof(peer);
                self.claims.remove(peer);
                let mut headers = proof.into_iter().chain([signed]);
                if let Err(lie) = headers.try_for_each(|signed| self.on_announced(peer, signed)) {
                    liars.push((peer, lie));
                }
            }
        }
        liars
    }
}
