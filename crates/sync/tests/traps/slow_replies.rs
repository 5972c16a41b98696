//! True replies that take far longer than their peers' earlier ones.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use larkspur_sync::{Event, PeerId, REPLY_TIMEOUT};
use larkspur_wire::{ChunkSet, Request, Response, WantedChunks};

use crate::chain::{Chain, GIANT, LONG_VALUE, hashed};
use crate::joiner::{Exchange, Joiner, TURN};

#[test]
fn a_join_ends_though_its_only_server_becomes_a_thousand_times_slower() {
    const RATE: f64 = 4_000.0;
    let slots = (0..30_000).map(|number| (hashed(number), LONG_VALUE));
    let chain = Chain::with(|state| state.get_mut(&GIANT).unwrap().slots.extend(slots));
    let join = || Joiner::with(&chain, 1, |config| config.max_request_bytes = 200_000);
    let mut control = join();
    control.finish(&chain);

    let mut joiner = join();
    joiner.run(&chain, |_| true, |joiner| joiner.received() > 400_000);
    let (mut queue, mut sent_at) = (VecDeque::new(), joiner.now);
    let mut longest = Duration::ZERO;
    while joiner.store().head().is_none() {
        joiner.turn(&chain, |_| false);
        for exchange in std::mem::take(&mut joiner.withheld) {
            let time = Duration::from_secs_f64(exchange.response.bytes() as f64 / RATE);
            longest = longest.max(time);
            sent_at = sent_at.max(joiner.now) + time;
            queue.push_back((sent_at, exchange));
        }
        while let Some((_, exchange)) = queue.pop_front_if(|(at, _)| *at <= joiner.now) {
            joiner.deliver(exchange);
        }
        assert!(joiner.received() < control.received() * 3 / 2, "it throws replies away");
    }
    assert!(longest > 2 * REPLY_TIMEOUT, "no request timed out");
}

/// The node's own link, which the peers that have something to send share equally.
struct Link {
    bytes_per_turn: usize,
    /// For each such peer, how much of its first answer has come.
    queues: BTreeMap<PeerId, (usize, VecDeque<Exchange>)>,
}

impl Link {
    fn new(rate: f64) -> Self {
        Self { bytes_per_turn: (rate * TURN.as_secs_f64()) as usize, queues: BTreeMap::new() }
    }

    /// Lets a turn pass. Answers that `bypass` the link come at once.
    fn turn(&mut self, node: &mut Joiner, chain: &Chain, bypass: impl Fn(&mut Exchange) -> bool) {
        node.turn(chain, bypass);
        for exchange in std::mem::take(&mut node.withheld) {
            self.queues.entry(exchange.peer).or_default().1.push_back(exchange);
        }
        let share = self.bytes_per_turn / self.queues.len().max(1);
        self.queues.retain(|peer, (bytes, queue)| {
            *bytes += share;
            match queue.pop_front_if(|first| first.response.bytes() <= *bytes) {
                Some(exchange) => {
                    *bytes = 0;
                    node.deliver(exchange);
                }
                None => node.handle(Event::Arriving(*peer, *bytes)),
            }
            !queue.is_empty()
        });
    }
}

/// A synced node with so many `peers`, which then have so many more `blocks` of 600 kB.
fn behind(peers: u64, blocks: u64) -> (Chain, Joiner) {
    let mut chain = Chain::new();
    chain.offers_blocks = true;
    let mut node = Joiner::with(&chain, peers, |config| config.max_request_bytes = 20_000);
    node.finish(&chain);
    node.answered.clear();
    for _ in 0..blocks {
        chain.change(|state| {
            let account = state.get_mut(&hashed(0)).unwrap();
            account.code = Some(200);
            account.nonce += 1;
        });
    }
    chain.window = 0..=blocks;
    (chain, node)
}

#[test]
fn a_reply_that_arrives_for_minutes_is_asked_for_once_and_counts_as_being_served() {
    let (chain, mut node) = behind(1, 1);
    let mut link = Link::new(5_000.0);
    let is_for_state = |it: &mut Exchange| !matches!(it.request, Request::GetBlocks { .. });
    node.turn(&chain, |_| false);
    let holding =
        larkspur_wire::Gossip::Holding { roots: None, blocks: Some(0..=1), state_bytes: None };
    node.gossip(0, &holding);
    while node.store().head().as_ref() != Some(chain.head()) {
        link.turn(&mut node, &chain, is_for_state);
        assert!(link.queues.values().all(|(_, queue)| queue.len() == 1), "it has asked again");
        assert!(node.engine.report().served_ago < Duration::from_secs(5));
    }
    assert!(node.now > 5 * REPLY_TIMEOUT);
}

#[test]
fn whole_blocks_that_share_a_thin_link_come_about_once_and_bring_no_heal() {
    let (chain, mut node) = behind(12, 7);
    let mut link = Link::new(250_000.0);
    while node.store().head().as_ref() != Some(chain.head()) {
        link.turn(&mut node, &chain, |_| false);
        assert!(!node.answered.iter().any(Exchange::is_nodes), "it heals");
    }
    assert!(node.answered.len() + link.queues.len() <= 8, "it has asked for copies");
}

#[test]
fn a_third_of_the_peers_cannot_hold_blocks_up_by_sending_them_slowly() {
    let (chain, mut node) = behind(12, 4);
    let (mut link, began_at) = (Link::new(250_000.0), node.now);
    node.claims.extend((4..12).map(|peer| (peer, 0..=0)));
    while node.store().head().as_ref() != Some(chain.head()) {
        link.turn(&mut node, &chain, |exchange| exchange.peer >= 4);
        if node.now > began_at + Duration::from_secs(2) {
            node.claims.clear();
        }
    }
    assert!(node.answered.iter().all(|it| it.peer >= 4), "it has waited for the slow ones");
}

/// A restarted node that lacks four large blocks, and so many `small` ones after them. It knows only the newest header.
fn restarted_without_headers(small: u64, seed: u64) -> (Chain, Joiner) {
    let (mut chain, mut node) = behind(12, 4);
    (0..small).for_each(|_| chain.change(|state| state.get_mut(&hashed(0)).unwrap().code = None));
    chain.window = 0..=4 + small;
    node.config.seed = seed;
    node.stop_and_start();
    (chain, node)
}

/// The same, with all headers.
fn restarted_behind(small: u64, seed: u64) -> (Chain, Joiner) {
    let (chain, mut node) = restarted_without_headers(small, seed);
    for headers in chain.headers.chunks(larkspur_wire::MAX_HEADERS) {
        let headers = headers.iter().map(|header| header.signed().clone()).collect();
        node.gossip(0, &larkspur_wire::Gossip::Headers(headers));
    }
    (chain, node)
}

/// How many large blocks that node receives.
fn large_blocks_received(small: u64, seed: u64) -> usize {
    let (chain, mut node) = restarted_behind(small, seed);
    let mut link = Link::new(250_000.0);
    while node.store().head().as_ref() != Some(chain.head()) || !link.queues.is_empty() {
        link.turn(&mut node, &chain, |_| false);
    }
    node.received() / 600_000
}

#[test]
fn a_few_blocks_that_fill_a_thin_link_are_not_all_asked_for_twice() {
    let received = [0, 36].map(|small| [0, 1, 2].map(|seed| large_blocks_received(small, seed)));
    assert!(received.as_flattened().iter().all(|blocks| *blocks < 7), "{received:?}");
}

/// The same in tenths of a block, with so many small ones that the large are old, from peers that send chunks.
/// Released peers that have those blocks only `on_disk` refuse their chunks.
fn tenths_of_old_blocks_received(on_disk: bool, seed: u64) -> usize {
    let (chain, mut node) = restarted_behind(36, seed);
    (0..12).for_each(|peer| node.gossip(peer, &larkspur_wire::Gossip::NO_CHUNKS));
    let mut link = Link::new(250_000.0);
    while node.store().head().as_ref() != Some(chain.head()) || !link.queues.is_empty() {
        link.turn(&mut node, &chain, |exchange| {
            let is_refused = on_disk && matches!(exchange.request, Request::GetChunks { .. });
            if is_refused {
                exchange.response = Response::refusal(&exchange.request);
            }
            is_refused
        });
    }
    assert!(!node.answered.iter().any(Exchange::is_nodes), "it has healed");
    node.received() / 60_000
}

#[test]
fn old_large_blocks_cross_a_thin_link_about_once() {
    let tenths = [0, 1, 2].map(|seed| tenths_of_old_blocks_received(false, seed));
    assert!(tenths.iter().all(|tenths| *tenths < 46), "{tenths:?}");
}

#[test]
#[should_panic = "old blocks came twice"]
fn known_issue_so_do_those_that_released_peers_have_only_on_disk() {
    let tenths = [0, 1, 2].map(|seed| tenths_of_old_blocks_received(true, seed));
    assert!(tenths.iter().all(|tenths| *tenths < 70), "it has become worse: {tenths:?}");
    assert!(tenths.iter().all(|tenths| *tenths < 46), "old blocks came twice: {tenths:?}");
}

/// How many small blocks put the large ones before the newest 32, and before the window.
const OLD_AND_OLDER: [u64; 2] = [36, 140];

/// Has that node catch up through a thin link, from peers that send chunks.
fn catch_up_by_chunks(node: &mut Joiner, chain: &Chain) {
    (0..12).for_each(|peer| node.gossip(peer, &larkspur_wire::Gossip::NO_CHUNKS));
    let mut link = Link::new(250_000.0);
    while node.store().head().as_ref() != Some(chain.head()) {
        link.turn(node, chain, |_| false);
    }
    assert!(!node.answered.iter().any(Exchange::is_nodes), "it has healed");
}

#[test]
fn old_large_blocks_come_in_chunks_though_their_headers_were_never_announced() {
    for small in OLD_AND_OLDER {
        let (chain, mut node) = restarted_without_headers(small, 0);
        catch_up_by_chunks(&mut node, &chain);
        let largest = node.answered.iter().map(|it| it.response.bytes()).max();
        assert!(largest < Some(600_000), "one came whole, {small} roots behind");
        assert!(node.received() < 46 * 60_000, "{} bytes", node.received());
    }
}

#[test]
fn saved_chunks_are_not_fetched_again_however_far_behind_a_node_restarts() {
    for small in OLD_AND_OLDER {
        let (chain, mut node) = restarted_without_headers(small, 0);
        let saved: ChunkSet = (0..100).collect();
        let block_hash = chain.headers[3].block_hash;
        let wanted = WantedChunks { number: 3, block_hash, indices: saved, with_list: true };
        let request = Request::GetChunks { wanted, bytes: u64::MAX };
        let Response::Chunks(chunks) = chain.answer(&request, larkspur_wire::Encoding::Packed)
        else {
            unreachable!()
        };
        node.engine.chain().restore_chunks(chunks);
        catch_up_by_chunks(&mut node, &chain);

        let mut fetched = ChunkSet::NONE;
        for exchange in &node.answered {
            if let Response::Chunks(reply) = &exchange.response
                && reply.number == 3
            {
                fetched = fetched | reply.indices;
            }
        }
        assert!(!fetched.is_empty(), "it came whole, {small} roots behind");
        assert!((fetched & saved).is_empty(), "they came again, {small} roots behind");
        assert!(!node.engine.chain().has_restored_chunks(3));
    }
}

#[test]
fn a_block_on_disk_is_read_whole_only_once_for_all_its_chunks_and_none_is_sent_damaged() {
    let (chain, mut node) = restarted_without_headers(140, 0);
    catch_up_by_chunks(&mut node, &chain);
    let (header, block) = (&chain.headers[4], &chain.blocks[4]);
    let is_served = |index: &usize| {
        let indices = [*index].into_iter().collect();
        let wanted =
            WantedChunks { number: 4, block_hash: header.block_hash, indices, with_list: false };
        let answer = node.engine.chain().answer(&Request::GetChunks { wanted, bytes: 1 }).unwrap();
        assert!(answer.is_refusal() || answer == wanted.answer_from(1, block, || None));
        !answer.is_refusal()
    };
    let count = larkspur_chain::Chunking::of(header).count();
    let before = node.disk.traffic().read_bytes;
    assert_eq!((0..count).filter(is_served).count(), count);
    let read_bytes = node.disk.traffic().read_bytes - before;
    assert!(read_bytes < 5 * block.len() as u64, "{read_bytes} bytes were read");

    for path in node.disk.block_log_files() {
        (0..node.disk.size(&path)).step_by(100_000).for_each(|at| node.disk.flip_bit(&path, at));
    }
    assert!((0..count).filter(is_served).count() < count);
}

fn restarted_beside_one_peer() -> (Chain, Joiner) {
    let (chain, mut node) = restarted_without_headers(36, 0);
    (1..12).for_each(|peer| node.disconnect(peer));
    node.gossip(0, &larkspur_wire::Gossip::NO_CHUNKS);
    (chain, node)
}

#[test]
fn the_headers_of_later_blocks_do_not_wait_for_the_chunks_of_the_first() {
    let (chain, mut node) = restarted_beside_one_peer();
    let is_sent = |it: &mut Exchange| !matches!(it.request, Request::GetChunks { .. });
    node.run_for(&chain, Duration::from_millis(500), is_sent);
    let is_last_header =
        |it: &Exchange| matches!(it.request, Request::GetBlocks { first: 4, bytes: 0, .. });
    assert!(node.answered.iter().any(is_last_header));
}

#[test]
fn several_headers_are_asked_of_a_peer_at_once() {
    let (chain, mut node) = restarted_beside_one_peer();
    let is_first = |it: &mut Exchange| {
        matches!(it.request, Request::GetBlocks { first: 1, .. } | Request::GetChunks { .. })
    };
    node.run_for(&chain, Duration::from_millis(200), is_first);
    let is_header = |it: &&Exchange| matches!(it.request, Request::GetBlocks { bytes: 0, .. });
    assert!(
        node.withheld.iter().filter(is_header).count() >= 3,
        "{:?}",
        Vec::from_iter(node.withheld.iter().map(|it| &it.request))
    );
}
