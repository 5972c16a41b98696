//! All files and names, and what a power cut leaves of the names.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use rand::Rng;

use crate::contents::{Contents, Survives};

/// What a name leads to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Node {
    Folder,
    File(u64),
}

/// One atomic change of the names in one folder.
type Renaming = Vec<(PathBuf, Option<Node>)>;

/// The contents of a disk.
#[derive(Clone, Debug, Default)]
pub(crate) struct Disk {
    names: BTreeMap<PathBuf, Node>,
    synced_names: BTreeMap<PathBuf, Node>,
    unsynced: Vec<Renaming>,
    files: BTreeMap<u64, Contents>,
    next_file: u64,
    /// See [`SimFs::cold`](crate::SimFs::cold).
    pub is_cold: bool,
}

impl Disk {
    pub(crate) fn node(&self, path: &Path) -> io::Result<Node> {
        let root = path.parent().is_none().then_some(Node::Folder);
        Ok(self.names.get(path).copied().or(root).ok_or(ErrorKind::NotFound)?)
    }

    pub(crate) fn file_at(&self, path: &Path) -> io::Result<u64> {
        match self.node(path)? {
            Node::File(file) => Ok(file),
            Node::Folder => Err(ErrorKind::IsADirectory.into()),
        }
    }

    pub(crate) fn names(&self) -> impl Iterator<Item = (&PathBuf, Node)> {
        self.names.iter().map(|(path, node)| (path, *node))
    }

    pub(crate) fn unsynced_files(&self) -> impl Iterator<Item = &PathBuf> {
        let is_unsynced = |node: &Node| node.file().is_some_and(|it| !self.files[&it].is_synced());
        self.names.iter().filter(move |(_, node)| is_unsynced(node)).map(|(path, _)| path)
    }

    pub(crate) fn contents(&mut self, file: u64) -> &mut Contents {
        self.files.get_mut(&file).expect("no file is used after the power cut that lost it")
    }

    /// The room that files take while they have a name or are `open`.
    pub(crate) fn used_bytes(&self, open: impl Iterator<Item = u64>) -> u64 {
        let kept = BTreeSet::from_iter(self.names.values().filter_map(Node::file).chain(open));
        kept.iter().filter_map(|file| self.files.get(file)).map(|it| it.bytes().len() as u64).sum()
    }

    /// Drops the files that are not `open`, and that no name leads to, synced or not.
    pub(crate) fn free_removed(&mut self, open: Vec<u64>) {
        let unsynced = self.unsynced.iter().flatten().filter_map(|(_, node)| node.as_ref());
        let named = self.names.values().chain(self.synced_names.values()).chain(unsynced);
        let kept = BTreeSet::from_iter(named.filter_map(Node::file).chain(open));
        self.files.retain(|file, _| kept.contains(file));
    }

    /// A file that has no name yet.
    pub(crate) fn new_file(&mut self, contents: Contents) -> u64 {
        self.next_file += 1;
        self.files.insert(self.next_file, contents);
        self.next_file
    }

    /// Adds a name, which must be new and in a folder that exists.
    pub(crate) fn add_name(&mut self, path: &Path, node: Node) -> io::Result<()> {
        self.node(path.parent().unwrap_or(path))?;
        if self.node(path).is_ok() {
            return Err(ErrorKind::AlreadyExists.into());
        }
        self.rename(vec![(path.into(), Some(node))]);
        Ok(())
    }

    pub(crate) fn rename(&mut self, renaming: Renaming) {
        apply(&mut self.names, &renaming);
        self.unsynced.push(renaming);
    }

    /// Makes a name lead durably to `node`, as harm from outside does.
    pub(crate) fn force_name(&mut self, path: &Path, node: Option<Node>) {
        self.rename(vec![(path.into(), node)]);
        self.sync_names(path.parent().unwrap_or(path));
    }

    /// Durably removes a name, and makes no other change of names durable.
    pub(crate) fn forget_name(&mut self, path: &Path) {
        self.names.remove(path);
        self.synced_names.remove(path);
        for renaming in &mut self.unsynced {
            renaming.iter_mut().filter(|(name, _)| name == path).for_each(|(_, node)| *node = None);
        }
    }

    pub(crate) fn sync_names(&mut self, folder: &Path) {
        for renaming in self.unsynced.extract_if(.., |names| names[0].0.parent() == Some(folder)) {
            apply(&mut self.synced_names, &renaming);
        }
    }

    pub(crate) fn cut_power(&mut self, survives: Survives, rng: &mut impl Rng) {
        for (older, renaming) in self.unsynced.drain(..).enumerate() {
            if survives.keeps_name(older, rng) {
                apply(&mut self.synced_names, &renaming);
            }
        }
        // A folder sorts before what is in it, so this drops all that is under a lost one.
        self.names.clear();
        for (path, node) in std::mem::take(&mut self.synced_names) {
            if self.node(path.parent().unwrap_or(&path)).is_ok() {
                self.names.insert(path, node);
            }
        }
        self.synced_names = self.names.clone();
        let named = BTreeSet::from_iter(self.names.values().filter_map(Node::file));
        self.files.retain(|file, _| named.contains(file));
        self.files.values_mut().for_each(|contents| contents.cut_power(survives, rng));
    }
}

impl Node {
    pub(crate) fn file(&self) -> Option<u64> {
        if let Self::File(file) = self { Some(*file) } else { None }
    }
}

fn apply(names: &mut BTreeMap<PathBuf, Node>, renaming: &Renaming) {
    for (path, node) in renaming {
        match node {
            Some(node) => names.insert(path.clone(), *node),
            None => names.remove(path),
        };
    }
}
