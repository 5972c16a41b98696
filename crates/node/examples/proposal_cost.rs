//! Times a block's proposal and commit, through the library and over JSON-RPC: `proposal_cost DIR LEAVES`.
//!
//! Half of the leaves are accounts, and half are slots of 100 contracts. So are the changes of each block, and half of
//! those go to the busiest hundredth of the keys. The ways take turns, and each block has new changes.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant, UNIX_EPOCH};

use alloy_primitives::{Address, B256, Bytes, U256, keccak256};
use anyhow::{Context, Result, ensure};
use larkspur::changes::{Change, Changes};
use larkspur::proposals::State;
use larkspur::{DataDir, HostedNode, RpcClient, Settings, admin_token};
use larkspur_chain::{Genesis, Header, Network, SecretKey, SignedHeader, address_of};
use larkspur_store::{Options, Store};
use larkspur_trie::EMPTY_CODE;
use larkspur_validator::decode_header;
use serde_json::{Value, json};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const CONTRACTS: u64 = 100;
const PATIENCE: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Way {
    LibraryList,
    RpcList,
    LibraryBlock,
    RpcBlock,
    /// The same as `LibraryBlock`, but another proposal has replaced the plan before the commit.
    LibraryBlockPlannedAgain,
}

struct Bench {
    node: HostedNode,
    client: RpcClient,
    key: SecretKey,
}

fn main() -> Result<()> {
    let [_, dir, leaves] = &Vec::from_iter(std::env::args())[..] else {
        anyhow::bail!("usage: proposal_cost DIR LEAVES");
    };
    let dir = tempfile::tempdir_in(dir)?;
    let accounts = leaves.parse::<u64>()? / 2;
    let (datadir, key) = (DataDir::from(dir.path()), larkspur_net::random_key());
    let network = load(&datadir, accounts, &key)?;
    let settings = Settings { listen: "127.0.0.1:0".parse()?, ..Settings::default() };
    let mut node = HostedNode::start(network, datadir.clone(), settings)?;
    let http = node.serve_http("127.0.0.1:0".parse()?, Default::default())?;
    let client = RpcClient::with_timeout(format!("http://{http}/").parse()?, PATIENCE);
    let bench = Bench { node, client: client.with_token(admin_token(&datadir.key()?)), key };

    println!("changes, way: median ms of the proposal, of the commit, and of both (least to most)");
    for (count, rounds) in [(200, 101), (20_000, 11)] {
        let mut times = BTreeMap::<Way, Vec<[Duration; 2]>>::new();
        for _ in 0..rounds {
            use Way::*;
            for way in [LibraryList, RpcList, LibraryBlock, RpcBlock, LibraryBlockPlannedAgain] {
                times.entry(way).or_default().push(bench.round(way, &changes(count, accounts))?);
            }
        }
        for (way, times) in times {
            let sorted = |part: fn(&[Duration; 2]) -> Duration| {
                let mut ms = Vec::from_iter(times.iter().map(|it| part(it).as_secs_f64() * 1e3));
                ms.sort_by(f64::total_cmp);
                ms
            };
            let [propose, commit, both] =
                [sorted(|it| it[0]), sorted(|it| it[1]), sorted(|it| it[0] + it[1])];
            let mid = rounds / 2;
            println!(
                "{count}, {way:?}: {:.2}, {:.2}, {:.2} ({:.2} to {:.2})",
                propose[mid],
                commit[mid],
                both[mid],
                both[0],
                both[rounds - 1]
            );
        }
    }
    Ok(())
}

impl Bench {
    fn head(&self) -> Result<State> {
        Ok(self.node.state(self.node.wait_until_caught_up(PATIENCE)?.root)?)
    }

    /// Makes one block, and returns the time of its proposal, and that of its header, signature and commit.
    fn round(&self, way: Way, changes: &Changes) -> Result<[Duration; 2]> {
        let parent = self.head()?;
        let expected = parent.propose(changes)?;
        let now_ms = UNIX_EPOCH.elapsed()?.as_millis() as u64;
        let started = Instant::now();
        let times = if matches!(way, Way::RpcList | Way::RpcBlock) {
            let input =
                if way == Way::RpcList { to_json(changes) } else { json!(expected.block()) };
            let params = Value::from([json!("latest"), input]);
            let id = self.client.call::<Value>("larkspur_propose", params)?["id"].take();
            let proposed = started.elapsed();
            let header: Bytes = self.client.call("larkspur_proposalHeader", json!([id, now_ms]))?;
            let signed = SignedHeader::sign(decode_header(&header)?.header, &[self.key]);
            let params = json!([id, Bytes::from(alloy_rlp::encode(signed))]);
            self.client.call::<B256>("larkspur_commitProposal", params)?;
            [proposed, started.elapsed() - proposed]
        } else {
            let proposal = match way {
                Way::LibraryList => parent.propose(changes)?,
                _ => parent.propose_block(expected.block().clone())?,
            };
            let proposed = started.elapsed();
            if way == Way::LibraryBlockPlannedAgain {
                parent.propose(&Changes::default())?;
            }
            let started = Instant::now();
            let signed = SignedHeader::sign(proposal.header(now_ms)?, &[self.key]);
            self.node.commit(&proposal, signed, Vec::new())?;
            [proposed, started.elapsed()]
        };
        let (head, last) = (self.head()?, changes.0.last().context("no change")?);
        ensure!(head.root() == expected.root());
        ensure!(head.account(last.address)?.map(|it| it.balance) == last.balance);
        Ok(times)
    }
}

fn address(number: u64) -> Address {
    Address::left_padding_from(&number.to_be_bytes())
}

/// `count` different numbers below `end`.
fn pick(count: usize, end: u64) -> BTreeSet<u64> {
    let mut picked = BTreeSet::new();
    while picked.len() < count {
        picked.insert(rand::random_range(0..if rand::random() { end / 100 } else { end }));
    }
    picked
}

fn changes(count: usize, accounts: u64) -> Changes {
    let value = || U256::from(rand::random::<u64>());
    let mut changes = BTreeMap::new();
    for slot in pick(count / 2, accounts) {
        let address = address(slot % CONTRACTS);
        let change = changes.entry(address).or_insert(Change { address, ..Change::default() });
        change.storage.insert(U256::from(slot / CONTRACTS), value());
    }
    for address in pick(count / 2, accounts).into_iter().map(address) {
        changes.entry(address).or_insert(Change { address, ..Change::default() }).balance =
            Some(value());
    }
    Changes(changes.into_values().collect())
}

fn to_json(changes: &Changes) -> Value {
    let change = |change: &Change| match change.balance {
        Some(balance) => {
            json!({ "address": change.address, "balance": balance, "storage": change.storage })
        }
        None => json!({ "address": change.address, "storage": change.storage }),
    };
    changes.0.iter().map(change).collect()
}

/// Makes the store at block 0, and returns its network.
fn load(datadir: &DataDir, accounts: u64, validator: &SecretKey) -> Result<Network> {
    let mut store = Store::open(datadir.state(), Options { network: 7, ..Options::default() })?;
    let keys =
        BTreeMap::from_iter((0..accounts).map(|number| (keccak256(address(number)), number)));
    let slots = (0..accounts / CONTRACTS).map(|slot| keccak256(B256::from(U256::from(slot))));
    let slots = BTreeSet::from_iter(slots);
    let mut import = store.import();
    for (key, number) in keys {
        if number < CONTRACTS {
            slots.iter().try_for_each(|slot| import.slot(key, *slot, &[7; 8]))?;
        }
        import.account(key, 1, U256::from(number), EMPTY_CODE)?;
    }
    let (root, timestamp_ms) = (import.finish()?, UNIX_EPOCH.elapsed()?.as_millis() as u64);
    let genesis = Genesis::new(7, timestamp_ms, root);
    let text = "id = 7\nroot_interval = '1m'\nretained_roots = 128";
    let network = Network {
        validators: vec![address_of(validator)],
        genesis: Some(genesis),
        ..Network::parse(text)?
    };
    let header =
        Header { network: 7, root, timestamp_ms, genesis: genesis.hash, ..Header::default() };
    store.declare(network.trust(SignedHeader::sign(header, &[*validator]))?)?;
    store.close()?;
    Ok(network)
}
