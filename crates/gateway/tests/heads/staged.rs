//! A follower and its backends, for tests that stage one case by hand.

use std::time::Duration;

use alloy_consensus::Header;
use alloy_primitives::{B256, Bytes, U64};
use larkspur_chain::TrustedHeader;
use larkspur_gateway::{Due, Follower, FollowerConfig, FollowerNotes, SourceError, vouched_header};
use serde_json::{Value, json};

use crate::world::{CHAIN_ID, ancestor_in, word};
use crate::{STEP, WINDOW};

pub(crate) const SECOND: Duration = Duration::from_secs(1);

/// The blocks that one backend has. Each has a transaction that is signed for the chain with this id.
#[derive(Clone)]
pub(crate) struct Chain {
    id: u64,
    pub blocks: Vec<Value>,
    pub is_down: bool,
    /// A method that fails, as if a backend had no answer.
    pub fails: &'static str,
    pub calls: Calls,
}

/// How a backend's EVM can look up an old hash.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Calls {
    NotOffered,
    /// Each call times out.
    Hanging,
    /// In the state's record of 8,191 hashes. It refuses a block override.
    ByRecord,
    /// By `BLOCKHASH`, under a block override.
    ByOverride,
}

impl Chain {
    /// It has pruned the blocks before number `first`. Each `name` has other blocks.
    pub(crate) fn new(name: u8, id: u64, first: u64) -> Self {
        let header =
            Header { number: first, mix_hash: B256::repeat_byte(name), ..Header::default() };
        Self {
            id,
            blocks: vec![json_of(&header, id)],
            is_down: false,
            fails: "",
            calls: Calls::NotOffered,
        }
    }

    pub(crate) fn grow(&mut self, count: u64, timestamp: u64) -> &mut Self {
        for _ in 0..count {
            let parent = self.head();
            let (number, parent_hash) = (parent.number + 1, parent.hash());
            let header = Header { number, parent_hash, timestamp, ..Header::default() };
            self.blocks.push(json_of(&header, self.id));
        }
        self
    }

    pub(crate) fn header(&self, index: usize) -> TrustedHeader {
        vouched_header(&self.blocks[index], CHAIN_ID).unwrap()
    }

    pub(crate) fn head(&self) -> TrustedHeader {
        self.header(self.blocks.len() - 1)
    }

    /// The result of the node's call for the chain id, or for an ancestor.
    fn call(&self, params: &Value) -> Result<Value, SourceError> {
        let refusal = SourceError::Refused("eth_call", Some(-32000));
        let head = match self.calls {
            Calls::NotOffered => return Err(SourceError::NoMethod("eth_call", None)),
            Calls::Hanging => return Err(SourceError::TimedOut("timeout".into())),
            Calls::ByRecord if !params[3].is_null() => return Err(refusal),
            _ => self.block(&params[1]["blockHash"]).ok_or(refusal)?,
        };
        let Some(number) = ancestor_in(params) else { return Ok(json!(word(self.id))) };
        let hash_within = |reach: u64, of: &Value| {
            let own = of["number"].as_str().map(|it| it.parse::<U64>().unwrap().to::<u64>());
            let is_in_reach = own.is_some_and(|own| (1..=reach).contains(&(own - number)));
            let block = self.block(&json!(U64::from(number))).filter(|_| is_in_reach);
            block.map_or(B256::ZERO, |it| it["hash"].as_str().unwrap().parse().unwrap())
        };
        let hashes = match self.calls {
            Calls::ByRecord => [B256::ZERO, hash_within(8_191, head)],
            _ => [hash_within(256, &params[3]), B256::ZERO],
        };
        Ok(json!(Bytes::from([word(self.id), hashes[0], hashes[1]].concat())))
    }

    pub(crate) fn block(&self, name: &Value) -> Option<&Value> {
        let mut blocks = self.blocks.iter().rev();
        blocks.find(|it| name == "latest" || it["hash"] == *name || it["number"] == *name)
    }
}

fn json_of(header: &Header, chain_id: u64) -> Value {
    let mut json = json!(header);
    json["hash"] = json!(header.hash_slow());
    json["transactions"] = json!([{ "chainId": U64::from(chain_id) }]);
    json
}

pub(crate) struct Node {
    pub follower: Follower,
    pub now: Duration,
    pub head: Option<B256>,
    pub calls: usize,
}

impl Node {
    /// One whose store holds the newest `held` blocks of `chain`.
    pub(crate) fn at(
        chain: &Chain,
        held: usize,
        genesis: Option<B256>,
        notes: FollowerNotes,
    ) -> Self {
        Self::with_sources((1, SECOND), chain, held, genesis, notes)
    }

    pub(crate) fn with_sources(
        (sources, root_interval): (usize, Duration),
        chain: &Chain,
        held: usize,
        genesis: Option<B256>,
        notes: FollowerNotes,
    ) -> Self {
        let config = FollowerConfig {
            chain_id: CHAIN_ID,
            genesis,
            trusts_source: false,
            root_interval,
            window: WINDOW,
            sources,
        };
        let held = (chain.blocks.len() - held..chain.blocks.len()).map(|it| chain.header(it));
        let follower = Follower::new(config, notes, held.collect(), None);
        Self { follower, now: Duration::ZERO, head: None, calls: 0 }
    }

    /// Runs for so many steps. The `first` backend names the head, and any gives a block by its hash.
    pub(crate) fn run(&mut self, steps: usize, first: &Chain, others: &[&Chain]) {
        for _ in 0..steps {
            self.now += STEP;
            self.serve(0, first, others);
        }
    }

    pub(crate) fn serve(&mut self, place: usize, first: &Chain, others: &[&Chain]) {
        let Due::Calls(calls) = self.follower.due(place, self.now) else { return };
        self.calls += calls.len();
        let answer = |(method, params): (&str, Value)| match method {
            _ if first.is_down || first.fails == method => {
                Err(SourceError::Unreachable("no answer".into()))
            }
            "eth_chainId" => Ok(json!(U64::from(CHAIN_ID))),
            "eth_call" => first.call(&params),
            _ => Ok(json!([first].iter().chain(others).find_map(|it| it.block(&params[0])))),
        };
        let answers: Vec<_> = calls.into_iter().map(answer).collect();
        if answers.iter().any(|it| matches!(it, Err(SourceError::TimedOut(_)))) {
            self.now += 5 * SECOND;
        }
        if let Some(branch) = self.follower.on_answers(place, answers, Duration::ZERO, self.now) {
            self.head = branch.last().map(TrustedHeader::hash);
        }
    }

    pub(crate) fn trouble(&self) -> String {
        self.follower.status(self.now).troubles[0].as_ref().unwrap().to_string()
    }

    pub(crate) fn reads_at(&self, chain: &Chain) -> bool {
        self.head == Some(chain.head().hash()) && self.follower.status(self.now).limit.is_some()
    }
}
