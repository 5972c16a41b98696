//! Keeping parity for every file: making what is missing, and checking the rest against the device.

use tracing::{info, warn};

use crate::Result;
use crate::files::Name;
use crate::shared::Shared;

/// Gives a file new parity, and returns whether it has. A store that damage has set back keeps all parity that it has.
fn renew(shared: &Shared, name: Name, go_on: &dyn Fn() -> bool) -> Result<bool> {
    if shared.dropped.read().is_some() && shared.log.folder().has_any_parity(name)? {
        return Ok(false);
    }
    shared.log.renew_parity(name, go_on)
}

/// Makes parity for the ended files that have none, and then for those with parity of format 13, as far as `go_on` and
/// the disk's room allow.
pub(crate) fn make_parity(shared: &Shared, go_on: &dyn Fn() -> bool) -> Result<()> {
    let renew_all = |names: Vec<Name>, what: &str| -> Result<()> {
        let mut count = 0;
        for name in names.into_iter().take_while(|_| go_on()) {
            count += usize::from(renew(shared, name, go_on)?);
        }
        if count > 0 {
            info!("{count} of the store's files had {what}");
        }
        Ok(())
    };
    renew_all(shared.log.files_without_parity()?, "no parity, and have it now")?;
    renew_all(
        shared.log.files_with_parity_of_format_13()?,
        "the parity of 0.4.0, and have new parity now",
    )
}

/// Compares every file with its parity. That finds a bad sector in garbage or in the parity itself, which no read
/// would meet, and which would use up what a later bad sector needs.
pub(crate) fn scrub_parity(shared: &Shared, go_on: &dyn Fn() -> bool) -> Result<()> {
    let log = &shared.log;
    log.renew_head_parity()?;
    for name in log.files_unlike_parity(go_on)? {
        if renew(shared, name, go_on)? {
            warn!(
                "the store's file `{name}` did not agree with its parity; the file has been checked, and has new parity"
            );
        }
    }
    Ok(())
}
