//! Rebuilding a trie node that no copy of the tree has any more.
//!
//! Every store computes its hashes from its own leaves, so one lost page changes all nodes above it. If each copy
//! has lost another page, none has the true top node, though each subtree is whole in some copy. The copies are
//! compared from the top down to where they differ within one page. The true node is made of one version of each
//! such place, and its hash shows which. Nothing is believed until that hash is found.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use alloy_primitives::Bytes;

use crate::{Anchor, Malformed, Node, NodeRef, Path, ProvenNodes, encode_branch, encode_extension};

/// The most paths that are compared. Each takes about 600 bytes for each copy.
const MAX_PATHS: usize = 4096;

/// The most combinations that are tried: all of 16 places at which two copies have leaves and no third decides.
const MAX_TRIES: usize = 1 << 16;

/// Where copies contradict each other in more places than this, as a liar's does, the search is seldom worth its
/// time. It then ends after the second number.
const MANY_CONFLICTS: usize = 64;
const FEW_TRIES: usize = 1 << 8;

type Children = [Option<NodeRef>; 16];

/// What one copy of a tree has under each child of a path. Nothing vouches for it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Outline {
    /// The node that its leaves make there, if it has any.
    pub children: Children,
    /// Bit *n* says that child *n* is stored in several pages, so that a part of it may be damaged.
    pub split: u16,
}

impl Outline {
    /// The two bytes of `split`, and the children as a branch.
    pub fn encode(&self) -> Bytes {
        let mut out = self.split.to_be_bytes().to_vec();
        encode_branch(&self.children, &mut out);
        out.into()
    }

    /// The reverse of [`Self::encode`].
    pub fn decode(encoded: &[u8]) -> Result<Self, Malformed> {
        let (split, branch) = encoded.split_first_chunk().ok_or(Malformed)?;
        let Node::Inner(named) = Node::decode(crate::Kind::Slot, Path::ROOT, branch)? else {
            return Err(Malformed);
        };
        let mut children = Children::default();
        for (path, node) in named {
            children[usize::from(path.nibble(0))] = Some(node);
        }
        Ok(Self { children, split: u16::from_be_bytes(*split) })
    }
}

/// The outlines that have been gathered under one node. Each copy has a number.
#[derive(Debug)]
pub struct Comparison {
    top: Anchor,
    outlines: BTreeMap<Path, BTreeMap<usize, Outline>>,
    level: Vec<Path>,
}

impl Comparison {
    /// Begins at the node that is to be rebuilt.
    pub fn new(top: Anchor) -> Self {
        let path = top.name().path;
        let level = if path.depth() < 64 { vec![path] } else { Vec::new() };
        Self { top, outlines: BTreeMap::new(), level }
    }

    /// The paths whose outlines are wanted now, from every copy. There are none once the comparison is done.
    pub fn level(&self) -> &[Path] {
        &self.level
    }

    /// Takes in what `copy` has at one of those paths.
    pub fn insert(&mut self, copy: usize, path: Path, outline: Outline) {
        self.outlines.entry(path).or_default().insert(copy, outline);
    }

    /// Goes on to the children that differ between copies, unless each has its version in one page.
    pub fn descend(&mut self) {
        for path in std::mem::take(&mut self.level) {
            let Some(outlines) = self.outlines.get(&path).filter(|_| path.depth() < 63) else {
                continue;
            };
            for nibble in 0..16 {
                let is_split = outlines.values().any(|it| it.split & (1 << nibble) != 0);
                let choice = Choice::of(path, nibble, outlines);
                if is_split && choice.versions.iter().flatten().count() > 1 {
                    self.level.push(path.child(nibble));
                }
            }
        }
        self.level.truncate(MAX_PATHS.saturating_sub(self.outlines.len()));
    }

    /// Begins to look for the node among the combinations of what the copies have.
    pub fn search(&self) -> Search {
        let mut branches = BTreeMap::new();
        let mut choices = Vec::new();
        for (path, outlines) in &self.outlines {
            let mut children = Children::default();
            for nibble in (0..16).filter(|it| !self.outlines.contains_key(&path.child(*it))) {
                let choice = Choice::of(*path, nibble, outlines);
                children[usize::from(nibble)] = choice.versions[0];
                if choice.versions.len() > 1 {
                    choices.push(choice);
                }
            }
            branches.insert(*path, children);
        }
        choices.sort_by_key(|choice| choice.lead);
        let copies = self.outlines.get(&self.top.name().path).into_iter().flat_map(BTreeMap::keys);
        Search { top: self.top, branches, choices, copies: copies.copied().collect(), tries: 0 }
    }
}

/// What the copies have under one child of a path.
#[derive(Debug)]
struct Choice {
    parent: Path,
    nibble: u8,
    /// The likeliest first. That there are no leaves comes last, since damage seldom adds any.
    versions: Vec<Option<NodeRef>>,
    /// The index of the version of each copy that has leaves there.
    by_copy: Vec<(usize, usize)>,
    /// By how many copies the first version is ahead of the next that has leaves.
    lead: usize,
    chosen: usize,
}

impl Choice {
    fn of(parent: Path, nibble: u8, outlines: &BTreeMap<usize, Outline>) -> Self {
        let version = |outline: &Outline| outline.children[usize::from(nibble)];
        let votes = |node| outlines.values().filter(|it| version(it) == node).count();
        let mut versions = Vec::new();
        for node in outlines.values().map(version) {
            if !versions.contains(&node) {
                versions.push(node);
            }
        }
        versions.sort_by_key(|node| (node.is_none(), Reverse(votes(*node))));
        let index = |(copy, outline): (&usize, &Outline)| {
            let node = version(outline)?;
            Some((*copy, versions.iter().position(|it| *it == Some(node))?))
        };
        let by_copy = outlines.iter().filter_map(index).collect();
        let lead = match versions[..] {
            [first, second @ Some(_), ..] => votes(first) - votes(second),
            _ => usize::MAX,
        };
        Self { parent, nibble, versions, by_copy, lead, chosen: 0 }
    }
}

/// The search for the combination that has the trusted hash.
#[derive(Debug)]
pub struct Search {
    top: Anchor,
    /// The children of each path that was compared, in the present combination.
    branches: BTreeMap<Path, Children>,
    /// The most doubtful first.
    choices: Vec<Choice>,
    /// The copies that have yet to be taken for right wherever they have leaves.
    copies: Vec<usize>,
    tries: usize,
}

/// How far a [`Search`] has come.
#[derive(Debug)]
pub enum Rebuilt {
    /// The node, and those below it down to subtrees that some copy has whole.
    Found(ProvenNodes),
    /// There are more combinations to try.
    NotYet,
    /// These copies do not give it.
    Never,
}

impl Search {
    /// Tries one copy, or else up to so many combinations.
    pub fn advance(&mut self, tries: usize) -> Rebuilt {
        if let Some(copy) = self.copies.pop() {
            self.choose_all(|choice| {
                choice.by_copy.iter().find(|(its, _)| *its == copy).map_or(0, |(_, index)| *index)
            });
            return self.found().map_or(Rebuilt::NotYet, Rebuilt::Found);
        }
        if self.tries == 0 {
            self.choose_all(|_| 0);
        }
        for _ in 0..tries {
            if let Some(nodes) = self.found() {
                return Rebuilt::Found(nodes);
            }
            self.tries += 1;
            if self.tries >= self.max_tries() || !self.choose_next() {
                return Rebuilt::Never;
            }
        }
        Rebuilt::NotYet
    }

    fn max_tries(&self) -> usize {
        let are_many = self.choices.get(MANY_CONFLICTS).is_some_and(|it| it.lead < usize::MAX);
        if are_many { FEW_TRIES } else { MAX_TRIES }
    }

    fn choose_all(&mut self, version: impl Fn(&Choice) -> usize) {
        for index in 0..self.choices.len() {
            self.choose(index, version(&self.choices[index]));
        }
        let mut paths = Vec::from_iter(self.branches.keys().copied());
        paths.sort_by_key(|path| Reverse(path.depth()));
        for path in paths {
            self.rehash(path);
        }
    }

    /// Counts on, with each choice as a digit. False once all combinations have been tried.
    fn choose_next(&mut self) -> bool {
        for index in 0..self.choices.len() {
            let Choice { parent, chosen, ref versions, .. } = self.choices[index];
            let next = (chosen + 1) % versions.len();
            self.choose(index, next);
            let mut path = parent;
            while let Some(above) = self.rehash(path) {
                path = above;
            }
            if next > 0 {
                return true;
            }
        }
        false
    }

    fn choose(&mut self, index: usize, version: usize) {
        let choice = &mut self.choices[index];
        choice.chosen = version;
        let children = self.branches.get_mut(&choice.parent).expect("its parent was compared");
        children[usize::from(choice.nibble)] = choice.versions[version];
    }

    /// Has the parent of `path` name the node that is there now, and returns that parent unless `path` is the top.
    fn rehash(&mut self, path: Path) -> Option<Path> {
        if path == self.top.name().path {
            return None;
        }
        let parent = Path::new(path.first_key(), path.depth() - 1);
        let node = self.node(path).map(|node| NodeRef::to(&node));
        self.branches.get_mut(&parent)?[usize::from(path.nibble(parent.depth()))] = node;
        Some(parent)
    }

    /// The branch at `path`, or the extension that leads from there to one.
    fn node(&self, path: Path) -> Option<Vec<u8>> {
        let mut end = path;
        let children = loop {
            let children = self.branches.get(&end)?;
            let mut nibbles = (0..16).filter(|nibble| children[usize::from(*nibble)].is_some());
            match (nibbles.next()?, nibbles.next()) {
                (only, None) => end = end.child(only),
                _ => break children,
            }
        };
        let mut branch = Vec::new();
        encode_branch(children, &mut branch);
        if end == path {
            return Some(branch);
        }
        let mut extension = Vec::new();
        encode_extension(path.depth(), &end, &NodeRef::to(&branch), &mut extension);
        Some(extension)
    }

    fn found(&self) -> Option<ProvenNodes> {
        let name = self.top.name();
        if NodeRef::to(&self.node(name.path)?).hash() != name.hash {
            return None;
        }
        let nodes = self.branches.keys().filter_map(|path| self.node(*path)).map(Bytes::from);
        Some(ProvenNodes::under([self.top], &Vec::from_iter(nodes)))
    }
}
