//! Makes the folders in `testing/released`. It must be built from the release whose folders they are.
//!
//!     PROGRAM=larkspur OUT=folder cargo test --release --test store make_released -- --ignored

use std::fmt::Write;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::time::Duration;

use alloy_primitives::{B256, Bytes, U256, hex, keccak256};
use larkspur_chain::{Block, TrustedHeader};
use larkspur_simfs::{Holds, SimFs, StoreFile};
use larkspur_store::{Error, NextBlock, Options, Position, SavedBlock, Sender, Store};
use larkspur_trie::{Span, Tree};

use crate::released::describe;
use crate::world::{self, World};

#[derive(alloy_rlp::RlpEncodable)]
struct Link {
    header: TrustedHeader,
    block: Bytes,
}

fn out() -> PathBuf {
    std::env::var("OUT").unwrap().into()
}

fn command(line: &str) -> Command {
    let mut command = Command::new(std::env::var("PROGRAM").unwrap());
    command.current_dir(out()).args(line.split_whitespace());
    command
}

/// Runs the program until it succeeds, since a node may still be starting.
fn run(line: &str) -> String {
    for _ in 0..100 {
        let output = command(line).output().unwrap();
        if output.status.success() {
            return String::from_utf8(output.stdout).unwrap();
        }
        std::thread::sleep(Duration::from_millis(100));
    }
    panic!("{line}: {:?}", command(line).output());
}

fn start(name: &str, port: u16, flags: &str) -> Child {
    let line = format!("run --network network.toml --datadir {name} --http 127.0.0.1:0 {flags}");
    command(&format!("{line} --listen 127.0.0.1:{port}")).spawn().unwrap()
}

fn slots(keys: impl Iterator<Item = u64>, value: u64) -> String {
    Vec::from_iter(keys.map(|key| format!(r#""{key:#066x}":"{value:#066x}""#))).join(",")
}

fn genesis() -> String {
    let mut alloc = String::new();
    for at in 1..=60 {
        let (count, code_bytes) = match at {
            1 => (700, 600),
            2 => (150, 40),
            3 => (3, 3_000),
            4 => (40, 0),
            _ => (at % 3, 0),
        };
        let (storage, code) = (slots(0..count, at), hex::encode(vec![at as u8; code_bytes]));
        let account = format!(r#""balance":"{at}","code":"0x{code}","storage":{{{storage}}}"#);
        write!(alloc, r#""{at:#042x}":{{{account}}},"#).unwrap();
    }
    format!(r#"{{"alloc":{{{}}}}}"#, alloc.trim_end_matches(','))
}

fn changes(number: u64) -> String {
    let change = |at: u64, what: String| format!(r#"{{"address":"{at:#042x}",{what}}}"#);
    let storage = |slots: String| format!(r#""storage":{{{slots}}}"#);
    let balance = |at| change(at, format!(r#""balance":{}"#, 1_000 + number));
    let mut all = Vec::from([10, 20 + number, 30 + number, 100 + number].map(balance));
    if number == 3 {
        let is_low = |key: &u64| keccak256(B256::from(U256::from(*key)))[0] % 64 < 4;
        all.push(change(1, storage(slots((0..700).filter(is_low), 0))));
        all.push(change(2, r#""clearStorage":true"#.into()));
        all.push(change(3, r#""delete":true"#.into()));
    } else if number > 4 {
        all.push(change(1, storage(slots((number..760).step_by(12), number))));
    } else {
        all.push(change(4, storage(slots(number..number + 3, 9))));
    }
    format!("[{}]", all.join(","))
}

/// Has the program make its folders, and a backup at each block. Returns blocks 1 to 6.
fn run_network() -> Vec<SavedBlock> {
    let write = |name: &str, text: String| fs::write(out().join(name), text).unwrap();
    let [first, second] = ["first", "second"].map(|name| run(&format!("key new {name}.key")));
    let new = format!("network new --id 9 --trust-period 100years --validator {first}");
    write("network.toml", run(&format!("{new} --root-interval 1h")));
    write("genesis.json", genesis());
    run("init --network network.toml --datadir node genesis.json");
    let peer = run("key enode --datadir node --at 127.0.0.1:22871");
    let mut node = start("node", 22871, "");
    let mut follower = start("follower", 22872, &format!("--peer {peer}"));
    let mut blocks = Vec::new();
    for number in 1..=6 {
        write("changes.json", changes(number));
        let flags = match number {
            1 => "--key first.key".into(),
            2 => format!("--key first.key --next-validator {second}"),
            _ => "--key second.key".to_owned(),
        };
        let json = run(&format!("block changes.json --datadir node {flags}"));
        let field =
            |name| hex::decode(json.split('"').skip_while(|it| *it != name).nth(2).unwrap());
        let signed = alloy_rlp::decode_exact(field("header").unwrap()).unwrap();
        blocks.push(SavedBlock { signed, block: field("block").unwrap().into() });
        write(&format!("block-{number}.json"), json);
        run(&format!("submit block-{number}.json --datadir node"));
        run(&format!("backup --datadir node --to source-{number}"));
        while number <= 4 && !run("verify --datadir follower").contains(&format!("block {number}"))
        {
            std::thread::sleep(Duration::from_millis(200));
        }
        if number == 4 {
            run("backup --datadir node --to backup");
            follower.kill().unwrap();
            Command::new("kill").arg(node.id().to_string()).status().unwrap();
            node.wait().unwrap();
            Command::new("cp")
                .current_dir(out())
                .args(["-a", "node", "complete"])
                .status()
                .unwrap();
            node = start("node", 22871, "");
        }
    }
    node.kill().unwrap();
    node.wait().unwrap();
    follower.wait().unwrap();
    blocks
}

fn keep(name: &str, disk: &SimFs) {
    let state = out().join(name).join("state");
    fs::create_dir_all(&state).unwrap();
    for path in disk.files() {
        fs::write(state.join(path.file_name().unwrap()), disk.read(&path)).unwrap();
    }
    fs::copy(out().join("complete/validators.rlp"), state.with_file_name("validators.rlp"))
        .unwrap();
}

#[test]
#[ignore = "it makes test data"]
fn make_released() {
    let saved = run_network();
    let options = || Options { network: 9, retained_roots: 1, ..world::options() };
    let open = |number| Store::open(out().join(format!("source-{number}/state")), options());
    let sources = Vec::from_iter((1..=6).map(|number| open(number).unwrap()));
    let source = |number: usize| &sources[number - 1];
    let header = |number: usize| -> TrustedHeader { source(number).head().unwrap() };
    let block = |number: usize| [Block::decode(&saved[number - 1].block).unwrap()];
    let chain = (1..=6).map(|at| Link { header: header(at), block: saved[at - 1].block.clone() });
    fs::write(out().join("chain.rlp"), alloy_rlp::encode(Vec::from_iter(chain))).unwrap();

    let mut world = World::sized(0, 0, 0);
    world.codes = vec![vec![1; 600].into(), vec![2; 40].into(), vec![3; 3_000].into()];
    let follow = |store: &mut Store, number| {
        store.commit(store.prepare(&block(number)).unwrap(), header(number)).unwrap();
    };
    let joined = |file_bytes, until: usize| {
        let disk = SimFs::default();
        let mut store = disk.open_store(Options { file_bytes, ..options() }).unwrap();
        world.finish(source(2), &mut store);
        store.declare(header(2)).unwrap();
        drop(store);
        let mut store = disk.open_store(options()).unwrap();
        (3..=until).for_each(|number| follow(&mut store, number));
        (disk, store)
    };

    let disk = SimFs::default();
    let mut store = disk.open_store(options()).unwrap();
    store.write(&world.range(source(3), Tree::Accounts, Span::ALL, 50)).unwrap();
    let giant = Tree::Storage(keccak256(alloy_primitives::Address::with_last_byte(1)));
    store.write(&world.range(source(3), giant, Span::ALL, 200)).unwrap();
    store.roll_forward(&block(4), NextBlock::after(&header(4))).unwrap();
    store.reader().save_blocks(&saved[5..]).unwrap();
    keep("joining", &disk);

    let (disk, mut store) = joined(8_000, 4);
    store.write(&world.range(source(6), Tree::Accounts, Span::ALL, 40)).unwrap();
    store.write(&world.range(source(6), giant, Span::ALL, 100)).unwrap();
    assert!(store.is_healing_over_base());
    keep("healing", &disk);

    let encoded = |number: usize| [(header(number), saved[number - 1].block.clone())];
    store.apply(&encoded(5), Sender::Peer).unwrap();
    assert!(store.has_base() && store.unchecked_blocks().unwrap().len() == 1);
    keep("waiting", &disk);

    let (disk, _) = joined(8_000, 4);
    let mut store =
        disk.open_store(Options { heal_bytes: 0, slack_bytes: 20_000, ..options() }).unwrap();
    for number in [6, 5, 6, 5, 6] {
        store.write(&world.range(source(number), Tree::Accounts, Span::ALL, 40)).unwrap();
        store.write(&world.range(source(number), giant, Span::ALL, 500)).unwrap();
    }
    store.reader().checkpoint().unwrap();
    assert!(matches!(store.position(), Position::Pinned(..)));
    keep("pinned", &disk);

    let (disk, _) = joined(8_000, 4);
    let mut store = disk.open_store(Options { write_bytes: 5_000, ..options() }).unwrap();
    world::write_pieces(&mut store, &block(6)).unwrap();
    store.reader().checkpoint().unwrap();
    assert!(store.must_reopen());
    keep("on-trial", &disk);

    let (disk, mut store) = joined(8_000, 3);
    store.write(&world.range(source(6), Tree::Accounts, Span::ALL, 40)).unwrap();
    store.reclaim().unwrap();
    store.apply(&encoded(4), Sender::Validator).unwrap();
    store.apply(&encoded(5), Sender::Validator).unwrap();
    assert!(!store.has_base() && store.unchecked_blocks().unwrap().len() == 2);
    keep("unchecked", &disk);

    let (disk, _) = joined(1 << 20, 4);
    let first = Path::new("/state/00000001.log");
    let is_live = |at: &usize| {
        let harmed = disk.copy();
        harmed.flip_bit(first, *at);
        harmed.repair_store(options()).unwrap().lost_pages.len() == 1
    };
    let records = StoreFile::read(&disk, first).records;
    let pages = records.iter().filter(|it| !matches!(it.holds(), Holds::Code(_)));
    disk.open_store(options()).unwrap().close().unwrap();
    disk.flip_bit(first, pages.map(|it| it.at.end - 1).find(is_live).unwrap());
    let (_, moments) = disk.record(|| disk.repair_store(options()).unwrap());
    let interrupted = Some(Error::Damaged("its repair was interrupted".into()));
    keep(
        "repairing",
        moments.iter().rfind(|it| it.copy().open_store(options()).err() == interrupted).unwrap(),
    );

    let (disk, mut store) = joined(1 << 20, 2);
    // A backup shares the first file, which keeps it from being cleaned.
    store.declare(header(2)).unwrap();
    store.reader().clone_to(Path::new("/backup")).unwrap();
    (3..=4).for_each(|number| follow(&mut store, number));
    let has = |number: u32| disk.files().contains(&format!("/state/{number:08}.log").into());
    let last = disk.files().len() as u32 + 8;
    for round in 0.. {
        store.declare(header(4)).unwrap();
        if round > 200 && !(2..last).any(has) {
            break;
        }
        assert!(round < 5_000, "{:?}", disk.files());
    }
    assert!(has(1) && store.reader().code(&keccak256(&world.codes[2])) == Ok(None));
    store.close().unwrap();
    for path in disk.files().iter().filter(|path| path.starts_with("/backup")) {
        disk.replace(path, None);
    }
    keep("aged", &disk);

    for name in crate::released::WITH_ROOT.into_iter().chain(crate::released::WITHOUT_ROOT) {
        let disk = crate::released::load(&out().join(name).join("state"));
        let store = crate::released::open(name, &disk);
        fs::write(out().join(format!("{name}.txt")), describe(&store)).unwrap();
    }
}
