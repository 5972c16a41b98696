//! A kill or a power cut at every call to the file system, and the failure of every call.
//!
//! After each, the store opens without a word of damage, keeps the invariant, and is exactly as it
//! was after some step: no earlier than the last that it called durable, and no later than the one
//! under way. What it has when it opens is durable, and the script can be finished from there.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use larkspur_simfs::{Errno, SimFs, Survives};
use larkspur_store::{Error, Options, Result, Store};
use larkspur_trie::Tree;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

use crate::script::{Script, Step};
use crate::world::{self, Summary, in_case, open_checked, options, read, sweep_seeds};

/// The ways to crash: a kill, and power cuts. Random ones are tried three times.
pub(crate) const CRASHES: [Option<Survives>; 7] = [
    None,
    Some(Survives::None),
    Some(Survives::Names),
    Some(Survives::AllButOldest),
    Some(Survives::Some),
    Some(Survives::Some),
    Some(Survives::Some),
];

/// What `CRASHES[way]` leaves of `disk`.
pub(crate) fn crashed(disk: &SimFs, way: usize, seed: usize) -> SimFs {
    let (disk, dice) = (disk.copy(), &mut ChaCha8Rng::seed_from_u64((seed * 8 + way) as u64));
    CRASHES[way].inspect(|survives| disk.cut_power(*survives, dice));
    disk
}

pub(crate) fn without_unsynced(disk: &SimFs) -> SimFs {
    crashed(disk, 1, 0)
}

/// The states in which a store may be found, oldest first, each with the number of steps behind it.
type Allowed = Vec<(usize, Summary)>;

/// What a run's store has said.
#[derive(Default)]
struct Run {
    /// For its opening and for each step that returned: the disk's count of changes at that time,
    /// the steps behind it, the state, and whether that was called durable.
    answers: Vec<(u64, usize, Summary, bool)>,
}

impl Run {
    /// Opens the store, which must be in one of the `allowed` states, and takes `most` more steps.
    fn go(&mut self, script: &Script, disk: &SimFs, allowed: &Allowed, most: usize) -> Result<()> {
        let store = disk.open_store(options())?;
        let first = position(&store, allowed);
        self.answers.push((disk.changes(), first, Summary::of(&store), true));
        let mut store = Some(store);
        for (step, done) in script.steps[first..].iter().zip(first + 1..).take(most) {
            let taken = step.take(disk, &mut store);
            // Another thread may make a checkpoint before it hears of the failure.
            if taken.is_err() && store.as_ref().is_some_and(|it| it.reader().checkpoint().is_ok()) {
                self.answers.last_mut().unwrap().3 = true;
            }
            let is_durable = taken?;
            self.answers.push((
                disk.changes(),
                done,
                Summary::of(store.as_ref().unwrap()),
                is_durable,
            ));
        }
        Ok(())
    }

    /// What a crash may leave once the disk has had so many changes, if it began as `before`.
    fn allows(&self, changes: u64, before: &Allowed) -> Allowed {
        let returned = self.answers.partition_point(|(at, ..)| *at <= changes);
        let Some(durable) = self.answers[..returned].iter().rposition(|answer| answer.3) else {
            return before.clone();
        };
        let begun = self.answers.iter().take(returned + 1).skip(durable);
        begun.map(|(_, done, summary, _)| (*done, summary.clone())).collect()
    }
}

/// How many steps are behind the state that `store` has.
fn position(store: &Store, allowed: &Allowed) -> usize {
    let summary = Summary::of(store);
    let found = allowed.iter().find(|(_, state)| *state == summary).map(|(done, _)| *done);
    let steps = Vec::from_iter(allowed.iter().map(|(done, _)| done));
    found.unwrap_or_else(|| panic!("it is not as it was after any of the steps {steps:?}"))
}

fn empty() -> Allowed {
    vec![(0, Summary::of(&SimFs::default().open_store(options()).unwrap()))]
}

/// Checks what an opening makes of `disk`, which is left as it is.
fn assert_recovers(disk: &SimFs, allowed: &Allowed) {
    let disk = disk.copy();
    let store = open_checked(&disk).unwrap();
    position(&store, allowed);
    world::assert_consistent(&store);
    world::assert_oldest_root_is_whole(&store);
    if let Some((header, view)) = store.reader().latest()
        && !store.is_complete_at(header.root)
    {
        let before_heal = complete_root(&disk).expect("a held root is complete on disk");
        assert_eq!(before_heal.head(), Some(header));
        let (audited, accounts) = (before_heal.reader().working(), read(&view, Tree::Accounts));
        for tree in accounts.keys().iter().map(|key| Tree::Storage(*key)).chain([Tree::Accounts]) {
            assert_eq!(read(&view, tree), read(&audited, tree));
        }
    }
    let after = open_checked(&without_unsynced(&disk)).unwrap();
    assert!(Summary::of(&after) == Summary::of(&store), "what it opened with was not durable");
    if after.torn_bytes() == 0 {
        assert_end_is_guarded(&disk);
    }
}

/// The store on `disk` as `larkspur verify` opens it, if it has a complete root. That is audited.
fn complete_root(disk: &SimFs) -> Option<Store> {
    let store = disk.copy().open_store(Options { read_only: true, ..options() }).unwrap();
    store.head()?;
    store.audit(|_| {}).unwrap();
    Some(store)
}

pub(crate) fn is_log(path: &Path) -> bool {
    path.starts_with(SimFs::STORE) && path.extension() == Some("log".as_ref())
}

/// After a power cut, the loss of the index log's last synced byte in both copies is damage and not a torn write.
fn assert_end_is_guarded(disk: &SimFs) {
    let disk = without_unsynced(disk);
    let mut files = disk.index_log_files().into_iter();
    let last = files
        .rfind(|it| it.iter().all(|path| disk.files().contains(path) && disk.size(path) > 48))
        .unwrap();
    for path in &last {
        disk.replace(path, Some(disk.read(path)[..disk.size(path) - 1].to_vec()));
    }
    let found = open_checked(&disk).map(|it| it.torn_bytes());
    assert!(matches!(found, Err(Error::Damaged(_))), "{last:?} is not guarded: {found:?}");
}

fn assert_finishes(script: &Script, disk: &SimFs, allowed: &Allowed) {
    let disk = disk.copy();
    let cloned = disk.files().into_iter().filter(|path| !path.starts_with(SimFs::STORE));
    cloned.for_each(|path| disk.replace(&path, None));
    Run::default().go(script, &disk, allowed, usize::MAX).unwrap();
    let store = open_checked(&without_unsynced(&disk)).unwrap();
    script.end.assert_read_by(&store.reader().latest().unwrap().1);
}

/// Checks the clones on a disk that crashed after so many `changes` of `run`. A clone is its
/// source's state. One that was cut short may also be empty, or say that it is damaged.
fn assert_clones(script: &Script, run: &Run, changes: u64, disk: &SimFs) {
    for (step, (made_at, _, state, _)) in script.steps.iter().zip(run.answers.iter().skip(1)) {
        let Step::Clone(dir) = step else { continue };
        let is_cut_short = changes < *made_at;
        let clone = Store::open_on(Arc::new(disk.copy()), dir, options());
        match clone.and_then(|clone| clone.reader().scrub(|| true).map(|_| Summary::of(&clone))) {
            Ok(found) => assert!(found == *state || (is_cut_short && found == empty()[0].1)),
            Err(error) => assert!(is_cut_short && matches!(error, Error::Damaged(_)), "{error}"),
        }
    }
}

/// Runs `most` steps on `disk`, and returns the disk before each change and after the last.
fn record(script: &Script, disk: &SimFs, allowed: &Allowed, most: usize) -> (Run, Vec<SimFs>) {
    let mut run = Run::default();
    let ((), mut moments) = disk.record(|| run.go(script, disk, allowed, most).unwrap());
    moments.push(disk.copy());
    (run, moments)
}

#[test]
fn the_script_compacts_files_cleans_the_index_log_and_collects_code() {
    let (script, disk) = (Script::new(0), SimFs::default());
    let (_, moments) = record(&script, &disk, &empty(), usize::MAX);
    let ever_had = |name| moments.iter().any(|disk| disk.files().contains(&Path::new(name).into()));
    assert!(["/state/reserve", "/following/mark.a"].into_iter().all(ever_had));
    assert!(crate::index_log::has_been_cleaned(&disk));
    assert!(!disk.files().contains(&"/state/00000001.log".into()));
    assert_eq!(open_checked(&disk).unwrap().reader().code(&script.collected), Ok(None));
    println!("{} steps, {} changes, {} calls", script.steps.len(), moments.len(), disk.calls());
}

#[test]
fn the_reserve_is_durable_at_once_and_so_is_the_log_of_a_store_that_is_new_or_holds_a_root() {
    let (script, disk) = (Script::new(0), SimFs::default());
    let mut store = disk.open_store(options()).ok();
    let is_durable = |path: &PathBuf| {
        let after = without_unsynced(&disk);
        after.files().contains(path) && after.read(path) == disk.read(path)
    };
    assert!(disk.files().iter().all(is_durable));
    for step in &script.steps {
        step.take(&disk, &mut store).unwrap();
        let is_holding = store.as_ref().unwrap().reader().latest().is_some();
        let mut files = disk.files();
        files.retain(|path| path.ends_with("reserve") || (is_holding && is_log(path)));
        assert!(files.iter().all(is_durable));
    }
}

#[test]
fn a_crash_at_any_call_loses_nothing_that_was_durable_and_the_work_can_be_finished() {
    for seed in sweep_seeds() {
        let (script, empty) = (Script::new(seed), empty());
        let (run, moments) = record(&script, &SimFs::default(), &empty, usize::MAX);
        let confirmed = run.answers.iter().filter(|(.., is_durable)| *is_durable);
        confirmed.for_each(|(at, ..)| assert_end_is_guarded(&moments[*at as usize]));
        moments.par_iter().enumerate().for_each(|(at, moment)| {
            let allowed = run.allows(at as u64, &empty);
            for (way, crash) in CRASHES.iter().enumerate() {
                in_case(format_args!("seed {seed}, change {at}, crash {way}: {crash:?}"), || {
                    let disk = crashed(moment, way, at);
                    assert_recovers(&disk, &allowed);
                    assert_clones(&script, &run, at as u64, &disk);
                    assert_finishes(&script, &disk, &allowed);
                });
            }
        });
    }
}

#[test]
fn while_a_root_is_held_a_crash_at_any_call_leaves_that_root_or_a_later_one_complete() {
    for seed in sweep_seeds() {
        let (script, disk) = (Script::new(seed), SimFs::default());
        let (mut store, mut steps_in_heals) = (disk.open_store(options()).ok(), 0);
        let held = |store: &Option<Store>| Some(store.as_ref()?.reader().latest()?.0.number);
        for step in &script.steps {
            let before = held(&store);
            let (_, mut moments) = disk.record(|| step.take(&disk, &mut store).unwrap());
            moments.push(disk.copy());
            // A step that gives the roots up does so first, and one that declares holds its root last.
            let Some(least) = before.min(held(&store)) else { continue };
            steps_in_heals += usize::from(store.as_ref().unwrap().head().is_none());
            moments.par_iter().enumerate().for_each(|(at, moment)| {
                for way in 0..CRASHES.len() {
                    let left = complete_root(&crashed(moment, way, at)).and_then(|it| it.head());
                    assert!(left.is_some_and(|head| head.number >= least), "{least} is lost");
                }
            });
        }
        assert!(steps_in_heals >= 4);
    }
}

#[test]
fn a_second_crash_during_the_recovery_or_the_next_step_does_no_more_harm() {
    for seed in sweep_seeds() {
        let (script, empty) = (Script::new(seed), empty());
        let (run, moments) = record(&script, &SimFs::default(), &empty, usize::MAX);
        moments.par_iter().enumerate().for_each(|(at, moment)| {
            let allowed = run.allows(at as u64, &empty);
            // A kill leaves the most that is not durable, and a random power cut tears the most.
            for first in [0, CRASHES.len() - 1] {
                let (run, moments) = record(&script, &crashed(moment, first, at), &allowed, 1);
                for (then, moment) in moments.iter().enumerate() {
                    let allowed = run.allows(then as u64, &allowed);
                    // The worst order always, and each of the other power cuts in turn.
                    for second in [3, [1, 2, 4][(at + then) % 3]] {
                        let case =
                            format!("seed {seed}, crash {first} at {at}, {second} at {then}");
                        in_case(case, || assert_recovers(&crashed(moment, second, then), &allowed));
                    }
                }
            }
        });
    }
}

/// Errors of the device, of a full disk, and of the kernel. The store tells the three apart.
pub(crate) const ERRORS: [Errno; 3] = [Errno::IO, Errno::NOSPC, Errno::NOMEM];

#[test]
fn the_failure_of_any_call_loses_nothing_that_was_durable_and_the_work_can_be_finished() {
    for seed in sweep_seeds() {
        let (script, empty, sound) = (Script::new(seed), empty(), SimFs::default());
        let (whole, _) = record(&script, &sound, &empty, usize::MAX);
        (0..sound.calls()).into_par_iter().for_each(|call| {
            let errno = ERRORS[(call + seed) as usize % ERRORS.len()];
            in_case(format_args!("seed {seed}, call {call}, {errno}"), || {
                let (disk, mut run) = (SimFs::default(), Run::default());
                disk.fail_after(call, errno);
                let failure = run.go(&script, &disk, &empty, usize::MAX).err();
                assert!(errno == Errno::IO || !matches!(failure, Some(Error::Damaged(_))));
                let mut allowed = run.allows(u64::MAX, &empty);
                let under_way = whole.answers.get(run.answers.len());
                allowed.extend(under_way.map(|(_, done, summary, _)| (*done, summary.clone())));

                assert_recovers(&disk, &allowed);
                assert_recovers(&without_unsynced(&disk), &allowed);
                assert_clones(&script, &run, u64::MAX, &without_unsynced(&disk));
                assert_finishes(&script, &disk, &allowed);
            });
        });
    }
}

#[test]
fn the_failure_of_any_call_of_the_opening_after_a_kill_loses_nothing_that_was_durable() {
    for seed in sweep_seeds() {
        let (script, empty) = (Script::new(seed), empty());
        let (run, moments) = record(&script, &SimFs::default(), &empty, usize::MAX);
        moments.par_iter().enumerate().for_each(|(at, moment)| {
            let (allowed, counted) = (run.allows(at as u64, &empty), moment.copy());
            counted.open_store(options()).unwrap();
            for call in 0..counted.calls() {
                in_case(format_args!("seed {seed}, a kill at {at}, call {call}"), || {
                    let (disk, mut run) = (moment.copy(), Run::default());
                    disk.fail_after(call, Errno::IO);
                    run.go(&script, &disk, &allowed, 0).ok();
                    // A write that was never confirmed and could not be read may be found later.
                    let opened_at = run.answers.first().map_or(0, |(_, done, ..)| *done);
                    let since = allowed.iter().filter(|(done, _)| *done >= opened_at);
                    assert_recovers(&disk, &since.cloned().collect());
                });
            }
        });
    }
}

#[test]
fn a_disk_that_is_full_from_any_step_on_still_opens_and_is_compacted_if_it_has_a_reserve() {
    // With seed 29 there is a file to compact whose live records do not fit in the reserve.
    for seed in sweep_seeds().chain([29]) {
        let (script, empty) = (Script::new(seed), empty());
        let (whole, _) = record(&script, &SimFs::default(), &empty, usize::MAX);
        let steps =
            Vec::from_iter(whole.answers.iter().map(|(_, done, state, _)| (*done, state.clone())));
        (0..script.steps.len()).into_par_iter().for_each(|full_from| {
            in_case(format_args!("seed {seed}, step {full_from}"), || {
                let disk = SimFs::default();
                let mut store = disk.open_store(options()).ok();
                let (before, after) = script.steps.split_at(full_from);
                assert!(before.iter().all(|step| step.take(&disk, &mut store).is_ok()));
                disk.set_capacity(Some(disk.used_bytes()));
                let failure = after.iter().find_map(|step| step.take(&disk, &mut store).err());
                assert!(matches!(failure, None | Some(Error::Full)), "{failure:?}");
                drop(store);

                let has_reserve = disk.files().contains(&"/state/reserve".into());
                let reclaimed = disk.open_store(options()).unwrap().reclaim();
                assert!(
                    reclaimed.is_ok() || (!has_reserve && reclaimed == Err(Error::Full)),
                    "{reclaimed:?}"
                );
                let durable =
                    whole.answers[..=full_from].iter().rposition(|answer| answer.3).unwrap();
                assert_recovers(&disk, &steps[durable..].to_vec());
            });
        });
    }
}
