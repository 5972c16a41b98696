//! The file in which a node keeps its validators, on a disk that fails.

use std::sync::Arc;
use std::time::Duration;

use alloy_primitives::B256;
use larkspur::supervisor::Trust;
use larkspur_simfs::SimFs;
use larkspur_state::{Validators, spec};
use larkspur_sync::{Config, Engine};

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
