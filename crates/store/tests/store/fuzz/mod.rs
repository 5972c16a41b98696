//! A differential fuzzer: the store against plain maps that `alloy-trie` hashes.
//!
//! Each seed switches on a random subset of the [features](features), so that every few of them also
//! run without the others to mask them. The store then lives through a few hundred steps of joining,
//! following, healing, crashing and being harmed, while other threads read the roots that it holds.
//!
//!     LARKSPUR_FUZZ=0..100000 cargo test --release -p larkspur-store fuzz -- --nocapture
//!
//! `RAYON_NUM_THREADS` says how many seeds run at once. A seed without readers or backups repeats
//! exactly, and one with them nearly.

mod bad_sector;
mod chain;
mod checks;
mod faults;
mod features;
mod life;
mod rot;
mod state;
mod steps;
mod trials;
mod unchecked;

use std::ops::Range;
use std::panic::catch_unwind;
use std::time::Instant;

use parking_lot::Mutex;

use self::features::Features;

/// As many as take about half a minute of one core.
const USUAL_SEEDS: Range<u64> = 0..60;

/// This one has had damage in a base under a heal, which no usual seed has.
const PINNED_SEED: u64 = 7156;

fn seeds() -> impl Iterator<Item = u64> {
    let Ok(seeds) = std::env::var("LARKSPUR_FUZZ") else {
        return USUAL_SEEDS.chain(Some(PINNED_SEED));
    };
    let (first, end) = seeds.split_once("..").expect("a range of seeds, such as 0..1000");
    (first.parse().unwrap()..end.parse().unwrap()).chain(None)
}

#[test]
fn whatever_features_are_combined_every_held_root_reads_as_the_model_does() {
    run_seeds(Features::draw);
}

#[test]
fn whatever_rots_while_the_store_is_open_every_held_root_reads_as_the_model_does() {
    run_seeds(Features::draw_with_rot);
}

#[test]
fn whatever_is_tried_and_rolled_back_every_held_root_reads_as_the_model_does() {
    run_seeds(Features::draw_with_trials);
}

#[test]
fn whatever_is_pruned_from_pages_of_any_size_every_held_root_reads_as_the_model_does() {
    run_seeds(Features::draw_with_pruning);
}

#[test]
fn whatever_is_replayed_unchecked_and_rolled_back_every_held_root_reads_as_the_model_does() {
    run_seeds(Features::draw_with_unchecked_blocks);
}

#[test]
fn however_little_slack_there_is_every_held_root_reads_as_the_model_does() {
    run_seeds(Features::draw_with_little_slack);
}

#[test]
fn whenever_it_is_restored_by_a_plain_copy_every_held_root_reads_as_the_model_does() {
    run_seeds(Features::draw_with_restores);
}

#[test]
fn whatever_memory_a_cold_store_has_for_deltas_every_held_root_reads_as_the_model_does() {
    run_seeds(Features::draw_cold);
}

fn run_seeds(draw: fn(u64) -> Features) {
    let (left, failed, start) = (Mutex::new(seeds()), Mutex::new(None), Instant::now());
    let next = || left.lock().next().filter(|_| failed.lock().is_none());
    std::thread::scope(|scope| {
        for _ in 0..rayon::current_num_threads() {
            scope.spawn(|| {
                while let Some(seed) = next() {
                    if catch_unwind(|| life::live(seed, draw(seed))).is_err() {
                        failed.lock().get_or_insert((seed, start.elapsed()));
                    }
                }
            });
        }
    });
    if let Some((seed, time)) = failed.into_inner() {
        panic!("seed {seed} failed after {time:.1?}, with {:?}", draw(seed));
    }
}
