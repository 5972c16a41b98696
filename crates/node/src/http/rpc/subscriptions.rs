//! What subscribers are sent at each new head: its header, its changes or its logs.
//!
//! No stream has a gap that the client cannot see. One in the changes is announced. The other
//! subscriptions have no way to say so, and their connection is closed instead.

use std::future::ready;
use std::sync::Arc;

use alloy_primitives::{B256, U64};
use larkspur_chain::TrustedHeader;
use larkspur_gateway::answers::{self, AnswerError, Filter, Unproved};
use tokio::sync::{mpsc, oneshot};
use tokio::time::timeout;

use super::Rpc;
use super::answer::to_json;
use super::blocks::header_json;
use super::changes::{self, Start};
use super::error::Error;
use super::heads::NewHeads;
use super::log_feed::{Delivery, LogFeed};
use super::logs;
use super::params::{BlockId, Params};
use super::recent::Recent;
use super::websocket::Client;
use crate::head_log::Cursor;
use crate::http::CALL_TIMEOUT;
use crate::http::listener::{Caller, Turn};

/// What the task of a subscription to logs takes, with its channel.
const FEED_BYTES: usize = 3 << 10;

/// What has lately been made for some subscriber, and others will want.
#[derive(Default)]
pub(super) struct News {
    headers: Recent<B256, String>,
    changes: Recent<(B256, B256, Start), (String, Option<Start>)>,
}

pub(super) struct Subscription {
    pub id: U64,
    kind: Kind,
}

enum Kind {
    Heads(Cursor),
    /// It has the head that the client has come to, if that is known.
    Changes(Cursor, Option<TrustedHeader>),
    Logs {
        filter: Box<Filter>,
        /// Dropping this ends its [`LogFeed`].
        _feed: oneshot::Receiver<()>,
    },
}

impl Rpc {
    /// See [`Heads::advance`](super::heads::Heads::advance).
    pub(super) async fn new_heads(&self, cursor: &mut Cursor, caller: &Caller) -> NewHeads {
        self.heads.advance(cursor, &self.read_threads, caller.client).await
    }
}

impl Subscription {
    /// One to logs is sent them through the connection's `deliveries`.
    pub(super) fn new(
        id: U64,
        rpc: &Arc<Rpc>,
        caller: &Caller,
        params: &mut Params,
        deliveries: impl FnOnce() -> mpsc::Sender<Delivery>,
    ) -> Result<Self, Error> {
        const RULE: &str = r#"a subscription is to "newHeads", to "stateChanges" or, under a root source, to "logs""#;
        let (cursor, before) = rpc.heads.cursor();
        let head = before.clone().filter(|_| cursor.has_begun());
        // Changes need a state that the client could read. Logs are owed from the newest block on, stale or not.
        let kind = match &*params.plain::<String>(RULE)? {
            "newHeads" => Kind::Heads(cursor),
            "stateChanges" => Kind::Changes(cursor, head),
            "logs" if rpc.source.gateway().has_source() => {
                let filter = Box::new(logs::take_filter(params)?);
                // The node could prove no log of such a chain, and would close the connection at its next block.
                if let Some(head) = &head
                    && !rpc.source.gateway().trusts_source()
                    && answers::header_json(head).is_none()
                {
                    return Err(AnswerError::from(Unproved::Encoding).into());
                }
                let (subscriber, _feed) = oneshot::channel();
                let feed = LogFeed {
                    subscription: id,
                    rpc: rpc.clone(),
                    caller: caller.clone(),
                    deliveries: deliveries(),
                    subscriber,
                };
                tokio::spawn(feed.run(cursor, before));
                Kind::Logs { filter, _feed }
            }
            _ => return Err(Error::Params(RULE.into())),
        };
        Ok(Self { id, kind })
    }

    /// The memory that it takes.
    pub(super) fn bytes(&self) -> usize {
        match &self.kind {
            Kind::Logs { filter, .. } => {
                size_of::<Self>() + logs::terms(filter) * size_of::<B256>() + FEED_BYTES
            }
            Kind::Heads(_) | Kind::Changes(..) => size_of::<Self>(),
        }
    }

    /// Sends the heads or changes that are new. While the node is syncing there are none. If this fails, the
    /// connection must end.
    pub(super) async fn catch_up(&mut self, rpc: &Rpc, client: &mut Client) -> Option<()> {
        match &mut self.kind {
            Kind::Heads(cursor) => {
                let NewHeads { has_gap, heads } = rpc.new_heads(cursor, &client.caller).await;
                if has_gap {
                    return None;
                }
                for head in heads {
                    let make = |()| {
                        ready(header_json(&*rpc.source, &head).ok().map(|json| to_json(&json)))
                    };
                    let json = rpc.news.headers.get(head.hash(), ready(()), make).await?;
                    client.notify(self.id, &json).await?;
                }
            }
            Kind::Changes(cursor, last) => {
                let NewHeads { has_gap, mut heads } = rpc.new_heads(cursor, &client.caller).await;
                // One gap then leads to a state that can still be downloaded.
                if (has_gap || heads.len() > 1)
                    && let Some(newest) = heads.last().cloned()
                {
                    let first = match last {
                        Some(last) if has_gap => last.number + 1,
                        _ => heads[0].number,
                    };
                    heads = rpc.source.ancestors(&newest);
                    heads.retain(|held| held.number >= first);
                    heads.push(newest);
                }
                for head in heads {
                    let from = last.replace(head.clone());
                    send_changes(self.id, from.as_ref(), &head, rpc, client).await?;
                }
            }
            Kind::Logs { .. } => {}
        }
        Some(())
    }

    /// Sends the logs of `delivery` that it wants. If this fails, the connection must end.
    pub(super) async fn send_logs(&self, delivery: Delivery, client: &mut Client) -> Option<()> {
        let Kind::Logs { filter, .. } = &self.kind else { return None };
        for log in delivery.logs.as_deref()? {
            // Many long filters that match nothing must not keep the thread.
            tokio::task::consume_budget().await;
            if filter.allows(log) {
                client.notify(self.id, &log.to_json(delivery.is_removed)).await?;
            }
        }
        Some(())
    }
}

async fn send_changes(
    id: U64,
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
        client.notify(id, json).await?;
        match next {
            Some(next) => start = *next,
            None => return Some(()),
        }
    }
    client.notify(id, &to_json(&changes::gap(from, to))).await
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
