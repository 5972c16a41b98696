//! An Ethereum node with real hashes and signatures, which executes nothing.
//!
//! Its JSON is written by alloy's RPC types, which the gateway does not use. The node's tests of real processes
//! have this file too.

use alloy_consensus::proofs::{
    calculate_ommers_root, calculate_receipt_root, calculate_transaction_root,
    calculate_withdrawals_root,
};
use alloy_consensus::transaction::{Recovered, SignerRecoverable, TransactionInfo};
use alloy_consensus::{
    BlockBody, Eip658Value, Header, Receipt, ReceiptEnvelope, SignableTransaction,
    Transaction as _, TxEip1559, TxEip2930, TxEip4844, TxEip7702, TxEnvelope, TxLegacy,
    TypedTransaction,
};
use alloy_eips::eip2930::{AccessList, AccessListItem};
use alloy_eips::eip4895::Withdrawal;
use alloy_eips::eip7702::Authorization;
use alloy_eips::{Decodable2718, eip4844};
use alloy_primitives::{Address, B256, Bloom, Bytes, Log, Signature, TxKind, U64, U256};
use alloy_rlp::Encodable;
use alloy_rpc_types_eth as rpc;
use secp256k1::ecdsa::RecoverableSignature;
use secp256k1::{Message, SecretKey};
use serde::Deserialize;
use serde_json::{Value, json};

const BASE_FEE: u64 = 7;

/// The contract that logs in each transaction whose nonce, divided by three, leaves `remainder`.
pub(crate) fn emitter(remainder: u64) -> Address {
    Address::repeat_byte(0xe0 + remainder as u8)
}

/// A transaction of the account with this `key`. Six nonces in a row have each type, with and without a chain id.
pub(crate) fn sign(chain_id: u64, key: u8, nonce: u64, value: u64) -> TxEnvelope {
    let (to, value, gas_limit) = (emitter(nonce % 3), U256::from(value), 90_000);
    let input = Bytes::from(vec![key; nonce as usize % 70]);
    let access_list =
        AccessList(vec![AccessListItem { address: to, storage_keys: vec![B256::ZERO] }]);
    let (max_fee_per_gas, max_priority_fee_per_gas) = (10, u128::from(nonce % 5));
    let legacy = TxLegacy {
        chain_id: None,
        nonce,
        gas_price: 9,
        gas_limit,
        to: TxKind::Create,
        value,
        input: input.clone(),
    };
    let authorization = Authorization { chain_id: U256::ZERO, address: to, nonce }
        .into_signed(Signature::test_signature());
    let unsigned: TypedTransaction = match nonce % 6 {
        0 => TxEip1559 {
            chain_id,
            nonce,
            gas_limit,
            max_fee_per_gas,
            max_priority_fee_per_gas,
            to: to.into(),
            value,
            access_list,
            input,
        }
        .into(),
        1 => TxLegacy { chain_id: Some(chain_id), to: to.into(), ..legacy }.into(),
        2 => TxEip2930 {
            chain_id,
            nonce,
            gas_price: 8,
            gas_limit,
            to: TxKind::Create,
            value,
            access_list,
            input,
        }
        .into(),
        3 => legacy.into(),
        4 => TxEip4844 {
            chain_id,
            nonce,
            gas_limit,
            max_fee_per_gas,
            to,
            value,
            blob_versioned_hashes: vec![B256::repeat_byte(1)],
            max_fee_per_blob_gas: 99,
            ..Default::default()
        }
        .into(),
        _ => TxEip7702 {
            chain_id,
            nonce,
            gas_limit,
            max_fee_per_gas,
            to,
            value,
            authorization_list: vec![authorization],
            ..Default::default()
        }
        .into(),
    };
    let key = SecretKey::from_secret_bytes([key; 32]).unwrap();
    let digest = Message::from_digest(unsigned.signature_hash().0);
    let (id, bytes) =
        RecoverableSignature::sign_ecdsa_recoverable(digest, &key).serialize_compact();
    unsigned.into_envelope(Signature::from_bytes_and_parity(&bytes, u8::from(id) == 1))
}

#[derive(Clone)]
pub(crate) struct Block {
    pub hash: B256,
    /// With whole transactions.
    pub json: Value,
    pub receipts: Vec<Value>,
    uncles: Vec<Value>,
}

impl Block {
    pub(crate) fn transactions(&self) -> &[Value] {
        self.json["transactions"].as_array().unwrap()
    }

    pub(crate) fn with_hashes(&self) -> Value {
        let mut json = self.json.clone();
        json["transactions"] = self.transactions().iter().map(|it| it["hash"].clone()).collect();
        json
    }

    pub(crate) fn logs(&self) -> impl Iterator<Item = &Value> {
        self.receipts.iter().flat_map(|it| it["logs"].as_array().unwrap())
    }
}

/// A clone is a backend that is where this one was, and can go on along a branch of its own.
#[derive(Clone)]
pub(crate) struct Model {
    pub chain_id: u64,
    pub blocks: Vec<Block>,
    /// Those that it has left, and still gives by hash.
    pub abandoned: Vec<Block>,
    pub pool: Vec<TxEnvelope>,
    /// What the next block has, but for its number, its parent and what its body decides.
    pub template: Header,
    /// The bloom of the next blocks, if that is not to be the right one.
    pub false_bloom: Option<Bloom>,
}

impl Model {
    pub(crate) fn new(chain_id: u64, template: Header) -> Self {
        let mut model = Self {
            chain_id,
            blocks: Vec::new(),
            abandoned: Vec::new(),
            pool: Vec::new(),
            template,
            false_bloom: None,
        };
        model.mine(&[]);
        model
    }

    pub(crate) fn head(&self) -> &Block {
        self.blocks.last().unwrap()
    }

    /// Leaves the blocks after `number`. Those that follow differ from them even if they are empty.
    pub(crate) fn rewind(&mut self, number: usize) {
        self.abandoned.extend(self.blocks.drain(number + 1..));
        self.template.mix_hash = B256::with_last_byte(self.abandoned.len() as u8);
    }

    pub(crate) fn mine(&mut self, transactions: &[TxEnvelope]) -> &Block {
        self.pool.retain(|it| !transactions.contains(it));
        let number = self.blocks.len() as u64;
        let receipts = receipts_for(transactions, number);
        let uncle = Header { number, extra_data: vec![1].into(), ..Header::default() };
        let uncles = if number % 7 == 6 { vec![uncle] } else { vec![] };
        let withdrawal =
            Withdrawal { index: number, validator_index: 1, address: emitter(9), amount: 5 };
        let withdrawals = vec![withdrawal; number as usize % 2];
        let bloom = receipts.iter().fold(Bloom::ZERO, |bloom, it| bloom | *it.logs_bloom());
        let header = Header {
            number,
            parent_hash: self.blocks.last().map_or(B256::ZERO, |it| it.hash),
            transactions_root: calculate_transaction_root(transactions),
            receipts_root: calculate_receipt_root(&receipts),
            ommers_hash: calculate_ommers_root(&uncles),
            withdrawals_root: Some(calculate_withdrawals_root(&withdrawals)),
            logs_bloom: self.false_bloom.unwrap_or(bloom),
            base_fee_per_gas: Some(BASE_FEE),
            gas_used: receipts.last().map_or(0, ReceiptEnvelope::cumulative_gas_used),
            blob_gas_used: Some(transactions.iter().filter_map(|it| it.blob_gas_used()).sum()),
            excess_blob_gas: Some(self.template.excess_blob_gas.unwrap_or(0)),
            parent_beacon_block_root: Some(B256::repeat_byte(3)),
            gas_limit: 30_000_000,
            ..self.template.clone()
        };
        let body = BlockBody {
            transactions: transactions.to_vec(),
            ommers: uncles,
            withdrawals: Some(withdrawals.into()),
        };
        self.blocks.push(describe(header, body, &receipts));
        self.head()
    }

    /// The nonce of `sender` after the block `number`.
    pub(crate) fn nonce(&self, sender: Address, number: usize) -> u64 {
        let sender = json!(sender);
        self.blocks[..=number]
            .iter()
            .flat_map(Block::transactions)
            .filter(|it| it["from"] == sender)
            .count() as u64
    }

    /// The result of a call, unless it lacks the method.
    pub(crate) fn result(&mut self, method: &str, params: &Value) -> Option<Value> {
        let first = &params[0];
        let block = self.block(first);
        let index = U64::deserialize(&params[1]).map_or(0, |it| it.to::<usize>());
        Some(match method {
            "eth_chainId" => json!(U64::from(self.chain_id)),
            "eth_getBlockByHash" | "eth_getBlockByNumber" if params[1] == true => {
                json!(block.map(|it| &it.json))
            }
            "eth_getBlockByHash" | "eth_getBlockByNumber" => json!(block.map(Block::with_hashes)),
            "eth_getBlockReceipts" => json!(block.map(|it| &it.receipts)),
            "eth_getBlockTransactionCountByHash" => {
                json!(block.map(|it| U64::from(it.receipts.len())))
            }
            "eth_getUncleByBlockHashAndIndex" => json!(block.and_then(|it| it.uncles.get(index))),
            "eth_getTransactionByBlockHashAndIndex" => {
                json!(block.and_then(|it| it.transactions().get(index)))
            }
            "eth_getTransactionByHash" => {
                let mined = self
                    .blocks
                    .iter()
                    .flat_map(Block::transactions)
                    .find(|it| it["hash"] == *first);
                let pooled =
                    || self.pool.iter().find(|it| json!(it.tx_hash()) == *first).map(pending);
                json!(mined.cloned().or_else(pooled))
            }
            "eth_getTransactionReceipt" => {
                json!(
                    self.blocks
                        .iter()
                        .flat_map(|it| &it.receipts)
                        .find(|it| it["transactionHash"] == *first)
                )
            }
            "eth_getTransactionCount" => {
                let sender = Address::deserialize(first).ok()?;
                let pooled = self.pool.iter().filter(|it| it.recover_signer().unwrap() == sender);
                let mined = self.nonce(sender, self.blocks.len() - 1);
                json!(U64::from(pooled.map(|it| it.nonce() + 1).fold(mined, u64::max)))
            }
            "eth_sendRawTransaction" => {
                self.pool
                    .push(TxEnvelope::decode_2718_exact(&Bytes::deserialize(first).ok()?).ok()?);
                json!(self.pool.last()?.tx_hash())
            }
            "eth_getLogs" => self.logs(first),
            "eth_feeHistory" => self.fees(params),
            _ => return None,
        })
    }

    fn block(&self, name: &Value) -> Option<&Block> {
        if name == "latest" {
            return Some(self.head());
        }
        let by_hash =
            || self.blocks.iter().chain(&self.abandoned).find(|it| it.json["hash"] == *name);
        self.blocks.iter().find(|it| it.json["number"] == *name).or_else(by_hash)
    }

    /// A base fee of 7 cannot fall, and no block here is half full.
    fn fees(&self, params: &Value) -> Value {
        let number = |json: &Value| U64::deserialize(json).unwrap().to::<u64>();
        let (count, end) = (number(&params[0]) as usize, number(&params[1]) as usize + 1);
        let Some(blocks) = self.blocks.get(end - count..end) else { return Value::Null };
        let field = |name| blocks.iter().map(move |it| number(&it.json[name]));
        let mut excesses = Vec::from_iter(field("excessBlobGas"));
        let used = field("blobGasUsed").next_back().unwrap();
        excesses.push(eip4844::calc_excess_blob_gas(excesses[count - 1], used));
        let tips = |block: &Block| {
            // The tip of each unit of gas, lowest first.
            let mut tips = Vec::new();
            for receipt in &block.receipts {
                let tip = number(&receipt["effectiveGasPrice"]) - BASE_FEE;
                tips.push(vec![tip; number(&receipt["gasUsed"]) as usize]);
            }
            tips.sort();
            let tips = tips.concat();
            let at = |percentile: &Value| {
                let units = (tips.len() as f64 * percentile.as_f64().unwrap() / 100.0) as usize;
                u128::from(tips.get(units.saturating_sub(1)).copied().unwrap_or(0))
            };
            Vec::from_iter(params[2].as_array().unwrap().iter().map(at))
        };
        json!(rpc::FeeHistory {
            oldest_block: (end - count) as u64,
            base_fee_per_gas: vec![BASE_FEE.into(); count + 1],
            gas_used_ratio: field("gasUsed").map(|it| it as f64 / 30e6).collect(),
            base_fee_per_blob_gas: excesses.into_iter().map(eip4844::calc_blob_gasprice).collect(),
            blob_gas_used_ratio: field("blobGasUsed").map(|it| it as f64 / 786_432.0).collect(),
            reward: (params[2] != json!([])).then(|| blocks.iter().map(tips).collect()),
        })
    }

    fn logs(&self, query: &Value) -> Value {
        let filter = rpc::Filter::deserialize(query).unwrap();
        let range = filter.get_from_block().unwrap_or(0) as usize
            ..=filter.get_to_block().unwrap_or(0) as usize;
        let blocks = match query.get("blockHash") {
            Some(hash) => Vec::from_iter(self.block(hash)),
            None => range.filter_map(|number| self.blocks.get(number)).collect(),
        };
        let is_wanted = |log: &&Value| filter.matches(&Log::deserialize(*log).unwrap());
        blocks.into_iter().flat_map(Block::logs).filter(is_wanted).cloned().collect()
    }
}

fn receipts_for(transactions: &[TxEnvelope], number: u64) -> Vec<ReceiptEnvelope> {
    let mut cumulative_gas_used = 0;
    let receipt = |transaction: &TxEnvelope| {
        let nonce = transaction.nonce();
        cumulative_gas_used += 21_000 + nonce;
        let topics =
            vec![B256::with_last_byte(nonce as u8 % 4), B256::with_last_byte(number as u8)];
        let log = Log::new_unchecked(emitter(nonce % 3), topics, vec![number as u8; 3].into());
        let (status, logs) = match nonce % 5 {
            3 => (Eip658Value::Eip658(false), vec![]),
            4 => (Eip658Value::PostState(B256::repeat_byte(4)), vec![log]),
            _ => (Eip658Value::Eip658(true), vec![log; 2]),
        };
        ReceiptEnvelope::from_typed(
            transaction.tx_type(),
            Receipt { status, cumulative_gas_used, logs }.with_bloom(),
        )
    };
    transactions.iter().map(receipt).collect()
}

/// A transaction at `place`, with the nulls that go-ethereum writes and alloy leaves out.
fn transaction_json(transaction: &TxEnvelope, place: TransactionInfo) -> Value {
    let recovered =
        Recovered::new_unchecked(transaction.clone(), transaction.recover_signer().unwrap());
    let mut json = json!(rpc::Transaction::from_transaction(recovered, place));
    for name in ["to", "blockTimestamp"] {
        json[name] = json[name].take();
    }
    json
}

pub(crate) fn pending(transaction: &TxEnvelope) -> Value {
    transaction_json(transaction, TransactionInfo::default())
}

fn describe(header: Header, body: BlockBody<TxEnvelope>, receipts: &[ReceiptEnvelope]) -> Block {
    let hash = header.hash_slow();
    let (block_hash, block_number, block_timestamp) =
        (Some(hash), Some(header.number), Some(header.timestamp));
    let (mut transactions, mut described) = (Vec::new(), Vec::new());
    let (mut log_count, mut gas_before) = (0, 0);
    for (index, (transaction, receipt)) in (0..).zip(body.transactions.iter().zip(receipts)) {
        let (transaction_hash, transaction_index) = (*transaction.tx_hash(), Some(index));
        let place = TransactionInfo {
            hash: None,
            index: transaction_index,
            block_hash,
            block_number,
            base_fee: Some(BASE_FEE),
            block_timestamp,
        };
        transactions.push(transaction_json(transaction, place));
        let from = transaction.recover_signer().unwrap();
        let inner = receipt.clone().map_logs(|inner| {
            let log_index = Some(log_count);
            log_count += 1;
            rpc::Log {
                inner,
                block_hash,
                block_number,
                block_timestamp,
                transaction_hash: Some(transaction_hash),
                transaction_index,
                log_index,
                removed: false,
            }
        });
        described.push(json!(rpc::TransactionReceipt {
            inner,
            transaction_hash,
            transaction_index,
            block_hash,
            block_number,
            gas_used: receipt.cumulative_gas_used() - gas_before,
            effective_gas_price: transaction.effective_gas_price(Some(BASE_FEE)),
            blob_gas_used: transaction.blob_gas_used(),
            blob_gas_price: transaction
                .blob_gas_used()
                .and(header.excess_blob_gas)
                .map(eip4844::calc_blob_gasprice),
            from,
            to: transaction.to(),
            contract_address: transaction.is_create().then(|| from.create(transaction.nonce())),
        }));
        gas_before = receipt.cumulative_gas_used();
    }
    let uncles = Vec::from_iter(body.ommers.iter().map(|it| json!(rpc::Header::new(it.clone()))));
    let mut json = json!(rpc::Header::new(header.clone()));
    json["transactions"] = transactions.into();
    json["uncles"] = uncles.iter().map(|it| it["hash"].clone()).collect();
    json["withdrawals"] = json!(body.withdrawals);
    json["size"] = json!(U64::from(body.into_block(header).length()));
    Block { hash, json, receipts: described, uncles }
}
