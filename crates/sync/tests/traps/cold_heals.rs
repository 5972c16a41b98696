//! A heal of a store that is larger than the page cache reads each page once, and so do the peers that serve it.

use std::collections::{BTreeMap, BTreeSet};

use larkspur_sync::{PeerId, Reputation, RollForward};
use larkspur_trie::{Path, Tree};
use larkspur_wire::{Encoding, Request};

use crate::chain::{Chain, Contents, hashed};
use crate::joiner::{ENCODINGS, Exchange, Joiner, TURN};

type Place = (Tree, Path);

/// Its accounts make 4,096 pages, and every tenth has a few slots beside it.
fn large_chain() -> Chain {
    let contents =
        |number| if number % 10 == 0 { Contents::contract(3) } else { Contents::default() };
    Chain::with(|state| state.extend((1_000..41_000).map(|it| (hashed(it), contents(it)))))
}

/// Changes every seventh account, and a slot of each that has any.
fn change_many(chain: &mut Chain) {
    chain.change(|state| {
        for account in state.values_mut().step_by(7) {
            account.nonce += 1;
            account.slots.values_mut().take(1).for_each(|value| *value += 1);
        }
    });
}

/// Like [`Joiner::finish_with`], whose proof of every key would take a minute here. The audit hashes all leaves.
fn finish(joiner: &mut Joiner, chain: &Chain, send: impl FnMut(&mut Exchange) -> bool) {
    joiner.run(chain, send, |joiner| joiner.store().head().as_ref() == Some(chain.head()));
    joiner.store().audit(|_| {}).unwrap();
    assert!(!joiner.has_judged(Reputation::Liar), "{:?}", joiner.judged);
}

/// A cold node with four peers and the least window, which has missed a root.
fn behind(encoding: Encoding) -> (Chain, Joiner) {
    let mut chain = large_chain();
    let mut joiner = Joiner::with(&chain, 4, |config| {
        config.packed = encoding == Encoding::Packed;
        config.max_request_bytes = 100_000;
        config.max_debts = 10_000;
        config.machine_bytes = 100 << 20;
    });
    joiner.checks_each_write = false;
    finish(&mut joiner, &chain, |_| true);
    joiner.answered.clear();
    joiner.disk.make_cold();
    change_many(&mut chain);
    (chain, joiner)
}

/// For each page of the joiner's, the turns in which a node in it was asked for, and of whom.
fn heal_by_pages(chain: &Chain, joiner: &mut Joiner) -> BTreeMap<Place, Vec<(usize, PeerId)>> {
    let reader = joiner.store().reader();
    let mut pages = BTreeMap::<_, Vec<_>>::new();
    for turn in 0.. {
        if joiner.store().head().as_ref() == Some(chain.head()) {
            break;
        }
        assert!(turn < 5_000, "the heal is stuck");
        joiner.turn(chain, |exchange| {
            for page in reader.pages_of_nodes(&exchange.nodes_asked()).into_iter().flatten() {
                pages.entry(page).or_default().push((turn, exchange.peer));
            }
            true
        });
    }
    finish(joiner, chain, |_| true);
    pages
}

#[test]
fn a_cold_heal_works_on_a_window_of_pages_and_asks_one_peer_for_all_the_nodes_of_a_page() {
    for encoding in ENCODINGS {
        let (chain, mut joiner) = behind(encoding);
        let pages = heal_by_pages(&chain, &mut joiner);
        let revisited = Vec::from_iter(pages.values().filter(|asked| asked.len() > 1));
        assert!(
            pages.len() > 2_500 && revisited.len() > 400,
            "{} of {}",
            revisited.len(),
            pages.len()
        );

        let peers =
            |asked: &[(usize, PeerId)]| BTreeSet::from_iter(asked.iter().map(|it| it.1)).len();
        let shared = revisited.iter().filter(|asked| peers(asked) > 1).count();
        assert!(shared < revisited.len() / 3, "{shared} of {}", revisited.len());

        let turns =
            Vec::from_iter(pages.values().map(|asked| asked[0].0..=asked[asked.len() - 1].0));
        let open_in = |turn| turns.iter().filter(|it| it.contains(turn)).count();
        let most_open = turns.iter().map(|it| open_in(it.start())).max().unwrap();
        assert!(most_open < 1_000, "{most_open}");
    }
}

#[test]
fn a_cold_heal_has_the_disk_read_many_pages_together_before_it_sketches_any() {
    let (chain, mut joiner) = behind(Encoding::Packed);
    let (disk, reader) = (joiner.disk.clone(), joiner.store().reader());
    let page_bytes = reader.sizes().unwrap().pages;
    joiner.run(&chain, |_| true, |joiner| joiner.answered.iter().any(Exchange::is_nodes));
    joiner.disk_stalled = true;
    let mut asked = BTreeSet::new();
    let device = disk.watch_prefetches(|| {
        joiner.run_for(&chain, TURN * 50, |exchange| {
            asked.extend(reader.pages_of_nodes(&exchange.nodes_asked()).into_iter().flatten());
            true
        });
    });
    // A branch of the index that lacks a child has its first pages read, to count its leaves.
    assert!(
        device.missed_reads < asked.len() as u64 / 3,
        "{} of {}",
        device.missed_reads,
        asked.len()
    );
    assert!(asked.len() > 300 && device.ios < 30, "{} for {} pages", device.ios, asked.len());
    assert!(device.bytes < page_bytes / 2, "it has gone on while nothing was written");
    joiner.disk_stalled = false;
    finish(&mut joiner, &chain, |_| true);
}

#[test]
fn the_nodes_that_are_kept_for_a_peer_go_to_others_once_it_has_left_or_is_silent() {
    for leaves in [true, false] {
        let (chain, mut joiner) = behind(Encoding::Packed);
        let reader = joiner.store().reader();
        let is_in_pages = |it: &&Exchange| {
            reader.pages_of_nodes(&it.nodes_asked()).into_iter().flatten().count() > 20
        };
        joiner.run(&chain, |_| true, |joiner| joiner.answered.iter().any(|it| is_in_pages(&it)));
        let peer = joiner.answered.iter().find(is_in_pages).unwrap().peer;
        if leaves {
            joiner.disconnect(peer);
        }
        finish(&mut joiner, &chain, |exchange| exchange.peer != peer);
    }
}

#[test]
fn a_cold_heal_that_opens_more_debts_than_it_has_room_for_ends() {
    let (mut chain, mut joiner) = behind(Encoding::Packed);
    chain.change(|state| {
        for account in state.values_mut().step_by(3) {
            account.slots.insert(hashed(0), 1);
        }
    });
    joiner.config.max_debts = 50;
    joiner.crash();
    finish(&mut joiner, &chain, |_| true);
}

#[test]
fn a_cold_server_reads_the_pages_of_a_request_for_nodes_together_and_few_pages_below_those() {
    for encoding in ENCODINGS {
        let (chain, mut server) = behind(encoding);
        finish(&mut server, &chain, |_| true);
        let reader = server.store().reader();
        let (mut above_pages, mut in_pages, mut missed_reads) = (0, 0, 0);
        for exchange in server.answered.iter().filter(|it| it.is_nodes()) {
            let device = server.disk.watch_prefetches(|| {
                let answer = larkspur_serve::answer(&reader, &exchange.request, exchange.encoding);
                assert!(!answer.unwrap().is_refusal());
            });
            let pages = reader.pages_of_nodes(&exchange.nodes_asked());
            above_pages += pages.iter().filter(|page| page.is_none()).count();
            in_pages += pages.iter().flatten().count();
            missed_reads += device.missed_reads as usize;
        }
        assert!(above_pages > 250 && in_pages > 2_500, "{above_pages}, {in_pages}");
        assert!(missed_reads < in_pages / 4, "{missed_reads} for {in_pages}");
    }
}

#[test]
fn a_cold_download_without_blocks_follows_the_head_only_if_it_will_outlast_its_pivots_freshness() {
    for (is_cold, is_late, follows) in
        [(true, true, true), (true, false, false), (false, true, false)]
    {
        let mut chain = large_chain();
        let mut joiner = Joiner::with(&chain, 2, |config| {
            config.roll_forward = RollForward::Never;
            config.fresh_intervals = if is_late { 8 } else { 100_000 };
        });
        joiner.checks_each_write = false;
        joiner.answers_per_turn = 1;
        if is_cold {
            joiner.disk.make_cold();
        }
        joiner.run_for(&chain, TURN * 50, |_| true);
        for _ in 0..4 {
            chain.change_every(1_000);
        }
        chain.window = 0..=4;
        joiner.run_for(&chain, TURN * 50, |_| true);
        let asked_at_head = |it: &Exchange| matches!(it.request, Request::GetAccountRange { root, .. } if root == chain.head().root);
        assert_eq!(joiner.answered.iter().any(asked_at_head), follows, "{is_cold} {is_late}");
    }
}
