//! The folder's size limit, and full disks.

use super::*;

#[test]
fn a_submitted_block_that_is_larger_than_the_slack_keeps_within_the_bound_on_disk() {
    simulate(Setup::draw(FIRST_LONELY_SEED + 30_014_282, &[]), false).unwrap();
}

#[test]
fn blocks_in_pieces_keep_within_the_bound_on_disk_when_a_page_is_larger_than_a_write_may_be() {
    simulate(Setup::draw(70_042_864, &[]), false).unwrap();
}

/// All have pages of 4,000 bytes and little slack, and have been seen to pass the size limit.
const SMALL_PAGE_SEEDS: [u64; 6] = [
    FIRST_LONELY_SEED + 105_081_364,
    403_799_912,
    403_803_610,
    403_806_786,
    510_000_582,
    620_006_464,
];

#[test]
#[should_panic = "folders pass their limit"]
fn known_issue_pages_smaller_than_a_nodes_keep_those_folders_within_their_limit() {
    assert_eq!(failures(&SMALL_PAGE_SEEDS, 1, 20), [""; 0], "it is worse");
    let failures = failures(&SMALL_PAGE_SEEDS, 4, 0);
    let is_known = |why: &String| why.contains("a bound is broken: its files");
    assert!(failures.len() <= 8 && failures.iter().all(is_known), "it is worse: {failures:#?}");
    assert!(failures.is_empty(), "{} folders pass their limit", failures.len());
}

/// Unlike the other two, these have few enough pages for the index log to fit beside them.
#[test]
fn folders_that_have_room_for_their_index_keep_within_their_limit() {
    let seeds = [403_799_912, 403_806_786, 510_000_582, 620_006_464];
    assert_eq!(failures(&seeds, 4, 0), [""; 0]);
}

#[test]
fn pages_of_a_nodes_size_keep_those_folders_within_their_limit() {
    for seed in SMALL_PAGE_SEEDS {
        let mut setup = Setup::draw(seed, &[]);
        setup.store.page_bytes = larkspur_store::Options::default().page_bytes;
        simulate(setup, false).unwrap();
    }
}

#[test]
fn submitted_blocks_of_many_pieces_keep_a_node_within_its_size_limit() {
    simulate(Setup::draw(FIRST_LONELY_SEED + 106_001_796, &[]), false).unwrap();
}

#[test]
fn a_store_that_opens_on_a_full_disk_may_hold_the_root_at_its_mark() {
    simulate(Setup::draw(105_076_354, &[]), false).unwrap();
}

#[test]
fn saved_blocks_keep_within_the_bound_on_disk_when_the_slack_is_small() {
    simulate(Setup::draw(FIRST_DISTANT_SEED + 314, &[]), false).unwrap();
}

#[test]
fn a_block_that_does_not_fit_and_is_submitted_again_and_again_does_not_undo_every_heal() {
    simulate(Setup::draw(FIRST_LONELY_SEED + 70_125_413, &[]), false).unwrap();
}

/// Its state is tiny, so that nearly 400 old blocks take most of the store's memory.
#[test]
#[should_panic = "old blocks take memory"]
fn known_issue_a_stores_memory_does_not_grow_with_its_old_blocks() {
    let Err(why) = simulate(Setup::draw(740_000_829, &[]), false) else { return };
    let (_, figures) = why.split_once("its store has ").expect("it fails in another way");
    let (bytes, _) = figures.split_once(" bytes of memory").expect("it fails in another way");
    assert!(bytes.parse::<usize>().unwrap() < 300_000, "it has become worse: {why}");
    panic!("old blocks take memory");
}

/// It keeps the files of a root that damage has cost, in case the dropped records come back.
#[test]
fn a_damaged_store_that_passes_its_limit_does_not_name_the_lost_root_as_kept() {
    simulate(Setup::draw(740_018_417, &[]), false).unwrap();
}
