//! The HTTP interface of a pinned state: one root, read from a backup, with no node behind it.
//!
//! Its root may be arbitrarily old. So whatever asks a node whether it is synced or ready gets an
//! error here, and a load balancer never takes this for a node.

use std::sync::Arc;

use alloy_primitives::{Address, B256, keccak256};
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Json, Router};
use larkspur_chain::TrustedHeader;
use larkspur_evm::{BlobParams, Fork, Header};
use larkspur_gateway::answers::Known;
use larkspur_gateway::{BlockRef, Canonical, SourceError, Tag, Upstream};
use larkspur_store::{Reader, Tagged, View};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::rpc::{BlockId, Error, Gateway, Rpc, RpcMetrics, StateSource, recorded_hash};
use super::{Extras, MAX_PROVED_BYTES, metrics};
use crate::{Forks, RootSources, SourceSettings, TagError, VERSION};

const NOT_A_NODE: &str = "pinned: this is a backup that is read at one root, and not a node\n";

/// What `GET /status` says of a pinned state.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(tag = "state", rename = "pinned")]
pub struct PinnedStatus {
    /// The id of its network.
    pub network: u64,
    /// The number of its one root.
    pub number: u64,
    /// That root.
    pub root: B256,
    /// The name and version of the software that serves it.
    pub version: String,
}

/// The newest root of a store that nothing writes to.
pub struct Pinned {
    reader: Reader,
    header: TrustedHeader,
    state: View,
    extras: Extras,
    canonical: Mutex<Canonical>,
    gateway: Gateway,
    forks: Forks,
    evm_fork: Option<Fork>,
    commit: &'static str,
}

impl Pinned {
    /// Pins the newest root of `reader`, if it holds one. The caller must have verified it.
    /// `extras` are those that were saved with it, and `commit` is the one that this program was
    /// built from.
    pub fn new(
        reader: Reader,
        mut extras: Extras,
        root_source: Option<RootSources>,
        settings: &SourceSettings,
        evm_fork: Option<Fork>,
        commit: &'static str,
    ) -> Option<Self> {
        let (header, state) = reader.latest()?;
        let canonical = Mutex::new(Canonical::ending_at(&header));
        let forks = extras.forks.clone();
        let transactions = std::mem::take(&mut extras.transactions);
        let known = KnownToBackup {
            header: header.clone(),
            state: state.clone(),
            forks: forks.clone(),
            transactions,
        };
        let gateway = Gateway::new(header.network, known, root_source, settings, MAX_PROVED_BYTES);
        let evm_fork = evm_fork.or(forks.list.lock().chosen);
        Some(Self { reader, header, state, extras, canonical, gateway, forks, evm_fork, commit })
    }

    /// The blocks that the node had given with this `tag`, or with one that implies it.
    fn saved_tags(&self, tag: Tag) -> impl Iterator<Item = (Tag, BlockRef)> {
        let notes = self.reader.source_notes();
        let safe = notes.safe.filter(|_| tag == Tag::Safe);
        let saved = [(Tag::Finalized, notes.finalized), (Tag::Safe, safe)].into_iter();
        saved.filter_map(|(tag, it)| {
            it.map(|Tagged { number, hash }| (tag, BlockRef { number, hash }))
        })
    }

    pub(super) fn routes(self) -> Router {
        let status = PinnedStatus {
            network: self.header.network,
            number: self.header.number,
            root: self.header.root,
            version: VERSION.to_owned(),
        };
        let commit = self.commit;
        let calls = RpcMetrics::new();
        let rpc = Rpc::of_pinned(Arc::new(self), calls.clone());
        Router::new()
            .route("/", rpc.route(page))
            .route("/status", get(Json(status)))
            .route("/metrics", get(async move || metrics::respond(commit, None, None, &calls)))
            .route("/health", get("ok\n"))
            .route("/ready", get((StatusCode::SERVICE_UNAVAILABLE, NOT_A_NODE)))
    }
}

fn page() -> Response {
    NOT_A_NODE.into_response()
}

/// A backup may hold older roots too, but only this one has been verified.
struct KnownToBackup {
    header: TrustedHeader,
    state: View,
    forks: Forks,
    /// Those that were saved with it. They are of another block if a node has run on the backup since.
    transactions: Vec<Value>,
}

impl Known for KnownToBackup {
    fn header(&self, hash: B256) -> Option<TrustedHeader> {
        (self.header.hash() == hash).then(|| self.header.clone())
    }

    fn hash_at(&self, number: u64, head: &TrustedHeader) -> Option<B256> {
        let recorded = || recorded_hash(&self.state, &self.header(head.hash())?, number).ok()?;
        head.hash_at(number).or_else(recorded)
    }

    fn nonce(&self, address: Address, head: &TrustedHeader) -> Option<u64> {
        self.header(head.hash())?;
        Some(self.state.account(&keccak256(address)).ok()?.map_or(0, |it| it.nonce))
    }

    fn blob_params(&self, header: &Header) -> Option<BlobParams> {
        self.forks.blob_params(self.header.network, header)
    }

    fn whole_block(&self, hash: B256) -> Option<String> {
        let mut block: Value = serde_json::from_slice(&self.header(hash)?.source_json()?).ok()?;
        let is_here = |it: &&Value| it["blockHash"].is_null() || it["blockHash"] == json!(hash);
        let hashes =
            Value::from_iter(self.transactions.iter().filter(is_here).map(|it| it["hash"].clone()));
        let listed = block.get_mut("transactions").filter(|listed| **listed == hashes)?;
        *listed = json!(self.transactions);
        Some(block.to_string())
    }
}

impl StateSource for Pinned {
    fn network(&self) -> u64 {
        self.header.network
    }

    fn open(&self, block: BlockId) -> Result<(TrustedHeader, View), Error> {
        let has_tag = |tag| self.saved_tags(tag).any(|(_, it)| it.hash == self.header.hash());
        let is_tagged = match block {
            BlockId::Safe => has_tag(Tag::Safe),
            BlockId::Finalized => has_tag(Tag::Finalized),
            _ => false,
        };
        if !is_tagged && !block.names(&self.header) {
            return Err(Error::not_held(block, &self.header, &[]));
        }
        Ok((self.header.clone(), self.state.clone()))
    }

    fn ancestors(&self, _: &TrustedHeader) -> Vec<TrustedHeader> {
        Vec::new()
    }

    fn reader(&self) -> Result<Reader, Error> {
        Ok(self.reader.clone())
    }

    fn gateway(&self) -> &Gateway {
        &self.gateway
    }

    /// Neither tag is below what the node had given when the backup was made. Such a block may be of another branch
    /// than the backup's, and so is linked like a source's answer.
    fn tagged_block(
        &self,
        tag: Tag,
        upstream: &dyn Upstream,
    ) -> Result<Option<BlockRef>, TagError> {
        let mut highest = larkspur_gateway::tagged_block(tag, &self.canonical, upstream)?;
        for (tag, block) in self.saved_tags(tag) {
            if highest.is_none_or(|it| it.number < block.number.min(self.header.number)) {
                match larkspur_gateway::link_tag(tag, block, &self.canonical, upstream) {
                    Err(SourceError::OtherBranch(_)) if tag == Tag::Safe => {}
                    linked => highest = highest.max(Some(linked?)),
                }
            }
        }
        Ok(highest)
    }

    fn forks(&self) -> Forks {
        self.forks.clone()
    }

    fn extras(&self) -> Option<&Extras> {
        Some(&self.extras)
    }

    fn evm_fork(&self) -> Option<Fork> {
        self.evm_fork
    }

    /// There are no peers to repair it from. The caller has been given the error.
    fn read_failed(&self, _: &larkspur_store::Error) {}
}
