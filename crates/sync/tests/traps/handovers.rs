//! Fetching the handovers since the network file, from peers that may lie, stall or know better.

use std::sync::Arc;
use std::time::Duration;

use alloy_primitives::Bytes;
use larkspur_chain::{Distrust, Epoch, Header, Network, SecretKey, SignedHeader, address_of};
use larkspur_sync::{Config, Engine, Event, Now, PeerId, Reputation, Resume};
use larkspur_trie::Tree;
use larkspur_wire::{Encoding, Gossip, Request, Response};

use crate::chain::{Chain, SMALL, hashed};
use crate::joiner::{Exchange, Joiner};

const TRUST_PERIOD: Duration = Duration::from_secs(1_000);

/// Sixteen answers' worth: more than the budget for copies of requests could make up for.
const HANDOVERS: usize = 1_000;

/// Key 1 is the one in the network file.
fn key(number: usize) -> SecretKey {
    let bytes = if number == 1 { [1; 32] } else { hashed(number as u64).0 };
    SecretKey::from_secret_bytes(bytes).unwrap()
}

/// The handovers that a peer has, and then its head. Key `n + 1` signs epoch `n`, and the state
/// never changes.
#[derive(Clone)]
struct History(Vec<SignedHeader>);

impl History {
    fn real(chain: &Chain) -> Self {
        Self(Vec::new()).continued(chain, 1, 0)
    }

    /// Goes on until it has all its handovers. `signer` signs the first that is added, and `mark`
    /// makes them differ from those of another history.
    fn continued(mut self, chain: &Chain, mut signer: usize, mark: u64) -> Self {
        while self.0.len() <= HANDOVERS {
            let parent = self.0.last().map_or(**chain.head(), |last| last.header);
            let heir = self.0.len() + 2;
            let next = Vec::from_iter((self.0.len() < HANDOVERS).then(|| address_of(&key(heir))));
            let header = parent.child(mark, parent.root, &[]);
            self.0.push(SignedHeader::unsigned(header, next).signed_by(&[key(signer)]));
            signer = heir;
        }
        self
    }

    fn branch(&self, chain: &Chain, epoch: usize, signer: usize) -> Self {
        Self(self.0[..epoch].to_vec()).continued(chain, signer, 1)
    }

    fn head(&self) -> Header {
        self.0[HANDOVERS].header
    }

    fn announce(&self, joiner: &mut Joiner, peer: PeerId) {
        joiner.connect_quietly(peer);
        joiner.gossip(peer, &Gossip::Headers(vec![self.0[HANDOVERS].clone()]));
        joiner.gossip(
            peer,
            &Gossip::Holding { roots: Some(0..=u64::MAX), blocks: None, state_bytes: None },
        );
    }

    /// Answers with `most` handovers, if that is what was asked for.
    fn answer(&self, exchange: &mut Exchange, most: usize) -> bool {
        if let Request::GetHandovers { first, .. } = exchange.request {
            let wanted = self.0[..HANDOVERS].iter().skip(first as usize).take(most);
            exchange.response = Response::Handovers(wanted.cloned().collect());
        }
        true
    }
}

fn joiner(chain: &Chain) -> Joiner {
    Joiner::with(chain, 0, |config| {
        Arc::make_mut(&mut config.network).trust_period = Some(TRUST_PERIOD);
    })
}

fn is_synced_at(history: &History) -> impl Fn(&Joiner) -> bool {
    |joiner| joiner.synced_at().is_some_and(|header| *header == history.head())
}

#[test]
fn a_joiner_follows_the_handovers_to_the_head_and_only_the_peer_that_forged_one_is_a_liar() {
    let chain = Chain::new();
    let (real, mut joiner) = (History::real(&chain), joiner(&chain));
    let forged = real.branch(&chain, 150, 0);
    forged.announce(&mut joiner, 0);
    real.announce(&mut joiner, 1);
    let send =
        |exchange: &mut Exchange| [&forged, &real][exchange.peer as usize].answer(exchange, 64);
    joiner.run(&chain, send, |joiner| {
        is_synced_at(&real)(joiner) && joiner.has_judged(Reputation::Liar)
    });
    assert!(!joiner.judged.contains(&(1, Reputation::Liar)));
    assert_eq!(joiner.engine.chain().equivocations().count(), 0);
}

#[test]
fn peers_that_answer_one_handover_at_a_time_or_never_do_not_set_the_pace() {
    let chain = Chain::new();
    let real = History::real(&chain);
    for answers in [true, false] {
        let mut joiner = joiner(&chain);
        (0..48).for_each(|peer| real.announce(&mut joiner, peer));
        // The gang is twice as quick to answer, and so is always the first choice.
        let send = |exchange: &mut Exchange| match exchange.peer {
            ..16 => answers && real.answer(exchange, 1),
            _ => !real.answer(exchange, 64),
        };
        let mut turns = 0;
        while joiner.engine.head().is_none_or(|head| **head != real.head()) {
            let mut slow = std::mem::take(&mut joiner.withheld);
            slow.retain(|exchange| exchange.peer >= 16);
            slow.into_iter().for_each(|exchange| joiner.deliver(exchange));
            joiner.turn(&chain, send);
            turns += 1;
            assert!(turns < HANDOVERS / 10, "the gang sets the pace");
        }
    }
}

#[test]
fn a_second_valid_history_is_found_wherever_it_parts_and_leaves_the_node_syncing() {
    let chain = Chain::new();
    let real = History::real(&chain);
    for epoch in [0, 120, HANDOVERS - 1] {
        let (other, mut joiner) = (real.branch(&chain, epoch, epoch + 1), joiner(&chain));
        let send =
            |exchange: &mut Exchange| [&real, &other][exchange.peer as usize].answer(exchange, 64);
        real.announce(&mut joiner, 0);
        joiner.run(&chain, send, is_synced_at(&real));
        other.announce(&mut joiner, 1);
        joiner.run(&chain, send, |joiner| joiner.synced_at().is_none());

        let Some(Distrust::Equivocated(equivocation)) = joiner.engine.chain().distrust(100_000)
        else {
            panic!("the equivocation must outlast the freshness of its headers")
        };
        assert_eq!(
            [equivocation.first.signed(), equivocation.second.signed()],
            [&real.0[epoch], &other.0[epoch]]
        );
        assert!(joiner.announced.contains(&(0, *equivocation.second)));
        assert!(!joiner.has_judged(Reputation::Liar));
    }
}

#[test]
fn with_an_expired_network_file_nothing_is_believed_and_nobody_is_called_a_liar() {
    let (chain, now_ms) = (Chain::new(), TRUST_PERIOD.as_millis() as u64);
    let (real, mut joiner) = (History::real(&chain), joiner(&chain));
    joiner.unix_ms = now_ms;
    real.announce(&mut joiner, 0);
    let fresh = chain.sign(chain.head().child(now_ms, chain.head().root, &[]));
    joiner.gossip(0, &Gossip::Headers(vec![fresh.signed().clone()]));
    joiner.run_for(&chain, Duration::from_secs(5), |exchange| real.answer(exchange, 64));
    assert_eq!(joiner.engine.head(), None);
    assert!(joiner.answered.is_empty() && !joiner.has_judged(Reputation::Liar));
}

fn hear(joiner: &mut Joiner, chain: &Chain, header: SignedHeader) {
    joiner.gossip(0, &Gossip::Headers(vec![header]));
    joiner.turn(chain, |_| true);
}

fn synced(chain: &Chain) -> Joiner {
    let mut joiner = joiner(chain);
    joiner.connect(0);
    joiner.finish(chain);
    joiner
}

#[test]
fn a_header_from_the_future_does_not_make_the_next_handover_a_second_history() {
    let timestamp_ms = u64::MAX;
    let chain = Chain::new();
    let (mut joiner, head) = (synced(&chain), **chain.head());
    joiner.unix_ms = 100_000;
    let stray = Header { number: 5_000, timestamp_ms, ..head };
    hear(&mut joiner, &chain, SignedHeader::sign(stray, &[key(1)]));

    let (end, heir) = (head.child(100_000, head.root, &[]), vec![address_of(&key(2))]);
    let handover = SignedHeader::unsigned(end, heir).signed_by(&[key(1)]);
    let next = handover.header.child(100_001, head.root, &[]);
    hear(&mut joiner, &chain, handover);
    hear(&mut joiner, &chain, SignedHeader::sign(next, &[key(2)]));
    joiner.run(&chain, |_| true, |joiner| joiner.synced_at().is_some_and(|at| *at == next));
}

#[test]
fn a_set_that_dates_its_handover_in_the_future_is_followed_and_is_not_trusted_for_ever() {
    let chain = Chain::new();
    let (mut joiner, first) = (synced(&chain), **chain.head());
    let (end, heir) = (first.child(u64::MAX, first.root, &[]), vec![address_of(&key(2))]);
    let handover = SignedHeader::unsigned(end, heir).signed_by(&[key(1)]);
    let send = |exchange: &mut Exchange| {
        if matches!(exchange.request, Request::GetHandovers { first: 0, .. }) {
            exchange.response = Response::Handovers(vec![handover.clone()]);
        }
        true
    };
    let mut head = handover.header;
    for half_periods in 0..=4 {
        joiner.unix_ms = half_periods * TRUST_PERIOD.as_millis() as u64 / 2;
        head = head.child(joiner.unix_ms, first.root, &[]);
        joiner.gossip(0, &Gossip::Headers(vec![SignedHeader::sign(head, &[key(2)])]));
        joiner.run(&chain, send, |joiner| joiner.synced_at().is_some_and(|at| *at == head));
    }
    let late = Header { number: head.number + 1, timestamp_ms: joiner.unix_ms, ..first };
    hear(&mut joiner, &chain, SignedHeader::sign(late, &[key(1)]));
    assert!(joiner.synced_at().is_some_and(|at| *at == head));
}

#[test]
fn a_store_of_a_history_that_a_restart_has_given_up_is_no_conflict_whenever_it_is_opened() {
    let chain = Chain::new();
    let joiner = synced(&chain);
    let chosen = Header { root: hashed(1), ..**chain.head() };
    let epoch = Epoch {
        number: 1,
        handover: chosen.hash(),
        timestamp_ms: 0,
        restarted_from: Some(chosen.hash()),
    };
    let network = Network { epoch: Some(epoch), ..chain.network.clone() };
    let header = Header { epoch: 1, handover: chosen.hash(), ..chosen.child(0, chosen.root, &[]) };
    let header = network.trust(SignedHeader::sign(header, &[key(1)])).unwrap();
    for opens_first in [true, false] {
        let mut events =
            [Event::Header(header.clone()), Event::Opened(Resume::of(joiner.store()).unwrap())];
        events.rotate_left(opens_first.into());
        let mut engine = Engine::new(Config::new(network.clone()));
        engine.step(Now::default(), events);
        assert_eq!(engine.chain().equivocations().count(), 0);
    }
}

#[test]
fn no_block_is_asked_for_whose_validators_a_newer_network_file_has_left_behind() {
    for is_complete in [true, false] {
        let mut chain = Chain::new();
        chain.offers_blocks = true;
        let mut joiner = Joiner::new(&chain, Encoding::Packed);
        joiner.answers_per_turn = 1;
        joiner.run(&chain, |_| true, |joiner| joiner.stored(Tree::Storage(SMALL)) > 0);
        if is_complete {
            joiner.finish(&chain);
        }
        // So many that block 1's header is no longer announced.
        (0..20).for_each(|_| chain.change_every(100));
        chain.window = 0..=20;
        let epoch = Epoch {
            number: 1,
            handover: chain.headers[19].hash(),
            timestamp_ms: 0,
            restarted_from: None,
        };
        chain.network.epoch = Some(epoch);
        let head = Header { epoch: 1, handover: epoch.handover, ..**chain.head() };
        chain.headers[20] = chain.sign(head);
        joiner.config.network = Arc::new(chain.network.clone());
        joiner.crash();

        joiner.finish_with(&chain, |exchange| {
            assert!(!matches!(exchange.request, Request::GetBlocks { first: ..20, .. }));
            true
        });
    }
}

/// A node at block zero, and the four fresh blocks that it has missed. The third is a handover that is dated far ahead.
fn away_during_a_misdated_handover() -> (Chain, Joiner, Vec<(SignedHeader, Bytes)>) {
    let mut chain = Chain::new();
    let mut joiner = joiner(&chain);
    joiner.connect(0);
    joiner.finish(&chain);
    joiner.disconnect(0);
    joiner.unix_ms = 10_000;

    let mut blocks: Vec<(SignedHeader, _)> = Vec::new();
    for (number, timestamp_ms) in (1..).zip([7_000, 8_000, 3_600_000, 10_000]) {
        let parent = blocks.last().map_or(**chain.head(), |(last, _)| last.header);
        chain.change_every(50);
        let block = chain.blocks[number].clone();
        let header = parent.child(timestamp_ms, chain.head().root, &block);
        let next = if number == 3 { vec![address_of(&key(2))] } else { Vec::new() };
        let signer = key(if number <= 3 { 1 } else { 2 });
        blocks.push((SignedHeader::unsigned(header, next).signed_by(&[signer]), block));
    }
    (chain, joiner, blocks)
}

fn send_missed(blocks: &[(SignedHeader, Bytes)], exchange: &mut Exchange) -> bool {
    exchange.response = match exchange.request {
        Request::GetHandovers { .. } => Response::Handovers(vec![blocks[2].0.clone()]),
        Request::GetBlocks { first, count, bytes } => {
            Response::blocks(blocks.iter().skip(first as usize - 1).cloned(), count, bytes)
        }
        _ => return false,
    };
    true
}

#[test]
fn a_node_that_was_away_takes_the_fresh_blocks_before_a_handover_that_is_dated_far_ahead() {
    let (chain, mut joiner, blocks) = away_during_a_misdated_handover();
    joiner.connect_quietly(5);
    joiner.gossip(5, &Gossip::Headers(vec![blocks[3].0.clone()]));
    joiner.gossip(5, &Gossip::Holding { roots: None, blocks: Some(1..=4), state_bytes: None });
    joiner.run_for(&chain, Duration::from_secs(2), |exchange| send_missed(&blocks, exchange));
    assert_eq!(joiner.synced_at().map(|header| *header), Some(blocks[3].0.header));
}

#[test]
fn blocks_that_a_misdated_handover_links_to_are_applied_without_a_later_head() {
    let (chain, mut joiner, blocks) = away_during_a_misdated_handover();
    joiner.connect_quietly(5);
    joiner.gossip(5, &Gossip::Headers(vec![blocks[2].0.clone()]));
    joiner.gossip(5, &Gossip::Holding { roots: None, blocks: Some(1..=2), state_bytes: None });
    let mut copies = 0;
    let mut send = |exchange: &mut Exchange| {
        let is_sent = send_missed(&blocks, exchange);
        if let Response::Blocks(sent) = &exchange.response {
            copies += sent.len();
        }
        is_sent
    };
    joiner.run_for(&chain, Duration::from_secs(2), &mut send);
    assert_eq!(joiner.store().base().unwrap().number, 2);
    assert_eq!(copies, 3, "only block 1 comes before its link, and so comes again");
    assert_eq!(joiner.synced_at().map(|it| it.number), Some(2));
    joiner.unix_ms += joiner.config.max_age().as_millis() as u64;
    assert_eq!(joiner.synced_at(), None);
}
