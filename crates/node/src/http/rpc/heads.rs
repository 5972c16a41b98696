//! Looking for new heads, for subscriptions, filters and reads that wait for a block.
//!
//! One task looks, however many wait for it, and none does while nobody waits.

use std::sync::{Arc, Once};
use std::time::Duration;

use alloy_primitives::B256;
use larkspur_chain::TrustedHeader;
use larkspur_wire::Host;
use tokio::sync::{Notify, watch};

use super::error::Error;
use super::filters::Installed;
use super::params::BlockId;
use super::source::StateSource;
use super::workers::Workers;
use crate::head_log::{Cursor, HeadLog};

/// How often that task looks while nothing can be read, or if its source does not tell of new heads.
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Otherwise it looks this often, since a head also grows stale by the clock alone.
const STALE_POLL_INTERVAL: Duration = Duration::from_secs(2);

/// The headers that a heal has passed get to the header log a moment after its head can be read. So a missing one is looked
/// for so many times, a poll interval apart, before the client is told.
const LOOKS_FOR_A_HEADER: usize = 40;

fn looks_at(head: &TrustedHeader) -> usize {
    if head.is_from_root_source() { 1 } else { LOOKS_FOR_A_HEADER }
}

/// What a server keeps for its clients when another node takes the place of its own.
#[derive(Default)]
pub(in crate::http) struct Streams {
    pub(super) log: Arc<HeadLog>,
    pub(super) filters: Installed,
    /// Told each time that this happens.
    replaced: watch::Sender<()>,
}

/// What a subscriber has not had yet.
#[derive(Default)]
pub(super) struct NewHeads {
    /// Whether blocks before these are left out, because they are too many or the node lacks their headers.
    pub has_gap: bool,
    pub heads: Vec<TrustedHeader>,
}

/// The heads of one node.
pub(super) struct Heads {
    source: Arc<dyn StateSource>,
    pub streams: Arc<Streams>,
    replaced: watch::Receiver<()>,
    /// The newest block, unless the node is syncing.
    latest: watch::Sender<Option<B256>>,
    must_look: Notify,
    polling: Once,
}

impl Heads {
    /// These replace any that had the same `streams`.
    pub(super) fn new(source: Arc<dyn StateSource>, streams: &Arc<Streams>) -> Self {
        if let Ok(reader) = source.reader() {
            streams.log.start(|| reader.held());
        }
        streams.replaced.send_replace(());
        Self {
            source,
            streams: streams.clone(),
            replaced: streams.replaced.subscribe(),
            latest: watch::Sender::new(None),
            must_look: Notify::new(),
            polling: Once::new(),
        }
    }

    /// Returns once the server answers for another node.
    pub(super) async fn replaced(&self) {
        self.replaced.clone().changed().await.ok();
    }

    /// The cursor of a client that comes now, and the head that it is at.
    pub(super) fn cursor(&self) -> (Cursor, Option<TrustedHeader>) {
        match self.readable() {
            Ok(head) => (Cursor::at(&head), Some(head)),
            Err(_) => self.streams.log.end(),
        }
    }

    /// The heads after `cursor`, which moves past them. There are none while the node is syncing. Headers that are
    /// not in memory are read on one of these `threads`.
    pub(super) async fn advance(
        &self,
        cursor: &mut Cursor,
        threads: &Arc<Workers>,
        client: Host,
    ) -> NewHeads {
        let Ok(head) = self.readable() else { return NewHeads::default() };
        if let Some(heads) = self.streams.log.heads_after(cursor, &head, &|_| Vec::new()) {
            return NewHeads { has_gap: false, heads };
        }
        for look in 0..looks_at(&head) {
            if look > 0 {
                tokio::time::sleep(POLL_INTERVAL).await;
            }
            let (log, source, mut moved, newest) =
                (self.streams.log.clone(), self.source.clone(), *cursor, head.clone());
            let read = move || {
                let heads =
                    log.heads_after(&mut moved, &newest, &|it| source.headers_down_from(it))?;
                Some((heads, moved))
            };
            if let Ok(Some((heads, moved))) = threads.run(client, read).await {
                *cursor = moved;
                return NewHeads { has_gap: false, heads };
            }
        }
        let has_gap = cursor.has_begun();
        *cursor = Cursor::at(&head);
        NewHeads { has_gap, heads: vec![head] }
    }

    /// The hashes after `cursor`, which moves past them. This may wait for the disk. It fails while the node is
    /// syncing, and gives nothing if a block would be left out.
    pub(super) fn advance_filter(&self, cursor: &mut Cursor) -> Result<Option<Vec<B256>>, Error> {
        let head = self.readable()?;
        let read = |block| self.source.headers_down_from(block);
        let since = std::time::Instant::now();
        loop {
            if let Some(blocks) = self.streams.log.blocks_after(cursor, &head, &read) {
                return Ok(Some(blocks.iter().map(|block| block.hash).collect()));
            }
            // One look may read very many headers.
            if since.elapsed() >= POLL_INTERVAL * (looks_at(&head) as u32 - 1) {
                break;
            }
            std::thread::sleep(POLL_INTERVAL);
        }
        if cursor.has_begun() {
            return Ok(None);
        }
        *cursor = Cursor::at(&head);
        Ok(Some(vec![head.hash()]))
    }

    /// The newest head. It is then in the log, though a read can see it a moment before the node notes it.
    pub(super) fn readable(&self) -> Result<TrustedHeader, Error> {
        // Whoever fails here must be woken again, even if no poll falls in so short a pause.
        let (head, _) = self.source.open(BlockId::Latest).inspect_err(|_| {
            self.publish(None);
            self.must_look.notify_one();
        })?;
        self.streams.log.reach(&head);
        Ok(head)
    }

    /// Wakes its holder when the head has moved, and when the node starts or stops being synced.
    pub(super) fn watch(self: &Arc<Self>) -> watch::Receiver<Option<B256>> {
        let receiver = self.latest.subscribe();
        self.polling.call_once(|| drop(tokio::spawn(self.clone().poll())));
        self.must_look.notify_one();
        receiver
    }

    async fn poll(self: Arc<Self>) {
        tokio::select! {
            () = self.replaced() => {}
            () = self.keep_looking() => {}
        }
    }

    async fn keep_looking(&self) {
        let mut moves = self.source.head_moves();
        loop {
            if self.latest.is_closed() {
                self.must_look.notified().await;
            }
            let head = self.source.open(BlockId::Latest).ok().map(|(head, _)| head.hash());
            self.publish(head);
            match moves.as_mut().filter(|_| head.is_some()) {
                Some(moves) => tokio::select! {
                    Ok(()) = moves.changed() => {}
                    () = self.must_look.notified() => {}
                    () = tokio::time::sleep(STALE_POLL_INTERVAL) => {}
                },
                None => tokio::time::sleep(POLL_INTERVAL).await,
            }
        }
    }

    fn publish(&self, head: Option<B256>) {
        self.latest.send_if_modified(|latest| std::mem::replace(latest, head) != head);
    }

    /// Returns when `block` can be read.
    pub(super) async fn wait_for(self: &Arc<Self>, block: BlockId) {
        let mut moves = self.watch();
        while self.source.open(block).is_err() && moves.changed().await.is_ok() {}
    }
}
