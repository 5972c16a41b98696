//! What the supervisor remembers from one run of a node to the next, on a simulated disk.

use std::sync::Arc;
use std::time::Duration;

use alloy_primitives::B256;
use larkspur::supervisor::{Access, Folder, Supervisor, Trust};
use larkspur_simfs::SimFs;
use larkspur_state::{Validators, spec};
use larkspur_store::Options;
use larkspur_sync::{Config, Engine};

/// Starts a node's store, and leaves it open.
fn start(disk: &SimFs) -> (Supervisor, Arc<Access>) {
    let (fs, path) = (Arc::new(disk.clone()), SimFs::STORE.into());
    let folder = Folder { fs, path, options: Options::default(), room_bytes: 0 };
    let access = Arc::new(Access::new(drop));
    let mut supervisor = Supervisor::start(folder, access.clone()).unwrap();
    assert!(supervisor.open(|| true).is_some());
    (supervisor, access)
}

#[test]
fn a_clean_stop_before_the_files_are_checked_does_not_make_up_for_a_crash() {
    let disk = SimFs::default();
    drop(start(&disk));
    for check in [false, true] {
        let (mut supervisor, access) = start(&disk);
        assert!(!access.is_checked());
        if check {
            access.check_files(|| true);
        }
        supervisor.close();
    }
    assert!(start(&disk).1.is_checked());
}

#[test]
fn a_moment_of_read_errors_at_the_start_does_not_lose_the_handovers() {
    let validators =
        Validators::new(1, &spec::Chain { handover_every: Some(1), ..spec::Chain::default() });
    let (network, disk) = (validators.network(), SimFs::default());
    let open = || Trust::open(Arc::new(disk.clone()), "/validators".into(), network.clone(), false);
    let (trust, mut history) = open();
    let handover = validators.next(&validators.first(B256::ZERO), 1, B256::ZERO, &[]);
    assert!(history.record(&handover, 1, Duration::ZERO));
    let engine = Engine::with_validators(history, Config::new(network.clone()));
    trust.save(engine.chain(), Duration::ZERO).unwrap();

    disk.fail_reads(0..3);
    assert_eq!(open().1.newest_epoch(), 1);
}
