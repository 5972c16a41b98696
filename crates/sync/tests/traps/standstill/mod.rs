//! After an outage of all nodes no root is fresh. If every byte is on some node, all get the root back.

mod group;

use std::path::PathBuf;

use alloy_primitives::B256;
use larkspur_simfs::{Holds, SectorHarm, StoreFile};
use larkspur_sync::Reputation;
use larkspur_trie::{Outline, Tree};
use larkspur_wire::{Encoding, Gossip, Request, Response};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use self::group::{Group, damage, is_at, last_bytes, lose, lose_blocks, node};
use crate::blocks::submit_real;
use crate::chain::{Chain, Contents, GIANT, SMALL, hashed};
use crate::joiner::Joiner;

const PAGE_BYTES: usize = 1200;
const STORAGE: Tree = Tree::Storage(GIANT);

/// A state with enough accounts for two levels of pages, and several codes.
fn chain() -> Chain {
    Chain::with(|state| {
        state.extend((1000..2000).map(|number| (hashed(number), Contents::default())));
        for code in [2, 3, 200] {
            state.get_mut(&hashed(code.into())).unwrap().code = Some(code);
        }
    })
}

/// Whether these are leaves of `tree` whose keys can start with one of `bytes`.
fn is_under(holds: Holds, tree: Tree, bytes: &[u8]) -> bool {
    let Holds::Leaves(its, path) = holds else { return false };
    let span = path.span();
    its == tree && bytes.iter().any(|byte| (span.first[0]..=span.last[0]).contains(byte))
}

/// A node that has lost the pages of `tree` with the keys that start with `bytes`.
fn without(chain: &Chain, page_bytes: usize, tree: Tree, bytes: &[u8]) -> Joiner {
    let mut node = node(chain, page_bytes);
    damage(&mut node, |disk| lose(disk, |holds, _| is_under(holds, tree, bytes)));
    node
}

/// Has `nodes` apply a new block, which changes every `step`th account.
fn follow(chain: &mut Chain, nodes: &mut [Joiner], step: usize) {
    chain.offers_blocks = true;
    chain.change(|state| {
        let plain = state.values_mut().filter(|account| account.slots.is_empty());
        plain.step_by(step).for_each(|account| account.nonce += 1);
    });
    nodes.iter_mut().for_each(|node| node.finish(chain));
}

#[test]
fn a_sound_peer_repairs_a_damaged_node() {
    let chain = chain();
    for tree in [Tree::Accounts, STORAGE] {
        let damaged = without(&chain, PAGE_BYTES, tree, &[0x01, 0x80]);
        Group::new([damaged, node(&chain, PAGE_BYTES)]).finish(&chain);
    }
}

#[test]
fn a_sound_peer_catches_up_a_node_whose_blocks_are_gone() {
    for blocks in [1, 4] {
        let mut chain = chain();
        let behind = node(&chain, PAGE_BYTES);
        chain.change_slots(GIANT, |slots| slots.retain(|key, _| key[31] > 20));
        (1..blocks).for_each(|_| chain.change_every(7));
        Group::new([behind, node(&chain, PAGE_BYTES)]).finish(&chain);
    }
}

#[test]
fn an_empty_node_joins_from_a_peer_that_has_restarted() {
    let one_account = Chain::with(|state| state.retain(|key, _| *key == SMALL));
    let one_nibble = Chain::with(|state| state.retain(|key, _| key[0] >> 4 == 8));
    let two_nibbles = Chain::with(|state| state.retain(|key, _| key[0] < 0x20));
    for chain in [chain(), one_account, one_nibble, two_nibbles] {
        Group::new([Joiner::new(&chain, Encoding::Packed), node(&chain, PAGE_BYTES)])
            .finish(&chain);
    }
}

#[test]
fn nodes_that_have_each_lost_other_pages_mend_each_other() {
    let chain = chain();
    let far_apart: &[&[u8]] = &[&[0x2a], &[0x7a], &[0xca]];
    let neighbours: &[&[u8]] = &[&[0x2a, 0x2c, 0x80, 0xff], &[0x2b, 0x2d, 0x01, 0xfe]];
    let each_on_one: &[&[u8]] = &[&[0x2a, 0x2b], &[0x2b, 0x2c], &[0x2c, 0x2a]];
    for tree in [Tree::Accounts, STORAGE] {
        for places in [far_apart, neighbours, each_on_one] {
            let nodes = places.iter().map(|bytes| without(&chain, PAGE_BYTES, tree, bytes));
            Group::new(Vec::from_iter(nodes)).finish(&chain);
        }
    }
}

#[test]
fn a_lost_page_is_put_together_from_peers_that_have_cut_it_smaller_and_lost_parts() {
    let chain = chain();
    for tree in [Tree::Accounts, STORAGE] {
        let nodes = [(16_000, 0x20), (PAGE_BYTES, 0x23), (600, 0x25)];
        let nodes = nodes.map(|(page_bytes, byte)| without(&chain, page_bytes, tree, &[byte]));
        Group::new(nodes).finish(&chain);
    }
}

#[test]
fn one_has_lost_an_account_and_a_code_and_the_other_its_storage_and_other_codes() {
    let chain = chain();
    let code = |byte| {
        let code = Contents { code: Some(byte), ..Contents::default() }.code().unwrap();
        Holds::Code(alloy_primitives::keccak256(code))
    };
    let mut nodes = [node(&chain, PAGE_BYTES), node(&chain, PAGE_BYTES)];
    damage(&mut nodes[0], |disk| {
        lose(disk, |it, _| is_under(it, Tree::Accounts, &[0x80]) || it == code(2));
        lose(disk, |it, _| is_under(it, STORAGE, &[0x11]));
    });
    damage(&mut nodes[1], |disk| {
        lose(disk, |it, _| is_under(it, STORAGE, &[0x33]) || it == code(3) || it == code(200));
    });
    Group::new(nodes).finish(&chain);
}

#[test]
fn two_nodes_that_have_lost_deltas_and_their_blocks_mend_each_other() {
    let mut chain = chain();
    let mut nodes = [node(&chain, 16_000), node(&chain, 16_000)];
    follow(&mut chain, &mut nodes, 20);
    for (node, bytes) in nodes.iter_mut().zip([[0x10, 0x50, 0x90], [0x20, 0x60, 0xa0]]) {
        damage(node, |disk| {
            lose(disk, |holds, is_delta| is_delta && is_under(holds, Tree::Accounts, &bytes));
            lose_blocks(disk);
        });
    }
    Group::new(nodes).finish(&chain);
}

#[test]
fn damaged_nodes_that_stopped_at_different_blocks_mend_each_other() {
    for has_blocks in [true, false] {
        let mut chain = chain();
        let mut nodes = [node(&chain, PAGE_BYTES), node(&chain, PAGE_BYTES)];
        for _ in 0..3 {
            // Without the blocks, the page that the later node loses must be one that they did not change.
            follow(&mut chain, &mut nodes[1..], if has_blocks { 2 } else { 400 });
        }
        for (node, byte) in nodes.iter_mut().zip([0x00, 0x7a]) {
            damage(node, |disk| {
                lose(disk, |holds, _| is_under(holds, Tree::Accounts, &[byte]));
                if !has_blocks {
                    lose_blocks(disk);
                }
            });
        }
        Group::new(nodes).finish(&chain);
    }
}

/// The later node has lost an account. The earlier has lost a page of that account's slots, and the block between
/// them deletes one that starts with `byte`.
fn a_block_of_slots_apart(byte: u8, delete: fn(&mut Chain, B256, B256)) -> (Chain, Group) {
    let mut chain = chain();
    let mut nodes = [node(&chain, PAGE_BYTES), node(&chain, PAGE_BYTES)];
    chain.offers_blocks = true;
    let slot = (1..).map(hashed).find(|key| key[0] == byte).unwrap();
    delete(&mut chain, GIANT, slot);
    nodes[1].finish(&chain);
    damage(&mut nodes[0], |disk| lose(disk, |it, _| is_under(it, STORAGE, &[0x33])));
    damage(&mut nodes[1], |disk| lose(disk, |it, _| is_under(it, Tree::Accounts, &[0x80])));
    (chain, Group::new(nodes))
}

#[test]
fn so_do_two_that_have_lost_an_account_and_some_of_its_slots() {
    let (chain, mut group) = a_block_of_slots_apart(0xcc, Chain::delete_slot);
    group.finish(&chain);
}

#[test]
fn they_do_so_if_the_block_between_them_sets_all_of_those_slots() {
    for byte in [0xcc, 0x33] {
        let (chain, mut group) = a_block_of_slots_apart(byte, |chain, account, slot| {
            chain.change_slots(account, |slots| _ = slots.remove(&slot))
        });
        group.finish(&chain);
    }
}

#[test]
fn two_nodes_that_could_not_mend_each_other_are_each_mended_by_their_own_parity() {
    let mut chain = chain();
    let mut nodes = [node(&chain, PAGE_BYTES), node(&chain, PAGE_BYTES)];
    chain.offers_blocks = true;
    chain.delete_slot(GIANT, (1..).map(hashed).find(|key| key[0] == 0x33).unwrap());
    nodes[1].finish(&chain);
    for (node, (tree, byte)) in nodes.iter_mut().zip([(STORAGE, 0x33), (Tree::Accounts, 0x80)]) {
        let (options, head) = (node.options.clone(), node.store().head());
        node.restart(|disk| {
            let (file, at) = last_bytes(disk, |it, _| is_under(it, tree, &[byte])).pop().unwrap();
            let start = at / PAGE_BYTES * PAGE_BYTES;
            let sector = start..disk.size(&file).min(start + PAGE_BYTES);
            disk.harm_sector(&file, sector, SectorHarm::Zeros);
            disk.open_store(options).unwrap()
        });
        assert_eq!(Some(node.store().audit(|_| {}).unwrap().header), head);
    }
    Group::new(nodes).finish(&chain);
}

/// Each has lost the parity of those pages too.
#[test]
#[should_panic(expected = "stuck at [None, None]")]
fn known_issue_two_nodes_without_parity_mend_each_other_if_the_block_between_them_has_changed_the_lost_slots()
 {
    let (chain, mut group) = a_block_of_slots_apart(0x33, Chain::delete_slot);
    // While they are stuck, neither claims a root or calls the other a liar.
    group.run(&chain, |nodes| {
        let is_wrong = |node: &Joiner| {
            node.has_judged(Reputation::Liar)
                || (node.store().head().is_none() && node.synced_at().is_some())
        };
        assert!(!nodes.iter().any(is_wrong), "it has become worse");
        nodes.iter().any(|node| node.store().head().is_some())
    });
    group.finish(&chain);
}

/// Two nodes that have confirmed block 1, and have then healed to block 3.
fn healed_validators() -> (Chain, [Joiner; 2]) {
    let mut chain = chain();
    let mut nodes = [node(&chain, PAGE_BYTES), node(&chain, PAGE_BYTES)];
    chain.change_every(400);
    for node in &mut nodes {
        // Nothing is compacted from now on.
        node.options.file_bytes = 4 << 20;
        submit_real(node, &chain, 1).unwrap();
        node.crash();
    }
    (0..2).for_each(|_| chain.change_every(1));
    nodes.iter_mut().for_each(|node| node.finish(&chain));
    (chain, nodes)
}

/// Spoils what the heal of `node` has written of the accounts that start with `byte`.
fn damage_heal(node: &mut Joiner, byte: u8) {
    damage(node, |disk| {
        let is_log = |file: &PathBuf| file.extension() == Some("log".as_ref());
        let last = disk.files().into_iter().rfind(is_log).unwrap();
        for record in StoreFile::sound_records(disk, &last) {
            if is_under(record.holds(), Tree::Accounts, &[byte]) {
                disk.flip_bit(&last, record.at.end - 1);
            }
        }
    });
    assert!(node.store().has_base(), "it has lost the root under its heal");
}

#[test]
fn a_lone_validator_whose_heal_is_damaged_goes_on_from_its_confirmed_block() {
    let (chain, [mut node, _]) = healed_validators();
    [0, 1].into_iter().for_each(|peer| node.disconnect(peer));
    damage_heal(&mut node, 0x2a);
    for number in 2..=3 {
        assert!(node.synced_at().is_none());
        submit_real(&mut node, &chain, number).unwrap();
    }
    assert_eq!(node.store().audit(|_| {}).unwrap().header, chain.headers[3]);
}

#[test]
fn validators_whose_heals_are_damaged_mend_each_other() {
    for later_blocks in [0, 3] {
        let (mut chain, mut nodes) = healed_validators();
        (0..later_blocks).for_each(|_| follow(&mut chain, &mut nodes[1..], 2));
        damage_heal(&mut nodes[0], 0x2a);
        damage_heal(&mut nodes[1], 0x7a);
        Group::new(nodes).finish(&chain);
    }
}

#[test]
fn random_damage_on_every_node_is_mended_through_a_lost_index_and_another_outage() {
    for seed in 0..8 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let mut chain = chain();
        let count = rng.random_range(2..=4);
        let sizes = [600, PAGE_BYTES, 16_000];
        let mut nodes =
            Vec::from_iter((0..count).map(|_| node(&chain, sizes[rng.random_range(0..3)])));
        follow(&mut chain, &mut nodes, 20);
        for (number, node) in nodes.iter_mut().enumerate() {
            // Each sixteenth of the keys is spared on one node.
            let bytes =
                rng.random_iter::<u8>().filter(|byte| usize::from(byte >> 4) % count != number);
            let bytes = Vec::from_iter(bytes.take(12));
            damage(node, |disk| {
                lose(disk, |it, _| is_under(it, Tree::Accounts, &bytes[..6]));
                lose(disk, |it, _| is_under(it, STORAGE, &bytes[6..]));
            });
            if rng.random() {
                damage(node, |disk| disk.replace("/state/index".as_ref(), None));
            }
        }
        let mut group = Group::new(nodes);
        let root = group.nodes[0].store().root();
        group.run(&chain, |nodes| nodes[0].store().root() != root);
        group.restart();
        group.finish(&chain);
    }
}

#[test]
fn peers_that_send_false_outlines_and_nothing_else_only_slow_the_mending() {
    let chain = chain();
    let nodes = [0x2a, 0x7a, 0x10].map(|it| without(&chain, PAGE_BYTES, Tree::Accounts, &[it]));
    let mut group = Group::new(nodes);
    group.tamper = Box::new(|from, request, response| match request {
        _ if from < 2 => {}
        Request::GetOutlines { paths, .. } => {
            let false_one =
                Outline { children: [Some(B256::repeat_byte(1).into()); 16], split: !0 };
            *response = Response::TrieNodes(vec![false_one.encode(); paths.len()]);
        }
        _ => *response = Response::refusal(request),
    });
    group.run(&chain, |nodes| nodes[..2].iter().all(|node| is_at(node, 0)));
}

#[test]
fn peers_that_claim_other_roots_and_serve_none_do_not_keep_a_node_from_the_one_that_is_there() {
    let mut chain = chain();
    let damaged = without(&chain, PAGE_BYTES, Tree::Accounts, &[0x2a]);
    (0..2).for_each(|_| chain.change_every(1));
    let mut group = Group::new([damaged, node(&chain, PAGE_BYTES)]);
    (0..2).for_each(|_| chain.change_every(1));
    let headers = Gossip::Headers(chain.headers.iter().map(|it| it.signed().clone()).collect());
    let holding = Gossip::Holding { roots: Some(4..=4), blocks: None, state_bytes: None };
    for (peer, claim) in
        (7..).zip([Gossip::Stored(Some(1..=1)), Gossip::Stored(Some(3..=3)), holding])
    {
        group.nodes[0].connect_quietly(peer);
        group.nodes[0].gossip(peer, &headers);
        group.nodes[0].gossip(peer, &claim);
    }
    group.finish_at(&chain, 2);
}

#[test]
fn nobody_goes_back_or_gives_up_a_whole_root_for_one_whose_page_is_on_no_disk() {
    let mut chain = chain();
    let behind = node(&chain, PAGE_BYTES);
    (0..2).for_each(|_| chain.change_every(1));
    let mut group = Group::new([without(&chain, PAGE_BYTES, Tree::Accounts, &[0x2a]), behind]);
    let root = group.nodes[0].store().root();
    (0..2000).for_each(|_| group.turn(&chain));
    assert_eq!(group.nodes[0].store().root(), root);
    assert!(is_at(&group.nodes[1], 0));
}
