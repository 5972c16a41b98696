//! The part of a connection that other threads see: who the peer is, and a way to send to it.

mod compression;
mod large_answer;
mod open_requests;
mod outbox;
mod traffic;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64};

use larkspur_queue::{Class, Service};
use larkspur_wire::{Encoding, Outgoing, Raw, Request};
use parking_lot::Mutex;

use self::compression::Compression;
pub(crate) use self::large_answer::LargeAnswer;
pub use self::large_answer::Refill;
use self::large_answer::{AskAgain, Envelope};
use self::open_requests::OpenRequests;
pub(crate) use self::outbox::{FinalBytes, Next, Outbox};
pub(crate) use self::traffic::Traffic;
use crate::event::PeerInfo;
use crate::limits::PeerBudget;
use crate::rlpx::{Frame, Layout, Unsealed};

pub(crate) struct ConnectionHandle {
    pub(crate) info: PeerInfo,
    pub(crate) layout: Layout,
    pub(crate) outbox: Outbox,
    pub(crate) traffic: Arc<Traffic>,
    pub(crate) budget: Arc<PeerBudget>,
    /// Whether the network's owner has reported it as a liar.
    pub(crate) has_lied: AtomicBool,
    /// What its answers so far [count for](crate::limits::CodeBonus) beyond their bytes.
    pub(crate) bonus_bytes: AtomicU64,
    pub(crate) compression: Compression,
    open_requests: Mutex<OpenRequests>,
}

impl ConnectionHandle {
    pub(crate) fn new(
        info: PeerInfo,
        layout: Layout,
        traffic: Arc<Traffic>,
        budget: Arc<PeerBudget>,
    ) -> Self {
        let outbox = Outbox::new(budget.clone());
        let has_lied = AtomicBool::new(false);
        let bonus_bytes = AtomicU64::new(0);
        Self {
            info,
            layout,
            outbox,
            traffic,
            budget,
            has_lied,
            bonus_bytes,
            compression: Compression::default(),
            open_requests: Mutex::default(),
        }
    }

    /// Queues `raw`, unless the peer does not speak its protocol.
    pub(crate) fn send(&self, raw: Raw) {
        let class = Class::of(&raw);
        if raw.class() == Ok(larkspur_wire::Class::Request) && self.layout.id(&raw).is_some() {
            self.expect_reply(&raw);
        }
        let Some(frame) = self.frame(raw) else { return };
        self.outbox.push(class, frame);
    }

    fn expect_reply(&self, raw: &Raw) {
        let Ok((id, encoding, request)) = Request::decode(raw) else {
            return self.budget.expect_reply(0);
        };
        self.open_requests.lock().on_sent(id);
        self.budget.expect_reply(request.max_accepted_bytes(encoding));
        if request.may_have_large_answer(encoding) {
            self.budget.expect_large_reply(Service::of(raw));
        }
    }

    /// Counts a reply that has come under `id`, and says whether one was awaited.
    pub(crate) fn take_reply(&self, id: u64) -> bool {
        self.open_requests.lock().on_reply(id);
        self.budget.take_reply()
    }

    /// Whether a reply is arriving, or should soon.
    pub(crate) fn is_reply_due(&self) -> bool {
        let is_arriving = self.budget.max_reply_bytes() > 0 && self.traffic.unfinished_bytes() > 0;
        is_arriving || self.open_requests.lock().has_any()
    }

    /// Queues an answer, unless the peer does not speak its protocol.
    pub(crate) fn send_answer(&self, class: Class, answer: Outgoing) {
        if let Some(message) = self.unsealed(answer) {
            self.outbox.push(class, message);
        }
    }

    /// The same for a [`LargeAnswer`], to the request that came under `request_id` and in `encoding`.
    pub(crate) fn send_large_answer(
        &self,
        class: Class,
        answer: Outgoing,
        request_id: u64,
        encoding: Encoding,
        ask_again: AskAgain,
    ) {
        let Some(message) = self.unsealed(answer) else { return };
        let envelope = Envelope { message_id: message.id, request_id, encoding };
        let buffer = self.budget.send_buffer();
        self.outbox.push_large(class, LargeAnswer::new(envelope, message, buffer, ask_again));
    }

    fn unsealed(&self, Outgoing { protocol, code, buffer, start }: Outgoing) -> Option<Unsealed> {
        let id = self.layout.id(&Raw { protocol, code, payload: Default::default() })?;
        Some(Unsealed::new(id, buffer, start))
    }

    /// Queues a message of the base protocol.
    pub(crate) fn send_frame(&self, frame: Frame) {
        self.outbox.push(Class::Control, frame);
    }

    /// The frame that carries `raw` on this connection, if the peer speaks its protocol.
    pub(crate) fn frame(&self, raw: Raw) -> Option<Frame> {
        Some(Frame { id: self.layout.id(&raw)?, payload: raw.payload.0 })
    }
}
