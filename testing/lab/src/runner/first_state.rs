//! The first state on disk: generated once, and shared by all nodes of a machine through hard
//! links.
//!
//! Beside it are kept the same state as other builds write it, the log of the chain's past, each build's stores at
//! blocks of that past, and an image of each store that a volume has begun with.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use alloy_primitives::{hex, keccak256};
use larkspur_state::{self, FirstState, clone_store};

use super::ageing::follow_past;
use super::folder::{self, Cleanup};
use super::local_run::Interrupt;
use super::process::Process;
use super::program::{Program, Programs};
use super::transfer::transfer;
use super::view::Generation;
use super::{Context, Result};
use crate::machine::volume;
use crate::scenario::{Chain, Scenario, State};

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
        let recipe = (
            scenario.seed,
            State { aged_by: 0, ..scenario.state.clone() },
            scenario.chain.validators,
        );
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

    /// Whether all is there that [`Self::fill`] makes.
    pub(super) fn is_filled(&self) -> bool {
        self.first_state().is_some()
            && [self.past_log(), self.ahead()].iter().flatten().all(|it| it.exists())
    }

    /// The folder with the roots that are worked out before the run, if any are. It has their `log`, and the `state`
    /// at the last of them.
    pub(super) fn ahead(&self) -> Option<PathBuf> {
        let Scenario { state, chain, .. } = &self.scenario;
        let hash =
            keccak256(format!("{:?}", (state.aged_by, chain, self.scenario.last_root_ahead()?)));
        Some(self.store().with_file_name(format!("ahead-{}", hex::encode(&hash[..8]))))
    }

    /// The folder of all that depends on the chain's past.
    fn past(&self) -> PathBuf {
        let Scenario { state, chain, .. } = &self.scenario;
        let Chain { handover_every, sign_chunks, missed_blocks, .. } = *chain;
        let recipe =
            (state.aged_by, handover_every, sign_chunks, (missed_blocks > 0).then_some(chain));
        let hash = keccak256(format!("{recipe:?}"));
        self.store().with_file_name(format!("past-{}", hex::encode(&hash[..8])))
    }

    /// The log of the chain's past, if it has one.
    pub(super) fn past_log(&self) -> Option<PathBuf> {
        (self.scenario.past_blocks() > 0).then(|| self.past().join("chain.jsonl"))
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
    fn store_of(&self, other: &Program, own: &Program, signal: &Interrupt) -> Result<PathBuf> {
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

    /// The folders of the stores that the build with this `name` has at blocks of these `numbers`. Those that are
    /// not there are made.
    pub(super) fn stores_at(
        &self,
        name: Option<&Path>,
        numbers: &BTreeSet<u64>,
        programs: &Programs,
        signal: &Interrupt,
    ) -> Result<Vec<(u64, PathBuf)>> {
        let program = programs.get(name);
        let first = match name {
            Some(_) => self.store_of(program, &programs.own, signal)?,
            None => self.store(),
        };
        let stem = first.file_name().unwrap_or_default().display();
        let store = |number: &u64| match number {
            0 => (0, first.clone()),
            _ => (*number, self.past().join(format!("{stem}-at-{number}"))),
        };
        let Some(log) = self.past_log() else { return Ok(numbers.iter().map(store).collect()) };
        let lock = self.lock()?;
        let missing: Vec<_> = numbers.iter().map(store).filter(|(_, it)| !it.exists()).collect();
        if !missing.is_empty() {
            let (draft, _cleanup) = self.draft(&lock)?;
            follow_past(&program.path, [&first, &log, &draft], &missing, &self.scenario, signal)?;
            rustix::fs::syncfs(&lock).at("sync", &self.cache)?;
        }
        Ok(numbers.iter().map(store).collect())
    }

    /// The image of a volume whose data folder has `store`, or is empty. It is made if it is not there.
    pub(super) fn image(
        &self,
        store: Option<&Path>,
        flat_bytes: u64,
        signal: &Interrupt,
    ) -> Result<PathBuf> {
        let image = store.map_or(self.cache.join(&self.name), PathBuf::from).with_extension("ext4");
        let lock = self.lock()?;
        if !image.exists() {
            let (draft, _cleanup) = self.draft(&lock)?;
            let (contents, made) = (draft.join("contents"), draft.join("image"));
            fs::create_dir_all(&contents).at("make", &contents)?;
            if let Some(store) = store {
                eprintln!("Making the image of a volume");
                clone_store(store, &contents.join("data/state")).at("link to", store)?;
            }
            let log = draft.join("log");
            let format = Process::spawn(volume::format(&made, &contents, flat_bytes), Some(&log));
            if !format.trying("start mkfs.ext4")?.wait(signal)?.success() {
                return Err(super::node::last_lines(&log)).at("make", &image);
            }
            fs::rename(made, &image).at("make", &image)?;
        }
        Ok(image)
    }

    /// Generates the state, the log of the chain's past and its roots ahead, unless they are there.
    pub(super) fn fill(&self) -> Result<()> {
        let lock = self.lock()?;
        if self.first_state().is_none() {
            self.generate(&lock)?;
        }
        if let Some(log) = self.past_log().filter(|log| !log.exists()) {
            let (draft, _cleanup) = self.draft(&lock)?;
            self.make_blocks(self.scenario.past_blocks(), &draft, "Making the chain's past")?;
            fs::create_dir_all(self.past()).at("make", &self.past())?;
            fs::rename(draft.join("log"), &log).at("make", &log)?;
        }
        let ahead = self.ahead().filter(|ahead| !ahead.exists());
        if let Some((ahead, last)) = ahead.zip(self.scenario.last_root_ahead()) {
            let (draft, _cleanup) = self.draft(&lock)?;
            self.make_blocks(last, &draft, "Working out the chain's roots (see roots_ahead)")?;
            rustix::fs::syncfs(&lock).at("sync", &draft)?;
            fs::rename(draft, &ahead).at("make", &ahead)?;
        }
        Ok(())
    }

    /// Leaves in `draft` the `log` of the blocks up to `last`, and the `state` after them.
    fn make_blocks(&self, last: u64, draft: &Path, what: &str) -> Result<()> {
        let (store, log) = (draft.join("state"), draft.join("log"));
        clone_store(&self.store(), &store).at("link to", &self.store())?;
        let progress = Generation::start(what.into(), last);
        crate::chain::make_blocks(&self.scenario, last, &store, &log, &mut |made| {
            progress.show(made)
        })
        .trying("make the chain's blocks")?;
        progress.end();
        Ok(())
    }

    fn generate(&self, lock: &File) -> Result<()> {
        let (draft, _cleanup) = self.draft(lock)?;
        let progress =
            Generation::start("Generating the state".into(), self.scenario.state.leaves());
        let first_state = self.scenario.generate(&draft.join("state"), &|done| progress.show(done));
        let first_state = first_state.trying("generate the state")?;
        progress.finish(&first_state);
        let text = serde_json::to_string(&first_state).trying("describe the state")?;
        folder::publish_durably(&draft.join("base.json"), &text)?;
        let cache_entry = self.cache.join(&self.name);
        folder::remove(&cache_entry)
            .and_then(|()| fs::rename(&draft, &cache_entry))
            .at("make", &cache_entry)?;
        rustix::fs::syncfs(lock).at("sync", &cache_entry)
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
