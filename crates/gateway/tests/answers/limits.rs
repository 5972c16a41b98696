//! What has no proof, what the operator's trust changes, and what proofs cost in calls.

use std::cell::RefCell;

use alloy_consensus::proofs::calculate_receipt_root;
use alloy_consensus::{Header, Receipt, ReceiptEnvelope};
use alloy_primitives::{Address, B256, Bloom};
use larkspur_gateway::answers::{AnswerError, Answers, BlockRef, Filter, Unproved};
use larkspur_gateway::{Call, SourceError, Upstream};
use serde::Deserialize;
use serde_json::{Value, json};

use crate::model::{Block, Model, sign};
use crate::{CHAIN_ID, Node, Scripted, Source, chain_of};

fn assert_is_unproved(answer: Result<Value, AnswerError>, why: Unproved) {
    let error = answer.unwrap_err();
    assert!(matches!(error, AnswerError::Unproved(it) if it == why), "{error}");
    assert!(error.to_string().contains("--trust-root-source"));
}

#[test]
fn a_block_that_hashes_do_not_reach_is_given_only_from_a_trusted_source() {
    let chain = chain_of(CHAIN_ID, 270);
    let (node, source) = (Node::at(&chain), Source::of(&chain));
    let block =
        |node: &Node, number| node.ask(&source, |it| it.block(BlockRef::Number(number), true));
    // The node has three headers, and parent hashes are followed for 256 more.
    assert_eq!(block(&node, 11).unwrap(), chain.blocks[11].json);
    assert_is_unproved(block(&node, 10), Unproved::Unlinked(10));
    assert_eq!(block(&Node::at(&chain).trusting(), 10).unwrap(), chain.blocks[10].json);

    let recording = Node { recorded: 8_191, ..Node::at(&chain) };
    source.calls.take();
    assert_eq!(block(&recording, 10).unwrap(), chain.blocks[10].json);
    assert_eq!(source.calls.take(), ["eth_getBlockByHash"; 2]);
}

#[test]
fn a_block_is_null_by_hash_only_if_the_chain_has_another_in_its_place() {
    let mut chain = chain_of(CHAIN_ID, 3);
    let abandoned = chain.head().hash;
    chain.rewind(2);
    chain.mine(&[]);
    let node = Node::at(&chain);
    let later = chain.mine(&[]).hash;
    let source = Source::of(&chain);
    let block = |node: &Node, hash| node.ask(&source, |it| it.block(BlockRef::Hash(hash), false));
    assert_eq!(block(&node, abandoned).unwrap(), Value::Null);
    assert!(matches!(block(&node, later), Err(AnswerError::NotReached(4))));
    assert_is_unproved(block(&node, B256::ZERO), Unproved::UnknownBlock);
    let logs = node.ask(&source, |it| it.logs_in_block(abandoned, &Filter::default()));
    assert!(matches!(logs, Err(AnswerError::NotOnChain)));
    assert_eq!(block(&node.trusting(), B256::ZERO).unwrap(), Value::Null);
}

#[test]
fn a_search_that_is_too_wide_names_a_range_that_is_answered() {
    let mut chain = chain_of(CHAIN_ID, 200);
    let (node, source) = (Node::at(&chain), Source::of(&chain));
    let search =
        |node: &Node, last| node.ask(&source, |it| it.logs_in_range(1..=last, &Filter::default()));
    let error = search(&node, 200).unwrap_err().to_string();
    assert!(
        error.contains("exceed maximum block range")
            && error.contains("Try with this block range [0x1, 0xaa]"),
        "{error}"
    );
    assert!(!source.calls.take().contains(&"eth_getBlockReceipts"));
    let mut right = |last| {
        chain.result("eth_getLogs", &json!([{ "fromBlock": "0x1", "toBlock": last }])).unwrap()
    };
    assert_eq!(search(&node, 0xaa).unwrap(), right("0xaa"));

    source.calls.take();
    assert_eq!(search(&node.trusting(), 200).unwrap(), right("0xc8"));
    assert_eq!(
        source.calls.take(),
        ["eth_getBlockByNumber", "eth_getLogs", "eth_getBlockByNumber"]
    );
}

#[test]
fn a_search_fetches_only_what_the_blooms_allow_and_a_second_one_nothing() {
    let chain = chain_of(CHAIN_ID, 3);
    let (node, source) = (Node::at(&chain), Source::of(&chain));
    let quiet = Filter { addresses: vec![Address::ZERO], topics: Vec::new() };
    let of_second =
        Filter { addresses: Vec::new(), topics: vec![vec![], vec![B256::with_last_byte(2)]] };
    // The number 2 is also a first topic in block 3, whose receipts then show no match.
    let fetched = ["eth_getBlockReceipts", "eth_getBlockReceipts", "eth_getBlockByHash"];
    // The node's first search reads one block's receipts, to see whether the chain's blooms are true.
    let first = (&quiet, &["eth_getBlockReceipts"][..]);
    for (filter, calls) in [first, (&quiet, &[]), (&of_second, &fetched), (&of_second, &[])] {
        node.ask(&source, |it| it.logs_in_range(1..=3, filter)).unwrap();
        assert_eq!(source.calls.take(), calls);
    }
}

#[test]
fn a_first_search_needs_no_receipts_that_the_source_has_pruned() {
    let chain = chain_of(CHAIN_ID, 3);
    let (node, source) = (Node::at(&chain), Source::of(&chain));
    let newest = serde_json::to_string(&chain.head().receipts).unwrap();
    let pruned = Scripted(|method: &'static str, params: Value| {
        if method.contains("Receipt") && !newest.contains(params[0].as_str().unwrap()) {
            return Err(larkspur_gateway::SourceError::Refused(method, Some(4444)));
        }
        source.call(method, params)
    });
    let quiet = Filter { addresses: vec![Address::ZERO], topics: Vec::new() };
    assert_eq!(node.ask(&pruned, |it| it.logs_in_range(1..=3, &quiet)).unwrap(), json!([]));
}

/// Checks that the node answers only if it trusts a source that writes each answer as `change` leaves it.
fn assert_needs_trust(chain: &Model, change: impl Fn(&mut Value)) {
    let source = Source::of(chain);
    let foreign = Scripted(|method, params| {
        let mut result = source.call(method, params)?;
        each_object(&mut result, &change);
        Ok(result)
    });
    let receipt = chain.head().receipts.last().unwrap();
    let hash = B256::deserialize(&receipt["transactionHash"]).unwrap();
    let node = || {
        let mut node = Node::at(chain);
        node.held.iter_mut().for_each(|it| each_object(it, &change));
        node
    };
    let ask = |node: Node| node.ask(&foreign, |it| Ok(it.receipt(hash)?.json));
    assert_is_unproved(ask(node()), Unproved::Encoding);
    assert_eq!(
        ask(node().trusting()).unwrap(),
        foreign.call("eth_getTransactionReceipt", json!([hash])).unwrap()
    );
}

fn each_object(json: &mut Value, change: &impl Fn(&mut Value)) {
    if json.is_object() {
        change(json);
    }
    match json {
        Value::Object(fields) => fields.values_mut().for_each(|it| each_object(it, change)),
        Value::Array(items) => items.iter_mut().for_each(|it| each_object(it, change)),
        _ => {}
    }
}

#[test]
fn a_chain_with_headers_types_or_blob_prices_of_its_own_is_passed_on_only_from_a_trusted_source() {
    let mut chain = Model::new(CHAIN_ID, Header::default());
    chain.mine(&[sign(CHAIN_ID, 1, 0, 0), sign(CHAIN_ID, 1, 4, 0)]);
    for (name, value) in [("gasLimit", "0x1"), ("type", "0x7e"), ("blobGasPrice", "0x3b9aca00")] {
        assert_needs_trust(&chain, |object| {
            if let Some(field) = object.get_mut(name) {
                *field = json!(value);
            }
        });
    }
}

#[test]
fn a_chain_that_sets_fees_in_its_own_way_has_a_history_only_from_a_trusted_source() {
    let chain = chain_of(CHAIN_ID, 2);
    let source = Source::of(&chain);
    let hashes = [chain.blocks[1].hash, chain.head().hash];
    for (name, index, figure) in [
        ("baseFeePerGas", 2, json!("0x99")),
        ("baseFeePerBlobGas", 0, json!("0x99")),
        ("baseFeePerBlobGas", 1, json!("0x99")),
        ("baseFeePerBlobGas", 2, json!("0x99")),
        ("blobGasUsedRatio", 0, json!(0.9)),
        ("blobGasUsedRatio", 1, json!(0.9)),
    ] {
        let other = Scripted(|method, params| {
            let mut result = source.call(method, params)?;
            if method == "eth_feeHistory" {
                result[name][index] = figure.clone();
            }
            Ok(result)
        });
        let ask = |node: Node| node.ask(&other, |it| it.fee_history(&hashes, &[]));
        assert_is_unproved(ask(Node::at(&chain)), Unproved::OtherFees);
        assert_eq!(ask(Node::at(&chain).trusting()).unwrap()[name][index], figure);
    }
}

#[test]
fn a_search_asks_for_the_receipts_of_small_blocks_together_and_then_for_their_bodies() {
    struct Rounds(Source, RefCell<Vec<usize>>);
    impl Upstream for Rounds {
        fn call(&self, method: &'static str, params: Value) -> Result<Value, SourceError> {
            self.0.call(method, params)
        }

        fn call_all(&self, calls: Vec<Call>) -> Vec<Result<Value, SourceError>> {
            self.1.borrow_mut().push(calls.len());
            self.0.call_all(calls)
        }
    }
    let mut chain = Model::new(CHAIN_ID, Header::default());
    for block in 0..5 {
        chain.mine(&[sign(CHAIN_ID, 1, 5 * block, 0)]);
    }
    let node = Node {
        held: chain.blocks.iter().rev().map(Block::with_hashes).collect(),
        ..Node::at(&chain)
    };
    let source = Rounds(Source::of(&chain), RefCell::default());
    node.ask(&source, |it| it.logs_in_range(1..=5, &Filter::default())).unwrap();
    assert_eq!(source.1.take(), [5, 5]);
}

#[test]
fn proved_blocks_are_kept_only_within_the_bound() {
    let chain = chain_of(CHAIN_ID, 100);
    for (memory_bytes, keeps_all) in [(64 << 10, false), (8 << 20, true)] {
        let answers = Answers::new(CHAIN_ID, false, memory_bytes);
        let (node, source) =
            (Node { answers, recorded: 8_191, ..Node::at(&chain) }, Source::of(&chain));
        let search =
            || node.ask(&source, |it| it.logs_in_range(1..=100, &Filter::default())).unwrap();
        let logs = search();
        source.calls.take();
        assert_eq!(search(), logs);
        assert_eq!(source.calls.take().is_empty(), keeps_all);
    }
}

/// Gives headers by number from `by_number`, and lets each round through only as far as `calls_left` allows.
struct Hurried<'a> {
    chain: &'a Model,
    by_number: &'a Model,
    calls_left: std::cell::Cell<usize>,
}

impl Upstream for Hurried<'_> {
    fn call(&self, method: &'static str, params: Value) -> Result<Value, SourceError> {
        self.calls_left.set(self.calls_left.get().checked_sub(1).ok_or(SourceError::OutOfTime)?);
        let model = if method == "eth_getBlockByNumber" { self.by_number } else { self.chain };
        Ok(model.clone().result(method, &params).unwrap())
    }
}

#[test]
fn each_attempt_at_an_old_hash_gets_further_however_few_calls_it_has_time_for() {
    let (chain, other) = (chain_of(CHAIN_ID, 40), chain_of(CHAIN_ID + 1, 40));
    for by_number in [&chain, &other] {
        for calls in [1, 5, 16] {
            let node = Node::at(&chain);
            let attempt = |_| {
                let source = Hurried { chain: &chain, by_number, calls_left: calls.into() };
                node.with(&source, |it| it.hash_at(2)).ok()
            };
            assert_eq!((0..40).find_map(attempt), Some(chain.blocks[2].hash), "{calls} calls");
        }
    }
}

#[test]
fn the_logs_of_a_block_whose_header_has_an_empty_bloom_are_found() {
    let mut chain = chain_of(CHAIN_ID, 1);
    chain.false_bloom = Some(Bloom::ZERO);
    let block = chain.mine(&[sign(CHAIN_ID, 3, 0, 0)]).clone();
    let logs = Value::from_iter(block.logs().cloned());
    assert_ne!(logs, json!([]));
    let source = Source::of(&chain);
    let filter = Filter { addresses: vec![crate::model::emitter(0)], topics: Vec::new() };
    for node in [Node::at(&chain), Node::at(&chain).trusting()] {
        assert_eq!(node.ask(&source, |it| it.logs_in_range(2..=2, &filter)).unwrap(), logs);
        assert_eq!(node.ask(&source, |it| it.logs_in_block(block.hash, &filter)).unwrap(), logs);
        assert_eq!(node.with(&source, |it| it.all_logs(block.hash)).unwrap().len(), 2);
    }
}

#[test]
fn a_search_finds_the_logs_of_a_chain_whose_blooms_leave_them_out() {
    let mut chain = chain_of(CHAIN_ID, 0);
    chain.false_bloom = Some(Bloom::with_last_byte(1));
    let blocks = [1, 2].map(|key| chain.mine(&[sign(CHAIN_ID, key, 0, 0)]).clone());
    let source = Source::of(&chain);
    let filter = Filter { addresses: vec![crate::model::emitter(0)], topics: Vec::new() };
    let found = Node::at(&chain).ask(&source, |it| it.logs_in_range(0..=2, &filter));
    assert_eq!(found.unwrap(), Value::from_iter(blocks.iter().flat_map(Block::logs).cloned()));
    let found = Node::at(&chain).ask(&source, |it| it.logs_in_block(blocks[1].hash, &filter));
    assert_eq!(found.unwrap(), Value::from_iter(blocks[1].logs().cloned()));
}

#[test]
#[should_panic = "the search has missed the logs"]
fn known_issue_a_search_finds_the_logs_that_one_false_bloom_among_true_ones_leaves_out() {
    let mut chain = chain_of(CHAIN_ID, 0);
    let sound = chain.mine(&[sign(CHAIN_ID, 2, 0, 0)]).hash;
    chain.false_bloom = Some(Bloom::with_last_byte(1));
    let hash = chain.mine(&[sign(CHAIN_ID, 3, 0, 0)]).hash;
    let (node, source) = (Node::at(&chain), Source::of(&chain));
    let filter = Filter { addresses: vec![crate::model::emitter(0)], topics: Vec::new() };
    let search = |hash| node.ask(&source, |it| it.logs_in_block(hash, &filter)).unwrap();
    assert_ne!(search(sound), json!([]));
    let found = search(hash);
    assert_eq!(node.with(&source, |it| it.all_logs(hash)).unwrap().len(), 2);
    assert_ne!(search(hash), json!([]), "the bloom is still believed");
    assert_ne!(found, json!([]), "the search has missed the logs");
}

#[test]
fn a_search_of_any_address_is_passed_on_without_an_empty_list_of_addresses() {
    let chain = chain_of(CHAIN_ID, 130);
    let source = Source::of(&chain);
    let strict = Scripted(|method, params: Value| match params[0]["address"] == json!([]) {
        true => Ok(json!([])),
        false => source.call(method, params),
    });
    let node = Node::at(&chain).trusting();
    let logs = node.ask(&strict, |it| it.logs_in_range(0..=130, &Filter::default())).unwrap();
    assert_eq!(logs, Value::from_iter(chain.blocks.iter().flat_map(Block::logs).cloned()));
}

#[test]
fn blocks_without_logs_do_not_use_up_a_search_and_plain_transfers_cost_no_call() {
    let mut chain = chain_of(CHAIN_ID, 0);
    // The model's transaction with nonce 3 fails, and so has no logs.
    for key in 1..=130 {
        chain.mine(&[sign(CHAIN_ID, key, 3, 0)]);
    }
    let (node, source) = (Node::at(&chain), Source::of(&chain));
    let found = node.ask(&source, |it| it.logs_in_range(0..=130, &Filter::default()));
    assert_eq!(found.unwrap(), json!([]));

    let transfer = |number: u64| {
        let receipt =
            Receipt { status: true.into(), cumulative_gas_used: number * 21_000, logs: vec![] };
        ReceiptEnvelope::Eip1559(receipt.with_bloom())
    };
    let receipts_root = calculate_receipt_root(&[1, 2].map(transfer));
    let header = Header { receipts_root, gas_used: 42_000, ..Header::default() };
    let mut block = json!(header);
    block["hash"] = json!(header.hash_slow());
    let node = Node { held: vec![block], ..node };
    let down = Scripted(|_, _| Err(SourceError::OutOfTime));
    let found = node.ask(&down, |it| it.logs_in_range(0..=0, &Filter::default()));
    assert_eq!(found.unwrap(), json!([]));
}

#[test]
fn receipts_that_come_one_by_one_are_kept_when_the_clients_share_ends() {
    let mut chain = chain_of(CHAIN_ID, 0);
    let block = chain.mine(&Vec::from_iter((0..40).map(|it| sign(CHAIN_ID, 1, it, 0)))).clone();
    let (node, source) =
        (Node::at(&chain), Source { lacks: "eth_getBlockReceipts", ..Source::of(&chain) });
    let with_one_share = || {
        source.calls.borrow_mut().clear();
        let limited = Scripted(|method, params| {
            if source.calls.borrow().len() == 20 {
                return Err(SourceError::OverShare);
            }
            source.call(method, params)
        });
        node.ask(&limited, |it| it.block_receipts(BlockRef::Number(1))).ok()
    };
    assert_eq!([(); 3].map(|()| with_one_share()), [None, None, Some(json!(block.receipts))]);
}
