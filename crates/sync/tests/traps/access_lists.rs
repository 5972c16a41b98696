//! Following and joining an Ethereum chain by its access lists, from peers that speak only snap/1 and eth/71, or only snap/2.

mod busy_peers;
mod following;
mod forks;
mod joins;
mod reorganisations;
mod serving;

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
    /// Whether new headers name their lists.
    has_lists: bool,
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
            has_lists: true,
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
            block_hash: if self.has_lists { keccak256(&list) } else { B256::ZERO },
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
