//! The recent headers that the node has heard of, on any branch, and the way along them for filters and subscriptions.
//!
//! A client has a [`Cursor`], which is the last block that it was given. Parent hashes lead from the node's head back
//! to that block's branch, and the client gets the blocks on the way. So a stream has no gap and no repeat, however the
//! node came to its head. If a header on the way is missing, the client is told.

use std::collections::{BTreeMap, HashMap, VecDeque};

use alloy_primitives::B256;
use larkspur_chain::{BlockRef, TrustedHeader};
use parking_lot::Mutex;
use serde_json::value::RawValue;

/// The headers that are kept for subscribers: seven minutes of the fastest chain.
const MAX_HEADS: usize = 1_024;

/// The hashes before those that are kept for filters. One answer has room for no more.
const MAX_HASHES: usize = 250_000;

/// The fields that a block has and its header, as `newHeads` sends it, has not.
pub(crate) const BODY_FIELDS: [&str; 4] = ["size", "transactions", "uncles", "withdrawals"];

/// Gives the header of a block and those of some of its ancestors, newest first.
pub(crate) type ReadHeaders<'a> = &'a dyn Fn(BlockRef) -> Vec<TrustedHeader>;

/// The headers. They outlast the store's openings, and a node that is replaced under a new network file.
#[derive(Default)]
pub struct HeadLog(Mutex<Log>);

#[derive(Default)]
struct Log {
    headers: HashMap<BlockRef, TrustedHeader>,
    /// The keys of `headers`, in the order in which they came.
    order: VecDeque<BlockRef>,
    /// The blocks whose headers there was no more room for, each with its parent's hash, from number `oldest_filter` on. They ascend.
    older: VecDeque<(BlockRef, B256)>,
    oldest_filter: Option<u64>,
    /// The last head that could be read, or else the newest root that was held at the start.
    latest: Option<TrustedHeader>,
    /// The block after which all is news: the newest root at the start, or else the parent of the first head.
    origin: Option<BlockRef>,
    has_started: bool,
    first_known: Option<TrustedHeader>,
}

/// How far a client has come.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Cursor {
    /// There is none for a client that came before the node had any head.
    last: Option<BlockRef>,
    /// Whether the client could read that block. If not, its stream may as well begin at a later one.
    has_begun: bool,
}

impl Cursor {
    pub(crate) fn at(head: &TrustedHeader) -> Self {
        Self { last: Some(head.block_ref()), has_begun: true }
    }

    pub(crate) fn number(self) -> u64 {
        self.last.map_or(0, |last| last.number)
    }

    pub(crate) fn has_begun(self) -> bool {
        self.has_begun
    }
}

impl HeadLog {
    /// Starts the log after the roots that the store `held` when it was first opened, oldest first. Call
    /// it before anything is written to that. A later call does nothing.
    pub(crate) fn start(&self, held: impl FnOnce() -> Vec<TrustedHeader>) {
        let mut log = self.0.lock();
        if !std::mem::replace(&mut log.has_started, true) {
            let held = held();
            log.first_known = held.last().cloned();
            log.latest = held.last().map(without_body);
            log.origin = held.last().map(TrustedHeader::block_ref);
            held.iter().for_each(|header| log.add(header));
        }
    }

    /// Keeps the `newest` header that the node has heard of, and those of its `ancestors` that are new. They come newest first.
    pub(crate) fn hear(
        &self,
        newest: &TrustedHeader,
        ancestors: impl FnOnce() -> Vec<TrustedHeader>,
    ) {
        let mut log = self.0.lock();
        if log.has(newest.block_ref()) {
            return;
        }
        log.first_known.get_or_insert_with(|| newest.clone());
        if newest.parent_ref().is_some_and(|parent| !log.has(parent)) {
            let mut new = ancestors();
            new.truncate(new.iter().take_while(|it| !log.has(it.block_ref())).count());
            new.iter().rev().for_each(|header| log.add(header));
        }
        log.add(newest);
    }

    /// Notes a `head` that can be read.
    pub(crate) fn reach(&self, head: &TrustedHeader) {
        let mut log = self.0.lock();
        if log.latest.is_none() {
            log.origin = head.parent_ref();
        }
        log.has_started = true;
        log.add(head);
        log.latest = log.headers.get(&head.block_ref()).cloned();
    }

    /// The cursor of a client that comes while no head can be read, and the head that it is at.
    pub(crate) fn end(&self) -> (Cursor, Option<TrustedHeader>) {
        let latest = self.0.lock().latest.clone();
        (Cursor { last: latest.as_ref().map(TrustedHeader::block_ref), has_begun: false }, latest)
    }

    /// The newest root that was held at the start, or else the first header that was heard of.
    pub(crate) fn first_known(&self) -> Option<TrustedHeader> {
        self.0.lock().first_known.clone()
    }

    /// The headers after `cursor` up to `head`, oldest first, and the cursor moves past them. What the log lacks is `read`.
    /// There is no answer if a header is missing, or if there are too many.
    pub(crate) fn heads_after(
        &self,
        cursor: &mut Cursor,
        head: &TrustedHeader,
        read: ReadHeaders,
    ) -> Option<Vec<TrustedHeader>> {
        let mut headers = Headers { log: self, read, at_hand: Vec::new() };
        let blocks = self.route(*cursor, head, MAX_HEADS, &mut headers)?;
        let mut heads: Vec<_> = blocks.iter().map(|it| headers.get(*it)).collect::<Option<_>>()?;
        heads.reverse();
        if !heads.is_empty() {
            *cursor = Cursor::at(head);
        }
        Some(heads)
    }

    /// The same for a filter, which needs no headers.
    pub(crate) fn blocks_after(
        &self,
        cursor: &mut Cursor,
        head: &TrustedHeader,
        read: ReadHeaders,
    ) -> Option<Vec<BlockRef>> {
        let mut headers = Headers { log: self, read, at_hand: Vec::new() };
        let mut blocks = self.route(*cursor, head, MAX_HEADS + MAX_HASHES, &mut headers)?;
        blocks.reverse();
        if !blocks.is_empty() {
            *cursor = Cursor::at(head);
        }
        Some(blocks)
    }

    /// Has the hashes kept from the `oldest` number on that any filter is at.
    pub(crate) fn keep_for_filters(&self, oldest: Option<u64>) {
        self.0.lock().oldest_filter = oldest;
    }

    /// The blocks of the chain of `head` that are not of the chain of `cursor`, newest first, unless they are over `most`.
    fn route(
        &self,
        cursor: Cursor,
        head: &TrustedHeader,
        most: usize,
        headers: &mut Headers,
    ) -> Option<Vec<BlockRef>> {
        let mut new = head.block_ref();
        let Some(mut old) = cursor.last.or_else(|| self.0.lock().origin) else {
            return Some(vec![new]);
        };
        if new.number.abs_diff(old.number) > most as u64 {
            return None;
        }
        let mut gained = Vec::new();
        while new != old {
            if old.number > new.number {
                old = headers.parent_of(old)?;
            } else if gained.len() < most {
                gained.push(new);
                new = headers.parent_of(new)?;
            } else {
                return None;
            }
        }
        Some(gained)
    }
}

/// The log, and behind it the node's other headers. No lock is held while those are read.
struct Headers<'a> {
    log: &'a HeadLog,
    read: ReadHeaders<'a>,
    at_hand: Vec<TrustedHeader>,
}

impl Headers<'_> {
    fn get(&mut self, block: BlockRef) -> Option<TrustedHeader> {
        let logged = self.log.0.lock().headers.get(&block).cloned();
        logged.or_else(|| self.read_before(block)).or_else(|| {
            self.at_hand = (self.read)(block);
            self.read_before(block)
        })
    }

    fn read_before(&self, block: BlockRef) -> Option<TrustedHeader> {
        let depth = self.at_hand.first()?.number.checked_sub(block.number)?;
        self.at_hand.get(depth as usize).filter(|it| it.hash() == block.hash).cloned()
    }

    fn parent_of(&mut self, block: BlockRef) -> Option<BlockRef> {
        let older = self.log.0.lock().older_parent_of(block);
        older.or_else(|| self.get(block)?.parent_ref())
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
    fn has(&self, block: BlockRef) -> bool {
        self.headers.contains_key(&block)
    }

    fn older_parent_of(&self, block: BlockRef) -> Option<BlockRef> {
        let index = self.older.binary_search_by_key(&block, |(it, _)| *it).ok()?;
        Some(BlockRef { number: block.number.checked_sub(1)?, hash: self.older[index].1 })
    }

    fn add(&mut self, header: &TrustedHeader) {
        let block = header.block_ref();
        if self.has(block) {
            return;
        }
        self.headers.insert(block, without_body(header));
        self.order.push_back(block);
        if self.order.len() > MAX_HEADS
            && let Some(oldest) = self.order.pop_front().and_then(|it| self.headers.remove(&it))
        {
            self.keep_hash_of(&oldest);
        }
    }

    fn keep_hash_of(&mut self, header: &TrustedHeader) {
        let block = header.block_ref();
        if let Err(index) = self.older.binary_search_by_key(&block, |(it, _)| *it) {
            self.older.insert(index, (block, header.parent));
        }
        while let Some((first, _)) = self.older.front()
            && (self.older.len() > MAX_HASHES
                || self.oldest_filter.is_none_or(|oldest| first.number < oldest))
        {
            self.older.pop_front();
        }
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

    fn reach(log: &HeadLog, heads: &[TrustedHeader]) {
        heads.iter().for_each(|head| log.reach(head));
    }

    fn news(log: &HeadLog, cursor: &mut Cursor, head: &TrustedHeader) -> Vec<TrustedHeader> {
        log.heads_after(cursor, head, &|_| Vec::new()).unwrap()
    }

    #[test]
    fn a_client_that_came_before_the_store_was_open_gets_none_of_the_roots_that_it_held() {
        let (log, chain) = (HeadLog::default(), after(Header::default(), 0, 5));
        let (mut cursor, _) = log.end();
        log.start(|| chain[..3].to_vec());
        assert_eq!(news(&log, &mut cursor, &chain[2]), []);
        reach(&log, &chain);
        assert_eq!(news(&log, &mut cursor, &chain[4]), chain[3..]);
    }

    #[test]
    fn a_client_is_told_as_soon_as_one_head_has_left_the_log() {
        let (log, chain) = (HeadLog::default(), after(Header::default(), 0, MAX_HEADS + 1));
        let (cursor, _) = log.end();
        reach(&log, &chain[..MAX_HEADS]);
        assert_eq!(news(&log, &mut { cursor }, &chain[MAX_HEADS - 1]), chain[..MAX_HEADS]);
        reach(&log, &chain[MAX_HEADS..]);
        assert_eq!(log.heads_after(&mut { cursor }, &chain[MAX_HEADS], &|_| Vec::new()), None);
    }

    #[test]
    fn hashes_are_kept_for_a_filter_until_one_answer_has_no_room_for_them() {
        let (log, chain) =
            (HeadLog::default(), after(Header::default(), 0, MAX_HEADS + MAX_HASHES + 1));
        let (cursor, _) = log.end();
        log.keep_for_filters(Some(cursor.number()));
        let poll = |head| log.blocks_after(&mut { cursor }, head, &|_| Vec::new());
        let (fitting, last) = chain.split_at(chain.len() - 1);
        reach(&log, fitting);
        let all = Vec::from_iter(fitting.iter().map(TrustedHeader::block_ref));
        assert!(poll(&fitting[fitting.len() - 1]) == Some(all));
        reach(&log, last);
        assert_eq!(poll(&last[0]), None);
    }

    #[test]
    fn a_branch_that_the_chain_returns_to_is_news_only_to_those_who_do_not_have_it() {
        let (log, a) = (HeadLog::default(), after(Header::default(), 0xa, 4));
        let b = after(*a[0], 0xb, 1);
        reach(&log, &[&a[..3], &b, &a[3..]].concat());
        let [mut prompt, mut slow] = [Cursor::at(&a[2]); 2];
        let mut late = Cursor::at(&a[1]);
        assert_eq!(news(&log, &mut prompt, &a[1]), []);
        assert_eq!(news(&log, &mut prompt, &a[2]), []);
        assert_eq!(news(&log, &mut late, &a[2]), a[2..3]);

        assert_eq!(news(&log, &mut prompt, &b[0]), b);
        assert_eq!(news(&log, &mut prompt, &a[3]), a[1..]);
        assert_eq!(news(&log, &mut slow, &a[3]), a[3..]);
    }

    #[test]
    fn blocks_that_the_node_never_stood_at_are_read_and_a_missing_one_is_not_passed_over() {
        let (log, chain) = (HeadLog::default(), after(Header::default(), 0, 9));
        reach(&log, &[chain[0].clone(), chain[8].clone()]);
        let cursor = Cursor::at(&chain[0]);
        let without = |lacked: u64| {
            let chain = &chain;
            move |block: BlockRef| {
                let before = chain[..block.number as usize].iter().rev().take(3);
                Vec::from_iter(before.take_while(|it| it.number != lacked).cloned())
            }
        };
        assert_eq!(log.heads_after(&mut { cursor }, &chain[8], &without(0)).unwrap(), chain[1..]);
        assert_eq!(log.heads_after(&mut { cursor }, &chain[8], &without(4)), None);
    }

    #[test]
    fn a_filter_that_is_far_behind_outlasts_a_branch_that_the_chain_has_taken_and_left() {
        let (log, a) = (HeadLog::default(), after(Header::default(), 0xa, MAX_HEADS + 20));
        let mut cursor = Cursor::at(&a[0]);
        log.keep_for_filters(Some(cursor.number()));
        reach(&log, &[&a[..5], &after(*a[1], 0xb, 2), &a[5..]].concat());
        let blocks = log.blocks_after(&mut cursor, &a[a.len() - 1], &|_| Vec::new());
        assert_eq!(blocks, Some(a[1..].iter().map(TrustedHeader::block_ref).collect()));
    }

    #[test]
    fn the_log_keeps_none_of_a_blocks_transactions() {
        let json = r#"{"gasUsed":"0x1","transactions":["0x77"]}"#;
        let head = TrustedHeader::vouched_with(Default::default(), B256::ZERO, Some(json.into()));
        let log = HeadLog::default();
        let (mut cursor, _) = log.end();
        log.reach(&head);
        let heads = news(&log, &mut cursor, &head);
        assert_eq!(heads[0].source_json().as_deref(), Some(&br#"{"gasUsed":"0x1"}"#[..]));
    }
}
