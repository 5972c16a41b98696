//! The strategies that searches have found do no more harm than is allowed. Times are virtual.

use clap::Parser;

use super::*;

#[derive(Parser)]
struct CommandLine {
    #[command(flatten)]
    replay: Replay,
}

/// The command line that replays every kept strategy with `flags`.
fn kept_strategies(flags: &str) -> Replay {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("../adversary/strategies");
    let files = folder.read_dir().unwrap().map(|file| file.unwrap().path().into_os_string());
    let words = ["replay"].into_iter().chain(flags.split_whitespace()).map(Into::into);
    CommandLine::parse_from(words.chain(files)).replay
}

#[test]
fn no_gang_of_a_third_that_has_been_found_exceeds_its_allowance() {
    let seeds = if std::env::var_os("CI").is_some() { "0..4" } else { "0" };
    assert!(replay(&kept_strategies(&format!("--seeds {seeds}"))).unwrap());
}

#[test]
fn a_gang_cannot_have_a_follower_fill_its_thin_link_with_copies_of_blocks() {
    let flags = "--course follow --follower-mbits 2 --changes 1000 --limit 30s --seeds 0";
    let mut command = kept_strategies(flags);
    command.files.retain(|file| file.ends_with("block-copies.toml"));
    assert!(command.files.len() == 1 && replay(&command).unwrap());
}

#[test]
fn a_join_ends_when_all_peers_but_one_are_in_the_gang() {
    let flags = "--gang 49 --honest 1 --course short-downlink --seeds 0 --limit 5m";
    assert!(replay(&kept_strategies(flags)).unwrap());
}

#[test]
fn a_join_that_reaches_the_limit_is_over_its_allowance() {
    let flags = "--gang 49 --honest 1 --course short-downlink-heal --seeds 0 --limit 2s";
    assert!(!replay(&kept_strategies(flags)).unwrap());
}

/// Whether so many `tries` find a gang that doubles a follower's time. The worst one's printed form must replay exactly.
fn finds_a_harmful_gang(seed: u64, tries: usize) -> bool {
    let (mut courses, _) = kept_strategies("--course follow").courses.select().unwrap();
    let arenas = [CourseSearch::new(courses.remove(0))];
    let [arena] = &arenas;
    let mut rng = SeededRng::seed_from_u64(seed);
    for _ in 0..tries {
        arena.try_one(&arenas, Instant::now(), &mut rng).unwrap();
    }
    let best = arena.finish(Instant::now()).unwrap().remove(0);
    let printed = best.strategy.to_string().parse().unwrap();
    assert_eq!(measure(&arena.course, &printed, REPORT_SEEDS, false).unwrap().times, best.times);
    println!("seed {seed}: {:?}, and {:?} with no gang", best.mean(), arena.course.baseline());
    best.mean() > arena.course.baseline() * 2
}

/// Each try builds on the times of the earlier ones, so any change in the node's timing leads a search elsewhere.
#[test]
fn a_third_of_all_searches_find_a_harmful_gang_unaided_and_its_printed_form_replays_exactly() {
    let found = std::thread::scope(|scope| {
        let searches =
            Vec::from_iter((0..9).map(|seed| scope.spawn(move || finds_a_harmful_gang(seed, 80))));
        Vec::from_iter(searches.into_iter().map(|search| search.join().unwrap()))
    });
    assert!(found.iter().filter(|is_found| **is_found).count() >= 3, "{found:?}");
}
