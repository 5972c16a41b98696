//! Fetching the logs that a subscription is owed.
//!
//! The root source may take minutes to give them. So this is a task of its own, and the connection answers meanwhile.

use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use alloy_primitives::{B256, U64};
use larkspur_chain::TrustedHeader;
use larkspur_gateway::SourceError;
use larkspur_gateway::answers::{AnswerError, Chain, Log, Step};
use tokio::sync::{mpsc, oneshot};

use super::Rpc;
use super::answer::ask_on_thread;
use super::recent::Recent;
use crate::head_log::Cursor;
use crate::http::listener::{AnswerSize, Caller, Turn};

/// How often the root source is asked for a subscriber, and the pause between. A backend that lags soon catches up.
const ATTEMPTS: usize = 3;
const RETRY_INTERVAL: Duration = Duration::from_millis(500);

/// A pause that the source asks for is no failure, until pauses have taken this long.
const PAUSES_TIME: Duration = Duration::from_secs(120);

/// What has lately been fetched for some subscriber. It keeps failures too, or each subscriber would ask again.
#[derive(Default)]
pub(super) struct Fetched {
    steps: Recent<(B256, B256), Option<Vec<Step>>>,
    logs: Recent<B256, Option<Arc<Vec<Log>>>>,
}

/// All logs of one block. If there are none to be had, the connection must end.
pub(super) struct Delivery {
    pub subscription: U64,
    pub logs: Option<Arc<Vec<Log>>>,
    pub is_removed: bool,
}

pub(super) struct LogFeed {
    pub subscription: U64,
    pub rpc: Arc<Rpc>,
    pub caller: Caller,
    pub deliveries: mpsc::Sender<Delivery>,
    /// Closed when the subscription ends. The task is not aborted, since others may wait for what it is fetching.
    pub subscriber: oneshot::Sender<()>,
}

impl LogFeed {
    /// Delivers the logs of the heads after `cursor`, at which the client has the head `last`.
    pub(super) async fn run(mut self, mut cursor: Cursor, mut last: Option<TrustedHeader>) {
        let mut moves = self.rpc.heads.watch();
        while Box::pin(self.catch_up(&mut cursor, &mut last)).await.is_some() {
            tokio::select! {
                Ok(()) = moves.changed() => {}
                () = self.subscriber.closed() => return,
            }
        }
        let failure = Delivery { subscription: self.subscription, logs: None, is_removed: false };
        self.deliveries.send(failure).await.ok();
    }

    async fn catch_up(&self, cursor: &mut Cursor, last: &mut Option<TrustedHeader>) -> Option<()> {
        // The root source fills a gap between two heads, or the subscription ends.
        for head in self.rpc.new_heads(cursor, &self.caller).await.heads {
            let steps = match last.replace(head.clone()) {
                Some(last) => self.steps(last, head.clone()).await?,
                None => self.first_steps(head.clone()).await?,
            };
            for step in &steps {
                self.deliver(step, &head).await?;
            }
        }
        Some(())
    }

    /// Those to a client's first `head`. A join may end at an ancestor of the first header that it heard of.
    async fn first_steps(&self, head: TrustedHeader) -> Option<Vec<Step>> {
        let alone = vec![Step { hash: head.hash(), is_removed: false }];
        let Some(known) = self.rpc.heads.streams.log.first_known() else { return Some(alone) };
        let steps = self.steps(known, head).await?;
        Some(if steps.iter().all(|step| step.is_removed) { alone } else { steps })
    }

    async fn steps(&self, from: TrustedHeader, to: TrustedHeader) -> Option<Vec<Step>> {
        if from.hash() == to.parent {
            return Some(vec![Step { hash: to.hash(), is_removed: false }]);
        }
        let key = (from.hash(), to.hash());
        let turn = self.caller.take_source_turn(AnswerSize::Small);
        let make = |turn| ask(&self.rpc, turn, to, move |chain| chain.steps_from(&from));
        self.rpc.fetched.steps.get(key, turn, make).await?.as_deref().map(Vec::from)
    }

    async fn deliver(&self, &Step { hash, is_removed }: &Step, head: &TrustedHeader) -> Option<()> {
        // Room comes first, so that a client that does not read keeps no more logs in memory.
        let room = self.deliveries.reserve().await.ok().filter(|_| !self.subscriber.is_closed())?;
        let turn = self.caller.take_source_turn(AnswerSize::Small);
        let prove = move |chain: &Chain| chain.all_logs(hash).map(Arc::new);
        let make = |turn| ask(&self.rpc, turn, head.clone(), prove);
        let logs = Option::clone(&*self.rpc.fetched.logs.get(hash, turn, make).await?);
        let has_logs = logs.is_some();
        room.send(Delivery { subscription: self.subscription, logs, is_removed });
        has_logs.then_some(())
    }
}

/// What `prove` makes of the chain up to `head`. There is nothing if the root source keeps failing.
async fn ask<T: Send + 'static>(
    rpc: &Rpc,
    turn: Turn,
    head: TrustedHeader,
    prove: impl Fn(&Chain) -> Result<T, AnswerError> + Send + 'static,
) -> Option<Option<T>> {
    let gateway = rpc.source.gateway().clone();
    let keep_asking = move || {
        let (start, mut failures) = (Instant::now(), 0);
        loop {
            let answer = gateway.with_chain(&head, None, None, &prove);
            let is_paused = matches!(answer, Err(AnswerError::Source(SourceError::Paused)));
            failures += usize::from(!is_paused);
            if answer.is_ok() || failures == ATTEMPTS || start.elapsed() > PAUSES_TIME {
                return Ok(answer.ok());
            }
            thread::sleep(RETRY_INTERVAL.max(gateway.pause_left()));
        }
    };
    ask_on_thread(keep_asking, turn).await.ok()
}
