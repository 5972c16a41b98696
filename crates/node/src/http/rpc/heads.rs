//! The heads that have become readable, for subscriptions, filters and reads that wait for a block.
//!
//! One task looks for a new head, however many wait for it, and none does while nobody waits.

use std::sync::{Arc, Once};
use std::time::Duration;

use alloy_primitives::B256;
use larkspur_chain::TrustedHeader;
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};

use super::error::Error;
use super::params::BlockId;
use super::source::StateSource;

/// How many blocks a cursor remembers: a default window. It bounds the memory of all filters.
const REMEMBERED_BLOCKS: usize = 128;

/// How often that task looks while nothing can be read, or if its source does not tell of new heads.
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Otherwise it looks this often, since a head also grows stale by the clock alone.
const STALE_POLL_INTERVAL: Duration = Duration::from_secs(2);

pub(super) struct Heads {
    source: Arc<dyn StateSource>,
    /// The last that was made, which all who ask at the same head share.
    readable: Mutex<Option<Arc<Readable>>>,
    /// The newest block, unless the node is syncing.
    latest: watch::Sender<Option<B256>>,
    must_look: Notify,
    polling: Once,
}

/// The blocks that can be read at one head, oldest first, and the cursor of a client that knows them all.
struct Readable {
    blocks: Vec<TrustedHeader>,
    cursor: HeadCursor,
}

/// What a client knows of the chain.
#[derive(Clone)]
pub(super) struct HeadCursor {
    /// The head when it last asked. There is none if the node has been syncing ever since.
    pub head: Option<TrustedHeader>,
    /// The newest of the blocks that were held then.
    known: Arc<[B256]>,
    /// The number below which held blocks were left out of those.
    known_from: u64,
}

impl HeadCursor {
    fn after(head: Option<TrustedHeader>, blocks: &[TrustedHeader]) -> Self {
        let (forgotten, known) = blocks.split_at(blocks.len().saturating_sub(REMEMBERED_BLOCKS));
        Self {
            head,
            known: known.iter().map(TrustedHeader::hash).collect(),
            known_from: forgotten.last().map_or(0, |last| last.number + 1),
        }
    }

    fn head_hash(&self) -> Option<B256> {
        self.head.as_ref().map(TrustedHeader::hash)
    }
}

impl Heads {
    pub(super) fn new(source: Arc<dyn StateSource>) -> Self {
        Self {
            source,
            readable: Mutex::default(),
            latest: watch::Sender::new(None),
            must_look: Notify::new(),
            polling: Once::new(),
        }
    }

    /// A cursor that starts after the blocks that are held now.
    pub(super) fn cursor(&self) -> HeadCursor {
        match self.readable() {
            Ok(readable) => readable.cursor.clone(),
            Err(_) => HeadCursor::after(
                None,
                &self.source.reader().map(|it| it.held()).unwrap_or_default(),
            ),
        }
    }

    /// Moves `cursor` to the newest head, and returns the readable blocks after the last one that the client
    /// knows, oldest first. A head that has gone back to one of those is no news, and the cursor stays: the next
    /// block then shows the client that its branch was left.
    pub(super) fn advance(&self, cursor: &mut HeadCursor) -> Result<Vec<TrustedHeader>, Error> {
        let Readable { blocks, cursor: latest } = &*self.readable()?;
        let is_known =
            |it: &TrustedHeader| it.number < cursor.known_from || cursor.known.contains(&it.hash());
        if cursor.head.is_some() && latest.head_hash().is_some_and(|it| cursor.known.contains(&it))
        {
            return Ok(Vec::new());
        }
        let ancestors = &blocks[..blocks.len() - 1];
        let first_new = ancestors.iter().rposition(is_known).map_or(0, |at| at + 1);
        *cursor = latest.clone();
        Ok(blocks[first_new..].to_vec())
    }

    fn readable(&self) -> Result<Arc<Readable>, Error> {
        // Whoever fails here must be woken again, even if no poll falls in so short a pause.
        let (head, _) = self.source.open(BlockId::Latest).inspect_err(|_| {
            self.publish(None);
            self.must_look.notify_one();
        })?;
        let mut last = self.readable.lock();
        last.take_if(|last| last.cursor.head_hash() != Some(head.hash()));
        let make = || {
            let mut blocks = self.source.ancestors(&head);
            blocks.push(head.clone());
            // Older roots may be linked to a later head, and must not then pass for new.
            let mut known = self.source.reader().map(|it| it.held()).unwrap_or_default();
            known.retain(|held| held.number < blocks[0].number);
            known.extend_from_slice(&blocks);
            Arc::new(Readable { cursor: HeadCursor::after(Some(head), &known), blocks })
        };
        Ok(last.get_or_insert_with(make).clone())
    }

    /// Wakes its holder when the head has moved, and when the node starts or stops being synced.
    pub(super) fn watch(self: &Arc<Self>) -> watch::Receiver<Option<B256>> {
        let receiver = self.latest.subscribe();
        self.polling.call_once(|| drop(tokio::spawn(self.clone().poll())));
        self.must_look.notify_one();
        receiver
    }

    async fn poll(self: Arc<Self>) {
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
