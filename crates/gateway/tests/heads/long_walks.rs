//! Heads that are far from the node's blocks: after an absence, of another chain with the same id, or from the future.

use std::time::Duration;

use alloy_consensus::Header;
use alloy_primitives::{B256, U64};
use larkspur_chain::TrustedHeader;
use larkspur_gateway::{
    BlockRef, Due, Follower, FollowerConfig, FollowerNotes, SourceError, vouched_header,
};
use serde_json::{Value, json};

use crate::world::CHAIN_ID;
use crate::{STEP, WINDOW};

/// The blocks that one backend has. Each has a transaction that is signed for the chain with this id.
#[derive(Clone)]
struct Chain {
    id: u64,
    blocks: Vec<Value>,
}

impl Chain {
    /// It has pruned the blocks before number `first`. Each `name` has other blocks.
    fn new(name: u8, id: u64, first: u64) -> Self {
        let header =
            Header { number: first, mix_hash: B256::repeat_byte(name), ..Header::default() };
        Self { id, blocks: vec![json_of(&header, id)] }
    }

    fn grow(&mut self, count: u64, timestamp: u64) -> &mut Self {
        for _ in 0..count {
            let parent = self.head();
            let (number, parent_hash) = (parent.number + 1, parent.hash());
            let header = Header { number, parent_hash, timestamp, ..Header::default() };
            self.blocks.push(json_of(&header, self.id));
        }
        self
    }

    fn header(&self, index: usize) -> TrustedHeader {
        vouched_header(&self.blocks[index], CHAIN_ID).unwrap()
    }

    fn head(&self) -> TrustedHeader {
        self.header(self.blocks.len() - 1)
    }

    fn block(&self, name: &Value) -> Option<&Value> {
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

struct Node {
    follower: Follower,
    now: Duration,
    head: Option<B256>,
    calls: usize,
}

impl Node {
    /// One whose store holds the newest `held` blocks of `chain`.
    fn at(chain: &Chain, held: usize, genesis: Option<B256>, notes: FollowerNotes) -> Self {
        let config = FollowerConfig {
            chain_id: CHAIN_ID,
            genesis,
            trusts_source: false,
            root_interval: Duration::from_secs(1),
            window: WINDOW,
            sources: 1,
        };
        let held = (chain.blocks.len() - held..chain.blocks.len()).map(|it| chain.header(it));
        let follower = Follower::new(config, notes, held.collect(), None);
        Self { follower, now: Duration::ZERO, head: None, calls: 0 }
    }

    /// Runs for so many steps. The `first` backend names the head, and any gives a block by its hash.
    fn run(&mut self, steps: usize, first: &Chain, others: &[&Chain]) {
        for _ in 0..steps {
            self.now += STEP;
            let Due::Calls(calls) = self.follower.due(0, self.now) else { continue };
            self.calls += calls.len();
            let answer = |(method, params): (&str, Value)| match method {
                "eth_chainId" => Ok(json!(U64::from(CHAIN_ID))),
                "eth_call" => Err(SourceError::NoMethod("eth_call", None)),
                _ => Ok(json!([first].iter().chain(others).find_map(|it| it.block(&params[0])))),
            };
            let answers = calls.into_iter().map(answer).collect();
            if let Some(branch) = self.follower.on_answers(0, answers, Duration::ZERO, self.now) {
                self.head = branch.last().map(TrustedHeader::hash);
            }
        }
    }

    fn trouble(&self) -> String {
        self.follower.status(self.now).troubles[0].as_ref().unwrap().to_string()
    }

    fn reads_at(&self, chain: &Chain) -> bool {
        self.head == Some(chain.head().hash()) && self.follower.status(self.now).limit.is_some()
    }
}

fn with_floor(chain: &Chain) -> FollowerNotes {
    let head = chain.head();
    let finalized = Some(BlockRef { number: head.number, hash: head.hash() });
    FollowerNotes { finalized, ..FollowerNotes::default() }
}

#[test]
fn no_head_of_another_chain_with_the_same_id_is_taken() {
    // The node knows the genesis, or its own blocks reach block 0, or it has many blocks of a long chain.
    for (first, held, has_genesis) in [(0, 2, true), (0, 200, false), (1_000_000, 129, false)] {
        let mut ours = Chain::new(1, CHAIN_ID, first);
        let mut other = Chain::new(2, CHAIN_ID, first);
        ours.grow(200, 1);
        other.grow(600, 2);
        let genesis = has_genesis.then(|| ours.header(0).hash());
        let mut node = Node::at(&ours, held, genesis, FollowerNotes::default());
        node.run(10, &ours, &[]);
        for _ in 0..3 {
            node.run(200, other.grow(1, 2), &[&ours]);
            assert_eq!(node.head, Some(ours.head().hash()), "with {held} held");
            assert!(!node.reads_at(&ours));
        }
        node.run(20, ours.grow(1, 3), &[&other]);
        assert!(node.reads_at(&ours));
    }
}

#[test]
fn a_node_that_has_just_joined_a_long_chain_follows_a_reorg_below_its_first_block() {
    let mut left = Chain::new(1, CHAIN_ID, 1_000_000);
    let mut new = left.grow(5, 1).clone();
    left.grow(3, 2);
    let mut node = Node::at(&left, 1, Some(B256::ZERO), FollowerNotes::default());
    node.run(20, new.grow(4, 3), &[]);
    assert!(node.reads_at(&new));
}

#[test]
fn a_node_with_a_floor_follows_its_chain_while_a_backend_has_a_much_longer_one() {
    for id in [CHAIN_ID, CHAIN_ID + 1] {
        let mut ours = Chain::new(1, CHAIN_ID, 0);
        let mut other = Chain::new(2, id, 20_000_000);
        ours.grow(5, 1);
        other.grow(2_000, 1);
        let mut node = Node::at(&ours, 2, None, with_floor(&ours));
        for second in 2..5 {
            node.run(10, other.grow(1, second), &[&ours]);
            node.run(20, ours.grow(1, second), &[&other]);
            assert!(node.reads_at(&ours), "beside chain {id}, in second {second}");
        }
        assert!(id == CHAIN_ID || node.calls < 100, "{} calls", node.calls);
    }
}

#[test]
fn a_long_walk_goes_on_where_it_was_after_a_new_head_and_after_a_restart() {
    const MISSED: usize = 2_000;
    let mut chain = Chain::new(1, CHAIN_ID, 0);
    let before = chain.grow(5, 1).clone();
    chain.grow(MISSED as u64, 2);
    let mut node = Node::at(&before, 2, None, with_floor(&before));
    while node.calls < MISSED / 2 {
        node.run(25, chain.grow(1, 2), &[]);
    }
    let calls = node.calls;
    node = Node::at(&before, 2, None, node.follower.notes(node.now));
    while !node.reads_at(&chain) {
        node.run(25, chain.grow(1, 2), &[]);
        assert!(calls + node.calls < MISSED * 4 / 3, "{calls} and {} calls", node.calls);
    }
}

#[test]
fn a_source_that_has_pruned_the_way_to_the_floor_is_reported_with_the_way_out() {
    let mut chain = Chain::new(1, CHAIN_ID, 0);
    let before = chain.grow(5, 1).clone();
    chain.grow(200, 2).blocks.drain(..100);
    let mut node = Node::at(&before, 2, None, with_floor(&before));
    node.run(200, &chain, &[]);
    let way_out = format!("--forget-finalized {}", before.head().hash());
    assert!(node.trouble().contains(&way_out), "{}", node.trouble());

    let mut node = Node::at(&before, 2, None, FollowerNotes::default());
    node.run(200, &chain, &[]);
    assert!(node.reads_at(&chain));
}

#[test]
fn a_head_from_the_future_gives_way_to_a_branch_that_is_as_long() {
    let mut chain = Chain::new(1, CHAIN_ID, 0);
    chain.grow(5, 1);
    let mut node = Node::at(&chain, 2, None, FollowerNotes::default());
    node.follower.on_clock(10_000);
    let mut early = chain.clone();
    node.run(20, early.grow(1, 86_400), &[]);
    node.run(20, &chain, &[]);
    assert_eq!(node.head, Some(early.head().hash()));
    node.run(20, chain.grow(1, 2), &[]);
    assert!(node.reads_at(&chain));
    assert_ne!(node.follower.notes(node.now).newest, Some(early.head()));
}
