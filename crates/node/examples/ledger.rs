//! A ledger's own node: it joins a network, executes signed transactions with revm, and commits the result.
//! `docs/running/library.md` explains each step.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::{Duration, UNIX_EPOCH};

use alloy_consensus::transaction::SignerRecoverable;
use alloy_consensus::{SignableTransaction, Signed, TxEip1559};
use alloy_primitives::{Address, B256, Bytes, Signature, TxKind, U256, bytes, keccak256};
use anyhow::{Result, anyhow, ensure};
use larkspur::changes::{Change, Changes};
use larkspur::proposals::{Proposal, ProposalError, State};
use larkspur::signing::{Consent, Signers};
use larkspur::{DataDir, HostedNode, Settings, dump};
use larkspur_chain::{AccountState, Genesis, Network, SecretKey, SignedHeader, address_of};
use larkspur_evm::Code;
use larkspur_validator::Record;
use revm::context::TxEnv;
use revm::database::{CacheDB, DBErrorMarker};
use revm::primitives::hardfork::SpecId;
use revm::state::{Account, AccountInfo, Bytecode};
use revm::{Context, DatabaseCommit, DatabaseRef, ExecuteEvm, MainBuilder, MainContext};
use secp256k1::Message;
use secp256k1::ecdsa::RecoverableSignature;
use serde_json::json;

const CHAIN_ID: u64 = 7;
const PATIENCE: Duration = Duration::from_secs(120);

/// Deploys a contract that adds one to its slot 0 whenever it is called.
const COUNTER: Bytes = bytes!("675f546001015f55005f5260086018f3");

fn main() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let (validator, alice) = (new_validator(dir.path())?, larkspur_net::random_key());
    let (network, founder) = found_network(&dir.path().join("founder"), &validator, &alice)?;

    // Our node has an empty folder, and gets the state from its peer.
    let settings = Settings { peers: vec![founder.backend().status().enode], ..on_loopback()? };
    let node = HostedNode::start(network, dir.path().join("ours").into(), settings)?;
    let head = node.wait_until_synced(PATIENCE).map_err(|why| anyhow!("not synced: {why}"))?;
    println!("joined at block {}", head.number);

    // The second block is executed on the first, before either has a header.
    let (bob, counter) = (Address::repeat_byte(0xb0), address_of(&alice).create(0));
    let first = [
        sign(&alice, 0, TxKind::Create, 0, COUNTER),
        sign(&alice, 1, bob.into(), 500, Bytes::new()),
    ];
    let second = [2, 3].map(|nonce| sign(&alice, nonce, counter.into(), 0, Bytes::new()));
    let one = execute(&node.state(head.root)?, head.number + 1, &first)?;
    let two = execute(&one, head.number + 2, &second)?;
    ensure!(two.slot(counter, U256::ZERO)? == U256::from(2));

    commit(&node, &one, &validator)?;
    commit(&node, &two, &validator)?;

    // The other node has executed nothing. It has applied the blocks, and checked their roots.
    let head = founder.wait_for_block(head.number + 2, PATIENCE).map_err(|why| anyhow!("{why}"))?;
    let state = founder.state(head.root)?;
    ensure!(head.root == two.root());
    ensure!(state.slot(counter, U256::ZERO)? == U256::from(2));
    ensure!(state.account(bob)?.map(|bob| bob.balance) == Some(U256::from(500)));
    ensure!(state.commitment()? == hash_of(&second));
    println!(
        "the other node has block {} with root {}, and the counter is 2",
        head.number, head.root
    );
    Ok(())
}

/// Stands in for consensus. A real one has other validators check the block, and gathers their signatures.
fn commit(node: &HostedNode, proposal: &Proposal, validator: &Signers) -> Result<()> {
    let unsigned = SignedHeader::unsigned(proposal.header(now_ms()?)?, Vec::new());
    Ok(node.commit(proposal, validator.sign(unsigned, Consent::default())?, Vec::new())?)
}

/// What `larkspur key new` does: a key, and the record that keeps it from signing one number twice.
fn new_validator(dir: &Path) -> Result<Signers> {
    let (key, record) = (larkspur_net::random_key(), dir.join("validator.signed"));
    std::fs::write(&record, Record::new(address_of(&key), 0).to_text())?;
    let mut signers = Signers::default();
    signers.add(key, record)?;
    Ok(signers)
}

/// Runs `transactions` on `parent`, and proposes what they change as block `number`.
fn execute(parent: &State, number: u64, transactions: &[Signed<TxEip1559>]) -> Result<Proposal> {
    let mut db = CacheDB::new(Database(parent));
    let mut changes = BTreeMap::new();
    for signed in transactions {
        let tx = signed.tx();
        let tx = TxEnv {
            tx_type: 2,
            caller: SignerRecoverable::recover_signer(signed)?,
            chain_id: Some(tx.chain_id),
            nonce: tx.nonce,
            kind: tx.to,
            value: tx.value,
            data: tx.input.clone(),
            access_list: tx.access_list.clone(),
            gas_limit: tx.gas_limit,
            gas_price: tx.max_fee_per_gas,
            gas_priority_fee: Some(tx.max_priority_fee_per_gas),
            ..TxEnv::default()
        };
        let context = Context::mainnet()
            .modify_cfg_chained(|cfg| {
                cfg.chain_id = CHAIN_ID;
                cfg.set_spec_and_mainnet_gas_params(SpecId::OSAKA);
            })
            .modify_block_chained(|block| block.number = U256::from(number));
        let touched = context.with_db(&mut db).build_mainnet().transact(tx)?.state;
        for (&address, account) in touched.iter().filter(|(_, account)| account.is_touched()) {
            let old = db.basic_ref(address)?.unwrap_or_default();
            let change = changes.entry(address).or_insert(Change { address, ..Change::default() });
            add_to(change, &old, account);
        }
        db.commit(touched);
    }
    let mut changes = Changes(changes.into_values().collect());
    changes.set_commitment(hash_of(transactions));
    Ok(parent.propose(&changes)?)
}

/// Adds what one transaction has made of the `old` account to the block's `change` of that account.
fn add_to(change: &mut Change, old: &AccountInfo, new: &Account) {
    let address = change.address;
    if new.is_selfdestructed() || new.is_empty() {
        *change = Change { address, delete: true, ..Change::default() };
        return;
    }
    if change.delete || new.is_created() {
        *change =
            Change { address, clear_storage: true, code: Some(Bytes::new()), ..Change::default() };
    }
    change.balance = Some(new.info.balance);
    change.nonce = Some(new.info.nonce);
    if new.info.code_hash != old.code_hash {
        change.code = new.info.code.as_ref().map(Bytecode::original_bytes);
    }
    let slots = new.changed_storage_slots();
    change.storage.extend(slots.map(|(slot, value)| (*slot, value.present_value)));
}

/// What this ledger has each root commit to.
fn hash_of(transactions: &[Signed<TxEip1559>]) -> B256 {
    keccak256(Vec::from_iter(transactions.iter().flat_map(|tx| tx.hash().0)))
}

/// A held root or a proposal, as revm reads it.
struct Database<'a>(&'a State);

#[derive(Debug, thiserror::Error)]
#[error(transparent)]
struct ReadError(#[from] ProposalError);

impl DBErrorMarker for ReadError {}

impl DatabaseRef for Database<'_> {
    type Error = ReadError;

    fn basic_ref(&self, address: Address) -> Result<Option<AccountInfo>, ReadError> {
        let Some(AccountState { nonce, balance, code_hash }) = self.0.account(address)? else {
            return Ok(None);
        };
        let code = Code::from(self.0.code(address)?);
        Ok(Some(AccountInfo::new(balance, nonce, code_hash, code.into())))
    }

    fn code_by_hash_ref(&self, _: B256) -> Result<Bytecode, ReadError> {
        unreachable!("each account comes with its code")
    }

    fn storage_ref(&self, address: Address, slot: U256) -> Result<U256, ReadError> {
        Ok(self.0.slot(address, slot)?)
    }

    /// A node lacks the headers from before its join, so a ledger that wants these hashes keeps them in its state.
    fn block_hash_ref(&self, _: u64) -> Result<B256, ReadError> {
        Ok(B256::ZERO)
    }
}

fn sign(key: &SecretKey, nonce: u64, to: TxKind, wei: u64, input: Bytes) -> Signed<TxEip1559> {
    let value = U256::from(wei);
    let tx = TxEip1559 {
        chain_id: CHAIN_ID,
        nonce,
        to,
        value,
        input,
        gas_limit: 200_000,
        ..TxEip1559::default()
    };
    let digest = Message::from_digest(tx.signature_hash().0);
    let (id, rs) = RecoverableSignature::sign_ecdsa_recoverable(digest, key).serialize_compact();
    tx.into_signed(Signature::from_bytes_and_parity(&rs, id.to_u8() == 1))
}

/// What `larkspur network new` and `larkspur init` do, and a first block: no node joins at the genesis.
fn found_network(
    dir: &Path,
    validator: &Signers,
    rich: &SecretKey,
) -> Result<(Network, HostedNode)> {
    let validators = validator.addresses()[0];
    let mut network = Network::parse(&format!(
        "id = {CHAIN_ID}\nroot_interval = '1m'\nretained_roots = 128\nvalidators = ['{validators}']"
    ))?;
    let genesis = json!({ "alloc": { address_of(rich).to_string(): { "balance": "1000000" } } });
    let datadir = DataDir::from(dir);
    let header = dump::load(genesis.to_string().as_bytes(), &datadir, &network, now_ms()?)?;
    network.genesis = Some(Genesis { hash: header.genesis, timestamp_ms: header.timestamp_ms });

    let founder = HostedNode::start(network.clone(), datadir, on_loopback()?)?;
    let genesis = founder.state(founder.wait_until_caught_up(PATIENCE)?.root)?;
    commit(&founder, &genesis.propose(&Changes::default())?, validator)?;
    Ok((network, founder))
}

fn on_loopback() -> Result<Settings> {
    Ok(Settings { listen: "127.0.0.1:0".parse()?, ..Settings::default() })
}

fn now_ms() -> Result<u64> {
    Ok(UNIX_EPOCH.elapsed()?.as_millis() as u64)
}
