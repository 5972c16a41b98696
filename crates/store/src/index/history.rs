//! How earlier versions of the index stay readable: by undoing the changes since.
//!
//! Each write makes a version, and a *layer* that can undo it. A branch links to its latest change,
//! and each change to the one before it in that branch. A reader follows the links until they are no
//! newer than its version. So the oldest layer can be dropped without touching any branch.
//!
//! A changed page is undone by a *revert*, which has the leaves that it had before. An old version
//! thus reads the newest records, and the records that those replaced are garbage at once.

use std::collections::VecDeque;

use larkspur_trie::{NodeRef, Tree};

use super::slot::Slot;
use crate::codec::{put_bytes, take_bytes};

/// Counts the writes since the store was opened.
pub(crate) type Version = u32;

/// Names a change. The default is older than every version.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Link {
    pub version: Version,
    at: u32,
}

/// What one slot of a branch was before a change. These are most of a following node's memory.
#[derive(Debug)]
struct Change {
    previous: Link,
    nibble: u8,
    what: What,
    node: NodeRef,
    /// For [`What::Leaves`] an offset in `reverts`, and for [`What::Slot`] an index of `slots`.
    detail: u32,
}

#[derive(Clone, Copy, Debug)]
enum What {
    Node,
    Leaves,
    Slot,
}

/// The changes of one version.
#[derive(Debug, Default)]
pub(super) struct Layer {
    changes: Vec<Change>,
    reverts: Vec<u8>,
    /// The slots that it replaced outright. Branches among them are freed with the layer.
    pub slots: Vec<Slot>,
    /// The trees whose roots it emptied.
    pub emptied: Vec<Tree>,
}

/// The slots of a branch at some version.
#[derive(Debug)]
pub(crate) struct Children {
    slots: Vec<Slot>,
    reverts: Vec<(usize, Vec<u8>)>,
}

impl Children {
    pub(crate) fn slots(&self) -> &[Slot] {
        &self.slots
    }

    /// The changes to apply, in this order, to the page that a slot names.
    pub(crate) fn reverts(&self, nibble: usize) -> impl Iterator<Item = &[u8]> {
        self.reverts.iter().filter(move |(of, _)| *of == nibble).map(|(_, revert)| &revert[..])
    }
}

/// The layers of the latest versions, oldest first.
#[derive(Debug, Default)]
pub(super) struct History {
    layers: VecDeque<Layer>,
    version: Version,
}

impl History {
    pub(super) fn version(&self) -> Version {
        self.version
    }

    /// Starts the next version, with room for so many changes and bytes of reverts.
    pub(super) fn begin(&mut self, changes: usize, revert_bytes: usize) {
        self.version += 1;
        let (changes, reverts) = (Vec::with_capacity(changes), Vec::with_capacity(revert_bytes));
        self.layers.push_back(Layer { changes, reverts, ..Layer::default() });
    }

    /// The layer of the newest version. There is none while the store is being opened.
    pub(super) fn newest(&mut self) -> Option<&mut Layer> {
        self.layers.back_mut()
    }

    /// The memory that the newest layer takes.
    pub(super) fn newest_bytes(&self) -> usize {
        self.layers.back().map_or(0, |Layer { changes, reverts, slots, .. }| {
            size_of_val(&changes[..]) + reverts.len() + size_of_val(&slots[..])
        })
    }

    /// Notes that a slot's node changes, and with `revert` its page's leaves too.
    pub(super) fn node_changes(
        &mut self,
        link: &mut Link,
        nibble: usize,
        old: NodeRef,
        revert: &[u8],
    ) {
        let Some(layer) = self.newest() else { return };
        let detail = layer.reverts.len();
        let what = if revert.is_empty() { What::Node } else { What::Leaves };
        if !revert.is_empty() {
            put_bytes(revert, &mut layer.reverts);
        }
        self.push(link, nibble, what, old, detail);
    }

    /// Notes that a slot is replaced outright.
    pub(super) fn slot_changes(&mut self, link: &mut Link, nibble: usize, old: Slot) {
        let Some(layer) = self.newest() else { return };
        let detail = layer.slots.len();
        layer.slots.push(old);
        self.push(link, nibble, What::Slot, NodeRef::from_slice(&[]), detail);
    }

    fn push(&mut self, link: &mut Link, nibble: usize, what: What, node: NodeRef, detail: usize) {
        let version = self.version;
        let Some(Layer { changes, .. }) = self.newest() else { return };
        let previous = std::mem::replace(link, Link { version, at: changes.len() as u32 });
        changes.push(Change { previous, nibble: nibble as u8, what, node, detail: detail as u32 });
    }

    /// What `slots`, whose latest change is `link`, were at `version`.
    pub(super) fn undo(&self, slots: &[Slot], mut link: Link, version: Version) -> Children {
        let mut children = Children { slots: slots.to_vec(), reverts: Vec::new() };
        while link.version > version {
            let layer =
                &self.layers[self.layers.len() - 1 - (self.version - link.version) as usize];
            let Change { previous, nibble, what, node, detail } = layer.changes[link.at as usize];
            let (nibble, detail) = (usize::from(nibble), detail as usize);
            match what {
                What::Node => children.slots[nibble].set_node(node),
                What::Leaves => {
                    let revert =
                        take_bytes(&mut &layer.reverts[detail..]).expect("it was put there");
                    children.slots[nibble].set_node(node);
                    children.reverts.push((nibble, revert.to_vec()));
                }
                What::Slot => {
                    children.slots[nibble] = layer.slots[detail];
                    children.reverts.retain(|(of, _)| *of != nibble);
                }
            }
            link = previous;
        }
        children
    }

    /// Takes the oldest layer, and its version, unless a reader at `oldest` needs it.
    pub(super) fn pop_unneeded(&mut self, oldest: Version) -> Option<(Version, Layer)> {
        let version = self.version + 1 - self.layers.len() as Version;
        Some((version, self.layers.pop_front_if(|_| version <= oldest)?))
    }
}
