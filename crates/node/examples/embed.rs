//! Larkspur's sync engine, verifier and store inside another program: `docs/running/library.md` explains.
//!
//! The engine has no sockets, threads or clock, so a whole join fits in one loop. Here the only
//! peer is a second store; a real client would put its own network where `answer` is called.

use std::net::Ipv4Addr;
use std::path::Path;
use std::time::Instant;

use alloy_primitives::{B256, U256, keccak256};
use anyhow::{Context, Result};
use larkspur_chain::{Header, Network, TrustedHeader};
use larkspur_store::{Options, Reader, Store};
use larkspur_sync::{Action, Config, Connection, Engine, Event, Now, PeerId, Resume, Subnet};
use larkspur_trie::EMPTY_CODE;
use larkspur_wire::{Raw, Request};

const PEER: PeerId = 1;

fn main() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let (peer, header) = full_store(&dir.path().join("peer"))?;
    let mut store = Store::open(dir.path().join("ours"), Options::default())?;

    let network = Network::parse("id = 1\nroot_interval = '12s'\nretained_roots = 128")?;
    let mut engine = Engine::new(Config::new(network));
    let subnet = Subnet::of(Ipv4Addr::LOCALHOST.into());
    let mut events = vec![
        Event::Opened(Resume::of(&store)?),
        // A new store has no files that could be damaged.
        Event::FilesChecked,
        // Our own consensus says which root to trust. The peer speaks plain snap/1.
        Event::Header(header),
        Event::Connected(PEER, Connection { lark: false, subnet, dialled: true }),
    ];

    let started = Instant::now();
    let mut ready = None;
    while ready.is_none() {
        for action in engine.step(Now::since(started), std::mem::take(&mut events)) {
            events.push(match action {
                Action::Send(to, request) => Event::Message(to, answer(&peer.reader(), &request)?),
                Action::Run(job) => job.run(&mut store)?,
                Action::Ready(permission) => {
                    ready = Some(permission);
                    continue;
                }
                Action::ReportPeer(..)
                | Action::Pardon(_)
                | Action::Blame(..)
                | Action::Share { .. }
                | Action::Stale
                | Action::NeedPeers(_) => continue,
            });
        }
    }

    let (header, state) = ready
        .and_then(|ready| ready.synced(&store.reader(), Now::unix_ms()))
        .context("not synced")?;
    let account = state.account(&keccak256("account 7"))?.context("the account is missing")?;
    assert_eq!(account.balance, U256::from(7));
    println!("synced at root {}, where account 7 owns {}", header.root, account.balance);
    Ok(())
}

fn answer(peer: &Reader, request: &Raw) -> Result<Raw> {
    let (id, encoding, request) = Request::decode(request)?;
    Ok(larkspur_serve::answer(peer, &request, encoding)?.encode(id, encoding))
}

/// A store of 50,000 accounts, and the header of its root.
fn full_store(dir: &Path) -> Result<(Store, TrustedHeader)> {
    let mut accounts: Vec<_> =
        (0..50_000).map(|n| (keccak256(format!("account {n}")), n)).collect();
    accounts.sort();
    let mut store = Store::open(dir, Options::default())?;
    let mut import = store.import();
    for (key, balance) in accounts {
        import.account(key, 0, U256::from(balance), EMPTY_CODE)?;
    }
    let (root, timestamp_ms) = (import.finish()?, Now::unix_ms());
    let header = Header { network: 1, number: 1, root, timestamp_ms, ..Header::default() };
    let header = TrustedHeader::vouched(header, B256::with_last_byte(1));
    store.declare(header.clone())?;
    Ok((store, header))
}
