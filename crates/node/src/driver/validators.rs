//! The thread that saves what the node knows of the validators.

use std::thread;
use std::time::Duration;

use tracing::warn;

use super::shared::Shared;
use crate::supervisor::Trust;

/// How soon a handover is saved. One that a crash catches before then is fetched again.
const POLL: Duration = Duration::from_millis(200);

/// Saves the history whenever that is due, until the node stops and unparks this thread.
pub(super) fn save_periodically(trust: &Trust, shared: &Shared) {
    let Some(interval) = trust.save_interval() else { return };
    let mut failing = false;
    while !shared.is_stopping() {
        thread::park_timeout(POLL);
        let slack = if shared.is_stopping() { Duration::ZERO } else { interval };
        let failure = trust.save(&shared.chain, slack).err();
        if let Some(error) = &failure
            && !failing
        {
            warn!("cannot write the history of validators: {error}; it will be tried again");
        }
        failing = failure.is_some();
    }
}
