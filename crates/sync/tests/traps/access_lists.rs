//! Following and joining an Ethereum chain by its access lists, from peers that speak only snap/1 and eth/71, or only snap/2.

mod forks;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use alloy_eip7928::{
    AccountChanges, BalanceChange, BlockAccessIndex, NonceChange, SlotChanges, StorageChange,
};
use alloy_primitives::{Address, B256, Bytes, U256, keccak256};
use larkspur_chain::{Header, MAX_BLOCK_BYTES, TrustedHeader};
use larkspur_sync::{Event, PeerId, Reputation, RollForward};
use larkspur_trie::Tree;
use larkspur_wire::{Encoding, Gossip, Request, Response};

use crate::chain::{Chain, Contents, State};
use crate::joiner::{Exchange, Joiner, TURN};

/// The accounts up to this one have addresses, and so can be in a list. It has slots.
const CONTRACT: u8 = 60;
const SLOTS: u8 = 200;

/// Long enough for any join here, and for a follower's patience.
const STUCK_TURNS: u32 = 5000;

fn account(number: u8) -> B256 {
    keccak256(Address::with_last_byte(number))
}

fn slot(number: u8) -> B256 {
    keccak256(B256::with_last_byte(number))
}

fn is_lists(exchange: &Exchange) -> bool {
    matches!(exchange.request, Request::GetAccessLists { .. })
}

/// A node, its root source and its peers. They hold every state and list of every branch.
struct Network {
    chain: Chain,
    /// The source's branch.
    headers: Vec<TrustedHeader>,
    lists: BTreeMap<B256, Bytes>,
    /// The state before each block, by its parent's hash.
    states: BTreeMap<B256, State>,
    node: Joiner,
    peers: PeerId,
    speaks_snap_2: bool,
}

impl Network {
    fn new(peers: PeerId, roll_forward: RollForward) -> Self {
        let chain = Chain::with(|state| {
            state.extend((1..CONTRACT).map(|number| (account(number), Contents::default())));
            let slots = (0..SLOTS).map(|number| (slot(number), 1)).collect();
            state.insert(account(CONTRACT), Contents { slots, ..Contents::contract(0) });
        });
        let node = Joiner::with(&chain, 0, |config| {
            Arc::make_mut(&mut config.network).validators.clear();
            config.roll_forward = roll_forward;
        });
        let genesis = Header { root: chain.head().root, ..Header::default() };
        let headers = vec![TrustedHeader::vouched(genesis, chain.head().hash())];
        let mut network = Self {
            chain,
            headers,
            lists: BTreeMap::new(),
            states: BTreeMap::new(),
            node,
            peers,
            speaks_snap_2: false,
        };
        network.connect();
        network
    }

    fn following(peers: PeerId) -> Self {
        let mut network = Self::new(peers, RollForward::Always);
        network.reach(|_| true);
        network.node.answered.clear();
        network
    }

    fn connect(&mut self) {
        for peer in 0..self.peers {
            if self.speaks_snap_2 {
                self.node.connect_snap_2(peer);
            } else {
                self.node.connect_snap(peer);
                self.node.handle(Event::ServesAccessLists(peer));
            }
        }
        self.node.handle(Event::Branch(self.headers.clone()));
    }

    fn with_only_snap_2(mut self) -> Self {
        (0..self.peers).for_each(|peer| self.node.disconnect(peer));
        self.speaks_snap_2 = true;
        self.connect();
        self
    }

    /// Makes the next state, and returns its list. Account 0 comes and goes, and so do slots.
    fn execute(&mut self) -> Vec<AccountChanges> {
        let round = self.chain.headers.len() as u64;
        let index = BlockAccessIndex::new(1);
        let entry = |number| AccountChanges::new(Address::with_last_byte(number));
        let is_chosen = |number: &u8| u64::from(*number) % 7 == round % 7;
        let balance = BalanceChange::new(index, U256::from(round % 2));
        let mut list = vec![entry(0).with_balance_change(balance)];
        let parent = self.head().hash();
        self.chain.change(|state| {
            self.states.insert(parent, state.clone());
            state.remove(&account(0));
            if round % 2 == 1 {
                state.insert(account(0), Contents::default());
            }
            for number in (1..CONTRACT).filter(is_chosen) {
                state.get_mut(&account(number)).unwrap().nonce = round;
                list.push(entry(number).with_nonce_change(NonceChange::new(index, round)));
            }
            let slots = &mut state.get_mut(&account(CONTRACT)).unwrap().slots;
            let mut contract = entry(CONTRACT);
            for number in (0..SLOTS).filter(is_chosen) {
                let value = (round + u64::from(number)) % 5;
                slots.insert(slot(number), value);
                let values = vec![StorageChange::new(index, U256::from(value))];
                contract.storage_changes.push(SlotChanges::new(U256::from(number), values));
            }
            slots.retain(|_, value| *value > 0);
            list.extend([contract, entry(CONTRACT + 1).with_storage_read(U256::ONE)]);
        });
        self.chain.window = 0..=round;
        list
    }

    fn mine(&mut self) {
        let list = alloy_rlp::encode(self.execute());
        self.announce(list.into());
    }

    /// Has the source name the newest state, with any `list`.
    fn announce(&mut self, list: Bytes) {
        let header = Header {
            number: self.head().number + 1,
            parent: self.head().hash(),
            root: self.chain.head().root,
            block_hash: keccak256(&list),
            timestamp_ms: self.chain.unix_ms,
            ..Header::default()
        };
        let header = TrustedHeader::vouched(header, self.chain.head().hash());
        self.lists.insert(header.hash(), list);
        self.node.handle(Event::Header(header.clone()));
        self.headers.push(header);
    }

    /// Replaces the newest blocks by one. Its state has their changes too, which its list leaves out.
    fn reorganise(&mut self, dropped: usize) {
        self.headers.truncate(self.headers.len() - dropped);
        self.mine();
    }

    /// Replaces the newest blocks by so many, whose lists lead on from the common ancestor. Returns that.
    fn fork(&mut self, dropped: usize, mined: usize) -> TrustedHeader {
        self.headers.truncate(self.headers.len() - dropped);
        let ancestor = self.head().clone();
        self.chain.change(|state| *state = self.states[&ancestor.hash()].clone());
        (0..mined).for_each(|_| self.mine());
        ancestor
    }

    fn head(&self) -> &TrustedHeader {
        self.headers.last().unwrap()
    }

    fn turn(&mut self, mut send: impl FnMut(&mut Exchange) -> bool) {
        self.node.turn(&self.chain, |exchange| {
            if let Request::GetAccessLists { hashes, .. } = &exchange.request {
                let lists = hashes.iter().map(|hash| self.lists[hash].clone());
                exchange.response = Response::AccessLists(lists.collect());
                assert_eq!(exchange.encoding == Encoding::Snap, self.speaks_snap_2);
            }
            assert!(!(self.speaks_snap_2 && exchange.is_nodes()));
            send(exchange)
        });
        assert!(self.node.synced_at().is_none_or(|header| self.headers.contains(&header)));
    }

    /// Runs until the node answers at the head, checks all of its state, and returns how long that took.
    fn reach(&mut self, mut send: impl FnMut(&mut Exchange) -> bool) -> Duration {
        for turns in 0..STUCK_TURNS {
            self.turn(&mut send);
            if self.node.synced_at().as_ref() == Some(self.head()) {
                let (_, view) = self.node.store().reader().latest().unwrap();
                self.chain.assert_is(self.chain.head().number, &view);
                return TURN * turns;
            }
        }
        panic!("stuck at {:?}", self.node.engine.report().peers);
    }

    /// Makes a block, for which the node must need nothing but its list.
    fn assert_follows_by_lists(&mut self) {
        self.node.answered.clear();
        self.mine();
        self.reach(|_| true);
        assert!(self.node.answered.iter().all(is_lists));
    }

    fn liars(&self) -> Vec<PeerId> {
        let liars = self.node.judged.iter().filter(|(_, it)| *it == Reputation::Liar);
        liars.map(|(peer, _)| *peer).collect()
    }

    /// Makes so many blocks while the node downloads, slowly.
    fn mine_during_join(&mut self, blocks: usize) {
        self.node.answers_per_turn = 1;
        for _ in 0..blocks {
            self.mine();
            self.turn(|_| true);
            self.turn(|_| true);
        }
        assert_eq!(self.node.store().base(), None);
    }
}

#[test]
fn a_follower_needs_one_request_and_one_round_trip_for_each_block() {
    let mut network = Network::following(3);
    for _ in 0..10 {
        network.mine();
        assert_eq!(network.reach(|_| true), TURN);
    }
    // The first time that a peer is asked, so is one that is known to be punctual.
    assert!(network.node.answered.len() <= 10 + 2 && network.node.answered.iter().all(is_lists));
    assert_eq!(network.node.store().reader().held_numbers(), Some(0..=10));
}

#[test]
fn a_peer_that_forges_cuts_swaps_or_pads_lists_is_a_liar_and_another_is_asked() {
    let forgeries: [fn(&mut Vec<Bytes>); 5] = [
        |lists| lists[0] = [&lists[0][..10], &[0xee], &lists[0][11..]].concat().into(),
        |lists| lists[1].truncate(100),
        |lists| lists[0] = [0xc0].into(),
        |lists| lists.swap(0, 1),
        |lists| lists.push(lists[0].clone()),
    ];
    for forge in forgeries {
        let mut network = Network::following(3);
        network.mine();
        network.reach(|_| true);
        network.mine();
        network.mine();
        let mut liar = None;
        network.reach(|exchange| {
            if let (Response::AccessLists(lists), None) = (&mut exchange.response, liar) {
                forge(lists);
                liar = Some(exchange.peer);
            }
            true
        });
        assert_eq!(network.liars(), [liar.unwrap()]);
        assert!(network.node.answered.iter().all(is_lists));
    }
}

#[test]
fn lists_that_some_peers_deny_or_sit_on_come_from_another() {
    for is_silent in [false, true] {
        let mut network = Network::following(3);
        for honest in [0, 1, 2, 2, 2, 2] {
            network.mine();
            network.reach(|exchange| {
                if exchange.peer != honest {
                    exchange.response = Response::refusal(&exchange.request);
                }
                exchange.peer == honest || !is_silent
            });
            for late in std::mem::take(&mut network.node.withheld) {
                network.node.deliver(late);
            }
        }
        assert!(network.node.answered.iter().all(is_lists) && network.liars().is_empty());
    }
}

#[test]
fn a_list_that_nobody_has_is_healed_over_at_once_and_one_that_nobody_sends_in_the_end() {
    for (is_silent, limit) in [(false, Duration::from_secs(1)), (true, Duration::from_secs(7))] {
        let mut network = Network::following(1);
        network.mine();
        let took = network.reach(|exchange| {
            if is_lists(exchange) {
                exchange.response = Response::AccessLists(vec![Bytes::new()]);
            }
            !(is_lists(exchange) && is_silent)
        });
        assert!(took < limit && network.liars().is_empty(), "{took:?}");
        if is_silent {
            network.node.deliver_withheld();
        }
        network.assert_follows_by_lists();
    }
}

#[test]
fn a_peer_that_gets_each_block_after_the_source_is_asked_for_its_list_again() {
    let mut network = Network::following(1);
    for _ in 0..12 {
        network.mine();
        for _ in 0..20 {
            network.turn(|exchange| {
                exchange.response = Response::refusal(&exchange.request);
                true
            });
        }
        network.node.answered.clear();
        network.reach(|_| true);
        // The root node, and at most its children.
        let nodes: usize = network.node.answered.iter().map(|it| it.nodes_asked().len()).sum();
        assert!(nodes <= 17 && network.node.answered.iter().any(is_lists), "{nodes}");
    }
}

#[test]
fn a_list_that_its_header_names_and_that_cannot_give_the_root_is_healed_over_without_blame() {
    let mut network = Network::following(2);
    let too_large = alloy_rlp::encode(vec![Bytes::from(vec![0; MAX_BLOCK_BYTES])]);
    for bad in [None, Some(vec![0xc1, 0x01]), Some(too_large)] {
        let before = network.head().clone();
        let without_first_account = alloy_rlp::encode(network.execute().split_off(1));
        network.announce(bad.unwrap_or(without_first_account).into());
        for _ in 0..3 {
            network.turn(|exchange| is_lists(exchange));
        }
        assert_eq!(network.node.synced_at(), Some(before));
        network.node.deliver_withheld();
        assert!(network.reach(|_| true) < Duration::from_secs(1));
        assert!(network.liars().is_empty() && !network.node.has_judged(Reputation::Useless));
        network.assert_follows_by_lists();
    }
}

#[test]
fn lists_of_an_abandoned_branch_are_not_applied_whether_they_have_come_or_are_on_their_way() {
    let mut network = Network::following(2);
    network.mine();
    network.turn(|_| true);
    network.turn(|_| false);
    network.mine();
    network.turn(|_| true);
    network.turn(|_| true);
    assert_eq!((network.node.withheld.len(), network.node.answered.len()), (1, 1));
    let abandoned = network.headers[1..].to_vec();
    network.reorganise(2);
    network.mine();
    network.node.deliver_withheld();
    network.reach(|_| true);
    assert!(abandoned.iter().all(|it| network.node.store().reader().at(&it.root).is_none()));
    assert!(network.liars().is_empty());

    network.assert_follows_by_lists();
    network.reorganise(1);
    network.reach(|_| true);
    network.assert_follows_by_lists();
}

/// A node that holds the roots 0 to 5.
fn at_block_5(peers: PeerId) -> Network {
    let mut network = Network::following(peers);
    (0..5).for_each(|_| network.assert_follows_by_lists());
    network.node.answered.clear();
    network
}

#[test]
fn a_reorganisation_within_the_held_roots_takes_one_round_trip_for_the_new_lists() {
    let mut network = at_block_5(2);
    for (dropped, mined) in [(1, 1), (2, 3), (4, 1), (3, 5)] {
        network.fork(dropped, mined);
        assert_eq!(network.reach(|_| true), TURN);
        let held = network.node.store().reader().held();
        assert!(held == network.headers && network.node.answered.iter().all(is_lists));
        network.node.store().audit(|_| {}).unwrap();
    }
}

#[test]
fn until_the_new_lists_come_reads_are_at_the_common_ancestor_and_so_is_the_disk() {
    let mut network = at_block_5(1);
    let ancestor = network.fork(3, 4);
    network.turn(|_| false);
    assert_eq!(network.node.synced_at().as_ref(), Some(&ancestor));
    network.node.crash();
    assert_eq!(network.node.store().head(), Some(ancestor));
    network.chain.assert_is(2, &network.node.store().reader().latest().unwrap().1);
    network.connect();
    network.reach(|_| true);
    assert!(network.node.answered.iter().all(is_lists));
}

/// A node that holds the roots 0 to 5, and 8.
fn healed_to_block_8() -> Network {
    let mut network = at_block_5(1);
    (0..3).for_each(|_| network.mine());
    network.reach(|exchange| {
        if is_lists(exchange) {
            exchange.response = Response::refusal(&exchange.request);
        }
        true
    });
    network.node.answered.clear();
    network
}

#[test]
fn reads_go_back_to_a_held_ancestor_across_blocks_that_a_heal_has_skipped() {
    for dropped in [3, 5] {
        let mut network = healed_to_block_8();
        let ancestor = network.fork(dropped, 2);
        while network.node.withheld.is_empty() {
            network.turn(|_| false);
            assert_eq!(network.node.synced_at().as_ref(), Some(&ancestor));
            assert!(network.node.now < TURN * STUCK_TURNS);
        }
        network.node.deliver_withheld();
        network.reach(|_| true);
        assert!(network.node.answered.iter().all(is_lists));
        network.node.store().audit(|_| {}).unwrap();
    }
}

#[test]
fn a_node_that_has_healed_past_the_common_ancestor_is_not_read_at_an_earlier_root() {
    let mut network = healed_to_block_8();
    let ancestor = network.fork(1, 1);
    assert!(!network.node.store().reader().held().contains(&ancestor));
    for _ in 0..5 {
        network.turn(|_| false);
        assert_eq!(network.node.synced_at(), None);
    }
    network.reach(|_| true);
}

#[test]
fn a_source_that_returns_to_the_first_branch_while_the_store_goes_back_is_followed_by_lists() {
    let mut network = at_block_5(1);
    let first = network.headers.clone();
    network.node.disk_stalled = true;
    network.fork(2, 2);
    (0..3).for_each(|_| network.turn(|_| true));
    network.headers = first.clone();
    network.node.handle(Event::Branch(first[4..].to_vec()));
    network.node.disk_stalled = false;
    (0..5).for_each(|_| network.turn(|_| true));
    assert_eq!(network.node.synced_at().as_ref(), first.last());
    assert!(network.node.answered.iter().all(is_lists));
}

#[test]
fn a_peer_that_gets_the_new_branch_after_the_source_is_asked_for_its_lists_again() {
    let mut network = at_block_5(1);
    let ancestor = network.fork(2, 2);
    for _ in 0..20 {
        network.turn(|exchange| {
            exchange.response = Response::refusal(&exchange.request);
            true
        });
        assert_eq!(network.node.synced_at().as_ref(), Some(&ancestor));
    }
    network.node.answered.clear();
    network.reach(|_| true);
    let nodes: usize = network.node.answered.iter().map(|it| it.nodes_asked().len()).sum();
    assert!(nodes <= 17 && network.node.answered.iter().any(is_lists), "{nodes}");
}

#[test]
fn a_store_that_cannot_get_back_to_the_ancestor_heals_to_the_new_branch() {
    for is_disk_full in [false, true] {
        let mut network = Network::following(1);
        if !is_disk_full {
            network.node.options.heal_bytes = 1;
        }
        network.node.crash();
        network.connect();
        (0..5).for_each(|_| network.assert_follows_by_lists());
        if is_disk_full {
            network.node.disk.set_capacity(Some(0));
        }
        network.fork(3, 4);
        network.reach(|_| true);
        assert!(network.node.answered.iter().any(Exchange::is_nodes), "{is_disk_full}");
        network.node.store().audit(|_| {}).unwrap();
        network.assert_follows_by_lists();
    }
}

#[test]
fn storage_that_has_been_downloaded_is_rolled_forward_and_not_healed() {
    let tree = Tree::Storage(account(CONTRACT));
    let is_healed = [RollForward::Always, RollForward::Never].map(|roll_forward| {
        let mut network = Network::new(2, roll_forward);
        network.node.answers_per_turn = 1;
        while network.node.stored(tree) < SLOTS.into() {
            network.turn(|_| true);
        }
        (0..10).for_each(|_| network.mine());
        network.chain.window = 10..=10;
        network.reach(|_| true);
        network.node.answered.iter().flat_map(Exchange::nodes_asked).any(|(of, _)| of == tree)
    });
    assert_eq!(is_healed, [false, true]);
}

#[test]
fn a_join_ends_rightly_through_a_reorganisation_and_a_crash_at_any_point() {
    for blocks in [3, 6, 9, 12] {
        let mut network = Network::new(2, RollForward::Always);
        network.mine_during_join(blocks);
        network.reorganise(3);
        network.mine_during_join(5);
        network.node.crash();
        network.connect();
        network.mine_during_join(5);
        network.reach(|_| true);
        assert!(network.liars().is_empty() && network.node.answered.iter().any(is_lists));
        network.node.store().audit(|_| {}).unwrap();
    }
}

#[test]
fn a_join_by_snap_2_keeps_what_it_has_when_its_pivot_is_reorganised_away() {
    let tree = Tree::Storage(account(CONTRACT));
    for least_slots in [1, 80, 140, 160] {
        let mut network = Network::new(2, RollForward::Always).with_only_snap_2();
        network.node.answers_per_turn = 1;
        (0..10).for_each(|_| network.mine());
        while network.node.stored(tree) < least_slots {
            assert!(network.node.now < TURN * STUCK_TURNS);
            network.turn(Exchange::without_code);
        }
        let accounts = network.node.stored(Tree::Accounts);
        assert!(
            network
                .node
                .answered
                .iter()
                .all(|it| it.request.root() != Some(network.headers[0].root))
        );
        network.reorganise(10);
        (0..10).for_each(|_| network.mine());
        network.chain.window = 11..=21;
        for _ in 0..100 {
            network.turn(|_| true);
            // Account 0 comes and goes.
            assert!(network.node.stored(Tree::Accounts) + 1 >= accounts);
        }
        network.reach(|_| true);
        assert!(network.liars().is_empty());
        network.node.store().audit(|_| {}).unwrap();
        (0..50).for_each(|_| network.turn(|_| true));
        network.assert_follows_by_lists();
    }
}

#[test]
fn a_follower_that_crashes_with_lists_unwritten_goes_on_by_lists() {
    let mut network = Network::following(2);
    network.assert_follows_by_lists();
    network.node.disk_stalled = true;
    for _ in 0..4 {
        network.mine();
        network.turn(|_| true);
    }
    network.node.crash();
    network.node.disk_stalled = false;
    network.connect();
    network.reach(|_| true);
    assert!(network.node.answered.iter().all(is_lists));
}

#[test]
fn a_list_that_waits_for_an_earlier_one_outlasts_a_crash_unless_its_branch_is_abandoned() {
    for (reorganises, lists_fetched) in [(false, 1), (true, 2)] {
        let mut network = Network::following(2);
        network.mine();
        network.turn(|_| true);
        let earlier = Request::access_lists(vec![network.head().hash()]);
        network.mine();
        for _ in 0..network.node.config.checkpoint_interval.div_duration_f64(TURN) as u32 + 5 {
            network.turn(|exchange| exchange.request != earlier);
        }
        assert_eq!(std::mem::take(&mut network.node.answered).len(), 1);
        network.node.crash();
        if reorganises {
            network.headers.pop();
            network.connect();
            network.mine();
        } else {
            network.connect();
        }
        network.reach(|_| true);
        let lists = network.node.answered.iter().map(|it| match &it.response {
            Response::AccessLists(lists) => lists.len(),
            _ => 0,
        });
        assert_eq!(lists.sum::<usize>(), lists_fetched);
    }
}

#[test]
fn lists_are_served_by_hash_and_never_as_blocks() {
    let mut network = Network::following(1);
    network.assert_follows_by_lists();
    let hash = network.head().hash();
    let answer = |request: Request| network.node.engine.chain().answer(&request).unwrap();
    let lists = answer(Request::access_lists(vec![B256::ZERO, hash, hash]));
    let expected = vec![Bytes::new(), network.lists[&hash].clone(), Bytes::new()];
    let sent = lists.encode(1, Encoding::Snap);
    assert_eq!(Response::decode(&sent), Ok(Response::AccessLists(expected)));
    assert!(answer(Request::GetBlocks { first: 1, count: 1, bytes: 1 << 20 }).is_refusal());
}

#[test]
fn lists_from_before_the_window_are_served_for_as_long_as_they_fit_in_memory() {
    for (block_cache_bytes, is_served) in [(1 << 20, true), (1 << 10, false)] {
        let mut network = Network::following(1);
        network.node.config.block_cache_bytes = block_cache_bytes;
        network.node.crash();
        network.connect();
        for _ in 0..network.node.config.network.retained_roots + 3 {
            network.assert_follows_by_lists();
        }
        let first = network.headers[1].hash();
        let list = if is_served { network.lists[&first].clone() } else { Bytes::new() };
        let answer = network.node.engine.chain().answer(&Request::access_lists(vec![first]));
        let sent = answer.unwrap().encode(1, Encoding::Snap);
        assert_eq!(Response::decode(&sent), Ok(Response::AccessLists(vec![list])));
    }
}

#[test]
fn a_peer_without_eth_71_is_not_asked_for_lists_whatever_it_announces() {
    let mut network = Network::following(1);
    network.node.disconnect(0);
    network.node.connect_snap(1);
    network.node.connect_quietly(2);
    let holding = Gossip::Holding { roots: Some(0..=1), blocks: Some(0..=1), state_bytes: None };
    network.node.gossip(2, &holding);
    network.mine();
    assert!(network.reach(|_| true) < Duration::from_secs(1));
    assert!(!network.node.answered.iter().any(is_lists));
}

#[test]
fn a_list_that_ends_every_connection_on_which_it_is_asked_for_is_healed_over() {
    assert_heals_over_a_cut_list(Network::following(1));
    assert_heals_over_a_cut_list(Network::following(1).with_only_snap_2());
}

fn assert_heals_over_a_cut_list(mut network: Network) {
    network.mine();
    let mut lost = 0;
    for _ in 0..STUCK_TURNS {
        network.turn(|exchange| !is_lists(exchange));
        if network.node.withheld.drain(..).any(|exchange| is_lists(&exchange)) {
            lost += 1;
            network.node.disconnect(0);
            network.connect();
        }
    }
    assert_eq!(lost, 2);
    assert_eq!(network.node.store().head().unwrap().hash(), network.head().hash());
    network.assert_follows_by_lists();
}

/// As reth does. A turn is a round trip.
#[test]
fn a_heal_ends_though_its_only_peer_answers_all_but_two_open_requests_empty() {
    let mut network = Network::following(1).with_only_snap_2();
    (0..140).for_each(|_| {
        network.chain.change_every(40);
        network.announce(Bytes::from_static(&[0xc0]));
    });
    let last_without_list = network.head().number;
    for list in network.lists.values_mut() {
        *list = Bytes::new();
    }
    let mut refused = 0;
    for turn in 0..STUCK_TURNS {
        if turn % 10 == 0 {
            network.mine();
        }
        let mut open = 0;
        network.turn(|exchange| {
            open += usize::from(!is_lists(exchange));
            if open > 2 && !is_lists(exchange) {
                refused += 1;
                exchange.response = Response::refusal(&exchange.request);
            }
            true
        });
        if network.node.synced_at().is_some_and(|it| it.number >= last_without_list) {
            assert!(refused < 20, "{refused} were refused");
            return;
        }
    }
    panic!("stuck after {refused} refusals");
}

/// Other callers can fill such a peer, so it may refuse a request that has none beside it.
#[test]
fn a_peer_that_twice_has_no_room_for_a_list_is_asked_for_it_again() {
    let mut network = Network::following(1).with_only_snap_2();
    network.mine();
    // Its first refusal may mean that it lacks the block. The root that it then serves shows that it does not.
    let mut refusals = 0..1 + 2;
    network.node.answers_per_turn = 1;
    network.reach(|exchange| {
        if is_lists(exchange) && refusals.next().is_some() {
            exchange.response = Response::refusal(&exchange.request);
        }
        true
    });
    assert!(network.node.answered.iter().any(|it| is_lists(it) && !it.response.is_refusal()));
}

#[test]
fn a_peer_that_never_has_room_for_a_list_is_healed_from() {
    let mut network = Network::following(1).with_only_snap_2();
    for _ in 0..5 {
        network.mine();
        let took = network.reach(|exchange| {
            if is_lists(exchange) {
                exchange.response = Response::refusal(&exchange.request);
            }
            true
        });
        assert!(took < Duration::from_secs(3), "{took:?}");
    }
    network.assert_follows_by_lists();
}

#[test]
fn a_heal_keeps_its_pivot_while_its_only_peer_admits_one_request_and_refuses_every_fifth() {
    let mut network = Network::following(1).with_only_snap_2();
    network.chain.change_every(2);
    network.announce(Bytes::from_static(&[0xc0]));
    let pivot = network.head().clone();
    network.lists.insert(pivot.hash(), Bytes::new());
    let mut admitted = 0;
    for turn in 1..STUCK_TURNS {
        if turn % 10 == 0 && admitted > 5 {
            network.mine();
        }
        let mut open = 0;
        network.turn(|exchange| {
            assert!(exchange.request.root().is_none_or(|root| root == pivot.root), "it has moved");
            open += 1;
            admitted += usize::from(open == 1);
            if open > 1 || admitted % 5 == 0 {
                exchange.response = Response::refusal(&exchange.request);
            }
            true
        });
        if network.node.synced_at().is_some_and(|it| it.number >= pivot.number) {
            return assert!(network.head().number > pivot.number, "it had no other root to take");
        }
    }
    panic!("stuck at {:?}", network.node.engine.report().peers);
}
