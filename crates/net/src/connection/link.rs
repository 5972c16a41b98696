//! The side of a connection that other threads see.

use std::sync::Arc;

use larkspur_wire::{Class, Raw};
use tokio::sync::Semaphore;

use super::keepalive::Traffic;
use super::outbox::{Lane, Outbox, footprint};
use crate::rlpx::{Frame, Layout};
use crate::{PeerInfo, Permit};

/// How much of one peer's messages may wait for the network's owner: two of the largest replies
/// that snap/1 servers send. A larger message takes the whole budget.
const BUDGET_BYTES: usize = 4 << 20;

pub(crate) struct Link {
    pub(crate) info: PeerInfo,
    pub(crate) layout: Layout,
    pub(crate) outbox: Outbox,
    pub(crate) traffic: Arc<Traffic>,
    budget: Arc<Semaphore>,
}

impl Link {
    pub(super) fn new(info: PeerInfo, layout: Layout, traffic: Arc<Traffic>) -> Self {
        let budget = Arc::new(Semaphore::new(BUDGET_BYTES));
        Self { info, layout, outbox: Outbox::default(), traffic, budget }
    }

    /// Queues `raw`, unless the peer does not speak its protocol.
    pub(crate) fn send(&self, raw: Raw) {
        let is_response = matches!(raw.class(), Ok(Class::Response { .. }));
        if let Some(frame) = self.frame(raw) {
            self.outbox.push(if is_response { Lane::Bulk } else { Lane::Urgent }, frame);
        }
    }

    pub(super) fn frame(&self, raw: Raw) -> Option<Frame> {
        Some(Frame { id: self.layout.id(&raw)?, payload: raw.payload.0 })
    }

    /// Waits until the budget has room for a message of `bytes`.
    pub(super) async fn permit(&self, bytes: usize) -> Permit {
        let bytes = footprint(bytes).min(BUDGET_BYTES) as u32;
        self.traffic.set_held(true);
        let permit = self.budget.clone().acquire_many_owned(bytes).await;
        self.traffic.set_held(false);
        Permit { _bytes: permit.expect("the budget is never closed") }
    }
}
