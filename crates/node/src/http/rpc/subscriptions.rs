//! What subscribers are sent at each new head: its header, its changes or its logs.
//!
//! No stream has a gap that the client cannot see. One in the changes is announced. The other
//! subscriptions have no way to say so, and their connection is closed instead.

use std::future::ready;
use std::thread;
use std::time::Duration;

use alloy_primitives::{B256, U64};
use larkspur_chain::TrustedHeader;
use tokio::time::timeout;

use super::Rpc;
use super::answer::{ask_on_thread, to_json};
use super::blocks::header_json;
use super::changes::{self, Start};
use super::error::Error;
use super::logs::{self, Filter, Log, Step};
use super::params::{BlockId, Params};
use super::recent::Recent;
use super::websocket::Client;
use crate::head_log::{NewHeads, Place};
use crate::http::CALL_TIMEOUT;
use crate::http::listener::{AnswerSize, Caller, Turn};
use crate::source_client::SourceClient;

/// How often the root source is asked for a subscriber, and the pause between. A backend that lags soon catches up.
const ATTEMPTS: usize = 3;
const RETRY_INTERVAL: Duration = Duration::from_millis(500);

/// What has lately been made for some subscriber, and others will want.
#[derive(Default)]
pub(super) struct News {
    headers: Recent<B256, String>,
    changes: Recent<(B256, B256, Start), (String, Option<Start>)>,
    /// These two keep the source's failures too, or each subscriber would ask again.
    steps: Recent<(B256, B256), Option<Vec<Step>>>,
    logs: Recent<B256, Option<Vec<Log>>>,
}

enum Kind {
    Heads,
    Changes,
    Logs(Filter),
}

pub(super) struct Subscription {
    pub id: U64,
    kind: Kind,
    place: Place,
    /// The head that the client has come to, if that is known.
    last: Option<TrustedHeader>,
}

impl Subscription {
    pub(super) fn new(id: U64, rpc: &Rpc, params: &mut Params) -> Result<Self, Error> {
        const RULE: &str = r#"a subscription is to "newHeads", to "stateChanges" or, under a root source, to "logs""#;
        let kind = match &*params.plain::<String>(RULE)? {
            "newHeads" => Kind::Heads,
            "stateChanges" => Kind::Changes,
            "logs" if rpc.source.root_source().is_some() => Kind::Logs(Filter::take(params)?),
            _ => return Err(Error::Params(RULE.into())),
        };
        let head = rpc.heads.readable().ok();
        let (place, before) = rpc.heads.streams.log.place(head.as_ref());
        // Changes need a state that the client could read. Logs are owed from the newest block on, stale or not.
        let last = if matches!(kind, Kind::Changes) { head } else { before };
        Ok(Self { id, kind, place, last })
    }

    /// The memory that it takes.
    pub(super) fn bytes(&self) -> usize {
        match &self.kind {
            Kind::Logs(filter) => size_of::<Self>() + filter.bytes(),
            Kind::Heads | Kind::Changes => size_of::<Self>(),
        }
    }

    /// Sends all that is new. If this fails, the connection must end.
    pub(super) async fn catch_up(&mut self, rpc: &Rpc, client: &mut Client) -> Option<()> {
        // While the node is syncing there are none.
        let NewHeads { has_gap, mut heads } =
            rpc.heads.advance(&mut self.place).unwrap_or_default();
        match (&self.kind, &heads[..]) {
            (Kind::Heads | Kind::Logs(_), _) if has_gap => return None,
            // One gap then leads to a state that can still be downloaded.
            (Kind::Changes, [_, .., newest]) => {
                let oldest = rpc.source.ancestors(newest).first().unwrap_or(newest).number;
                heads.retain(|head| head.number >= oldest);
            }
            (Kind::Logs(_), [first, ..]) if self.last.is_none() => {
                let known = rpc.heads.streams.log.first_known();
                self.last = known.filter(|known| known.number < first.number);
            }
            _ => {}
        }
        for head in heads {
            let last = self.last.replace(head.clone());
            match &self.kind {
                Kind::Heads => {
                    let make = |()| ready(header_json(&head).ok().map(|json| to_json(&json)));
                    let json = rpc.news.headers.get(head.hash(), ready(()), make).await?;
                    client.notify(self.id, &json).await?;
                }
                Kind::Changes => self.send_changes(last.as_ref(), &head, rpc, client).await?,
                Kind::Logs(filter) => self.send_logs(filter, last, &head, rpc, client).await?,
            }
        }
        Some(())
    }

    async fn send_changes(
        &self,
        from: Option<&TrustedHeader>,
        to: &TrustedHeader,
        rpc: &Rpc,
        client: &mut Client,
    ) -> Option<()> {
        let mut start = Start::default();
        while let Some(from) = from {
            let key = (from.hash(), to.hash(), start);
            let turn = client.caller.take_owned_turn();
            let make = |turn| changes_page(key, rpc, &client.caller, turn);
            let page = timeout(CALL_TIMEOUT, rpc.news.changes.get(key, turn, make)).await.ok()?;
            let Some(page) = page else { break };
            let (json, next) = &*page;
            client.notify(self.id, json).await?;
            match next {
                Some(next) => start = *next,
                None => return Some(()),
            }
        }
        client.notify(self.id, &to_json(&changes::gap(from, to))).await
    }

    async fn send_logs(
        &self,
        filter: &Filter,
        from: Option<TrustedHeader>,
        to: &TrustedHeader,
        rpc: &Rpc,
        client: &mut Client,
    ) -> Option<()> {
        let Some(from) = from.filter(|from| from.hash() != to.parent) else {
            let step = Step { hash: to.hash(), is_removed: false };
            return self.send_logs_of(&step, filter, rpc, client).await;
        };
        let key = (from.hash(), to.hash());
        let to = to.clone();
        let turn = client.caller.take_source_turn(AnswerSize::Small);
        let make = |turn| ask(rpc, turn, move |source| logs::steps(source, &from, &to));
        for step in rpc.news.steps.get(key, turn, make).await?.as_deref()? {
            self.send_logs_of(step, filter, rpc, client).await?;
        }
        Some(())
    }

    async fn send_logs_of(
        &self,
        step: &Step,
        filter: &Filter,
        rpc: &Rpc,
        client: &mut Client,
    ) -> Option<()> {
        let hash = step.hash;
        let turn = client.caller.take_source_turn(AnswerSize::Small);
        let make = |turn| ask(rpc, turn, move |source| logs::of_block(source, hash));
        let logs = rpc.news.logs.get(hash, turn, make).await?;
        for log in logs.as_deref()? {
            // Many long filters that match nothing must not keep the thread.
            tokio::task::consume_budget().await;
            if filter.allows(log) {
                client.notify(self.id, &to_json(&log.clone().removed(step.is_removed))).await?;
            }
        }
        Some(())
    }
}

async fn changes_page(
    (from, to, start): (B256, B256, Start),
    rpc: &Rpc,
    caller: &Caller,
    turn: Turn,
) -> Option<(String, Option<Start>)> {
    let source = rpc.source.clone();
    let make = move || {
        let _turn = turn;
        let page = changes::page(&*source, Some(BlockId::Hash(from)), BlockId::Hash(to), start);
        if let Err(Error::Store(error)) = &page {
            source.read_failed(error);
        }
        page.map(|(json, next)| (to_json(&json), next))
    };
    rpc.read_threads.run(caller.client, make).await.ok()?.ok()
}

/// The root source's answer, which is none if that keeps failing.
async fn ask<T: Send + 'static>(
    rpc: &Rpc,
    turn: Turn,
    question: impl Fn(&SourceClient) -> Result<T, Error> + Send + 'static,
) -> Option<Option<T>> {
    let source = rpc.source.root_source()?;
    let keep_asking = move || {
        for _ in 1..ATTEMPTS {
            if let Ok(answer) = question(&source) {
                return Ok(Some(answer));
            }
            thread::sleep(RETRY_INTERVAL.max(source.pause_left()));
        }
        Ok(question(&source).ok())
    };
    ask_on_thread(keep_asking, turn).await.ok()
}
