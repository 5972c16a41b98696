//! Every answer is the true chain's or an error, and one good backend is enough for an answer.

use std::cell::RefCell;

use alloy_primitives::{B256, U64};
use larkspur_gateway::answers::{AnswerError, Answers, BlockRef, Chain, Filter, header_json};
use larkspur_gateway::{Upstream, vouched_header};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::Deserialize;
use serde_json::{Value, json};

use crate::backends::{Backend, Balancer, spoil};
use crate::model::{Block, Model, emitter};
use crate::{CHAIN_ID, Node, Source, chain_of, grow};

const SEEDS: u64 = 400;
const CALLS_PER_SEED: usize = 40;
const HEAD: u64 = 30;

/// The chain that the node is on, and those of the backends that are not.
struct World {
    truth: Source,
    forked: Source,
    others: [Source; 3],
}

impl World {
    fn new() -> Self {
        let late = chain_of(CHAIN_ID, 9);
        let mut forked = chain_of(CHAIN_ID, HEAD - 5);
        let mut truth = forked.clone();
        grow(&mut forked, 7, 1);
        grow(&mut truth, 5, 0);
        truth.abandoned = forked.blocks.clone();
        let mut ahead = truth.clone();
        grow(&mut ahead, 2, 0);
        let others = [&late, &ahead, &chain_of(CHAIN_ID + 1, HEAD)].map(Source::of);
        Self { truth: Source::of(&truth), forked: Source::of(&forked), others }
    }

    fn bad_backends(&self) -> Vec<Backend<'_>> {
        let honest = self.others.iter().chain([&self.forked]).map(Backend::Honest);
        let lying = [&self.truth, &self.truth, &self.truth, &self.forked].map(Backend::Lying);
        honest.chain(lying).chain([Backend::Empty, Backend::Refusing]).collect()
    }
}

type Call = Box<dyn Fn(&Chain) -> Result<String, AnswerError>>;

/// A call about `block`, and what the true chain answers.
fn some_call(block: &Block, truth: &mut Model, random: &mut ChaCha8Rng) -> (Call, Value) {
    let (hash, number) = (block.hash, U64::deserialize(&block.json["number"]).unwrap().to::<u64>());
    let is_ours = truth.blocks.iter().any(|it| it.hash == hash);
    let name =
        if is_ours && random.random() { BlockRef::Number(number) } else { BlockRef::Hash(hash) };
    let transaction =
        block.transactions().choose(random).map_or(json!(B256::ZERO), |it| it["hash"].clone());
    let transaction = B256::deserialize(transaction).unwrap();
    let (is_full, index) = (random.random(), U64::from(random.random_range(0..4)));
    let filter = Filter {
        addresses: (0..3).filter(|_| random.random()).map(emitter).collect(),
        topics: (0..random.random_range(0..3))
            .map(|_| (0..4).filter(|_| random.random()).map(B256::with_last_byte).collect())
            .collect(),
    };
    let range = number.min(HEAD).saturating_sub(random.random_range(0..12))..=number.min(HEAD);
    let mut query = json!({ "address": filter.addresses, "topics": filter.topics });
    let ours = json!(is_ours.then_some(hash));
    let (call, method, params): (Call, _, _) = match random.random_range(0..8) {
        0 => (
            Box::new(move |it| it.block(name, is_full)),
            "eth_getBlockByHash",
            json!([ours, is_full]),
        ),
        1 => (Box::new(move |it| it.block_receipts(name)), "eth_getBlockReceipts", json!([ours])),
        2 => (
            Box::new(move |it| it.transaction_count(name)),
            "eth_getBlockTransactionCountByHash",
            json!([ours]),
        ),
        3 => (
            Box::new(move |it| it.transaction_at(name, index)),
            "eth_getTransactionByBlockHashAndIndex",
            json!([ours, index]),
        ),
        4 => (
            Box::new(move |it| Ok(it.transaction(transaction, false)?.json)),
            "eth_getTransactionByHash",
            json!([transaction]),
        ),
        5 => (
            Box::new(move |it| Ok(it.receipt(transaction)?.json)),
            "eth_getTransactionReceipt",
            json!([transaction]),
        ),
        6 if is_ours => {
            query["blockHash"] = ours;
            (Box::new(move |it| it.logs_in_block(hash, &filter)), "eth_getLogs", json!([query]))
        }
        _ => {
            query["fromBlock"] = json!(U64::from(*range.start()));
            query["toBlock"] = json!(U64::from(*range.end()));
            (
                Box::new(move |it| it.logs_in_range(range.clone(), &filter)),
                "eth_getLogs",
                json!([query]),
            )
        }
    };
    (call, truth.result(method, &params).unwrap())
}

/// A node whose follower may have been given spoilt JSON with true hashes, and whose cache may hold almost nothing.
fn some_node(truth: &Model, random: &mut ChaCha8Rng) -> Node {
    let mut node = Node::at(truth);
    node.recorded = *[0, 10, 8_191].choose(random).unwrap();
    node.answers = Answers::new(CHAIN_ID, false, *[64 << 10, 8 << 20].choose(random).unwrap());
    let held = &mut node.held[random.random_range(0..3)];
    let mut spoilt = held.clone();
    spoil(&mut spoilt, random);
    let followed = |json: &Value| vouched_header(json, CHAIN_ID).map(|it| (*it, it.hash()));
    if followed(&spoilt) == followed(held) {
        *held = spoilt;
    }
    node
}

#[test]
fn each_answer_is_the_true_chains_or_an_error_whichever_backends_give_the_calls() {
    let world = World::new();
    let mut truth = world.truth.model.borrow().clone();
    let blocks = [truth.blocks.clone(), truth.abandoned.clone()].concat();
    let (mut answers, mut errors) = (0, 0);
    for seed in 0..SEEDS {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let node = some_node(&truth, random);
        let count = random.random_range(1..4);
        let backends = world.bad_backends().choose_multiple(random, count).copied().collect();
        let balancer = Balancer { backends, random: RefCell::new(random.clone()) };
        for _ in 0..CALLS_PER_SEED {
            let (call, right) = some_call(blocks.choose(random).unwrap(), &mut truth, random);
            match node.ask(&balancer, call) {
                Ok(answer) => {
                    assert_eq!(answer, right, "seed {seed}");
                    answers += 1;
                }
                Err(_) => errors += 1,
            }
        }
    }
    assert!(answers > errors / 4 && errors > answers / 10, "{answers} answers and {errors} errors");
}

#[test]
fn one_good_backend_among_bad_ones_gives_every_answer_about_the_chain() {
    let world = World::new();
    let mut truth = world.truth.model.borrow().clone();
    let one_by_one = Source { lacks: "eth_getBlockReceipts", ..Source::of(&truth) };
    let blocks = Vec::from_iter(truth.blocks.iter().filter(|it| !it.receipts.is_empty()).cloned());
    for seed in 0..SEEDS / 2 {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let mut node = some_node(&truth, random);
        node.answers = Answers::new(CHAIN_ID, false, crate::MEMORY_BYTES);
        let good = Backend::Honest(if random.random() { &world.truth } else { &one_by_one });
        let backends = vec![good, *world.bad_backends().choose(random).unwrap()];
        let balancer = Balancer { backends, random: RefCell::new(random.clone()) };
        for _ in 0..CALLS_PER_SEED {
            let (call, right) = some_call(blocks.choose(random).unwrap(), &mut truth, random);
            // Each time that the client asks again, the node goes on from what it has proved.
            let answer = (0..40).find_map(|_| node.ask(&balancer, &call).ok());
            assert_eq!(answer, Some(right), "seed {seed}");
        }
    }
}

#[test]
fn a_sound_source_gives_each_answer_at_the_first_call() {
    let mut truth = chain_of(CHAIN_ID, HEAD);
    let blocks = Vec::from_iter(truth.blocks.iter().filter(|it| !it.receipts.is_empty()).cloned());
    let random = &mut ChaCha8Rng::seed_from_u64(0);
    for lacks in ["", "eth_getBlockReceipts"] {
        let (node, source) = (Node::at(&truth), Source { lacks, ..Source::of(&truth) });
        for _ in 0..500 {
            let (call, right) = some_call(blocks.choose(random).unwrap(), &mut truth, random);
            assert_eq!(node.ask(&source, call).unwrap(), right);
        }
        assert!(!source.calls.borrow().contains(&"eth_getLogs"));
    }
}

#[test]
fn the_history_of_fees_is_the_true_chains_or_an_error_and_a_sound_source_gives_it() {
    let world = World::new();
    let mut truth = world.truth.model.borrow().clone();
    let mut answers = 0;
    for seed in 0..SEEDS {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let count = random.random_range(1..8);
        let hashes =
            Vec::from_iter(truth.blocks[truth.blocks.len() - count..].iter().map(|it| it.hash));
        let percentiles = *[&[][..], &[0.0, 20.0, 33.4, 66.0, 100.0]].choose(random).unwrap();
        let params = json!([U64::from(count), U64::from(HEAD), percentiles]);
        let right = truth.result("eth_feeHistory", &params).unwrap();
        let call = |chain: &Chain| chain.fee_history(&hashes, percentiles);
        assert_eq!(Node::at(&truth).ask(&world.truth, call).unwrap(), right, "seed {seed}");

        let node = some_node(&truth, random);
        let backends = world.bad_backends().choose_multiple(random, 3).copied().collect();
        let balancer = Balancer { backends, random: RefCell::new(random.clone()) };
        if let Ok(answer) = node.ask(&balancer, call) {
            assert_eq!(answer, right, "seed {seed}");
            answers += 1;
        }
    }
    assert!((SEEDS / 10..SEEDS).contains(&answers), "{answers} answers");
}

#[test]
fn a_trusted_source_is_still_held_to_the_roots() {
    let truth = chain_of(CHAIN_ID, 3);
    let source = Source::of(&truth);
    let liar = crate::Scripted(|method, params| {
        let mut result = source.call(method, params)?;
        if method == "eth_getBlockReceipts" {
            result[0]["logs"][0]["data"] = json!("0xff");
        }
        Ok(result)
    });
    let answer =
        Node::at(&truth).trusting().ask(&liar, |it| it.logs_in_range(1..=3, &Filter::default()));
    assert!(matches!(answer, Err(AnswerError::Contradicts(_))), "{answer:?}");
}

/// A header's encoding has no names, so both spellings have one hash.
#[test]
fn a_header_with_a_field_under_a_later_fields_name_does_not_count_as_hashed() {
    let right = chain_of(CHAIN_ID, 1).head().with_hashes();
    let mut renamed = right.clone();
    renamed["requestsHash"] = renamed["parentBeaconBlockRoot"].take();
    let json = |block| header_json(&vouched_header(block, CHAIN_ID).unwrap());
    assert_eq!(json(&renamed), None);
    assert_eq!(json(&right).unwrap()["parentBeaconBlockRoot"], right["parentBeaconBlockRoot"]);
}

#[test]
fn a_subscriber_loses_the_logs_of_the_old_branch_and_gains_those_of_the_new() {
    let world = World::new();
    let (truth, forked) = (world.truth.model.borrow().clone(), world.forked.model.borrow().clone());
    let lost = forked.blocks[26..].iter().map(|it| (it, true));
    let gained = truth.blocks[26..].iter().map(|it| (it, false));
    let mut right = Vec::new();
    for (block, is_removed) in lost.chain(gained) {
        for mut log in block.logs().cloned() {
            log["removed"] = json!(is_removed);
            right.push(log);
        }
    }
    let earlier = Node::at(&forked).head();
    for seed in 0..SEEDS / 4 {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let backends =
            vec![Backend::Honest(&world.truth), *world.bad_backends().choose(random).unwrap()];
        let balancer = Balancer { backends, random: RefCell::new(random.clone()) };
        let stream = |chain: &Chain| {
            let mut logs = Vec::<Value>::new();
            for step in chain.steps_from(&earlier).ok()? {
                let all = chain.all_logs(step.hash).ok()?;
                logs.extend(
                    all.iter().map(|it| it.to_json(step.is_removed).parse::<Value>().unwrap()),
                );
            }
            Some(logs)
        };
        let node = Node::at(&truth);
        assert_eq!(
            (0..40).find_map(|_| node.with(&balancer, stream)).as_ref(),
            Some(&right),
            "seed {seed}"
        );
    }
}
