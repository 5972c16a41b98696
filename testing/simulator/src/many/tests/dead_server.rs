//! Crowds whose only server dies at the first moment at which they could do without it.

use std::ops::Range;

use alloy_primitives::B256;
use larkspur_store::Reader;
use larkspur_trie::{Account, EMPTY_CODE, Tree};

use super::*;

const JOINERS: Range<usize> = 1..9;

/// One thing that a state consists of.
enum Entry {
    Leaf(Tree, B256),
    Code(B256),
}

impl Entry {
    fn is_in(&self, store: &Reader) -> bool {
        match self {
            Self::Leaf(tree, key) => store.working().cursor().get(*tree, key).unwrap().is_some(),
            Self::Code(hash) => store.code(hash).unwrap().is_some(),
        }
    }
}

fn store(world: &World, place: usize) -> Option<Reader> {
    world.nodes[place].as_ref()?.running()?.reader()
}

fn entries(store: &Reader) -> Vec<Entry> {
    let (mut entries, mut trees) = (Vec::new(), vec![Tree::Accounts]);
    while let Some(tree) = trees.pop() {
        let visit = |key: &B256, value: &[u8]| {
            entries.push(Entry::Leaf(tree, *key));
            if tree == Tree::Accounts {
                trees.push(Tree::Storage(*key));
                let (_, code) = Account::links(value);
                if code != EMPTY_CODE {
                    entries.push(Entry::Code(code));
                }
            }
            true
        };
        store.working().cursor().scan(tree, &B256::ZERO, visit).unwrap();
    }
    entries
}

/// Runs until each leaf and code of the first state is on some joiner's disk, or has been deleted.
pub(super) fn run_until_the_crowd_has_all(world: &mut World) {
    let server = store(world, 0).unwrap();
    let mut lacking = entries(&server);
    while !lacking.is_empty() {
        assert!(world.now() < seconds(120), "the crowd does not get the state");
        world.run_until(world.now() + Duration::from_millis(100));
        let stores = Vec::from_iter(JOINERS.filter_map(|place| store(world, place)));
        let has_come =
            |it: &mut Entry| stores.iter().any(|store| it.is_in(store)) || !it.is_in(&server);
        while lacking.pop_if(has_come).is_some() {}
    }
}

/// The pivot moves every four or eight seconds. The seed also decides the links, and when in that cycle the crowd starts.
pub(super) fn plan(seed: u64) -> Plan {
    let (server_kbit, joiner_kbit) =
        [(4_000, 640), (1_000, 4_000), (2_000, 1_000)][seed as usize % 3];
    let (retained_roots, changes) = [(8, 2), (8, 20), (16, 2), (16, 20)][seed as usize % 4];
    let fellow = joiner(joiner_kbit, Duration::from_millis(seed * 700 % 8_000));
    let machines = [vec![peer(server_kbit)], vec![fellow; JOINERS.len()]].concat();
    // A tree that is wiped after the crowd's pivot would still be needed there.
    let chain = spec::Chain { wipes_per_root: 0.0, ..chain(1, retained_roots, changes) };
    Plan::new(seed, state(30_000), chain, machines)
}

#[test]
fn a_crowd_finishes_if_its_server_dies_as_soon_as_each_leaf_has_reached_one_joiner() {
    for seed in [0, 12, 15, 39] {
        run(plan(seed), |world| {
            run_until_the_crowd_has_all(world);
            world.strike(0, Fault::Kill, None);
            run_until_synced(world, JOINERS, world.now() + seconds(80));
            assert_eq!(synced(world, JOINERS), JOINERS.len(), "seed {seed}");
        });
    }
}
