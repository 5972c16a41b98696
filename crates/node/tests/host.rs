//! A node inside the test's own process, and its proposals.

#[expect(dead_code, reason = "this program makes its blocks from proposals")]
mod common;

use std::collections::BTreeMap;
use std::time::{Duration, UNIX_EPOCH};

use alloy_primitives::{Address, B256, Bytes, U256, keccak256};
use alloy_trie::TrieAccount;
use alloy_trie::root::{state_root_unhashed, storage_root_unhashed};
use larkspur::changes::{self, COMMITMENT_ADDRESS, Change, Changes};
use larkspur::proposals::{MAX_PROPOSALS, Proposal, ProposalError, State};
use larkspur::signing::{Consent, SignError, Signers};
use larkspur::{DataDir, HostedNode, Reason, Settings};
use larkspur_chain::{AccountChange, AccountState, Block, MAX_BLOCK_BYTES, SignedHeader};
use larkspur_validator::{Record, Refusal};
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use tempfile::TempDir;

use crate::common::{CODE, CONTRACT, USER};

/// Only a test that fails waits this long.
const PATIENCE: Duration = Duration::from_secs(120);

fn start(dir: &TempDir, settings: Settings) -> HostedNode {
    let settings = Settings { listen: "127.0.0.1:0".parse().unwrap(), ..settings };
    HostedNode::start(common::network(), DataDir::from(dir.path()), settings).unwrap()
}

/// A node at block 0. It holds two roots unless `settings` say otherwise.
fn founder(settings: Settings) -> (HostedNode, TempDir) {
    let dir = tempfile::tempdir().unwrap();
    drop(common::genesis(&DataDir::from(dir.path()).state()));
    (start(&dir, settings), dir)
}

fn head(node: &HostedNode) -> State {
    node.state(node.wait_until_caught_up(PATIENCE).unwrap().root).unwrap()
}

fn now_ms() -> u64 {
    UNIX_EPOCH.elapsed().unwrap().as_millis() as u64
}

fn commit(node: &HostedNode, proposal: &Proposal) {
    let header = SignedHeader::sign(proposal.header(now_ms()).unwrap(), &[common::validator()]);
    node.commit(proposal, header, Vec::new()).unwrap();
}

fn balance(address: Address, wei: u64) -> Changes {
    Changes(vec![Change { address, balance: Some(U256::from(wei)), ..Change::default() }])
}

/// The state in plain maps.
#[derive(Clone)]
struct Model(BTreeMap<Address, ModelAccount>);

#[derive(Clone, Default)]
struct ModelAccount {
    nonce: u64,
    balance: U256,
    code: Bytes,
    slots: BTreeMap<U256, U256>,
}

impl Model {
    fn genesis() -> Self {
        let plain = ModelAccount { nonce: 3, balance: U256::from(100), ..ModelAccount::default() };
        let mut all =
            BTreeMap::from_iter((0..=255).map(|it| (Address::repeat_byte(it), plain.clone())));
        let slots = (0..200).map(|slot| (U256::from(slot), U256::from(slot + 1))).collect();
        all.insert(CONTRACT, ModelAccount { code: CODE.into(), slots, ..plain });
        Self(all)
    }

    fn busy_addresses() -> [Address; 6] {
        let new = Address::with_last_byte;
        [USER, CONTRACT, Address::repeat_byte(3), new(1), new(2), new(3)]
    }

    /// Makes random changes, and returns them in a random order.
    fn change(&mut self, rng: &mut StdRng) -> Changes {
        let mut changes = Vec::new();
        for &address in Self::busy_addresses().choose_multiple(rng, 3) {
            if rng.random_ratio(1, 12) {
                self.0.remove(&address);
                changes.push(Change { address, delete: true, ..Change::default() });
                continue;
            }
            let slot =
                |_| (U256::from(rng.random_range(0..220)), U256::from(rng.random_range(0..3)));
            let change = Change {
                address,
                storage: (0..40).map(slot).collect(),
                balance: rng.random::<bool>().then(|| U256::from(rng.random::<u64>())),
                nonce: rng.random::<bool>().then(|| rng.random()),
                code: rng.random_ratio(1, 4).then(|| vec![0x60; rng.random_range(0..4)].into()),
                clear_storage: rng.random_ratio(1, 12),
                delete: false,
            };
            let account = self.0.entry(address).or_default();
            account.balance = change.balance.unwrap_or(account.balance);
            account.nonce = change.nonce.unwrap_or(account.nonce);
            account.code = change.code.clone().unwrap_or(account.code.clone());
            if change.clear_storage {
                account.slots.clear();
            }
            account.slots.extend(&change.storage);
            account.slots.retain(|_, value| !value.is_zero());
            changes.push(change);
        }
        changes.shuffle(rng);
        Changes(changes)
    }

    fn assert_is(&self, state: &State) {
        let leaf = |ModelAccount { nonce, balance, code, slots }: &ModelAccount| TrieAccount {
            nonce: *nonce,
            balance: *balance,
            code_hash: keccak256(code),
            storage_root: storage_root_unhashed(slots.iter().map(|(k, v)| (B256::from(*k), *v))),
        };
        assert_eq!(
            state.root(),
            state_root_unhashed(self.0.iter().map(|(at, it)| (*at, leaf(it))))
        );
        for address in Self::busy_addresses() {
            let expected = self.0.get(&address).map(|it| AccountState {
                nonce: it.nonce,
                balance: it.balance,
                code_hash: keccak256(&it.code),
            });
            assert_eq!(state.account(address).unwrap(), expected);
            let account = self.0.get(&address).cloned().unwrap_or_default();
            assert_eq!(state.code(address).unwrap(), account.code);
            for slot in (0..220).map(U256::from) {
                let expected = account.slots.get(&slot).copied().unwrap_or_default();
                assert_eq!(state.slot(address, slot).unwrap(), expected);
            }
        }
    }
}

#[test]
fn proposals_on_the_head_on_earlier_roots_and_on_each_other_have_the_state_of_a_model() {
    let (node, _dir) = founder(Settings { retained_roots: Some(128), ..Settings::default() });
    let mut rng = StdRng::seed_from_u64(1);
    let mut states = vec![(head(&node), Model::genesis())];
    let mut newest = states[0].1.clone();
    for _ in 0..40 {
        let (parent, mut model) = states.choose(&mut rng).unwrap().clone();
        let proposal = parent.propose(&model.change(&mut rng)).unwrap();
        model.assert_is(&proposal);
        assert_eq!(parent.propose_block(proposal.block().clone()).unwrap().root(), proposal.root());
        states.push(((*proposal).clone(), model));

        let next = head(&node).propose(&newest.change(&mut rng)).unwrap();
        commit(&node, &next);
        newest.assert_is(&head(&node));
        states.push((head(&node), newest.clone()));
    }
    states.iter().for_each(|(state, model)| model.assert_is(state));
}

#[test]
fn a_pipeline_of_proposals_outlasts_the_limit_on_their_number_and_the_window_of_roots() {
    let (node, dir) = founder(Settings::default());
    let (mut rng, mut model) = (StdRng::seed_from_u64(2), Model::genesis());
    let mut proposal = head(&node).propose(&model.change(&mut rng)).unwrap();
    for _ in 0..2 * MAX_PROPOSALS {
        let next = proposal.propose(&model.change(&mut rng)).unwrap();
        assert!(matches!(next.header(0), Err(ProposalError::NotNext(_))));
        commit(&node, &proposal);
        proposal = next;
    }
    commit(&node, &proposal);
    // An open proposal keeps nothing of the store locked.
    drop(node);
    assert!(matches!(proposal.account(USER), Err(ProposalError::Stopped)));
    model.assert_is(&head(&start(&dir, Settings::default())));
}

#[test]
fn a_proposal_that_the_chain_has_passed_gets_no_header_and_is_read_until_its_root_is_not_held() {
    let (node, _dir) = founder(Settings::default());
    let genesis = head(&node);
    let loser = genesis.propose(&balance(USER, 1)).unwrap();
    let its_header = loser.header(now_ms()).unwrap();
    for wrong_unit in [now_ms() / 1_000, now_ms() * 1_000] {
        assert!(matches!(loser.header(wrong_unit), Err(ProposalError::Misdated(_))));
    }
    commit(&node, &genesis.propose(&balance(USER, 2)).unwrap());
    assert!(matches!(loser.header(0), Err(ProposalError::NotNext(1))));
    assert_eq!(loser.account(USER).unwrap().unwrap().balance, U256::from(1));

    let winner = head(&node).propose(&balance(USER, 3)).unwrap();
    commit(&node, &winner);
    assert!(
        matches!(loser.account(USER), Err(ProposalError::NotHeld(root)) if root == genesis.root())
    );
    assert!(matches!(loser.propose(&Changes::default()), Err(ProposalError::NotHeld(_))));
    assert!(matches!(node.state(genesis.root()), Err(ProposalError::NotHeld(_))));

    let signed = SignedHeader::sign(its_header, &[common::validator()]);
    assert!(node.commit(&loser, signed, Vec::new()).is_err());
    assert_eq!(node.backend().status().root, Some(winner.root()));
}

#[test]
fn a_node_that_has_not_heard_from_its_peer_gives_no_header() {
    let silent = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let peer = larkspur_net::Contact::new(
        larkspur_net::random_key().public_key(),
        silent.local_addr().unwrap(),
    );
    let (node, _dir) = founder(Settings { peers: vec![peer.to_string()], ..Settings::default() });
    let deadline = std::time::Instant::now() + PATIENCE;
    let root = loop {
        if let Some(root) = node.backend().status().root {
            break root;
        }
        assert!(std::time::Instant::now() < deadline);
        std::thread::sleep(Duration::from_millis(10));
    };
    let proposal = node.state(root).unwrap().propose(&balance(USER, 1)).unwrap();
    assert!(matches!(proposal.header(now_ms()), Err(ProposalError::NotCaughtUp)));
}

#[test]
fn bad_changes_and_bad_blocks_are_refused_and_the_node_goes_on() {
    let (node, _dir) = founder(Settings::default());
    let state = head(&node);
    let twice = Changes([balance(USER, 1).0, balance(USER, 2).0].concat());
    let refusal = state.propose(&twice).err();
    assert!(matches!(refusal, Some(ProposalError::Changes(changes::Error::RepeatedAccount(USER)))));

    let refusal =
        |accounts| state.propose_block(Block { accounts, codes: Vec::new() }.encode()).err();
    let change = |byte| AccountChange {
        key: B256::repeat_byte(byte),
        state: Some(AccountState::EMPTY),
        ..AccountChange::default()
    };
    let padded = AccountChange { slots: [(B256::ZERO, [0, 1])].into_iter().collect(), ..change(1) };
    for accounts in [vec![change(2), change(1)], vec![change(1), change(1)], vec![padded]] {
        assert!(matches!(refusal(accounts), Some(ProposalError::Malformed)));
    }
    // This store has that code, but a node that has collected it would refuse the block.
    let named = Some(AccountState { code_hash: keccak256(CODE), ..AccountState::EMPTY });
    let refusal = refusal(vec![AccountChange { state: named, ..change(1) }]);
    assert!(matches!(refusal, Some(ProposalError::MissingCode(_))));
    let large = state.propose_block(vec![0; MAX_BLOCK_BYTES + 1].into());
    assert!(matches!(large, Err(ProposalError::TooLarge(_))));

    let proposal = state.propose(&balance(USER, 1)).unwrap();
    let unsigned = SignedHeader::sign(proposal.header(now_ms()).unwrap(), &[]);
    assert!(node.commit(&proposal, unsigned, Vec::new()).is_err());
    commit(&node, &proposal);
}

#[test]
fn open_proposals_are_limited_in_number_and_in_bytes_until_some_are_dropped() {
    let (node, _dir) = founder(Settings { memory_bytes: 256 << 20, ..Settings::default() });
    let state = head(&node);
    let code = Some(vec![1; 7 << 20].into());
    let large = Changes(vec![Change { address: USER, code, ..Change::default() }]);
    for (changes, most) in [(balance(USER, 1), MAX_PROPOSALS), (large, 4)] {
        let mut open = Vec::from_iter((0..most).map(|_| state.propose(&changes).unwrap()));
        assert!(matches!(state.propose(&changes), Err(ProposalError::TooMany(_))));
        open.pop();
        state.propose(&changes).unwrap();
    }
}

#[test]
fn a_block_that_is_too_large_for_one_write_is_proposed_and_committed() {
    let (node, _dir) = founder(Settings { memory_bytes: 256 << 20, ..Settings::default() });
    let change = |at: u32| balance(Address::left_padding_from(&at.to_be_bytes()), 1).0;
    let proposal = head(&node).propose(&Changes((1..200_000).flat_map(change).collect())).unwrap();
    commit(&node, &proposal);
    assert_eq!(head(&node).root(), proposal.root());
}

#[test]
fn a_commitment_is_set_whatever_a_transaction_did_to_its_account_and_reaches_a_joiner() {
    let (node, _dir) = founder(Settings::default());
    assert_eq!(head(&node).commitment().unwrap(), B256::ZERO);
    let deleted =
        Changes(vec![Change { address: COMMITMENT_ADDRESS, delete: true, ..Change::default() }]);
    for (byte, mut changes) in (1..).zip([deleted, balance(COMMITMENT_ADDRESS, 5)]) {
        changes.set_commitment(B256::with_last_byte(byte));
        commit(&node, &head(&node).propose(&changes).unwrap());
        assert_eq!(head(&node).commitment().unwrap(), B256::with_last_byte(byte));
    }
    let dir = tempfile::tempdir().unwrap();
    let joiner =
        start(&dir, Settings { peers: vec![node.backend().status().enode], ..Settings::default() });
    let state = joiner.state(joiner.wait_until_synced(PATIENCE).unwrap().root).unwrap();
    assert_eq!(state.commitment().unwrap(), B256::with_last_byte(2));
    assert_eq!(state.account(COMMITMENT_ADDRESS).unwrap().unwrap().balance, U256::from(5));
    assert!(matches!(joiner.wait_for_block(3, Duration::ZERO), Err(Reason::Following)));
}

#[test]
fn a_panic_of_the_host_ends_neither_the_process_nor_the_node() {
    let (node, dir) = founder(Settings::default());
    assert!(std::thread::spawn(|| panic!("the host's own bug")).join().is_err());
    commit(&node, &head(&node).propose(&balance(USER, 1)).unwrap());
    assert!(DataDir::from(dir.path()).lock().is_err());
}

#[test]
fn a_proposal_of_a_node_that_has_stopped_says_so_and_can_be_made_again_on_the_next() {
    let (node, dir) = founder(Settings::default());
    let stale = head(&node).propose(&balance(USER, 1)).unwrap();
    drop(node);
    let node = start(&dir, Settings::default());
    let errors = [
        stale.account(USER).err(),
        stale.header(now_ms()).err(),
        stale.propose(&balance(USER, 2)).err(),
    ];
    for error in errors.map(Option::unwrap) {
        assert!(error.to_string().contains("has stopped"), "{error}");
    }
    commit(&node, &head(&node).propose_block(stale.block().clone()).unwrap());
}

#[test]
fn a_command_that_names_the_data_folder_finds_a_hosted_node_while_that_serves_http() {
    let dir = tempfile::tempdir().unwrap();
    let status = || {
        let mut command = std::process::Command::new(env!("CARGO_BIN_EXE_larkspur"));
        command.args(["status", "--json", "--datadir"]).arg(dir.path()).output().unwrap()
    };
    let mut node = start(&dir, Settings::default());
    node.serve_http("127.0.0.1:0".parse().unwrap(), Default::default()).unwrap();
    let report: serde_json::Value = serde_json::from_slice(&status().stdout).unwrap();
    assert_eq!(report["state"], "syncing");
    drop(node);
    assert!(String::from_utf8(status().stderr).unwrap().contains("no node is running"));
}

#[test]
fn signers_note_the_very_handover_that_they_sign_and_so_sign_no_second_one() {
    let dir = tempfile::tempdir().unwrap();
    let datadir = DataDir::from(dir.path());
    drop(common::genesis(&datadir.state()));
    let network = larkspur_chain::Network {
        trust_period: Some(Duration::from_secs(u32::MAX.into())),
        ..common::network()
    };
    let settings = Settings { listen: "127.0.0.1:0".parse().unwrap(), ..Settings::default() };
    let node = HostedNode::start(network, datadir, settings).unwrap();
    let (key, record) = (common::validator(), dir.path().join("record"));
    std::fs::write(&record, Record::new(larkspur_chain::address_of(&key), 0).to_text()).unwrap();
    let mut signers = Signers::default();
    signers.add(key, record).unwrap();

    let (proposal, date_ms) = (head(&node).propose(&balance(USER, 1)).unwrap(), now_ms());
    let sign =
        |heir| signers.sign(proposal.handover(date_ms, vec![heir]).unwrap(), Consent::default());
    let first = sign(USER).unwrap();
    assert!(matches!(sign(CONTRACT), Err(SignError::Refused(_, Refusal::Handover(1)))));
    node.commit(&proposal, first, Vec::new()).unwrap();
}
