//! Keeping parity for every file: making what is missing, and checking the rest against the device.

use tracing::{info, warn};

use crate::Result;
use crate::files::Log;

/// Makes parity for the ended files that have none, as far as `go_on` and the disk's room allow.
pub(crate) fn make_parity(log: &Log, go_on: &dyn Fn() -> bool) -> Result<()> {
    let mut count = 0;
    for name in log.files_without_parity()?.into_iter().take_while(|_| go_on()) {
        count += usize::from(log.renew_parity(name, go_on)?);
    }
    if count > 0 {
        info!("{count} of the store's files had no parity, and have it now");
    }
    Ok(())
}

/// Compares every file with its parity. That finds a bad sector in garbage or in the parity itself, which no read
/// would meet, and which would use up what a later bad sector needs.
pub(crate) fn scrub_parity(log: &Log, go_on: &dyn Fn() -> bool) -> Result<()> {
    log.renew_head_parity()?;
    for name in log.files_unlike_parity(go_on)? {
        if log.renew_parity(name, go_on)? {
            warn!(
                "the store's file `{name}` did not agree with its parity; the file has been checked, and has new parity"
            );
        }
    }
    Ok(())
}
