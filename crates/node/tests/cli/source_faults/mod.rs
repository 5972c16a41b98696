//! A root source that is slow, refuses, skips blocks or is on another chain.

mod batches;
mod comparison;
mod forks;
mod forwarding;
mod heads;
mod late_heads;
mod memory;
#[path = "../../../../gateway/tests/answers/model.rs"]
#[allow(dead_code, reason = "the gateway's tests use the rest")]
mod model;
mod named;
mod old_hashes;
mod pinned;
mod proved;
mod rate_limits;
mod several;
mod stalled_disk;
mod strays;
mod streams;
mod tags;
mod transactions;

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

use alloy_primitives::{B256, U64};
use serde_json::{Value, json};

use crate::RUN;
use crate::common::{self, USER};
use crate::harness::{Place, Running};
use crate::source::{Source, block};

const TRANSACTION: B256 = B256::repeat_byte(0x77);
const NETWORK: &str = "id = 7\nroot_interval = '1s'\nretained_roots = 32\n";

/// A node that is synced at its source's block A1.
struct Sourced {
    node: Running,
    source: Source,
    place: Place,
    /// The only state that the node can reach.
    root: B256,
}

impl Sourced {
    fn start() -> Self {
        let (place, source) = (Place::new(), Source::start());
        place.write("network.toml", NETWORK);
        let root = common::genesis(&place.path("data/state")).root();
        source.add(&[(0xa1, 0xa0, root)]);
        let node = Self::run(&place, &source);
        node.wait_for_block(1);
        Self { node, source, place, root }
    }

    /// These blocks' hashes are made up, so only a node that trusts its source gives them. See `proved` for real ones.
    fn run(place: &Place, source: &Source) -> Running {
        let flags = format!("--root-source {}/v3/SECRET --fresh-intervals 1000", source.url);
        place.start(&format!("{RUN} {flags} --trust-root-source"))
    }

    fn restart(self) -> Self {
        self.node.stop();
        let node = Self::run(&self.place, &self.source);
        node.wait_for("following");
        Self { node, ..self }
    }

    /// Adds one block, and waits until it is the node's latest.
    fn reach(&self, name: u8, parent: u8) {
        self.reach_block(block((name, parent, self.root)));
    }

    fn reach_block(&self, block: Value) {
        let hash = block["hash"].clone();
        self.source.blocks.lock().push(block);
        self.node.wait_until("the block", |_| self.latest()["result"]["hash"] == hash);
    }

    fn balance_at(&self, block: impl serde::Serialize) -> Value {
        self.node.call("eth_getBalance", json!([USER, block]))
    }

    fn receipt(&self) -> Value {
        self.node.call("eth_getTransactionReceipt", json!([TRANSACTION]))
    }

    /// Has the source name `head` as its latest block, and waits until the node has been told so `count` times.
    fn name_as_latest(&self, head: &Value, count: usize) {
        let polls = Arc::<AtomicUsize>::default();
        let (counted, reply) = (polls.clone(), json!({ "result": head }));
        self.source.set_fault(move |_, params| {
            counted.fetch_add((params[0] == "latest").into(), SeqCst);
            (params[0] == "latest").then(|| reply.clone())
        });
        self.node.wait_until("the polls", |_| polls.load(SeqCst) > count);
    }

    fn latest(&self) -> Value {
        self.node.call("eth_getBlockByNumber", json!(["latest"]))
    }

    /// Makes the source leave calls of `method` unanswered. Returns how many of them are waiting,
    /// and what ends the wait when it is dropped.
    fn hold(&self, method: &'static str) -> (Arc<AtomicUsize>, crossbeam_channel::Sender<()>) {
        let (count, (release, released)) =
            (Arc::<AtomicUsize>::default(), crossbeam_channel::bounded(0));
        let waiting = count.clone();
        self.source.set_fault(move |called, _| {
            if called == method {
                waiting.fetch_add(1, SeqCst);
                released.recv().ok();
            }
            None
        });
        (count, release)
    }
}

/// A node whose block lists [`TRANSACTION`], and the line that pins its `backup`.
fn with_a_transaction() -> (Sourced, String) {
    let it = Sourced::start();
    let mut a2 = block((0xa2, 0xa1, it.root));
    a2["transactions"] = json!([TRANSACTION]);
    it.reach_block(a2);
    let whole = json!({ "transactions": [{ "hash": TRANSACTION, "nonce": "0x5" }] });
    it.source.reply_to("eth_getBlockByHash", json!({ "result": whole }));
    let line = format!("pin backup --root {} --http 127.0.0.1:0 --trust-root-source", it.root);
    (it, line)
}

/// A node at a block that has a base fee, and the line that pins its backup.
fn with_fees() -> (Sourced, String) {
    let it = Sourced::start();
    let mut a2 = block((0xa2, 0xa1, it.root));
    a2["baseFeePerGas"] = json!("0x8");
    it.reach_block(a2);
    let line = format!("pin backup --root {} --http 127.0.0.1:0 --trust-root-source", it.root);
    (it, line)
}

fn numbered_hash(number: u64) -> B256 {
    B256::left_padding_from(&number.to_be_bytes())
}

/// A block like `model`, of a long chain whose hashes are their numbers.
fn numbered(model: &Value, number: u64) -> Value {
    let mut block = model.clone();
    block["number"] = json!(U64::from(number));
    block["hash"] = json!(numbered_hash(number));
    block["parentHash"] = json!(numbered_hash(number.saturating_sub(1)));
    block
}

/// Which block of that chain a call names, by number or by hash.
fn number_in(param: &Value) -> Option<u64> {
    let hex = param.as_str()?.strip_prefix("0x")?;
    u64::from_str_radix(&hex[hex.len().saturating_sub(8)..], 16).ok()
}
