//! Block filters, with which a client that has no WebSocket polls for new heads.
//!
//! Their number is bounded. When it runs out, the client that has the most loses the one that it
//! polled longest ago, so no client can take another's. A filter that would miss a block is lost too, which
//! is the only way to tell its client.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::sync::Arc;
use std::time::Instant;

use alloy_primitives::U128;
use larkspur_wire::Host;
use parking_lot::Mutex;
use serde_json::{Value, json};

use super::error::Error;
use super::heads::Heads;
use super::params::Params;
use crate::head_log::Cursor;

/// Two for each HTTP connection that there can be. They are so small that none needs to expire.
const MAX_FILTERS: usize = 1_024;

const ID_RULE: &str = "the filter's id must be as eth_newBlockFilter gave it";

/// The filters of one server, by id.
pub(super) type Installed = Mutex<HashMap<U128, Filter>>;

/// Answers for them from one node.
pub(super) struct Filters {
    heads: Arc<Heads>,
}

pub(super) struct Filter {
    client: Host,
    polled: Instant,
    cursor: Cursor,
}

impl Filters {
    pub(super) fn new(heads: Arc<Heads>) -> Self {
        Self { heads }
    }

    pub(super) fn install(&self, params: &mut Params) -> Result<Value, Error> {
        let (cursor, _) = self.heads.cursor();
        // An id must not be guessed, nor mean another filter after a restart or at another node
        // behind the same load balancer.
        let id = U128::from(rand::random::<u128>());
        let mut installed = self.heads.streams.filters.lock();
        if installed.len() >= MAX_FILTERS {
            evict(&mut installed);
        }
        installed.insert(id, Filter { client: params.client, polled: Instant::now(), cursor });
        self.keep_hashes_for(&installed);
        Ok(json!(id))
    }

    /// The hashes of the heads since the last call.
    pub(super) fn changes(&self, params: &mut Params) -> Result<Value, Error> {
        let id: U128 = params.plain(ID_RULE)?;
        let mut installed = self.heads.streams.filters.lock();
        let filter = installed.get_mut(&id).ok_or(Error::NoFilter)?;
        filter.polled = Instant::now();
        let hashes = self.heads.advance_filter(&mut filter.cursor)?;
        if hashes.is_none() {
            installed.remove(&id);
        }
        self.keep_hashes_for(&installed);
        drop(installed);
        Ok(json!(hashes.ok_or(Error::NoFilter)?))
    }

    pub(super) fn uninstall(&self, params: &mut Params) -> Result<Value, Error> {
        let id: U128 = params.plain(ID_RULE)?;
        let mut installed = self.heads.streams.filters.lock();
        let was_installed = installed.remove(&id).is_some();
        self.keep_hashes_for(&installed);
        Ok(json!(was_installed))
    }

    fn keep_hashes_for(&self, installed: &HashMap<U128, Filter>) {
        self.heads
            .streams
            .log
            .keep_for_filters(installed.values().map(|it| it.cursor.number()).min());
    }
}

fn evict(installed: &mut HashMap<U128, Filter>) {
    let mut counts = HashMap::new();
    for filter in installed.values() {
        *counts.entry(filter.client).or_insert(0) += 1;
    }
    let victim = installed.iter().min_by_key(|(_, it)| (Reverse(counts[&it.client]), it.polled));
    if let Some((&id, _)) = victim {
        installed.remove(&id);
    }
}
