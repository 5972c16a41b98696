//! `--go-on-from` counts at one start. It is a person's word on where the chain is *now*, and a flag is easily left in
//! a unit file.
//!
//! The number that has been spent is noted beside the store, so that a restored store does not bring it back. A start
//! without the flag clears the note. A backup has a note that stands for any number, since it may be restored whole.

use std::fs;
use std::io::{self, ErrorKind};
use std::sync::LazyLock;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::time::UNIX_EPOCH;

use larkspur_store::OsFileSystem;
use tracing::warn;

use crate::DataDir;
use crate::durable::replace_durably;

/// What tells this process from earlier ones. It starts its node again for each new network file.
static PROCESS: LazyLock<String> = LazyLock::new(|| {
    format!("{}@{}", std::process::id(), UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos())
});

static IS_OVERTAKEN: AtomicBool = AtomicBool::new(false);

/// Notes that the node is behind, or may be. A new network file then does not repeat the operator's word.
pub(crate) fn on_overtaken() {
    IS_OVERTAKEN.store(true, SeqCst);
}

/// The `given` number, unless it has been spent.
pub(crate) fn unspent(datadir: &DataDir, given: Option<u64>) -> Option<u64> {
    let number = given?;
    let is_new = match fs::read_to_string(datadir.spent_go_on()) {
        Ok(note) => note.trim().split_once(' ').is_some_and(|(spent, by)| {
            spent != number.to_string() || (by == *PROCESS && !IS_OVERTAKEN.load(SeqCst))
        }),
        Err(error) => error.kind() == ErrorKind::NotFound,
    };
    if !is_new {
        warn!(
            "--go-on-from {number} is ignored, since it may be left from an earlier start. If the chain \
             has still not gone past that block, start the node once without the flag, and then with it"
        );
    }
    is_new.then_some(number)
}

/// Notes what a node that is starting was `given`, and what of that was [`unspent`].
pub(crate) fn spend(datadir: &DataDir, given: Option<u64>, unspent: Option<u64>) {
    let path = datadir.spent_go_on();
    if given.is_none() {
        fs::remove_file(&path).ok();
    }
    let Some(number) = unspent else { return };
    let note = format!("{number} {}\n", *PROCESS);
    if let Err(error) = replace_durably(&OsFileSystem, &path, note.as_bytes()) {
        warn!(
            "cannot write {}: {error}. Remove --go-on-from before the next start",
            path.display()
        );
    }
}

/// Has the first start from a new `backup` ignore the flag.
pub(crate) fn spend_all(backup: &DataDir) -> io::Result<()> {
    replace_durably(&OsFileSystem, &backup.spent_go_on(), &[])
}
