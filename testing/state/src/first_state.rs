//! The first state in a store, which all the peers of a scenario share.

use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::{fs, io};

use alloy_primitives::B256;
use larkspur_chain::AccountState;
use larkspur_store::{Error, Options, Store};
use larkspur_trie::{Account, EMPTY_CODE, EMPTY_ROOT};
use serde::{Deserialize, Serialize};

use super::{Genesis, Part};
use crate::spec::{Chain, State};
use crate::{NETWORK_ID, Validators};

/// Progress is told once in this many leaves: a few times a second.
const PROGRESS_LEAVES: u64 = 1 << 18;

/// What is known of the first state once it has been made.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FirstState {
    /// Its root.
    pub root: B256,
    /// Its accounts and slots.
    pub leaves: u64,
    /// Its size with nothing else: 32 bytes a key, each slot's value without leading zeros, each
    /// account in the slim encoding, and each distinct code once.
    pub flat_bytes: u64,
}

/// Makes a store in `dir` that holds the scenario's first state as header zero, and closes it. It
/// depends only on the seed, `[state]` and the number of validators. `progress` is told how many leaves are done.
pub fn generate(
    seed: u64,
    state: &State,
    chain: &Chain,
    dir: &Path,
    progress: &dyn Fn(u64),
) -> Result<FirstState, Error> {
    let mut store = Store::open(dir, Options { network: NETWORK_ID, ..Options::default() })?;
    let first_state = Genesis::new(seed, state).import(&mut store, progress)?;
    store.declare(Validators::new(seed, chain).first(first_state.root))?;
    Ok(first_state)
}

/// Copies the folder of a store that nobody is writing to, as a crash would leave it. The snapshot
/// of the index and every file of the log but the last never change, so they are shared.
pub fn clone_store(from: &Path, to: &Path) -> io::Result<()> {
    clone_store_by(from, to, &|from, to| fs::copy(from, to).map(drop))
}

/// As [`clone_store`], with a way to `copy` the files that are not shared.
pub fn clone_store_by(
    from: &Path,
    to: &Path,
    copy: &dyn Fn(&Path, &Path) -> io::Result<()>,
) -> io::Result<()> {
    fs::create_dir_all(to)?;
    let paths = from.read_dir()?.map(|entry| Ok(entry?.path())).collect::<io::Result<Vec<_>>>()?;
    let is_log = |path: &&PathBuf| path.extension().is_some_and(|ending| ending == "log");
    let last_log = paths.iter().filter(is_log).max();
    for from in paths.iter().filter(|path| !path.ends_with("reserve")) {
        let to = to.join(from.file_name().unwrap_or_default());
        if from.is_dir() {
            clone_store_by(from, &to, copy)?;
        } else if from.ends_with("index") || (is_log(&from) && Some(from) != last_log) {
            share(from, &to)?;
        } else {
            copy(from, &to)?;
        }
    }
    Ok(())
}

/// Gives the file `from` the name `to` as well. On another file system that is a symbolic link. A store writes into no
/// file that has two hard links, so the file then gets its second in a folder beside its own.
fn share(from: &Path, to: &Path) -> io::Result<()> {
    match fs::hard_link(from, to) {
        Err(error) if error.kind() == io::ErrorKind::CrossesDevices => {}
        linked => return linked,
    }
    let from = from.canonicalize()?;
    let beside = from.with_file_name("").with_extension("shared");
    fs::create_dir_all(&beside)?;
    match fs::hard_link(&from, beside.join(from.file_name().unwrap_or_default())) {
        Err(error) if error.kind() != io::ErrorKind::AlreadyExists => Err(error),
        _ => symlink(from, to),
    }
}

/// A mean of this many leaves is within a percent.
const SAMPLES: u32 = 4_096;

impl Genesis {
    /// [`FirstState::flat_bytes`] by sampling, for a machine that does not make the state.
    pub fn flat_bytes_estimate(&self) -> u64 {
        let sum = |count: u32, size: &dyn Fn(u32) -> usize| {
            let sampled: usize = (0..SAMPLES).map(|n| B256::len_bytes() + size(n)).sum();
            u64::from(count) * sampled as u64 / u64::from(SAMPLES)
        };
        let account = |n, storage_root, code_hash| {
            let AccountState { nonce, balance, .. } = self.account(n, 0, None);
            Account { nonce, balance, storage_root, code_hash }.slim().len()
        };
        let state = &self.state;
        let value = |n: u32| {
            let nth = u64::from(state.slots) * u64::from(n) / u64::from(SAMPLES);
            let (contract, slot) = self.sizes.locate(nth as u32);
            self.value(contract, slot, 0).len()
        };
        sum(state.slots, &value)
            + sum(state.contracts, &|n| account(n % state.contracts.max(1), B256::ZERO, B256::ZERO))
            + sum(state.accounts - state.contracts, &|n| {
                account(state.contracts + n, EMPTY_ROOT, EMPTY_CODE)
            })
            + u64::from(self.codes()) * u64::from(state.code_bytes)
    }

    /// Loads the state into an empty store. `progress` is told how many leaves are done.
    pub fn import(&self, store: &mut Store, progress: &dyn Fn(u64)) -> Result<FirstState, Error> {
        let mut import = store.import();
        let (mut leaves, mut told, mut flat_bytes) = (0, 0, 0);
        // Any hash is as long as any other, so the true storage root is not needed.
        let mut storage_root = EMPTY_ROOT;
        self.stream(|part| {
            if leaves >= told + PROGRESS_LEAVES {
                told = leaves;
                progress(leaves);
            }
            match part {
                Part::Code(code) => {
                    flat_bytes += code.len();
                    import.code(code)
                }
                Part::Slots(account, slots) => {
                    storage_root = B256::ZERO;
                    leaves += slots.len() as u64;
                    flat_bytes += slots.bytes();
                    slots.iter().try_for_each(|(key, value)| import.slot(*account, *key, value))
                }
                Part::Account(key, &AccountState { nonce, balance, code_hash }) => {
                    let storage_root = std::mem::replace(&mut storage_root, EMPTY_ROOT);
                    leaves += 1;
                    flat_bytes += key.len()
                        + Account { nonce, balance, storage_root, code_hash }.slim().len();
                    import.account(*key, nonce, balance, code_hash)
                }
            }
        })?;
        progress(leaves);
        Ok(FirstState { root: import.finish()?, leaves, flat_bytes: flat_bytes as u64 })
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::MetadataExt;

    use super::*;

    #[test]
    fn a_clone_on_another_file_system_shares_its_old_files_and_has_its_own_newest() {
        let (here, there) =
            (tempfile::tempdir().unwrap(), tempfile::tempdir_in("/dev/shm").unwrap());
        let store = here.path().join("state");
        fs::create_dir(&store).unwrap();
        for name in ["1.log", "2.log"] {
            fs::write(store.join(name), name).unwrap();
        }
        let file = |path: PathBuf| fs::metadata(path).unwrap();
        for clone in ["a", "b"].map(|name| there.path().join(name)) {
            clone_store(&store, &clone).unwrap();
            assert_eq!(file(clone.join("1.log")).ino(), file(store.join("1.log")).ino());
            assert!(file(clone.join("1.log")).nlink() > 1);
            assert_eq!(file(clone.join("2.log")).nlink(), 1);
            assert_eq!(fs::read(clone.join("2.log")).unwrap(), b"2.log");
        }
        assert_eq!(store.read_dir().unwrap().count(), 2);
    }

    #[test]
    fn the_estimate_of_the_flat_bytes_is_within_two_percent() {
        let state = State {
            accounts: 20_000,
            contracts: 3_000,
            slots: 80_000,
            codes: 100,
            ..State::default()
        };
        let dir = tempfile::tempdir().unwrap();
        let exact = generate(1, &state, &Chain::default(), dir.path(), &|_| {}).unwrap().flat_bytes;
        let estimate = Genesis::new(1, &state).flat_bytes_estimate();
        assert!(estimate.abs_diff(exact) < exact / 50, "{estimate} for {exact}");
    }
}
