//! The first state on disk: generated once, and shared by all nodes of a machine through hard
//! links.

use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use alloy_primitives::{hex, keccak256};
use larkspur_state::{self, FirstState};

use super::folder::{self, Cleanup};
use super::local_run::Interrupt;
use super::program::Program;
use super::transfer::transfer;
use super::view::Generation;
use super::{Context, Result};
use crate::scenario::Scenario;

/// The place in a cache for one scenario's first state. It is there whole or not at all.
pub(super) struct CacheEntry {
    cache: PathBuf,
    name: String,
    scenario: Scenario,
}

impl CacheEntry {
    pub(super) fn new(cache: &Path, scenario: &Scenario) -> Self {
        let version = (env!("CARGO_PKG_VERSION"), larkspur_store::FORMAT);
        // The store has header 0, with the validators' signatures.
        let recipe = (scenario.seed, &scenario.state, scenario.chain.validators);
        let recipe = format!("{version:?} {recipe:?}");
        let name = format!("{}-{}", scenario.state.leaves(), hex::encode(&keccak256(recipe)[..8]));
        Self { cache: cache.into(), name, scenario: scenario.clone() }
    }

    /// The folder of the store.
    pub(super) fn store(&self) -> PathBuf {
        self.cache.join(&self.name).join("state")
    }

    /// What is known of the state, if it has been generated.
    pub(super) fn first_state(&self) -> Option<FirstState> {
        serde_json::from_slice(&fs::read(self.cache.join(&self.name).join("base.json")).ok()?).ok()
    }

    /// Of several labs, one works on the entry and the others wait.
    fn lock(&self) -> Result<File> {
        fs::create_dir_all(&self.cache).at("make", &self.cache)?;
        let path = self.cache.join(format!("{}.lock", self.name));
        let lock = File::create(&path).at("make", &path)?;
        lock.lock().at("lock", &path)?;
        Ok(lock)
    }

    /// An empty folder to work in, which is removed with the cleanup.
    fn draft(&self, lock: &File) -> Result<(PathBuf, Cleanup)> {
        let draft = self.cache.join(format!("{}.draft", self.name));
        folder::remove(&draft).at("remove", &draft)?;
        let cleanup = Cleanup::hire(std::slice::from_ref(&draft), None, lock)?;
        fs::create_dir_all(&draft).at("make", &draft)?;
        Ok((draft, cleanup))
    }

    /// The folder of the store as the build `other` writes it, which is made if it is not there.
    /// The state must have been generated.
    pub(super) fn store_of(
        &self,
        other: &Program,
        own: &Program,
        signal: &Interrupt,
    ) -> Result<PathBuf> {
        let hash = keccak256(fs::read(&other.path).at("read", &other.path)?);
        let store = self.store().with_file_name(format!("state-{}", hex::encode(&hash[..8])));
        let lock = self.lock()?;
        if !store.exists() {
            eprintln!("{} fetches the first state", other.path.display());
            let (draft, _cleanup) = self.draft(&lock)?;
            let network = crate::chain::network(&self.scenario);
            let made = transfer([&own.path, &other.path], &self.store(), network, &draft, signal)?;
            fs::rename(made.state(), &store).at("make", &store)?;
        }
        Ok(store)
    }

    /// Generates the state unless it is there.
    pub(super) fn fill(&self) -> Result<()> {
        let lock = self.lock()?;
        if self.first_state().is_some() {
            return Ok(());
        }
        let (draft, _cleanup) = self.draft(&lock)?;
        let progress = Generation::start(self.scenario.state.leaves());
        let first_state = self.scenario.generate(&draft.join("state"), &|done| progress.show(done));
        let first_state = first_state.trying("generate the state")?;
        progress.finish(&first_state);
        let text = serde_json::to_string(&first_state).trying("describe the state")?;
        folder::publish_durably(&draft.join("base.json"), &text)?;
        let cache_entry = self.cache.join(&self.name);
        folder::remove(&cache_entry)
            .and_then(|()| fs::rename(&draft, &cache_entry))
            .at("make", &cache_entry)?;
        rustix::fs::syncfs(&lock).at("sync", &cache_entry)
    }
}

/// The room that a folder takes up. Files that vanish meanwhile count as nothing.
pub(super) fn size(folder: &Path) -> u64 {
    let entries = folder.read_dir().into_iter().flatten().flatten();
    let sizes = entries.filter_map(|entry| {
        let file = entry.metadata().ok()?;
        Some(if file.is_dir() { size(&entry.path()) } else { file.blocks() * 512 })
    });
    sizes.sum()
}
