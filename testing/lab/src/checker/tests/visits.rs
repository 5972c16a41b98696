use alloy_primitives::{B256, Bytes, U64, U256, keccak256};
use larkspur_chain::TrustedHeader;
use larkspur_state::{Leaf, Model, SplitMix, Topic};
use larkspur_store::{Options, Store};
use larkspur_trie::{Account, EMPTY_ROOT, Tree};
use larkspur_wire::{Encoding, Request, Response};
use serde_json::{Value, json};

use crate::chain::{Entry, Validators};
use crate::checker::judge::Judge;
use crate::checker::plan::{self, Window};
use crate::checker::reads::{At, Method, Read};
use crate::checker::visit::{Answer, Probe, State, Status, Visit};
use crate::checker::{Note, confirm, ranges};
use crate::scenario::{Action, Expect, Scenario};

const SCENARIO: &str = "
    state = { accounts = 200, contracts = 30, slots = 2_000, giants = [1_000], clustered = 0.2 }
    chain = { root_interval = '1s', changes_per_root = 90, wipes_per_root = 0.5 }";

/// The node holds blocks 5 to 12, and block `n` was made at second `n`.
const WINDOW: Window = Window { oldest: 5, newest: 12 };
const NOW_MS: u64 = 12_500;

fn verdict_by(judge: &Judge, log: &[Entry]) -> Vec<u8> {
    let findings = judge.findings();
    let violations = findings.violations.into_iter().chain(confirm(&findings.claims, log));
    let mut promises: Vec<_> = violations.map(|violation| violation.promise).collect();
    promises.dedup();
    promises
}

/// A real store that has followed the chain, and answers as a node would.
struct Node {
    scenario: Scenario,
    model: Model,
    store: Store,
    headers: Vec<TrustedHeader>,
    _dir: tempfile::TempDir,
}

impl Node {
    fn new() -> Self {
        let (scenario, dir) =
            (Scenario::parse(SCENARIO, 1.0).unwrap(), tempfile::tempdir().unwrap());
        let validators = Validators::new(scenario.seed, &scenario.chain);
        let mut model = scenario.model();
        let mut store = Store::open(dir.path(), Options::default()).unwrap();
        let mut headers =
            vec![validators.first(model.genesis().import(&mut store, &|_| {}).unwrap().root)];
        store.declare(headers[0].clone()).unwrap();
        for number in 1..=WINDOW.newest {
            let prepared = store.prepare(&[model.advance()]).unwrap();
            let header =
                validators.next(headers.last().unwrap(), number * 1_000, prepared.root(), &[]);
            store.commit(prepared, header.clone()).unwrap();
            headers.push(header);
        }
        Self { scenario, model, store, headers, _dir: dir }
    }

    fn root(&self, number: u64) -> B256 {
        self.headers[number as usize].root
    }

    /// A visit with no reads to the node when it is synced at block `number`.
    fn visit(&self, number: u64) -> Visit {
        let status = Status {
            state: State::Synced,
            reason: "following the chain".into(),
            root: Some(self.root(number)),
            number: Some(number),
            oldest: Some(WINDOW.oldest),
            unbroken_from: Some(WINDOW.oldest),
            roots_given_up: 0,
            roots_skipped_after_absence: 0,
            to_joiners_bytes: 0,
        };
        let (before, after) = (Some(status.clone()), Some(status));
        let (first, last) = (Some(number), Some(number));
        Visit { sent_ms: NOW_MS, before, first, ready: Some(true), last, after, ..Visit::default() }
    }

    /// The same, when it says that it is syncing.
    fn syncing(&self, number: u64) -> Visit {
        let mut visit = Visit { first: None, ready: Some(false), last: None, ..self.visit(number) };
        visit.before.iter_mut().chain(&mut visit.after).for_each(|s| s.state = State::Syncing);
        visit
    }

    /// A visit with one read.
    fn reading(&self, read: Read, answer: Answer) -> Visit {
        Visit { reads: vec![(read, answer)], ..self.visit(WINDOW.newest) }
    }

    /// The store's answer to `read` after block `number`, whichever the read names.
    fn value(&self, read: &Read, number: u64) -> Value {
        let view = self.store.reader().at(&self.root(number)).unwrap();
        let genesis = self.model.genesis();
        let key = keccak256(genesis.address(read.account));
        let slot_key = keccak256(genesis.position(read.account, read.slot).unwrap());
        let account: Account = view.account(&key).unwrap().unwrap_or_default();
        let value = view.slot(&key, &slot_key).unwrap();
        let prove = |tree, key| view.cursor().prove(tree, &[key]).unwrap();
        match read.method {
            Method::Balance => json!(account.balance),
            Method::Nonce => json!(U64::from(account.nonce)),
            Method::Code => {
                json!(self.store.reader().code(&account.code_hash).unwrap().unwrap_or_default())
            }
            Method::Storage => json!(B256::from(value)),
            Method::Proof => json!({
                "accountProof": prove(Tree::Accounts, key),
                "balance": account.balance,
                "nonce": U64::from(account.nonce),
                "codeHash": account.code_hash,
                "storageHash": account.storage_root,
                "storageProof": [{ "value": value, "proof": prove(Tree::Storage(key), slot_key) }],
            }),
        }
    }

    /// Requests that name the root of block `asked`, answered from that of block `from`.
    fn probe(&self, leaf: Leaf, asked: u64, from: u64, encoding: Encoding) -> Probe {
        let requests = |number| ranges::requests(&self.model, leaf, self.root(number), asked);
        let answer = |request: Request| {
            larkspur_serve::answer(&self.store.reader(), &request, encoding).unwrap()
        };
        let exchanges = requests(asked).into_iter().zip(requests(from).into_iter().map(answer));
        Probe { root: self.root(asked), number: Some(asked), exchanges: exchanges.collect() }
    }

    /// A judge of two joiners that started before the chain did.
    fn judge(&self) -> Judge {
        let mut judge = Judge::new(&self.scenario, vec![("a".into(), true), ("b".into(), true)], 0);
        (0..2).for_each(|node| judge.note(node, Note::Started, 0));
        judge
    }

    /// The promises that `judge` has seen broken, once its claims are confirmed.
    fn verdict(&self, judge: &Judge) -> Vec<u8> {
        verdict_by(judge, &self.log())
    }

    fn log(&self) -> Vec<Entry> {
        self.headers.iter().map(|header| Entry::new(header, 0)).collect()
    }

    fn broken(&self, visit: &Visit) -> Vec<u8> {
        let mut judge = self.judge();
        judge.hear(0, visit);
        self.verdict(&judge)
    }

    /// A slot of the giant that the newest block has altered.
    fn altered_slot(&self) -> Read {
        let mut slots = self.model.changes(WINDOW.newest).filter_map(|leaf| match leaf {
            Leaf::Slot(0, slot) if self.model.exists(leaf, WINDOW.newest) => Some(slot),
            _ => None,
        });
        let slot = slots.find(|slot| self.model.genesis().position(0, *slot).is_some()).unwrap();
        Read { method: Method::Storage, account: 0, slot, at: At::Latest }
    }
}

fn not_held() -> Answer {
    Answer::Error { code: -32001, message: "not held".into() }
}

#[test]
fn the_most_roots_that_a_node_has_given_up_are_reported() {
    let node = Node::new();
    let mut judge = node.judge();
    for roots in [0, 3, 1] {
        let mut visit = node.visit(WINDOW.newest);
        visit.before.as_mut().unwrap().roots_given_up = roots;
        judge.hear(0, &visit);
    }
    assert_eq!(judge.findings().roots_given_up, 3);
}

#[test]
fn a_node_that_tells_the_truth_breaks_no_promise() {
    let (node, mut rng) = (Node::new(), SplitMix::new(1, Topic::Visit, 0, 0));
    let mut judge = node.judge();
    for round in 0..300 {
        let mut visit = node.visit(WINDOW.newest);
        let number = WINDOW.any(&mut rng);
        visit.named = Some((number, node.headers[number as usize].hash()));
        for read in plan::reads(&node.model, WINDOW, visit.named, &mut rng) {
            let answer = match read.at {
                At::Latest => Answer::Result(node.value(&read, WINDOW.newest)),
                At::Number(n @ 5..=12) | At::Hash(_, n) => Answer::Result(node.value(&read, n)),
                _ => not_held(),
            };
            visit.reads.push((read, answer));
        }
        let encoding = [Encoding::Snap, Encoding::Packed][round % 2];
        visit.probes.push(node.probe(
            plan::leaf(&node.model, WINDOW, &mut rng),
            number,
            number,
            encoding,
        ));
        assert_eq!(judge.hear(0, &visit), Some(WINDOW.newest));
    }
    let findings = judge.findings();
    assert_eq!(findings.violations, []);
    assert_eq!(node.verdict(&judge), [0u8; 0]);
    assert!(findings.counts.iter().filter(|(name, _)| name.starts_with("eth_get")).count() == 5);
    assert_eq!(findings.counts["probes_served"], 300);
}

#[test]
fn a_wrong_value_breaks_promise_1_by_any_method() {
    let node = Node::new();
    for method in [Method::Balance, Method::Nonce, Method::Code, Method::Storage] {
        let read = Read { method, ..node.altered_slot() };
        for wrong in [json!(B256::repeat_byte(7)), json!(null)] {
            assert_eq!(node.broken(&node.reading(read, Answer::Result(wrong))), [1], "{method:?}");
        }
    }
}

#[test]
fn the_value_of_another_block_breaks_promise_1_unless_the_node_moved_on_meanwhile() {
    let node = Node::new();
    let read = node.altered_slot();
    let old = node.reading(read, Answer::Result(node.value(&read, 11)));
    assert_eq!(node.broken(&old), [1]);
    assert_eq!(node.broken(&Visit { first: Some(11), ..old }), [0u8; 0]);
    let newest = Answer::Result(node.value(&read, 12));
    assert_eq!(node.broken(&node.reading(Read { at: At::Number(11), ..read }, newest)), [1]);
}

#[test]
fn a_proof_that_is_cut_short_or_altered_or_of_another_root_breaks_promise_1() {
    let node = Node::new();
    let read = Read { method: Method::Proof, ..node.altered_slot() };
    let forgeries: [fn(&mut Value); 4] = [
        |proof| drop(proof["accountProof"].as_array_mut().unwrap().pop()),
        |proof| drop(proof["storageProof"][0]["proof"].as_array_mut().unwrap().pop()),
        |proof| proof["storageProof"][0]["value"] = json!(U256::MAX),
        |proof| proof["storageHash"] = json!(EMPTY_ROOT),
    ];
    for forge in forgeries {
        let mut proof = node.value(&read, 12);
        forge(&mut proof);
        assert_eq!(node.broken(&node.reading(read, Answer::Result(proof))), [1]);
    }
    let absent = Read { account: u32::MAX, slot: 0, ..read };
    assert_eq!(node.broken(&node.reading(absent, Answer::Result(node.value(&absent, 11)))), [1]);
}

#[test]
fn failing_what_is_held_breaks_promise_1_unless_the_disk_has_rotted() {
    let node = Node::new();
    let mut probe = node.probe(Leaf::Account(0), 11, 11, Encoding::Snap);
    probe
        .exchanges
        .iter_mut()
        .for_each(|(request, response)| *response = Response::refusal(request));
    let failed = node.reading(Read { at: At::Number(11), ..node.altered_slot() }, not_held());
    for visit in [failed, Visit { probes: vec![probe], ..node.visit(12) }] {
        assert_eq!(node.broken(&visit), [1]);
        let mut judge = node.judge();
        judge.note(0, Note::Struck(Action::BitRot), 1);
        judge.note(0, Note::Started, 2);
        judge.hear(0, &visit);
        assert_eq!(node.verdict(&judge), [0u8; 0]);
    }
}

#[test]
fn an_answer_between_two_statuses_that_say_syncing_breaks_promise_4_unless_its_root_lapsed() {
    let node = Node::new();
    let read = node.altered_slot();
    let reads = vec![(read, Answer::Result(node.value(&read, 12)))];
    let arriving = Visit { sent_ms: 19_000, before: node.syncing(11).before, ..node.syncing(12) };
    for visit in [Visit { reads, ..arriving.clone() }, Visit { ready: Some(true), ..arriving }] {
        // Block 12 is fresh until second 20.
        let during =
            |answered_ms, ended_ms| node.broken(&Visit { answered_ms, ended_ms, ..visit.clone() });
        assert_eq!(during(20_000, 20_001), [0u8; 0]);
        assert_eq!(during(19_000, 20_000), [4]);
        assert_eq!(during(20_001, 21_000), [4]);
        let before = node.syncing(12).before;
        let all_along = Visit { answered_ms: 20_000, ended_ms: 20_001, before, ..visit };
        assert_eq!(node.broken(&all_along), [4]);
    }
}

#[test]
fn an_answer_that_was_asked_for_after_the_root_went_stale_breaks_promise_4() {
    let node = Node::new();
    assert_eq!(node.broken(&Visit { answered_ms: 20_000, ..node.visit(12) }), [0u8; 0]);
    assert_eq!(node.broken(&Visit { answered_ms: 20_001, ..node.visit(12) }), [4]);
}

#[test]
fn a_node_cannot_say_that_it_skipped_a_root_which_it_has_said_it_holds() {
    let node = Node::new();
    let mut failed = node.reading(Read { at: At::Number(11), ..node.altered_slot() }, not_held());
    failed.before.iter_mut().chain(&mut failed.after).for_each(|it| it.unbroken_from = Some(12));
    assert_eq!(node.broken(&failed), [0u8; 0], "a heal may have skipped it");
    let mut judge = node.judge();
    judge.hear(0, &node.visit(11));
    judge.hear(0, &failed);
    assert_eq!(node.verdict(&judge), [1]);
}

#[test]
fn a_node_that_has_gone_stale_still_owes_peers_its_roots() {
    let node = Node::new();
    let mut probe = node.probe(Leaf::Account(0), 11, 11, Encoding::Snap);
    probe.exchanges[0].1 = Response::refusal(&probe.exchanges[0].0);
    let refusing = Visit { sent_ms: 30_000, probes: vec![probe], ..node.syncing(12) };
    assert_eq!(node.broken(&refusing), [0u8; 0], "it may not have caught up yet");
    let mut judge = node.judge();
    judge.hear(0, &node.visit(12));
    judge.hear(0, &refusing);
    assert_eq!(node.verdict(&judge), [1]);
}

#[test]
fn a_root_or_hash_or_number_that_was_never_signed_breaks_promise_2() {
    let node = Node::new();
    let mut forged = node.syncing(12);
    forged.after.as_mut().unwrap().root = Some(B256::repeat_byte(1));
    assert_eq!(node.broken(&forged), [2]);
    assert_eq!(node.broken(&Visit { named: Some((9, B256::ZERO)), ..node.visit(12) }), [2]);
    assert_eq!(node.broken(&Visit { last: Some(u64::MAX), ..node.visit(12) }), [2]);
}

#[test]
fn being_synced_at_a_root_that_is_not_fresh_breaks_promise_4() {
    let node = Node::new();
    assert_eq!(node.broken(&Visit { sent_ms: 20_000, ..node.visit(12) }), [0u8; 0]);
    assert_eq!(node.broken(&Visit { sent_ms: 20_001, ..node.visit(12) }), [4]);
    assert_eq!(node.broken(&Visit { sent_ms: 20_001, ..node.syncing(12) }), [0u8; 0]);
}

#[test]
fn a_node_that_is_syncing_must_say_why_and_neither_read_nor_be_ready() {
    let node = Node::new();
    let read = node.altered_slot();
    let reads = vec![(read, Answer::Result(node.value(&read, 12)))];
    assert_eq!(node.broken(&Visit { reads, ..node.syncing(12) }), [4]);
    assert_eq!(node.broken(&Visit { ready: Some(true), ..node.syncing(12) }), [4]);
    let mut mute = node.syncing(12);
    mute.before.as_mut().unwrap().reason.clear();
    assert_eq!(node.broken(&mute), [4]);
}

#[test]
fn a_joiner_that_completes_where_syncing_is_expected_breaks_promise_4() {
    let mut node = Node::new();
    node.scenario.expect = Expect::Syncing;
    assert_eq!(node.broken(&node.syncing(12)), [0u8; 0]);
    assert_eq!(node.broken(&node.visit(12)), [4]);
}

#[test]
fn a_node_that_restarts_and_answers_before_it_has_caught_up_breaks_promise_4() {
    let node = Node::new();
    let serving = |number| Visit {
        probes: vec![node.probe(Leaf::Account(0), number, number, Encoding::Snap)],
        ..node.syncing(number)
    };
    let after_restart = |others_had, at_ms, visit: Visit| {
        let mut judge = node.judge();
        judge.hear(1, &node.syncing(others_had));
        judge.note(0, Note::Started, at_ms);
        judge.hear(0, &Visit { sent_ms: at_ms + 1, ..visit });
        node.verdict(&judge)
    };
    assert_eq!(after_restart(12, NOW_MS, node.visit(11)), [0u8; 0]);
    assert_eq!(after_restart(12, NOW_MS, node.visit(10)), [4]);
    assert_eq!(after_restart(12, NOW_MS, node.syncing(10)), [0u8; 0]);
    assert_eq!(after_restart(12, NOW_MS, serving(10)), [4]);
    // Nobody has more, but nothing is fresh: only a node that has run all along may serve it.
    assert_eq!(after_restart(12, 30_000, serving(12)), [4]);
    assert_eq!(node.broken(&Visit { sent_ms: 30_000, ..serving(12) }), [0u8; 0]);
}

#[test]
fn a_node_that_goes_silent_breaks_promise_4_unless_it_is_paused_or_dead() {
    let node = Node::new();
    for (action, broken) in
        [(Action::DiskStall, 1), (Action::Cut, 1), (Action::Pause, 0), (Action::Kill, 0)]
    {
        let mut judge = node.judge();
        judge.hear(0, &node.visit(12));
        judge.note(0, Note::Struck(action), NOW_MS);
        for sent_ms in (13_000..40_000).step_by(3_000) {
            judge.hear(0, &Visit { sent_ms, ..Visit::default() });
        }
        assert_eq!(node.verdict(&judge), vec![4; broken], "{action}");
    }
}

#[test]
fn reading_at_a_block_that_is_not_held_breaks_promise_5() {
    let node = Node::new();
    for at in [At::Number(4), At::Number(13), At::Invented(B256::ZERO)] {
        let read = Read { at, ..node.altered_slot() };
        assert_eq!(node.broken(&node.reading(read, Answer::Result(node.value(&read, 4)))), [5]);
        assert_eq!(node.broken(&node.reading(read, not_held())), [0u8; 0]);
    }
}

#[test]
fn serving_an_invented_or_dropped_root_breaks_promise_5() {
    let node = Node::new();
    let probe = node.probe(Leaf::Account(0), 3, 3, Encoding::Snap);
    for probe in [Probe { number: None, ..probe.clone() }, probe] {
        let mut judge = node.judge();
        judge.hear(1, &node.syncing(4));
        judge.hear(0, &Visit { probes: vec![probe], ..node.visit(12) });
        assert_eq!(node.verdict(&judge), [5]);
    }
}

#[test]
fn a_dropped_blocks_root_may_be_served_only_if_a_held_block_has_it_too() {
    for (twin, broken) in [(4, &[5][..]), (5, &[]), (10, &[]), (12, &[5])] {
        let node = Node::new();
        let mut judge = node.judge();
        judge.hear(1, &node.syncing(3));
        let probe = node.probe(Leaf::Account(0), 2, 2, Encoding::Snap);
        judge.hear(0, &Visit { probes: vec![probe], ..node.visit(11) });
        let mut log = node.log();
        log[twin].root = node.root(2);
        assert_eq!(verdict_by(&judge, &log), broken, "{twin}");
    }
}

#[test]
fn any_one_answer_from_another_root_breaks_promise_5() {
    let node = Node::new();
    let [right, mut wrong] =
        [11, 12].map(|from| node.probe(Leaf::Slot(0, 9), 11, from, Encoding::Packed));
    wrong.exchanges[3].1 = Response::ByteCodes(vec![Bytes::from_static(b"other")]);
    for (index, exchange) in wrong.exchanges.into_iter().enumerate() {
        let mut probe = right.clone();
        probe.exchanges[index] = exchange;
        assert_eq!(node.broken(&Visit { probes: vec![probe], ..node.visit(12) }), [5], "{index}");
    }
}

#[test]
fn any_one_piece_of_another_hash_breaks_promise_5() {
    let node = Node::new();
    let ask = |request: Request| {
        let response = larkspur_serve::answer(&node.store.reader(), &request, Encoding::Snap);
        Some((request, response.unwrap()))
    };
    let key = node.model.genesis().account_keys(&[0])[0];
    let [right, wrong] =
        [11, 12].map(|number| crate::checker::pieces::exchanges(&[node.root(number)], key, ask));
    assert_eq!(right.iter().filter(|(_, response)| !response.is_refusal()).count(), 3);
    assert_eq!(node.broken(&Visit { pieces: right.clone(), ..node.visit(12) }), [0u8; 0]);
    for (index, (_, response)) in wrong.into_iter().enumerate() {
        let mut pieces = right.clone();
        pieces[index].1 = response;
        assert_eq!(node.broken(&Visit { pieces, ..node.visit(12) }), [5], "{index}");
    }
}
