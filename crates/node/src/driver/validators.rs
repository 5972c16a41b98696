//! The thread that saves what the node knows of the validators.

use std::thread;
use std::time::Duration;

use tracing::warn;

use super::shared::Shared;
use crate::supervisor::Trust;

/// How soon a save that has failed is tried again.
const RETRY: Duration = Duration::from_millis(200);

/// Saves the history whenever that is due, until the node stops. The engine's thread unparks it then.
pub(super) fn save_periodically(trust: &Trust, shared: &Shared) {
    let slack = trust.save_interval().unwrap_or(Duration::MAX);
    let mut failing = false;
    while !shared.is_stopping() {
        let failure = trust.save(&shared.chain, slack).err();
        if let Some(error) = &failure
            && !failing
        {
            warn!("cannot write the history of validators: {error}; it will be tried again");
        }
        failing = failure.is_some();
        if failing {
            thread::sleep(RETRY);
        } else {
            thread::park();
        }
    }
}

/// Saves all that is known, once the engine has stopped.
pub(super) fn save_at_last(trust: &Trust, shared: &Shared) {
    if let Err(error) = trust.save(&shared.chain, Duration::ZERO) {
        warn!("cannot write the history of validators: {error}");
    }
}
