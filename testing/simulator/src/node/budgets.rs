//! A node's real budgets of memory and processor time, on a tokio clock that follows virtual time.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::LocalBoxFuture;
use larkspur_adversary::lies::Asked;
use larkspur_net::limits::{Budgets, Charge, MessageKind, PeerBudget};
use larkspur_sync::PeerId;
use larkspur_wire::{Host, Raw};
use tokio::runtime::{Builder, Runtime};

pub(crate) struct SimBudgets {
    shared: Arc<Budgets>,
    /// For each link that has a place.
    readers: BTreeMap<PeerId, Reader>,
    clock: Clock,
}

/// What the task that reads a connection holds.
struct Reader {
    budget: Arc<PeerBudget>,
    arriving: Option<(Charge, Arriving)>,
    pause: Option<LocalBoxFuture<'static, ()>>,
    unread: VecDeque<(Raw, Option<Asked>)>,
}

/// A message of which only the start has come.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Arriving {
    pub(crate) link: PeerId,
    pub(crate) bytes: usize,
    pub(crate) since: Duration,
}

/// A runtime whose time stands still until it is set.
struct Clock {
    runtime: Runtime,
    now: Duration,
}

impl Clock {
    fn at<T>(&mut self, now: Duration, work: impl FnOnce() -> T) -> T {
        let passed = now - std::mem::replace(&mut self.now, now);
        self.runtime.block_on(async {
            tokio::time::advance(passed).await;
            work()
        })
    }
}

impl SimBudgets {
    pub(crate) fn new(memory_bytes: usize, now: Duration) -> Self {
        let runtime = Builder::new_current_thread().enable_time().start_paused(true).build();
        let mut clock = Clock { runtime: runtime.expect("it needs no files or threads"), now };
        let shared = clock.at(now, || Budgets::new(memory_bytes));
        Self { shared, readers: BTreeMap::new(), clock }
    }

    pub(crate) fn links(&self) -> impl Iterator<Item = PeerId> {
        self.readers.keys().copied()
    }

    pub(crate) fn of(&self, link: PeerId) -> Option<&PeerBudget> {
        self.readers.get(&link).map(|reader| &*reader.budget)
    }

    /// Charges `host` for an inbound handshake. Returns false if it has to wait.
    pub(crate) fn pay_for_handshake(&mut self, host: Host, now: Duration) -> bool {
        let budget = self.shared.open(host);
        self.clock.at(now, || budget.pay_for_handshake().now_or_never().is_some())
    }

    pub(crate) fn on_admitted(&mut self, link: PeerId, host: Host, inbound: bool) {
        let budget = self.shared.open(host);
        if inbound {
            budget.refund_handshake();
        }
        self.readers
            .insert(link, Reader { budget, arriving: None, pause: None, unread: VecDeque::new() });
    }

    pub(crate) fn on_closed(&mut self, link: PeerId) {
        self.readers.remove(&link);
    }

    pub(crate) fn charge_offence(&mut self, link: PeerId, now: Duration) {
        if let Some(reader) = self.readers.get(&link) {
            self.clock.at(now, || reader.budget.charge_offence());
        }
    }

    /// Charges the memory of a message at its first byte, unless an earlier one is still arriving.
    pub(crate) fn on_first_byte(&mut self, link: PeerId, bytes: usize, now: Duration) {
        if let Some(reader) = self.readers.get_mut(&link).filter(|it| it.arriving.is_none()) {
            let charge = self.clock.at(now, || reader.budget.charge_memory(bytes));
            reader.arriving = Some((charge, Arriving { link, bytes, since: now }));
        }
    }

    /// The messages that are arriving, each with whether its connection has been evicted.
    pub(crate) fn arriving(&self) -> impl Iterator<Item = (Arriving, bool)> {
        self.readers.values().filter_map(|reader| {
            Some((reader.arriving.as_ref()?.1, reader.budget.evicted().now_or_never().is_some()))
        })
    }

    /// Charges a message that has been read, and that `took` so long to handle.
    pub(crate) fn on_message(
        &mut self,
        link: PeerId,
        (kind, bytes): (MessageKind, usize),
        took: Duration,
        now: Duration,
    ) {
        let Some(Reader { budget, arriving, pause, .. }) = self.readers.get_mut(&link) else {
            return;
        };
        let (budget, arriving) = (budget.clone(), arriving.take());
        let mut reading = async move {
            budget.charge_message(kind, bytes);
            let memory = arriving.map_or_else(|| budget.charge_memory(0), |(charge, _)| charge);
            budget.permit(kind, memory).await.handled(took);
            budget.pace().await;
        }
        .boxed_local();
        if self.clock.at(now, || reading.as_mut().now_or_never()).is_none() {
            *pause = Some(reading);
        }
    }

    /// Whether reading `link` is paused, because its address is overdrawn.
    pub(crate) fn is_paused(&mut self, link: PeerId, now: Duration) -> bool {
        let Some(Reader { pause, .. }) = self.readers.get_mut(&link) else { return false };
        pause.take_if(|pause| self.clock.at(now, || pause.as_mut().now_or_never()).is_some());
        pause.is_some()
    }

    /// The messages that have come during a pause.
    pub(crate) fn unread(&mut self, link: PeerId) -> Option<&mut VecDeque<(Raw, Option<Asked>)>> {
        self.readers.get_mut(&link).map(|reader| &mut reader.unread)
    }
}
