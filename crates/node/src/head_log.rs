//! The blocks that the node has reached or applied, in that order, for filters and subscriptions.
//!
//! A client has a [`Place`] in this one list. It gets the heads after that, or is told that some have left
//! the list. So what it gets does not depend on which roots the store still holds when it asks.

use std::collections::{BTreeMap, VecDeque};

use alloy_primitives::B256;
use larkspur_chain::TrustedHeader;
use parking_lot::Mutex;
use serde_json::value::RawValue;

use crate::Passed;

/// The headers that are kept for subscribers: seven minutes of the fastest chain.
const MAX_HEADS: usize = 1_024;

/// The hashes before those that are kept for filters. One answer has room for no more.
const MAX_HASHES: usize = 250_000;

/// The fields that a block has and its header, as `newHeads` sends it, has not.
pub(crate) const BODY_FIELDS: [&str; 4] = ["size", "transactions", "uncles", "withdrawals"];

/// The list. It outlasts the store's openings, and a node that is replaced under a new network file.
#[derive(Default)]
pub struct HeadLog(Mutex<Log>);

#[derive(Default)]
struct Log {
    /// Ascending by place and by number. A head that the chain has left is taken out.
    heads: VecDeque<(Place, TrustedHeader)>,
    /// The newest that could be read. It is not the last of those if the node has gone back to it.
    latest: Option<TrustedHeader>,
    /// The place of the last head that was added, and of the last that there was no more room for.
    end: Place,
    dropped: Place,
    /// The heads that there was no more room for, from after `oldest_filter`, and the place of the last to leave these too.
    older: VecDeque<Trace>,
    forgotten: Place,
    oldest_filter: Option<Place>,
    /// The latest blocks between the heads that heals have skipped. After a reorganisation the node may go back to one.
    skipped: VecDeque<Trace>,
    has_started: bool,
    first_known: Option<TrustedHeader>,
}

/// A block whose header is not kept.
struct Trace {
    place: Place,
    number: u64,
    hash: B256,
}

impl Trace {
    fn of(place: Place, header: &TrustedHeader) -> Self {
        Self { place, number: header.number, hash: header.hash() }
    }
}

/// How many blocks had been added or skipped by some moment. The roots that were held at the start are no news, and have zero.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Place(u64);

/// What a client has not had yet.
#[derive(Debug, Default, PartialEq)]
pub(crate) struct NewHeads {
    /// Whether there were others before these, which have left the list.
    pub has_gap: bool,
    pub heads: Vec<TrustedHeader>,
}

impl HeadLog {
    /// Starts the list after the roots that the store `held` when it was first opened, oldest first. Call
    /// it before anything is written to that. A later call does nothing.
    pub(crate) fn start(&self, held: impl FnOnce() -> Vec<TrustedHeader>) {
        let mut log = self.0.lock();
        if !std::mem::replace(&mut log.has_started, true) {
            let held = held();
            log.first_known = held.last().cloned();
            for header in &held {
                log.make_way_for(header);
                log.heads.push_back((Place::default(), without_body(header)));
            }
        }
    }

    /// Notes the newest header that the node has heard of.
    pub(crate) fn hear(&self, header: &TrustedHeader) {
        self.0.lock().first_known.get_or_insert_with(|| header.clone());
    }

    /// Adds the head that is `readable`, after the blocks that were `passed` on the way and are new. Both are asked under
    /// the lock, so that a thread which was delayed cannot bring back an earlier head.
    pub(crate) fn note(
        &self,
        readable: impl FnOnce() -> Option<TrustedHeader>,
        passed: impl FnOnce(&TrustedHeader) -> Vec<Passed>,
    ) {
        let mut log = self.0.lock();
        let Some(head) = readable() else { return };
        log.has_started = true;
        log.latest = Some(head.clone());
        if log.index_of(&head).is_some() {
            return;
        }
        if let Some(index) = log.skipped.iter().position(|it| it.hash == head.hash()) {
            // It is news only to those who have had none of its descendants.
            let place = log.skipped[index].place;
            log.skipped.remove(index);
            let index = log.heads.partition_point(|(at, _)| *at < place);
            log.heads.insert(index, (place, without_body(&head)));
            return;
        }
        if log.heads.back().is_none_or(|(_, last)| last.hash() != head.parent) {
            let mut new = Vec::new();
            for block in passed(&head).into_iter().rev() {
                if let Some(index) = log.index_of(&block.header) {
                    log.truncate(index + 1);
                    break;
                }
                new.push(block);
            }
            for Passed { header, is_skipped } in new.into_iter().rev() {
                if is_skipped { log.skip(&header) } else { log.add(header) }
            }
        }
        log.add(head);
    }

    /// Whether the head with this hash is the last that was noted.
    pub(crate) fn is_latest(&self, hash: B256) -> bool {
        self.0.lock().latest.as_ref().is_some_and(|latest| latest.hash() == hash)
    }

    /// The place of a client that comes now, and the head before that place. While no `head` can be read,
    /// it is the end of the list.
    pub(crate) fn place(&self, head: Option<&TrustedHeader>) -> (Place, Option<TrustedHeader>) {
        let log = self.0.lock();
        match head.and_then(|head| log.index_of(head)) {
            Some(index) => (log.heads[index].0, head.cloned()),
            None => (log.end, log.heads.back().map(|(_, last)| last.clone())),
        }
    }

    /// The newest root that was held at the start, or else the first header that was heard of.
    pub(crate) fn first_known(&self) -> Option<TrustedHeader> {
        self.0.lock().first_known.clone()
    }

    /// The heads after `place`, up to the latest. It moves past them.
    pub(crate) fn advance(&self, place: &mut Place) -> NewHeads {
        self.0.lock().advance(place)
    }

    /// The same for a filter, which needs only their hashes. There are none if some have been forgotten.
    pub(crate) fn advance_filter(&self, place: &mut Place) -> Option<Vec<B256>> {
        let log = self.0.lock();
        if *place < log.forgotten {
            return None;
        }
        let first = log.older.partition_point(|it| it.place <= *place);
        let mut hashes = Vec::from_iter(log.older.range(first..).map(|it| it.hash));
        *place = log.dropped.max(*place);
        hashes.extend(log.advance(place).heads.iter().map(TrustedHeader::hash));
        Some(hashes)
    }

    /// Has the hashes kept that come after the `oldest` place of any filter.
    pub(crate) fn keep_for_filters(&self, oldest: Option<Place>) {
        self.0.lock().oldest_filter = oldest;
    }
}

/// A root source's block lists its transactions, which may take a thousand times the room of its header.
fn without_body(header: &TrustedHeader) -> TrustedHeader {
    let json = header.source_json();
    let fields = json.as_deref().map(serde_json::from_slice::<BTreeMap<&str, &RawValue>>);
    let Some(Ok(mut fields)) = fields else { return header.clone() };
    fields.retain(|name, _| !BODY_FIELDS.contains(name));
    let json = serde_json::to_vec(&fields).expect("it was read as JSON");
    TrustedHeader::vouched_with(**header, header.hash(), Some(json.into()))
}

impl Log {
    fn index_of(&self, header: &TrustedHeader) -> Option<usize> {
        let index = self.heads.binary_search_by_key(&header.number, |(_, it)| it.number).ok()?;
        (self.heads[index].1.hash() == header.hash()).then_some(index)
    }

    fn advance(&self, place: &mut Place) -> NewHeads {
        let latest = self.latest.as_ref().map(|latest| latest.number);
        let mut new = NewHeads { has_gap: *place < self.dropped, heads: Vec::new() };
        let first = self.heads.partition_point(|(at, _)| at <= place);
        for (at, head) in self.heads.range(first..) {
            if Some(head.number) <= latest {
                *place = *at;
                new.heads.push(head.clone());
            }
        }
        new
    }

    /// Keeps only the first `count` heads, and what was skipped before those.
    fn truncate(&mut self, count: usize) {
        if count < self.heads.len() {
            self.heads.truncate(count);
            let last = self.heads.back().map(|(place, _)| *place);
            self.skipped.retain(|it| Some(it.place) < last);
        }
    }

    /// Takes out what cannot come before `header`.
    fn make_way_for(&mut self, header: &TrustedHeader) {
        let may_lead = |it: &TrustedHeader| it.number < header.number && !it.contradicts(header);
        self.truncate(self.heads.iter().rposition(|(_, it)| may_lead(it)).map_or(0, |at| at + 1));
        self.older.truncate(self.older.partition_point(|it| it.number < header.number));
    }

    fn skip(&mut self, header: &TrustedHeader) {
        self.make_way_for(header);
        self.end = Place(self.end.0 + 1);
        self.skipped.push_back(Trace::of(self.end, header));
        if self.skipped.len() > MAX_HEADS {
            self.skipped.pop_front();
        }
    }

    fn add(&mut self, head: TrustedHeader) {
        self.make_way_for(&head);
        while self.heads.len() >= MAX_HEADS
            && let Some((place, oldest)) = self.heads.pop_front()
        {
            self.dropped = place;
            self.older.push_back(Trace::of(place, &oldest));
            self.skipped.retain(|it| it.place > place);
        }
        while let Some(&Trace { place, .. }) = self.older.front()
            && (self.older.len() > MAX_HASHES || self.oldest_filter.is_none_or(|it| it >= place))
        {
            self.forgotten = place;
            self.older.pop_front();
        }
        self.end = Place(self.end.0 + 1);
        self.heads.push_back((self.end, without_body(&head)));
    }
}

#[cfg(test)]
mod tests {
    use larkspur_chain::Header;

    use super::*;

    /// `count` headers after `parent`. Each `branch` has others.
    fn after(parent: Header, branch: u8, count: usize) -> Vec<TrustedHeader> {
        let next = |parent: &Header| Some(parent.child(0, B256::repeat_byte(branch), &[]));
        let headers = std::iter::successors(next(&parent), next).take(count);
        headers.map(|header| TrustedHeader::vouched(header, header.hash())).collect()
    }

    /// Notes the last of `held` as the head.
    fn reach(log: &HeadLog, held: &[TrustedHeader]) {
        log.note(|| held.last().cloned(), |_| Passed::applied(held[..held.len() - 1].to_vec()));
    }

    #[test]
    fn a_client_that_came_before_the_store_was_open_gets_none_of_the_roots_that_it_held() {
        let (log, chain) = (HeadLog::default(), after(Header::default(), 0, 5));
        let (mut place, _) = log.place(None);
        log.start(|| chain[..3].to_vec());
        reach(&log, &chain[..3]);
        assert_eq!(log.advance(&mut place), NewHeads::default());
        reach(&log, &chain);
        assert_eq!(log.advance(&mut place).heads, chain[3..]);
    }

    #[test]
    fn a_client_is_told_as_soon_as_one_head_has_left_the_list() {
        let (log, chain) = (HeadLog::default(), after(Header::default(), 0, MAX_HEADS + 1));
        let (place, _) = log.place(None);
        chain[..MAX_HEADS].chunks(1).for_each(|head| reach(&log, head));
        let all = NewHeads { has_gap: false, heads: chain[..MAX_HEADS].to_vec() };
        assert_eq!(log.advance(&mut { place }), all);
        reach(&log, &chain[MAX_HEADS..]);
        assert!(log.advance(&mut { place }).has_gap);
    }

    #[test]
    fn hashes_are_kept_for_a_filter_until_one_answer_has_no_room_for_them() {
        let (log, chain) =
            (HeadLog::default(), after(Header::default(), 0, MAX_HEADS + MAX_HASHES + 1));
        let (place, _) = log.place(None);
        log.keep_for_filters(Some(place));
        let (fitting, last) = chain.split_at(chain.len() - 1);
        fitting.chunks(1).for_each(|head| reach(&log, head));
        let all = Vec::from_iter(fitting.iter().map(TrustedHeader::hash));
        assert!(log.advance_filter(&mut { place }) == Some(all));
        reach(&log, last);
        assert_eq!(log.advance_filter(&mut { place }), None);
    }

    #[test]
    fn a_branch_that_the_chain_returns_to_is_news_only_to_those_who_do_not_have_it() {
        let (log, a) = (HeadLog::default(), after(Header::default(), 0xa, 3));
        let b = [&a[..1], &after(*a[0], 0xb, 1)].concat();
        log.start(|| a[..2].to_vec());
        reach(&log, &a);
        let (mut early, _) = log.place(a.last());
        reach(&log, &a[..2]);
        let (mut late, _) = log.place(Some(&a[1]));
        assert_eq!(log.advance(&mut late).heads, []);
        reach(&log, &a);
        assert_eq!(log.advance(&mut early).heads, []);
        assert_eq!(log.advance(&mut late).heads, a[2..]);

        reach(&log, &b);
        assert_eq!(log.advance(&mut early).heads, b[1..]);
        reach(&log, &a);
        assert_eq!(log.advance(&mut early).heads, a[1..]);
    }

    #[test]
    fn a_skipped_block_that_the_node_goes_back_to_never_comes_after_its_descendant() {
        let (log, a) = (HeadLog::default(), after(Header::default(), 0xa, 3));
        let b = [&a[..2], &after(*a[1], 0xb, 1)].concat();
        log.start(|| a[..1].to_vec());
        let (mut prompt, mut slow) = (log.place(None).0, log.place(None).0);
        let passed = [0, 1].map(|at| Passed { header: a[at].clone(), is_skipped: at == 1 });
        log.note(|| a.last().cloned(), |_| passed.into());
        assert_eq!(log.advance(&mut prompt).heads, a[2..]);
        reach(&log, &a[..2]);
        reach(&log, &b);
        assert_eq!(log.advance(&mut prompt).heads, b[2..]);
        assert_eq!(log.advance(&mut slow).heads, b[1..]);
    }

    #[test]
    fn the_list_keeps_none_of_a_blocks_transactions() {
        let json = r#"{"gasUsed":"0x1","transactions":["0x77"]}"#;
        let head = TrustedHeader::vouched_with(Default::default(), B256::ZERO, Some(json.into()));
        let log = HeadLog::default();
        log.note(|| Some(head), |_| Vec::new());
        let heads = log.advance(&mut Place::default()).heads;
        assert_eq!(heads[0].source_json().as_deref(), Some(&br#"{"gasUsed":"0x1"}"#[..]));
    }
}
