//! Looking for new heads, for subscriptions, filters and reads that wait for a block.
//!
//! One task looks, however many wait for it, and none does while nobody waits.

use std::sync::{Arc, Once};
use std::time::Duration;

use alloy_primitives::B256;
use larkspur_chain::TrustedHeader;
use tokio::sync::{Notify, watch};

use super::error::Error;
use super::filters::Installed;
use super::params::BlockId;
use super::source::StateSource;
use crate::head_log::{HeadLog, NewHeads, Place};

/// How often that task looks while nothing can be read, or if its source does not tell of new heads.
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Otherwise it looks this often, since a head also grows stale by the clock alone.
const STALE_POLL_INTERVAL: Duration = Duration::from_secs(2);

/// What a server keeps for its clients when another node takes the place of its own.
#[derive(Default)]
pub(in crate::http) struct Streams {
    pub(super) log: Arc<HeadLog>,
    pub(super) filters: Installed,
    /// Told each time that this happens.
    replaced: watch::Sender<()>,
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

    /// The heads after `place`, which moves past them. It fails while the node is syncing.
    pub(super) fn advance(&self, place: &mut Place) -> Result<NewHeads, Error> {
        self.readable()?;
        Ok(self.streams.log.advance(place))
    }

    /// The newest head. It is then in the log, though a read can see it a moment before the node notes it.
    pub(super) fn readable(&self) -> Result<TrustedHeader, Error> {
        let open = || self.source.open(BlockId::Latest).map(|(head, _)| head);
        // Whoever fails here must be woken again, even if no poll falls in so short a pause.
        let head = open().inspect_err(|_| {
            self.publish(None);
            self.must_look.notify_one();
        })?;
        if !self.streams.log.is_latest(head.hash()) {
            self.streams.log.note(|| open().ok(), |head| self.source.passed(head));
        }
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
