//! The threads that answer other nodes, in the fair queue's order.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use larkspur_net::{Network, NodeId, PeerId, Standing};
use larkspur_serve::{Queue, RequestLog, answer_within, cost};
use larkspur_sync::Blocks;
use larkspur_wire::{Encoding, Raw, Request, Response};
use parking_lot::{Condvar, Mutex};

use super::shared::Shared;

/// One thread fills gigabits from memory. The others are for when it waits for the disk.
const MAX_THREADS: usize = 4;

/// An answer stops looking for more after this long.
const ANSWER_TIME: Duration = Duration::from_millis(100);

/// A peer gets its next answer when less than this of its last is unsent: 20 ms at 100 Mbit/s.
const UNSENT_BYTES: u64 = 256 << 10;

/// How often peers that had too much unsent are looked at again.
const RECHECK: Duration = Duration::from_millis(10);

/// Serving yields the processor to following and to reads, so that a flood delays neither.
const NICENESS: i32 = 5;

pub(super) fn threads() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from).min(MAX_THREADS)
}

pub(super) struct Server {
    shared: Arc<Shared>,
    blocks: Blocks,
    log: Option<RequestLog>,
    /// The memory for answers that have not been read. Each peer has an equal share.
    unread_bytes: u64,
    queue: Mutex<Queue<Raw>>,
    wake: Condvar,
    nodes: Mutex<HashMap<PeerId, NodeId>>,
    served_bytes: AtomicU64,
}

impl Server {
    pub(super) fn new(
        shared: Arc<Shared>,
        blocks: Blocks,
        log: Option<RequestLog>,
        unread_bytes: u64,
    ) -> Self {
        Self {
            shared,
            blocks,
            log,
            unread_bytes,
            queue: Mutex::default(),
            wake: Condvar::new(),
            nodes: Mutex::default(),
            served_bytes: AtomicU64::new(0),
        }
    }

    pub(super) fn welcome(&self, peer: PeerId, node: NodeId) {
        self.nodes.lock().insert(peer, node);
    }

    pub(super) fn forget(&self, peer: PeerId) {
        self.nodes.lock().remove(&peer);
        self.queue.lock().remove(peer);
    }

    /// A request beyond the peer's share of the queue is dropped. A refusal would say that we lack
    /// the root.
    pub(super) fn enqueue(&self, peer: PeerId, request: Raw) {
        if self.queue.lock().push(peer, request.payload.len(), request).is_ok() {
            self.wake.notify_one();
        }
    }

    pub(super) fn served_bytes(&self) -> u64 {
        self.served_bytes.load(Relaxed)
    }

    pub(super) fn wake_all(&self) {
        let _nobody_is_about_to_wait = self.queue.lock();
        self.wake.notify_all();
    }

    pub(super) fn run(&self, net: &Network) {
        // On Linux this applies to the calling thread alone.
        #[cfg(target_os = "linux")]
        rustix::process::nice(NICENESS).ok();
        while let Some((peer, raw)) = self.next(net) {
            let mut charge = 0;
            match Request::decode(&raw) {
                Ok((id, encoding, mut request)) => {
                    request.limit(self.unread_bytes / self.nodes.lock().len().max(1) as u64);
                    let response = self.answer(&request, encoding);
                    charge = cost(&request, &response);
                    self.record(peer, &request, &response);
                    net.send(peer, response.encode(id, encoding));
                }
                Err(_) => net.judge(peer, Standing::Liar),
            }
            self.queue.lock().charge(peer, charge);
        }
    }

    fn next(&self, net: &Network) -> Option<(PeerId, Raw)> {
        let mut queue = self.queue.lock();
        while !self.shared.is_stopping() {
            match queue.pop(|peer| net.unsent(peer) < UNSENT_BYTES) {
                Some(next) => return Some(next),
                None if queue.is_empty() => self.wake.wait(&mut queue),
                None => {
                    self.wake.wait_for(&mut queue, RECHECK);
                }
            }
        }
        None
    }

    fn answer(&self, request: &Request, encoding: Encoding) -> Response {
        if let Request::Blocks { first, count, bytes } = *request {
            return self.blocks.answer(first, count, bytes);
        }
        let answer = self.shared.serving().and_then(|reader| {
            let answer = answer_within(&reader, request, encoding, ANSWER_TIME);
            answer.inspect_err(|error| self.shared.read_failed(error)).ok()
        });
        answer.unwrap_or_else(|| Response::refusal(request))
    }

    fn record(&self, peer: PeerId, request: &Request, response: &Response) {
        self.served_bytes.fetch_add(response.bytes() as u64, Relaxed);
        let Some(log) = &self.log else { return };
        let node = self.nodes.lock().get(&peer).copied();
        if let Some(Err(error)) = node.map(|node| log.record(node, request, response)) {
            tracing::warn!("cannot write to the request log: {error}");
        }
    }
}
