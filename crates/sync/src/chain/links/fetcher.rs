//! Getting the headers that link two blocks: from the node's own header log, and else from peers.
//!
//! Both are asked in the same way, for the headers that end at a hash, and both answers are checked by that hash.

use std::time::Duration;

use larkspur_chain::{BlockRef, Header, Relation, TrustedHeader};
use larkspur_store::HEADER_FILE_NUMBERS;
use larkspur_wire::{PeerId, Raw};
use parking_lot::Mutex;

use super::asks::{Asks, FalseHeaders, Gap};
use super::filling::Filling;
use super::lines::dense_from;
use super::logging::Logging;
use super::wants::Wants;
use crate::chain::Chain;
use crate::config::{Config, LISTENING};
use crate::event::{Action, Job};
use crate::jobs::LoggedHeaders;
use crate::peers::Peers;
use crate::resume::Resume;

/// The state of all that.
#[derive(Debug, Default)]
pub(crate) struct LinkFetcher {
    /// A decision that only reads the chain can still want a link.
    wants: Mutex<Wants>,
    asks: Asks,
    logging: Logging,
    filling: Filling,
    /// The gaps that the log and all peers lacked at the last step.
    lacked: Vec<Gap>,
    /// The oldest root that was held at the opening, until it is linked to the base. Nothing waits for that.
    oldest_held: Option<BlockRef>,
    /// The last base, which outlasts an opening of the store.
    base: Option<TrustedHeader>,
}

impl Chain {
    /// Has headers fetched until `lower` and `upper` are related. Call it at each step for as long as that matters.
    pub(crate) fn want_link(&self, lower: BlockRef, upper: BlockRef) {
        if self.gap(lower, upper).is_some() {
            self.links.wants.lock().insert(lower.min(upper), lower.max(upper));
        }
    }

    /// Whether headers between the two are missing, though every peer that could send them has had its chance since they were
    /// [wanted](Self::want_link). The fetcher goes on trying.
    pub(crate) fn is_link_unfillable(&self, lower: BlockRef, upper: BlockRef) -> bool {
        self.gap(lower, upper).is_some_and(|gap| {
            self.links.lacked.contains(&gap) || self.links.wants.lock().is_overdue(lower.min(upper))
        })
    }

    /// The headers that are missing between the two. The block after the lower is needed too, since the node goes there
    /// next, and a long line that was thinned out may lack it.
    fn gap(&self, block: BlockRef, other: BlockRef) -> Option<Gap> {
        let (lower, upper) = (block.min(other), block.max(other));
        let relation = match self.relate(lower, upper) {
            // Whether a block is unlinked does not depend on its hash.
            Relation::Ancestor => {
                self.relate(BlockRef { number: lower.number + 1, ..lower }, upper)
            }
            relation => relation,
        };
        let Relation::Unlinked(top) = relation else { return None };
        let lower = lower.number;
        Some(Gap { top, lower, is_recent: lower + 1 >= self.headers().oldest_number() })
    }

    /// Whether a reply with headers is expected at any moment.
    pub(crate) fn is_fetching_links(&self) -> bool {
        self.links.asks.is_waiting()
    }

    /// The requests and the job for the header log that are due. Only a store that `is_open` can run a job.
    pub(crate) fn fetch_links(
        &mut self,
        peers: &mut Peers,
        is_open: bool,
        config: &Config,
        now: Duration,
    ) -> Vec<Action> {
        if config.network.validators.is_empty() {
            return Vec::new();
        }
        self.review_move(config);
        self.want_own_links();
        let may_ask = is_open && !self.links.logging.is_full();
        let mut gaps = Vec::new();
        let could_answer = may_ask && peers.all().next().is_some();
        self.links.wants.lock().advance(now, could_answer, |lower, upper| {
            self.gap(lower, upper).inspect(|gap| gaps.push(*gap)).is_some()
        });
        gaps.dedup();

        let may_fill = may_ask && self.review_filling(config, now);

        let LinkFetcher { asks, logging, filling, lacked, .. } = &mut self.links;
        asks.review(&gaps, peers, now);
        filling.review_ask(peers, now);
        let mut actions = Vec::new();
        let walk = filling.due_read(now).filter(|_| may_fill);
        if is_open && let Some(job) = logging.take_job(&gaps, walk, now) {
            actions.push(Action::Run(Job::HeaderLog(job)));
        }
        if may_fill && let Some((peer, raw)) = filling.ask(asks.lark_3_peers(), peers, now) {
            actions.push(Action::Send(peer, raw));
        }
        for gap in gaps.iter().filter(|gap| may_ask && !logging.may_soon_fill(**gap, now)) {
            let requests = asks.ask(*gap, peers, now).into_iter();
            actions.extend(requests.map(|(peer, raw)| Action::Send(peer, raw)));
        }
        // The other peers that were dialled with the first must have had the time to connect.
        let has_peers = could_answer && peers.since_first(now) >= Some(LISTENING);
        gaps.retain(|gap| has_peers && logging.lacks(gap.top) && asks.do_all_lack(*gap, peers));
        *lacked = gaps;
        actions
    }

    /// Returns whether the log may be [filled](super::filling) now. A node that is catching up has more urgent work.
    fn review_filling(&mut self, config: &Config, now: Duration) -> bool {
        let Some(base) = self.base().filter(|it| it.is_signed() && !self.is_abandoned(it)).cloned()
        else {
            return false;
        };
        let is_behind = !self.freshness.admits(&base, self.known.unix_ms)
            && self.headers().newest().is_some_and(|newest| newest.number > base.number);
        let oldest_ms = self.oldest_needed_ms(&base, config).unwrap_or(0);
        self.links.filling.review(base.block_ref(), oldest_ms, now);
        !is_behind
    }

    /// The time at which the trust period before `base` began, if the network has one.
    fn oldest_needed_ms(&self, base: &Header, config: &Config) -> Option<u64> {
        let period_ms = u64::try_from(config.network.trust_period?.as_millis()).unwrap_or(u64::MAX);
        Some(base.timestamp_ms.min(self.known.unix_ms).saturating_sub(period_ms))
    }

    /// Takes in the newest headers of the log of a store that has just been opened.
    pub(in crate::chain) fn resume_links(&mut self, resume: &Resume) {
        self.links.logging.on_opened();
        self.links.filling.start_over();
        if let Some(base) = resume.held.position.base().filter(|base| base.is_signed()) {
            self.add_links(&resume.logged_headers, base.block_ref());
            let oldest_held = resume.oldest_held.as_ref().map(TrustedHeader::block_ref);
            self.links.oldest_held = self.links.oldest_held.or(oldest_held);
        }
    }

    /// Keeps the link of a signed header that has been taken in, for when it has left the window.
    pub(crate) fn note_link(&mut self, header: &TrustedHeader) {
        if !self.known.lines.has_parent_of(header.block_ref()) {
            self.add_links(&[**header], header.block_ref());
        }
        let base = self.base().map(|base| base.number);
        if Some(header.number) > base {
            self.links.logging.on_heard(header.block_ref(), **header, base.is_some());
        }
    }

    /// Keeps the links of `headers`, which anybody may have made up.
    pub(crate) fn note_links(&mut self, headers: &[Header]) {
        for run in headers.chunk_by(|parent, child| child.parent_ref() == Some(parent.block_ref()))
        {
            self.add_links(run, run[run.len() - 1].block_ref());
        }
    }

    fn add_links(&self, run: &[Header], newest: BlockRef) {
        let wanted = self.links.wants.lock().pairs().into_iter().flat_map(<[BlockRef; 2]>::from);
        let mut in_use = Vec::from_iter(wanted.map(|block| block.number..=block.number));
        // Held roots lie below the base, and the next blocks above it.
        let window = self.headers().retained();
        in_use.extend(
            self.base().map(|it| it.number.saturating_sub(window)..=*dense_from(it.number).end()),
        );
        self.known.lines.add(run, newest, &in_use);
    }

    /// Has the log follow the base, if that has moved.
    fn review_move(&mut self, config: &Config) {
        let Some(base) = self.base().filter(|it| self.links.base.as_ref() != Some(it)).cloned()
        else {
            return;
        };
        let left = self.links.base.replace(base.clone());
        let known = &self.known;
        let first_with_block = known.stored.before(&base).start;
        self.links.logging.on_moved(base.block_ref(), |block| {
            let is_passed_over = left.is_some() && block.number < first_with_block;
            is_passed_over && known.relate(block, base.block_ref()) == Relation::Ancestor
        });
        // The store has written the base's header, and has not synced it. After a heal the block log lacks it too.
        if base.is_signed()
            && left.as_ref().is_none_or(|left| left.number + 1 < base.number)
            && first_with_block == base.number
        {
            self.links.logging.save([*base].into_iter());
        }
        let Some(left) = left else { return };
        if self.relate(left.block_ref(), base.block_ref()) != Relation::Ancestor {
            self.links.filling.start_over();
        } else if first_with_block > left.number + 1 {
            self.links.filling.add(base.block_ref(), left.number);
        }
        if let Some(oldest_ms) = self.oldest_needed_ms(&base, config)
            && left.number / HEADER_FILE_NUMBERS < base.number / HEADER_FILE_NUMBERS
        {
            self.links.logging.expire(oldest_ms, base.block_ref());
        }
    }

    /// Wants the links between the held roots, until no peer has them.
    fn want_own_links(&mut self) {
        let Some((from, base)) = self.links.oldest_held.zip(self.base()) else { return };
        let base = base.block_ref();
        if self.gap(from, base).is_none() || self.is_link_unfillable(from, base) {
            self.links.oldest_held = None;
        } else {
            self.want_link(from, base);
        }
    }

    pub(crate) fn on_logged_headers(&mut self, logged: LoggedHeaders, now: Duration) {
        let LoggedHeaders { read, walked } = logged;
        if let Some(walked) = walked {
            self.links.filling.on_read(&walked, now);
        }
        let lacked = read.as_ref().filter(|(_, run)| run.is_empty()).map(|(block, _)| *block);
        self.links.logging.on_done(lacked);
        if let Some((newest, run)) = read {
            self.take_run(&run, newest);
        }
    }

    pub(crate) fn on_lark_3(&mut self, peer: PeerId) {
        self.links.asks.on_lark_3(peer);
    }

    pub(in crate::chain) fn stop_asking_for_links(&mut self, peer: PeerId) {
        self.links.asks.remove_peer(peer);
    }

    /// Whether the reply of `peer` with this `id` is for [`Self::on_links`].
    pub(crate) fn awaits_links(&self, peer: PeerId, id: u64) -> bool {
        self.links.asks.awaits(peer, id) || self.links.filling.awaits(peer, id)
    }

    pub(crate) fn on_links(
        &mut self,
        peer: PeerId,
        id: u64,
        raw: &Raw,
        now: Duration,
    ) -> Result<(), FalseHeaders> {
        if self.links.filling.awaits(peer, id) {
            let run = self.links.filling.on_reply(raw, now)?;
            self.links.logging.save(run.into_iter());
            return Ok(());
        }
        let Some((newest, run)) = self.links.asks.on_reply(peer, id, raw, now)? else {
            return Ok(());
        };
        let to_keep = self.worth_keeping(&run);
        if self.take_run(&run, newest) {
            self.links.logging.save(to_keep.into_iter());
        }
        Ok(())
    }

    /// The headers of `run` that belong in the log. Up to the base those are the base's ancestors, which no rival may
    /// displace. The node may yet move over any header above the base.
    fn worth_keeping(&self, run: &[Header]) -> Vec<Header> {
        let Some(base) = self.base().map(TrustedHeader::block_ref) else { return Vec::new() };
        let (below, above) = run.split_at(run.partition_point(|it| it.number <= base.number));
        let is_own = |header: &Header| {
            matches!(self.relate(header.block_ref(), base), Relation::Ancestor | Relation::Same)
        };
        let own = below.iter().rposition(is_own).map_or(0, |highest| highest + 1);
        [&below[..own], above].concat()
    }

    /// Takes in a `run` that ends at `newest`. Returns whether it leads further down than was known.
    fn take_run(&mut self, run: &[Header], newest: BlockRef) -> bool {
        let parent = run.first().and_then(Header::parent_ref);
        let Some(gap) = parent.and_then(|parent| self.gap(parent, newest)) else { return false };
        self.add_links(run, newest);
        self.links.wants.lock().on_headers(gap.count(run.len()));
        true
    }
}
