//! When a transaction is called unmined, and which pending nonce is given.

use std::cell::RefCell;

use alloy_consensus::TxEnvelope;
use alloy_eips::Encodable2718;
use alloy_primitives::{B256, Bytes, keccak256};
use larkspur_gateway::answers::{AnswerError, BlockRef, Unproved};
use larkspur_gateway::{SourceError, Upstream};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};

use crate::backends::{Backend, Balancer};
use crate::model::{Model, pending, sign};
use crate::{CHAIN_ID, Node, Scripted, Source, chain_of, grow, sender};

/// It has sent nothing in the chains of `chain_of`.
const KEY: u8 = 3;

fn send(node: &Node, source: &dyn Upstream, transaction: &TxEnvelope) -> Result<B256, AnswerError> {
    node.answers.send(&transaction.encoded_2718().into(), Some(&node.head()), node, source)
}

fn receipt(
    node: &Node,
    source: &dyn Upstream,
    transaction: &TxEnvelope,
) -> Result<Value, AnswerError> {
    node.ask(source, |chain| Ok(chain.receipt(*transaction.tx_hash())?.json))
}

fn true_receipt(chain: &mut Model, transaction: &TxEnvelope) -> Value {
    chain.result("eth_getTransactionReceipt", &json!([transaction.tx_hash()])).unwrap()
}

/// A source that has all blocks of `source`, and knows no transaction by its hash.
fn without_index(source: &Source) -> impl Upstream {
    Scripted(|method, params| match method {
        "eth_getTransactionByHash" => Ok(Value::Null),
        _ => source.call(method, params),
    })
}

#[test]
fn a_hash_that_the_source_does_not_know_is_an_error_that_names_the_flag() {
    let chain = chain_of(CHAIN_ID, 3);
    let (source, unknown) = (Source::of(&chain), sign(CHAIN_ID, KEY, 0, 0));
    let error = receipt(&Node::at(&chain), &source, &unknown).unwrap_err();
    assert!(error.may_pass_soon() && error.to_string().contains("--trust-root-source"), "{error}");
    let trusting = Node::at(&chain).trusting();
    assert_eq!(receipt(&trusting, &source, &unknown).unwrap(), Value::Null);
    let late = Source::of(&chain_of(CHAIN_ID, 2));
    assert!(matches!(receipt(&trusting, &late, &unknown), Err(AnswerError::Lacks(_))));
}

#[test]
fn polls_for_a_transaction_that_was_sent_here_cost_no_call_until_it_is_mined() {
    let mut chain = chain_of(CHAIN_ID, 3);
    let (mut node, source, sent) =
        (Node::at(&chain), Source::of(&chain), sign(CHAIN_ID, KEY, 0, 0));
    assert_eq!(send(&node, &source, &sent).unwrap(), *sent.tx_hash());
    grow(&mut chain, 200, 0);
    node.move_to(&chain);
    let source = Source::of(&chain);
    assert_eq!(receipt(&node, &source, &sent).unwrap(), Value::Null);
    assert_eq!(source.calls.take(), [""; 0]);

    chain.mine(std::slice::from_ref(&sent));
    node.move_to(&chain);
    let source = Source::of(&chain);
    for calls in [&["eth_getBlockByHash", "eth_getBlockReceipts"][..], &[]] {
        assert_eq!(receipt(&node, &source, &sent).unwrap(), true_receipt(&mut chain, &sent));
        assert_eq!(source.calls.take(), calls);
    }
}

#[test]
fn a_transaction_in_the_pool_or_in_a_later_block_is_pending_and_has_no_receipt() {
    let chain = chain_of(CHAIN_ID, 3);
    for nonce in 0..6 {
        let (mut pooled, mut ahead, sent) =
            (chain.clone(), chain.clone(), sign(CHAIN_ID, KEY, nonce, 0));
        pooled.pool.push(sent.clone());
        ahead.mine(std::slice::from_ref(&sent));
        for (source, until) in [(Source::of(&pooled), None), (Source::of(&ahead), Some(4))] {
            let node = Node::at(&chain);
            let found = node.with(&source, |it| it.transaction(*sent.tx_hash(), true)).unwrap();
            assert_eq!(
                (found.json.parse::<Value>().unwrap(), found.until),
                (pending(&sent), until)
            );
            assert_eq!(receipt(&node, &source, &sent).unwrap(), Value::Null);
        }
    }
}

#[test]
fn a_late_backends_pool_does_not_make_a_mined_transaction_pending() {
    let mut chain = chain_of(CHAIN_ID, 3);
    let (mut late, mined) = (chain.clone(), sign(CHAIN_ID, KEY, 0, 0));
    late.pool.push(mined.clone());
    chain.mine(std::slice::from_ref(&mined));
    let answer =
        Node::at(&chain).with(&Source::of(&late), |it| it.transaction(*mined.tx_hash(), true));
    assert!(matches!(answer, Err(AnswerError::Lacks(_))));
}

#[test]
fn a_replaced_transaction_stays_null_until_a_reorg_mines_it() {
    let mut chain = chain_of(CHAIN_ID, 3);
    let [first, replacement] = [0, 1].map(|value| sign(CHAIN_ID, KEY, 0, value));
    let mut node = Node::at(&chain);
    node.recorded = 8_191;
    send(&node, &Source::of(&chain), &first).unwrap();
    grow(&mut chain, 5, 0);
    chain.mine(&[replacement]);
    for blocks in [0, 200] {
        grow(&mut chain, blocks, 0);
        node.move_to(&chain);
        assert_eq!(receipt(&node, &Source::of(&chain), &first).unwrap(), Value::Null);
    }
    chain.rewind(6);
    chain.mine(std::slice::from_ref(&first));
    node.move_to(&chain);
    let source = Source::of(&chain);
    assert_eq!(
        receipt(&node, &without_index(&source), &first).unwrap(),
        true_receipt(&mut chain, &first)
    );
}

#[test]
fn a_transaction_of_a_proved_block_that_the_chain_has_left_is_null_also_if_it_is_replaced() {
    let [orphaned, replacement] = [0, 1].map(|value| sign(CHAIN_ID, KEY, 0, value));
    for instead in [vec![], vec![replacement]] {
        let mut chain = chain_of(CHAIN_ID, 3);
        chain.mine(std::slice::from_ref(&orphaned));
        let mut node = Node::at(&chain);
        node.ask(&Source::of(&chain), |it| it.block_receipts(BlockRef::Number(4))).unwrap();
        chain.rewind(3);
        chain.mine(&instead);
        node.move_to(&chain);
        assert_eq!(receipt(&node, &Source::of(&chain), &orphaned).unwrap(), Value::Null);
    }
}

#[test]
fn the_hash_of_a_transaction_of_an_unknown_type_is_that_of_its_bytes() {
    let (node, bytes) = (Node::at(&chain_of(CHAIN_ID, 1)), Bytes::from([0x7b, 0xc0]));
    for hash in [keccak256(&bytes), B256::ZERO] {
        let source = Scripted(|method, _| {
            Ok(if method == "eth_chainId" { json!("0x7") } else { json!(hash) })
        });
        let sent = node.answers.send(&bytes, None, &node, &source);
        assert_eq!(sent.ok(), (!hash.is_zero()).then_some(hash));
    }
}

/// Transactions are sent, mined, replaced and taken back at random, while a client polls through bad backends.
#[test]
fn a_receipt_is_never_wrong_while_the_chain_moves_and_reorganises() {
    let (mut answers, start) = ([0, 0], chain_of(CHAIN_ID, 2));
    let rivals =
        Vec::from_iter((0..4).map(|nonce| [0, 1].map(|value| sign(CHAIN_ID, KEY, nonce, value))));
    for seed in 0..150 {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let (mut chain, mut node, mut past) =
            (start.clone(), Node::at(&start), vec![Source::of(&start)]);
        for _ in 0..20 {
            if random.random_ratio(1, 5) {
                chain.rewind(random.random_range(2..chain.blocks.len()));
            }
            let next = rivals.get(chain.nonce(sender(KEY), chain.blocks.len() - 1) as usize);
            chain.mine(&Vec::from_iter(
                next.filter(|_| random.random()).and_then(|it| it.choose(random)).cloned(),
            ));
            node.move_to(&chain);
            past.push(Source::of(&chain));
            let (now, earlier) = (past.last().unwrap(), past.choose(random).unwrap());
            let backends = vec![Backend::Honest(earlier), Backend::Lying(now), Backend::Empty];
            let balancer = Balancer { backends, random: RefCell::new(random.clone()) };
            send(&node, now, rivals.as_flattened().choose(random).unwrap()).unwrap();
            for transaction in rivals.as_flattened().choose_multiple(random, 3) {
                if let Ok(answer) = receipt(&node, &balancer, transaction) {
                    assert_eq!(answer, true_receipt(&mut chain, transaction), "seed {seed}");
                    answers[usize::from(answer.is_null())] += 1;
                }
            }
        }
    }
    assert!(answers.iter().all(|count| *count > 500), "{answers:?}");
}

#[test]
fn a_pending_nonce_is_given_only_as_far_as_signed_transactions_account_for_it() {
    let chain = chain_of(CHAIN_ID, 3);
    let (node, source) = (Node::at(&chain), Source::of(&chain));
    let nonce = |source: &dyn Upstream| node.with(source, |it| it.pending_nonce(sender(KEY), 0));
    assert_eq!(nonce(&source).unwrap(), 0);
    send(&node, &source, &sign(CHAIN_ID, KEY, 0, 0)).unwrap();
    assert_eq!(nonce(&source).unwrap(), 1);
    let late_backend = Source::of(&chain);
    let refused = nonce(&late_backend);
    assert!(matches!(refused, Err(AnswerError::Unproved(Unproved::MissingFromPool(0)))));

    source.model.borrow_mut().pool.push(sign(CHAIN_ID, KEY, 1, 0));
    let with_pool_of = |chain_id| {
        let source = &source;
        Scripted(move |method, params| match method {
            "txpool_contentFrom" => {
                Ok(json!({ "pending": { "1": pending(&sign(chain_id, KEY, 1, 0)) } }))
            }
            _ => source.call(method, params),
        })
    };
    for refused in [nonce(&source), nonce(&with_pool_of(CHAIN_ID + 1))] {
        assert!(matches!(refused, Err(AnswerError::Unproved(Unproved::UnseenTransactions))));
    }
    assert_eq!(
        Node::at(&chain).trusting().with(&source, |it| it.pending_nonce(sender(KEY), 0)).unwrap(),
        2
    );
    assert_eq!(nonce(&with_pool_of(CHAIN_ID)).unwrap(), 2);
}

#[test]
fn a_refused_transaction_accounts_for_no_nonce_and_another_hash_is_no_success() {
    let mut chain = chain_of(CHAIN_ID, 3);
    let (node, sent) = (Node::at(&chain), sign(CHAIN_ID, KEY, 0, 0));
    chain.pool.push(sign(CHAIN_ID, KEY, 0, 1));
    let source = Source::of(&chain);
    let refusing = Source { lacks: "eth_sendRawTransaction", ..Source::of(&chain) };
    assert!(matches!(
        send(&node, &refusing, &sent),
        Err(AnswerError::Source(SourceError::NoMethod(..)))
    ));
    assert!(node.with(&source, |it| it.pending_nonce(sender(KEY), 0)).is_err());
    let lying = Scripted(|method, params| match method {
        "eth_sendRawTransaction" => Ok(json!(B256::ZERO)),
        _ => source.call(method, params),
    });
    assert!(matches!(send(&node, &lying, &sent), Err(AnswerError::MaybeSent(_))));
}

#[test]
fn a_send_that_fails_keeps_the_pending_nonce_from_its_sender_for_three_blocks_at_most() {
    let unclear = SourceError::Refused("eth_sendRawTransaction", Some(-32000));
    for (failure, blocks) in [(unclear, 3), (SourceError::Paused, 0)] {
        let mut chain = chain_of(CHAIN_ID, 2);
        let (mut node, source) = (Node::at(&chain), Source::of(&chain));
        let failing = Scripted(|method, params| match method {
            "eth_sendRawTransaction" => Err(failure.clone()),
            _ => source.call(method, params),
        });
        send(&node, &failing, &sign(CHAIN_ID, KEY, 0, 0)).unwrap_err();
        let nonce = |node: &Node| node.with(&source, |it| it.pending_nonce(sender(KEY), 0)).ok();
        for _ in 0..blocks {
            assert_eq!(nonce(&node), None);
            chain.mine(&[]);
            node.move_to(&chain);
        }
        assert_eq!(nonce(&node), Some(0));
    }
}
